//! What a node takes up again from its journal.

use super::{COMMITTEE, block, empty_chain};
use crate::{record::Record, storage::Storage};
use lattice_protocol::{Entry, Finding, Reading, Report, Secret};
use lattice_store::{MemoryDisk, MemorySigningDisk, Store};
use std::sync::Arc;
use tokio::time::Instant;

/// Its batch may have been lost, and its block may be logged again after the upgrade.
#[test]
fn a_plain_report_that_an_old_lane_signed_is_never_sent_again() {
    let Entry::Block(block) = block(0, 1, 1) else { unreachable!() };
    let plain = Reading { finding: Finding::Timeout, time_us: 1, ratio_ppm: 1, probe_ns: 1 };
    let reports = [plain, plain.guarded()].map(|reading| {
        let report = Report { validator: 0, block: block.message.reference(), reading };
        Entry::Report(Secret::test_validator(0, 0).sign(COMMITTEE.id(), report))
    });
    let Store { journal, note, .. } =
        lattice_store::open(Arc::new(MemoryDisk::new()), COMMITTEE.id(), 0).unwrap();
    let (files, signing) =
        ((journal, reports.map(Record::Signed).into(), note), Arc::<MemorySigningDisk>::default());
    let (_, recovered) =
        Storage::recover(files, signing, (COMMITTEE.id(), 0), &mut empty_chain(), Instant::now())
            .unwrap();
    assert_eq!(recovered.signed, reports[1..]);
}
