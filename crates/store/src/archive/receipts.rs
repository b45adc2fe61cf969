//! Which reports counted on an undisputed block, whose verdict lists none. Only a report's sender asks,
//! so a fingerprint will do. Lanes vote by readings, which leave none.

use super::Archive;
use crate::StoreError;
use lattice_protocol::{Digest, Report, Statement, Verdict};

/// A verdict's sequence, and the start of a hash of its leaf and a report.
pub type Receipt = (u64, [u8; 16]);

pub fn receipt(verdict: &Verdict, report: &Report) -> Receipt {
    let hash = Digest::of(&[&verdict.leaf().0, &report.to_bytes()]);
    (verdict.sequence, *hash.0.first_chunk().expect("a digest is longer"))
}

impl Archive {
    /// Whether this report was appended with the verdict. An index that is rebuilt forgets that.
    pub fn has_counted(&self, verdict: &Verdict, report: &Report) -> Result<bool, StoreError> {
        let receipt = receipt(verdict, report);
        if let Some(row) = self.unflushed(verdict.sequence) {
            return Ok(row.receipts.contains(&receipt));
        }
        let index = self.0.flushed.index.read();
        match index.has(receipt) {
            Err(StoreError::Corrupt { .. }) => Err(self.0.flushed.condemn(&index)),
            found => found,
        }
    }
}
