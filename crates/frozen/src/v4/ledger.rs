//! The state, and the order in which a height changes it.

use super::{
    Dispute, OpenBlock, Phase,
    admission::{Action, Admission},
    block::near_limit_us,
    blocks::Blocks,
    changing::Governance,
    closing::{self, Awaited, Closing, DUE_AGE_US},
    length::agreed_length,
    margins,
    orders::Orders,
    producers::SURE_PLACES,
    ratios::Ratios,
    roster::Roster,
};
use crate::statements::Block;
use crate::{
    Replayed,
    legacy::Legacy,
    offences::Offences,
    v2::alarms::AlarmKind,
    v3::{Chance, alarms::Alarms, sanctions::sanctions, wire::Entry},
    verdict::{Claim, Judgement, judge},
};
use lattice_protocol::{
    Alarm, BlockRef, Decision, Evidence, Extension, Finding, Penalty, Reason, Rules, Side,
    ValidatorId, Verdict,
};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A doubted shard's blocks need this much more to be backed.
const DOUBTED_MARGIN: u16 = 3;

/// Cheap to clone: the large parts are shared until written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub rules: Rules,
    pub now_us: u64,
    /// How far the last two heights moved it.
    pub steps_us: [u64; 2],
    pub verdict_count: u64,
    pub dispute_count: u64,
    pub orders: Orders,
    pub blocks: Blocks,
    pub roster: Roster,
    pub ratios: Ratios,
    pub offences: Arc<Offences>,
    pub alarms: Arc<Alarms>,
    pub governance: Arc<Governance>,
    pub legacy: Legacy,
}

/// How a block ends.
#[derive(Default)]
struct Outcome {
    rejection: Option<Reason>,
    penalties: Vec<Penalty>,
    alarm: Option<Alarm>,
}

/// Entries take turns, so that the order in which a leader packs them does not matter.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    Block,
    Other,
    Approval,
    /// Or any other report that is not `valid`.
    Objection,
}

impl Turn {
    fn of(entry: &Entry) -> Self {
        match entry {
            Entry::Block(_) => Self::Block,
            Entry::Report(it) if it.message.reading.finding == Finding::Valid => Self::Approval,
            Entry::Report(_) => Self::Objection,
            _ => Self::Other,
        }
    }
}

impl Ledger {
    pub(crate) fn new(rules: &Rules, reference_probe_ns: Option<u32>) -> Self {
        let mut ratios = Ratios::new(rules);
        ratios.pin(reference_probe_ns);
        Self {
            rules: rules.clone(),
            now_us: 0,
            steps_us: [0; 2],
            verdict_count: 0,
            dispute_count: 0,
            orders: Orders::default(),
            blocks: Blocks::new(rules),
            roster: Roster::new(rules),
            ratios,
            offences: Arc::default(),
            alarms: Arc::default(),
            governance: Arc::default(),
            legacy: Legacy::default(),
        }
    }

    /// Applies one height at log time `now_us`. The entries' signatures have been checked, but
    /// anything else about them, or about the leader's list of the `skipped`, may be hostile.
    pub(crate) fn apply(
        &mut self,
        now_us: u64,
        chance: Chance,
        entries: &[Entry],
        skipped: &[ValidatorId],
    ) -> Replayed {
        self.steps_us = [self.steps_us[1], now_us.saturating_sub(self.now_us)];
        self.now_us = self.now_us.max(now_us);
        self.orders.begin_height(&self.rules, chance, skipped);
        let mut effects = Replayed::default();
        for turn in [Turn::Block, Turn::Other, Turn::Approval] {
            self.take(turn, entries, &mut effects);
        }
        self.open_references().iter().for_each(|block| self.back(block, &mut effects));
        self.take(Turn::Objection, entries, &mut effects);
        self.move_deadlines();
        self.open_references().iter().for_each(|block| self.advance(block, &mut effects));
        self.advance_reference(&mut effects);
        self.roster.end_bench_terms(self.now_us);
        if self.is_overloaded() {
            self.raise(AlarmKind::Overloaded, None, &mut effects);
        }
        effects
    }

    fn open_references(&self) -> Vec<BlockRef> {
        self.blocks.iter().map(|open| open.reference).collect()
    }

