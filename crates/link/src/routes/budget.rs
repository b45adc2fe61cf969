//! All that a node may send to find and check paths, whatever it believes of its peers.
//!
//! To a check, a full queue that many validators share looks like a cut, and the answer to a cut is
//! more datagrams. No node can tell the two apart. So that answer is bounded, and the whole network's
//! stays near what its log needs in a calm (`journal/a-budget-for-upkeep.md`).

use crate::{Limit, Limiter};
use lattice_protocol::ValidatorId;
use tokio::time::Instant;

/// Datagrams a second for all validators together, and the least for one. One through relays
/// counts twice, and answers do not count.
const FOR_ALL: f64 = 1200.0;
const LEAST: f64 = 6.0;
/// All may spend what they have saved at the same moment.
const SAVED_SECONDS: f64 = 10.0;
const LEAST_SAVED: f64 = 120.0;
/// Besides: stamps a second on messages that could do without, for all together, and for how long they are saved.
const IDLE_CHECKS_FOR_ALL: f64 = 600.0;
const IDLE_CHECKS_SAVED_SECONDS: f64 = 25.0;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Nothing waits for it.
    #[default]
    Idle,
    /// A peer has asked for it, or this node passes something on.
    Others,
    /// The check of a path that this node's own messages take.
    Own,
    /// A way to a peer that has none. Checks of the dead must not use up what that takes.
    Search,
    /// An operator or an upgrade wants to know who is up. It has a pace of its own.
    RollCall,
}

impl Need {
    /// What it must leave of full savings of so many datagrams.
    fn reserve(self, saved: f64) -> f64 {
        match self {
            Self::Idle => saved / 2.0 + LEAST_SAVED / 8.0,
            Self::Others => saved / 2.0,
            Self::Own => saved / 8.0,
            Self::Search | Self::RollCall => 0.0,
        }
    }
}

pub struct Budget {
    validators: usize,
    spent: Limiter,
    idle_checks: Limiter,
}

impl Budget {
    pub fn new(validators: usize) -> Self {
        Self { validators, spent: Limiter::default(), idle_checks: Limiter::default() }
    }

    pub fn share_among(&mut self, validators: usize) {
        self.validators = validators;
    }

    pub fn admits_idle_check(&mut self, now: Instant) -> bool {
        let per_second = IDLE_CHECKS_FOR_ALL / self.validators as f64;
        let limit = Limit { per_second, at_once: per_second * IDLE_CHECKS_SAVED_SECONDS };
        self.idle_checks.admit(1, limit, now)
    }

    /// The cost plays no part, or cheap uses would keep dear ones waiting for ever.
    pub fn affords(&self, need: Need, now: Instant) -> bool {
        let limit = share_of_one(self.validators);
        self.spent.room(limit, now) > need.reserve(limit.at_once)
    }

    /// Returns whether they may be sent.
    pub fn spend(&mut self, datagrams: usize, need: Need, now: Instant) -> bool {
        let is_afforded = self.affords(need, now);
        if is_afforded && need != Need::RollCall {
            self.spent.spend(datagrams as f64, share_of_one(self.validators), now);
        }
        is_afforded || need == Need::RollCall
    }
}

fn share_of_one(validators: usize) -> Limit {
    let per_second = LEAST.max(FOR_ALL / validators as f64);
    Limit { per_second, at_once: LEAST_SAVED.max(per_second * SAVED_SECONDS) }
}

/// Long ways are found only in small networks, which could not afford to pay for each hop.
pub fn cost_through(relays: &[ValidatorId]) -> usize {
    1 + usize::from(!relays.is_empty())
}
