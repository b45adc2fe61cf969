//! Bounds the requests that are under way for clients, and so their rate.
//!
//! A validator gives one address 384 connections and 2,000 points a second. These take up to 288
//! and 1,152, which leaves the rest for the follower's polls, proofs and questions.

use crate::timers::LEAST_FORWARDING;
use lattice_api::{
    Lease, Leases, Peer,
    limits::Allowance,
    wire::{ErrorBody, ErrorCode},
};
use std::sync::Arc;

/// Each has places of its own, so that what anyone can send keeps out nothing that takes a key.
#[derive(Clone, Copy)]
pub enum Errand {
    /// A block or a report, signed by a key in force.
    Entry,
    /// Likewise. But open ones are public, and anyone can repeat them.
    Petition,
    /// A question, or something whose key is former, coming or false. Only a validator can tell which.
    Unsigned,
}

/// Held until the last upstream has answered.
pub type Place = Arc<Lease>;

pub struct Places([Leases; 3]);

impl Default for Places {
    fn default() -> Self {
        Self([224, 32, 32].map(|capacity| Leases::new(Allowance { capacity, reserved_share: 4 })))
    }
}

impl Places {
    pub fn take(&self, client: Peer, errand: Errand) -> Result<Place, ErrorBody> {
        let place = self.0[errand as usize].lease(client, 1).map(Arc::new).ok_or_else(|| {
            ErrorCode::Busy.because("this follower is forwarding too many requests of this kind")
        })?;
        let kept = place.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LEAST_FORWARDING).await;
            drop(kept);
        });
        Ok(place)
    }
}
