//! Which blocks' bytes a validator must hold beside those that it has run.
//!
//! An undisputed verdict does not say who ran its block, so a node that has lost its folder cannot tell what
//! it had. It draws its share by lot. In a large network it does so only for *gaps*, since those who ran a
//! block are enough otherwise, and as many copies again would need twice the lines.

use lattice_ledger::Ledger;
use lattice_protocol::{Digest, ValidatorId};
use lattice_store::Part;
use std::time::Duration;
use tokio::time::Instant;

/// About as many as run a block in a large network. In a smaller one, each holds all.
const HOLDERS: u16 = 35;
/// Log time that passes faster than the clock by this much shows that the node is catching up. It is
/// more than a slow height takes.
const LEAST_LEAP: Duration = Duration::from_secs(6);
const LOOKS_APART: Duration = Duration::from_secs(1);

/// Blocks that may have fewer holders than they should.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gap {
    pub first_verdict: u64,
    /// No block that was logged later is among them.
    pub until_us: u64,
    /// The part of their holders that may be gone, if all validators see this gap.
    pub loss: f64,
}

/// Where a block stands in the log.
#[derive(Clone, Copy)]
pub struct Place {
    /// Of its verdict, or the first that it can still get.
    pub sequence: u64,
    pub logged_us: u64,
}

pub struct Share {
    pub me: ValidatorId,
    pub gaps: Vec<Gap>,
}

impl Share {
    pub fn has(&self, (_, content): &Part, place: Place, validators: u16) -> bool {
        let gaps = self.gaps.iter().filter(|gap| gap.covers(place));
        let copies = f64::from(HOLDERS) * gaps.map(|gap| gap.loss).sum::<f64>().min(1.0);
        let lot = || {
            let lot = Digest::of(&[b"lattice-restock", &content.root.0, &self.me.to_be_bytes()]);
            let lot = u32::from_be_bytes(*lot.0.first_chunk().expect("a digest is longer"));
            f64::from(lot) / f64::from(u32::MAX) * f64::from(validators)
        };
        validators <= HOLDERS || (copies > 0.0 && lot() < copies)
    }

    pub fn is_in_a_gap(&self, place: Place) -> bool {
        self.gaps.iter().any(|gap| gap.covers(place))
    }
}

impl Gap {
    /// This node did not look on, from that verdict up to this state.
    pub fn absence(first_verdict: u64, ledger: &Ledger) -> Self {
        Self { first_verdict, until_us: ledger.now_us(), loss: 1.0 }
    }

    fn covers(&self, place: Place) -> bool {
        place.sequence >= self.first_verdict && place.logged_us <= self.until_us
    }
}

/// What the [`Lookout`] goes by.
#[derive(Clone, Copy)]
pub struct Sight {
    pub now_us: u64,
    pub verdict_count: u64,
    pub validators: u16,
}

impl Sight {
    pub fn of(ledger: &Ledger) -> Self {
        let (now_us, verdict_count) = (ledger.now_us(), ledger.verdict_count());
        Self { now_us, verdict_count, validators: ledger.rules().validators }
    }
}

/// Finds the gaps that open while the node runs, whatever has kept it away.
pub struct Lookout {
    last: (Sight, Instant),
    /// By how much log time has outrun the clock, and the verdicts that there were before.
    leap: (Duration, u64),
}

impl Lookout {
    pub fn new(sight: Sight, now: Instant) -> Self {
        Self { last: (sight, now), leap: (Duration::ZERO, sight.verdict_count) }
    }

