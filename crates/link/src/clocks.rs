//! How fast peers' clocks run beside ours, going by the stamps on their datagrams.

use crate::timers::CLOCKS_COMPARED_OVER;
use lattice_protocol::{Seats, ValidatorId};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A smaller lead may be no more than a path's jitter.
const LEAST_LEAD: f64 = 1.03;
/// A greater one shows a restart of the peer, or a pause of ours.
const MOST_LEAD: f64 = 3.0;

#[derive(Default)]
pub struct Clocks {
    /// The stamp with which each peer's next comparison began, and when it came.
    began: BTreeMap<ValidatorId, (u32, Instant)>,
    /// The peers whose clocks ran faster in their latest comparison, and how many times.
    leads: BTreeMap<ValidatorId, f64>,
}

impl Clocks {
    pub fn note(&mut self, peer: ValidatorId, stamp_ms: u32, now: Instant) {
        let (first_ms, then) = *self.began.entry(peer).or_insert((stamp_ms, now));
        if now - then >= CLOCKS_COMPARED_OVER {
            let lead = f64::from(stamp_ms.wrapping_sub(first_ms)) / (now - then).as_millis() as f64;
            self.began.insert(peer, (stamp_ms, now));
            self.leads.remove(&peer);
            self.leads.extend((LEAST_LEAD..MOST_LEAD).contains(&lead).then_some((peer, lead)));
        }
    }

    /// Some honest peer's clock runs at least so many times as fast as ours. It is never under 1.
    /// Seats that are `down` use up the allowance for faults, so fewer of the rest can be lying.
    pub fn lead(&self, seats: &Seats, down: usize) -> f64 {
        let seated = self.leads.iter().filter(|&(&peer, _)| seats.contains(peer));
        let mut leads = Vec::from_iter(seated.map(|(_, &lead)| lead));
        leads.sort_by(|a, b| b.total_cmp(a));
        leads.get(seats.faulty().saturating_sub(down)).copied().unwrap_or(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Among seven, after one comparison for each row of peers' paces.
    fn clocks_after(rounds: &[&[f64]]) -> Clocks {
        let (mut clocks, mut now) = (Clocks::default(), Instant::now());
        let mut stamps_ms = [u32::MAX - 5; 6];
        (0..6).for_each(|peer| clocks.note(peer, stamps_ms[0], now));
        for paces in rounds {
            now += CLOCKS_COMPARED_OVER;
            for ((peer, stamp_ms), &pace) in (0..).zip(&mut stamps_ms).zip(*paces) {
                let step_ms = CLOCKS_COMPARED_OVER.as_millis() as f64 * pace;
                *stamp_ms = stamp_ms.wrapping_add_signed(step_ms as i32);
                clocks.note(peer, *stamp_ms, now);
            }
        }
        clocks
    }

    fn lead_after(rounds: &[&[f64]]) -> f64 {
        clocks_after(rounds).lead(&Seats::full(7), 0)
    }

    #[test]
    fn in_a_bare_quorum_one_peer_can_show_a_lead() {
        let clocks = clocks_after(&[&[1.25, 1.0, 1.0, 1.0]]);
        assert_eq!([1, 2].map(|down| clocks.lead(&Seats::full(7), down)), [1.0, 1.25]);
    }

    #[test]
    fn a_lead_counts_only_while_more_show_it_than_can_lie() {
        assert_eq!(lead_after(&[&[2.0, 2.0, 1.0, 1.0]]), 1.0);
        assert_eq!(lead_after(&[&[2.0, 2.0, 1.25, 1.0]]), 1.25);
        assert_eq!(lead_after(&[&[1.25; 6], &[1.0; 4]]), 1.0);
    }

    #[test]
    fn restarts_jitter_and_slow_peers_show_none() {
        for pace in [-1.0, 1.02, 0.5] {
            assert_eq!(lead_after(&[&[pace; 6]]), 1.0);
        }
    }
}
