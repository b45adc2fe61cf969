//! What the bytes of each [`Item`] are: how a peer makes them, and how they are checked.

use crate::{
    Item,
    chain::{Chain, SNAPSHOT_HEIGHTS},
};
use bytes::Bytes;
use lattice_ordering::Batch;
use lattice_protocol::{Digest, Finality, Genesis, Header};
use lattice_store::{Archive, Page, ProvedPage};
use serde::Serialize;

/// With its envelope a piece fits one datagram, even on a detour, so a loss costs no more than it.
pub const PIECE_BYTES: usize = 1088;
pub const MAX_ASKED_PIECES: usize = 64;
/// About how long a page of verdicts or a run of batches should be.
pub const PAGE_BYTES: usize = 128 << 10;
pub const MAX_PAGE_VERDICTS: u64 = 2000;
/// A page may run a little past its length, and then by one more verdict or batch.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// With room for its head, and for the verdicts' frontier.
pub const MAX_SNAPSHOT_BYTES: usize = lattice_ledger::MAX_LEDGER_BYTES + (1 << 20);
/// Up to this many heights before a snapshot are replayed, not skipped.
pub const REPLAYED_HEIGHTS: u64 = 16;

fn encoded(content: &impl Serialize) -> Bytes {
    postcard::to_stdvec(content).expect("items are plain data").into()
}

impl Item {
    pub(super) fn most_pieces(&self) -> usize {
        let is_snapshot = matches!(self, Self::Snapshot { .. });
        if is_snapshot { MAX_SNAPSHOT_BYTES } else { MAX_PAGE_BYTES }.div_ceil(PIECE_BYTES)
    }

    /// `None` if this node lacks it, or its copy is damaged.
    pub(crate) fn encode(&self, chain: &Chain, archive: &Archive) -> Option<Bytes> {
        match *self {
            Self::Batches { newest, above } => {
                Some(encoded(&run(chain, (newest, above), |batch| batch.body.len())?))
            }
            Self::Headers { newest, above } => {
                let batches = run(chain, (newest, above), |_| 0)?;
                Some(encoded(&Vec::from_iter(batches.iter().map(|batch| batch.header))))
            }
            Self::Verdicts { from, to, size } => {
                let sequences = from..to.min(from.saturating_add(MAX_PAGE_VERDICTS));
                Some(encoded(
                    &archive.proved_page(sequences, size, PAGE_BYTES + PAGE_BYTES / 4).ok()?,
                ))
            }
            Self::Snapshot { digest } => chain
                .snapshots()
                .find(|snapshot| snapshot.batch.header.snapshot == digest)
                .map(|snapshot| snapshot.bytes.clone()),
            Self::Leaf { sequence, size } => {
                Some(encoded(&archive.proved_leaf(sequence, size).ok()?))
            }
            Self::Remnant { .. } => None,
        }
    }

    /// The same for a remnant. `finality` is the node's latest.
    pub(crate) fn encode_remnant(
        &self,
        archive: &Archive,
        finality: impl FnOnce() -> Option<Finality>,
        genesis: &Genesis,
    ) -> Option<Bytes> {
        let Self::Remnant { from, to, size } = *self else { return None };
        let sequences = from..to.min(from.saturating_add(MAX_PAGE_VERDICTS));
        // A folder that was given up has this history's verdicts only up to some anchor.
        let kept = genesis.anchors.iter().flat_map(|it| [&it.header, it.last_header()]);
        let shared = kept.map(|it| it.verdict_count).filter(|&it| it > from).fold(size, u64::min);
        let own = archive.remnant(sequences.clone(), size, finality(), PAGE_BYTES);
        Some(encoded(&own.or_else(|| archive.remnant_set_aside(sequences, shared, PAGE_BYTES))?))
    }
}

/// A batch and its ancestors, until those above a height or down to a snapshot's are all there, or fill a page.
fn run(
    chain: &Chain,
    (newest, above): (Digest, u64),
    bytes_of: fn(&Batch) -> usize,
) -> Option<Vec<&Batch>> {
    let mut last = chain.batch(&newest)?;
    let (mut batches, mut bytes) = (vec![last], bytes_of(last));
    let is_anchor = |height: u64| {
        height.is_multiple_of(SNAPSHOT_HEIGHTS) && height.saturating_sub(above) > REPLAYED_HEIGHTS
    };
    while bytes < PAGE_BYTES
        && !is_anchor(last.header.height)
        && let Some(parent) = chain.batch(&last.header.parent)
        && parent.header.height > above
    {
        bytes += bytes_of(parent) + size_of_val(&parent.header);
        batches.push(parent);
        last = parent;
    }
    Some(batches)
}

/// A header and its ancestors, newest first, if each is the one that the last names.
pub fn check_headers(bytes: &[u8], mut newest: Digest) -> Option<Vec<Header>> {
    let headers: Vec<Header> = postcard::from_bytes(bytes).ok()?;
    let is_next = |it: &Header| it.digest() == std::mem::replace(&mut newest, it.parent);
    (!headers.is_empty() && headers.iter().all(is_next)).then_some(headers)
}

/// The same for whole batches.
pub fn check_batches(bytes: &[u8], mut newest: Digest) -> Option<Vec<Batch>> {
    let batches: Vec<Batch> = postcard::from_bytes(bytes).ok()?;
    let is_next = |batch: &Batch| batch.is(&std::mem::replace(&mut newest, batch.header.parent));
    (!batches.is_empty() && batches.iter().all(is_next)).then_some(batches)
}

/// A start of the verdicts `from..to`, if they are in the tree of `size` that has this `root`.
pub fn check_page(bytes: &[u8], from: u64, to: u64, size: u64, root: Digest) -> Option<Page> {
    postcard::from_bytes::<ProvedPage>(bytes).ok()?.check(from..to, size, root)
}
