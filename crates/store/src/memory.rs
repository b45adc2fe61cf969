//! A disk in memory that loses power, fills up and is restored from backups on demand.

use crate::{BlockFiles, DataFile, Disk, MemoryFiles};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{fmt, io, sync::Arc};

const SECTOR: usize = 512;

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLen(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len();
                content.resize(content.len().max(end), 0);
                content[*offset..end].copy_from_slice(bytes);
            }
            Self::SetLen(len) => content.resize(*len, 0),
        }
    }

    /// The parts that a power cut keeps or loses independently.
    fn atoms(&self) -> Vec<Self> {
        let Self::Write { offset, bytes } = self else { return vec![self.clone()] };
        let (head, rest) = bytes.split_at(bytes.len().min(SECTOR - offset % SECTOR));
        let mut next = *offset;
        let atom = |bytes: &[u8]| {
            next += bytes.len();
            Self::Write { offset: next - bytes.len(), bytes: bytes.to_vec() }
        };
        [head].into_iter().chain(rest.chunks(SECTOR)).map(atom).collect()
    }
}

#[derive(Clone, Default)]
struct MemoryFile {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

impl MemoryFile {
    fn change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        self.unsynced.push(change);
    }

    /// As Linux does when a sync fails: the pages are marked clean, so they can still be read but
    /// no later sync writes them. The file's length is metadata, and is kept.
    fn give_up_writes(&mut self) {
        self.unsynced.retain(|change| matches!(change, Change::SetLen(_)));
        self.unsynced.push(Change::SetLen(self.visible.len()));
    }

    fn after_power_cut(&self, rng: &mut ChaCha8Rng) -> Self {
        let survival = [0.0, 0.5, 0.95, 1.0][rng.random_range(0..4u8) as usize];
        let mut durable = self.durable.clone();
        let atoms = self.unsynced.iter().flat_map(Change::atoms);
        atoms.filter(|_| rng.random_bool(survival)).for_each(|atom| atom.apply(&mut durable));
        Self { visible: durable.clone(), durable, unsynced: Vec::new() }
    }
}

#[derive(Default)]
struct State {
    files: [MemoryFile; DataFile::ALL.len()],
    operations: u64,
    failing_from: Option<u64>,
}

/// [`Self::crash`] and [`Self::copy`] give a new disk, which nothing done to the old one affects.
#[derive(Default)]
pub struct MemoryDisk(Mutex<State>, Arc<MemoryFiles>);

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// The disk after a power cut: of each file's unsynced sectors none, some or all survive.
    #[must_use]
    pub fn crash(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let files = self.0.lock().files.each_ref().map(|file| file.after_power_cut(&mut rng));
        Self(Mutex::new(State { files, ..State::default() }), self.1.crash().into())
    }

    /// The disk as a backup or a killed process leaves it. Unsynced writes stay unsynced.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self(
            Mutex::new(State { files: self.0.lock().files.clone(), ..State::default() }),
            self.1.copy().into(),
        )
    }

    /// Lets this many more writes, resizes and syncs succeed; the rest find the disk full. What a
    /// failed sync covered stays readable until the power is cut.
    pub fn fail_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.failing_from = Some(state.operations + operations);
    }

    /// How many writes, resizes and syncs have succeeded.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    fn operate(&self, file: DataFile, operation: impl FnOnce(&mut MemoryFile)) -> io::Result<()> {
        let mut state = self.0.lock();
        if state.failing_from == Some(state.operations) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.operations += 1;
        operation(&mut state.files[file as usize]);
        Ok(())
    }
}

impl Disk for MemoryDisk {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        Ok(self.0.lock().files[file as usize].visible.len() as u64)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.0.lock();
        let rest = state.files[file as usize].visible.get(offset as usize..);
        io::Read::read_exact(&mut rest.unwrap_or_default(), buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let change = Change::Write { offset: offset as usize, bytes: bytes.to_vec() };
        self.operate(file, |file| file.change(change))
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.operate(file, |file| file.change(Change::SetLen(len as usize)))
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        let synced = self.operate(file, |MemoryFile { unsynced, durable, .. }| {
            unsynced.drain(..).for_each(|change| change.apply(durable));
        });
        synced.inspect_err(|_| self.0.lock().files[file as usize].give_up_writes())
    }

    /// Its syncs take no time.
    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn block_files(&self) -> Arc<dyn BlockFiles> {
        self.1.clone()
    }
}

impl fmt::Debug for MemoryDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("MemoryDisk").finish_non_exhaustive()
    }
}
