//! A block that has no verdict yet: its seats and its counted reports.

use super::{BLOCK_LIFE_US, sampling::Draw};
use crate::ratios::Measured;
use crate::statements::Block;
use lattice_protocol::{BlockRef, Evidence, Role, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenBlock {
    pub block: Block,
    pub reference: BlockRef,
    pub logged_us: u64,
    /// The step of the height that logged it, all of which it may have spent waiting for a leader.
    pub(crate) unlogged_us: u64,
    /// The log time by which it gets its verdict.
    pub expires_us: u64,
    /// It is part of an outage's backlog: it waits as long as it takes, and its life begins when it starts.
    pub is_held_up: bool,
    pub phase: Phase,
    /// Everyone drawn to back it, in the order drawn.
    pub backers: Vec<Seat>,
    /// Everyone drawn to check it, in the order drawn.
    pub checkers: Vec<Seat>,
    /// The counted reports, in log order.
    pub evidence: Vec<Evidence>,
    /// The authors of `evidence`, packed so that looking one up is quick.
    reporters: Vec<ValidatorId>,
    /// Kept, since every report in a dispute is held against it.
    backed_estimate_us: u64,
    /// It started during a flood, so its vouches need a margin even if no one passes.
    pub needs_margin: bool,
    /// Where this phase's seats come from, once the first are drawn.
    pub(crate) draw: Option<Draw>,
    /// The reference at its first draw. All its reports use this one, so that a move of the
    /// reference cannot set them apart.
    pub reference_probe: Option<Log2>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It waits for the lanes to have room.
    Queued,
    Backing,
    Checking,
    Disputed(Dispute),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// Its position among all disputes, from 0.
    pub number: u64,
    /// The checker whose objection opened it. `None` if no one was left to draw.
    pub opener: Option<ValidatorId>,
    pub opened_us: u64,
    /// The end of its window.
    pub deadline_us: u64,
    /// When the missing reports ceased to matter to its parties.
    pub decided_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub validator: ValidatorId,
    pub drawn_us: u64,
    /// When its answer was forecast, at the draw.
    pub due_us: u64,
    /// What a checker's silence weighs against [`lattice_rules::sampling::APPROVAL_WEIGHT`].
    pub silence_weight: u8,
    /// The same in the walk that skips suspects. `None` if its holder is one.
    pub unsuspected_weight: Option<u8>,
    /// Its holder was absent at the draw.
    pub was_absent: bool,
    /// Its holder was absent or a suspect at the draw, even if not yet for long enough to be skipped.
    pub was_doubted: bool,
    /// Its silence has been held against its holder.
    pub is_late: bool,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Awaited,
    Passed,
    Reported,
    /// Its holder has opened a dispute or been benched, and no longer has it.
    Lapsed,
}

impl OpenBlock {
    pub(crate) fn measured(&self) -> Measured {
        Measured { block: self.reference, reference_probe: self.reference_probe }
    }

    /// The log time since the validator was first drawn for this block, if it was.
    pub(crate) fn since_draw_us(&self, validator: ValidatorId, now_us: u64) -> Option<u64> {
        let mut seats = self.backers.iter().chain(&self.checkers);
        seats.find(|seat| seat.validator == validator).map(|seat| now_us - seat.drawn_us)
    }

    pub(crate) fn new(block: Block, logged_us: u64) -> Self {
        Self {
            block,
            reference: block.reference(),
            logged_us,
            unlogged_us: 0,
            expires_us: logged_us + BLOCK_LIFE_US,
            is_held_up: false,
            phase: Phase::Queued,
            backers: Vec::new(),
            checkers: Vec::new(),
            evidence: Vec::new(),
            reporters: Vec::new(),
            backed_estimate_us: 0,
            needs_margin: false,
            draw: None,
            reference_probe: None,
        }
    }

    pub(crate) fn dispute(&self) -> Option<&Dispute> {
        match &self.phase {
            Phase::Disputed(dispute) => Some(dispute),
            Phase::Queued | Phase::Backing | Phase::Checking => None,
        }
    }

    /// When it left the queue.
    pub(crate) fn started_us(&self) -> Option<u64> {
        self.backers.first().map(|seat| seat.drawn_us)
    }

    /// Whether five in six of its checkers have reported, or everyone was asked. Otherwise liars,
    /// who answer first, could be most of those who have.
    pub(crate) fn is_well_answered(&self) -> bool {
        let is_long_gone = |seat: &Seat| seat.was_absent && seat.unsuspected_weight.is_none();
        let seats = self.checkers.iter().filter(|seat| !is_long_gone(seat));
        let unanswered = seats.clone().filter(|seat| seat.answer != Answer::Reported);
        self.dispute().is_some() || 6 * unanswered.count() <= seats.count()
    }

    pub(crate) fn has_reported(&self, validator: ValidatorId) -> bool {
        self.reporters.contains(&validator)
    }

    pub(crate) fn report_by(&self, validator: ValidatorId) -> Option<&Evidence> {
        self.reporters.iter().position(|&reporter| reporter == validator).map(|i| &self.evidence[i])
    }

    pub(crate) fn reports_as(&self, role: Role) -> impl Iterator<Item = &Evidence> {
        self.evidence.iter().filter(move |report| report.role == role)
    }

    /// The highest estimate that a backer vouched for, or 0 before any has.
    pub(crate) fn backed_estimate_us(&self) -> u64 {
        self.backed_estimate_us
    }

    pub(crate) fn awaits_backer(&self, validator: ValidatorId) -> bool {
        self.backers.iter().any(|seat| seat.awaits(validator))
    }

    pub(crate) fn awaits_checker(&self, validator: ValidatorId) -> bool {
        self.checkers.iter().any(|seat| seat.awaits(validator))
    }

    pub(crate) fn count(&mut self, report: Evidence) {
        self.answer(report.validator, Answer::Reported);
        if report.role == Role::Backer {
            self.backed_estimate_us = self.backed_estimate_us.max(report.estimate_us);
        }
        self.reporters.push(report.validator);
        self.evidence.push(report);
    }

    pub(crate) fn pass(&mut self, validator: ValidatorId) {
        self.answer(validator, Answer::Passed);
    }

    pub(crate) fn lapse(&mut self, validator: ValidatorId) {
        self.answer(validator, Answer::Lapsed);
    }

    fn answer(&mut self, validator: ValidatorId, answer: Answer) {
        let seats = self.backers.iter_mut().chain(&mut self.checkers);
        seats.filter(|seat| seat.awaits(validator)).for_each(|seat| seat.answer = answer);
    }
}

impl Seat {
    /// Whether draws are sized in the hope of its answer. No margin depends on this.
    pub(crate) fn is_expected(&self) -> bool {
        self.answer == Answer::Awaited && !self.was_doubted
    }

    fn awaits(&self, validator: ValidatorId) -> bool {
        self.validator == validator && self.answer == Answer::Awaited
    }
}
