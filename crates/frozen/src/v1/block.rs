//! A block that has no verdict yet: its seats and its counted reports.

use super::sampling::Draw;
use crate::statements::Block;
use lattice_protocol::{BlockRef, Evidence, Role, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenBlock {
    pub block: Block,
    pub reference: BlockRef,
    pub logged_us: u64,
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
    pub backed_estimate_us: u64,
    /// Where this phase's seats come from, once the first are drawn.
    pub draw: Option<Draw>,
    /// The reference at its first draw. All its reports use this one, so that a move of the
    /// reference cannot set them apart.
    pub reference_probe: Option<Log2>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Backing,
    Checking,
    Disputed(Dispute),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    /// Its position among all disputes, from 0.
    pub number: u64,
    pub opened_us: u64,
    /// The end of its window.
    pub deadline_us: u64,
    /// When the missing reports ceased to matter to its parties.
    pub settled_us: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub validator: ValidatorId,
    pub drawn_us: u64,
    /// What a checker's silence weighs against `APPROVAL_WEIGHT`.
    pub silence_weight: u8,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Awaited,
    Passed,
    Reported,
}

impl OpenBlock {
    pub(crate) fn new(block: Block, logged_us: u64) -> Self {
        Self {
            block,
            reference: block.reference(),
            logged_us,
            phase: Phase::Backing,
            backers: Vec::new(),
            checkers: Vec::new(),
            evidence: Vec::new(),
            reporters: Vec::new(),
            backed_estimate_us: 0,
            draw: None,
            reference_probe: None,
        }
    }

    pub(crate) fn dispute(&self) -> Option<&Dispute> {
        match &self.phase {
            Phase::Disputed(dispute) => Some(dispute),
            Phase::Backing | Phase::Checking => None,
        }
    }

    pub(crate) fn report_by(&self, validator: ValidatorId) -> Option<&Evidence> {
        self.reporters.iter().position(|&reporter| reporter == validator).map(|i| &self.evidence[i])
    }

    pub(crate) fn reports_as(&self, role: Role) -> impl Iterator<Item = &Evidence> {
        self.evidence.iter().filter(move |report| report.role == role)
    }

    pub(crate) fn awaits_backer(&self, validator: ValidatorId) -> bool {
        self.backers.iter().any(|seat| seat.awaits(validator))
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

    fn answer(&mut self, validator: ValidatorId, answer: Answer) {
        let seats = self.backers.iter_mut().chain(&mut self.checkers);
        seats.filter(|seat| seat.awaits(validator)).for_each(|seat| seat.answer = answer);
    }
}

impl Seat {
    fn awaits(&self, validator: ValidatorId) -> bool {
        self.validator == validator && self.answer == Answer::Awaited
    }
}
