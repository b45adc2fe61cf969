//! How bytes are cut for their way, and who keeps each part.

use bytes::Bytes;
use lattice_protocol::{Content, Digest, Manifest, PIECE_BYTES, Seats, ValidatorId, merkle};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible};

/// A power of two times a piece, so that a part is a subtree of the signed tree.
pub const PART_BYTES: usize = 4 * PIECE_BYTES;
/// With 3% of the validators absent, one block of 1 MB in 2,000 then has a part without a keeper.
const KEEPERS: usize = 3;

/// A block's data or its code. Shards share nothing, so that none can hold up another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub shard: u16,
    pub content: Content,
}

impl Key {
    pub fn all_of(block: &Manifest) -> impl Iterator<Item = Self> + use<> {
        let shard = block.shard;
        block.data.into_iter().chain(block.code).map(move |content| Self { shard, content })
    }

    pub(crate) fn length(&self) -> usize {
        self.content.bytes()
    }

    pub fn parts(&self) -> u32 {
        self.length().div_ceil(PART_BYTES) as u32
    }

    pub(crate) fn length_of(&self, index: u32) -> usize {
        self.length().saturating_sub(index as usize * PART_BYTES).min(PART_BYTES)
    }

    /// A number that all validators draw alike.
    pub(crate) fn lot(&self, index: u32, nth: u32) -> u64 {
        let (shard, root) = (self.shard.to_be_bytes(), self.content.root.0);
        let lot = Digest::of(&[
            b"lattice-keeper",
            &shard,
            &root,
            &index.to_be_bytes(),
            &nth.to_be_bytes(),
        ]);
        u64::from_be_bytes(*lot.0.first_chunk().expect("32 bytes"))
    }

    pub fn keepers(&self, index: u32, seats: &Seats) -> Vec<ValidatorId> {
        let (mut keepers, mut nth) = (Vec::new(), 0);
        while keepers.len() < KEEPERS.min(seats.count()) {
            let drawn = seats.at_rank((self.lot(index, nth) % seats.count() as u64) as usize);
            keepers.extend((!keepers.contains(&drawn)).then_some(drawn));
            nth += 1;
        }
        keepers
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    /// In the tree whose leaves are the parts' own roots, which has the same root.
    pub path: Vec<Digest>,
    pub bytes: Bytes,
}

impl Part {
    pub(crate) fn belongs_to(&self, key: &Key) -> bool {
        let (index, parts) = (self.index.into(), key.parts().into());
        let root = |own| merkle::root_from_path(own, index, parts, &self.path);
        self.bytes.len() == key.length_of(self.index)
            && Content::of(&self.bytes).and_then(|own| root(own.root)) == Some(key.content.root)
    }
}

/// `None` if these are not the key's bytes.
pub(crate) fn cut(key: &Key, bytes: &Bytes) -> Option<Vec<Part>> {
    let (mut tree, mut subtrees) = (merkle::Frontier::default(), BTreeMap::new());
    for part in bytes.chunks(PART_BYTES) {
        tree.push(Content::of(part)?.root, |subtree, hash| _ = subtrees.insert(subtree, hash));
    }
    let part = |(index, part): (u32, &[u8])| {
        let stored = |subtree| Ok::<_, Infallible>(subtrees[&subtree]);
        let Ok(path) = merkle::path(index.into(), tree.size(), stored);
        Part { index, path, bytes: bytes.slice_ref(part) }
    };
    (bytes.len() == key.length() && tree.root() == key.content.root)
        .then(|| (0..).zip(bytes.chunks(PART_BYTES)).map(part).collect())
}

#[test]
fn a_part_proves_itself_against_the_signed_root_and_no_changed_one_does() {
    for length in [1, PIECE_BYTES + 1, PART_BYTES, PART_BYTES + 1, 7 * PART_BYTES - PIECE_BYTES] {
        let bytes = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
        let key = Key { shard: 0, content: Content::of(&bytes).unwrap() };
        assert_eq!(cut(&key, &bytes.slice(1..)), None);
        for part in cut(&key, &bytes).unwrap() {
            assert!(part.belongs_to(&key));
            let flipped = part.bytes.iter().map(|byte| byte ^ 1).collect();
            assert!(!Part { bytes: flipped, ..part.clone() }.belongs_to(&key));
            assert!(!Part { index: part.index ^ 1, ..part }.belongs_to(&key));
        }
    }
}
