//! The reading by which a validator that keeps missing its samples shows that it works (N9).

use crate::{
    duty::Duty,
    task::{DutyKind, Priority},
};
use lattice_ledger::Ledger;
use lattice_protocol::ValidatorId;

/// The duty outlasts the block's verdict, and so its plan.
pub(crate) fn add_duty(duties: &mut Vec<Duty>, ledger: &Ledger, me: ValidatorId) {
    let Some(owed) = ledger.arrears(me) else { return };
    let open = ledger.open_block(owed.block.shard, owed.block.slot);
    if open.is_some_and(|open| open.has_answered(me)) {
        return;
    }
    let priority = if owed.is_urgent { Priority::Urgent } else { Priority::Spare };
    if let Some(planned) = duties.iter_mut().find(|duty| duty.reference == owed.reference) {
        (planned.priority, planned.is_owed) = (planned.priority.min(priority), true);
        return;
    }
    let depth_us = ledger.rulebook().at(owed.logged_us).check_depth_us();
    let calibration = open.map_or(ledger.calibration(me), |open| ledger.calibration_for(open, me));
    duties.extend(calibration.map(|calibration| Duty {
        block: owed.block,
        reference: owed.reference,
        kind: DutyKind::Check,
        priority,
        depth_us,
        reach_us: depth_us,
        rank: u64::MAX,
        calibration,
        logged_us: owed.logged_us,
        class: None,
        band: None,
        may_pass: false,
        early_depth_us: None,
        is_owed: true,
        logged: None,
    }));
}
