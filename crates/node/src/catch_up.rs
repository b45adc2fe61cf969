//! Decides what a node that is behind fetches next, and checks what it gets. All of it hangs from
//! a certified header: batches by their digests, and from a snapshot height's header the verdict
//! history and then the snapshot.

use crate::{Fetch, chain::Chain};
use bytes::Bytes;
use lattice_ordering::Batch;
use lattice_protocol::{Digest, Header, ValidatorId, Verdict, merkle::Frontier};
use std::time::Duration;
use tokio::time::Instant;

/// Up to this many heights before a snapshot are replayed, not skipped.
const REPLAYED_HEIGHTS: u64 = 16;
/// After this many unanswered requests for a batch, peers are taken to have pruned it.
const TRIES_BEFORE_SNAPSHOT: u32 = 4;
const MAX_SNAPSHOT_BYTES: usize = 32 << 20;
const BATCH_PATIENCE: Duration = Duration::from_millis(290);
const BULK_PATIENCE: Duration = Duration::from_millis(1500);
/// For a peer's whole snapshot, which cannot be checked before its end. Each peer that is tried
/// gets this much more than the last, in case our own link is the slow one.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(4);

/// A batch that the node needs, as [`crate::chain::Lineage::Broken`] gives it.
#[derive(Clone, Copy)]
pub struct Gap {
    pub missing: Digest,
    /// A final header at a snapshot height, newer than `missing`.
    pub anchor: Option<Header>,
}

struct Asked {
    fetch: Fetch,
    peer: ValidatorId,
    until: Instant,
    tries: u32,
}

#[derive(Default)]
pub struct CatchUp {
    asked: Option<Asked>,
    /// The header whose history and snapshot are being fetched.
    anchor: Option<Header>,
    /// The start of its snapshot, all from one peer, so that a liar spoils only its own try.
    snapshot: Vec<u8>,
    /// How many peers have been asked for it, and when the last one's time is up.
    snapshot_tries: Option<(u32, Instant)>,
}

impl CatchUp {
    pub fn anchor(&self) -> Option<&Header> {
        self.anchor.as_ref()
    }

    /// The request to send now, if any. One is out at a time, each to a new `any_peer`, so that
    /// many nodes catching up spread their load over all the others.
    pub fn next(
        &mut self,
        gap: Option<Gap>,
        chain: &Chain,
        verdicts_held: u64,
        any_peer: impl FnOnce() -> ValidatorId,
        now: Instant,
    ) -> Option<(ValidatorId, Fetch)> {
        let Some(Gap { missing, anchor }) = gap else {
            *self = Self::default();
            return None;
        };
        let above = chain.settled().header.height;
        let mut fetch = Fetch::Batches { newest: missing, above };
        let tries = self.asked.as_ref().filter(|asked| asked.fetch == fetch).map_or(0, |a| a.tries);
        let is_pruned = tries >= TRIES_BEFORE_SNAPSHOT || self.anchor.is_some();
        let anchor = anchor.filter(|anchor| is_pruned || anchor.height > above + REPLAYED_HEIGHTS);
        if anchor.is_some() && anchor != self.anchor {
            *self = Self { anchor, ..Self::default() };
        }
        self.anchor = self.anchor.filter(|anchor| anchor.height > above);
        // A gap above the anchor comes first: it may hide a newer one.
        let anchor = self.anchor.filter(|_| anchor.is_some());

        let is_waiting = |asked: &Asked| now < asked.until;
        let is_same = |asked: &Asked| anchor.is_some() || asked.fetch == fetch;
        if self.asked.as_ref().is_some_and(|asked| is_waiting(asked) && is_same(asked)) {
            return None;
        }
        if let Some(again) = anchor.and_then(|_| self.ask_again_for_piece(now)) {
            return Some(again);
        }
        let mut patience = BATCH_PATIENCE;
        if let Some(anchor) = anchor {
            patience = BULK_PATIENCE;
            fetch = if verdicts_held < anchor.verdict_count {
                Fetch::Verdicts { from: verdicts_held, size: anchor.verdict_count }
            } else {
                let tries = self.snapshot_tries.map_or(1, |(tries, _)| tries + 1);
                self.snapshot_tries = Some((tries, now + SNAPSHOT_PATIENCE * tries));
                Fetch::Snapshot { digest: anchor.snapshot, offset: 0 }
            };
        }
        self.snapshot = Vec::new();
        Some(self.ask(any_peer(), fetch, tries + 1, now + patience))
    }

