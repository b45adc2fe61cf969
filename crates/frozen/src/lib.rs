//! The ledgers of protocols 1 to 7, as releases 0.1.0 to 0.7.0 ran them. **What they compute may
//! not change**, faults included: a quorum has signed it, down to the encoding of their state.
//!
//! A [`FrozenLedger`] replays the old heights that a journal or a peer still holds, and leaves an
//! [`Inheritance`] to today's ledger. From other crates this one takes only what clients' proofs and
//! signed reports fix for good, and `Log2`. Blocks, entries and petitions are its own.
//! The numbers in comments (B1, D2, ...) are those of each release's docs.
//! What two protocols had in common is in the modules beside `v1` to `v7`.

mod calibration;
mod governance;
mod legacy;
mod offences;
mod ratios;
mod sampling;
mod statements;
mod suspicion;
#[cfg(test)]
mod tests;
mod v1;
mod v2;
mod v3;
mod v4;
mod v5;
mod v6;
mod v7;
mod verdict;
mod wire;

pub use statements::Block;
pub use v1::follows_from_reports as follows_protocol_1;
pub use v2::bequest as protocol_2;
pub use v3::{roster::BenchCause, sanctions::benchings};
pub use v5::{Ledger as Protocol5, inheritance as protocol_5};
pub use v7::{Ledger as Inheritance, inheritance};
pub use wire::StoredEntry;

use lattice_protocol::{
    BlockReading, BlockRef, Change, Checkpoint, Evidence, Genesis, Header, Report, Verdict, Work,
    merkle::Frontier,
};
use v2::{alarms::AlarmRecord, bequest::Bequest};
use wire::Body;

/// Later ones are run by today's ledger.
pub const LAST_FROZEN_PROTOCOL: u16 = 7;

const SECOND_US: u64 = 1_000_000;

/// The ledger after a height of an earlier protocol.
#[derive(Clone, Debug)]
pub struct FrozenLedger(Protocol);

#[derive(Clone, Debug)]
enum Protocol {
    First(Box<v1::Ledger>),
    Second(Box<v2::Ledger>),
    Third(Box<v3::Ledger>),
    Fourth(Box<v4::Ledger>),
    Fifth(Box<v5::Ledger>),
    Sixth(Box<v6::Ledger>),
    Seventh(Box<v7::Ledger>),
}

/// What one height did.
#[derive(Debug, Default)]
pub struct Replayed {
    /// The readings that became votes, from protocol 5 on.
    pub read: Vec<BlockReading>,
    pub counted: Vec<(BlockRef, Evidence)>,
    /// Disputes that opened.
    pub opened: Vec<BlockRef>,
    pub verdicts: Vec<Verdict>,
    /// The reports that counted on those of their blocks that had no dispute, from protocol 7 on.
    pub unlisted: Vec<Report>,
    pub alarms: Vec<AlarmRecord>,
}

impl FrozenLedger {
    /// `None` unless the network began with an earlier protocol.
    pub fn genesis(genesis: &Genesis) -> Option<Self> {
        let Genesis { version, rules, reference_probe_ns, stakes, .. } = genesis;
        Some(Self(match version {
            1 => Protocol::First(v1::Ledger::new(rules).into()),
            2 => Protocol::Second(v2::Ledger::new(rules, *reference_probe_ns).into()),
            3 => Protocol::Third(v3::Ledger::new(rules, *reference_probe_ns).into()),
            4 => Protocol::Fourth(v4::Ledger::new(rules, *reference_probe_ns).into()),
            5 => {
                let ledger = v5::Ledger::new(rules).with_reference(*reference_probe_ns);
                Protocol::Fifth(ledger.with_stakes(stakes).into())
            }
            6 => {
                let ledger = v6::Ledger::new(rules).with_reference(*reference_probe_ns);
                Protocol::Sixth(ledger.with_stakes(stakes).into())
            }
            7 => {
                let ledger = v7::Ledger::new(rules).with_reference(*reference_probe_ns);
                let ledger = ledger.with_stakes(stakes).with_heads(&genesis.heads);
                Protocol::Seventh(ledger.with_data_rules(genesis.data).into())
            }
            _ => return None,
        }))
    }

