//! The layout of a datagram: origin, serial, content, and a tag that only its two ends can compute.

use crate::queue::with_headers;
use lattice_protocol::{Digest, Signers, ValidatorId};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Raised whenever what validators send changes, or nodes would shun each other for messages that
/// they cannot read. A protocol that changes only the ledger's rules leaves this alone, so that
/// older nodes hear of its first certificate.
pub const MESSAGES_VERSION: u16 = 7;
/// Fits the least MTU that IPv6 allows, 1,280, with the IPv6 and UDP headers.
pub const DATAGRAM_BYTES: usize = 1232;
/// The payload of a fragment that goes directly.
pub const PAYLOAD_BYTES: usize = DATAGRAM_BYTES - ENVELOPE_BYTES - STAMP_BYTES - 1 - PLACE_BYTES;
pub const MAX_RELAYS: usize = 24;
const ORIGIN_BYTES: usize = 8;
const TAG_BYTES: usize = 16;
/// Origin, serial, kind and tag.
const ENVELOPE_BYTES: usize = ORIGIN_BYTES + 8 + 1 + TAG_BYTES;
const STAMP_BYTES: usize = 4;
const PLACE_BYTES: usize = 8;

const FRAGMENT: u8 = 0;
const CONTROL: u8 = 1;
const FORWARD: u8 = 2;
const BULK: u8 = 3;

/// Each relay takes an envelope that names the next hop, and a place in the list of relays.
pub const fn payload_bytes(relays: usize) -> usize {
    PAYLOAD_BYTES - relays * (ENVELOPE_BYTES + 2 * size_of::<ValidatorId>())
}

/// What a line carries for a message of so many bytes that goes directly, all headers included.
pub const fn wire_bytes(message_bytes: usize) -> usize {
    let framing = message_bytes.div_ceil(PAYLOAD_BYTES) * (DATAGRAM_BYTES - PAYLOAD_BYTES);
    with_headers(message_bytes + framing)
}

/// The relays between two validators, in order. Empty for the direct way.
pub type Path = Vec<ValidatorId>;

pub type Key = [u8; 32];

/// Starts every datagram, in every protocol version, so that a stranger can be told what differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub version: u16,
    /// The start of the id of the network's history.
    pub network: [u8; 4],
    pub sender: ValidatorId,
}

impl Origin {
    pub fn new(network: &Digest, sender: ValidatorId) -> Self {
        let [a, b, c, d, ..] = network.0;
        Self { version: MESSAGES_VERSION, network: [a, b, c, d], sender }
    }

    pub fn read(datagram: &[u8]) -> Option<Self> {
        let &[v0, v1, a, b, c, d, s0, s1] = datagram.first_chunk()?;
        let (version, sender) = (u16::from_be_bytes([v0, v1]), u16::from_be_bytes([s0, s1]));
        Some(Self { version, network: [a, b, c, d], sender })
    }

    pub fn write(self, out: &mut Vec<u8>) {
        out.extend(self.version.to_be_bytes());
        out.extend(self.network);
        out.extend(self.sender.to_be_bytes());
    }

    /// An origin on its own is a refusal.
    pub fn is_all_of(datagram: &[u8]) -> bool {
        datagram.len() == ORIGIN_BYTES
    }
}

/// Fragment `index` of the `count` in message `id`.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub id: u32,
    pub index: u16,
    pub count: u16,
}

/// What links say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Control {
    /// Something to stamp.
    Ping,
    /// A ping for a silent peer. Each validator in `trail` reaches the next, and the last the sender.
    Call { trail: Path },
    /// The answer to a stamped datagram, with the relays that it came through.
    Echo { serial: u64, stamp: u32, relays: Path },
    /// "Which of these do you reach?"
    Ask { missed: Signers, trail: Path },
    /// "These, through those relays."
    Offer(Vec<(Path, Signers)>),
    /// Fragments to send again, by index. `seen` is the highest serial that has come from their sender.
    Repair { id: u32, seen: u64, missing: Signers },
    /// "Are you at this address?" The sender numbers the receiver's addresses.
    Knock { place: u8 },
    /// The answer to a knock.
    Here { place: u8 },
    /// "Which of my datagrams have come, from serial `first` up to this one, which is `question`?"
    WhichCame { first: u64, question: u64 },
    /// The answer to that, counted from `first`.
    TheseCame { question: u64, arrived: Signers },
    /// A knock at one of the addresses that the receiver's host name stands for.
    KnockAt(SocketAddr),
    /// The answer to that.
    HereAt(SocketAddr),
}

