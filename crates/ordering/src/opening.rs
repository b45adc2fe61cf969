//! The view in which an era opens.
//!
//! After `trust`, release 0.4.0 made the log jump by whole strides of views, and each later era kept
//! that lead. No log jumps any more, but those that have are still followed.

use lattice_protocol::{ERA_VIEWS, Header, era_of};

const STRIDE: u64 = ERA_VIEWS / 100;
const FURTHEST: u64 = ERA_VIEWS / 2;
/// Eras that ended under earlier protocols were followed by the next one's very first view.
const KEPT_SINCE_PROTOCOL: u16 = 4;

/// How far into its era `view` is, in whole strides. No later era of its history has less.
fn lead_of(view: u64) -> u64 {
    (view % ERA_VIEWS / STRIDE * STRIDE).min(FURTHEST)
}

/// The view that opens the era after `last`.
pub fn opening_after(last: &Header) -> u64 {
    let lead = if last.version >= KEPT_SINCE_PROTOCOL { lead_of(last.view) } else { 0 };
    (era_of(last.view) * ERA_VIEWS).saturating_add(ERA_VIEWS + lead + 1)
}

impl crate::Ballot {
    /// Whether it may be of a later batch in the history of `known`. Of one that an earlier release's
    /// `trust` gave up, it would have an earlier protocol, or lack a jump.
    pub fn may_follow(&self, known: &Self) -> bool {
        self.view > known.view
            && self.protocol >= known.protocol
            && lead_of(self.view) >= lead_of(known.view)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opening(version: u16, view: u64) -> u64 {
        opening_after(&Header { version, view, ..Header::default() })
    }

    #[test]
    fn an_era_keeps_the_whole_strides_of_the_last_and_half_of_its_views() {
        assert_eq!(opening(4, ERA_VIEWS + 5 * STRIDE / 2), 2 * ERA_VIEWS + 2 * STRIDE + 1);
        assert_eq!(opening(4, ERA_VIEWS - 1), ERA_VIEWS + FURTHEST + 1);
    }

    #[test]
    fn other_eras_open_at_their_first_view() {
        assert_eq!([opening(4, STRIDE - 1), opening(3, 3 * STRIDE)], [ERA_VIEWS + 1; 2]);
    }
}
