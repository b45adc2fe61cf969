//! The part of a height that follows [`Ledger::apply`]: petitions, and the changes that are due.

use super::{Ledger, OpenBlock};
use crate::wire::Petition;
use lattice_protocol::{BlockRef, Change, Rules};
use std::sync::Arc;

impl Ledger {
    /// Ends the height that has just been applied.
    pub(crate) fn govern(&mut self, height: u64, petitions: &[Petition]) {
        for petition in petitions {
            if self.governance.wants(petition, &self.rules, self.now_us) {
                Arc::make_mut(&mut self.governance).take(
                    petition,
                    &self.rules,
                    (height, self.now_us),
                );
            }
        }
        if self.governance.is_due(height, self.now_us) {
            Arc::make_mut(&mut self.governance).end_height(height, self.now_us);
            self.governance.clone().enacted.iter().for_each(|change| self.enact(change));
        }
        let oldest_us = self.blocks.iter().map(|open| open.logged_us).min();
        self.legacy.prune(oldest_us, |block| self.blocks.get(block.shard, block.slot).is_some());
    }

    /// Keys and addresses are the committee's business.
    fn enact(&mut self, change: &Change) {
        match *change {
            Change::Seat { validator, .. } => {
                let reported = self.blocks.iter().filter(|open| open.has_reported(validator));
                let reported = reported.map(|open| open.reference).collect();
                self.legacy.keep_leaver(validator, self.roster.get(validator).stake, reported);
                self.roster.reseat(validator, self.now_us);
                self.ratios.forget(validator);
                Arc::make_mut(&mut self.offences).forget(validator);
                self.blocks.lapse_seats(&[validator]);
            }
            Change::Rules(ref rules) => {
                self.legacy
                    .keep_rules(std::mem::replace(&mut self.rules, rules.clone()), self.now_us);
                self.roster.follow(rules);
            }
            _ => {}
        }
    }

    /// Those that were in force when it was logged.
    pub(crate) fn rules_of(&self, open: &OpenBlock) -> &Rules {
        self.legacy.former_rules(open.logged_us).unwrap_or(&self.rules)
    }

    /// The present ones, unless the block is open and older than they are.
    pub(crate) fn rules_for(&self, block: &BlockRef) -> &Rules {
        let open = self.blocks.get(block.shard, block.slot);
        open.map_or(&self.rules, |open| self.rules_of(open))
    }
}
