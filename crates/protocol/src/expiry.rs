//! A motion's own limit on how long it stays open.

use crate::{Change, Extension, Motion};

const TAG: &[u8] = b"expiry";

/// The motion is dropped at this log time, unless it has passed. Consent cannot be taken back, but the
/// motion's id covers this, so every approval lapses with it. It travels as a [`Change::Extension`],
/// which verifiers hash and pass over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    pub time_us: u64,
}

impl From<Expiry> for Change {
    fn from(Expiry { time_us }: Expiry) -> Self {
        Self::Extension(Extension([TAG, &time_us.to_be_bytes()].concat()))
    }
}

impl Change {
    /// Its log time, if it is an [`Expiry`].
    pub fn expiry(&self) -> Option<u64> {
        let Self::Extension(Extension(bytes)) = self else { return None };
        bytes.strip_prefix(TAG)?.try_into().ok().map(u64::from_be_bytes)
    }
}

impl Motion {
    /// The earliest that it names.
    pub fn expiry(&self) -> Option<u64> {
        self.changes.iter().filter_map(Change::expiry).min()
    }
}
