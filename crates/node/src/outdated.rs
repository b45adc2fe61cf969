//! The end of a build's use: a quorum has moved to a protocol that it does not know.

use lattice_ordering::Ballot;
use lattice_protocol::PROTOCOL_VERSION;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Outdated {
    /// The protocol of a header that a quorum has certified.
    pub protocol: u16,
    pub view: u64,
}

impl Outdated {
    /// Only a certified ballot counts. A leader's word would let one liar stop the network.
    pub(crate) fn by(certified: &Ballot) -> Option<Self> {
        let Ballot { protocol, view, .. } = *certified;
        (protocol > PROTOCOL_VERSION).then_some(Self { protocol, view })
    }
}

impl fmt::Display for Outdated {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, view } = self;
        write!(
            f,
            "the network runs protocol {protocol} in view {view}, and this build knows none after \
             {PROTOCOL_VERSION}: the node has stopped voting until it is upgraded"
        )
    }
}
