//! The state, and the order in which a height changes it.

use super::{
    AlarmKind, BLOCK_LIFE_US, Claim, Dispute, Judgement, OpenBlock, Phase,
    admission::{Action, Admission},
    alarms::Alarms,
    backing,
    blocks::Blocks,
    closing::{Closing, Progress},
    drawable::{Drawable, is_stormy},
    governance::Governance,
    judge,
    legacy::Legacy,
    lifecycle::{Step, next_step},
    offences::Offences,
    outages::Outages,
    pace::Pace,
    producers::is_wrongly_backed,
    queue,
    ratios::Ratios,
    roster::Roster,
    sanctions::{Sanction, sanctions},
    seating::Seating,
    timetable,
};
use crate::Replayed;
use crate::calibration::{block_length, median_trim};
use crate::wire::Entry;
use lattice_protocol::{
    Alarm, BlockRef, Decision, Digest, Evidence, Penalty, Rules, Side, ValidatorId, Verdict,
};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Cheap to clone: the large parts are shared until written.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) rules: Rules,
    pub(crate) now_us: u64,
    pub(crate) pace: Pace,
    /// Every beacon so far, hashed together. A leader knows its own long in advance, but not this.
    pub(crate) beacon: Digest,
    pub(crate) verdict_count: u64,
    pub(crate) dispute_count: u64,
    /// Until this log time, every block that starts needs a margin of vouches.
    pub(crate) wary_until_us: u64,
    pub(crate) outages: Outages,
    pub(crate) blocks: Blocks,
    pub(crate) roster: Roster,
    pub(crate) ratios: Ratios,
    pub(crate) offences: Arc<Offences>,
    pub(crate) alarms: Arc<Alarms>,
    pub(crate) governance: Arc<Governance<()>>,
    pub(crate) legacy: Legacy,
}

impl Ledger {
    /// `rules` must have passed [`Rules::validate`].
    pub(crate) fn new(rules: &Rules, pinned_probe_ns: Option<u32>) -> Self {
        Self {
            rules: rules.clone(),
            now_us: 0,
            pace: Pace::default(),
            beacon: Digest::default(),
            verdict_count: 0,
            dispute_count: 0,
            wary_until_us: 0,
            outages: Outages::default(),
            blocks: Blocks::new(rules),
            roster: Roster::new(rules),
            ratios: Ratios::new(rules, pinned_probe_ns),
            offences: Arc::default(),
            alarms: Arc::default(),
            governance: Arc::default(),
            legacy: Legacy::default(),
        }
    }

    /// Applies one height at log time `now_us`. The entries' signatures have been checked, but
    /// anything else about them may be hostile. `beacon` was unknown before this height.
    pub(crate) fn apply(&mut self, now_us: u64, beacon: &Digest, entries: &[Entry]) -> Replayed {
        self.pace.note_step(now_us.saturating_sub(self.now_us));
        self.now_us = self.now_us.max(now_us);
        self.beacon = Digest::of(&[&self.beacon.0, &beacon.0]);
        self.outages.forget_old(self.now_us);
        let knew_of_outage = self.outages.has_just_ended(&self.rules);
        let mut effects = Replayed::default();
        for turn in 0..3 {
            for entry in entries.iter().filter(|entry| turn_of(entry) == turn) {
                if let Some(action) = self.admission(entry).admit(entry) {
                    self.perform(action, &mut effects);
                }
            }
        }
        let is_outage_news = !knew_of_outage && self.outages.has_just_ended(&self.rules);
        for block in queue::newly_held_up(&self.admission_under(&self.rules), is_outage_news) {
            self.blocks.get_mut(&block).is_held_up = true;
        }
        if self.outages.has_just_ended(&self.rules) {
            self.blocks.producers.iter_mut().for_each(|each| each.forgive_haste(self.now_us));
        }
        self.advance_reference(&mut effects);
        self.roster.end_bench_terms(self.now_us);
        self.advance_disputes(&mut effects);
        self.advance_undisputed(&mut effects);
        effects
    }

