//! Heights of protocol 1. A node proposes and approves none, but executes those that a quorum
//! approved under an earlier build. The first header of a later protocol takes their ledger over.

use crate::body::Body;
use lattice_ledger::{AlarmRecord, Effects, Ledger};

pub use lattice_ledger_v1::Ledger as LedgerV1;

pub fn apply(parent: &LedgerV1, time_us: u64, body: &Body) -> (LedgerV1, Effects) {
    let mut ledger = parent.clone();
    let lattice_ledger_v1::Effects { counted, opened, verdicts, alarms } =
        ledger.apply(time_us, &body.seed(), &body.entries);
    let alarms = alarms.iter().map(AlarmRecord::from).collect();
    // Standings are for waiting clients, and those of an earlier build are gone.
    (ledger, Effects { counted, opened, verdicts, alarms, ..Effects::default() })
}

pub fn take_over(ledger: &LedgerV1) -> Ledger {
    ledger.into()
}
