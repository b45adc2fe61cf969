//! What is final, as of one height. The archive may run ahead of the certificate, and nothing
//! beyond the certificate may be served (P2), so all reading of verdicts goes through here.

use crate::{
    limits::PROOF_PARTS,
    wire::{ErrorBody, ErrorCode},
};
use lattice_ledger::{Ledger, Refusal, Standing};
use lattice_node::{Fork, Handle, Settled};
use lattice_protocol::{Block, Entry, Handover, Header, Proof, Signed, Succession, Verdict};
use lattice_store::{Archive, StoreError};
use std::sync::Arc;

pub struct History {
    settled: Arc<Settled>,
    succession: Succession,
    archive: Archive,
    outrun_by: Option<Fork>,
}

/// What a proof carries for a client that has the first `known` of these.
pub(crate) fn carried(handovers: &[Handover], known: usize) -> Result<Vec<Handover>, ErrorBody> {
    let unknown = handovers.get(known..).unwrap_or_default();
    if unknown.iter().map(|handover| 1 + handover.changes.len()).sum::<usize>() > PROOF_PARTS {
        let cause = "this proof needs too many handovers for one answer: read them from /v1/handovers, and give known_handovers";
        return Err(ErrorCode::TooLarge.because(cause));
    }
    Ok(unknown.to_vec())
}

impl History {
    pub fn of(node: &Handle) -> Self {
        let outrun_by = node.fork().filter(|fork| fork.is_outrun);
        Self {
            settled: node.settled(),
            succession: node.succession(),
            archive: node.archive().clone(),
            outrun_by,
        }
    }

    /// Fails if a rival history has left this one behind, so that nothing will be added to it.
    pub fn ensure_growing(&self) -> Result<(), ErrorBody> {
        self.outrun_by.as_ref().map_or(Ok(()), |fork| Err(ErrorCode::Forked.because(fork)))
    }

    pub fn ledger(&self) -> &Ledger {
        &self.settled.ledger
    }

    /// It reaches the era of [`Self::header`], and may run ahead of it.
    pub fn succession(&self) -> &Succession {
        &self.succession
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
        let found = match self.archive.find(shard, slot) {
            Err(StoreError::Missing) if self.is_undecided(shard, slot) => None,
            found => found?.filter(|verdict| self.covers(verdict)),
        };
        if found.is_none() {
            self.ensure_growing()?;
        }
        Ok(found)
    }

    /// `verdict` came from this history. The first `known` handovers are left out.
    pub fn proof(&self, verdict: &Verdict, known: usize) -> Result<Proof, ErrorBody> {
        let path = self.archive.path(verdict.sequence, self.verdict_count())?;
        let finality = self.settled.finality.clone().expect("a verdict is final, so a height is");
        let handovers = carried(self.succession.handovers_before(&finality.header), known)?;
        Ok(Proof { finality, path, handovers })
    }

    /// Whether the ledger alone shows that the slot has no verdict: it is open, or would take a block.
    fn is_undecided(&self, shard: u16, slot: u32) -> bool {
        let (units, salt, result, signature) = <_>::default();
        let message = Block { shard, slot, units, salt, result };
        let standing = self.ledger().standing(&Entry::Block(Signed { message, signature }));
        let is_used = matches!(
            standing,
            Standing::Repeat | Standing::Refused(Refusal::OtherBlock | Refusal::SlotTooOld)
        );
        !is_used || self.ledger().open_block(shard, slot).is_some()
    }

    fn covers(&self, verdict: &Verdict) -> bool {
        verdict.sequence < self.verdict_count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Certificate, Change, Digest};

    #[test]
    fn a_long_succession_is_carried_only_in_part() {
        let handover = Handover {
            header: Header::default(),
            view: 0,
            parent_view: 0,
            certificate: Certificate { signers: <_>::default(), signature: <_>::default() },
            stakes: Digest::default(),
            state: Digest::default(),
            changes: vec![Change::Producer { shard: 0, key: Digest::default() }],
        };
        let all = vec![handover; PROOF_PARTS / 2 + 1];
        let count = |known| carried(&all, known).map(|some| some.len()).map_err(|error| error.code);
        assert_eq!(
            [0, 1, usize::MAX].map(count),
            [Err(ErrorCode::TooLarge), Ok(PROOF_PARTS / 2), Ok(0)]
        );
    }
}
