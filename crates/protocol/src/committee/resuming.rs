//! A committee whose past is on a disk: it is picked up in any era, and keeps no old keys in memory.

use super::Committee;
use crate::{Digest, Genesis, HexBytes, Member, Rules, Seats, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{fmt::Debug, sync::Arc};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyUse {
    Never,
    Seat(ValidatorId),
    /// The register is damaged.
    Unknown,
}

/// Every key that a validator has had.
pub trait KeyRegister: Debug + Send + Sync {
    /// Up to and including `era`. `key` is one of [`crate::Identity::key_digests`].
    fn use_of(&self, key: &Digest, era: u64) -> KeyUse;
}

/// All that handovers change, as of one era.
#[derive(Serialize, Deserialize)]
pub struct Seating {
    pub era: u64,
    rules: Rules,
    validators: Vec<Member>,
    former_addresses: Vec<Vec<String>>,
    producers: Vec<HexBytes<32>>,
}

impl Committee {
    pub fn use_of(&self, key: &Digest) -> KeyUse {
        let registered =
            || self.register.as_ref().map(|(register, era)| register.use_of(key, *era));
        self.used_keys
            .get(key)
            .copied()
            .map(KeyUse::Seat)
            .or_else(registered)
            .unwrap_or(KeyUse::Never)
    }

    pub fn seating(&self) -> Seating {
        let Genesis { rules, validators, producers, .. } = self.genesis.clone();
        let former_addresses = self.former_addresses.clone();
        Seating { era: self.era, rules, validators, former_addresses, producers }
    }

    /// This network's committee with that seating. `None` if one of its keys is not a key.
    pub fn resume(&self, seating: Seating, register: Arc<dyn KeyRegister>) -> Option<Self> {
        let Seating { era, rules, validators, former_addresses, producers } = seating;
        let vacant = Member::vacant();
        let seats =
            Seats::among(validators.len() as u16, |seat| validators[usize::from(seat)] != vacant);
        let genesis = Genesis { rules, validators, producers, ..self.genesis.clone() };
        let (histories, founding_addresses) =
            (self.histories.clone(), self.founding_addresses.clone());
        let mut resumed = Self {
            histories,
            era,
            former_addresses,
            founding_addresses,
            ..Self::decode(seats, genesis).ok()?
        };
        resumed.rest_on(register);
        Some(resumed)
    }

    /// Forgets the keys that are not in use. `register` has all of them up to this era.
    pub fn rest_on(&mut self, register: Arc<dyn KeyRegister>) {
        (self.used_keys, self.register) = (<_>::default(), Some((register, self.era)));
    }
}
