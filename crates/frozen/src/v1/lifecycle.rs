//! A block's way from backing through checking to a dispute or a verdict (B1 to B5).

use super::{
    Answer, Dispute, Effects, Ledger, OpenBlock, Phase, SECOND_US, Seat,
    draw_sizes::backer_draws_max,
    sampling::{self, Draw, Margin},
};
use lattice_protocol::{BlockRef, Decision, Digest, Role};

/// A block this old is rejected if it is not backed, and disputed if it is not accepted.
const ROUTINE_LIMIT_US: u64 = 35 * SECOND_US;
/// From this age it is disputed if fewer than [`DISPUTES_TO_WAIT_FOR`] are open. When many blocks
/// age together the fault is the network's, and a dispute asks twenty times more of it.
const UNDECIDED_US: u64 = 20 * SECOND_US;
const DISPUTES_TO_WAIT_FOR: usize = 4;
/// No window runs past this age of its block, which leaves P5 ten seconds for ordering.
const AGE_LIMIT_US: u64 = 50 * SECOND_US;

/// What an undisputed block needs next.
enum Step {
    Wait,
    Draw(Role, usize),
    Backed,
    Escalate,
    Close(Decision),
}

impl Ledger {
    pub(crate) fn advance_blocks(&mut self, beacon: &Digest, effects: &mut Effects) {
        let blocks: Vec<BlockRef> = self.open_blocks().map(|open| open.reference).collect();
        for block in &blocks {
            self.advance_block(block, beacon, effects);
        }
    }

    fn advance_block(&mut self, block: &BlockRef, beacon: &Digest, effects: &mut Effects) {
        while let Some(open) = self.open_block(block.shard, block.slot) {
            let step = match open.phase {
                Phase::Backing => self.backing_step(open),
                Phase::Checking => self.checking_step(open),
                Phase::Disputed(_) => return self.advance_dispute(block, effects),
            };
            match step {
                Step::Wait => return,
                Step::Draw(role, count) => return self.draw(block, role, count, beacon),
                Step::Backed => {
                    let open = self.open_mut(block);
                    (open.phase, open.draw) = (Phase::Checking, None);
                }
                Step::Escalate => self.open_dispute(block, effects),
                Step::Close(decision) => self.close_undisputed(block, decision, effects),
            }
        }
    }

    /// B1 and B2
    fn backing_step(&self, open: &OpenBlock) -> Step {
        let (needed, vouchers) = (self.rules.backers.into(), open.reports_as(Role::Backer).count());
        if vouchers >= needed {
            return Step::Backed;
        }
        if self.now_us >= open.logged_us + ROUTINE_LIMIT_US {
            return Step::Close(Decision::Reject);
        }
        if self.ratios.reference().is_none() {
            return Step::Wait;
        }
        let draws_max = backer_draws_max(&self.rules).min(self.rules.validators.into());
        if vouchers + self.possible_backers(open).count() + draws_max < needed + open.backers.len()
        {
            return Step::Close(Decision::Reject);
        }
        match self.backers_to_draw(open) {
            0 => Step::Wait,
            count => Step::Draw(Role::Backer, count),
        }
    }

    /// The drawn backers that may still vouch.
    pub(crate) fn possible_backers(&self, open: &OpenBlock) -> impl Iterator<Item = Seat> {
        let seats = open.backers.iter().copied();
        seats.filter(|seat| seat.answer == Answer::Awaited && !self.is_benched(seat.validator))
    }

    /// B3 to B5. An objection has opened its dispute already, so every checker's report approves.
    fn checking_step(&self, open: &OpenBlock) -> Step {
        let approvals = open.reports_as(Role::Checker);
        let overruns = approvals.filter(|report| report.estimate_us > self.rules.overrun_us);
        if overruns.count() > usize::from(self.rules.checkers / 2) {
            return Step::Escalate;
        }
        let silence =
            |seat: &Seat| (seat.answer != Answer::Reported).then_some(seat.silence_weight);
        let Margin::ShortBy(short) =
            sampling::margin(self.rules.checkers, open.checkers.iter().map(silence))
        else {
            return Step::Close(Decision::Accept);
        };
        let age_us = self.now_us - open.logged_us;
        if age_us >= ROUTINE_LIMIT_US
            || (age_us >= UNDECIDED_US && self.open_disputes() < DISPUTES_TO_WAIT_FOR)
        {
            return Step::Escalate;
        }
        match self.checkers_to_draw(open, short) {
            0 => Step::Wait,
            _ if !self.candidates(open, Role::Checker).contains(&true) => Step::Escalate,
            count => Step::Draw(Role::Checker, count),
        }
    }

    pub(crate) fn open_disputes(&self) -> usize {
        self.open_blocks().filter(|open| open.dispute().is_some()).count()
    }

    /// For each validator, whether it may be drawn for this block in this role.
    fn candidates(&self, open: &OpenBlock, role: Role) -> Vec<bool> {
        let mut eligible: Vec<bool> = self.validators().iter().map(|v| v.can_be_drawn()).collect();
        // Those who passed may check: leaving them out would thin the honest share of the pool.
        let seats = if role == Role::Backer { &open.backers } else { &open.checkers };
        let seated = seats.iter().map(|seat| seat.validator);
        for validator in seated.chain(open.evidence.iter().map(|report| report.validator)) {
            eligible[usize::from(validator)] = false;
        }
        eligible
    }

    fn draw(&mut self, block: &BlockRef, role: Role, count: usize, beacon: &Digest) {
        let eligible = self.candidates(&self.open[&(block.shard, block.slot)], role);
        let silence_weight = sampling::silence_weight(&self.rules, self.roster.absent_count());
        let (drawn_us, answer) = (self.now_us, Answer::Awaited);
        let reference_probe = self.ratios.reference();
        let open = self.open_mut(block);
        open.reference_probe = open.reference_probe.or(reference_probe);
        let draw = open.draw.get_or_insert_with(|| Draw::of_block(role, block, beacon));
        let drawn = draw.take(count, eligible).into_iter();
        let seats = if role == Role::Backer { &mut open.backers } else { &mut open.checkers };
        seats.extend(drawn.map(|validator| Seat { validator, drawn_us, silence_weight, answer }));
    }

    /// D1
    pub(crate) fn open_dispute(&mut self, block: &BlockRef, effects: &mut Effects) {
        let (number, opened_us) = (self.dispute_count, self.now_us);
        self.dispute_count += 1;
        let window_end_us = opened_us + self.rules.window_us;
        let open = self.open_mut(block);
        let deadline_us = window_end_us.min(open.logged_us + AGE_LIMIT_US);
        open.phase = Phase::Disputed(Dispute { number, opened_us, deadline_us, settled_us: None });
        effects.opened.push(*block);
    }
}