    fn ask(
        &mut self,
        peer: ValidatorId,
        fetch: Fetch,
        tries: u32,
        until: Instant,
    ) -> (ValidatorId, Fetch) {
        self.asked = Some(Asked { fetch, peer, until, tries });
        (peer, fetch)
    }

    /// A peer serves only so many pieces a second and ignores the next request. To turn to another
    /// peer for that would be to start again, and a large snapshot would never arrive.
    fn ask_again_for_piece(&mut self, now: Instant) -> Option<(ValidatorId, Fetch)> {
        let Asked { fetch: fetch @ Fetch::Snapshot { offset: 1.., .. }, peer, tries: 1, .. } =
            *self.asked.as_ref()?
        else {
            return None;
        };
        let until = self.piece_due(now);
        (now < until).then(|| self.ask(peer, fetch, 2, until))
    }

    fn piece_due(&self, now: Instant) -> Instant {
        self.snapshot_tries.map_or(now, |(_, deadline)| deadline.min(now + BULK_PATIENCE))
    }

    /// The batches that continue the chain from the one asked for. A late answer counts too.
    pub fn check_batches(&mut self, batches: Vec<Batch>) -> Vec<Batch> {
        let Some(Asked { fetch: Fetch::Batches { mut newest, .. }, .. }) = self.asked else {
            return Vec::new();
        };
        let is_next =
            |batch: &Batch| batch.is(&std::mem::replace(&mut newest, batch.header.parent));
        batches.into_iter().take_while(is_next).collect()
    }

    /// Whether `verdicts` are the next ones after `held` in the anchor's tree.
    pub fn check_verdicts(
        &mut self,
        from: ValidatorId,
        verdicts: &[Verdict],
        path: &[Digest],
        mut held: Frontier,
    ) -> bool {
        let (Some(anchor), Some((last, rest))) = (self.anchor, verdicts.split_last()) else {
            return false;
        };
        if self.asked.as_ref().is_none_or(|asked| asked.peer != from) {
            return false;
        }
        rest.iter().for_each(|verdict| held.push(verdict.leaf(), |_, _| {}));
        let is_proved =
            held.continues_to(last.leaf(), path, anchor.verdict_count, anchor.verdict_root);
        if is_proved {
            self.asked = None;
        }
        is_proved
    }

    /// Takes the next piece of the anchor's snapshot.
    pub fn add_piece(
        &mut self,
        from: ValidatorId,
        offset: usize,
        piece: &[u8],
        is_last: bool,
        now: Instant,
    ) -> Piece {
        let Some(Header { snapshot: digest, .. }) = self.anchor else { return Piece::Useless };
        let wanted = Fetch::Snapshot { digest, offset };
        let is_asked = self.asked.as_ref().is_some_and(|a| (a.peer, a.fetch) == (from, wanted));
        let is_sized = is_last || piece.len() == PIECE_BYTES;
        if !is_asked || !is_sized || offset + piece.len() > MAX_SNAPSHOT_BYTES {
            return Piece::Useless;
        }
        self.snapshot.extend_from_slice(piece);
        if !is_last {
            let more = Fetch::Snapshot { digest, offset: self.snapshot.len() };
            return Piece::More(self.ask(from, more, 1, self.piece_due(now)).1);
        }
        self.asked = None;
        let bytes = Bytes::from(std::mem::take(&mut self.snapshot));
        if Digest::of(&[&bytes]) == digest { Piece::Whole(bytes) } else { Piece::Useless }
    }
}

/// About how much one answer carries.
pub const PIECE_BYTES: usize = 128 << 10;

pub enum Piece {
    /// Ask the same peer for this.
    More(Fetch),
    Whole(Bytes),
    Useless,
}
