//! Who can reach whom while partitions are on.

use super::Plan;
use crate::scenario::{Event, Kind};
use lattice_protocol::ValidatorId;
use std::collections::BTreeMap;

impl Plan {
    fn is_opposite(&self, partition: &Event, validator: ValidatorId) -> bool {
        match partition.from.as_ref().and_then(|name| self.groups.get(name)) {
            Some(side) => side.binary_search(&validator).is_ok(),
            None => !self.is_member(partition, validator),
        }
    }

    /// Whether the event makes datagrams from `sender` to `receiver` vanish.
    pub fn cuts(&self, event: &Event, sender: ValidatorId, receiver: ValidatorId) -> bool {
        let Kind::Partition { one_way } = event.kind else { return false };
        let leaves = |from, to| self.is_member(event, from) && self.is_opposite(event, to);
        leaves(sender, receiver) || (!one_way && leaves(receiver, sender))
    }

    /// The most validators of `up` that reach each other, directly or through others of `up`, over
    /// links that `partitions` leave whole in both directions. Sorted.
    pub fn largest_island(
        &self,
        partitions: &[&Event],
        up: impl IntoIterator<Item = ValidatorId>,
    ) -> Vec<ValidatorId> {
        // Validators on the same sides of every partition have the same links.
        let mut sites: BTreeMap<Vec<_>, Vec<ValidatorId>> = BTreeMap::new();
        for v in up {
            let sides = partitions.iter().map(|p| (self.is_member(p, v), self.is_opposite(p, v)));
            sites.entry(sides.collect()).or_default().push(v);
        }
        let are_linked =
            |a, b| !partitions.iter().any(|p| self.cuts(p, a, b) || self.cuts(p, b, a));
        let (mut sites, mut largest): (Vec<_>, _) = (sites.into_values().collect(), Vec::new());
        while let Some(first) = sites.pop() {
            let (mut reached, mut island) = (vec![first], Vec::new());
            while let Some(site) = reached.pop() {
                reached.extend(sites.extract_if(.., |other| are_linked(site[0], other[0])));
                island.extend(site);
            }
            largest = std::cmp::max_by_key(largest, island, Vec::len);
        }
        largest.sort();
        largest
    }
}
