//! How a block's statement names bytes that travel apart from it.

use crate::{
    Digest,
    merkle::{self, Subtree, leaf},
};
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, num::NonZeroU32, ops::Range};
use utoipa::ToSchema;

/// Each is a leaf, so that one which a peer sends can be checked alone.
pub const PIECE_BYTES: usize = 16_384;

/// Some bytes, by their length and the root of the Merkle tree over their pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Content {
    #[schema(value_type = u32, minimum = 1)]
    pub length: NonZeroU32,
    #[schema(value_type = String)]
    pub root: Digest,
}

impl Content {
    /// `None` for no bytes, and for 4 GiB or more.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        PieceTree::of(bytes).map(|tree| tree.content)
    }

    pub fn bytes(&self) -> usize {
        self.length.get() as usize
    }

    /// What a file of these bytes takes on a usual disk, and so what they cost a shard's quota.
    pub fn room(&self) -> u64 {
        u64::from(self.length.get()).next_multiple_of(4096)
    }

    pub fn pieces(&self) -> usize {
        self.bytes().div_ceil(PIECE_BYTES)
    }

    /// Where a piece lies among the bytes. It is empty past the last.
    pub fn span(&self, index: usize) -> Range<usize> {
        let start = |index: usize| index.saturating_mul(PIECE_BYTES).min(self.bytes());
        start(index)..start(index.saturating_add(1))
    }

    /// Whether `path` proves that this is piece number `index`.
    pub fn has_piece(&self, index: usize, piece: &[u8], path: &[Digest]) -> bool {
        let (at, size) = (index as u64, self.pieces() as u64);
        piece.len() == self.span(index).len()
            && merkle::root_from_path(leaf(piece), at, size, path) == Some(self.root)
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        [&self.length.get().to_be_bytes()[..], &self.root.0].concat()
    }

    /// With the bytes that follow it.
    pub(crate) fn read(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (&length, rest) = bytes.split_first_chunk()?;
        let (&root, rest) = rest.split_first_chunk()?;
        let length = NonZeroU32::new(u32::from_be_bytes(length))?;
        Some((Self { length, root: crate::HexBytes(root) }, rest))
    }
}

/// The hashes with which a holder of all the bytes proves any piece. They take 0.4% of the bytes' room.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PieceTree {
    content: Content,
    /// The perfect subtrees of each height, from the left.
    levels: Vec<Vec<Digest>>,
}

impl PieceTree {
    /// `None` for no bytes, and for 4 GiB or more.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        let length = NonZeroU32::new(bytes.len().try_into().ok()?)?;
        Some(Self::over(length, bytes.chunks(PIECE_BYTES).map(leaf)))
    }

    /// `None` unless these are the leaves of `content`.
    pub fn from_leaves(content: Content, leaves: &[Digest]) -> Option<Self> {
        let tree = Self::over(content.length, leaves.iter().copied());
        (leaves.len() == content.pieces() && tree.content == content).then_some(tree)
    }

    fn over(length: NonZeroU32, leaves: impl Iterator<Item = Digest>) -> Self {
        let (mut edge, mut levels) = (merkle::Frontier::default(), Vec::<Vec<_>>::new());
        for leaf in leaves {
            edge.push(leaf, |at, hash| match levels.get_mut(usize::from(at.level)) {
                Some(level) => level.push(hash),
                None => levels.push(vec![hash]),
            });
        }
        Self { content: Content { length, root: edge.root() }, levels }
    }

    pub fn content(&self) -> Content {
        self.content
    }

    /// [`merkle::leaf`] of each piece.
    pub fn leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    /// What [`Content::has_piece`] needs. `None` past the last piece.
    pub fn path(&self, index: usize) -> Option<Vec<Digest>> {
        let size = self.content.pieces();
        let stored = |at: Subtree| Ok(self.levels[usize::from(at.level)][at.index as usize]);
        (index < size).then(|| {
            let Ok(path) = merkle::path::<Infallible>(index as u64, size as u64, stored);
            path
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::parent;

    #[test]
    fn the_root_is_over_pieces() {
        let bytes = Vec::from_iter((0..2 * PIECE_BYTES + 1).map(|at| (at % 251) as u8));
        let [a, b, c] = [0, 1, 2].map(|n| leaf(bytes.chunks(PIECE_BYTES).nth(n).unwrap()));
        assert_eq!(Content::of(&bytes[..PIECE_BYTES]).unwrap().root, a);
        assert_eq!(Content::of(&bytes).unwrap().root, parent(parent(a, b), c));
        assert_eq!(Content::of(&[]), None);
    }

    #[test]
    fn a_piece_is_proved_in_its_place_and_in_no_other() {
        for length in [1, PIECE_BYTES, PIECE_BYTES + 1, 7 * PIECE_BYTES - 5] {
            let bytes = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            let tree = PieceTree::of(&bytes).unwrap();
            let content = tree.content();
            for index in 0..content.pieces() {
                let (piece, path) = (&bytes[content.span(index)], tree.path(index).unwrap());
                assert!(content.has_piece(index, piece, &path));
                assert!(!content.has_piece(index + 1, piece, &path));
                assert!(!content.has_piece(index, &vec![255; piece.len()], &path));
            }
            assert_eq!(tree.path(content.pieces()), None);
            assert_eq!(PieceTree::from_leaves(content, tree.leaves()).as_ref(), Some(&tree));
            assert_eq!(PieceTree::from_leaves(content, &tree.leaves()[1..]), None);
        }
    }

    #[test]
    fn a_root_over_pieces_of_another_length_proves_nothing() {
        let short = Content::of(b"abc").unwrap();
        let claimed = Content { length: NonZeroU32::new(4).unwrap(), ..short };
        assert!(!claimed.has_piece(0, b"abc", &[]));
    }
}
