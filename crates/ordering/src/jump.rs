//! How a history that rests on `trust` outranks the one that it may have lost (`docs/ordering.md`).
//!
//! The lost history's certificates stay valid, and nodes follow the highest view. So the log first
//! *jumps* over more views than that history can have used. The jump is an ordinary nullification,
//! and every later certificate bears it out, so there is nothing new for a node to lose or to lie about.

use crate::term::last_view_of_term;
use lattice_protocol::{ERA_VIEWS, Header, era_of};

/// Half a year of the fastest heights.
const STRIDE: u64 = ERA_VIEWS / 100;
/// No jump goes further into an era, so that each has views for decades.
const FURTHEST: u64 = ERA_VIEWS / 2;
/// Eras that ended under earlier protocols were followed by the next one's very first view.
const KEPT_SINCE_PROTOCOL: u16 = 4;

/// The view to nullify, for a log that is in `view` and has had no batch since `newest`. `None` if
/// it has jumped already, or cannot.
pub(crate) fn target(newest: u64, view: u64) -> Option<u64> {
    // Two strides, since the next era keeps only whole ones.
    let is_due = !has_jumped(newest, view) && newest % ERA_VIEWS + 2 * STRIDE <= FURTHEST;
    is_due.then(|| last_view_of_term(newest + 2 * STRIDE))
}

/// Whether `view` lies beyond a jump from the batch in view `newest`.
pub fn has_jumped(newest: u64, view: u64) -> bool {
    view > newest + STRIDE
}

/// How many views the log has been through from `earlier` to `view`. Those that it jumped do not count.
pub fn views_since(earlier: u64, view: u64) -> u64 {
    view.saturating_sub(earlier) % STRIDE
}

/// How far into its era `view` is, in whole strides. No later era of its history has less.
pub fn lead_of(view: u64) -> u64 {
    (view % ERA_VIEWS / STRIDE * STRIDE).min(FURTHEST)
}

/// The view that opens the era after `last`. It keeps the lead that jumps have won, or the lost
/// history's next era would be ahead again.
pub fn opening_after(last: &Header) -> u64 {
    let lead = if last.version >= KEPT_SINCE_PROTOCOL { lead_of(last.view) } else { 0 };
    (era_of(last.view) * ERA_VIEWS).saturating_add(ERA_VIEWS + lead + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::starts_term;

    fn opening(version: u16, view: u64) -> u64 {
        opening_after(&Header { version, view, ..Header::default() })
    }

    #[test]
    fn a_jump_outranks_a_stride_of_lost_views_in_this_era_and_the_next() {
        for backup in [0, 7, STRIDE - 1, STRIDE, 3 * ERA_VIEWS + 5 * STRIDE / 2] {
            let (lost, jumped) = (backup + STRIDE, target(backup, backup + 9).unwrap() + 1);
            assert!(jumped > lost && target(backup, jumped).is_none());
            assert!(opening(4, jumped) > lost + ERA_VIEWS && starts_term(opening(4, jumped)));
        }
    }

    #[test]
    fn jumps_leave_every_era_half_of_its_views() {
        let jumps = std::iter::successors(Some(0), |&newest| target(newest, newest + 1));
        assert_eq!(jumps.last(), Some(FURTHEST));
        assert_eq!(opening(4, ERA_VIEWS - 1), ERA_VIEWS + FURTHEST + 1);
    }

    #[test]
    fn a_jump_is_no_run_of_views() {
        assert_eq!(views_since(100, target(104, 105).unwrap() + 1), 5);
    }

    #[test]
    fn other_eras_open_at_their_first_view() {
        assert_eq!([opening(4, STRIDE - 1), opening(3, 3 * STRIDE)], [ERA_VIEWS + 1; 2]);
    }
}
