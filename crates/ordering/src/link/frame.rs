//! The layout of a datagram: head, payload, and a tag that only its two ends can compute.

use lattice_protocol::{Digest, PROTOCOL_VERSION, ValidatorId};

/// Fits the least MTU that IPv6 allows, 1,280, with the IPv6 and UDP headers.
pub const DATAGRAM_BYTES: usize = 1232;
pub const PAYLOAD_BYTES: usize = DATAGRAM_BYTES - ORIGIN_BYTES - PLACE_BYTES - TAG_BYTES;
const ORIGIN_BYTES: usize = 8;
const PLACE_BYTES: usize = 8;
const TAG_BYTES: usize = 16;

pub type Key = [u8; 32];

/// Starts every datagram, in every protocol version, so that a stranger can be told what differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub version: u16,
    /// The start of the network's id.
    pub network: [u8; 4],
    pub sender: ValidatorId,
}

impl Origin {
    pub fn new(network: &Digest, sender: ValidatorId) -> Self {
        let [a, b, c, d, ..] = network.0;
        Self { version: PROTOCOL_VERSION, network: [a, b, c, d], sender }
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

/// Fragment `index` of the `count` in message `id`. A `count` of zero marks a repair request.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub id: u32,
    pub index: u16,
    pub count: u16,
}

fn tag(key: &Key, covered: &[u8]) -> [u8; TAG_BYTES] {
    *blake3::keyed_hash(key, covered).as_bytes().first_chunk().expect("32 bytes")
}

/// Appends one datagram to `out`.
pub fn seal(key: &Key, origin: Origin, place: Place, payload: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    origin.write(out);
    out.extend(place.id.to_be_bytes());
    out.extend(place.index.to_be_bytes());
    out.extend(place.count.to_be_bytes());
    out.extend_from_slice(payload);
    let tag = tag(key, &out[start..]);
    out.extend(tag);
}

/// An authentic datagram's place, payload and tag.
pub fn open<'a>(key: &Key, datagram: &'a [u8]) -> Option<(Place, &'a [u8], u128)> {
    let (covered, claimed) = datagram.split_last_chunk::<TAG_BYTES>()?;
    let (&[a, b, c, d, i0, i1, c0, c1], payload) =
        covered.get(ORIGIN_BYTES..)?.split_first_chunk()?;
    let place = Place {
        id: u32::from_be_bytes([a, b, c, d]),
        index: u16::from_be_bytes([i0, i1]),
        count: u16::from_be_bytes([c0, c1]),
    };
    let is_authentic = constant_time_eq::constant_time_eq_16(claimed, &tag(key, covered));
    let is_valid = is_authentic && payload.len() <= PAYLOAD_BYTES;
    is_valid.then_some((place, payload, u128::from_le_bytes(*claimed)))
}
