//! What the planner keeps of an open block, and how a height changes it.

use crate::{
    Front, Peers, Planner, Settings,
    demand::{self, Depth},
    door::Ticket,
    forecast::Forecast,
    lateness::Lateness,
    shares::{Share, Shares},
};
use lattice_ledger::{Answer, FRONT, Ledger, OpenBlock, Phase, accepting_margin};
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use std::cell::OnceCell;

#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub block: BlockRef,
    /// Lanes and leaders serve blocks in the order of these log times.
    pub turn_us: u64,
    ticket: Ticket,
    /// A median machine's time for one answer.
    pub work_us: u64,
    /// From its head start or its dispute on.
    pub crew: Option<Crew>,
    /// W3: most of the answers that are due have come, so the rest are to blame for their silence.
    pub is_answerable: bool,
    pub peers: Peers,
    /// L6: the one validator that is still awaited, if the rest have refused the block.
    pub last_to_refuse: Option<ValidatorId>,
    pub shares: Shares,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Crew {
    pub depth: Depth,
    pub is_hurried: bool,
    /// W7: it is never shed from now on.
    pub is_admitted: bool,
    /// It is a dispute's, or a head start's that is still called for.
    pub is_wanted: bool,
}

/// Whether the validator has yet to answer at the block's present stage.
pub(crate) fn may_answer(open: &OpenBlock, validator: ValidatorId) -> bool {
    match open.answer(validator) {
        Answer::Silent => true,
        Answer::Refuses => open.phase != Phase::Backing,
        _ => false,
    }
}

/// Whether some of a small network support the block, and as many refuse it. In a large one, more
/// answers soon give a margin.
fn is_contested(open: &OpenBlock) -> bool {
    let refusals = open.count_answers(|answer| answer == Answer::Refuses);
    open.answers.len() <= FRONT && (1..=refusals).contains(&open.count_answers(Answer::supports))
}

/// If the rest of a bare quorum has refused a block, and no one supports it, the last cannot save it.
fn last_to_refuse(
    rules: &Rules,
    open: &OpenBlock,
    is_missing: impl Fn(ValidatorId) -> bool,
) -> Option<ValidatorId> {
    let is_unsupported = open.evidence.is_empty() && open.hints.is_empty();
    let refusals = open.count_answers(|answer| answer == Answer::Refuses);
    (is_unsupported && refusals > rules.faulty() && refusals + 1 >= rules.quorum()).then_some(())?;
    let mut awaited = (0..rules.validators).filter(|&id| may_answer(open, id) && !is_missing(id));
    awaited.next().filter(|_| awaited.next().is_none())
}

impl Plan {
    fn new(open: &OpenBlock, ticket: Ticket, validators: u16) -> Self {
        Self {
            block: open.reference,
            turn_us: 0,
            ticket,
            work_us: 0,
            crew: None,
            is_answerable: false,
            peers: Peers::default(),
            last_to_refuse: None,
            shares: Shares::new(validators),
        }
    }

    pub fn share(&self, validator: ValidatorId) -> &Share {
        self.shares.get(validator)
    }

    /// Of those who were asked: how many they are, how many have answered, and how many of the rest
    /// are overdue without being written off.
    fn count(
        &self,
        open: &OpenBlock,
        forecast: &Forecast,
        lateness: &Lateness,
        lag_us: u64,
    ) -> [usize; 3] {
        let [mut asked, mut answered, mut overdue] = [0; 3];
        for share @ &Share { validator: id, .. } in self.shares.iter().filter(|it| it.was_asked) {
            asked += 1;
            if !may_answer(open, id) {
                answered += 1;
            } else if !lateness.is_written_off(id) && (share.was_seated || open.dispute().is_some())
            {
                overdue += usize::from(forecast.overdue_us(self, id) > lag_us);
            }
        }
        [asked, answered, overdue]
    }

    /// W10: a median machine's time for the answers that its margins have had. Hedges and rescues
    /// are not its producer's doing, and the written off may answer without running it.
    fn cost_us(&self, rules: &Rules, open: &OpenBlock, lateness: &Lateness) -> u64 {
        let run_us = |share: &Share| match open.answer(share.validator) {
            _ if !share.was_seated || lateness.is_written_off(share.validator) => 0,
            Answer::Silent if !open.hints.contains_key(&share.validator) => 0,
            Answer::Unable => 0,
            // A refusal does not say how long it ran. One invalid block among good ones must not cost
            // its shard's backlog the minute.
            Answer::Refuses if open.backing_margin > rules.backers => rules.check_depth_us(),
            // A head start raises that guess, and censors can cause one.
            _ => self.work_us.min(rules.back_limit_us),
        };
        self.shares.iter().map(run_us).sum()
    }

