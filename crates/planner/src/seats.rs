//! Who runs an undisputed block: the cheapest prefix that would settle it, and hedges (W1, W4).

use crate::{
    DutyKind, Front, Priority,
    margins::{Goal, Way, cheapest_way},
    plan::may_answer,
    round::Round,
    shares::Share,
};
use lattice_ledger::{Answer, FRONT, Phase, accepting_margin, near_limit_us};
use lattice_protocol::ValidatorId;

/// The positions that are asked on one way to a verdict.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    way: Way,
    length: usize,
}

/// Lanes among few have met by then if they can, and they give up at 20 s.
const SPLIT_FOR_LONG_US: u64 = 8_000_000;

impl Round<'_> {
    /// Books the seats that the block needs, and says which way they were chosen for.
    pub fn seat(&mut self, block: usize) -> Call {
        let open = self.blocks[block];
        if open.phase == Phase::Backing {
            let is_opposed = open.count_answers(Answer::opposes) > 0;
            let goals: &[Goal] =
                if is_opposed { &[Goal::Back, Goal::Refuse] } else { &[Goal::Back] };
            let call = self.cheapest(block, goals);
            self.ask_ahead_if_split(block, DutyKind::Back);
            self.ask_all_if_tied(block);
            if call.way.goal == Goal::Refuse {
                self.seat_call(block, call, DutyKind::Back);
                self.keep_owed(block, DutyKind::Back);
                return call;
            }
            // A checker holds its objection until the backing, which may be waiting for its pass.
            if is_opposed && self.is_stalled(block) {
                for validator in self.plans[block].shares.whose(|share| share.was_seated) {
                    self.ask(block, validator, DutyKind::Back, Priority::Seated);
                }
            }
            self.seat_call(block, self.backers(block, call), DutyKind::Back);
            self.seat_call(block, call, DutyKind::Check);
        }
        // Checkers do not wait for the backing. If it fails, their runs are those that refuse the block.
        // Likewise the prefix grows past all who are unable, until they reject it as unavailable.
        let call = self.relieve(block, self.cheapest(block, &[Goal::Accept]));
        self.seat_call(block, call, DutyKind::Check);
        self.ask_ahead_if_split(block, DutyKind::Check);
        self.seat_company(block);
        self.keep_owed(block, DutyKind::Check);
        call
    }

    /// A small margin has too few seats for a lane to sign on their word (L3), since all the others
    /// could be liars. Once they disagree, it takes as many more as can lie. If that does not settle
    /// it, an honest one is off too, and the rest must be heard before the lanes give up (L6).
    fn seat_company(&mut self, block: usize) {
        let open = self.blocks[block];
        let rules = self.ledger.rules_of(open);
        let company = Front::least_company(rules);
        if usize::from(accepting_margin(rules)) >= 2 * company {
            return;
        }
        let is_stuck = self.ledger.now_us() >= open.logged_us + SPLIT_FOR_LONG_US;
        let seats = match self.plans[block].peers.front.is_split() {
            true if is_stuck => 3 * company,
            true => 2 * company,
            false => company + 1,
        };
        let has_voice = |&id: &ValidatorId| {
            open.has_reported(id)
                || open.hints.contains_key(&id)
                || (open.answer(id) != Answer::Unable && self.is_hoped(block, id))
        };
        let voices = open.order.validators.iter().copied().filter(has_voice);
        for validator in voices.take(seats).collect::<Vec<_>>() {
            self.plans[block].shares.get_mut(validator).was_seated = true;
            self.ask(block, validator, DutyKind::Check, Priority::Seated);
        }
    }

    /// Among few, a block that more refuse than can lie, and others support, may have met two kinds of
    /// processor. Breaking that tie takes every voice, and a time from those who stopped early (L5).
    fn ask_all_if_tied(&mut self, block: usize) {
        let open = self.blocks[block];
        let rules = self.ledger.rules_of(open);
        let near_us = near_limit_us(rules);
        let [_, slow] = self.plans[block].peers.front.count(FRONT, [0, near_us]);
        // The honest hint before they sign, unlike those who only back a bad block.
        let quick = open.hints.values().filter(|&&us| u64::from(us) <= near_us).count();
        if usize::from(rules.validators) > FRONT
            || slow <= rules.faulty()
            || 2 * quick < rules.faulty()
        {
            return;
        }
        for validator in self.everyone() {
            match open.answer(validator) == Answer::Refuses {
                true => self.assign(block, validator, DutyKind::Check, Priority::Seated),
                false => self.ask(block, validator, DutyKind::Back, Priority::Seated),
            }
        }
    }

    /// A split block's prefix grows by a few positions at each height, which a slow log has no time for.
    /// Once it is backed, those who refused need the same voices as company for their objections.
    fn ask_ahead_if_split(&mut self, block: usize, kind: DutyKind) {
        let open = self.blocks[block];
        if self.forecast.step_us > self.settings.slow_height_us
            && open.count_answers(Answer::supports) > 0
            && open.count_answers(|answer| answer == Answer::Refuses) >= open.backing_margin.into()
        {
            for &validator in open.order.first(3 * open.sample(self.ledger.rules_of(open)).len()) {
                self.ask(block, validator, kind, Priority::Seated);
            }
        }
    }

    /// Whether its checkers' silence has earned it a head start.
    fn is_doubtful(&self, block: usize) -> bool {
        self.plans[block].crew.is_some_and(|crew| crew.is_wanted)
    }

    /// Whether the validator's answer is counted on.
    fn is_hoped(&self, block: usize, validator: ValidatorId) -> bool {
        // Every walk asks this of every position, and most have spent nothing on the block.
        let share = self.plans[block].share(validator);
        self.are_available[usize::from(validator)]
            && !share.is_relieved
            && (u64::from(share.spent_us) <= self.patience_us() || !self.is_lost(block, validator))
    }

    /// The part of [`Self::is_hoped`] that is the same for all blocks.
    pub fn is_available(&self, validator: ValidatorId) -> bool {
        !self.lateness.is_written_off(validator)
            && self.lateness.owed_us(validator) <= self.patience_us()
            && self.forecast.free_us(validator) <= self.settings.taken_us
    }

    fn is_in_time(&self, block: usize, validator: ValidatorId) -> bool {
        !self.lateness.is_written_off(validator) && !self.is_lost(block, validator)
    }

    /// W3: more than `n − q` may be missing, and a block must not wait for them for ever.
    fn is_lost(&self, block: usize, validator: ValidatorId) -> bool {
        let overdue_us = self.forecast.overdue_us(&self.plans[block], validator);
        overdue_us.max(self.lateness.owed_us(validator)) > self.patience_us()
    }

    fn patience_us(&self) -> u64 {
        match self.lateness.is_log_fair {
            true => self.settings.lost_after_us + 4 * self.forecast.step_us,
            false => u64::MAX,
        }
    }

    fn is_prompt(&self, block: usize, validator: ValidatorId) -> bool {
        self.is_hoped(block, validator)
            && self.forecast.overdue_us(&self.plans[block], validator)
                <= self.settings.hedge_after_us
    }

    /// The call that takes the fewest runs, if all answer who are hoped for.
    fn cheapest(&self, block: usize, goals: &[Goal]) -> Call {
        let open = self.blocks[block];
        // A third may vouch for a bad block. With another third written off it could not be refused.
        let is_hoped = |way: Way, id| match way.goal {
            Goal::Refuse => !self.lateness.is_silent(self.settings, id) && !self.is_lost(block, id),
            // More checkers would not bring a dispute sooner.
            Goal::Accept if self.is_doubtful(block) => !self.plans[block].share(id).is_relieved,
            _ => self.is_hoped(block, id),
        };
        let (way, length) = cheapest_way(self.ledger, open, goals, is_hoped);
        // A walk that hardly gains is staffed a stretch at a time.
        let rules = self.ledger.rules_of(open);
        let most = 3 * open.sample(rules).len();
        let beyond = way.runs(open, length, |id| is_hoped(way, id)).nth(most);
        Call { way, length: beyond.map_or(length, |(position, _)| position) }
    }

    /// W4: frees the seat that would end last, for as long as the waits of its stand-ins add up to
    /// less than its own. So work moves from long queues to short ones, and none is added when all are long.
    fn relieve(&mut self, block: usize, mut call: Call) -> Call {
        let (open, way) = (self.blocks[block], call.way);
        let rules = self.ledger.rules_of(open);
        while !self.is_doubtful(block) {
            let plan = &self.plans[block];
            let waits_us = |from, length| {
                let seats = way.positions(open, length).skip_while(move |&(at, _)| at < from);
                let is_free = |&id: &ValidatorId| {
                    may_answer(open, id)
                        && plan.share(id).task.is_none()
                        && self.is_hoped(block, id)
                };
                let free = seats.map(|(_, id)| id).filter(is_free);
                free.map(|id| (self.forecast.finish_us(plan, id), id))
            };
            let prompt_us = self.settings.prompt.of(rules.back_limit_us);
            let last = waits_us(0, call.length).max().filter(|&(wait_us, _)| wait_us >= prompt_us);
            let Some((own_us, last)) = last else { break };
            let most = call.length + 2 * open.sample(rules).len();
            let is_hoped = |id| id != last && self.is_hoped(block, id);
            let Some(length) = way.prefix(self.ledger, open, most, is_hoped) else { break };
            if waits_us(call.length, length).map(|(wait_us, _)| wait_us).sum::<u64>() >= own_us {
                break;
            }
            let share = self.plans[block].shares.get_mut(last);
            (share.is_relieved, share.was_seated, call.length) = (true, false, length);
        }
        call
    }

    /// Those who go first, with no company to wait for. They are as few as may do, since a lone run
    /// is often repeated. A few checkers stand in for those who are overdue.
    fn backers(&self, block: usize, call: Call) -> Call {
        let (open, plan) = (self.blocks[block], &self.plans[block]);
        let most = call.length + 2 * usize::from(self.ledger.rules_of(open).backers);
        let is_likely = |id| {
            !self.lateness.is_silent(self.settings, id)
                && self.forecast.overdue_us(plan, id) <= self.settings.hedge_after_us
        };
        Call { length: call.way.prefix(self.ledger, open, most, is_likely).unwrap_or(most), ..call }
    }

    fn seat_call(&mut self, block: usize, Call { way, length }: Call, kind: DutyKind) {
        let has_stand_ins = way.goal == Goal::Accept && length < self.everyone().len();
        for (_, validator) in way.positions(self.blocks[block], length) {
            let share = self.plans[block].shares.get_mut(validator);
            if !(share.is_relieved && has_stand_ins) {
                share.was_seated = true;
                self.ask(block, validator, kind, Priority::Seated);
            }
        }
    }

    /// In a storm most checkers of a doubtful block may be benched, have disputes of their own open,
    /// or never get back to it.
    pub fn ask_openers(&mut self, block: usize) {
        let open = self.blocks[block];
        let is_slow =
            |backed_us| self.ledger.now_us() >= backed_us + self.settings.head_start_for_us;
        if open.dispute().is_some()
            || self.plans[block].crew.is_none()
            || !open.backed_us.is_some_and(is_slow)
        {
            return;
        }
        let is_free = |&id: &ValidatorId| {
            may_answer(open, id) && self.is_in_time(block, id) && self.ledger.may_open(id)
        };
        let free = open.order.validators.iter().copied().filter(is_free);
        for validator in free.take(self.settings.openers).collect::<Vec<_>>() {
            self.ask(block, validator, DutyKind::Check, Priority::Urgent);
        }
        // Those who are left may be liars. Then it takes a margin of objections (D1).
        let benched = self.ledger.validators().iter().filter(|it| it.benched.is_some()).count();
        if benched > self.ledger.rules().faulty() {
            self.seat_call(block, self.cheapest(block, &[Goal::Refuse]), DutyKind::Check);
        }
    }

    /// An objector waits for others to bear it out (L7), and busy lanes put long runs off. So beside
    /// a dispute or a backlog, the next few in the block's order run it first.
    pub fn ask_seconders(&mut self, block: usize) {
        let (open, peers) = (self.blocks[block], &self.plans[block].peers);
        let rules = self.ledger.rules_of(open);
        let is_objection = |&hint_us: &u32| u64::from(hint_us) >= rules.check_limit_us;
        if open.phase != Phase::Checking
            || (self.disputes == 0 && !self.are_seats_behind)
            || Front::are_very_few(rules)
            || !open.hints.values().any(is_objection)
        {
            return;
        }
        let [quick, _] = peers.front.count(FRONT, [0, near_limit_us(rules)]);
        let count = match quick > Front::least_company(rules) {
            true => Front::least_company(rules),
            false => self.settings.openers,
        };
        let is_free = |&id: &ValidatorId| {
            may_answer(open, id)
                && !open.hints.contains_key(&id)
                && !self.lateness.is_written_off(id)
        };
        let free = open.order.first(FRONT).iter().copied().filter(is_free);
        for validator in free.take(count).collect::<Vec<_>>() {
            self.ask(block, validator, DutyKind::Check, Priority::Urgent);
        }
    }

    /// An answer that is due stays owed, or a staller could make the choice of walk flap for ever.
    fn keep_owed(&mut self, block: usize, kind: DutyKind) {
        let plan = &self.plans[block];
        let is_owed = |share: &Share| {
            share.was_seated
                && share.task.is_none()
                && self.forecast.overdue_us(plan, share.validator) > 0
        };
        for validator in plan.shares.whose(is_owed) {
            self.ask(block, validator, kind, Priority::Seated);
        }
    }

    /// W4: idle lanes further down the order stand in for seats that are slow or overdue. Those whom
    /// the walk skips are asked too, so that they can clear their names.
    pub fn hedge(&mut self, block: usize, Call { way, length }: Call) {
        let (open, plan) = (self.blocks[block], &self.plans[block]);
        if self.is_doubtful(block) {
            return;
        }
        let age_us = self.ledger.now_us() - open.logged_us;
        let rules = self.ledger.rules_of(open);
        let horizon_us = (self.settings.prompt.of(rules.back_limit_us).saturating_sub(age_us))
            .max(self.settings.horizon.of(plan.work_us));
        let is_soon = |id| {
            let finish_us = match plan.share(id).task {
                Some(_) => plan.share(id).finish_us.into(),
                None => self.forecast.finish_us(plan, id),
            };
            self.is_prompt(block, id) && finish_us <= horizon_us
        };
        let most = length + usize::from(rules.checkers);
        let hedged = way.prefix(self.ledger, open, most, is_soon).unwrap_or(most);
        let stand_ins = way.positions(open, hedged).map(|(_, id)| id).filter(|&id| is_soon(id));
        let asked: Vec<_> = stand_ins.chain(open.order.first(length).iter().copied()).collect();
        let kind = if way.goal == Goal::Refuse { DutyKind::Back } else { DutyKind::Check };
        asked.into_iter().for_each(|validator| self.ask(block, validator, kind, Priority::Spare));
    }
}
