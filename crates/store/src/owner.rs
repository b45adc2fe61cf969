//! Whose history a data folder holds. Its label says so, and so does its journal.

use crate::{Disk, Journaled, NO_SEAT, StoreError};
use lattice_protocol::{Digest, HexBytes, ValidatorId};

/// Stands for an elected newcomer, which fetches the history before its seat is certain. The first
/// validator to open its folder gets that.
pub const CANDIDATE: ValidatorId = NO_SEAT - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    pub network: Digest,
    pub validator: ValidatorId,
}

impl Owner {
    /// Refuses a folder whose label or journal names anyone else. It writes nothing.
    pub fn check(self, disk: &dyn Disk) -> Result<(), StoreError> {
        let journaled = Journaled::read(disk, &self.network)?;
        let journaled = journaled.map(|journal| Self { validator: journal.validator, ..self });
        disk.label().into_iter().chain(journaled).try_for_each(|found| self.must_be(found))
    }

    pub(crate) fn must_be(self, found: Self) -> Result<(), StoreError> {
        let takes_over = found.validator == CANDIDATE && self.validator != NO_SEAT;
        if found.network != self.network {
            Err(StoreError::OtherNetwork { found: found.network, expected: self.network })
        } else if found.validator != self.validator && !takes_over {
            Err(StoreError::OtherValidator { found: found.validator, expected: self.validator })
        } else {
            Ok(())
        }
    }

    /// The first record of every generation of the journal.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [&self.network.0[..], &self.validator.to_be_bytes()].concat()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (network, validator) = bytes.split_first_chunk()?;
        let validator = ValidatorId::from_be_bytes(validator.try_into().ok()?);
        Some(Self { network: HexBytes(*network), validator })
    }
}
