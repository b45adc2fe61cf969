//! What a validator should execute, how deep, and in what order.

use crate::{Ledger, OpenBlock, Phase, demand::Depth};
use lattice_protocol::{Block, BlockRef, ValidatorId};
use lattice_rules::Calibration;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Agenda {
    /// Most urgent first.
    pub duties: Vec<Duty>,
    /// The ledger awaits a hello from this validator.
    pub hello_due: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub block: Block,
    pub reference: BlockRef,
    pub kind: DutyKind,
    pub call: Call,
    /// The estimate at which execution may stop.
    pub depth_us: u64,
    /// A run that is on course to end by this estimate goes on past the depth.
    pub reach_us: u64,
    /// Among duties with the same call, the lower goes first.
    pub rank: u64,
    pub calibration: Calibration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DutyKind {
    Back,
    Check,
    Dispute,
    /// Work for a dispute that has not opened. Its reading is held back until then.
    HeadStart,
}

/// How much the block depends on this validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Call {
    /// It is one of the last few whose reports an ageing dispute lacks.
    Urgent,
    /// It was drawn as a backer or checker.
    Seated,
    /// It is in the dispute's crew.
    Booked,
    /// It joins the dispute when it has nothing else to do.
    Spare,
    /// The dispute has its crew. It joins only with a run that it has begun.
    Unasked,
    /// The block may soon be disputed.
    Early,
}

impl Ledger {
    pub fn agenda(&self, me: ValidatorId) -> Agenda {
        let mut duties: Vec<Duty> = self.open_blocks().filter_map(|o| self.duty(o, me)).collect();
        duties.sort_by_key(|duty| (duty.call, duty.rank));
        let hello_from_us = self.validators()[usize::from(me)].hello_from_us();
        Agenda { duties, hello_due: hello_from_us.is_some_and(|from_us| from_us <= self.now_us) }
    }

    fn duty(&self, open: &OpenBlock, me: ValidatorId) -> Option<Duty> {
        let routine =
            |kind, limit_us| (kind, Call::Seated, Depth::exactly(limit_us), open.logged_us);
        let (kind, call, depth, rank) = match open.phase {
            Phase::Backing if open.awaits_backer(me) && !self.is_benched(me) => {
                routine(DutyKind::Back, self.rules.back_limit_us)
            }
            Phase::Checking if open.awaits_checker(me) => {
                routine(DutyKind::Check, self.rules.check_limit_us)
            }
            Phase::Checking if self.merits_head_start(open) && !open.has_reported(me) => {
                let rank = self.head_start_rank(open, me);
                (DutyKind::HeadStart, Call::Early, self.full_depth(open), rank)
            }
            Phase::Disputed(dispute) if !open.has_reported(me) => {
                let crew = self.workplan.crew(&dispute);
                let (call, rank) = match crew.call(me) {
                    Call::Urgent => (Call::Urgent, crew.rank()),
                    _ if open.awaits_checker(me) => (Call::Seated, open.logged_us),
                    call => (call, crew.rank()),
                };
                (DutyKind::Dispute, call, crew.depth, rank)
            }
            _ => return None,
        };
        let (OpenBlock { block, reference, .. }, Depth { depth_us, reach_us }) = (open, depth);
        Some(Duty {
            block: *block,
            reference: *reference,
            kind,
            call,
            depth_us,
            reach_us,
            rank,
            calibration: self.calibration_for(open, me)?,
        })
    }
}
