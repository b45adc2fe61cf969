//! Which entries count, and in what role (A1 to A6).

use super::{
    Ledger, Offence, OffenceKind, OpenBlock, Phase,
    calibration::RATIO_RANGE_PPM,
    verdict::{is_objection, refutes},
};
use crate::statements::Block;
use crate::wire::{Entry, Hello, Pass};
use lattice_protocol::{BlockRef, Finding, Report, Role, Signed, ValidatorId};

/// Undisputed open blocks that a shard may have while the lanes have room.
const ROUTINE_BLOCKS_MAX: usize = 6;
/// Open blocks that a shard may have, disputed ones included.
const OPEN_BLOCKS_MAX: usize = 24;

/// The change that an entry calls for.
pub(crate) enum Action<'a> {
    Open(&'a Block),
    Count(&'a Signed<Report>, Role),
    Pass(&'a Pass),
    Greet(&'a Hello),
    Keep(Box<Offence>),
}

impl Ledger {
    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Option<Action<'a>> {
        if entry.validator().is_some_and(|validator| validator >= self.rules.validators) {
            return None;
        }
        match entry {
            Entry::Block(Signed { message, .. }) => {
                self.takes_block(message).then_some(Action::Open(message))
            }
            Entry::Report(report) => self.admit_report(report),
            Entry::Pass(Signed { message, .. }) => {
                self.takes_pass(message).then_some(Action::Pass(message))
            }
            Entry::Hello(Signed { message, .. }) => {
                self.takes_hello(message).then_some(Action::Greet(message))
            }
            // Protocol 1 has no other kind.
            _ => None,
        }
    }

    fn find_open(&self, block: &BlockRef) -> Option<&OpenBlock> {
        self.open_block(block.shard, block.slot).filter(|open| open.reference == *block)
    }

    /// A1
    fn takes_block(&self, &Block { shard, slot, .. }: &Block) -> bool {
        let open = self.open.range((shard, 0)..=(shard, u32::MAX));
        let routine = open.clone().filter(|(_, open)| open.dispute().is_none());
        let routine_max = if self.lanes_are_full() { 1 } else { ROUTINE_BLOCKS_MAX };
        self.open_block(shard, slot).is_none()
            && self.shards.get(usize::from(shard)).is_some_and(|shard| shard.is_free(slot))
            && routine.count() < routine_max
            && open.count() < OPEN_BLOCKS_MAX
    }

    fn admit_report<'a>(&self, signed: &'a Signed<Report>) -> Option<Action<'a>> {
        let Report { validator, block, reading } = &signed.message;
        let open = self.find_open(block)?;
        let offence = |kind, first| {
            let offence = Offence { kind, at_us: self.now_us, report: *signed, first };
            let has_room = self.offences.has_room(*validator, kind, self.now_us);
            has_room.then(|| Action::Keep(Box::new(offence)))
        };
        match open.report_by(*validator) {
            // A2
            Some(counted) if counted.reading() == *reading => None,
            Some(counted) => offence(OffenceKind::DoubleReport, Some(counted.report(*block))),
            // A3
            None if !RATIO_RANGE_PPM.contains(&reading.ratio_ppm) => {
                offence(OffenceKind::RefusedRatio, None)
            }
            None => Some(Action::Count(signed, self.role_of(open, &signed.message)?)),
        }
    }

    /// A4 and A5
    fn role_of(&self, open: &OpenBlock, report: &Report) -> Option<Role> {
        let Report { validator, reading, .. } = *report;
        let checks = open.checkers.iter().any(|seat| seat.validator == validator);
        let unfinished = reading.finding == Finding::Unfinished;
        if reading.is_vouch(&self.rules) && open.awaits_backer(validator) {
            let may_back = open.dispute().is_some() || !self.is_benched(validator);
            return may_back.then_some(Role::Backer);
        }
        if open.dispute().is_some() {
            let backed_us = open.backed_estimate_us.max(self.rules.floor_us);
            if unfinished && !refutes(reading.estimate_us(), backed_us, self.rules.slash_factor) {
                return None;
            }
            return Some(if checks { Role::Checker } else { Role::Escalation });
        }
        let is_barred = self.is_benched(validator) && is_objection(reading.finding);
        (checks && !unfinished && !is_barred).then_some(Role::Checker)
    }

    pub(crate) fn is_benched(&self, validator: ValidatorId) -> bool {
        self.validators()[usize::from(validator)].benched.is_some()
    }

    fn takes_pass(&self, pass: &Pass) -> bool {
        let awaits =
            |open: &OpenBlock| open.phase == Phase::Backing && open.awaits_backer(pass.validator);
        self.find_open(&pass.block).is_some_and(awaits)
    }

    /// A6
    fn takes_hello(&self, hello: &Hello) -> bool {
        let from_us = self.validators()[usize::from(hello.validator)].hello_from_us();
        hello.probe_ns != 0
            && from_us.is_some_and(|from_us| (from_us..=self.now_us).contains(&hello.seen_us))
    }
}
