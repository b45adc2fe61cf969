//! What a validator should execute, and how deep.

use crate::{Ledger, OpenBlock, Phase, lifecycle::ROUTINE_LIMIT_US};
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
    /// The estimate at which execution may stop.
    pub depth_us: u64,
    /// Among duties of one kind, the lower goes first.
    pub rank: u64,
    /// The log time at which the duty ends, if it has not before.
    pub deadline_us: u64,
    pub calibration: Calibration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DutyKind {
    Back,
    Check,
    Dispute,
}

impl Ledger {
    pub fn agenda(&self, me: ValidatorId) -> Agenda {
        let mut duties: Vec<Duty> = self.open_blocks().filter_map(|o| self.duty(o, me)).collect();
        duties.sort_by_key(|duty| (duty.kind, duty.rank));
        let hello_from_us = self.validators()[usize::from(me)].hello_from_us();
        Agenda { duties, hello_due: hello_from_us.is_some_and(|from_us| from_us <= self.now_us) }
    }

    fn duty(&self, open: &OpenBlock, me: ValidatorId) -> Option<Duty> {
        let (rules, routine_end_us) = (&self.rules, open.logged_us + ROUTINE_LIMIT_US);
        let (kind, depth_us, rank, deadline_us) = match open.phase {
            Phase::Backing if open.awaits_backer(me) && !self.is_benched(me) => {
                (DutyKind::Back, rules.back_limit_us, open.logged_us, routine_end_us)
            }
            Phase::Checking if open.awaits_checker(me) => {
                (DutyKind::Check, rules.check_limit_us, open.logged_us, routine_end_us)
            }
            Phase::Disputed(dispute) if !open.has_reported(me) => {
                (DutyKind::Dispute, rules.check_limit_us, dispute.number, dispute.deadline_us)
            }
            _ => return None,
        };
        let OpenBlock { block, reference, .. } = *open;
        let calibration = self.calibration_for(open, me)?;
        Some(Duty { block, reference, kind, depth_us, rank, deadline_us, calibration })
    }
}
