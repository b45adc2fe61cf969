//! An index's file as redb sees it. redb trusts what it reads, and garbage makes it panic or miss
//! keys, so every sector carries a checksum and a bad one fails the read. It also panics on some
//! files that were cut short, so a first page of our own says how long the file must be.
//!
//! A write that the disk loses leaves older sectors, which pass. redb checks every page as it opens,
//! and from then on a page must read as it was last seen.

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
            if stored != checksum(number, content) {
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
            io::Read::read_exact(&mut data, &mut content[part])?;
            stored.copy_from_slice(&checksum(number, content));
        }
        self.disk()?.write_at(self.file, first * SECTOR as u64, &sectors)
    }

    /// Remembers the whole pages in `bytes`. Returns whether all are as they were last seen.
    fn see(&self, offset: u64, bytes: &[u8]) -> bool {
        // The first page is the header, which is written in part and checks itself.
        let pages = (offset as usize / PAGE..).zip(bytes.chunks_exact(PAGE));
        let (mut seen, mut is_same) = (self.seen.lock(), true);
        for (number, page) in pages.filter(|(number, _)| *number > 0) {
            let len = seen.len().max(number + 1);
            seen.resize(len, None);
            let now = NonZeroU32::MIN | crc32fast::hash(page);
            is_same &= seen[number].replace(now).is_none_or(|before| before == now);
        }
        is_same
    }

    fn pages(&self) -> io::Result<u64> {
        Ok(self.disk()?.len(self.file)? / (SECTORS_A_PAGE * SECTOR as u64))
    }

    pub fn is_long_enough(&self) -> bool {
        let mut least = [0; 8];
        self.unseal(0, &mut least).is_ok()
            && self.pages().is_ok_and(|pages| pages >= u64::from_be_bytes(least))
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
        let (disk, pages) = (self.disk()?, 1 + len.div_ceil(PAGE as u64));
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

    /// redb writes whole pages, or its header, which has a sector to itself. So nothing else in a
    /// sector needs keeping.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), redb::BackendError> {
        assert!(offset.is_multiple_of(PAGE as u64), "redb wrote inside a page");
        self.see(offset, data);
        Ok(self.seal(PAGE as u64 + offset, data)?)
    }
}
