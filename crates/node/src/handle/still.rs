//! A handle with no node behind it, for testing what is shown of a network too large to run.

use super::{Handle, Settled};
use lattice_ledger::Ledger;
use lattice_link::Attendance;
use lattice_protocol::{Finality, ValidatorId};
use lattice_store::{Archive, StoredSuccession};
use std::sync::Arc;

impl Handle {
    /// It shows this state for ever, as a node that has caught up, and takes no submissions.
    /// Nothing is checked.
    #[doc(hidden)]
    pub fn still(
        succession: StoredSuccession,
        validator: ValidatorId,
        archive: Archive,
        (ledger, finality): (Arc<Ledger>, Finality),
        attendance: Attendance,
    ) -> Self {
        let (carrier, _) = lattice_carrier::channel();
        let (handle, _) = Self::new(succession, validator, archive, ledger.clone(), carrier);
        let mut published = handle.published().clone();
        published.settled = Arc::new(Settled { finality: Some(finality), ledger, stakes: None });
        published.is_ready = true;
        handle.publish(published);
        handle.inbox().attendance = Some(attendance);
        handle
    }
}
