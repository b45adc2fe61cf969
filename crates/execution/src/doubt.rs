//! What a lane's runs of a block amount to, and whether it has reason to doubt that (K2 of
//! `docs/calibration.md`).

use crate::{execution::Sample, ratio::Ratio};
use lattice_planner::{Anchors, Duty, DutyKind};
use lattice_protocol::{Finding, Rules};
use lattice_rules::Log2;

/// An estimate this far from what was expected is in doubt.
const FAR: Log2 = Log2::of_fraction(13, 10);
/// One this far is in danger.
const GROSS: Log2 = Log2::of_fraction(3, 2);
/// Two measurements this near confirm each other.
const NEAR: Log2 = Log2::of_fraction(6, 5);
/// So many objections spare a sound machine the check of its `invalid`. To catch it out, as many
/// liars must give up stake on the very run in which it first fails.
const CORROBORATORS: usize = 10;
/// For this long a lane holds a risky report in the hope of an anchor.
const ANCHOR_PATIENCE_US: u64 = 8_000_000;

/// How this machine's results have compared with the network's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record {
    Untested,
    /// It has given a block's claimed result, and has never been found wrong.
    Sound,
    /// It was found wrong, and has given a block's claimed result since.
    Mended,
    Unsound,
}

/// What the lane would sign.
pub(crate) struct Claim {
    pub finding: Finding,
    pub time_us: u64,
    pub estimate_us: u64,
}

/// What the lane knows beside its runs of one block.
pub(crate) struct Context<'a> {
    pub rules: &'a Rules,
    pub duty: &'a Duty,
    pub anchors: &'a Anchors,
    pub now_us: u64,
    /// The log time at which this lane got its first duty.
    pub first_duty_us: u64,
    pub record: Record,
    /// Measurements on this machine can agree by chance, and the lane has an attempt to spare.
    pub may_start_again: bool,
}

pub(crate) fn has_near_pair(mut values: Vec<Log2>) -> bool {
    values.sort_unstable();
    values.windows(2).any(|pair| pair[1] - pair[0] <= NEAR)
}

/// Of two, their geometric mean.
fn median_time_us(runs: &[Sample]) -> u64 {
    let mut times: Vec<u128> = runs.iter().map(|run| run.time_us.into()).collect();
    times.sort_unstable();
    (times[(times.len() - 1) / 2] * times[times.len() / 2]).isqrt() as u64
}

