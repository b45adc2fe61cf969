//! The keys that shards' producers have had, by which a block that is sent again is recognised.

use lattice_protocol::HexBytes;
use lattice_store::{StoreError, StoredSuccession};

/// Each handover is read once, when a key is first asked for.
#[derive(Default)]
pub struct ProducerKeys {
    eras_read: u64,
    /// Each with its shard, and the log time of its handover.
    changes: Vec<(u16, u64, HexBytes<32>)>,
}

impl ProducerKeys {
    /// The key of a block that was logged at this log time. The network had the shard then.
    pub fn at(
        &mut self,
        succession: &StoredSuccession,
        shard: u16,
        logged_us: u64,
    ) -> Result<HexBytes<32>, StoreError> {
        for handover in succession.handovers(self.eras_read..u64::MAX) {
            let handover = handover?;
            for change in handover.changes {
                if let Some((shard, key)) = change.new_producer() {
                    self.changes.push((shard, handover.header.time_us, key));
                }
            }
            self.eras_read += 1;
        }
        let first = || succession.first().genesis().producers[usize::from(shard)];
        let latest = self.changes.iter().rfind(|(of, at_us, _)| *of == shard && *at_us < logged_us);
        Ok(latest.map_or_else(first, |(.., key)| *key))
    }
}
