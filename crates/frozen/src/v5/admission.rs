//! Which entries count, and in what role (E1 to E6, N5).

use super::{Class, OpenBlock, Vote, blocks::Blocks, governance::Governance, roster::Roster};
use crate::statements::{Block, Entry, Lanes, Pass, PassCause};
use crate::{
    calibration::RATIO_RANGE_PPM,
    offences::{Offence, OffenceKind, Offences},
    verdict::{Claim, refutes},
};
use lattice_protocol::{
    BlockReading, BlockRef, Evidence, Finding, Hello, Report, Role, Rules, Seats, Signed,
    ValidatorId,
};

/// The change that an entry calls for.
pub(crate) enum Action<'a> {
    Open(&'a Block),
    Count(&'a Signed<Report>, Role),
    /// A plain objection to a block that has no class yet.
    Hold(&'a Signed<Report>),
    Read(&'a BlockReading),
    /// N9: a reading that its author owes, and that is too late or too far off to be a vote.
    ReadLate(&'a BlockReading),
    Pass(&'a Pass),
    Greet(&'a Hello),
    CountLanes(&'a Lanes),
    Keep(Box<Offence>),
}

pub struct Admission<'a> {
    pub rules: &'a Rules,
    pub seats: &'a Seats,
    pub blocks: &'a Blocks,
    pub roster: &'a Roster,
    pub offences: &'a Offences,
    pub governance: &'a Governance,
    pub now_us: u64,
}

impl Admission<'_> {
    /// `None` if the entry changes nothing.
    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Option<Action<'a>> {
        if entry.validator().is_some_and(|validator| !self.seats.contains(validator)) {
            return None;
        }
        match entry {
            Entry::Block(block) => self.admit_block(&block.message),
            Entry::Report(report) => self.admit_report(report),
            Entry::Reading(reading) => self.admit_reading(&reading.message),
            Entry::Pass(pass) => self.admit_pass(&pass.message),
            Entry::Hello(hello) => self.admit_hello(&hello.message),
            Entry::Lanes(Signed { message: lanes, .. }) => {
                let claim = self.roster.get(lanes.validator).lanes;
                let is_timely = (claim.changes_from_us..=self.now_us).contains(&lanes.seen_us);
                (is_timely && lanes.count.get() as u64 != claim.count)
                    .then_some(Action::CountLanes(lanes))
            }
        }
    }

    fn find_open(&self, block: &BlockRef, by: ValidatorId) -> Option<&OpenBlock> {
        let open = self.blocks.get(block.shard, block.slot);
        open.filter(|open| open.reference == *block && open.has_say(by))
    }

    /// E1
    fn admit_block<'a>(&self, block: &'a Block) -> Option<Action<'a>> {
        (self.blocks.is_free(block.shard, block.slot)
            && !self.blocks.retired.contains(&block.shard)
            && self.blocks.has_free_place(block.shard, self.now_us))
        .then_some(Action::Open(block))
    }

    fn admit_report<'a>(&self, signed: &'a Signed<Report>) -> Option<Action<'a>> {
        let Report { validator, block, reading } = &signed.message;
        let open = self.find_open(block, *validator)?;
        // E2
        if let Some(counted) = open.report_by(*validator) {
            let first = counted.report(*block);
            let are_plain = !reading.is_guarded() && !first.message.reading.is_guarded();
            (first.message != signed.message && are_plain).then_some(())?;
            return self.admit_offence(OffenceKind::DoubleReport, signed, Some(first));
        }
        if reading.is_guarded() {
            // N5
            open.band.filter(|band| band.holds(self.rules, *reading))?;
        } else if !RATIO_RANGE_PPM.contains(&reading.ratio_ppm) {
            // E3
            return self.admit_offence(OffenceKind::RefusedRatio, signed, None);
        }
        // G12
        let is_leaving = || self.governance.motion_vacating(*validator).is_some();
        if open.held.contains_key(validator) || (!reading.is_guarded() && is_leaving()) {
            return None;
        }
        self.cast(open, signed)
    }

    /// E4
    fn cast<'a>(&self, open: &OpenBlock, signed: &'a Signed<Report>) -> Option<Action<'a>> {
        let (rules, Report { validator, reading, .. }) = (self.rules, signed.message);
        let role = open.role_of(rules, validator);
        let claim = Claim::from(&Evidence::new(signed, role));
        if open.dispute().is_some() {
            let backed_us = || open.backed_estimate_us().max(rules.floor_us);
            let is_too_shallow = reading.finding == Finding::Unfinished
                && !reading.is_guarded()
                && !claim.is_objection(rules)
                && !refutes(claim.estimate_us, backed_us(), rules.slash_factor);
            return (!is_too_shallow).then_some(Action::Count(signed, role));
        }
        match open.class {
            _ if claim.is_in_time(rules) => Some(Action::Count(signed, role)),
            _ if !claim.is_objection(rules) => None,
            Some(Class::Bad) => Some(Action::Count(signed, role)),
            _ => Some(Action::Hold(signed)),
        }
    }

    fn admit_offence(
        &self,
        kind: OffenceKind,
        report: &Signed<Report>,
        first: Option<Signed<Report>>,
    ) -> Option<Action<'static>> {
        let has_room = self.offences.has_room(report.message.validator, kind, self.now_us);
        let offence = Offence { kind, at_us: self.now_us, report: *report, first };
        has_room.then(|| Action::Keep(offence.into()))
    }

    /// N1
    fn admit_reading<'a>(&self, read: &'a BlockReading) -> Option<Action<'a>> {
        let may_vote = RATIO_RANGE_PPM.contains(&read.reading.ratio_ppm);
        if self.roster.arrears.get(&read.validator).is_some_and(|it| it.reference == read.block)
            && (!may_vote || self.blocks.get(read.block.shard, read.block.slot).is_none())
        {
            return Some(Action::ReadLate(read));
        }
        let open = self.find_open(&read.block, read.validator)?;
        let is_first = !open.readings.contains_key(&read.validator);
        (is_first && !open.is_done_with(read.validator) && may_vote).then_some(Action::Read(read))
    }

    /// E5
    fn admit_pass<'a>(&self, pass: &'a Pass) -> Option<Action<'a>> {
        let open = self.find_open(&pass.block, pass.validator)?;
        let (vote, present) = (Vote::from(pass.cause), open.vote(pass.validator));
        let is_of_use = pass.cause == PassCause::Unavailable || open.class.is_none();
        (present < vote && is_of_use && !open.is_done_with(pass.validator))
            .then_some(Action::Pass(pass))
    }

    /// E6
    fn admit_hello<'a>(&self, hello: &'a Hello) -> Option<Action<'a>> {
        let author = self.roster.get(hello.validator);
        let is_news = || {
            !author.is_heard_lately(hello.seen_us)
                || self.governance.roll_call.awaits(author, hello.seen_us)
        };
        (hello.probe_ns != 0 && hello.seen_us <= self.now_us && is_news())
            .then_some(Action::Greet(hello))
    }
}
