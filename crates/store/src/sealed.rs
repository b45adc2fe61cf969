//! An index's file as redb sees it. redb trusts what it reads, and garbage makes it panic or miss
//! keys, so every sector carries a checksum and a bad one fails the read. It also panics on some
//! files that were cut short, so a first page of our own says how long the file must be.
//!
//! A write that the disk loses leaves older sectors or blank ones, which pass: redb's contract has new
//! space read as zeros. redb checks every page as it opens, and from then on a page must read as it
//! was last seen.

use crate::{DataFile, Disk, page::PAGE};
use parking_lot::Mutex;
use std::{
    io,
    num::NonZeroU32,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

const SECTOR: usize = 512;
const CHECKSUM: usize = 4;
const CONTENT: usize = SECTOR - CHECKSUM;
/// No two of redb's pages share a sector, so that writing one never touches another.
const SECTORS_A_PAGE: u64 = PAGE.div_ceil(CONTENT) as u64;

#[derive(Clone, Debug)]
pub struct Sealed {
    disk: Arc<dyn Disk>,
    pub file: DataFile,
    is_broken: Arc<AtomicBool>,
    /// By redb's page, a checksum of what was last written or read: a thousandth of the file.
    seen: Arc<Mutex<Vec<Option<NonZeroU32>>>>,
}

fn checksum(sector: u64, content: &[u8]) -> [u8; CHECKSUM] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&sector.to_be_bytes());
    hasher.update(content);
    hasher.finalize().to_be_bytes()
}

/// Whether a node has made this index, since release 0.2.0. No other program seals its sectors so.
pub fn begins_sealed(disk: &dyn Disk, file: DataFile) -> bool {
    let mut sector = [0; SECTOR];
    disk.read_at(file, 0, &mut sector).is_ok()
        && sector[..CHECKSUM] == checksum(0, &sector[CHECKSUM..])
}

/// The consecutive sectors that hold `len` bytes from `offset`, and which part of each does.
fn parts(mut offset: u64, len: usize) -> Vec<(u64, Range<usize>)> {
    let (end, mut parts) = (offset + len as u64, Vec::new());
    while offset < end {
        let (page, within) = (offset / PAGE as u64, offset as usize % PAGE);
        let start = within % CONTENT;
        let len = (CONTENT - start).min(PAGE - within).min((end - offset) as usize);
        parts.push((page * SECTORS_A_PAGE + (within / CONTENT) as u64, start..start + len));
        offset += len as u64;
    }
    parts
}

impl Sealed {
    pub fn new(disk: Arc<dyn Disk>, file: DataFile) -> Self {
        Self { disk, file, is_broken: Arc::default(), seen: Arc::default() }
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken.load(Ordering::Relaxed)
    }

    /// From now on redb cannot reach the file, which another database may then take over.
    pub fn condemn(&self) {
        self.is_broken.store(true, Ordering::Relaxed);
    }

    fn disk(&self) -> io::Result<&dyn Disk> {
        if self.is_broken() {
            Err(io::Error::other("a sector is damaged"))
        } else {
            Ok(&*self.disk)
        }
    }

    fn unseal(&self, offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        let parts = parts(offset, out.len());
        let Some(&(first, _)) = parts.first() else { return Ok(()) };
        let mut sectors = vec![0; parts.len() * SECTOR];
        self.disk()?.read_at(self.file, first * SECTOR as u64, &mut sectors)?;
        for ((number, part), sector) in parts.into_iter().zip(sectors.chunks(SECTOR)) {
            let (stored, content) = sector.split_at(CHECKSUM);
            if stored != checksum(number, content) && sector != [0; SECTOR] {
                return Err(io::Error::other(format!("sector {number} fails its checksum")));
            }
            io::Write::write_all(&mut out, &content[part])?;
        }
        Ok(())
    }

    fn seal(&self, offset: u64, mut data: &[u8]) -> io::Result<()> {
        let parts = parts(offset, data.len());
        let Some(&(first, _)) = parts.first() else { return Ok(()) };
        let mut sectors = vec![0; parts.len() * SECTOR];
        for ((number, part), sector) in parts.into_iter().zip(sectors.chunks_mut(SECTOR)) {
            let (stored, content) = sector.split_at_mut(CHECKSUM);
            let within = (number % SECTORS_A_PAGE) as usize * CONTENT;
            let whole = &mut content[..CONTENT.min(PAGE - within)];
            if part.len() < whole.len() {
                let start = number / SECTORS_A_PAGE * PAGE as u64 + within as u64;
                self.unseal(start, whole).inspect_err(|_| self.condemn())?;
            }
            io::Read::read_exact(&mut data, &mut content[part])?;
            stored.copy_from_slice(&checksum(number, content));
        }
        self.disk()?.write_at(self.file, first * SECTOR as u64, &sectors)
    }

