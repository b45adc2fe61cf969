//! Heights of protocol 1. A node proposes and approves none, but executes those that a quorum
//! approved under an earlier build. The first header of a later protocol takes their ledger over.

use crate::body::Body;
use lattice_ledger::{AlarmRecord, Effects, Ledger};

pub use lattice_ledger_v1::Ledger as LedgerV1;

pub fn apply(parent: &LedgerV1, time_us: u64, body: &Body) -> (LedgerV1, Effects) {
    let mut ledger = parent.clone();
    let lattice_ledger_v1::Effects { counted, opened, verdicts, alarms } =
        ledger.apply(time_us, &body.seed(), &body.entries);
    let alarms: Vec<AlarmRecord> = recode(&alarms);
    // Standings are for waiting clients, and those of an earlier build are gone.
    (ledger, Effects { counted, opened, verdicts, alarms, ..Effects::default() })
}

pub fn take_over(ledger: &LedgerV1) -> Ledger {
    let LedgerV1 { rules, now_us, verdict_count, dispute_count, shards, open, .. } = ledger;
    let probes =
        (0u16..).zip(&ledger.ratios.profiles).filter_map(|(id, p)| Some((id, (*p)?.probe)));
    let ratios = (&ledger.ratios, probes.collect::<Vec<_>>(), None::<i32>);
    let rest = (&ledger.roster, ratios, &ledger.offences, &ledger.alarms);
    recode(&(rules, now_us, verdict_count, dispute_count, shards, open, rest))
}

fn recode<T: serde::de::DeserializeOwned>(old: &impl serde::Serialize) -> T {
    let bytes = postcard::to_stdvec(old).expect("a ledger is plain data");
    postcard::from_bytes(&bytes).expect("both protocols have one layout")
}
