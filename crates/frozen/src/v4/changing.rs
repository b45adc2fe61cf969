//! The part of a height that follows [`Ledger::apply`]: petitions, and the changes that are due.

use super::{Ledger, OpenBlock};
use crate::{governance, wire::Petition};
use lattice_protocol::{BlockRef, Change, Digest, Rules, SNAPSHOT_HEIGHTS, Signers};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Governance {
    pub motions: governance::Governance<Signers>,
    /// The beacons up to the end of the last era. `None` until an era has ended under protocol 3 or later.
    pub ticket_seed: Option<Digest>,
    /// What ends this era at the next snapshot height, unless a motion does.
    pub owed_change: Option<Change>,
}

impl Governance {
    fn is_due(&self, height: u64, now_us: u64) -> bool {
        self.motions.is_due(height, now_us)
            || (self.owed_change.is_some() && height.is_multiple_of(SNAPSHOT_HEIGHTS))
    }

    /// G5
    fn end_height(&mut self, height: u64, now_us: u64, beacon: Digest) {
        self.motions.end_height(height, now_us);
        let enacted = &mut self.motions.enacted;
        let owed = self.owed_change.take_if(|_| height.is_multiple_of(SNAPSHOT_HEIGHTS));
        enacted.extend(owed.filter(|_| enacted.is_empty()));
        if !enacted.is_empty() {
            self.ticket_seed = Some(beacon);
        }
    }
}

impl Ledger {
    /// Ends the height that has just been applied.
    pub(crate) fn govern(&mut self, height: u64, petitions: &[Petition]) {
        for petition in petitions {
            if self.governance.motions.wants(petition, &self.rules, self.now_us) {
                Arc::make_mut(&mut self.governance).motions.take(
                    petition,
                    &self.rules,
                    (height, self.now_us),
                );
            }
        }
        if self.governance.is_due(height, self.now_us) {
            Arc::make_mut(&mut self.governance).end_height(height, self.now_us, self.orders.beacon);
            self.governance.clone().motions.enacted.iter().for_each(|change| self.enact(change));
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
                self.roster.reseat(validator);
                self.drop_early_objections(validator);
                self.ratios.forget(validator);
                Arc::make_mut(&mut self.offences).forget(validator);
            }
            Change::Rules(ref rules) => {
                self.legacy
                    .keep_rules(std::mem::replace(&mut self.rules, rules.clone()), self.now_us);
            }
            Change::Producer { shard, .. } => {
                Arc::make_mut(&mut self.blocks.shards[usize::from(shard)]).change_key();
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
