//! How a block's statement names bytes that travel apart from it.

use crate::{
    Digest,
    merkle::{Frontier, leaf},
};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;
use utoipa::ToSchema;

/// Each is a leaf, so that one which a peer sends can be checked alone.
const PIECE_BYTES: usize = 16_384;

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
        let (length, mut tree) =
            (NonZeroU32::new(bytes.len().try_into().ok()?)?, Frontier::default());
        bytes.chunks(PIECE_BYTES).for_each(|piece| tree.push(leaf(piece), |_, _| {}));
        Some(Self { length, root: tree.root() })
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
}
