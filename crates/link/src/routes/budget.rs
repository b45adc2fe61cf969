//! How many checks a node may start that no message of its own calls for.
//!
//! A late echo looks like a lost one, and leads to more checks. Without a limit, a network that
//! shares lines or hosts would make its echoes late with its own checks, and never recover.

use tokio::time::Instant;

/// Datagrams a second for all validators together, and the least for one.
const FOR_ALL: f32 = 7200.0;
const LEAST: f32 = 8.0;
const SAVED_SECONDS: f32 = 25.0;

/// In datagrams, with retries, echoes and relays.
pub const CALL: f32 = 1.0;
pub const DIRECT_CHECK: f32 = 3.0;
pub const DETOUR_CHECK: f32 = 8.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Own,
    Others,
    /// Nothing waits for it.
    Idle,
}

impl Need {
    /// The share of the budget that it must leave, so that no peer can keep a node from finding its own ways.
    fn reserve(self) -> f32 {
        match self {
            Self::Own => 0.0,
            Self::Others => 0.4,
            Self::Idle => 0.8,
        }
    }
}

pub struct Budget {
    a_second: f32,
    left: f32,
    filled: Instant,
}

impl Budget {
    pub fn new(validators: u16, now: Instant) -> Self {
        let a_second = LEAST.max(FOR_ALL / f32::from(validators));
        Self { a_second, left: a_second * SAVED_SECONDS, filled: now }
    }

    pub fn spend(&mut self, cost: f32, need: Need, now: Instant) -> bool {
        let (most, waited) = (self.a_second * SAVED_SECONDS, now - self.filled);
        self.left = most.min(self.left + self.a_second * waited.as_secs_f32());
        self.filled = self.filled.max(now);
        let is_enough = self.left - cost >= most * need.reserve();
        self.left -= if is_enough { cost } else { 0.0 };
        is_enough
    }
}
