//! What is final, as of one height. The archive may run ahead of the certificate, and nothing
//! beyond the certificate may be served (P2), so all reading of verdicts goes through here.

use crate::wire::ErrorBody;
use lattice_ledger::Ledger;
use lattice_node::{Handle, Settled};
use lattice_protocol::{Header, Proof, Verdict};
use lattice_store::Archive;
use std::sync::Arc;

pub struct History {
    settled: Arc<Settled>,
    archive: Archive,
}

impl History {
    pub fn of(node: &Handle) -> Self {
        Self { settled: node.settled(), archive: node.archive().clone() }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.settled.ledger
    }

    pub fn header(&self) -> Header {
        self.settled.finality.as_ref().map(|finality| finality.header).unwrap_or_default()
    }

    pub fn verdict_count(&self) -> u64 {
        self.header().verdict_count
    }

    /// `sequence` is below [`Self::verdict_count`].
    pub fn verdict(&self, sequence: u64) -> Result<Verdict, ErrorBody> {
        let verdict = self.archive.get(sequence)?.filter(|verdict| self.covers(verdict));
        verdict.ok_or_else(|| ErrorBody::internal(format!("verdict {sequence} is missing")))
    }

    pub fn find(&self, shard: u16, slot: u32) -> Result<Option<Verdict>, ErrorBody> {
        Ok(self.archive.find(shard, slot)?.filter(|verdict| self.covers(verdict)))
    }

    /// `verdict` came from this history.
    pub fn proof(&self, verdict: &Verdict) -> Result<Proof, ErrorBody> {
        let path = self.archive.path(verdict.sequence, self.verdict_count())?;
        let finality = self.settled.finality.clone().expect("a verdict is final, so a height is");
        Ok(Proof { finality, path })
    }

    fn covers(&self, verdict: &Verdict) -> bool {
        verdict.sequence < self.verdict_count()
    }
}
