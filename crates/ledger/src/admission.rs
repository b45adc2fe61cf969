//! Which entries count, and in what role (A1 to A6).

use crate::{Answer, Ledger, Offence, OffenceKind, OpenBlock, Phase, shard::SlotState};
use lattice_protocol::{
    Block, BlockRef, Entry, Finding, Hello, Pass, Report, Role, Signed, ValidatorId,
};
use lattice_rules::{RATIO_RANGE_PPM, refutes};

/// Undisputed open blocks that a shard may have while the lanes have room.
pub const ROUTINE_BLOCKS_MAX: usize = 6;
/// Open blocks that a shard may have, disputed ones included.
const OPEN_BLOCKS_MAX: usize = 24;

/// What the ledger makes of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It would count, or in [`crate::Effects`], it did.
    Admissible,
    /// The same statement is in already.
    Repeat,
    /// Another version by this validator is counted.
    Conflicting,
    /// Its block has a verdict, or the pass or hello is no longer of use.
    Late,
    /// Its block has not been logged.
    UnknownBlock,
    Refused(Refusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the network has no such shard")]
    UnknownShard,
    #[error("the network has no such validator")]
    UnknownValidator,
    #[error("this shard and slot hold another block")]
    OtherBlock,
    #[error("the slot is older than all that the ledger remembers for this shard")]
    SlotTooOld,
    #[error("the shard has too many open blocks; try again when one has its verdict")]
    ShardBusy,
    #[error("the ratio is outside 0.1 to 10")]
    RatioOutOfRange,
    #[error("the validator was not drawn for this block, which is not disputed")]
    NoSeat,
    #[error("a benched validator cannot back a block or start a dispute")]
    Benched,
    #[error("a backer may only report a valid block within back_limit, or pass")]
    NotAVouch,
    #[error("an unfinished report counts only in a dispute")]
    NotDisputed,
    #[error("the unfinished report stopped too soon to refute the backers")]
    TooShallow,
    #[error("the hello names a log time that has not come")]
    FromTheFuture,
    #[error("the hello's probe time is zero")]
    ZeroProbe,
}

impl Refusal {
    /// Whether the same entry may count later.
    pub fn is_temporary(self) -> bool {
        use Refusal::*;
        matches!(self, ShardBusy | NoSeat | Benched | NotAVouch | NotDisputed | FromTheFuture)
    }
}

impl From<Refusal> for Standing {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// The change that an entry calls for.
pub(crate) enum Action<'a> {
    Open(&'a Block),
    Count(&'a Signed<Report>, Role),
    Pass(&'a Pass),
    Greet(&'a Hello),
    Keep(Box<Offence>),
    Ignore(Standing),
}

impl Action<'_> {
    pub(crate) fn standing(&self) -> Standing {
        match self {
            Self::Ignore(standing) => *standing,
            Self::Keep(offence) => offence.kind.standing(),
            _ => Standing::Admissible,
        }
    }
}

impl Ledger {
    /// What [`Ledger::apply`] would make of this entry now.
    pub fn standing(&self, entry: &Entry) -> Standing {
        self.admit(entry).standing()
    }

    /// Whether logging this entry would change anything: it counts, or is new evidence.
    pub fn wants(&self, entry: &Entry) -> bool {
        !matches!(self.admit(entry), Action::Ignore(_))
    }

    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Action<'a> {
        if entry.validator().is_some_and(|validator| validator >= self.rules.validators) {
            return Action::Ignore(Refusal::UnknownValidator.into());
        }
        let admitted = match entry {
            Entry::Block(block) => self.admit_block(&block.message),
            Entry::Report(report) => self.admit_report(report),
            Entry::Pass(pass) => self.admit_pass(&pass.message),
            Entry::Hello(hello) => self.admit_hello(&hello.message),
        };
        admitted.unwrap_or_else(Action::Ignore)
    }

    fn slot_state(&self, shard: u16, slot: u32) -> Result<SlotState, Refusal> {
        if let Some(open) = self.open_block(shard, slot) {
            return Ok(SlotState::Taken(open.reference.digest));
        }
        Ok(self.shards.get(usize::from(shard)).ok_or(Refusal::UnknownShard)?.state(slot))
    }

    fn find_open(&self, block: &BlockRef) -> Result<&OpenBlock, Standing> {
        let open = self.open_block(block.shard, block.slot);
        if let Some(open) = open.filter(|open| open.reference == *block) {
            return Ok(open);
        }
        Err(match self.slot_state(block.shard, block.slot)? {
            SlotState::Free => Standing::UnknownBlock,
            SlotState::Taken(digest) if digest != block.digest => Refusal::OtherBlock.into(),
            SlotState::Taken(_) | SlotState::Forgotten => Standing::Late,
        })
    }

    /// A1
    fn admit_block<'a>(&self, block: &'a Block) -> Result<Action<'a>, Standing> {
        match self.slot_state(block.shard, block.slot)? {
            SlotState::Taken(digest) if digest == block.reference().digest => Err(Standing::Repeat),
            SlotState::Taken(_) => Err(Refusal::OtherBlock.into()),
            SlotState::Forgotten => Err(Refusal::SlotTooOld.into()),
            SlotState::Free => {
                let open = self.open.range((block.shard, 0)..=(block.shard, u32::MAX));
                let routine = open.clone().filter(|(_, open)| open.dispute().is_none());
                let routine_max = if self.lanes_are_full() { 1 } else { ROUTINE_BLOCKS_MAX };
                if routine.count() >= routine_max || open.count() >= OPEN_BLOCKS_MAX {
                    return Err(Refusal::ShardBusy.into());
                }
                Ok(Action::Open(block))
            }
        }
    }

