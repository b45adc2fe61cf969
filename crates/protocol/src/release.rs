//! A network's agreement to switch to another release (`docs/upgrades.md`).

use crate::{Change, Extension, Rules};

const TAG: &[u8] = b"release";

/// Programs with the same one can work together. A seat says that it has such a program by keeping
/// a motion open with this as its only change, and the handover that has it is the switch. It
/// travels as a [`Change::Extension`], which verifiers hash and pass over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    pub protocol: u16,
    /// The version of what validators send each other.
    pub messages: u16,
}

impl Release {
    /// The one that a motion or a handover names, or the latest of several.
    pub fn named_by(changes: &[Change]) -> Option<Self> {
        let read = |change: &Change| {
            let Change::Extension(Extension(bytes)) = change else { return None };
            let &[a, b, c, d] = bytes.strip_prefix(TAG)? else { return None };
            Some(Self {
                protocol: u16::from_be_bytes([a, b]),
                messages: u16::from_be_bytes([c, d]),
            })
        };
        changes.iter().filter_map(read).max()
    }

    /// A quorum, and half of those that it can spare. The rest drop out at the switch.
    pub fn ready_needed(rules: &Rules) -> usize {
        rules.quorum() + rules.faulty() / 2
    }
}

impl From<Release> for Change {
    fn from(Release { protocol, messages }: Release) -> Self {
        Self::Extension(Extension([TAG, &protocol.to_be_bytes(), &messages.to_be_bytes()].concat()))
    }
}