    fn perform(&mut self, action: Action, effects: &mut Replayed) {
        match action {
            Action::Open(block) => {
                let catches_up = self.admission_under(&self.rules).catches_up(block.shard);
                self.blocks.insert(*block, catches_up, self.now_us);
                self.blocks.get_mut(&block.reference()).unlogged_us = self.pace.last_step_us;
            }
            Action::Count(report, role) => {
                let (block, evidence) = (report.message.block, Evidence::new(report, role));
                self.roster.note_answer(evidence.validator, self.now_us);
                let open = &self.blocks[&block];
                let elapsed_us = open.since_draw_us(evidence.validator, self.now_us);
                self.ratios.note_reading(open.measured(), &evidence, elapsed_us, self.now_us);
                let objects = Claim::from(&evidence).is_objection(self.rules_for(&block));
                if self
                    .seating_of(&self.blocks[&block])
                    .is_prompt(&self.blocks[&block], evidence.validator)
                {
                    self.roster.punctuality_mut(evidence.validator).note_prompt();
                }
                let open = self.blocks.get_mut(&block);
                open.count(evidence);
                if open.dispute().is_none() && objects {
                    self.open_dispute(&block, Some(evidence.validator), effects);
                }
                effects.counted.push((block, evidence));
            }
            Action::Pass(pass) => {
                self.roster.note_answer(pass.validator, self.now_us);
                self.blocks.get_mut(&pass.block).pass(pass.validator);
            }
            Action::Greet(hello) => {
                self.roster.greet(hello.validator, self.now_us);
                self.ratios.note_probe(hello.validator, hello.probe_ns, self.now_us);
            }
            Action::CountLanes(lanes) => self.roster.count_lanes(lanes, self.now_us),
            Action::NoteOutage(validator) => self.outages.note(validator, self.now_us),
            Action::Keep(offence) => Arc::make_mut(&mut self.offences).keep(*offence),
        }
    }

    fn advance_disputes(&mut self, effects: &mut Replayed) {
        let disputes: Vec<_> =
            self.blocks.disputes().map(|(open, d)| (open.reference, d)).collect();
        let mut still_open = disputes.len();
        for (block, dispute) in disputes {
            let (Self { roster, now_us, pace, .. }, rules) = (&*self, self.rules_for(&block));
            let (now_us, pace) = (*now_us, *pace);
            let follows_outage = self.outages.has_just_ended(rules);
            let closing =
                Closing { rules, roster, now_us, pace, follows_outage, is_alone: still_open == 1 };
            match closing.progress(&self.blocks[&block], &dispute) {
                Progress::Over => {
                    self.close_dispute(&block, dispute.opener, effects);
                    still_open -= 1;
                }
                Progress::Open { decided_us } if decided_us != dispute.decided_us => {
                    self.blocks.get_mut(&block).phase =
                        Phase::Disputed(Dispute { decided_us, ..dispute });
                }
                Progress::Open { .. } => {}
            }
        }
    }

    /// Those under way go first, since each that ends makes room for one in the queue.
    fn advance_undisputed(&mut self, effects: &mut Replayed) {
        let has_backlog = queue::has_backlog(&self.rules, &self.blocks, self.now_us);
        let openers = self.blocks.openers();
        self.note_late_seats();
        self.doubt_shards_of_long_blocks();
        self.roster.count_heights_out(&openers);
        let mut drawable =
            Drawable::new(&self.seating(), &self.blocks, &self.ratios, &openers, has_backlog);
        let blocks: Vec<BlockRef> = self.blocks.iter().map(|open| open.reference).collect();
        blocks.iter().for_each(|block| self.advance(block, &mut drawable, effects));

        // A doubted shard needs the margin already, so its blocks need not slow the others.
        let undoubted = self.blocks.iter().filter(|open| !self.is_doubted(open.block.shard));
        if backing::is_flooded(&self.rules, undoubted) {
            self.wary_until_us = self.now_us + backing::WARY_FOR_US;
            self.raise(AlarmKind::BadBlockFlood, None, effects);
        }
        let reference_probe = self.ratios.reference();
        let turns =
            queue::take_turns(&self.seating(), reference_probe.and(Some(&drawable)), &self.blocks);
        turns.expired.iter().for_each(|block| self.expire(block, effects));
        for block in &turns.started {
            let needs_margin = self.now_us < self.wary_until_us || self.is_doubted(block.shard);
            let open = self.blocks.get_mut(block);
            (open.phase, open.reference_probe) = (Phase::Backing, reference_probe);
            if open.is_held_up {
                open.expires_us = self.now_us + BLOCK_LIFE_US;
            }
            open.needs_margin = needs_margin;
            self.advance(block, &mut drawable, effects);
        }
    }