    /// Reads the state in a snapshot of protocol `version`. `None` if it is not one.
    pub fn decode(version: u16, state: &[u8]) -> Option<(Self, Frontier)> {
        let read = match version {
            1 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::First(old), tree)),
            2 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Second(old), tree)),
            3 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Third(old), tree)),
            4 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Fourth(old), tree)),
            5 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Fifth(old), tree)),
            6 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Sixth(old), tree)),
            7 => postcard::from_bytes(state).map(|(old, tree)| (Protocol::Seventh(old), tree)),
            _ => return None,
        };
        read.ok().map(|(ledger, verdicts)| (Self(ledger), verdicts))
    }

    /// The bytes that the header of this height names, if it is a snapshot height.
    pub fn snapshot(&self, height: u64, verdicts: &Frontier) -> Vec<u8> {
        let head = |stakes: Vec<u64>, enacted| {
            let stakes = Checkpoint::digest_of_stakes(stakes);
            Checkpoint::head(height, &stakes, &Change::digest_of(enacted))
        };
        let encoded = match &self.0 {
            Protocol::First(ledger) => postcard::to_stdvec(&(ledger, verdicts)),
            Protocol::Second(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                postcard::to_extend(&(ledger, verdicts), head(stakes, &ledger.governance.enacted))
            }
            Protocol::Third(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                postcard::to_extend(&(ledger, verdicts), head(stakes, &ledger.governance.enacted))
            }
            Protocol::Fourth(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                let enacted = &ledger.governance.motions.enacted;
                postcard::to_extend(&(ledger, verdicts), head(stakes, enacted))
            }
            Protocol::Fifth(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                let mut head = head(stakes, &ledger.governance.enacted);
                head.extend(Checkpoint::work_head(&Work::digest_of(ledger.all_work())));
                postcard::to_extend(&(ledger, verdicts), head)
            }
            Protocol::Sixth(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                let mut head = head(stakes, &ledger.governance.enacted);
                head.extend(Checkpoint::work_head(&Work::digest_of(ledger.all_work())));
                postcard::to_extend(&(ledger, verdicts), head)
            }
            Protocol::Seventh(ledger) => {
                let stakes = ledger.roster.validators().iter().map(|it| it.stake).collect();
                let mut head = head(stakes, ledger.handover().unwrap_or_default());
                head.extend(Checkpoint::work_head(&Work::digest_of(ledger.all_work())));
                head.extend(Checkpoint::heads_head(&Checkpoint::root_of_heads(ledger.heads())));
                postcard::to_extend(&(ledger, verdicts), head)
            }
        };
        encoded.expect("a ledger is plain data")
    }

    /// Executes the next height, which a quorum has certified. `None` if its protocol cannot follow
    /// this one's, or the body is not of that protocol.
    pub fn replay(&self, header: &Header, body: &[u8]) -> Option<(Self, Replayed)> {
        let (ledger, replayed) = match (&self.0, header.version) {
            (Protocol::First(ledger), 1) => {
                let (Body { seed, entries, .. }, mut ledger) =
                    (Body::decode(body)?, ledger.clone());
                let v1::Effects { counted, opened, verdicts, alarms } =
                    ledger.apply(header.time_us, &seed, &entries);
                let alarms = alarms.iter().map(AlarmRecord::from).collect();
                (
                    Protocol::First(ledger),
                    Replayed { counted, opened, verdicts, alarms, ..Replayed::default() },
                )
            }
            (_, 2) => {
                let Body { seed, entries, petitions } = Body::decode(body)?;
                let mut ledger = match &self.0 {
                    Protocol::First(ledger) => Box::new(ledger.as_ref().into()),
                    Protocol::Second(ledger) => ledger.clone(),
                    _ => return None,
                };
                let replayed = v2::Ledger::apply(&mut ledger, header.time_us, &seed, &entries);
                ledger.govern(header.height, &petitions);
                (Protocol::Second(ledger), replayed)
            }
            (_, 3) => {
                let (v3::Body { seed, entries, petitions, skipped }, _) = v3::Body::decode(body)?;
                let (mut ledger, chance) =
                    (self.as_protocol_3()?, v3::Chance::new(seed, header.view));
                let replayed = ledger.apply(header.time_us, chance, &entries, &skipped);
                ledger.govern(header.height, &petitions);
                (Protocol::Third(ledger.into()), replayed)
            }
            (_, 4) => {
                let (v3::Body { seed, entries, petitions, skipped }, rest) =
                    v3::Body::decode(body)?;
                let is_crowded = postcard::from_bytes(rest).ok()?;
                let (mut ledger, chance) =
                    (self.as_protocol_4()?, v3::Chance::new(seed, header.view));
                let mut replayed = ledger.apply(header.time_us, chance, &entries, &skipped);
                if is_crowded {
                    ledger.note_crowding(&mut replayed);
                }
                ledger.govern(header.height, &petitions);
                (Protocol::Fourth(ledger.into()), replayed)
            }
            (_, 5) => {
                let ((body, _), mut ledger) = (v5::Body::decode(body)?, self.as_protocol_5()?);
                let chance = v3::Chance::new(body.seed, header.view);
                let mut replayed =
                    ledger.apply(header.time_us, chance, &body.entries, &body.skipped);
                if body.is_crowded {
                    ledger.note_crowding(&mut replayed);
                }
                if body.puts_off_changes {
                    ledger.put_off_changes(header.height);
                }
                ledger.govern(header.height, &body.petitions);
                (Protocol::Fifth(ledger.into()), replayed)
            }
            (_, 6) => {
                let ((body, rest), mut ledger) = (v5::Body::decode(body)?, self.as_protocol_6()?);
                let drops_doubtful_motions: bool = postcard::from_bytes(rest).ok()?;
                let chance = v3::Chance::new(body.seed, header.view);
                let mut replayed =
                    ledger.apply(header.time_us, chance, &body.entries, &body.skipped);
                if body.is_crowded {
                    ledger.note_crowding(&mut replayed);
                }
                if body.puts_off_changes {
                    ledger.put_off_changes(header.height);
                }
                if drops_doubtful_motions && !matches!(self.0, Protocol::Sixth(_)) {
                    ledger.drop_doubtful_motions();
                }
                ledger.govern(header.height, &body.petitions);
                (Protocol::Sixth(ledger.into()), replayed)
            }
            (_, 7) => {
                let (body, mut ledger) =
                    (postcard::from_bytes::<v7::Body>(body).ok()?, self.inheritance());
                let may_keep_outdated_motions =
                    !matches!(self.0, Protocol::Sixth(_) | Protocol::Seventh(_));
                let replayed = body.apply(&mut ledger, header, may_keep_outdated_motions)?;
                (Protocol::Seventh(ledger.into()), replayed)
            }
            _ => return None,
        };
        Some((Self(ledger), replayed))
    }

    /// The state as the last frozen protocol has it, or would take it over.
    pub fn inheritance(&self) -> Inheritance {
        match &self.0 {
            Protocol::Seventh(ledger) => ledger.as_ref().clone(),
            _ => self.as_protocol_6().expect("it is of an earlier protocol").into(),
        }
    }

    /// `None` if it is of a later protocol.
    fn as_protocol_6(&self) -> Option<v6::Ledger> {
        match &self.0 {
            Protocol::Sixth(ledger) => Some(ledger.as_ref().clone()),
            _ => self.as_protocol_5().map(Into::into),
        }
    }

    /// Likewise.
    pub fn as_protocol_5(&self) -> Option<Protocol5> {
        match &self.0 {
            Protocol::Fifth(ledger) => Some(ledger.as_ref().clone()),
            _ => self.as_protocol_4().map(Into::into),
        }
    }

    /// Likewise.
    fn as_protocol_4(&self) -> Option<v4::Ledger> {
        match &self.0 {
            Protocol::Fourth(ledger) => Some(ledger.as_ref().clone()),
            _ => self.as_protocol_3().map(Into::into),
        }
    }

    /// Likewise.
    fn as_protocol_3(&self) -> Option<v3::Ledger> {
        Some(match &self.0 {
            Protocol::First(ledger) => Bequest::from(v2::Ledger::from(ledger.as_ref())).into(),
            Protocol::Second(ledger) => Bequest::from(ledger.as_ref().clone()).into(),
            Protocol::Third(ledger) => ledger.as_ref().clone(),
            _ => return None,
        })
    }
}

impl From<Bequest> for Inheritance {
    fn from(old: Bequest) -> Self {
        v5::Ledger::from(v4::Ledger::from(v3::Ledger::from(old))).into()
    }
}

impl From<Protocol5> for Inheritance {
    fn from(old: Protocol5) -> Self {
        v6::Ledger::from(old).into()
    }
}
