//! The most that validators send and receive in one second, by role.

use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Bytes on the line in one second, packet headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub sent: u64,
    pub received: u64,
}

impl Flow {
    fn raise_to(&mut self, other: Self) {
        (self.sent, self.received) = (self.sent.max(other.sent), self.received.max(other.received));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peaks {
    /// Of one that sent a certificate to all in that second, the one before or the one after.
    pub leader: Flow,
    /// Of the busiest of the others.
    pub relay: Flow,
    /// Of their median.
    pub voter: Flow,
}

impl Peaks {
    /// Takes one second's flow of each validator that was up. `certified` holds who sent a
    /// certificate to all, and in which second.
    pub fn add_second(
        &mut self,
        second: u64,
        flows: impl Iterator<Item = (ValidatorId, Flow)>,
        certified: &BTreeSet<(ValidatorId, u64)>,
    ) {
        let led =
            |id| certified.range((id, second.saturating_sub(1))..=(id, second + 1)).count() > 0;
        let (leaders, others): (Vec<_>, Vec<_>) = flows.partition(|&(id, _)| led(id));
        leaders.iter().for_each(|&(_, flow)| self.leader.raise_to(flow));
        others.iter().for_each(|&(_, flow)| self.relay.raise_to(flow));
        let median = |way: fn(&Flow) -> u64| {
            let mut bytes = Vec::from_iter(others.iter().map(|(_, flow)| way(flow)));
            bytes.sort_unstable();
            bytes.get(bytes.len() / 2).copied().unwrap_or_default()
        };
        self.voter
            .raise_to(Flow { sent: median(|it| it.sent), received: median(|it| it.received) });
    }

    pub fn raise_to(&mut self, other: Self) {
        self.leader.raise_to(other.leader);
        self.relay.raise_to(other.relay);
        self.voter.raise_to(other.voter);
    }
}
