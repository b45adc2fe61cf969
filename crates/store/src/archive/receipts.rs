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
    /// Whether this report counted on the verdict's block. `None` if the verdict came without its
    /// reports, or the index has been rebuilt since.
    pub fn has_counted(
        &self,
        verdict: &Verdict,
        report: &Report,
    ) -> Result<Option<bool>, StoreError> {
        let (receipt, flushed) = (receipt(verdict, report), &self.0.flushed);
        if let Some(row) = self.unflushed(verdict.sequence) {
            return Ok(row.receipts.as_ref().map(|all| all.contains(&receipt)));
        }
        let index = flushed.index.read();
        let has_all = flushed.checkpoint.lock().receipted.contains(&verdict.sequence);
        match index.has(receipt) {
            Err(StoreError::Corrupt { .. }) => Err(flushed.condemn(&index)),
            found => Ok(Some(found?).filter(|&has| has || has_all)),
        }
    }
}
