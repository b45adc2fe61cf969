//! What others have reported on a block. It tells a lane whether to look again, never what to sign.

use lattice_ledger::{Ledger, OpenBlock};
use lattice_protocol::{BlockRef, Finding, Role};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peers {
    /// The `valid` reports.
    pub approvals: usize,
    /// The estimates a third and two-thirds of the way up the approvals.
    pub terciles_us: Option<[u64; 2]>,
    /// The block is undisputed and most of its seats are silent, so the approvals may all be liars'.
    pub are_few: bool,
    /// The other reports, which all stand for some time and upward.
    pub open_ended: usize,
}

/// Those of every open block. They are worked out anew only where reports have come.
pub(crate) fn follow(
    known: &BTreeMap<BlockRef, Peers>,
    ledger: &Ledger,
) -> BTreeMap<BlockRef, Peers> {
    let peers = |open: &OpenBlock| match known.get(&open.reference) {
        Some(&peers) if peers.approvals + peers.open_ended == open.evidence.len() => peers,
        _ => Peers::of(open),
    };
    ledger.open_blocks().map(|open| (open.reference, peers(open))).collect()
}

impl Peers {
    fn of(open: &OpenBlock) -> Self {
        let approvals = open.evidence.iter().filter(|report| report.finding == Finding::Valid);
        let mut estimates: Vec<u64> = approvals.map(|report| report.estimate_us).collect();
        estimates.sort_unstable();
        let terciles = |last: usize| [estimates[last / 3], estimates[last - last / 3]];
        Self {
            approvals: estimates.len(),
            terciles_us: estimates.len().checked_sub(1).map(terciles),
            are_few: open.dispute().is_none()
                && 5 * open.reports_as(Role::Checker).count() <= 3 * open.checkers.len(),
            open_ended: open.evidence.len() - estimates.len(),
        }
    }
}