    /// Call it several times a second.
    pub fn look(&mut self, sight: Sight, now: Instant) -> Vec<Gap> {
        let (last, looked) = self.last;
        if now < looked + LOOKS_APART && sight.validators == last.validators {
            return Vec::new();
        }
        self.last = (sight, now);
        let (mut gaps, until_us) = (Vec::new(), sight.now_us);
        // A newcomer fetches the share of its seat, but no one that of a seat which is gone.
        if sight.validators < last.validators {
            let loss = 1.0 - f64::from(sight.validators) / f64::from(last.validators);
            gaps.push(Gap { first_verdict: 0, until_us, loss });
        }
        // The clock has run on in a pause, and the node has not.
        let watched = (now - looked).min(2 * LOOKS_APART);
        let passed = Duration::from_micros(sight.now_us.saturating_sub(last.now_us));
        let (leap, first_verdict) = &mut self.leap;
        let has_caught_up = *leap >= LEAST_LEAP && passed <= watched;
        gaps.extend(has_caught_up.then_some(Gap {
            first_verdict: *first_verdict,
            until_us,
            loss: 1.0,
        }));
        *leap = (*leap + passed).saturating_sub(watched);
        if has_caught_up || leap.is_zero() {
            self.leap = (Duration::ZERO, sight.verdict_count);
        }
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Content;

    const SECOND_US: u64 = 1_000_000;

    /// On average, over 200 blocks.
    fn takers(validators: u16, gaps: &[Gap]) -> usize {
        let place = Place { sequence: 5, logged_us: 5 };
        let part = |nth: u8| (0, Content::of(&[nth]).unwrap());
        let taken = |me| {
            let share = Share { me, gaps: gaps.into() };
            (0..200).filter(|&nth| share.has(&part(nth), place, validators)).count()
        };
        ((0..validators).map(taken).sum::<usize>() + 100) / 200
    }

    /// Each look has the second by the clock, and that of the log, in which each second has a verdict.
    fn gaps_seen(looks: impl IntoIterator<Item = (u64, u64)>) -> Vec<(u64, u64)> {
        let sight = |s| Sight { now_us: s * SECOND_US, verdict_count: s, validators: 900 };
        let began = Instant::now();
        let mut lookout = Lookout::new(sight(0), began);
        let look =
            |(clock_s, log_s)| lookout.look(sight(log_s), began + Duration::from_secs(clock_s));
        let gaps = looks.into_iter().flat_map(look);
        gaps.map(|gap| (gap.first_verdict, gap.until_us / SECOND_US)).collect()
    }

    #[test]
    fn all_hold_a_block_in_a_small_network_and_about_35_fill_a_gap_in_a_large_one() {
        let gap = Gap { first_verdict: 0, until_us: 9, loss: 1.0 };
        assert_eq!([4, 35, 36].map(|validators| takers(validators, &[])), [4, 35, 0]);
        assert!((34..=36).contains(&takers(200, &[gap, gap])));
        assert!((13..=15).contains(&takers(200, &[Gap { loss: 0.2, ..gap }; 2])));
        let others = [Gap { first_verdict: 6, ..gap }, Gap { until_us: 4, ..gap }];
        assert_eq!(takers(200, &others), 0);
    }

    #[test]
    fn a_pause_or_a_cut_leaves_a_gap_and_an_outage_or_a_slow_log_leaves_none() {
        let in_step = |seconds: std::ops::Range<u64>| seconds.map(|s| (s, s));
        assert_eq!(gaps_seen(in_step(1..10).chain(in_step(30..40))), [(9, 31)]);
        let cut = (10..30).map(|s| (s, 9)).chain([(30, 17), (31, 25)]);
        assert_eq!(gaps_seen(in_step(1..10).chain(cut).chain(in_step(32..40))), [(9, 33)]);
        assert_eq!(gaps_seen((1..100).map(|s| (s, s.max(50) - 50))), []);
        assert_eq!(gaps_seen((1..100).map(|s| (s, s / 6 * 6))), []);
    }

    #[test]
    fn seats_that_go_leave_a_gap_in_all_that_is_kept() {
        let (sight, now) = (Sight { now_us: 7, verdict_count: 3, validators: 400 }, Instant::now());
        let gaps = Lookout::new(sight, now).look(Sight { validators: 100, ..sight }, now);
        assert_eq!(gaps, [Gap { first_verdict: 0, until_us: 7, loss: 0.75 }]);
    }
}
