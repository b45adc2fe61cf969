//! The lane time that shards' blocks have cost without giving a reading: errors, hangs, sleep and new
//! workers. The planner cannot charge for that, since all it sees is a pass, and missing data and liars
//! give the same. So the lanes put such shards last for a while, where they take turns.

use std::collections::BTreeMap;

/// Shards that keep wasting time get this part of a full lane between them.
const WASTERS_PART: u64 = 4;
/// That is enough for about 40 shards that hang the executor.
const LONGEST_REST_US: u64 = 600_000_000;
const HEAVY_US: u64 = 1_000_000;

#[derive(Default)]
pub(crate) struct Charges(BTreeMap<u16, Charge>);

struct Charge {
    cost_us: u64,
    /// The log times between which the shard goes last.
    from_us: u64,
    until_us: u64,
}

impl Charges {
    /// Puts the shard last for no longer than the other shards need for their part of the lanes. Its
    /// next block may be good, and full lanes have no spare time. Earlier shards rest as long as this
    /// one, or the failures of later ones would use up their rest, and they would be back at once.
    pub fn add(&mut self, shard: u16, now_us: u64, cost_us: u64) {
        self.0.retain(|_, charge| now_us < charge.until_us);
        // What it wastes while it is last is spare time, so charges do not add up.
        let (unpaid_us, until_us) = self.0.get(&shard).map_or((0, now_us), |old| {
            let left_us = old.until_us - now_us.max(old.from_us);
            (old.cost_us * left_us / (old.until_us - old.from_us), old.until_us)
        });
        let cost_us = cost_us.max(unpaid_us).clamp(1, LONGEST_REST_US);
        self.0.insert(shard, Charge { cost_us, from_us: now_us, until_us });
        let all_us: u64 = self.0.values().map(|charge| charge.cost_us).sum();
        let rest_us = (WASTERS_PART * all_us).min(LONGEST_REST_US);
        self.0.values_mut().for_each(|it| it.until_us = it.until_us.max(it.from_us + rest_us));
    }

    /// One of its blocks has been answered without trouble.
    pub fn clear(&mut self, shard: u16) {
        self.0.remove(&shard);
    }

    /// Whether some shard is still charged for what may have been a hang.
    pub fn is_any_heavy(&self, now_us: u64) -> bool {
        self.0.values().any(|charge| now_us < charge.until_us && charge.cost_us >= HEAVY_US)
    }

    pub fn last_until_us(&self, shard: u16, now_us: u64) -> Option<u64> {
        self.0.get(&shard).map(|charge| charge.until_us).filter(|&until_us| now_us < until_us)
    }
}