impl Context<'_> {
    /// The right result cannot come by chance, so one run that gave it outweighs any that did not.
    pub fn conclude(&self, runs: &[Sample], ratio: Ratio) -> Claim {
        let (rules, duty, latest) = (self.rules, self.duty, runs[runs.len() - 1]);
        let is_valid = runs.iter().any(|run| run.result == Some(duty.block.result));
        let time_us = if is_valid { median_time_us(runs) } else { latest.time_us };
        let estimate_us = ratio.estimate_us(time_us);
        let finding = match latest.result {
            Some(_) if !is_valid => Finding::Invalid,
            _ if estimate_us >= rules.check_limit_us => Finding::Timeout,
            // The ledger would refuse this approval.
            _ if duty.kind == DutyKind::Check && estimate_us > duty.depth_us => Finding::Unfinished,
            _ if is_valid => Finding::Valid,
            _ => Finding::Unfinished,
        };
        Claim { finding, time_us, estimate_us }
    }

    /// Whether a backer would pass on a valid block that its units do not show to be overlong. A
    /// third that passes or stalls needs only a few such passes to get a good block rejected.
    fn is_narrow_pass(&self, claim: &Claim) -> bool {
        let limit_us = self.rules.back_limit_us;
        (self.duty.kind, claim.finding) == (DutyKind::Back, Finding::Valid)
            && claim.estimate_us > limit_us
            && self.predicted_us(self.duty.block.units).is_none_or(|us| us <= limit_us)
    }

    /// Whether it is a backer's clear pass, or a report that R3 can no longer exclude.
    pub fn risks_nothing(&self, claim: &Claim) -> bool {
        let (rules, is_valid) = (self.rules, claim.finding == Finding::Valid);
        match self.duty.kind {
            DutyKind::Back if self.is_narrow_pass(claim) => false,
            DutyKind::Back => !is_valid || claim.estimate_us > rules.back_limit_us,
            _ => {
                let faulty_max = usize::from(rules.validators) - rules.quorum();
                !is_valid && self.duty.peers.open_ended > faulty_max
            }
        }
    }

    pub fn is_borne_out(&self, claim: &Claim) -> bool {
        let peers = self.duty.peers;
        claim.finding == Finding::Invalid
            && self.record == Record::Sound
            && peers.open_ended >= CORROBORATORS.max(peers.approvals)
    }

    pub fn is_contradicted(&self, claim: &Claim) -> bool {
        claim.finding == Finding::Invalid
            && self.duty.peers.approvals > usize::from(self.rules.validators) / 2
    }

    /// Whether to wait, when there is no anchor, for the network to accept a block. A lane that has
    /// just started also waits on an old block, if others are approving it.
    pub fn awaits_anchor(&self, claim: &Claim) -> bool {
        let (peers, logged_us) = (self.duty.peers, self.duty.logged_us);
        let looks_good = peers.approvals > usize::from(self.rules.backers) + peers.open_ended;
        let since_us = if looks_good { logged_us.max(self.first_duty_us) } else { logged_us };
        let is_at_risk = match claim.finding {
            Finding::Valid if self.is_narrow_pass(claim) => false,
            Finding::Valid => self.is_outside_approvals(claim.estimate_us),
            _ => matches!(self.record, Record::Untested | Record::Unsound),
        };
        is_at_risk && self.now_us < since_us + ANCHOR_PATIENCE_US
    }

    /// Whether a short block's estimate is far from two-thirds of its approvals, all on one side.
    fn is_outside_approvals(&self, estimate_us: u64) -> bool {
        let is_outside =
            |[low, high]: [u64; 2]| self.is_far(estimate_us, estimate_us.clamp(low, high));
        estimate_us <= self.rules.refuting_us()
            && self.duty.peers.terciles_us.is_some_and(is_outside)
    }

    pub fn doubts(&self, claim: &Claim, latest: Sample) -> bool {
        let is_far = |expected_us| self.is_far(claim.estimate_us, expected_us);
        match claim.finding {
            Finding::Valid => self.is_narrow_pass(claim) || self.doubts_approval(claim.estimate_us),
            Finding::Invalid => true,
            Finding::Unfinished | Finding::Timeout => {
                self.predicted_us(latest.units_done).is_none_or(is_far)
            }
        }
    }

    /// Where units foretell times, it takes two-thirds of many approvals to raise a doubt, so liars
    /// seldom can, though they answer first. Where they do not, it takes two-thirds to lay one.
    fn doubts_approval(&self, estimate_us: u64) -> bool {
        let is_far = |expected_us| self.is_far(estimate_us, expected_us);
        match (self.predicted_us(self.duty.block.units), self.duty.peers.terciles_us) {
            (Some(predicted_us), _) => {
                is_far(predicted_us)
                    || (!self.duty.peers.are_few && self.is_outside_approvals(estimate_us))
            }
            (None, Some(terciles_us)) if self.duty.kind != DutyKind::Back => {
                terciles_us.into_iter().any(is_far)
            }
            // Before any block is accepted, a check would delay every block and test no ratio.
            (None, _) => !self.anchors.is_empty(),
        }
    }

    /// Whether a short block's approval is dangerously far from all that could be expected.
    pub fn is_grossly_off(&self, claim: &Claim) -> bool {
        let estimate_us = claim.estimate_us;
        let approved_us =
            self.duty.peers.terciles_us.map(|[low, high]| estimate_us.clamp(low, high));
        let expected_us = self.predicted_us(self.duty.block.units).or(approved_us);
        claim.finding == Finding::Valid
            && estimate_us <= self.rules.refuting_us()
            && expected_us
                .is_some_and(|expected_us| self.distance(estimate_us, expected_us) > GROSS)
    }

    /// A long block is run again only if it ought to be short, or its lying backers could double
    /// the cost of every dispute.
    pub fn wants_another_run(&self, claim: &Claim, runs: &[Sample]) -> bool {
        let (latest, earlier) = runs.split_last().expect("a check follows a run");
        match claim.finding {
            Finding::Invalid => earlier.iter().all(|run| run.result != latest.result),
            Finding::Valid if self.is_narrow_pass(claim) => {
                let limit_us = claim.time_us * self.rules.back_limit_us / claim.estimate_us;
                earlier.is_empty() || runs.iter().any(|run| run.time_us <= limit_us)
            }
            Finding::Valid => {
                (claim.estimate_us <= self.rules.refuting_us() || self.expects_a_short_block())
                    && !has_near_pair(runs.iter().map(|run| Log2::of(run.time_us)).collect())
            }
            Finding::Unfinished | Finding::Timeout => {
                earlier.is_empty() && self.expects_a_short_block()
            }
        }
    }

    /// Going by its units, or else by more approvals than its backers and half its checkers.
    fn expects_a_short_block(&self) -> bool {
        let (rules, peers) = (self.rules, self.duty.peers);
        let is_approved = peers.approvals > usize::from(rules.backers + rules.checkers / 2);
        let approved_us = peers.terciles_us.filter(|_| is_approved).map(|[_, high_us]| high_us);
        let expected_us = self.predicted_us(self.duty.block.units).or(approved_us);
        expected_us.is_some_and(|us| us <= rules.refuting_us())
    }

    /// The estimate for this many units, if recent blocks' units have foretold their times.
    fn predicted_us(&self, units: u64) -> Option<u64> {
        self.anchors.estimate_us(self.duty.block.shard, units, self.duty.calibration.reference)
    }

    fn is_far(&self, estimate_us: u64, expected_us: u64) -> bool {
        self.distance(estimate_us, expected_us) > FAR
    }

    /// Below the floor all times count the same.
    fn distance(&self, estimate_us: u64, expected_us: u64) -> Log2 {
        let log = |us: u64| Log2::of(us.max(self.rules.floor_us));
        log(estimate_us).distance(log(expected_us))
    }
}
