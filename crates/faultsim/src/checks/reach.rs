//! All history stays with the validators, however fast their seats are given away.

use crate::keys::Keys;
use anyhow::{Result, ensure};
use lattice_protocol::{Committee, ValidatorId};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Reach {
    /// The seats whose new operators have held every verdict. What faults take later does not count.
    fetched: BTreeSet<ValidatorId>,
}

impl Reach {
    pub fn has_fetched(&mut self, seat: ValidatorId) {
        self.fetched.insert(seat);
    }

    /// More than `f` of those seated must have it all, so that an honest one that is up does.
    pub fn check(&self, keys: &Keys, seated: &Committee) -> Result<()> {
        let lacks =
            |&seat: &ValidatorId| keys.is_newcomers(seated, seat) && !self.fetched.contains(&seat);
        let lacking: Vec<_> = (0..keys.validators()).filter(lacks).collect();
        let era = seated.era();
        ensure!(
            lacking.len() < keys.quorum(),
            "reach: seats {lacking:?} lack history in era {era}"
        );
        Ok(())
    }
}
