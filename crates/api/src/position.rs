//! Whether a client's place among the verdicts still means the same. A network that is continued
//! gives up verdicts, and uses their numbers again (`docs/recovery.md`).

use crate::wire::{ErrorBody, ErrorCode};
use lattice_protocol::{Anchor, Committee, Digest};

/// Of a page, and of the request that goes on from it.
pub const HISTORY_HEADER: &str = "lattice-history";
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
        let early = anchors.take_while(|it| it.header.version <= LAST_UNNAMED_PROTOCOL);
        Self::of(&genesis.histories()[early.count()])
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
        match anchors.iter().map(kept).min().filter(|&kept| kept < seen) {
            None => Ok(anchors),
            Some(kept) => Err(ErrorCode::OtherHistory.because(format!(
                "the network has been continued, and verdicts from number {kept} on may have been \
                 replaced: get the new genesis file, and read them again"
            ))),
        }
    }
}