pub enum Body<'a> {
    Fragment(Place, &'a [u8]),
    /// Of blocks' data. Those past the count are spares.
    Bulk(Place, &'a [u8]),
    Control(Control),
}

pub enum Content<'a> {
    /// For the receiver itself. Any `stamp` but zero asks for an echo.
    Delivery { stamp: u32, relays: Path, body: Body<'a> },
    /// A whole datagram from the same origin, to be passed on.
    Forward { next: ValidatorId, datagram: &'a [u8] },
}

pub fn write_delivery(stamp: u32, relays: &[ValidatorId], body: &Body, out: &mut Vec<u8>) {
    out.push(match body {
        Body::Fragment(..) => FRAGMENT,
        Body::Bulk(..) => BULK,
        Body::Control(_) => CONTROL,
    });
    out.extend(stamp.to_be_bytes());
    out.push(relays.len() as u8);
    out.extend(relays.iter().flat_map(|relay| relay.to_be_bytes()));
    match body {
        Body::Fragment(place, payload) | Body::Bulk(place, payload) => {
            out.extend(place.id.to_be_bytes());
            out.extend(place.index.to_be_bytes());
            out.extend(place.count.to_be_bytes());
            out.extend_from_slice(payload);
        }
        Body::Control(control) => out.extend(postcard::to_stdvec(control).expect("plain data")),
    }
}

/// Pads the datagram at `start`, which ends in a control, to the full size less the envelopes for
/// `relays`. Its reader ignores what follows the control.
pub fn fill(out: &mut Vec<u8>, start: usize, relays: usize) {
    let envelopes = relays * (ENVELOPE_BYTES + size_of::<ValidatorId>());
    out.resize(start + DATAGRAM_BYTES - TAG_BYTES - envelopes, 0);
}

pub fn write_forward(next: ValidatorId, datagram: &[u8], out: &mut Vec<u8>) {
    out.push(FORWARD);
    out.extend(next.to_be_bytes());
    out.extend_from_slice(datagram);
}

fn read_content(bytes: &[u8]) -> Option<Content<'_>> {
    let (&kind, rest) = bytes.split_first()?;
    if kind == FORWARD {
        let (next, datagram) = rest.split_first_chunk()?;
        return Some(Content::Forward { next: u16::from_be_bytes(*next), datagram });
    }
    let (&[s0, s1, s2, s3, relay_count], rest) = rest.split_first_chunk()?;
    let (relays, rest) = rest.split_at_checked(2 * usize::from(relay_count))?;
    let body = match kind {
        FRAGMENT | BULK => {
            let (&[a, b, c, d, i0, i1, c0, c1], payload) = rest.split_first_chunk()?;
            let (index, count) = (u16::from_be_bytes([i0, i1]), u16::from_be_bytes([c0, c1]));
            let body = if kind == BULK { Body::Bulk } else { Body::Fragment };
            body(Place { id: u32::from_be_bytes([a, b, c, d]), index, count }, payload)
        }
        CONTROL => Body::Control(postcard::from_bytes(rest).ok()?),
        _ => return None,
    };
    let stamp = u32::from_be_bytes([s0, s1, s2, s3]);
    let relays = relays.as_chunks().0.iter().map(|relay| u16::from_be_bytes(*relay)).collect();
    Some(Content::Delivery { stamp, relays, body })
}

fn tag(key: &Key, covered: &[u8]) -> [u8; TAG_BYTES] {
    *blake3::keyed_hash(key, covered).as_bytes().first_chunk().expect("32 bytes")
}

/// Appends one datagram to `out`.
pub fn seal(
    key: &Key,
    origin: Origin,
    serial: u64,
    write_content: impl FnOnce(&mut Vec<u8>),
    out: &mut Vec<u8>,
) {
    let start = out.len();
    origin.write(out);
    out.extend(serial.to_be_bytes());
    write_content(out);
    let tag = tag(key, &out[start..]);
    out.extend(tag);
}

/// An authentic datagram's serial and content.
pub fn open<'a>(key: &Key, datagram: &'a [u8]) -> Option<(u64, Content<'a>)> {
    let (covered, claimed) = datagram.split_last_chunk::<TAG_BYTES>()?;
    let (serial, content) = covered.get(ORIGIN_BYTES..)?.split_first_chunk()?;
    let is_valid = datagram.len() <= DATAGRAM_BYTES
        && constant_time_eq::constant_time_eq_16(claimed, &tag(key, covered));
    Some((u64::from_be_bytes(*serial), is_valid.then(|| read_content(content))??))
}