    fn review_crew(&mut self, settings: &Settings, ledger: &Ledger, open: &OpenBlock, doubt: bool) {
        let is_wanted = doubt || open.dispute().is_some();
        if self.crew.is_none() && !is_wanted {
            return;
        }
        // W6
        let is_hurried = self.crew.is_some_and(|crew| crew.is_hurried)
            || open.dispute().is_some_and(|dispute| {
                ledger.disputes().nth(1).is_some()
                    || ledger.now_us() + settings.hurry_us >= dispute.deadline_us
            });
        let depth = Depth::of(settings, ledger, open, is_hurried);
        let is_admitted = self.crew.is_some_and(|crew| crew.is_admitted);
        self.crew = Some(Crew { depth, is_hurried, is_admitted, is_wanted });
    }
}

impl Planner {
    /// Brings all but the bookings up to date.
    pub(crate) fn review(&mut self, ledger: &Ledger) {
        let Self { settings, forecast, lateness, door, .. } = self;
        let mut old = std::mem::take(&mut self.plans).into_iter().peekable();
        self.plans.reserve(ledger.open_blocks().len());
        let absences = vec![OnceCell::new(); ledger.validators().len()];
        let is_absent = |id| *absences[usize::from(id)].get_or_init(|| ledger.is_absent(id));
        let hoped = (0..ledger.rules().validators).filter(|&id| !lateness.is_written_off(id));
        let lanes = hoped.count() as u64;
        let is_storm = ledger.disputes().count() > settings.calm_disputes_max;
        for open in ledger.open_blocks() {
            let (rules, BlockRef { shard, slot, .. }) = (ledger.rules_of(open), open.reference);
            while old.next_if(|it| (it.block.shard, it.block.slot) < (shard, slot)).is_some() {}
            let mut plan = old
                .next_if(|it| it.block == open.reference)
                .unwrap_or_else(|| Plan::new(open, door.ticket(settings, open), rules.validators));
            let seat_work_us = |plan: &Plan| demand::seat_work_us(rules, open, plan, self.usual_us);
            let had_crew = plan.crew.is_some_and(|crew| crew.is_wanted);
            if !had_crew {
                plan.work_us = seat_work_us(&plan);
            }
            let [asked, answered, overdue] = plan.count(open, forecast, lateness, settings.lag_us);
            // A block that is too long keeps its checkers for longer than any forecast.
            let approvals = open.count_answers(Answer::supports);
            let looks_good = !had_crew && 2 * approvals > answered;
            plan.is_answerable = answered > overdue
                && (open.dispute().is_some() || (looks_good && approvals > overdue));
            // W8
            // A checker may be waiting for the backers' company.
            let silence_us = settings.lag_us..settings.head_start_for_us;
            let is_silent =
                open.backed_us.is_some_and(|us| silence_us.contains(&(ledger.now_us() - us)))
                    && (had_crew || overdue > answered.saturating_sub(open.backing_margin.into()))
                    && 5 * answered < 2 * asked + 5 * usize::from(open.backing_margin);
            plan.review_crew(settings, ledger, open, is_silent);
            plan.work_us = match plan.crew.filter(|crew| crew.is_wanted) {
                Some(crew) => demand::crew_work_us(open, crew.depth),
                None if had_crew => seat_work_us(&plan),
                None => plan.work_us,
            };
            if open.dispute().is_none() {
                let free_us =
                    settings.free_runs.of(u64::from(accepting_margin(rules)) * rules.back_limit_us);
                let excess_us = plan.cost_us(rules, open, lateness).saturating_sub(free_us);
                let surcharge_us = settings.surcharge * excess_us * u64::from(rules.shards) / lanes;
                door.surcharge(open, &mut plan.ticket, surcharge_us);
            }
            let lead_us = if is_contested(open) { settings.contested_lead_us } else { 0 };
            plan.turn_us = door.turn_us(settings, open, plan.ticket).saturating_sub(lead_us);
            let was_asked = |id| plan.share(id).was_asked;
            plan.peers = plan.peers.follow(ledger, open, asked, was_asked, is_absent);
            // With the backers' own, liars need the least company. A storm has no lanes to spare for that.
            plan.peers.seconding_margin = match is_storm {
                true => 0,
                false => Front::least_company(rules).saturating_sub(open.backing_margin.into()),
            };
            let is_missing = |id| is_absent(id) || lateness.has_stopped_reporting(settings, id);
            plan.last_to_refuse = last_to_refuse(rules, open, is_missing);
            plan.shares.clear_tasks();
            self.plans.push(plan);
        }
    }
}
