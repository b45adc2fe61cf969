//! A validator's part of a toss, which gives orders randomness that no leader knew before.

use crate::{Beacon, Digest, HexBytes, Secret, Statement, ValidatorId};
use serde::{Deserialize, Serialize};

/// A validator has one for each toss, and no one else can know it before it is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coin {
    pub validator: ValidatorId,
    pub toss: u64,
    beacon: Beacon,
}

/// Coins must not give away the beacons of views, or the tickets of terms.
fn domain(network: &Digest) -> Digest {
    Digest::of(&[b"lattice-coin", &network.0])
}

impl Coin {
    pub fn new(network: &Digest, validator: ValidatorId, secret: &Secret, toss: u64) -> Self {
        Self { validator, toss, beacon: secret.beacon(&domain(network), toss) }
    }

    pub(crate) fn is_of(&self, draw_key: &HexBytes<32>, network: &Digest) -> bool {
        self.beacon.is_of(draw_key, &domain(network), self.toss)
    }

    /// It covers the validator, so that two coins under one key do not cancel each other.
    pub fn face(&self) -> Digest {
        Digest::of(&[&self.validator.to_be_bytes(), &self.beacon.seed().0])
    }
}

impl Statement for Coin {
    const NAMESPACE: &'static [u8] = b"lattice-coin";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.toss.to_be_bytes(), &self.beacon.seed().0]
            .concat()
    }
}
