//! Gets a call to a validator that this node hears and cannot reach.
//!
//! The link's detours end at the border of an era, and no one knows a way across it. So everyone
//! who gets such a call gives it to its addressee, and to some others. The answer comes directly.

use crate::timers::CALLS_SPREAD_APART;
use lattice_link::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use rand::{rngs::StdRng, seq::index::sample};
use std::collections::VecDeque;
use tokio::time::Instant;

/// In a small network that is everyone, so that a single line is sure to be found.
const FAN_OUT: usize = 32;
/// Anyone can start one, so this bounds what they cost.
const MOST_PASSED_A_SECOND: usize = 8;
const PASSED: Limit = Limit::per_second(MOST_PASSED_A_SECOND as u32);
const REMEMBERED: usize = 16 * MOST_PASSED_A_SECOND;

#[derive(Default)]
pub struct Gossip {
    started: Option<Instant>,
    /// The nonces of those that were passed on, the latest first.
    passed: VecDeque<u64>,
    passing: Limiter,
}

impl Gossip {
    pub fn may_start(&mut self, now: Instant) -> bool {
        let may = self.started.is_none_or(|at| now - at >= CALLS_SPREAD_APART);
        self.started = if may { Some(now) } else { self.started };
        may
    }

    pub fn may_pass_on(&mut self, nonce: u64, now: Instant) -> bool {
        let may = !self.passed.contains(&nonce) && self.passing.admit(1, PASSED, now);
        if may {
            self.passed.truncate(REMEMBERED - 1);
            self.passed.push_front(nonce);
        }
        may
    }
}

pub fn listeners(validators: u16, rng: &mut StdRng) -> Vec<ValidatorId> {
    let validators = usize::from(validators);
    sample(rng, validators, FAN_OUT.min(validators))
        .into_iter()
        .map(|seat| seat as ValidatorId)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timers::SECOND;

    #[test]
    fn a_call_is_passed_on_once_and_a_flood_of_them_only_so_fast() {
        let (mut gossip, now) = (Gossip::default(), Instant::now());
        assert!(gossip.may_pass_on(0, now) && !gossip.may_pass_on(0, now + SECOND));
        let later = now + 2 * SECOND;
        let passed = (1..1000).filter(|&nonce| gossip.may_pass_on(nonce, later)).count();
        assert_eq!(passed, MOST_PASSED_A_SECOND);
        assert!(gossip.may_pass_on(1000, later + SECOND));
    }
}
