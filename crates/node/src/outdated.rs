//! The end of a build's use: the network has moved to a release that it does not know.

use lattice_link::MESSAGES_VERSION;
use lattice_ordering::Ballot;
use lattice_protocol::{Handover, PROTOCOL_VERSION, Release};
use serde::{Deserialize, Serialize};
use std::fmt;

pub const THIS_RELEASE: Release =
    Release { protocol: PROTOCOL_VERSION, messages: MESSAGES_VERSION };

/// That of the era which it begins.
pub fn protocol_after(handover: &Handover) -> u16 {
    let named = Release::named_by(&handover.changes).map_or(0, |next| next.protocol);
    named.max(handover.header.version)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Outdated {
    /// The latest protocol that a quorum is known to have moved to. It is this build's own if the
    /// node knows only that the network's messages have changed.
    pub protocol: u16,
    /// That of the last certificate that the node has seen.
    pub view: u64,
}

impl Outdated {
    /// Only a certified ballot counts. A leader's word would let one liar stop the network.
    pub(crate) fn by(certified: &Ballot) -> Option<Self> {
        let Ballot { protocol, view, .. } = *certified;
        (protocol > PROTOCOL_VERSION).then_some(Self { protocol, view })
    }

    /// If the era that it begins is a later release's.
    pub(crate) fn by_handover(handover: &Handover) -> Option<Self> {
        let protocol = protocol_after(handover);
        (protocol > PROTOCOL_VERSION).then_some(Self { protocol, view: handover.view })
    }

    pub fn names_a_later_protocol(&self) -> bool {
        self.protocol > PROTOCOL_VERSION
    }
}

impl fmt::Display for Outdated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, view } = self;
        match self.names_a_later_protocol() {
            true => write!(
                f,
                "the network runs protocol {protocol} in view {view}, and this build knows none \
                 after {PROTOCOL_VERSION}: the node is outdated, and takes no part until that release is staged or installed"
            ),
            false => write!(
                f,
                "peers run a later release, and this node has been left at view {view}: it is \
                 outdated, so install that release"
            ),
        }
    }
}