    /// B6
    fn doubt_shards_of_long_blocks(&mut self) {
        let long = self.blocks.iter().filter(|open| is_wrongly_backed(self.rules_of(open), open));
        for shard in long.map(|open| open.block.shard).collect::<Vec<_>>() {
            self.blocks.producers[usize::from(shard)].doubt(self.now_us);
        }
    }

    /// B7 and S5
    fn note_late_seats(&mut self) {
        if is_stormy(&self.blocks) {
            return;
        }
        let checking = self.blocks.iter().filter(|open| open.phase == Phase::Checking);
        let quiet = checking.clone().flat_map(|open| timetable::quiet_holders(open, self.now_us));
        quiet.for_each(|holder| self.roster.note_quiet(holder));
        let late = |open: &OpenBlock| (open.reference, self.seating_of(open).newly_late(open));
        for (block, places) in checking.map(late).collect::<Vec<_>>() {
            for place in places {
                let seat = &mut self.blocks.get_mut(&block).checkers[place];
                seat.is_late = true;
                self.roster.punctuality_mut(seat.validator).note_late();
            }
        }
    }

    fn advance(&mut self, block: &BlockRef, drawable: &mut Drawable, effects: &mut Replayed) {
        let seating = self.seating_of(&self.blocks[block]);
        match next_step(&seating, drawable, &self.blocks[block]) {
            Step::Wait => {}
            Step::Draw(role, count) => {
                let rules = seating.rules.clone();
                drawable.draw(&rules, self.blocks.get_mut(block), role, count, &self.beacon)
            }
            Step::Backed => {
                let open = self.blocks.get_mut(block);
                (open.phase, open.draw) = (Phase::Checking, None);
                self.advance(block, drawable, effects);
            }
            Step::Dispute => self.open_dispute(block, None, effects),
            Step::Close(decision) => {
                self.record(block, decision, Vec::new(), None, effects);
                if decision == Decision::Reject {
                    self.note_refused_block(block.shard, effects);
                }
            }
            Step::Expire => self.expire(block, effects),
        }
    }

    fn is_doubted(&self, shard: u16) -> bool {
        self.blocks.producer(shard).is_doubted(self.now_us)
    }

    /// B6
    fn note_refused_block(&mut self, shard: u16, effects: &mut Replayed) {
        if self.blocks.producers[usize::from(shard)].note_refused_block(self.now_us) {
            effects.alarms.push(Arc::make_mut(&mut self.alarms).name_producer(shard, self.now_us));
        }
    }

    fn expire(&mut self, block: &BlockRef, effects: &mut Replayed) {
        self.record(block, Decision::Reject, Vec::new(), None, effects);
        self.raise(AlarmKind::Overloaded, None, effects);
    }

    /// D1 and D3
    fn open_dispute(
        &mut self,
        block: &BlockRef,
        opener: Option<ValidatorId>,
        effects: &mut Replayed,
    ) {
        let (number, opened_us) = (self.dispute_count, self.now_us);
        self.dispute_count += 1;
        let window_us = self.rules_for(block).window_us;
        let open = self.blocks.get_mut(block);
        let deadline_us = (opened_us + window_us).min(open.expires_us);
        open.phase =
            Phase::Disputed(Dispute { number, opener, opened_us, deadline_us, decided_us: None });
        self.blocks.lapse_seats(opener.as_slice());
        effects.opened.push(*block);
    }

    fn close_dispute(
        &mut self,
        block: &BlockRef,
        opener: Option<ValidatorId>,
        effects: &mut Replayed,
    ) {
        let rules = &self.rules_for(block).clone();
        let claims: Vec<Claim> = self.blocks[block].evidence.iter().map(Claim::from).collect();
        let Judgement { decision, alarm, bounds, .. } = judge(rules, claims.iter().copied());
        let (mut penalties, mut benched) = (Vec::new(), Vec::new());
        for Sanction { validator, slash, cause } in sanctions(rules, &claims, bounds, opener) {
            if let Some(side) = slash {
                let percent = match side {
                    Side::TooLow => rules.low_penalty_percent,
                    Side::TooHigh => rules.high_penalty_percent,
                };
                let lost = self.legacy.slash_leaver(validator, block, percent);
                let lost = lost.unwrap_or_else(|| self.roster.slash(validator, percent));
                penalties.push(Penalty { validator, side, lost });
            }
            if !self.legacy.has_left(validator, block) {
                self.roster.bench(validator, cause, self.now_us);
                benched.push(validator);
            }
        }
        self.record(block, decision, penalties, alarm, effects);
        if self.roster.trim_bench() {
            self.raise(AlarmKind::BenchFull, None, effects);
        }
        benched.retain(|&validator| self.roster.get(validator).benched.is_some());
        self.blocks.lapse_seats(&benched);
    }

