//! All history stays with the validators, however fast their seats are given away.

use crate::keys::Keys;
use anyhow::{Result, ensure};
use lattice_protocol::{Committee, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Reach {
    /// The seats whose new operators have held every verdict. What faults take later does not count.
    fetched: BTreeSet<ValidatorId>,
    /// The most verdicts that each seat's present operator has held.
    held: BTreeMap<ValidatorId, u64>,
}

impl Reach {
    pub fn has_fetched(&mut self, seat: ValidatorId) {
        self.fetched.insert(seat);
    }

    pub fn has_held(&mut self, seat: ValidatorId, verdicts: u64) {
        let most = self.held.entry(seat).or_default();
        *most = verdicts.max(*most);
    }

    pub fn changes_hands(&mut self, seat: ValidatorId) {
        self.held.remove(&seat);
    }

    /// A leaver with so many verdicts has been told that it may delete them.
    pub fn check_departure(&self, keys: &Keys, verdicts: u64) -> Result<()> {
        let holders = self.held.values().filter(|&&held| held >= verdicts).count();
        ensure!(
            holders >= keys.quorum(),
            "reach: a leaver may go, and {holders} hold its {verdicts} verdicts"
        );
        Ok(())
    }

    /// A quorum of those seated must have it all, so that honest ones that are up do.
    pub fn check(&self, keys: &Keys, seated: &Committee) -> Result<()> {
        let lacks =
            |&seat: &ValidatorId| keys.is_newcomers(seated, seat) && !self.fetched.contains(&seat);
        let lacking: Vec<_> = (0..keys.validators()).filter(lacks).collect();
        let era = seated.era();
        ensure!(
            lacking.len() + keys.quorum() <= keys.validators().into(),
            "reach: seats {lacking:?} lack history in era {era}"
        );
        Ok(())
    }
}