    fn take(&mut self, turn: Turn, entries: &[Entry], effects: &mut Replayed) {
        let mut logged = 0;
        for entry in entries.iter().filter(|it| Turn::of(it) == turn) {
            let action = self.admission(entry).admit(entry);
            self.perform(action, &mut logged, effects);
        }
    }

    /// `logged` counts this height's blocks.
    fn perform(&mut self, action: Option<Action>, logged: &mut usize, effects: &mut Replayed) {
        let Some(action) = action else { return };
        match action {
            Action::Open(block) => {
                self.blocks.insert(self.open(*block, *logged));
                *logged += 1;
            }
            Action::Count(report, role) => {
                self.count(report.message.block, Evidence::new(report, role), effects)
            }
            Action::Hold(objection) => {
                self.roster.hear(objection.message.validator, self.now_us);
                self.blocks.get_mut(&objection.message.block).hold(*objection, self.now_us);
            }
            Action::Pass(validator, block, answer) => {
                self.roster.hear(validator, self.now_us);
                self.blocks.get_mut(&block).note(validator, answer, self.now_us);
            }
            // Its author is not heard, or liars could look alive and prompt without ever answering.
            Action::Hint(validator, block, estimate_us) => {
                self.blocks.get_mut(&block).hints.insert(validator, estimate_us);
            }
            Action::Greet(hello) => {
                self.roster.hear(hello.validator, self.now_us);
                self.ratios.note_probe(hello.validator, hello.probe_ns, self.now_us);
            }
            Action::CountLanes(lanes) => self.roster.count_lanes(lanes, self.now_us),
            Action::Keep(offence) => Arc::make_mut(&mut self.offences).keep(*offence),
        }
    }

    /// The `nth` block of this height, from 0.
    pub(crate) fn open(&self, block: Block, nth: usize) -> OpenBlock {
        let order = self.orders.draw(&self.rules, nth, self.roster.caught(&self.rules));
        let is_doubted = self.blocks.producers[usize::from(block.shard)].is_doubted();
        let margin = self.rules.backers + if is_doubted { DOUBTED_MARGIN } else { 0 };
        let reference_probe = self.ratios.reference();
        OpenBlock { reference_probe, ..OpenBlock::new(block, order, margin, self.now_us) }
    }

    fn count(&mut self, block: BlockRef, report: Evidence, effects: &mut Replayed) {
        let (rules, now_us) = (&self.rules_for(&block).clone(), self.now_us);
        self.roster.hear(report.validator, now_us);
        self.ratios.note_reading(&self.blocks[&block], &report, now_us);
        let open = self.blocks.get_mut(&block);
        open.count(rules, report, now_us);
        if open.dispute().is_none() && Claim::from(&report).is_objection(rules) {
            let dispute = Dispute {
                number: self.dispute_count,
                opener: Some(report.validator),
                opened_us: now_us,
                due_us: closing::due_us(rules, open.logged_us, now_us),
                deadline_us: now_us + rules.window_us,
                is_discredited: false,
                quorum_us: None,
                decided_us: None,
            };
            open.open_dispute(rules, dispute);
            self.dispute_count += 1;
            effects.opened.push(block);
        }
        if let Phase::Disputed(dispute) = &mut open.phase
            && open.evidence.len() >= rules.quorum()
        {
            dispute.quorum_us.get_or_insert(now_us);
        }
        effects.counted.push((block, report));
    }

    fn back(&mut self, block: &BlockRef, effects: &mut Replayed) {
        let (open, now_us) = (&self.blocks[block], self.now_us);
        if open.phase == Phase::Backing
            && let Some(backers) = margins::backers(self.rules_of(open), &self.roster, open, now_us)
        {
            let open = self.blocks.get_mut(block);
            open.back(&backers, now_us);
            for objection in std::mem::take(&mut open.early_objections).into_values() {
                let entry = Entry::Report(objection);
                self.perform(self.admission(&entry).admit(&entry), &mut 0, effects);
            }
        }
    }

