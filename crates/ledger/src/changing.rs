//! The part of a height that follows [`Ledger::apply`]: petitions, and the changes that are due.

use crate::{Denial, Ledger, OpenBlock, OpenMotion, Rulebook, Scheduled, rulebook::former_at};
use lattice_protocol::{
    Arrival, BlockRef, Change, ChangeError, Digest, Motion, Petition, Proposal, Rules, Seats,
    Signers, StakeChange, ValidatorId,
};
use std::sync::Arc;

impl Ledger {
    /// Ends the height that has just been applied. The petitions have passed
    /// [`lattice_protocol::Committee::verify_petition`], but anything else about them may be hostile.
    /// Returns those that counted.
    pub fn govern(&mut self, height: u64, petitions: &[Petition]) -> Vec<Petition> {
        self.legacy.last_work.clear();
        let mut counted = Vec::new();
        for petition in petitions {
            if self.wants_petition(petition) == Ok(true) {
                counted.push(petition.clone());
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
        self.detain_leavers(height);
        self.advance_vacatings(height);
        self.legacy.prune(&self.blocks);
        counted
    }

    /// G4. The motions that are due at this height wait for the next at which an era can end.
    pub fn put_off_changes(&mut self, height: u64) {
        Arc::make_mut(&mut self.governance).put_off(height);
    }

    /// G5
    fn hand_over(&mut self, changes: &[Change], height: u64) {
        if changes.iter().any(Change::alters_rules) {
            self.legacy.keep_rules(self.rules.clone(), self.now_us);
        }
        self.legacy.last_work =
            changes.iter().filter_map(Change::unseats).map(|id| (id, self.work(id))).collect();
        if !changes.is_empty() {
            self.tosses.end_era();
        }
        let seats = self.seats.after(changes);
        let former = std::mem::replace(&mut self.seats, seats);
        self.rules = self.rules.after(changes);
        self.roster.make_room(&self.seats);
        self.ratios.make_room(&self.seats);
        self.drop_votes(&changes.iter().filter_map(Change::retires_keys).collect());
        changes.iter().for_each(|change| self.enact(change));
        if self.seats != former {
            self.orders.refit_lists(&former, &self.seats);
            Arc::make_mut(&mut self.governance).recount((&self.rules, &self.seats), height);
        }
        let new_keys = changes.iter().filter_map(Change::new_identity);
        self.hand_over_blocks(&Vec::from_iter(new_keys.map(|(seat, _)| seat)));
    }

    /// The operator's machine is gone. What it has staked still counts.
    fn unseat(&mut self, validator: ValidatorId) {
        self.ratios.forget(validator);
        self.roster.unseat(validator);
        Arc::make_mut(&mut self.offences).forget(validator);
    }

    /// Keys and addresses are the committee's business. An operator's record outlasts its keys, or a
    /// liar could rotate out of it.
    fn enact(&mut self, change: &Change) {
        self.legacy.old_keys.note(change, self.now_us);
        match *change {
            Change::Seat { validator, .. } | Change::AddSeat { validator, .. } => {
                self.unseat(validator);
                self.legacy.keep_leaver(validator, self.roster.get(validator).stake, &self.blocks);
                self.roster.reseat(validator, self.now_us);
            }
            Change::VacateSeat { validator } => self.unseat(validator),
            Change::Producer { shard, .. } => self.blocks.change_key(shard),
            Change::AddShard { shard, .. } => self.blocks.add_shard(shard),
            Change::RetireShard { shard } => {
                _ = Arc::make_mut(&mut self.blocks.retired).insert(shard)
            }
            Change::Extension(_) => {
                change.stake().into_iter().for_each(|it| self.roster.restake(it));
                change.new_head().into_iter().for_each(|it| self.blocks.set_head(it));
                if let Some(rules) = change.new_data_rules() {
                    self.blocks.quotas.set_rules(rules, self.now_us);
                }
            }
            Change::Keys { validator, .. } => {
                let is_rescue = self.governance.novices.contains(validator);
                let keyed_us = &mut self.roster.get_mut(validator).keyed_us;
                *keyed_us = if is_rescue { self.now_us } else { *keyed_us + 1 };
            }
            Change::Address { .. } | Change::Rules(_) => {}
        }
    }

    /// Whether logging it would change anything. False if it is in the log, or approves a motion
    /// that has passed.
    pub fn wants_petition(&self, petition: &Petition) -> Result<bool, Denial> {
        if !self.seats.contains(petition.validator()) && !matches!(petition, Petition::Arrival(_)) {
            return Err(ChangeError::UnknownValidator(petition.validator()).into());
        }
        petition.motion().map_or(Ok(()), |motion| motion.fits(&self.rules, &self.seats))?;
        let is_wanted = self.governance.wants(petition, &self.rules, self.now_us)?;
        if let Some(motion) = petition.motion().filter(|_| is_wanted) {
            self.check_shards(motion)?;
            self.check_stakes(motion)?;
            self.governance.check_size(motion, (&self.rules, &self.seats))?;
            if let Some(seat) = self.governance.seat_in_doubt(motion) {
                return Err(Denial::SeatIsGiven(seat));
            }
        }
        Ok(is_wanted)
    }

    /// G9. Motions that have passed keep their order, so each change is held to what those leave.
    fn check_shards(&self, motion: &Motion) -> Result<(), Denial> {
        for (at, change) in motion.changes.iter().enumerate() {
            let Some(shard) = change.shard().or(change.new_head().map(|it| it.shard)) else {
                continue;
            };
            let earlier = || self.governance.coming_changes().chain(&motion.changes[..at]);
            let is_open_now = shard < self.rules.shards && !self.blocks.retired.contains(&shard);
            let latest = earlier().filter_map(Change::opening).rfind(|it| it.0 == shard);
            let is_open = latest.map_or(is_open_now, |(_, is_open)| is_open);
            match (matches!(change, Change::AddShard { .. }), is_open) {
                (true, true) => return Err(Denial::OpenShard(shard)),
                (false, false) => return Err(Denial::RetiredShard(shard)),
                _ => {}
            }
        }
        Ok(())
    }

    /// G10
    fn check_stakes(&self, motion: &Motion) -> Result<(), Denial> {
        let mut changed = Signers::default();
        for StakeChange { validator, revision, .. } in
            motion.changes.iter().filter_map(Change::stake)
        {
            if !changed.insert(validator) {
                return Err(Denial::StakedTwice(validator));
            } else if revision != self.stake_revision(validator) {
                return Err(Denial::OtherStake(validator));
            }
        }
        Ok(())
    }

    /// What the next change of the seat's stake must have.
    pub fn stake_revision(&self, validator: ValidatorId) -> u32 {
        self.governance.stake_revisions.get(&validator).copied().unwrap_or(0)
    }

    /// G10: how many of a roster's payments have passed for the seat's present operator.
    pub fn stake_changes(&self, validator: ValidatorId) -> u32 {
        let governance = &self.governance;
        governance.payments.count(validator, &governance.scheduled)
    }

    /// The changes with which the last height ended its era, if it did.
    pub fn handover(&self) -> Option<&[Change]> {
        Some(&self.governance.enacted[..]).filter(|changes| !changes.is_empty())
    }

    /// Those that wait for approvals, by author.
    pub fn open_motions(&self) -> impl Iterator<Item = &OpenMotion> {
        self.governance.open.values()
    }

    /// The new operators for whom alone motions wait, with their addresses.
    pub fn awaited_operators(&self) -> impl Iterator<Item = (Arrival, &str)> {
        let is_free = |open: &&OpenMotion| self.novices_awaited_by(open).is_empty();
        self.open_motions().filter(is_free).flat_map(OpenMotion::awaited)
    }

    /// The seats that a quorum has given to new keys, which have yet to say that they hold the history.
    pub fn novices(&self) -> impl Iterator<Item = ValidatorId> {
        self.governance.novices.iter()
    }

    pub fn is_novice(&self, validator: ValidatorId) -> bool {
        self.governance.novices.contains(validator)
    }

    /// The present and coming novices that leave no room for an approved motion's new operators.
    pub fn novices_awaited_by(&self, open: &OpenMotion) -> Vec<ValidatorId> {
        match open.awaited().next() {
            Some(_) => self.governance.novices_in_the_way(&open.motion, &self.rules),
            None => Vec::new(),
        }
    }

    /// What leaders' tickets depend on in the next height, if an era has ended. No key was chosen
    /// in the knowledge of it.
    pub fn ticket_seed(&self) -> Option<Digest> {
        self.governance.ticket_seed
    }

    /// Those that have passed and are not in force yet, soonest first.
    pub fn scheduled(&self) -> &[Scheduled] {
        &self.governance.scheduled
    }

    /// What the seat's next motion must have.
    pub fn next_serial(&self, validator: ValidatorId) -> u32 {
        self.governance.next_serial(validator)
    }

    /// The serials of the seat's latest motions that have come into force, each with its handover's
    /// height, and the serial from which none is left out.
    pub fn enactments(&self, validator: ValidatorId) -> (&[(u32, u64)], u32) {
        self.governance
            .enactments
            .get(&validator)
            .map_or((&[], 0), |it| (&it.latest, it.known_from))
    }

    /// As they will be once all that has passed is in force.
    pub fn coming_rules(&self) -> Rules {
        self.governance.coming_rules(&self.rules)
    }

    /// Likewise.
    pub fn coming_seats(&self) -> Seats {
        self.seats.after(self.governance.coming_changes())
    }

    /// The seat's next motion, with premises that hold now.
    pub fn proposal(&self, validator: ValidatorId, changes: Vec<Change>) -> Proposal {
        let motion = Motion { validator, serial: self.next_serial(validator), changes };
        let open = self.governance.replaced_by(&motion);
        Proposal::new(motion, open, &self.coming_rules())
    }

    /// Those that were in force when it was logged, for as many validators as its set has now.
    pub fn rules_of<'a>(&'a self, open: &'a OpenBlock) -> &'a Rules {
        let former = || former_at(&self.legacy.rules, open.logged_us);
        open.resized_rules.as_deref().or_else(former).unwrap_or(&self.rules)
    }

    /// Those that vote in the next height.
    pub fn seats(&self) -> &Seats {
        &self.seats
    }

    /// For a lane, which has no ledger to ask.
    pub fn rulebook(&self) -> Rulebook {
        Rulebook { former: self.legacy.rules.clone(), present: self.rules.clone() }
    }

    /// The present ones, unless the block is open and older than they are.
    pub(crate) fn rules_for(&self, block: &BlockRef) -> &Rules {
        let open = self.blocks.get(block.shard, block.slot);
        open.map_or(&self.rules, |open| self.rules_of(open))
    }
}
