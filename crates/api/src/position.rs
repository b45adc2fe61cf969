//! Whether a client's place among the verdicts still means the same. A network that is continued
//! gives up verdicts, and uses their numbers again (`docs/recovery.md`).

use crate::{
    feed::Cursor,
    wire::{ErrorBody, ErrorCode, Resume},
};
use axum::http::HeaderMap;
use lattice_protocol::{Anchor, Committee, Digest};

/// Of a page, and of the request that goes on from it.
pub const HISTORY_HEADER: &str = "lattice-history";
/// Its value after a page that had none, from a node of 0.5.0 or earlier.
pub const UNNAMED: &str = "none";

/// The start of a history's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryTag(pub u64);

impl HistoryTag {
    pub fn of(history: &Digest) -> Self {
        Self(u64::from_be_bytes(*history.0.first_chunk().expect("a digest is longer")))
    }

    /// A position that names none may be from any, and the first has the least that all have kept.
    pub fn unnamed(genesis: &Committee) -> Self {
        Self::of(genesis.id())
    }

    /// Fails unless the verdicts before `from` are the same as in each history that the request names.
    pub fn check_page(
        from: u64,
        headers: &HeaderMap,
        genesis: &Committee,
    ) -> Result<(), ErrorBody> {
        let named = Self::all_in(headers, genesis)?;
        named.iter().try_for_each(|tag| tag.anchors_since(genesis, from).map(drop))?;
        let refusal = Self::unnamed(genesis).anchors_since(genesis, from).err();
        let Some(refusal) = refusal.filter(|_| named.is_empty()) else { return Ok(()) };
        let step = ErrorCode::OtherHistory.because(
            "the network has been continued, so `from` needs the header Lattice-History of the page \
             that gave it. Send that back with each page's `next`. If you have not kept it, read \
             again from `resume`, since later verdicts may have been replaced",
        );
        Err(ErrorBody { resume: refusal.resume, ..step })
    }

    /// Each is a page's tag or a history's whole id. A proxy may have joined several with commas.
    fn all_in(headers: &HeaderMap, genesis: &Committee) -> Result<Vec<Self>, ErrorBody> {
        let lists =
            headers.get_all(HISTORY_HEADER).iter().map(|it| it.to_str().unwrap_or_default());
        let tags = lists.flat_map(|list| list.split(',')).map(|tag| match tag.trim() {
            UNNAMED => Ok(Self::unnamed(genesis)),
            tag => tag.parse().map(Self).or_else(|_| tag.parse().map(|id| Self::of(&id))),
        });
        let tags = tags.collect::<Result<_, _>>();
        tags.map_err(|_| ErrorCode::BadRequest.because("Lattice-History is not a page's"))
    }

    /// The continuations since this history, if they have all kept its first `seen` verdicts.
    pub fn anchors_since(self, genesis: &Committee, seen: u64) -> Result<&[Anchor], ErrorBody> {
        let passed = genesis.histories().iter().position(|id| Self::of(id) == self);
        let passed = passed.ok_or_else(|| {
            ErrorCode::OtherHistory
                .because("this position is in a history that the node's genesis file lacks")
        })?;
        let anchors = &genesis.genesis().anchors[passed..];
        // Both sides of a fork have one id, and no anchor says where they parted.
        let kept = |it: &Anchor| if it.forked { 0 } else { it.last_header().verdict_count };
        let least = anchors.iter().map(kept).min();
        let Some(from) = least.filter(|&kept| kept < seen) else { return Ok(anchors) };
        let after = Cursor::before(from, genesis).to_string();
        let refusal = ErrorCode::OtherHistory.because(format!(
            "the network has been continued, and verdicts from number {from} on may have been \
             replaced: get the new genesis file, and read them again"
        ));
        Err(ErrorBody { resume: Some(Resume { from, after }.into()), ..refusal })
    }
}