    /// D2. Lanes take disputes in order. So one that waits behind others has yet to have its window,
    /// and a quorum's reports on those show that it will have them too.
    fn move_deadlines(&mut self) {
        let mut disputes: Vec<_> =
            self.blocks.disputes().map(|(it, d)| (it.reference, d)).collect();
        disputes.sort_by_key(|(_, dispute)| dispute.number);
        let mut has_queue_moved = false;
        for (block, dispute) in disputes {
            let open = &self.blocks[&block];
            let closing = self.closing(open);
            let moved = closing.with_deadline(open, dispute, has_queue_moved);
            has_queue_moved = has_queue_moved || closing.has_moved_on(open, &moved);
            if moved != dispute {
                self.blocks.get_mut(&block).phase = Phase::Disputed(moved);
            }
        }
    }

    /// G5: a newcomer does not answer for what its seat's last operator signed.
    pub(crate) fn drop_early_objections(&mut self, validator: ValidatorId) {
        let is_held = |open: &&OpenBlock| open.early_objections.contains_key(&validator);
        let held: Vec<_> = self.blocks.iter().filter(is_held).map(|open| open.reference).collect();
        for block in held {
            self.blocks.get_mut(&block).early_objections.remove(&validator);
        }
    }

    fn advance(&mut self, block: &BlockRef, effects: &mut Replayed) {
        let open = &self.blocks[block];
        let rules = self.rules_of(open);
        let outcome = match open.dispute().copied() {
            Some(dispute) => self.advance_dispute(block, dispute, effects),
            None if margins::is_accepted(rules, open, self.now_us) => Some(Outcome::default()),
            None => {
                margins::rejection(rules, &self.roster, open, self.now_us).map(|reason| Outcome {
                    rejection: Some(reason),
                    alarm: (reason == Reason::Unchecked).then_some(Alarm::Unchecked),
                    ..Outcome::default()
                })
            }
        };
        if let Some(outcome) = outcome {
            self.record(block, outcome, effects);
        }
    }

    fn advance_dispute(
        &mut self,
        block: &BlockRef,
        dispute: Dispute,
        effects: &mut Replayed,
    ) -> Option<Outcome> {
        let open = &self.blocks[block];
        let (rules, awaited) = (self.rules_of(open), self.closing(open).awaited(open, &dispute));
        if dispute.quorum_us.is_none() && margins::is_unavailable(rules, open) {
            // Its opener may be the one honest validator that got the data.
            let judged = self.judge(block, None, effects);
            return Some(Outcome { rejection: Some(Reason::Unavailable), ..judged });
        }
        match awaited {
            None => return Some(self.judge(block, dispute.opener, effects)),
            Some(Awaited::Stragglers) if dispute.decided_us.is_none() => {
                let dispute = Dispute { decided_us: Some(self.now_us), ..dispute };
                self.blocks.get_mut(block).phase = Phase::Disputed(dispute);
            }
            Some(_) => {}
        }
        None
    }

    /// R1 to R5, V1 and V2.
    fn judge(
        &mut self,
        block: &BlockRef,
        opener: Option<ValidatorId>,
        effects: &mut Replayed,
    ) -> Outcome {
        let rules = &self.rules_for(block).clone();
        let claims: Vec<Claim> = self.blocks[block].evidence.iter().map(Claim::from).collect();
        let Judgement { decision, alarm, bounds, .. } = judge(rules, claims.iter().copied());
        let mut penalties = Vec::new();
        for sanction in sanctions(rules, &claims, bounds, opener) {
            let validator = sanction.validator;
            if let Some(side) = sanction.slash {
                let percent = match side {
                    Side::TooLow => rules.low_penalty_percent,
                    Side::TooHigh => rules.high_penalty_percent,
                };
                let lost = self.legacy.slash_leaver(validator, block, percent);
                let lost = lost.unwrap_or_else(|| self.roster.slash(validator, percent));
                penalties.push(Penalty { validator, side, lost });
            }
            if !self.legacy.has_left(validator, block) {
                self.roster.bench(&sanction, self.now_us);
            }
        }
        if self.roster.trim_bench(&self.rules) {
            self.raise(AlarmKind::BenchFull, None, effects);
        }
        let rejection = (decision == Decision::Reject).then_some(Reason::Disputed);
        Outcome { rejection, penalties, alarm }
    }

