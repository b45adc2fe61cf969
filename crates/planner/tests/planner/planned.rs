//! A ledger with a planner that follows it.

use crate::harness::*;
use lattice_ledger::Effects;
use lattice_planner::{Duty, Planner, Priority};
use lattice_protocol::*;

pub struct Planned {
    pub net: Net,
    pub planner: Planner,
}

impl Planned {
    pub fn new(validators: u16, backers: u16, checkers: u16) -> Self {
        Self::under(rules(validators, backers, checkers))
    }

    pub fn under(rules: Rules) -> Self {
        let mut planned = Self { net: Net::cold(rules.clone()), planner: Planner::default() };
        planned.act(|net| net.greet(0..rules.validators));
        planned
    }

    /// The planner sees all the heights of `action` as one.
    pub fn act<T>(&mut self, action: impl FnOnce(&mut Net) -> T) -> T {
        let outcome = action(&mut self.net);
        self.planner.follow(&self.net.ledger, &Effects::default());
        outcome
    }

    /// One height of half a second, in which these report.
    pub fn report(&mut self, by: &[ValidatorId], block: BlockRef, reading: Reading) {
        self.log(by.iter().map(|&by| report(by, block, reading)));
    }

    pub fn read(&mut self, by: &[ValidatorId], block: BlockRef, reading: Reading) {
        self.log(by.iter().map(|&by| read(by, block, reading)));
    }

    pub fn log(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let effects = self.net.after(SECOND / 2, &Vec::from_iter(entries));
        self.planner.follow(&self.net.ledger, &effects);
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..2 * seconds).for_each(|_| drop(self.act(|net| net.after(SECOND / 2, &[]))));
    }

    pub fn duty(&self, validator: ValidatorId, block: BlockRef) -> Option<Duty> {
        let duties = self.planner.agenda(&self.net.ledger, validator).duties;
        duties.into_iter().find(|duty| duty.reference == block)
    }

    /// In the block's order.
    pub fn called(&self, block: BlockRef, priority: Priority) -> Vec<ValidatorId> {
        let is_called = |&id: &_| self.duty(id, block).is_some_and(|it| it.priority == priority);
        self.net.order(block).into_iter().filter(is_called).collect()
    }
}
