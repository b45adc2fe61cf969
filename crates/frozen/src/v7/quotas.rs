//! The rules for blocks' bytes, and what each shard has used of its quota (E8).

use crate::v7::{Ledger, SECOND_US};
use lattice_protocol::{Content, DataRules, Manifest, QUOTA_BURST_S};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// Every block names its code, and validators hold one copy. So a shard's latest few cost nothing more.
const FREE_CODES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quotas {
    pub rules: DataRules,
    /// When the rules last changed, and until when earlier ones have promised to keep bytes.
    pub promise_us: (u64, u64),
    /// For those that have ever named any bytes.
    pub shards: BTreeMap<u16, Usage>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// When its quota will have paid for all that it has logged.
    paid_us: u64,
    /// What its last block with any bytes has cost.
    last_cost_us: u64,
    /// The latest is first.
    codes: Vec<Content>,
}

impl Quotas {
    /// It does not depend on the next block's length, so short blocks cannot starve a long one.
    pub(crate) fn is_spent(&self, shard: u16, now_us: u64) -> bool {
        self.shards.get(&shard).is_some_and(|it| it.paid_us > now_us + QUOTA_BURST_S * SECOND_US)
    }

    /// How many more blocks like its last the shard can pay for. A leader that packed more would waste
    /// other shards' room in its batch.
    pub(crate) fn affordable(&self, shard: u16, now_us: u64) -> usize {
        let count = |it: &Usage| {
            let left_us =
                (QUOTA_BURST_S * SECOND_US).saturating_sub(it.paid_us.saturating_sub(now_us));
            Some(left_us.checked_div(it.last_cost_us)? as usize + 1)
        };
        self.shards.get(&shard).and_then(count).unwrap_or(usize::MAX)
    }

    pub(crate) fn is_too_long(&self, block: &Manifest) -> bool {
        block.contents().any(|content| content.length.get() > self.rules.longest_bytes)
    }

    pub(crate) fn charge(self: &mut Arc<Self>, block: &Manifest, now_us: u64) {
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

    pub(crate) fn set_rules(self: &mut Arc<Self>, rules: DataRules, now_us: u64) {
        let promised_us = self.promise_us.1.max(now_us + self.rules.kept_us());
        let quotas = Arc::make_mut(self);
        (quotas.rules, quotas.promise_us) = (rules, (now_us, promised_us));
    }
}

impl Ledger {
    /// For a new ledger: those that the genesis gives, if it gives any.
    pub(crate) fn with_data_rules(mut self, rules: Option<DataRules>) -> Self {
        Arc::make_mut(&mut self.blocks.quotas).rules = rules.unwrap_or_default();
        self
    }
}
