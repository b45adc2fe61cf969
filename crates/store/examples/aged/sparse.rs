//! A folder whose `verdicts` has holes for its pages of zeros. It reads like any other.

use lattice_store::{DataFile, Disk, FolderDisk};
use std::io;

const PAGE: usize = 4096;

#[derive(Debug)]
pub struct SparseDisk(pub FolderDisk);

impl Disk for SparseDisk {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.0.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(file, offset, buffer)
    }

    /// Verdicts are only appended here, and none ends with a page of zeros.
    fn write_at(&self, file: DataFile, mut offset: u64, bytes: &[u8]) -> io::Result<()> {
        if file != DataFile::Verdicts {
            return self.0.write_at(file, offset, bytes);
        }
        let (first, rest) = bytes.split_at(bytes.len().min(PAGE - offset as usize % PAGE));
        for page in [first].into_iter().chain(rest.chunks(PAGE)) {
            if page != [0; PAGE] {
                self.0.write_at(file, offset, page)?;
            }
            offset += page.len() as u64;
        }
        Ok(())
    }

    fn set_len(&self, file: DataFile, len: u64) -> io::Result<()> {
        self.0.set_len(file, len)
    }

    fn sync(&self, file: DataFile) -> io::Result<()> {
        self.0.sync(file)
    }

    fn in_background(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.in_background(work);
    }
}