    fn admit_report<'a>(&self, signed: &'a Signed<Report>) -> Result<Action<'a>, Standing> {
        let Report { validator, block, reading } = &signed.message;
        let open = self.find_open(block)?;
        // A2
        if let Some(counted) = open.report_by(*validator) {
            if counted.reading() == *reading {
                return Err(Standing::Repeat);
            }
            let first = Some(counted.report(*block));
            return self.admit_offence(OffenceKind::DoubleReport, signed, first);
        }
        // A3
        if !RATIO_RANGE_PPM.contains(&reading.ratio_ppm) {
            return self.admit_offence(OffenceKind::RefusedRatio, signed, None);
        }
        Ok(Action::Count(signed, self.role_of(open, &signed.message)?))
    }

    fn admit_offence(
        &self,
        kind: OffenceKind,
        report: &Signed<Report>,
        first: Option<Signed<Report>>,
    ) -> Result<Action<'static>, Standing> {
        if !self.offences.has_room(report.message.validator, kind, self.now_us) {
            return Err(kind.standing());
        }
        Ok(Action::Keep(Box::new(Offence { kind, at_us: self.now_us, report: *report, first })))
    }

    /// A4 and A5
    fn role_of(&self, open: &OpenBlock, report: &Report) -> Result<Role, Refusal> {
        let Report { validator, reading, .. } = *report;
        let checks = open.checkers.iter().any(|seat| seat.validator == validator);
        let unfinished = reading.finding == Finding::Unfinished;
        // A vouch makes its author a backer even if the block was backed without it.
        if reading.is_vouch(&self.rules) && open.awaits_backer(validator) {
            let may_back = open.dispute().is_some() || !self.is_benched(validator);
            return may_back.then_some(Role::Backer).ok_or(Refusal::Benched);
        }
        if open.dispute().is_some() {
            let backed_us = open.backed_estimate_us().max(self.rules.floor_us);
            if unfinished && !refutes(reading.estimate_us(), backed_us, self.rules.slash_factor) {
                return Err(Refusal::TooShallow);
            }
            return Ok(if checks { Role::Checker } else { Role::Escalation });
        }
        if !checks && !open.awaits_backer(validator) {
            return Err(Refusal::NoSeat);
        }
        if unfinished {
            return Err(Refusal::NotDisputed);
        }
        // P3 forbids accepting a block over a counted objection, so one that may not start a
        // dispute must not count either. Its seat stays silent, which S2 allows for.
        if self.is_benched(validator) && (!checks || reading.finding.is_objection()) {
            return Err(Refusal::Benched);
        }
        checks.then_some(Role::Checker).ok_or(Refusal::NotAVouch)
    }

    pub(crate) fn is_benched(&self, validator: ValidatorId) -> bool {
        self.validators()[usize::from(validator)].benched.is_some()
    }

    fn admit_pass<'a>(&self, pass: &'a Pass) -> Result<Action<'a>, Standing> {
        let open = self.find_open(&pass.block)?;
        let seat = open.backers.iter().find(|seat| seat.validator == pass.validator);
        match seat.ok_or(Refusal::NoSeat)?.answer {
            Answer::Passed => Err(Standing::Repeat),
            Answer::Awaited if open.phase == Phase::Backing => Ok(Action::Pass(pass)),
            Answer::Awaited | Answer::Reported => Err(Standing::Late),
        }
    }

    /// A6
    fn admit_hello<'a>(&self, hello: &'a Hello) -> Result<Action<'a>, Standing> {
        if hello.probe_ns == 0 {
            return Err(Refusal::ZeroProbe.into());
        }
        if hello.seen_us > self.now_us {
            return Err(Refusal::FromTheFuture.into());
        }
        match self.validators()[usize::from(hello.validator)].hello_from_us() {
            None => Err(Standing::Repeat),
            Some(from_us) if hello.seen_us < from_us => Err(Standing::Late),
            Some(_) => Ok(Action::Greet(hello)),
        }
    }
}
