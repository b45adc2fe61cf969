//! All history stays with the validators, however fast their seats are given away.

use crate::{
    keys::Keys,
    plan::{Plan, Set, quorum_in, spare_in},
};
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
        self.fetched.remove(&seat);
        self.held.remove(&seat);
    }

    /// A leaver with so many verdicts has been told that it may delete them.
    pub fn check_departure(&self, set: &Set, verdicts: u64) -> Result<()> {
        let holders = set.iter().filter(|seat| self.held.get(seat) >= Some(&verdicts)).count();
        ensure!(
            holders >= quorum_in(set),
            "reach: a leaver may go, and {holders} hold its {verdicts} verdicts"
        );
        Ok(())
    }

    /// A quorum of those seated must have it all, so that honest ones that are up do.
    pub fn check(&self, (plan, keys): (&Plan, &Keys), seated: &Committee, set: &Set) -> Result<()> {
        // What a liar's machine holds is not read.
        let is_new = |seat| {
            keys.is_newcomers(seated, seat) || !(keys.is_founder(seat) || plan.is_liar(seat))
        };
        let lacks = |&&seat: &&ValidatorId| is_new(seat) && !self.fetched.contains(&seat);
        let lacking: Vec<_> = set.iter().filter(lacks).collect();
        let era = seated.era();
        ensure!(
            lacking.len() <= spare_in(set),
            "reach: seats {lacking:?} lack history in era {era}"
        );
        Ok(())
    }
}
