//! All that a machine stores, on a drive whose syncs can take time.

use crate::{Millis, Rng};
use lattice_store::{
    DataFile, Disk, FileId, MemoryDisk, MemorySigningDisk, SIGNING_BLOCK, SigningDisk,
};
use rand::RngExt;
use std::{
    io,
    pin::pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Waker},
    time::Duration,
};

/// A write to the archive takes four, or six if its index must grow.
const SYNCS_IN_A_JOB: Millis = 6;
const GARBAGE: u8 = 0xa5;

#[derive(Clone, Copy, Debug, Default)]
pub struct Slowness {
    pub each_sync: Millis,
    /// How much longer it lasts, since one step of a process can hold many syncs.
    pub left: Millis,
}

/// Clones are the same drive.
#[derive(Clone, Debug, Default)]
pub struct Drive {
    pub folder: Arc<MemoryDisk>,
    record: Arc<MemorySigningDisk>,
    slowness: Arc<Mutex<Slowness>>,
    /// Where a block of the record is written but not synced.
    mirrored: Arc<Mutex<Option<usize>>>,
    /// The power goes in the next write to the signing record.
    is_record_doomed: Arc<AtomicBool>,
    snapshot: Arc<Mutex<Snapshot>>,
}

#[derive(Debug, Default)]
struct Snapshot {
    syncs_to_come: u64,
    taken: Option<Drive>,
}

impl Drive {
    /// As a backup or a killed process leaves it.
    pub fn copy(&self) -> Self {
        self.with_folder(self.folder.copy())
    }

    /// Two syncs can lie in one step of a process.
    pub fn copy_at_sync(&self, nth: u64) {
        self.snapshot().syncs_to_come = nth;
    }

    pub fn take_snapshot(&self) -> Option<Self> {
        self.snapshot().taken.take()
    }

    fn snapshot(&self) -> MutexGuard<'_, Snapshot> {
        self.snapshot.lock().expect("no holder panics")
    }

    fn count_sync(&self) {
        let mut snapshot = self.snapshot();
        if snapshot.syncs_to_come == 1 {
            snapshot.taken = Some(self.copy());
        }
        snapshot.syncs_to_come = snapshot.syncs_to_come.saturating_sub(1);
    }

    /// As `tar` or `rsync` brings it back.
    pub fn restored(&self) -> Self {
        Self { record: Arc::new(self.record.restored()), ..self.copy() }
    }

    pub fn after_power_cut(&self, seed: u64) -> Self {
        let mut record = self.record.copy();
        record.handovers = Arc::new(record.handovers.crash(seed));
        let drive = Self { record: Arc::new(record), ..self.with_folder(self.folder.crash(seed)) };
        if let Some(at) = drive.mirrored().take().filter(|_| seed.is_multiple_of(2)) {
            drive.record.mirror(at, &[GARBAGE; SIGNING_BLOCK]).expect("memory does not fail");
        }
        drive
    }

    /// A copy, with another data folder.
    pub fn with_folder(&self, folder: MemoryDisk) -> Self {
        let (record, mirrored) =
            (Arc::new(self.record.copy()), Arc::new(Mutex::new(*self.mirrored())));
        Self { folder: Arc::new(folder), record, mirrored, ..Self::default() }
    }

    /// The same drive, with the signing record's copy of the handovers as its folder.
    pub fn beside_record(&self) -> Self {
        Self { folder: self.record.handovers.clone(), ..self.clone() }
    }

    fn mirrored(&self) -> MutexGuard<'_, Option<usize>> {
        self.mirrored.lock().expect("no holder panics")
    }

    /// Each history has a signing record of its own.
    pub fn without_record(&self) -> Self {
        Self::default().with_folder(self.folder.copy())
    }

    /// That write then fails, and leaves garbage in both its blocks.
    pub fn tear_record(&self) {
        self.is_record_doomed.store(true, Relaxed);
    }

    pub fn slowness(&self) -> MutexGuard<'_, Slowness> {
        self.slowness.lock().expect("no holder panics")
    }

    /// Flips a bit in one of the bytes that are in use. Returns whether there was any.
    pub fn rot(&self, file: DataFile, rng: &mut Rng) -> bool {
        let mut flip = || {
            let mut bytes = vec![0; self.folder.len(file)? as usize];
            self.folder.read_at(file, 0, &mut bytes)?;
            let used: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
            if used.is_empty() {
                return Ok(false);
            }
            let at = used[rng.random_range(0..used.len())];
            self.folder.write_at(file, at as u64, &[bytes[at] ^ 1 << rng.random_range(0..8)])?;
            self.folder.sync(file).map(|()| true)
        };
        // A drive that was made to fail may have taken the write.
        flip().unwrap_or(true)
    }

    /// A sync blocks the node's thread, so the process's clock jumps and nothing else happens.
    /// `file` is `None` for the signing record.
    fn block(&self, file: Option<DataFile>) {
        self.count_sync();
        let mut slowness = self.slowness();
        let time = slowness.each_sync.min(slowness.left);
        slowness.left -= time;
        let time = Duration::from_millis(time);
        // The index also syncs when its last reader drops it, which is outside any process.
        if !time.is_zero() && tokio::runtime::Handle::try_current().is_ok() {
            tracing::debug!(?file, ?time, "slow sync");
            // The first poll moves the clock. The rest would only yield.
            _ = pin!(tokio::time::advance(time)).poll(&mut Context::from_waker(Waker::noop()));
        }
    }
}

impl SigningDisk for Drive {
    fn read(&self) -> io::Result<Vec<u8>> {
        self.record.read()
    }

    fn write(&self, at: [usize; 2], block: &[u8], saves: u64) -> io::Result<()> {
        self.block(None);
        *self.mirrored() = None;
        if self.is_record_doomed.load(Relaxed) {
            self.record.write(at, &vec![GARBAGE; block.len()], saves)?;
            return Err(io::Error::other("the power has gone"));
        }
        self.record.write(at, block, saves)
    }

    fn mirror(&self, at: usize, block: &[u8]) -> io::Result<()> {
        *self.mirrored() = Some(at);
        self.record.mirror(at, block)
    }

    fn handovers(&self) -> io::Result<Option<Arc<dyn Disk>>> {
        Ok(Some(Arc::new(self.beside_record())))
    }

    fn id(&self) -> FileId {
        self.record.id()
    }
}

impl Disk for Drive {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.folder.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.folder.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.folder.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.folder.set_len(file, len)
    }

    fn block_files(&self) -> Arc<dyn lattice_store::BlockFiles> {
        self.folder.block_files()
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.block(Some(file));
        self.folder.sync(file)
    }

    /// One thread cannot stop inside the job, so all its time passes first.
    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        let (drive, Slowness { each_sync, left }) = (self.clone(), *self.slowness());
        let time = Duration::from_millis(left.min(each_sync * SYNCS_IN_A_JOB));
        tokio::spawn(async move {
            tokio::time::sleep(time).await;
            let slowness = std::mem::take(&mut *drive.slowness());
            job();
            *drive.slowness() = slowness;
        });
    }
}
