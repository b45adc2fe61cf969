//! A checksum shows that a listing is whole, and not that it is of this history. So a stored hash counts
//! only once it is *tied*: it leads to a peak of the checkpoint, or else to a voucher's root.

use super::{
    damage::Part,
    flushed::Flushed,
    tree::{Listing, last_leaf},
};
use crate::StoreError;
use lattice_protocol::{
    Digest,
    merkle::{Frontier, Subtree, parent},
};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// Of each level, so that about as many readers in different places keep their own.
const REMEMBERED_HASHES: u64 = 64;

/// Hashes that were tied lately. The next verdict of a page meets one after a step or two.
#[derive(Default)]
pub struct Tied(Mutex<BTreeMap<Subtree, (Subtree, Digest)>>);

impl Tied {
    fn place(at: Subtree) -> Subtree {
        Subtree { index: at.index % REMEMBERED_HASHES, ..at }
    }

    fn get(&self, at: Subtree) -> Option<Digest> {
        self.0.lock().get(&Self::place(at)).filter(|(its, _)| *its == at).map(|(_, hash)| *hash)
    }

    fn extend(&self, hashes: Vec<(Subtree, Digest)>) {
        self.0.lock().extend(hashes.into_iter().map(|it| (Self::place(it.0), it)));
    }

    pub fn forget(&self) {
        self.0.lock().clear();
    }
}

/// The one that holds `inner`.
fn peak_over(inner: Subtree, tree: &Frontier) -> Option<(Subtree, Digest)> {
    tree.subtrees().find(|&(peak, _)| last_leaf(peak) >= last_leaf(inner))
}

impl Flushed {
    /// Fails if hashes on the way are lost, and no voucher stands in for them.
    fn is_tied(&self, at: Subtree, hash: Digest) -> Result<bool, StoreError> {
        let peak = peak_over(at, &self.checkpoint.lock().frontier).ok_or(StoreError::Missing)?;
        self.leads_to(peak, at, hash).or_else(|loss| {
            let counts = Vec::from_iter(self.checkpoint.lock().vouchers.keys().copied());
            let vouches = |count| {
                let peak = peak_over(at, &self.vouched_tree(count).ok()??)?;
                self.leads_to(peak, at, hash).ok().filter(|&it| it)
            };
            counts.into_iter().filter(|&it| it > last_leaf(at)).find_map(vouches).ok_or(loss)
        })
    }

    /// That of the voucher for so many verdicts. `None` if the archive has other hashes.
    fn vouched_tree(&self, count: u64) -> Result<Option<Frontier>, StoreError> {
        let tree = Frontier::load(count, |at| self.hash(at))?;
        let root = self.checkpoint.lock().vouchers.get(&count).map(|it| it.header.verdict_root);
        Ok((root == Some(tree.root())).then_some(tree))
    }

    fn leads_to(
        &self,
        (peak, top): (Subtree, Digest),
        mut at: Subtree,
        mut hash: Digest,
    ) -> Result<bool, StoreError> {
        let mut way = Vec::new();
        let known = loop {
            if let Some(known) = if at == peak { Some(top) } else { self.tied.get(at) } {
                break known;
            }
            let sibling = Subtree { index: at.index ^ 1, ..at };
            let beside = self.hash(sibling)?;
            way.extend([(at, hash), (sibling, beside)]);
            hash = if at < sibling { parent(hash, beside) } else { parent(beside, hash) };
            at = Subtree { level: at.level + 1, index: at.index / 2 };
        };
        if known == hash {
            self.tied.extend(way);
        }
        Ok(known == hash)
    }

    pub(super) fn ensure_tied(&self, at: Subtree, hash: Digest) -> Result<(), StoreError> {
        match self.is_tied(at, hash)? {
            true => Ok(()),
            false if self.is_missing(last_leaf(at)) => Err(StoreError::Missing),
            false => Err(self.damage.note(Part::Untied(last_leaf(at)))),
        }
    }

    /// For when hashes have come back. If they contradict a voucher, that was of the other side of a
    /// fork, and its verdicts count as damage from here on.
    pub(super) fn review_vouchers(&self) -> Result<(), StoreError> {
        self.tied.forget();
        let mut checkpoint = self.checkpoint.lock().clone();
        let leads_elsewhere = |(at, hash)| matches!(self.is_tied(at, hash), Ok(false));
        let is_rival = |&count: &u64| {
            let tree = self.vouched_tree(count);
            tree.is_ok_and(|tree| tree.is_none_or(|it| it.subtrees().any(leads_elsewhere)))
        };
        let rivals = Vec::from_iter(checkpoint.vouchers.keys().copied().filter(is_rival));
        let Some(&count) = rivals.last() else { return Ok(()) };
        tracing::error!(
            "the log has forked: of the first {count} verdicts, this folder has served some on the \
             other side's certificate. It fetches this side's, and keeps the others' bytes"
        );
        checkpoint.vouchers.retain(|count, _| !rivals.contains(count));
        self.tied.forget();
        self.damage.note(Part::Index);
        self.replace_index(checkpoint)
    }

    pub fn tied_hash(&self, at: Subtree) -> Result<Digest, StoreError> {
        self.hash(at).and_then(|hash| self.ensure_tied(at, hash).map(|()| hash))
    }

    pub(super) fn tied_listing(&self, index: u64) -> Option<Listing> {
        let is_tied = |it: &Listing| self.is_tied(Subtree { level: 0, index }, it.hashes[0]);
        self.tree.listing(index).filter(|it| matches!(is_tied(it), Ok(true)))
    }
}
