//! The shards that `add-shards` and `retire-shards` events call for.

use super::{Kind, Scenario};
use std::time::Duration;

/// How long after its event a new shard's producer begins. A motion is in force within 80 heights.
const NEW_SHARD_NOTICE: Duration = Duration::from_secs(60);
/// And for each shard that is added before it, since motions of 16 gather their approvals in turn.
const NOTICE_PER_SHARD: Duration = Duration::from_millis(250);

impl Scenario {
    /// How many have been asked for by this time, with the retired ones. They come into force later.
    pub fn shards_at(&self, time: Duration) -> u16 {
        self.kinds_by(time).fold(self.rules.shards, |count, kind| match kind {
            Kind::AddShards { shards } => count.saturating_add(shards),
            _ => count,
        })
    }

    pub fn shards_in_the_end(&self) -> u16 {
        self.shards_at(Duration::MAX)
    }

    /// How many are to be retired by this time. The lowest numbers go first.
    pub fn retired_at(&self, time: Duration) -> u16 {
        self.kinds_by(time).fold(0, |count, kind| match kind {
            Kind::RetireShards { shards } => count.saturating_add(shards),
            _ => count,
        })
    }

    /// Whether the shard's producer sends blocks at this time.
    pub fn is_producing(&self, shard: u16, time: Duration) -> bool {
        // A network that was resized may have fewer shards than were to be idle.
        let busy = self.rules.shards.saturating_sub(self.traffic.idle_shards).max(1);
        let is_added = |earlier: u16| {
            let asked = time.checked_sub(NEW_SHARD_NOTICE + NOTICE_PER_SHARD * earlier.into());
            asked.is_some_and(|asked| shard < self.shards_at(asked))
        };
        shard >= self.retired_at(time)
            && (shard < busy || shard.checked_sub(self.rules.shards).is_some_and(is_added))
    }

    fn kinds_by(&self, time: Duration) -> impl Iterator<Item = Kind> {
        self.events.iter().filter(move |event| event.at <= time).map(|event| event.kind)
    }
}
