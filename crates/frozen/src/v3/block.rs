//! A block that has no verdict yet, and the answers that count for it.

use super::sampling::Order;
use crate::ratios::Measured;
use crate::statements::Block;
use lattice_protocol::{BlockRef, Evidence, Finding, Role, Rules, ValidatorId};
use lattice_rules::Log2;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// E5: the positions whose hints are kept. In so many the honest gain a margin of about 25 on a lying third.
pub const FRONT: usize = 96;

/// B1: a validator that finds a valid block no longer than this supports it, even if it cannot vouch.
pub(crate) fn near_limit_us(rules: &Rules) -> u64 {
    (rules.back_limit_us * 7 / 5).min(rules.overrun_us)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenBlock {
    pub block: Block,
    pub reference: BlockRef,
    pub logged_us: u64,
    pub backed_us: Option<u64>,
    /// The log time of its latest answer, or of its logging.
    pub answered_us: u64,
    pub phase: Phase,
    pub backing_margin: u16,
    pub order: Order,
    /// By validator.
    pub answers: Vec<Answer>,
    /// The counted reports, in log order.
    pub evidence: Vec<Evidence>,
    /// Each validator's first hint. It is no answer: lanes read it, and no rule does.
    pub hints: BTreeMap<ValidatorId, u32>,
    pub backed_estimate_us: u64,
    /// All its reports use this one, so that a move of the reference cannot set them apart. `None`
    /// until the network has started.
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
    /// Only an earlier protocol opened disputes without an objection.
    pub opener: Option<ValidatorId>,
    pub opened_us: u64,
    pub deadline_us: u64,
    /// When it first had `q` reports.
    pub quorum_us: Option<u64>,
    /// Since when only stragglers have kept it open.
    pub decided_us: Option<u64>,
}

/// What one validator has said of a block. A later answer replaces one that comes before it here,
/// until there is a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Answer {
    Silent,
    /// A pass by one that ran the block and will not vouch.
    Refuses,
    /// A pass by one that cannot run the block.
    Unable,
    /// A backer's report.
    Vouch,
    /// Any other `valid` within `back_limit`.
    Within,
    /// One above that and within the near limit.
    Near,
    /// Any other report.
    Beyond,
}

impl Answer {
    pub(crate) fn is_report(self) -> bool {
        self >= Self::Vouch
    }

    /// B1
    pub(crate) fn supports(self) -> bool {
        matches!(self, Self::Vouch | Self::Within | Self::Near)
    }

    /// B1. `Near` does both, so honest validators who split around a limit still reach a margin.
    pub(crate) fn opposes(self) -> bool {
        matches!(self, Self::Refuses | Self::Unable | Self::Near | Self::Beyond)
    }
}

impl OpenBlock {
    pub(crate) fn new(block: Block, order: Order, backing_margin: u16, logged_us: u64) -> Self {
        Self {
            block,
            reference: block.reference(),
            logged_us,
            backed_us: None,
            answered_us: logged_us,
            phase: Phase::Backing,
            backing_margin,
            answers: vec![Answer::Silent; order.validators.len()],
            order,
            evidence: Vec::new(),
            hints: BTreeMap::new(),
            backed_estimate_us: 0,
            reference_probe: None,
        }
    }

    pub(crate) fn measured(&self) -> Measured {
        Measured { block: self.reference, reference_probe: self.reference_probe }
    }

    pub(crate) fn dispute(&self) -> Option<&Dispute> {
        match &self.phase {
            Phase::Disputed(dispute) => Some(dispute),
            Phase::Backing | Phase::Checking => None,
        }
    }

    pub(crate) fn answer(&self, validator: ValidatorId) -> Answer {
        self.answers[usize::from(validator)]
    }

    pub(crate) fn count_answers(&self, is_counted: impl Fn(Answer) -> bool) -> usize {
        // A narrow sum takes four times as many answers to an instruction as `count` does.
        self.answers.iter().map(|&answer| u16::from(is_counted(answer))).sum::<u16>().into()
    }

    pub(crate) fn has_reported(&self, validator: ValidatorId) -> bool {
        self.answer(validator).is_report()
    }

    pub(crate) fn report_by(&self, validator: ValidatorId) -> Option<&Evidence> {
        let reports = if self.has_reported(validator) { &self.evidence[..] } else { &[] };
        reports.iter().find(|report| report.validator == validator)
    }

    pub(crate) fn reports_as(&self, role: Role) -> impl Iterator<Item = &Evidence> {
        self.evidence.iter().filter(move |report| report.role == role)
    }

    /// The positions that would accept it if all approved. Liars answer first, so those who have
    /// answered are no sample of the validators, and these are.
    pub(crate) fn sample(&self, rules: &Rules) -> &[ValidatorId] {
        self.order.first(accepting_margin(rules).into())
    }

    pub(crate) fn note(&mut self, validator: ValidatorId, answer: Answer, now_us: u64) {
        (self.answers[usize::from(validator)], self.answered_us) = (answer, now_us);
    }

    pub(crate) fn count(&mut self, rules: &Rules, report: Evidence, now_us: u64) {
        let answer = match report.finding {
            Finding::Valid if report.estimate_us <= rules.back_limit_us => Answer::Within,
            Finding::Valid if report.estimate_us <= near_limit_us(rules) => Answer::Near,
            _ => Answer::Beyond,
        };
        self.note(report.validator, answer, now_us);
        self.evidence.push(report);
    }

    /// B2
    pub(crate) fn back(&mut self, backers: &[ValidatorId], now_us: u64) {
        (self.phase, self.backed_us) = (Phase::Checking, Some(now_us));
        for report in self.evidence.iter_mut().filter(|each| backers.contains(&each.validator)) {
            report.role = Role::Backer;
            self.answers[usize::from(report.validator)] = Answer::Vouch;
            self.backed_estimate_us = self.backed_estimate_us.max(report.estimate_us);
        }
    }

    /// D1
    pub(crate) fn open_dispute(&mut self, rules: &Rules, dispute: Dispute) {
        self.phase = Phase::Disputed(dispute);
        let sample = self.order.first(accepting_margin(rules).into());
        for report in self.evidence.iter_mut().filter(|report| report.role == Role::Checker) {
            if Some(report.validator) != dispute.opener && !sample.contains(&report.validator) {
                report.role = Role::Escalation;
            }
        }
    }
}

/// B5. The sixteenth pays for the orders that lying leaders can try.
pub(crate) fn accepting_margin(rules: &Rules) -> u16 {
    (rules.backers + rules.checkers) * 17 / 16
}
