//! The part of a height that follows [`Ledger::apply`]: petitions, and the changes that are due.

use super::{Ledger, OpenBlock, OpenMotion};
use crate::statements::Petition;
use lattice_protocol::{BlockRef, Change, Motion, Rules, Signers, StakeChange, ValidatorId};
use std::sync::Arc;

impl Ledger {
    /// Ends the height that has just been applied. The petitions have passed
    /// [`lattice_protocol::Committee::verify_petition`], but anything else about them may be hostile.
    pub(crate) fn govern(&mut self, height: u64, petitions: &[Petition]) {
        for petition in petitions {
            if self.wants_petition(petition) {
                Arc::make_mut(&mut self.governance).take(
                    petition,
                    (&self.rules, &self.seats),
                    (height, self.now_us),
                );
            }
        }
        if self.governance.is_due(height, self.now_us) {
            let beacon = self.orders.beacon;
            Arc::make_mut(&mut self.governance).end_height((height, self.now_us), beacon);
            self.hand_over(&self.governance.clone().enacted, height);
        }
        self.advance_vacatings(height);
        self.legacy.prune(&self.blocks);
    }

    /// G4. The motions that are due at this height wait for the next at which an era can end.
    pub(crate) fn put_off_changes(&mut self, height: u64) {
        Arc::make_mut(&mut self.governance).put_off(height);
    }

    /// G5
    fn hand_over(&mut self, changes: &[Change], height: u64) {
        if changes.iter().any(Change::alters_rules) {
            self.legacy.keep_rules(self.rules.clone(), self.now_us);
        }
        let seats = self.seats.after(changes);
        let former = std::mem::replace(&mut self.seats, seats);
        self.rules = self.rules.after(changes);
        self.roster.make_room(&self.seats);
        self.ratios.make_room(&self.seats);
        changes.iter().for_each(|change| self.enact(change));
        if self.seats != former {
            self.orders.refit_lists(&former, &self.seats);
            self.roster.trim_bench(&self.rules);
            Arc::make_mut(&mut self.governance).recount((&self.rules, &self.seats), height);
        }
    }

    /// The operator's machine is gone. What it has staked still counts.
    fn unseat(&mut self, validator: ValidatorId) {
        self.drop_votes(validator);
        self.ratios.forget(validator);
        self.roster.unseat(validator);
        Arc::make_mut(&mut self.offences).forget(validator);
    }

    /// Keys and addresses are the committee's business.
    fn enact(&mut self, change: &Change) {
        match *change {
            Change::Seat { validator, .. } | Change::AddSeat { validator, .. } => {
                self.unseat(validator);
                self.legacy.keep_leaver(validator, self.roster.get(validator).stake, &self.blocks);
                self.roster.reseat(validator, self.now_us);
            }
            Change::VacateSeat { validator } => {
                self.unseat(validator);
                for block in self.open_references() {
                    let rules = self.rules_for(&block).clone();
                    self.blocks.get_mut(&block).vacate(rules, validator, self.now_us);
                }
            }
            Change::Producer { shard, .. } => self.blocks.change_key(shard),
            Change::AddShard { shard, .. } => self.blocks.add_shard(shard),
            Change::RetireShard { shard } => {
                _ = Arc::make_mut(&mut self.blocks.retired).insert(shard)
            }
            Change::Extension(_) => {
                change.stake().into_iter().for_each(|it| self.roster.restake(it))
            }
            Change::Keys { .. } | Change::Address { .. } | Change::Rules(_) => {}
        }
    }

    fn wants_petition(&self, petition: &Petition) -> bool {
        let present @ (rules, seats) = (&self.rules, &self.seats);
        (seats.contains(petition.validator()) || matches!(petition, Petition::Arrival(_)))
            && petition.motion().is_none_or(|motion| motion.fits(rules, seats).is_ok())
            && self.governance.wants(petition, rules, self.now_us)
            && petition.motion().is_none_or(|motion| {
                self.fits_shards(motion)
                    && self.fits_stakes(motion)
                    && self.governance.fits_size(motion, present)
            })
    }

    /// G9. Motions that have passed keep their order, so each change is held to what those leave.
    fn fits_shards(&self, motion: &Motion) -> bool {
        for (at, change) in motion.changes.iter().enumerate() {
            let Some(shard) = change.shard() else { continue };
            let earlier = || self.governance.coming_changes().chain(&motion.changes[..at]);
            let is_open_now = shard < self.rules.shards && !self.blocks.retired.contains(&shard);
            let latest = earlier().filter_map(Change::opening).rfind(|it| it.0 == shard);
            let is_open = latest.map_or(is_open_now, |(_, is_open)| is_open);
            if matches!(change, Change::AddShard { .. }) == is_open {
                return false;
            }
        }
        true
    }

    /// G10
    fn fits_stakes(&self, motion: &Motion) -> bool {
        let mut changed = Signers::default();
        for StakeChange { validator, revision, .. } in
            motion.changes.iter().filter_map(Change::stake)
        {
            let gives_it = |it: &Change| it.gives_a_seat() && it.validator() == Some(validator);
            if !changed.insert(validator)
                || self.governance.coming_changes().any(gives_it)
                || revision != self.stake_revision(validator)
            {
                return false;
            }
        }
        true
    }

    /// What the next change of the seat's stake must have.
    pub(crate) fn stake_revision(&self, validator: ValidatorId) -> u32 {
        self.governance.stake_revisions.get(&validator).copied().unwrap_or(0)
    }

    /// Those that wait for approvals, by author.
    pub(crate) fn open_motions(&self) -> impl Iterator<Item = &OpenMotion> {
        self.governance.open.values()
    }

    /// Those that were in force when it was logged, for as many validators as its set has now.
    pub(crate) fn rules_of<'a>(&'a self, open: &'a OpenBlock) -> &'a Rules {
        let former = || self.legacy.rules_at(open.logged_us);
        open.reduced_rules.as_deref().or_else(former).unwrap_or(&self.rules)
    }

    /// The present ones, unless the block is open and older than they are.
    pub(crate) fn rules_for(&self, block: &BlockRef) -> &Rules {
        let open = self.blocks.get(block.shard, block.slot);
        open.map_or(&self.rules, |open| self.rules_of(open))
    }
}
