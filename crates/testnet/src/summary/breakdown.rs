//! Whether a run's hosts kept up, and where its traffic went.

use super::{Spread, figures::round};
use crate::records::{Count, HostLoad, Strain};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    /// Means over the nodes' loops.
    pub loop_running_ms_per_s: f64,
    pub loop_without_core_ms_per_s: f64,
    pub datagrams_per_s: f64,
    /// The mean time by which the scenario's lines were slower than it says.
    pub lines_overdue_ms: f64,
    pub host_busy_percent: Option<Spread>,
    /// Datagrams that found a receive buffer full, on all hosts.
    pub dropped_by_hosts: u64,
    pub sent_percent: Traffic,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub proposals: f64,
    /// With certificates and prods.
    pub votes: f64,
    pub entries: f64,
    pub other: f64,
    /// Soundings, repairs, checks and relayed datagrams.
    pub link: f64,
}

impl Breakdown {
    pub fn of(strain: &Strain) -> Self {
        use Count::*;
        let scaled = |part, whole, scale: f64| round(scale * strain.counts.ratio(part, whole));
        let messages = [ProposalBytes, VoteBytes, EntryBytes, OtherBytes];
        let parts @ [proposals, votes, entries, other] =
            messages.map(|it| scaled(it, Bytes, 100.0));
        let link = round((100.0 - parts.iter().sum::<f64>()).max(0.0));
        let busy = |host: &HostLoad| 100.0 * host.busy_ticks as f64 / host.ticks.max(1) as f64;
        Self {
            loop_running_ms_per_s: scaled(LoopRunningUs, LoopUs, 1e3),
            loop_without_core_ms_per_s: scaled(LoopWithoutCoreUs, LoopUs, 1e3),
            datagrams_per_s: scaled(Datagrams, LoopUs, 1e6),
            lines_overdue_ms: scaled(OverdueUs, DelayedSends, 1e-3),
            host_busy_percent: Spread::of(strain.hosts.iter().map(busy)),
            dropped_by_hosts: strain.hosts.iter().map(|host| host.overflows).sum(),
            sent_percent: Traffic { proposals, votes, entries, other, link },
        }
    }

    pub(super) fn rows(self) -> Vec<(&'static str, String)> {
        let Traffic { proposals, votes, entries, other, link } = self.sent_percent;
        let sent = format!(
            "proposals {proposals:.0}, votes {votes:.0}, entries {entries:.0}, other {other:.0}, \
             the link's own {link:.0}"
        );
        let (running, waiting) = (self.loop_running_ms_per_s, self.loop_without_core_ms_per_s);
        let datagrams = format!(
            "{:.0} a second from each node, {:.1} ms overdue, {} dropped by hosts",
            self.datagrams_per_s, self.lines_overdue_ms, self.dropped_by_hosts
        );
        let rows = [
            ("Node loop, ms/s", Some(format!("{running:.1} running, {waiting:.1} without a core"))),
            ("Hosts busy, %", self.host_busy_percent.map(|spread| spread.to_string())),
            ("Bytes sent, %", Some(sent)),
            ("Datagrams", Some(datagrams)),
        ];
        rows.into_iter().filter_map(|(label, figures)| Some((label, figures?))).collect()
    }
}
