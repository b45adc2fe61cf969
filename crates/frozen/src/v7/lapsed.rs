//! What is kept of blocks that have lapsed, until they are sent again (B9).

use crate::v7::{OpenBlock, WaitingBlock};
use lattice_protocol::{
    BlockReading, BlockRef, Digest, Evidence, Reading, Report, Rules, Signed, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Of blocks, readings and reports, among all shards. That is at most about 3 MB.
const MOST_KEPT: usize = 1 << 15;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapsed {
    pub digest: Digest,
    pub logged_us: u64,
    pub lapsed_us: u64,
    pub readings: BTreeMap<ValidatorId, Reading>,
    pub evidence: Vec<Evidence>,
    pub held: BTreeMap<ValidatorId, Signed<Report>>,
}

impl Lapsed {
    pub(crate) fn of(open: &OpenBlock, now_us: u64) -> Self {
        Self {
            digest: open.reference.digest,
            logged_us: open.logged_us,
            lapsed_us: now_us,
            readings: open.readings.clone(),
            evidence: open.evidence.clone(),
            held: open.held.clone(),
        }
    }

    /// H6. Its votes have done their work, so it is judged anew when it comes back.
    pub(crate) fn bare(waiting: &WaitingBlock, lapsed_us: u64) -> Self {
        let (digest, logged_us) = (waiting.reference.digest, waiting.logged_us);
        let (readings, evidence, held) = <_>::default();
        Self { digest, logged_us, lapsed_us, readings, evidence, held }
    }

    pub(crate) fn restore(self, rules: &Rules, open: &mut OpenBlock) {
        let (block, now_us) = (open.reference, open.logged_us);
        for (validator, reading) in self.readings {
            open.note_reading(rules, &BlockReading { validator, block, reading }, now_us);
        }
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
        1 + self.readings.len() + self.evidence.len() + self.held.len()
    }
}

/// By shard and slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LapsedBlocks(pub BTreeMap<(u16, u32), Lapsed>);

impl LapsedBlocks {
    pub(crate) fn get(&self, shard: u16, slot: u32) -> Option<&Lapsed> {
        self.0.get(&(shard, slot))
    }

    pub(crate) fn take(&mut self, block: &BlockRef) -> Option<Lapsed> {
        self.0.remove(&(block.shard, block.slot))
    }

    /// The shard that has most gives way, so no producer can push out another's.
    pub(crate) fn keep(&mut self, block: &BlockRef, lapsed: Lapsed) {
        self.0.insert((block.shard, block.slot), lapsed);
        while let Some(shard) = self.shard_to_trim() {
            let own = self.0.range((shard, 0)..=(shard, u32::MAX));
            let (&oldest, _) = own.min_by_key(|(_, it)| it.lapsed_us).expect("it has most");
            self.0.remove(&oldest);
        }
    }

    fn shard_to_trim(&self) -> Option<u16> {
        let mut sizes = BTreeMap::<u16, usize>::new();
        for (&(shard, _), lapsed) in &self.0 {
            *sizes.entry(shard).or_default() += lapsed.size();
        }
        let is_full = sizes.values().sum::<usize>() > MOST_KEPT;
        sizes.into_iter().max_by_key(|&(_, size)| size).filter(|_| is_full).map(|(shard, _)| shard)
    }

    /// G6. A retired key's vote is dropped. Its report can neither count in another era, nor be erased.
    pub(crate) fn retire_key(&mut self, validator: ValidatorId) {
        self.0.retain(|_, lapsed| {
            lapsed.readings.remove(&validator);
            lapsed.reporters().all(|id| id != validator)
        });
    }
}
