//! Old certificates that prove verdicts whose way to any later root is lost.

use super::{Archive, index::Index};
use crate::{DataFile, Disk};
use lattice_protocol::Finality;
use std::{io, sync::Arc};

/// A running node's commit can spoil a reading of its index.
const READINGS: usize = 5;

impl Archive {
    /// Before [`Self::skip_to`] a tree that no hash ties to this one: a certificate of the verdicts so
    /// far, which is their proof from then on.
    pub fn keep_voucher(&self, finality: Finality) {
        let _flushing = self.0.flushing.lock();
        self.0.flushed.checkpoint.lock().vouchers.insert(finality.header.verdict_count, finality);
    }

    pub fn vouchers(&self) -> Vec<Finality> {
        self.0.flushed.checkpoint.lock().vouchers.values().cloned().collect()
    }

    /// Those of a folder, if its index is sound. It writes nothing.
    pub fn vouchers_in(disk: Arc<dyn Disk>) -> Vec<Finality> {
        let disk = Arc::new(Unwritten(disk));
        let opened = (0..READINGS).find_map(|_| Index::open(disk.clone()).ok());
        opened.into_iter().flat_map(|(_, checkpoint)| checkpoint.vouchers.into_values()).collect()
    }
}

/// Drops writes. Until an index has a commit, it only writes its first page again as it was.
#[derive(Debug)]
struct Unwritten(Arc<dyn Disk>);

impl Disk for Unwritten {
    fn len(&self, file: DataFile) -> io::Result<u64> {
        self.0.len(file)
    }

    fn read_at(&self, file: DataFile, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(file, offset, buffer)
    }

    fn write_at(&self, _: DataFile, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn set_len(&self, _: DataFile, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self, _: DataFile) -> io::Result<()> {
        Ok(())
    }

    fn in_background(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }
}
