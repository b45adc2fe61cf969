//! Which validators run this release, as a process that has no link can learn it.

use crate::{NodeError, courier::Courier, stored_succession};
use lattice_protocol::{Committee, ValidatorId};
use lattice_store::MemoryDisk;
use std::sync::Arc;
use tokio::time::Instant;

/// An answer echoes a secret that only its seat's question had, so no one can answer for others.
pub struct Census(Courier);

impl Census {
    /// `seed` is random, and new for each census.
    pub fn new(genesis: &Arc<Committee>, seed: [u8; 32]) -> Result<Self, NodeError> {
        let succession = stored_succession(genesis, Arc::new(MemoryDisk::new()))?;
        Ok(Self(Courier::new(None, succession, seed, Instant::now())))
    }

    /// It is answered at its source.
    pub fn question(&self, seat: ValidatorId) -> Vec<u8> {
        self.0.census_call(seat)
    }

    /// Takes any bytes.
    pub fn answerer(&self, datagram: &[u8]) -> Option<ValidatorId> {
        self.0.census_answerer(datagram)
    }
}