    fn record(&mut self, block: &BlockRef, outcome: Outcome, effects: &mut Replayed) {
        let Outcome { rejection, penalties, alarm } = outcome;
        let open = self.blocks.remove(block);
        match rejection {
            None => self.learn_from(&open),
            Some(reason) => self.blame_producer(block.shard, reason, effects),
        }
        if let Some(alarm) = alarm {
            let alarms = Arc::make_mut(&mut self.alarms);
            effects.alarms.push(alarms.name_block(alarm, *block, self.now_us));
        }
        let disputed_us = open.dispute().map(|dispute| dispute.opened_us);
        effects.verdicts.push(Verdict {
            sequence: self.verdict_count,
            shard: block.shard,
            slot: block.slot,
            digest: block.digest,
            decision: if rejection.is_some() { Decision::Reject } else { Decision::Accept },
            reason: rejection,
            slashed: penalties.iter().map(|penalty| penalty.validator).collect(),
            penalties: Some(penalties),
            alarm,
            disputed: disputed_us.is_some(),
            logged_us: open.logged_us,
            disputed_us,
            closed_us: self.now_us,
            reports: disputed_us.map_or_else(Vec::new, |_| open.evidence.clone()),
            extension: Extension::default(),
        });
        self.verdict_count += 1;
    }

    /// A block that liars have backed at over the near limit opens no dispute, and costs the lanes
    /// as much as several good ones. So it too puts its shard in doubt.
    fn learn_from(&mut self, open: &OpenBlock) {
        let rules = &self.rules_of(open).clone();
        let length = agreed_length(rules, &self.ratios, open);
        if let Some(length) = length {
            self.ratios.learn_trims(rules, open, length);
        }
        let was_good = length <= Some(Log2::of(near_limit_us(rules)));
        self.blocks.producers[usize::from(open.block.shard)].note_verdict(was_good);
    }

    fn blame_producer(&mut self, shard: u16, reason: Reason, effects: &mut Replayed) {
        let producer = &mut self.blocks.producers[usize::from(shard)];
        producer.note_verdict(false);
        if matches!(reason, Reason::Refused | Reason::Unavailable) {
            producer.hold_place(self.now_us);
            self.raise(AlarmKind::BadProducer, Some(shard), effects);
        }
    }

    fn is_overloaded(&self) -> bool {
        self.blocks.iter().any(|open| self.now_us > open.logged_us + DUE_AGE_US)
            || (0..self.rules.shards).any(|shard| self.blocks.is_full(shard))
    }

    /// Takes a leader's word that blocks wait for room, unless every shard has a sure place left.
    pub(crate) fn note_crowding(&mut self, effects: &mut Replayed) {
        let is_busy = |shard| self.blocks.used_places(shard, self.now_us) >= SURE_PLACES;
        if (0..self.rules.shards).any(is_busy) {
            self.raise(AlarmKind::Overloaded, None, effects);
        }
    }

    fn raise(&mut self, kind: AlarmKind, shard: Option<u16>, effects: &mut Replayed) {
        effects.alarms.extend(Arc::make_mut(&mut self.alarms).raise(kind, shard, self.now_us));
    }

    fn advance_reference(&mut self, effects: &mut Replayed) {
        if self.ratios.reference().is_some() {
            if self.ratios.review_reference(self.now_us) {
                self.raise(AlarmKind::ReferenceAdrift, None, effects);
            }
        } else if self.ratios.try_to_start(&self.rules, self.now_us) {
            for block in self.open_references() {
                self.blocks.get_mut(&block).reference_probe = self.ratios.reference();
            }
        }
    }

    pub(crate) fn closing(&self, open: &OpenBlock) -> Closing<'_> {
        let is_alone = self.blocks.disputes().nth(1).is_none();
        // One long step is an outage or a failed term, and says nothing of the next.
        let step_us = self.steps_us[0].min(self.steps_us[1]);
        let Self { roster, now_us, .. } = self;
        Closing { rules: self.rules_of(open), roster, now_us: *now_us, step_us, is_alone }
    }

    pub(crate) fn admission(&self, entry: &Entry) -> Admission<'_> {
        let rules = match entry {
            Entry::Report(report) => self.rules_for(&report.message.block),
            _ => &self.rules,
        };
        let Self { blocks, roster, offences, now_us, .. } = self;
        Admission { rules, blocks, roster, offences, now_us: *now_us }
    }
}