    fn record(
        &mut self,
        block: &BlockRef,
        decision: Decision,
        penalties: Vec<Penalty>,
        alarm: Option<Alarm>,
        effects: &mut Replayed,
    ) {
        let open = self.blocks.remove(block);
        if decision == Decision::Accept {
            self.learn_trims(&open);
            for seat in self.seating_of(&open).missed_seats(&open) {
                self.roster.note_miss(seat.validator, seat.drawn_us, self.now_us);
            }
        }
        if let Some(alarm) = alarm {
            self.raise(alarm.into(), Some(*block), effects);
        }
        let disputed_us = open.dispute().map(|dispute| dispute.opened_us);
        effects.verdicts.push(Verdict {
            sequence: self.verdict_count,
            shard: block.shard,
            slot: block.slot,
            digest: block.digest,
            decision,
            slashed: penalties.iter().map(|penalty| penalty.validator).collect(),
            penalties: Some(penalties),
            reason: None,
            extension: Default::default(),
            alarm,
            disputed: disputed_us.is_some(),
            logged_us: open.logged_us,
            disputed_us,
            closed_us: self.now_us,
            reports: disputed_us.map_or_else(Vec::new, |_| open.evidence.clone()),
        });
        self.verdict_count += 1;
    }

    fn raise(&mut self, kind: AlarmKind, block: Option<BlockRef>, effects: &mut Replayed) {
        effects.alarms.extend(Arc::make_mut(&mut self.alarms).raise(kind, block, self.now_us));
    }

    fn learn_trims(&mut self, accepted: &OpenBlock) {
        // With more absent, colluders would hold too many seats.
        if accepted.is_well_answered()
            && 6 * self.roster.absent_count() <= usize::from(self.rules.validators)
        {
            let lengths = self.ratios.lengths(&accepted.evidence);
            if let Some(agreed) = block_length(lengths.iter().map(|it| it.1).collect()) {
                let reach = Log2(i32::MAX);
                self.ratios.learn_trims(&self.rules, accepted.measured(), &lengths, agreed, reach);
            }
        }
    }

    fn advance_reference(&mut self, effects: &mut Replayed) {
        if self.ratios.reference().is_none() {
            if self.ratios.try_to_start(&self.rules, self.now_us) {
                self.roster.mark_strangers_absent(self.now_us);
            }
        } else if self.ratios.review_reference(self.now_us, median_trim) {
            self.raise(AlarmKind::ReferenceAdrift, None, effects);
        }
    }

    fn seating(&self) -> Seating<'_> {
        Seating { rules: &self.rules, roster: &self.roster, now_us: self.now_us, pace: self.pace }
    }

    fn seating_of(&self, open: &OpenBlock) -> Seating<'_> {
        Seating { rules: self.rules_of(open), ..self.seating() }
    }

    pub(crate) fn admission(&self, entry: &Entry) -> Admission<'_> {
        self.admission_under(match entry {
            Entry::Report(report) => self.rules_for(&report.message.block),
            _ => &self.rules,
        })
    }

    fn admission_under<'a>(&'a self, rules: &'a Rules) -> Admission<'a> {
        let Self { blocks, roster, offences, outages, now_us, .. } = self;
        Admission { rules, blocks, roster, offences, outages, now_us: *now_us }
    }
}

/// Blocks go first and reports last, so that the order in which a leader packs them matters less.
fn turn_of(entry: &Entry) -> u8 {
    match entry {
        Entry::Block(_) => 0,
        Entry::Pass(_) | Entry::Hello(_) | Entry::Lanes(_) | Entry::Outage(_) => 1,
        Entry::Report(_) => 2,
    }
}
