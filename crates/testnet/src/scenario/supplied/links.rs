//! Whether a chain's blocks hang together. The audit would pass the orphans that come of a wrong link, and
//! blame the network for a child whose parent never comes.

use lattice_protocol::{Manifest, Parent};
use std::collections::BTreeMap;

/// The first block that no network could take as part of its shard's chain, and why.
pub(super) fn first_flaw(blocks: &[Manifest]) -> Option<(&Manifest, &'static str)> {
    let (mut heads, mut parents) = (BTreeMap::<_, Option<Parent>>::new(), BTreeMap::new());
    for block in blocks {
        heads.entry(block.shard).or_insert(block.parent);
        parents.insert((block.shard, block.slot), block.as_parent());
    }
    let flaw = |block: &Manifest| match (heads[&block.shard], block.parent) {
        (None, None) => None,
        (None, Some(_)) => Some("it names a parent, and its shard's first block does not"),
        (Some(_), None) => Some("it names no parent, and its shard's first block does"),
        (_, Some(parent)) if parent.slot >= block.slot => Some("its parent's slot is not earlier"),
        (Some(head), Some(parent)) if parent == head => None,
        (_, Some(parent)) => match parents.get(&(block.shard, parent.slot)) {
            None => Some("the file has no block in its parent's slot"),
            Some(&named) if named == parent => None,
            Some(_) => Some("the block in its parent's slot has another digest or result"),
        },
    };
    blocks.iter().find_map(|block| Some((block, flaw(block)?)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Block, HexBytes};

    fn child(parent: Option<Parent>, slot: u32) -> Manifest {
        let (salt, result) = <_>::default();
        Manifest { parent, ..Block { shard: 0, slot, units: 1, salt, result }.into() }
    }

    #[test]
    fn rivals_pass_and_each_wrong_link_is_named() {
        let head = Parent { slot: 0, digest: HexBytes([1; 32]), result: HexBytes([2; 32]) };
        let first = child(Some(head), 5);
        let parent = first.as_parent();
        let flaw = |blocks: &[Manifest]| first_flaw(blocks).map(|(it, flaw)| (it.slot, flaw));
        assert_eq!(flaw(&[first, child(Some(parent), 6), child(Some(head), 7)]), None);
        assert_eq!(flaw(&[child(None, 2), child(None, 1)]), None);
        for (blocks, cause) in [
            ([first, child(None, 6)], "no parent"),
            ([child(None, 5), child(Some(parent), 6)], "names a parent"),
            ([first, child(Some(parent), 4)], "not earlier"),
            ([first, child(Some(Parent { slot: 3, ..parent }), 6)], "no block"),
            ([first, child(Some(Parent { digest: head.digest, ..parent }), 6)], "another digest"),
            ([first, child(Some(Parent { result: head.result, ..parent }), 6)], "another digest"),
        ] {
            let (slot, flaw) = flaw(&blocks).expect(cause);
            assert!(slot == blocks[1].slot && flaw.contains(cause), "{slot}: {flaw}");
        }
    }
}
