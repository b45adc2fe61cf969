//! Handovers cut into parts that each fit a datagram, and each follow from the one before.

use super::letter::{Call, Content, ENVELOPE_BYTES, LETTER_BYTES, encoded};
use lattice_protocol::{Change, Digest, Handover};
use lattice_store::StoredSuccession;
use serde::{Deserialize, Serialize};

const FIRST_BURST_DATAGRAMS: usize = 32;
/// A burst that arrives whole is followed by one of twice its size, up to 630 KB.
const MOST_DOUBLINGS: u8 = 4;

#[derive(Serialize, Deserialize)]
pub enum Part {
    /// Without its changes, but with their digest.
    Head(Handover, Digest),
    /// With the digest of those after it.
    Change(Change, Digest),
}

fn parts_of(handover: Handover) -> Vec<Part> {
    let (mut parts, mut rest) = (Vec::new(), Digest::default());
    for change in handover.changes.iter().rev() {
        parts.push(Part::Change(change.clone(), rest));
        rest = change.digest_before(&rest);
    }
    parts.push(Part::Head(Handover { changes: Vec::new(), ..handover }, rest));
    parts.reverse();
    parts
}

/// The answer to a call from `era`, a letter for each datagram.
pub fn burst(known: &StoredSuccession, era: u64, call: Call) -> Vec<Content> {
    let doublings = call.doublings.min(MOST_DOUBLINGS);
    let mut handovers = known.handovers(era..u64::MAX).map_while(Result::ok).peekable();
    let skipped = handovers.peek().map_or(0, |it| it.changes.len().min(call.next_part as usize));
    let (mut burst, mut room) = (Vec::<Vec<Part>>::new(), 0);
    for part in handovers.flat_map(parts_of).skip(skipped) {
        let size = encoded(&part).len();
        if size > room {
            if burst.len() == FIRST_BURST_DATAGRAMS << doublings {
                break;
            }
            burst.push(Vec::new());
            room = LETTER_BYTES - ENVELOPE_BYTES;
        }
        room = room.saturating_sub(size);
        burst.last_mut().expect("one has just been begun").push(part);
    }
    let letter =
        |(left, parts)| Content::Parts { parts, ends_burst: (left == 0).then_some(doublings) };
    (0..burst.len()).rev().zip(burst).map(letter).collect()
}

#[test]
fn each_part_of_an_index_of_many_motions_fits_a_letter() {
    let changes = vec![Change::RetireShard { shard: 0 }];
    let motion = lattice_protocol::Motion { validator: u16::MAX, serial: u32::MAX, changes };
    for change in Change::indexed(std::iter::repeat_n(&motion, 2000)) {
        let bytes = encoded(&Part::Change(change, Digest::default())).len();
        assert!(bytes <= LETTER_BYTES - ENVELOPE_BYTES, "one has {bytes} bytes");
    }
}
