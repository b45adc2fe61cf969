//! Which entries count, and in what role (A1 to A8).

use crate::{
    Answer, Offence, OffenceKind, OpenBlock, Phase, blocks::Blocks, offences::Offences,
    outages::Outages, roster::Roster, shard::SlotState,
};
use lattice_protocol::{
    Block, BlockRef, Entry, Evidence, Finding, Hello, Lanes, Pass, Report, Role, Rules, Signed,
    ValidatorId,
};
use lattice_rules::{Claim, RATIO_RANGE_PPM, refutes};

/// Open blocks that a shard may have. The lanes could not clear a longer queue in a block's life.
const OPEN_BLOCKS_MAX: usize = 64;
/// An outage's backlog leaves this many of them to new blocks.
const KEPT_FOR_NEWEST: usize = 16;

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
    #[error("backers have refused too many of the shard's blocks lately; try again later")]
    ShardInDebt,
    #[error("the ratio is outside 0.1 to 10")]
    RatioOutOfRange,
    #[error("the validator was not drawn for this block, which is not disputed")]
    NoSeat,
    #[error(
        "the seat lapsed when its holder opened another dispute or was benched; the report counts if this block is disputed"
    )]
    Lapsed,
    #[error("a backer may only report a valid block within back_limit, or pass")]
    NotAVouch,
    #[error("outside a dispute a checker must approve within overrun, or object")]
    NotDisputed,
    #[error("the unfinished report stopped too soon to refute the backers")]
    TooShallow,
    #[error("the entry names a log time that has not come")]
    FromTheFuture,
    #[error("the hello's probe time is zero")]
    ZeroProbe,
}

impl Refusal {
    /// Whether the same entry may count later.
    pub fn is_temporary(self) -> bool {
        use Refusal::*;
        matches!(
            self,
            ShardBusy | ShardInDebt | NoSeat | Lapsed | NotAVouch | NotDisputed | FromTheFuture
        )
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
    CountLanes(&'a Lanes),
    NoteOutage(ValidatorId),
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

pub(crate) struct Admission<'a> {
    pub rules: &'a Rules,
    pub blocks: &'a Blocks,
    pub roster: &'a Roster,
    pub offences: &'a Offences,
    pub outages: &'a Outages,
    pub now_us: u64,
}

impl Admission<'_> {
    pub(crate) fn admit<'a>(&self, entry: &'a Entry) -> Action<'a> {
        if entry.validator().is_some_and(|validator| validator >= self.rules.validators) {
            return Action::Ignore(Refusal::UnknownValidator.into());
        }
        let admitted = match entry {
            Entry::Block(block) => self.admit_block(&block.message),
            Entry::Report(report) => self.admit_report(report),
            Entry::Pass(pass) => self.admit_pass(&pass.message),
            Entry::Hello(hello) => self.admit_hello(&hello.message),
            Entry::Lanes(Signed { message: lanes, .. }) => {
                let claim = self.roster.get(lanes.validator).lanes;
                claim.admit(lanes, self.now_us).map(|()| Action::CountLanes(lanes))
            }
            Entry::Outage(outage) => match self.outages.standing(&outage.message, self.now_us) {
                Standing::Admissible => Ok(Action::NoteOutage(outage.message.validator)),
                standing => Err(standing),
            },
        };
        admitted.unwrap_or_else(Action::Ignore)
    }

    fn find_open(&self, block: &BlockRef) -> Result<&OpenBlock, Standing> {
        let open = self.blocks.get(block.shard, block.slot);
        if let Some(open) = open.filter(|open| open.reference == *block) {
            return Ok(open);
        }
        Err(match self.blocks.slot_state(block.shard, block.slot)? {
            SlotState::Free => Standing::UnknownBlock,
            SlotState::Taken(digest) if digest != block.digest => Refusal::OtherBlock.into(),
            SlotState::Taken(_) | SlotState::Forgotten => Standing::Late,
        })
    }

    /// A1
    fn admit_block<'a>(&self, block: &'a Block) -> Result<Action<'a>, Standing> {
        match self.blocks.slot_state(block.shard, block.slot)? {
            SlotState::Taken(digest) if digest == block.reference().digest => Err(Standing::Repeat),
            SlotState::Taken(_) => Err(Refusal::OtherBlock.into()),
            SlotState::Forgotten => Err(Refusal::SlotTooOld.into()),
            SlotState::Free if !self.has_room_for(block) => Err(Refusal::ShardBusy.into()),
            SlotState::Free if !self.has_credit(block.shard) => Err(Refusal::ShardInDebt.into()),
            SlotState::Free => Ok(Action::Open(block)),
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
        Ok(Action::Count(signed, self.role_of(open, signed)?))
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
    fn role_of(&self, open: &OpenBlock, signed: &Signed<Report>) -> Result<Role, Refusal> {
        let (rules, Report { validator, reading, .. }) = (self.rules, signed.message);
        // A vouch makes its author a backer even if the block was backed without it.
        if reading.is_vouch(rules) && open.awaits_backer(validator) {
            return Ok(Role::Backer);
        }
        let role = if open.awaits_checker(validator) { Role::Checker } else { Role::Escalation };
        let claim = Claim::from(&Evidence::new(signed, role));
        if open.dispute().is_some() {
            let backed_us = open.backed_estimate_us().max(rules.floor_us);
            let is_too_shallow = reading.finding == Finding::Unfinished
                && !claim.is_objection(rules)
                && !refutes(claim.estimate_us, backed_us, rules.slash_factor);
            return if is_too_shallow { Err(Refusal::TooShallow) } else { Ok(role) };
        }
        match role {
            Role::Checker if claim.is_in_time(rules) || claim.is_objection(rules) => Ok(role),
            // Its seat stays silent, which S2 allows for.
            Role::Checker => Err(Refusal::NotDisputed),
            _ if open.awaits_backer(validator) => Err(Refusal::NotAVouch),
            _ if open.has_lapsed(validator) => Err(Refusal::Lapsed),
            _ => Err(Refusal::NoSeat),
        }
    }

    fn admit_pass<'a>(&self, pass: &'a Pass) -> Result<Action<'a>, Standing> {
        let open = self.find_open(&pass.block)?;
        let seat = open.backers.iter().find(|seat| seat.validator == pass.validator);
        match seat.ok_or(Refusal::NoSeat)?.answer {
            Answer::Lapsed => Err(Refusal::Lapsed.into()),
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
        match self.roster.get(hello.validator).hello_from_us() {
            None => Err(Standing::Repeat),
            Some(from_us) if hello.seen_us < from_us => Err(Standing::Late),
            Some(_) => Ok(Action::Greet(hello)),
        }
    }
}
