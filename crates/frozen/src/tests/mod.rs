//! Holds the frozen ledgers to what the releases computed. The digests come from these same logs,
//! run on each release's own ledger. If one differs, mend the code and never the digest.

mod banded;
mod conversion;
mod v1;
mod v2;
mod v3;

use lattice_protocol::{Signature, Signed};

fn signed<T>(message: T) -> Signed<T> {
    Signed { message, signature: Signature::default() }
}
