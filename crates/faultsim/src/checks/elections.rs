//! An elected set has the history before the old one lets go. Its newcomers run no node until then, so
//! this reads their disks.

use crate::drive::Drive;
use lattice_protocol::{Digest, Header};
use lattice_store::Journaled;
use std::sync::Arc;

/// What a machine would have after a power cut.
#[derive(Default)]
pub struct Holdings {
    pub has_last_batch: bool,
    pub has_every_verdict: bool,
}

impl Holdings {
    pub fn of(drive: &Drive, network: &Digest, last: &Header) -> Self {
        let drive = Arc::new(drive.after_power_cut(0));
        let Ok(Some(journal)) = Journaled::read(&*drive, network) else { return Self::default() };
        // No earlier header has this digest.
        let names_it = |record: &Vec<u8>| record.windows(32).any(|it| it == last.snapshot.0);
        let store = lattice_store::open(drive, network, journal.validator);
        Self {
            has_last_batch: journal.records.iter().any(names_it),
            has_every_verdict: store.is_ok_and(|it| it.archive.missing() == 0),
        }
    }
}
