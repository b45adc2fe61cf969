//! The ledgers of protocols 1 and 2, as releases 0.1.0 and 0.2.0 ran them. **What they compute may
//! not change**, faults included: a quorum has signed it, down to the encoding of their state.
//!
//! A [`FrozenLedger`] replays the old heights that a journal or a peer still holds, and leaves an
//! [`Inheritance`] to today's ledger. From other crates this one takes only what clients' proofs fix
//! for good, and `Log2`. The numbers in comments (B1, D2, ...) are those of each release's docs.

mod calibration;
pub mod inheritance;
mod offences;
mod sampling;
#[cfg(test)]
mod tests;
mod v1;
mod v2;
mod wire;

pub use inheritance::Inheritance;
pub use v1::follows_from_reports as follows_protocol_1;
pub use wire::StoredEntry;

use inheritance::AlarmRecord;
use lattice_protocol::{
    BlockRef, Change, Checkpoint, Evidence, Genesis, Header, Verdict, merkle::Frontier,
};
use wire::Body;

const SECOND_US: u64 = 1_000_000;

/// The ledger after a height of an earlier protocol.
#[derive(Clone, Debug)]
pub struct FrozenLedger(Protocol);

#[derive(Clone, Debug)]
enum Protocol {
    First(Box<v1::Ledger>),
    Second(Box<v2::Ledger>),
}

/// What one height did.
#[derive(Debug, Default)]
pub struct Replayed {
    pub counted: Vec<(BlockRef, Evidence)>,
    /// Disputes that opened.
    pub opened: Vec<BlockRef>,
    pub verdicts: Vec<Verdict>,
    pub alarms: Vec<AlarmRecord>,
}

impl FrozenLedger {
    /// `None` unless the network began with an earlier protocol.
    pub fn genesis(genesis: &Genesis) -> Option<Self> {
        let Genesis { version, rules, reference_probe_ns, .. } = genesis;
        Some(Self(match version {
            1 => Protocol::First(v1::Ledger::new(rules).into()),
            2 => Protocol::Second(v2::Ledger::new(rules, *reference_probe_ns).into()),
            _ => return None,
        }))
    }

    /// Reads the state in a snapshot of protocol `version`. `None` if it is not one.
    pub fn decode(version: u16, state: &[u8]) -> Option<(Self, Frontier)> {
        let read = match version {
            1 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::First(old), tree)),
            2 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Second(old), tree)),
            _ => return None,
        };
        read.ok().map(|(ledger, verdicts)| (Self(ledger), verdicts))
    }

    /// The bytes that the header of this height names, if it is a snapshot height.
    pub fn snapshot(&self, height: u64, verdicts: &Frontier) -> Vec<u8> {
        let encoded = match &self.0 {
            Protocol::First(ledger) => postcard::to_stdvec(&(ledger, verdicts)),
            Protocol::Second(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|validator| validator.stake);
                let stakes = Checkpoint::digest_of_stakes(stakes);
                let changes = Change::digest_of(&ledger.governance.enacted);
                postcard::to_extend(
                    &(ledger, verdicts),
                    Checkpoint::head(height, &stakes, &changes),
                )
            }
        };
        encoded.expect("a ledger is plain data")
    }

    /// Executes the next height, which a quorum has certified. `None` if its protocol cannot follow
    /// this one's, or the body is not of that protocol.
    pub fn replay(&self, header: &Header, body: &[u8]) -> Option<(Self, Replayed)> {
        let Body { seed, entries, petitions } = Body::decode(body)?;
        let mut ledger = match (&self.0, header.version) {
            (Protocol::First(ledger), 1) => {
                let mut ledger = ledger.clone();
                let v1::Effects { counted, opened, verdicts, alarms } =
                    ledger.apply(header.time_us, &seed, &entries);
                let alarms = alarms.iter().map(AlarmRecord::from).collect();
                let replayed = Replayed { counted, opened, verdicts, alarms };
                return Some((Self(Protocol::First(ledger)), replayed));
            }
            (_, 2) => self.as_second(),
            _ => return None,
        };
        let replayed = ledger.apply(header.time_us, &seed, &entries);
        ledger.govern(header.height, &petitions);
        Some((Self(Protocol::Second(ledger.into())), replayed))
    }

    pub fn inheritance(&self) -> Inheritance {
        self.as_second().into()
    }

    fn as_second(&self) -> v2::Ledger {
        match &self.0 {
            Protocol::First(ledger) => ledger.as_ref().into(),
            Protocol::Second(ledger) => ledger.as_ref().clone(),
        }
    }
}
