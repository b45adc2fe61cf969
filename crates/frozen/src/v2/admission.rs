//! Which entries count, and in what role (A1 to A8).

use super::{
    Answer, Claim, Offence, OffenceKind, OpenBlock, Phase, RATIO_RANGE_PPM, blocks::Blocks,
    offences::Offences, outages::Outages, refutes, roster::Roster,
};
use crate::statements::Block;
use crate::wire::{Entry, Hello, Lanes, Pass};
use lattice_protocol::{Evidence, Finding, Report, Role, Rules, Signed, ValidatorId};

/// Open blocks that a shard may have. The lanes could not clear a longer queue in a block's life.
const OPEN_BLOCKS_MAX: usize = 64;
/// An outage's backlog leaves this many of them to new blocks.
const KEPT_FOR_NEWEST: usize = 16;

/// The change that an entry calls for.
pub(crate) enum Action<'a> {
    Open(&'a Block),
    Count(&'a Signed<Report>, Role),
    Pass(&'a Pass),
    Greet(&'a Hello),
    CountLanes(&'a Lanes),
    NoteOutage(ValidatorId),
    Keep(Box<Offence>),
}

pub(crate) struct Admission<'a> {
    pub rules: &'a Rules,
    pub blocks: &'a Blocks,
    pub roster: &'a Roster,
    pub offences: &'a Offences,
    pub outages: &'a Outages,
    pub now_us: u64,
}

impl Admission<'_> {
    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Option<Action<'a>> {
        if entry.validator().is_some_and(|validator| validator >= self.rules.validators) {
            return None;
        }
        match entry {
            Entry::Block(Signed { message: block, .. }) => (self.blocks.is_free(block)
                && self.has_room_for(block)
                && self.has_credit(block.shard))
            .then_some(Action::Open(block)),
            Entry::Report(report) => self.admit_report(report),
            Entry::Pass(Signed { message: pass, .. }) => {
                let open = self.blocks.find(&pass.block)?;
                let seat = open.backers.iter().find(|seat| seat.validator == pass.validator)?;
                (seat.answer == Answer::Awaited && open.phase == Phase::Backing)
                    .then_some(Action::Pass(pass))
            }
            Entry::Hello(Signed { message: hello, .. }) => {
                let from_us = self.roster.get(hello.validator).hello_from_us()?;
                (hello.probe_ns > 0 && (from_us..=self.now_us).contains(&hello.seen_us))
                    .then_some(Action::Greet(hello))
            }
            Entry::Lanes(Signed { message: lanes, .. }) => {
                let claim = self.roster.get(lanes.validator).lanes;
                (lanes.count != claim.count
                    && (claim.changes_from_us..=self.now_us).contains(&lanes.seen_us))
                .then_some(Action::CountLanes(lanes))
            }
            Entry::Outage(Signed { message: outage, .. }) => self
                .outages
                .admits(outage, self.now_us)
                .then_some(Action::NoteOutage(outage.validator)),
        }
    }

    fn has_room_for(&self, block: &Block) -> bool {
        let open = self.blocks.of_shard(block.shard).count();
        open < OPEN_BLOCKS_MAX - KEPT_FOR_NEWEST
            || (open < OPEN_BLOCKS_MAX && !self.is_backlog(block))
    }

    /// B6. An outage's backlog says nothing about how fast its producer sends.
    fn has_credit(&self, shard: u16) -> bool {
        let is_unbacked = |open: &&OpenBlock| matches!(open.phase, Phase::Queued | Phase::Backing);
        let unbacked = self.blocks.of_shard(shard).filter(is_unbacked);
        self.blocks
            .producer(shard)
            .has_credit(unbacked.filter(|open| !open.is_held_up).count(), self.now_us)
    }

    /// Whether newer slots have overtaken it while its shard catches up.
    pub(crate) fn is_backlog(&self, block: &Block) -> bool {
        !self.blocks.is_among_newest(block) && self.catches_up(block.shard)
    }

    /// Whether the shard's producer may still be sending an outage's backlog.
    pub(crate) fn catches_up(&self, shard: u16) -> bool {
        self.outages.has_just_ended(self.rules) || self.blocks.has_held_up(shard)
    }

    /// A2 and A3
    fn admit_report<'a>(&self, signed: &'a Signed<Report>) -> Option<Action<'a>> {
        let Report { validator, block, reading } = signed.message;
        let open = self.blocks.find(&block)?;
        let (kind, first) = match open.report_by(validator) {
            Some(counted) if counted.reading() == reading => return None,
            Some(counted) => (OffenceKind::DoubleReport, Some(counted.report(block))),
            None if !RATIO_RANGE_PPM.contains(&reading.ratio_ppm) => {
                (OffenceKind::RefusedRatio, None)
            }
            None => return Some(Action::Count(signed, self.role_of(open, signed)?)),
        };
        let offence = Offence { kind, at_us: self.now_us, report: *signed, first };
        self.offences.has_room(validator, kind, self.now_us).then(|| Action::Keep(offence.into()))
    }

    /// A4 and A5
    fn role_of(&self, open: &OpenBlock, signed: &Signed<Report>) -> Option<Role> {
        let (rules, Report { validator, reading, .. }) = (self.rules, signed.message);
        let is_vouch =
            reading.finding == Finding::Valid && reading.estimate_us() <= rules.back_limit_us;
        if is_vouch && open.awaits_backer(validator) {
            return Some(Role::Backer);
        }
        let role = if open.awaits_checker(validator) { Role::Checker } else { Role::Escalation };
        let claim = Claim::from(&Evidence::new(signed, role));
        let counts = if open.dispute().is_some() {
            let backed_us = open.backed_estimate_us().max(rules.floor_us);
            reading.finding != Finding::Unfinished
                || claim.is_objection(rules)
                || refutes(claim.estimate_us, backed_us, rules.slash_factor)
        } else {
            role == Role::Checker && (claim.is_in_time(rules) || claim.is_objection(rules))
        };
        counts.then_some(role)
    }
}
