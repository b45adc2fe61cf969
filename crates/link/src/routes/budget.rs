//! How many checks a node may start that no message of its own calls for.
//!
//! A late echo looks like a lost one, and leads to more checks. Without a limit, a network that
//! shares lines or hosts would make its echoes late with its own checks, and never recover.

use crate::{Limit, Limiter};
use tokio::time::Instant;

/// Datagrams a second for all validators together, and the least for one.
const FOR_ALL: f64 = 7200.0;
const LEAST: f64 = 8.0;
const SAVED_SECONDS: f64 = 25.0;

/// In datagrams, with retries, echoes and relays.
pub const CALL: f64 = 1.0;
pub const DIRECT_CHECK: f64 = 3.0;
/// Counted fourfold, since such checks go on in a calm.
pub const IDLE_CHECK: f64 = 4.0 * DIRECT_CHECK;
pub const DETOUR_CHECK: f64 = 8.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Own,
    Others,
    /// Nothing waits for it.
    Idle,
}

impl Need {
    /// The share of the budget that it must leave, so that no peer can keep a node from finding its own ways.
    fn reserve(self) -> f64 {
        match self {
            Self::Own => 0.0,
            Self::Others => 0.4,
            Self::Idle => 0.8,
        }
    }
}

pub fn share_of_one(validators: usize) -> Limit {
    let per_second = LEAST.max(FOR_ALL / validators as f64);
    Limit { per_second, at_once: per_second * SAVED_SECONDS }
}

pub struct Budget {
    limit: Limit,
    spent: Limiter,
}

impl Budget {
    pub fn new(validators: usize) -> Self {
        Self { limit: share_of_one(validators), spent: Limiter::default() }
    }

    pub fn share_among(&mut self, validators: usize) {
        self.limit = share_of_one(validators);
    }

    pub fn spend(&mut self, cost: f64, need: Need, now: Instant) -> bool {
        let reserve = self.limit.at_once * need.reserve();
        let is_enough = self.spent.room(self.limit, now) - cost >= reserve;
        if is_enough {
            self.spent.spend(cost, self.limit, now);
        }
        is_enough
    }
}
