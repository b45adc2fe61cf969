//! A real folder for a node's blocks' bytes, which a test can damage and fill.

use lattice_store::{BlockFiles, DataFile, Disk, FolderDisk, MemoryDisk, Part, Space};
use std::{
    fs, io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

pub struct Volume {
    files: Arc<dyn BlockFiles>,
    pub is_full: AtomicBool,
    home: PathBuf,
}

impl Volume {
    pub fn new() -> Arc<Self> {
        static MADE: AtomicU32 = AtomicU32::new(0);
        let name = format!("volume-{}-{}", std::process::id(), MADE.fetch_add(1, Relaxed));
        let home = PathBuf::from(env!("CARGO_TARGET_TMPDIR")).join(name);
        _ = fs::remove_dir_all(&home);
        let files = FolderDisk::open(&home).unwrap().block_files();
        Arc::new(Self { files, is_full: false.into(), home })
    }

    pub fn beside(self: &Arc<Self>, rest: Arc<MemoryDisk>) -> Arc<dyn Disk> {
        Arc::new(Mounted(self.clone(), rest))
    }

    pub fn folder(&self) -> PathBuf {
        self.home.join("blocks")
    }

    pub fn file_of(&self, (_, content): &Part) -> Option<PathBuf> {
        let names = self.files.list().unwrap().into_iter();
        let mut names = names.filter(|name| name.contains(&content.root.to_string()));
        names.next().map(|name| self.folder().join(name))
    }

    pub fn bytes_of(&self, part: &Part) -> Option<Vec<u8>> {
        fs::read(self.file_of(part)?).ok()
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.home);
    }
}

struct Mounted(Arc<Volume>, Arc<MemoryDisk>);

impl std::fmt::Debug for Mounted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.home.fmt(f)
    }
}

impl Disk for Mounted {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.1.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.read_at(file, offset, buffer)
    }

    fn write_at(&self, file: DataFile, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.write_at(file, offset, bytes)
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.1.set_len(file, len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.1.sync(file)
    }

    /// Virtual time would not wait for a thread.
    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn block_files(&self) -> Arc<dyn BlockFiles> {
        self.0.files.clone()
    }

    fn space(&self) -> Option<Space> {
        self.0.is_full.load(Relaxed).then_some(Space {
            free_bytes: 0,
            total_bytes: 1 << 30,
            inodes: None,
        })
    }
}
