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
/// Its release gave out the last ids that name no history.
const LAST_UNNAMED_PROTOCOL: u16 = 5;

/// The start of a history's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryTag(pub u64);

impl HistoryTag {
    pub fn of(history: &Digest) -> Self {
        Self(u64::from_be_bytes(*history.0.first_chunk().expect("a digest is longer")))
    }

    /// The latest in which an id without a tag can have been given out.
    pub fn unnamed(genesis: &Committee) -> Self {
        let anchors = genesis.genesis().anchors.iter();
        let early =
            anchors.take_while(|it| it.header.version <= LAST_UNNAMED_PROTOCOL && !it.is_tagged());
        Self::of(&genesis.histories()[early.count()])
    }

    /// Those that a request names. A proxy may have joined several headers with commas.
    pub fn all_in(headers: &HeaderMap, genesis: &Committee) -> Result<Vec<Self>, ErrorBody> {
        let lists =
            headers.get_all(HISTORY_HEADER).iter().map(|it| it.to_str().unwrap_or_default());
        let tags = lists.flat_map(|list| list.split(',')).map(|tag| match tag.trim() {
            UNNAMED => Ok(Self::unnamed(genesis)),
            tag => tag.parse().map(Self),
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
