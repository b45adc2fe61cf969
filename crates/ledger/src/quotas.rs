//! The rules for blocks' bytes, and what each shard has used of its quota (E8).
//!
//! The ledger counts, and not the door, since a producer can reach every node's door at once.
//!
//! - **E8** A block's data and its code may each have `longest_data` bytes. A logged block puts its
//!   shard in debt for the time that `data_quota` needs for them. A shard that owes over a minute
//!   has no free place.

use crate::{Ledger, SECOND_US};
use lattice_protocol::{Change, Content, DataRules, Manifest, QUOTA_BURST_S};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// Every block names its code, and validators hold one copy. So a shard's latest few cost nothing more.
const FREE_CODES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quotas {
    pub rules: DataRules,
    /// When the rules last changed, and until when earlier ones have promised to keep bytes.
    promise_us: (u64, u64),
    /// For those that have ever named any bytes.
    shards: BTreeMap<u16, Usage>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Usage {
    /// When its quota will have paid for all that it has logged.
    paid_us: u64,
    /// What its last block with any bytes has cost.
    last_cost_us: u64,
    /// The latest is first.
    codes: Vec<Content>,
}

impl Quotas {
    /// It does not depend on the next block's length, so short blocks cannot starve a long one.
    pub fn is_spent(&self, shard: u16, now_us: u64) -> bool {
        self.shards.get(&shard).is_some_and(|it| it.paid_us > now_us + QUOTA_BURST_S * SECOND_US)
    }

    /// How many more blocks like its last the shard can pay for. A leader that packed more would waste
    /// other shards' room in its batch.
    pub fn affordable(&self, shard: u16, now_us: u64) -> usize {
        let count = |it: &Usage| {
            let left_us =
                (QUOTA_BURST_S * SECOND_US).saturating_sub(it.paid_us.saturating_sub(now_us));
            Some(left_us.checked_div(it.last_cost_us)? as usize + 1)
        };
        self.shards.get(&shard).and_then(count).unwrap_or(usize::MAX)
    }

    pub fn is_too_long(&self, block: &Manifest) -> bool {
        block.contents().any(|content| content.length.get() > self.rules.longest_bytes)
    }

    pub fn charge(self: &mut Arc<Self>, block: &Manifest, now_us: u64) {
        if block.contents().next().is_none() {
            return;
        }
        let Self { rules, shards, .. } = Arc::make_mut(self);
        let usage = shards.entry(block.shard).or_default();
        let new_code = block.code.filter(|code| !usage.codes.contains(code));
        if let Some(code) = block.code {
            usage.codes.retain(|it| *it != code);
            usage.codes.insert(0, code);
            usage.codes.truncate(FREE_CODES);
        }
        let bytes: u64 = block.data.iter().chain(&new_code).map(Content::room).sum();
        let cost_us = (bytes * SECOND_US).div_ceil(rules.bytes_per_s.into());
        usage.paid_us = usage.paid_us.max(now_us) + cost_us;
        usage.last_cost_us = cost_us;
    }

    fn kept_until_us(&self, closed_us: u64) -> u64 {
        let (changed_us, promised_us) = self.promise_us;
        (closed_us + self.rules.kept_us()).max(if closed_us <= changed_us {
            promised_us
        } else {
            0
        })
    }

    pub fn set_rules(self: &mut Arc<Self>, rules: DataRules, now_us: u64) {
        let promised_us = self.promise_us.1.max(now_us + self.rules.kept_us());
        let quotas = Arc::make_mut(self);
        (quotas.rules, quotas.promise_us) = (rules, (now_us, promised_us));
    }
}

impl Ledger {
    /// For a new ledger: those that the genesis gives, if it gives any.
    pub fn with_data_rules(mut self, rules: Option<DataRules>) -> Self {
        Arc::make_mut(&mut self.blocks.quotas).rules = rules.unwrap_or_default();
        self
    }

    pub fn data_rules(&self) -> DataRules {
        self.blocks.quotas.rules
    }

    /// As they will be once all that has passed is in force.
    pub fn coming_data_rules(&self) -> DataRules {
        let mut coming = self.governance.coming_changes().filter_map(Change::new_data_rules);
        coming.next_back().unwrap_or(self.data_rules())
    }

    /// E8
    pub fn is_over_quota(&self, shard: u16) -> bool {
        self.blocks.quotas.is_spent(shard, self.now_us)
    }

    /// For the bytes of a block that was accepted at `closed_us`. No later rule makes it sooner.
    pub fn kept_until_us(&self, closed_us: u64) -> u64 {
        self.blocks.quotas.kept_until_us(closed_us)
    }

    /// False if the time of every accepted block's bytes is surely over, or no block has named any.
    pub fn may_keep_bytes(&self) -> bool {
        // A block can wait for long between its logging and its verdict.
        const LONGEST_WAIT_US: u64 = 3600 * SECOND_US;
        let Quotas { rules, promise_us: (_, promised_us), .. } = *self.blocks.quotas;
        let is_recent = |it: &Usage| {
            promised_us.max(it.paid_us + rules.kept_us() + LONGEST_WAIT_US) > self.now_us
        };
        self.blocks.quotas.shards.values().any(is_recent)
    }

    /// Every block that is in the log and has no verdict.
    pub fn undecided_blocks(&self) -> impl Iterator<Item = &Manifest> {
        let waiting = self.waiting_blocks().map(|it| &it.block);
        self.blocks.iter().map(|open| &open.block).chain(waiting)
    }
}
