//! All history stays with the validators, however fast their seats are given away.

use crate::keys::Keys;
use anyhow::{Result, ensure};
use lattice_protocol::{Committee, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Reach {
    /// The seats whose new operators have held every verdict. What faults take later does not count.
    fetched: BTreeSet<ValidatorId>,
    /// The most verdicts that each seat's present operator has served.
    served: BTreeMap<ValidatorId, u64>,
}

impl Reach {
    pub fn has_fetched(&mut self, seat: ValidatorId) {
        self.fetched.insert(seat);
    }

    pub fn has_served(&mut self, seat: ValidatorId, verdicts: u64) {
        let most = self.served.entry(seat).or_default();
        *most = verdicts.max(*most);
    }

    pub fn changes_hands(&mut self, seat: ValidatorId) {
        self.served.remove(&seat);
    }

    /// A leaver with so many verdicts has been told that it may delete them.
    pub fn check_departure(&self, keys: &Keys, verdicts: u64) -> Result<()> {
        let holders = self.served.values().filter(|&&served| served >= verdicts).count();
        let spare = usize::from(keys.validators()) - keys.quorum();
        ensure!(
            holders > spare,
            "reach: a leaver may go, and {holders} hold its {verdicts} verdicts"
        );
        Ok(())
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
