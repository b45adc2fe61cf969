//! Which entries count, and in what role (E1 to E6).

use super::{
    Answer, OpenBlock, Phase,
    block::FRONT,
    blocks::Blocks,
    margins,
    roster::Roster,
    wire::{Entry, Pass, PassCause},
};
use crate::statements::Block;
use crate::{
    calibration::RATIO_RANGE_PPM,
    offences::{Offence, OffenceKind, Offences},
    verdict::{Claim, refutes},
    wire::{Hello, Lanes},
};
use lattice_protocol::{BlockRef, Evidence, Finding, Report, Role, Rules, Signed, ValidatorId};

/// The change that an entry calls for.
pub(crate) enum Action<'a> {
    Open(&'a Block),
    Count(&'a Signed<Report>, Role),
    /// A pass, or an objection that stands for one.
    Pass(ValidatorId, BlockRef, Answer),
    Hint(ValidatorId, BlockRef, u32),
    Greet(&'a Hello),
    CountLanes(&'a Lanes),
    Keep(Box<Offence>),
}

pub(crate) struct Admission<'a> {
    pub rules: &'a Rules,
    pub blocks: &'a Blocks,
    pub roster: &'a Roster,
    pub offences: &'a Offences,
    pub now_us: u64,
}

impl Admission<'_> {
    /// The quorum that logged it has checked its signature, so its validator or shard exists.
    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Option<Action<'a>> {
        match entry {
            Entry::Block(Signed { message: block, .. }) => {
                let is_free = self.blocks.get(block.shard, block.slot).is_none()
                    && self.blocks.shards[usize::from(block.shard)].is_free(block.slot);
                let has_place = self.blocks.free_places(block.shard, self.now_us) > 0;
                (is_free && has_place).then_some(Action::Open(block))
            }
            Entry::Report(report) => self.admit_report(report),
            Entry::Pass(pass) => self.admit_pass(&pass.message),
            Entry::Hello(Signed { message: hello, .. }) => {
                let is_news = hello.probe_ns > 0
                    && hello.seen_us <= self.now_us
                    && !self.roster.get(hello.validator).is_heard_lately(hello.seen_us);
                is_news.then_some(Action::Greet(hello))
            }
            Entry::Lanes(Signed { message: lanes, .. }) => {
                let claim = self.roster.get(lanes.validator).lanes;
                let is_news = lanes.count != claim.count
                    && (claim.changes_from_us..=self.now_us).contains(&lanes.seen_us);
                is_news.then_some(Action::CountLanes(lanes))
            }
        }
    }

    fn find_open(&self, block: &BlockRef) -> Option<&OpenBlock> {
        self.blocks.get(block.shard, block.slot).filter(|open| open.reference == *block)
    }

    fn admit_report<'a>(&self, signed: &'a Signed<Report>) -> Option<Action<'a>> {
        let Report { validator, block, reading } = &signed.message;
        let open = self.find_open(block)?;
        let offence = |kind, first| {
            let offence = Offence { kind, at_us: self.now_us, report: *signed, first };
            let has_room = self.offences.has_room(*validator, kind, self.now_us);
            has_room.then(|| Action::Keep(Box::new(offence)))
        };
        // E2
        if let Some(counted) = open.report_by(*validator) {
            let first = (counted.reading() != *reading).then(|| counted.report(*block))?;
            return offence(OffenceKind::DoubleReport, Some(first));
        }
        // E3
        if !RATIO_RANGE_PPM.contains(&reading.ratio_ppm) {
            return offence(OffenceKind::RefusedRatio, None);
        }
        self.admit_reading(open, signed)
    }

    /// E4 and D1. Backers get their role at the backing.
    fn admit_reading<'a>(
        &self,
        open: &OpenBlock,
        signed: &'a Signed<Report>,
    ) -> Option<Action<'a>> {
        let (rules, Report { validator, block, reading }) = (self.rules, signed.message);
        let is_witness = open.dispute().is_some() && !open.sample(rules).contains(&validator);
        let role = if is_witness { Role::Escalation } else { Role::Checker };
        let claim = Claim::from(&Evidence::new(signed, role));
        let may_open = || {
            self.blocks.may_open(self.roster, validator)
                || margins::is_opposed(rules, open)
                || margins::is_opposed_by_the_living(rules, self.roster, open, self.now_us)
        };
        let counts = match open.phase {
            Phase::Disputed(_) => {
                let backed_us = open.backed_estimate_us.max(rules.floor_us);
                reading.finding != Finding::Unfinished
                    || claim.is_objection(rules)
                    || refutes(claim.estimate_us, backed_us, rules.slash_factor)
            }
            _ if claim.is_in_time(rules) => true,
            _ if !claim.is_objection(rules) => false,
            Phase::Checking if may_open() => true,
            _ => {
                let is_first = open.answer(validator) == Answer::Silent;
                return is_first.then_some(Action::Pass(validator, block, Answer::Refuses));
            }
        };
        counts.then_some(Action::Count(signed, role))
    }

    /// E5
    fn admit_pass(&self, &Pass { validator, block, cause }: &Pass) -> Option<Action<'static>> {
        let open = self.find_open(&block)?;
        let answer = match cause {
            PassCause::Refused => Answer::Refuses,
            PassCause::Unavailable => Answer::Unable,
            PassCause::Unsure { estimate_us } => {
                let is_news = open.order.first(FRONT).contains(&validator)
                    && !open.hints.contains_key(&validator)
                    && !open.has_reported(validator);
                return is_news.then_some(Action::Hint(validator, block, estimate_us));
            }
        };
        let is_news = open.answer(validator) < answer
            && (answer == Answer::Unable || open.phase == Phase::Backing);
        is_news.then_some(Action::Pass(validator, block, answer))
    }
}
