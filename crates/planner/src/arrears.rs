//! The late reading by which a validator that keeps missing its samples shows that it works (N9).

use crate::{Duty, DutyKind, Priority};
use lattice_ledger::Ledger;
use lattice_protocol::ValidatorId;

/// No block waits for it, so it has no plan, and it comes last among duties of its priority.
pub(crate) fn duty(ledger: &Ledger, me: ValidatorId) -> Option<Duty> {
    let (owed, depth_us) = (ledger.arrears(me)?, ledger.rules().check_depth_us());
    Some(Duty {
        block: owed.block,
        reference: owed.reference,
        kind: DutyKind::Check,
        priority: if owed.is_urgent() { Priority::Urgent } else { Priority::Spare },
        depth_us,
        reach_us: depth_us,
        rank: u64::MAX,
        calibration: ledger.calibration(me)?,
        logged_us: owed.since_us,
        class: None,
        band: None,
        may_pass: false,
        logged: None,
    })
}