    /// Remembers the whole pages in `bytes`. Returns whether all are as they were last seen.
    fn see(&self, offset: u64, bytes: &[u8]) -> bool {
        let first = (offset as usize).div_ceil(PAGE);
        let aligned = bytes.get(first * PAGE - offset as usize..).unwrap_or_default();
        let pages = (first..).zip(aligned.chunks_exact(PAGE));
        let (mut seen, mut is_same) = (self.seen.lock(), true);
        for (number, page) in pages {
            let len = seen.len().max(number + 1);
            seen.resize(len, None);
            let now = NonZeroU32::MIN | crc32fast::hash(page);
            is_same &= seen[number].replace(now).is_none_or(|before| before == now);
        }
        is_same
    }

    /// For pages that are about to change.
    fn unsee(&self, bytes: Range<u64>) {
        let (first, end) = (bytes.start as usize / PAGE, (bytes.end as usize).div_ceil(PAGE));
        self.seen.lock().iter_mut().take(end).skip(first).for_each(|page| *page = None);
    }

    fn pages(&self) -> io::Result<u64> {
        Ok(self.disk()?.len(self.file)? / (SECTORS_A_PAGE * SECTOR as u64))
    }

    /// Whether redb has yet to write its magic number, which is the last step of making a file.
    pub fn is_blank(&self) -> bool {
        let mut magic = [0; 8];
        self.disk.len(self.file).is_ok_and(|len| len == 0)
            || (self.unseal(PAGE as u64, &mut magic).is_ok() && magic == [0; 8])
    }

    pub fn is_long_enough(&self) -> bool {
        let mut least = [0; 8];
        self.unseal(0, &mut least).is_ok()
            && self.pages().is_ok_and(|pages| (1..=pages).contains(&u64::from_be_bytes(least)))
    }
}

impl redb::StorageBackend for Sealed {
    fn len(&self) -> Result<u64, redb::BackendError> {
        Ok(self.pages()?.saturating_sub(1) * PAGE as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), redb::BackendError> {
        let read =
            self.unseal(PAGE as u64 + offset, out).and_then(|()| match self.see(offset, out) {
                true => Ok(()),
                false => Err(io::Error::other("a page is not as it was written")),
            });
        Ok(read.inspect_err(|_| self.condemn())?)
    }

    /// In such an order that no crash leaves the file shorter than it says.
    fn set_len(&self, len: u64) -> Result<(), redb::BackendError> {
        if !len.is_multiple_of(PAGE as u64) {
            return Err(io::Error::other("an index consists of whole pages").into());
        }
        let (disk, pages) = (self.disk()?, 1 + len / PAGE as u64);
        self.seen.lock().truncate(len as usize / PAGE);
        let resize = || disk.set_len(self.file, pages * SECTORS_A_PAGE * SECTOR as u64);
        let declare = || self.seal(0, &pages.to_be_bytes());
        if pages < self.pages()? {
            Ok(declare().and_then(|()| disk.sync(self.file)).and_then(|()| resize())?)
        } else {
            Ok(resize().and_then(|()| disk.sync(self.file)).and_then(|()| declare())?)
        }
    }

    fn sync_data(&self) -> Result<(), redb::BackendError> {
        Ok(self.disk()?.sync(self.file)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        self.unsee(offset..offset + data.len() as u64);
        self.see(offset, data);
        Ok(self.seal(PAGE as u64 + offset, data)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use redb::StorageBackend;

    #[test]
    fn it_reads_like_a_plain_file_wherever_it_is_written_grown_or_reopened() {
        let (disk, mut rng) = (Arc::new(MemoryDisk::new()), ChaCha8Rng::seed_from_u64(1));
        let (mut sealed, mut plain) = (Sealed::new(disk.clone(), DataFile::Index), Vec::new());
        for step in 0..2000 {
            if step % 20 == 0 {
                plain.resize(rng.random_range(1..6) * PAGE, 0);
                sealed.set_len(plain.len() as u64).unwrap();
            } else if step % 50 == 1 {
                sealed = Sealed::new(disk.clone(), DataFile::Index);
            }
            let unit = [1, PAGE][rng.random_range(0..2)];
            let ends = [(); 2].map(|()| rng.random_range(0..=plain.len() / unit) * unit);
            let (start, end) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
            if rng.random_bool(0.3) {
                rng.fill(&mut plain[start..end]);
                sealed.write(start as u64, &plain[start..end]).unwrap();
            }
            let mut read = vec![1; end - start];
            sealed.read(start as u64, &mut read).unwrap();
            assert!(read == plain[start..end], "step {step}");
            assert_eq!(sealed.len().unwrap(), plain.len() as u64);
        }
        assert!(sealed.read(plain.len() as u64, &mut [0]).is_err());
    }

    #[test]
    fn a_sector_that_goes_blank_under_a_page_that_was_seen_is_damage() {
        let disk = Arc::new(MemoryDisk::new());
        let sealed = Sealed::new(disk.clone(), DataFile::Index);
        sealed.set_len(PAGE as u64).unwrap();
        sealed.write(0, &[7; PAGE]).unwrap();
        disk.write_at(DataFile::Index, (SECTORS_A_PAGE + 2) * SECTOR as u64, &[0; SECTOR]).unwrap();
        assert!(sealed.read(0, &mut [0; PAGE]).is_err() && sealed.is_broken());
    }
}
