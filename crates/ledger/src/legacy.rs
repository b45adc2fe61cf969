//! What blocks that were open at a handover began with, kept until they have their verdicts (G6).

use crate::{OpenBlock, blocks::Blocks, roster::take_share, rulebook::FormerRules};
use lattice_protocol::{BlockRef, Change, Rules, ValidatorId, Work};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Legacy {
    pub rules: FormerRules,
    leavers: Vec<Leaver>,
    /// The counts of those whom this height has sent away. Its snapshot is the only one that can prove them.
    pub last_work: BTreeMap<ValidatorId, Work>,
    /// The log time until which lanes signed plain reports. It is 0 unless the network began before protocol 5.
    pub plain_until_us: u64,
    pub old_keys: OldKeys,
}

/// D6: the keys that may date from when lanes signed plain reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OldKeys {
    pub validators: BTreeSet<ValidatorId>,
    /// By shard, with the log time until which the key could log blocks.
    pub producers: BTreeMap<u16, u64>,
}

impl OldKeys {
    /// Whether a lane of that time may have signed a plain report on this block, in a batch that was lost.
    pub fn may_have_met(&self, validator: ValidatorId, open: &OpenBlock) -> bool {
        self.validators.contains(&validator)
            && self.producers.get(&open.block.shard).is_some_and(|&us| open.logged_us <= us)
    }

    pub fn note(&mut self, change: &Change, now_us: u64) {
        if let Some(validator) = change.retires_keys() {
            self.validators.remove(&validator);
        }
        if let Change::Producer { shard, .. } | Change::AddShard { shard, .. } = *change {
            self.producers.entry(shard).and_modify(|until_us| *until_us = now_us.min(*until_us));
        }
    }
}

/// An operator that has lost its seat, and still answers for its reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Leaver {
    validator: ValidatorId,
    stake: u64,
    reported: Vec<BlockRef>,
}

impl Leaver {
    fn reported_on(&self, validator: ValidatorId, block: &BlockRef) -> bool {
        self.validator == validator && self.reported.contains(block)
    }
}

impl Legacy {
    /// Whether it is from before protocol 5, so that honest lanes may have signed plain reports on it.
    pub fn predates_bands(&self, open: &OpenBlock) -> bool {
        open.logged_us.max(1) <= self.plain_until_us
    }

    pub fn keep_rules(&mut self, rules: Rules, now_us: u64) {
        self.rules.push((now_us, rules));
    }

    pub fn keep_leaver(&mut self, validator: ValidatorId, stake: u64, blocks: &Blocks) {
        let reported = blocks.iter().filter(|open| open.has_reported(validator));
        let reported = reported.map(|open| open.reference).collect();
        self.leavers.push(Leaver { validator, stake, reported });
    }

    /// Whether the operator that made this seat's report on the block has left.
    pub fn has_left(&self, validator: ValidatorId, block: &BlockRef) -> bool {
        self.leavers.iter().any(|leaver| leaver.reported_on(validator, block))
    }

    /// What it loses, if it has left. Of two that have, the earlier had the first chance to report.
    pub fn slash_leaver(
        &mut self,
        validator: ValidatorId,
        block: &BlockRef,
        percent: u8,
    ) -> Option<u64> {
        let leaver = self.leavers.iter_mut().find(|leaver| leaver.reported_on(validator, block))?;
        Some(take_share(&mut leaver.stake, percent))
    }

    pub fn prune(&mut self, blocks: &Blocks) {
        self.rules.retain(|(until_us, _)| blocks.iter().any(|open| open.logged_us <= *until_us));
        let is_open = |block: &BlockRef| blocks.get(block.shard, block.slot).is_some();
        self.leavers.retain(|leaver| leaver.reported.iter().any(is_open));
    }
}
