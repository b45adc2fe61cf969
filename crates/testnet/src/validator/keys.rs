//! A test validator can derive every key that its seat will have, so one process plays each of its
//! operators in turn.

use crate::steward;
use lattice_node::Keyring;
use lattice_protocol::{Identity, Secret, ValidatorId};
use std::sync::{Arc, Mutex};

/// How many changes of its keys a node may have slept through.
const MOST_MISSED: u64 = 1000;

/// Clones agree on which key is in use.
#[derive(Clone)]
pub struct SeatKeys {
    seed: u64,
    validator: ValidatorId,
    /// With its generation.
    latest: Arc<Mutex<(u64, Secret)>>,
}

impl SeatKeys {
    pub fn new(seed: u64, validator: ValidatorId) -> Self {
        let latest = Arc::new(Mutex::new((0, steward::secret(seed, validator, 0))));
        Self { seed, validator, latest }
    }

    pub fn in_use(&self) -> Secret {
        self.latest.lock().expect("a panic ends the process").1.clone()
    }
}

impl Keyring for SeatKeys {
    fn find(&mut self, identity: &Identity) -> Option<Secret> {
        let mut latest = self.latest.lock().expect("a panic ends the process");
        let derive =
            |generation| (generation, steward::secret(self.seed, self.validator, generation));
        let mut later = (latest.0..=latest.0 + MOST_MISSED).map(derive);
        *latest = later.find(|(_, secret)| secret.signing_key() == identity.signing_key)?;
        Some(latest.1.clone())
    }
}
