//! Whether a run's hosts kept up with it, and what its validators sent.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    pub counts: Counts,
    pub hosts: Vec<HostLoad>,
}

impl Strain {
    pub fn add(&mut self, other: Self) {
        self.counts.add(&other.counts);
        self.hosts.extend(other.hosts);
    }
}

/// What test validators count. Each adds up over seconds, validators and hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// The time for which the next two were watched.
    LoopUs,
    LoopRunningUs,
    LoopWithoutCoreUs,
    /// Sends that a scenario's lines held back, and by how much the busy loop was late with them.
    DelayedSends,
    OverdueUs,
    /// All that was offered to the uplink, with headers.
    Datagrams,
    Bytes,
    /// The parts of those bytes that messages make up. The rest is the link's own.
    ProposalBytes,
    VoteBytes,
    EntryBytes,
    OtherBytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts(BTreeMap<Count, u64>);

impl Counts {
    pub fn raise(&mut self, count: Count, by: u64) {
        *self.0.entry(count).or_default() += by;
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().for_each(|(&count, &by)| self.raise(count, by));
    }

    pub fn get(&self, count: Count) -> u64 {
        self.0.get(&count).copied().unwrap_or_default()
    }

    /// Zero if `whole` is.
    pub fn ratio(&self, part: Count, whole: Count) -> f64 {
        self.get(part) as f64 / self.get(whole).max(1) as f64
    }
}

/// The kernel's totals for a whole host, other programs included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLoad {
    /// Of all cores. Those that a hypervisor took count as busy.
    pub ticks: u64,
    pub busy_ticks: u64,
    /// Datagrams that found a socket's receive buffer full.
    pub overflows: u64,
}

impl HostLoad {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            ticks: self.ticks.saturating_sub(earlier.ticks),
            busy_ticks: self.busy_ticks.saturating_sub(earlier.busy_ticks),
            overflows: self.overflows.saturating_sub(earlier.overflows),
        }
    }
}
