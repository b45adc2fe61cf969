//! What is kept of blocks that have lapsed, until they are sent again (B9).
//!
//! A lapse must undo no report. So a block comes back with all of them or not at all: the slot of one
//! that is forgotten stays closed. Its votes never come back. An acceptance relies on its voters to keep
//! the block's bytes, and they delete those of a block that has lapsed.
//!
//! - **B9** A block *lapses* once it has been parked for 5 minutes in all, which raises the alarm
//!   `bad-producer`. A block that lapses, by this rule or another, gets no verdict. Its slot takes no
//!   other block, but the same one can be sent again.
//!   - It then has its reports and held objections again, and no votes. Its new order is one of its
//!     height's windows, so a lapse gives liars no further try.
//!   - A reading counts only if it names the block's new *ballot*, so no old one can be logged again.
//!   - The ledger keeps 65,536 such blocks and reports. Beyond that, the shard that has
//!     most loses its oldest block. A block is also lost if a key that has reported on it is
//!     retired. The slot of a lost block stays closed, so that no report is ever undone.

use crate::{OpenBlock, WaitingBlock, steps};
use lattice_protocol::{BlockRef, Digest, Evidence, Report, Signed, Signers, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

/// Of blocks and reports, among all shards. That is at most about 8 MB, and holds all that E9 lets wait in a few shards.
pub(crate) const MOST_KEPT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapsed {
    pub digest: Digest,
    pub logged_us: u64,
    pub lapsed_us: u64,
    evidence: Vec<Evidence>,
    held: BTreeMap<ValidatorId, Signed<Report>>,
}

impl Lapsed {
    pub(crate) fn of(open: &OpenBlock, now_us: u64) -> Self {
        Self {
            digest: open.reference.digest,
            logged_us: open.logged_us,
            lapsed_us: now_us,
            evidence: open.evidence.clone(),
            held: open.held.clone(),
        }
    }

    /// H6. For one that has no reports.
    pub(crate) fn bare(waiting: &WaitingBlock, lapsed_us: u64) -> Self {
        let (digest, logged_us) = (waiting.reference.digest, waiting.logged_us);
        let (evidence, held) = <_>::default();
        Self { digest, logged_us, lapsed_us, evidence, held }
    }

    pub(crate) fn restore(self, open: &mut OpenBlock) {
        let now_us = open.logged_us;
        self.evidence.into_iter().for_each(|report| open.note_report(report, now_us));
        open.held = self.held;
    }

    pub(crate) fn report_by(&self, validator: ValidatorId) -> Option<&Evidence> {
        self.evidence.iter().find(|report| report.validator == validator)
    }

    pub(crate) fn holds_objection_by(&self, validator: ValidatorId) -> bool {
        self.held.contains_key(&validator)
    }

    pub(crate) fn reporters(&self) -> impl Iterator<Item = ValidatorId> {
        self.evidence.iter().map(|report| report.validator).chain(self.held.keys().copied())
    }

    fn size(&self) -> usize {
        1 + self.evidence.len() + self.held.len()
    }
}

/// By shard and slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LapsedBlocks(BTreeMap<(u16, u32), Lapsed>);

impl LapsedBlocks {
    pub fn get(&self, shard: u16, slot: u32) -> Option<&Lapsed> {
        self.0.get(&(shard, slot))
    }

    pub fn take(&mut self, block: &BlockRef) -> Option<Lapsed> {
        self.0.remove(&(block.shard, block.slot))
    }

    /// Call [`Self::trim`] after a height's last.
    pub fn keep(&mut self, block: &BlockRef, lapsed: Lapsed) {
        self.0.insert((block.shard, block.slot), lapsed);
    }

    /// The shard that has most gives way, so no producer can push out another's. Of blocks that lapsed
    /// together the latest slots go first, since a chain is of no use without its start.
    pub fn trim(&mut self) {
        let total: usize = self.0.values().inspect(steps::note).map(Lapsed::size).sum();
        let mut excess = total.saturating_sub(MOST_KEPT);
        if excess == 0 {
            return;
        }
        let mut shards = BTreeMap::<u16, (usize, BinaryHeap<_>)>::new();
        for (&(shard, slot), lapsed) in self.0.iter().inspect(steps::note) {
            let (size, by_age) = shards.entry(shard).or_default();
            *size += lapsed.size();
            by_age.push((Reverse(lapsed.lapsed_us), slot));
        }
        let mut largest = BinaryHeap::from_iter(shards.iter().map(|(&id, it)| (it.0, id)));
        while excess > 0 {
            let (size, shard) = largest.pop().expect("some shard has the excess");
            let oldest = shards.get_mut(&shard).and_then(|(_, by_age)| by_age.pop());
            let lost = oldest.and_then(|(_, slot)| self.0.remove(&(shard, slot)));
            let freed = lost.expect("it has most").size();
            largest.push((size - freed, shard));
            excess = excess.saturating_sub(freed);
        }
    }

    /// G6. A retired key's report can neither count in another era, nor be erased.
    pub fn retire_keys(&mut self, leavers: &Signers) {
        self.0.retain(|_, lapsed| {
            steps::note(lapsed);
            !lapsed.reporters().any(|id| leavers.contains(id))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Finding, Reading};

    #[test]
    fn the_shard_that_has_most_loses_its_oldest() {
        let reading = Reading { finding: Finding::Valid, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
        let mut blocks = LapsedBlocks::default();
        let mut lapse = |shard, slot: u32, objectors: ValidatorId| {
            let (digest, evidence, signature) = <_>::default();
            let block = BlockRef { shard, slot, digest };
            let objection =
                |validator| Signed { message: Report { validator, block, reading }, signature };
            let held = (0..objectors).map(|id| (id, objection(id))).collect();
            blocks.keep(
                &block,
                Lapsed { digest, logged_us: 0, lapsed_us: slot.into(), evidence, held },
            );
        };
        lapse(0, 0, 0);
        (1..=100).for_each(|slot| lapse(1, slot, 1023));
        blocks.trim();
        let kept = Vec::from_iter(blocks.0.into_keys());
        assert_eq!(kept, Vec::from_iter([(0, 0)].into_iter().chain((38..=100).map(|it| (1, it)))));
    }
}
