//! Bounds the batches that wait for finality.
//!
//! While under a quorum are honest and up, a liar can make up the quorum for all but finalizations.
//! No batch may be dropped then, since it may yet prove to be notarized. Nor may the views stop,
//! since only a fresh one can become final. So leaders repeat the newest batch.

/// Under half a gigabyte, if all are full.
const MOST_BATCHES: usize = 512;
/// A node that catches up holds many batches too, but it knows of a recent finalization.
const STALLED_AFTER_VIEWS: u64 = 512;
/// An empty body, with the longest list of skipped validators.
const EMPTY_BODY_BYTES: usize = 512;

#[derive(Clone, Copy)]
pub struct Pile {
    pub batches: usize,
    /// Since the last finalization.
    pub views: u64,
    /// An era has none until its first batch is notarized.
    pub has_batch_to_repeat: bool,
}

impl Pile {
    /// A leader that has just come back holds few batches, and must still begin the era with an
    /// empty one, since its voters may take no other.
    pub fn is_full(self) -> bool {
        (self.batches >= MOST_BATCHES || !self.has_batch_to_repeat)
            && self.views >= STALLED_AFTER_VIEWS
    }

    pub fn needs_repeat(self) -> bool {
        self.is_full() && self.has_batch_to_repeat
    }

    /// It goes by the views alone, on which nodes agree. One that has just come back holds few
    /// batches, and its vote is the one that the others wait for.
    pub fn allows_repeat(self) -> bool {
        self.views >= STALLED_AFTER_VIEWS / 2
    }

    pub fn has_room_for(self, proposed_body: &[u8]) -> bool {
        !self.is_full() || (!self.has_batch_to_repeat && proposed_body.len() <= EMPTY_BODY_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::body::Body;
    use lattice_protocol::{Digest, Secret};

    #[test]
    fn a_full_pile_has_room_for_the_largest_networks_empty_first_batch() {
        let (leader, skipped) = (Secret::test_validator(0, 0), Vec::from_iter(1334..2000));
        let empty = Body::encode(&Digest::default(), 1, &leader, (&[], &[]), &[], &skipped, true);
        let pile =
            Pile { batches: MOST_BATCHES, views: STALLED_AFTER_VIEWS, has_batch_to_repeat: false };
        assert!(pile.has_room_for(&empty));
        assert!(!Pile { has_batch_to_repeat: true, ..pile }.has_room_for(&empty));
    }
}
