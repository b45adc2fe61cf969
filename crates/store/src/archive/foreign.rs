//! Every read is tied to the checkpoint, and every 404 rests on it. But its index may be from a backup
//! of another history, so a start ties it to the journal's tree in turn.

use super::{
    damage::Part,
    flushed::Flushed,
    index::Checkpoint,
    tree::{first_leaf, last_leaf, root_mark},
};
use crate::StoreError;
use lattice_protocol::{
    Digest,
    merkle::{Frontier, Subtree, parent},
};

/// Why the shorter of two trees is not shown to begin the longer.
struct Doubt {
    /// This many first verdicts are the same in both.
    shared: u64,
    /// Otherwise the hashes between the two lead elsewhere.
    are_hashes_lost: bool,
}

impl Flushed {
    /// Disowns the checkpoint unless it begins `promised`, or `promised` begins it.
    pub(super) fn tie_checkpoint_to(&self, promised: &Frontier) -> Result<(), StoreError> {
        let may_be_damage = || {
            self.len() > promised.size()
                && self.doubt(promised).is_some_and(|it| it.are_hashes_lost)
        };
        if may_be_damage() {
            self.repair_alone()?;
        }
        // A journal that has gone back must not cost verdicts which the folder has, and may have served.
        // They are served again only under a certificate that has them.
        let is_backed = || {
            let last = self.tree.listing(self.len() - 1);
            last.is_some_and(|it| it.root == root_mark(&self.frontier()))
        };
        if self.doubt(promised).is_none() || (may_be_damage() && is_backed()) {
            return Ok(());
        }
        self.disown(promised)
    }

    /// Goes on from `own`, and keeps only what the checkpoint has about verdicts that are in that too.
    /// No verdict's bytes are written over, and each listing counts again once it is tied.
    pub fn disown(&self, own: &Frontier) -> Result<(), StoreError> {
        let shared = self.doubt(own).map_or(own.size(), |it| it.shared);
        let Checkpoint { mut holes, mut spare, mut vouchers, .. } = self.checkpoint.lock().clone();
        spare.extend(holes.iter().flat_map(|hole| hole.hashes()));
        spare.retain(|&at, _| last_leaf(at) < shared);
        holes.retain(|hole| hole.sequences().end <= shared);
        vouchers.retain(|&count, _| count <= shared);
        let (frontier, unchecked) = (own.clone(), 0..own.size());
        let end = self.verdicts.len()?.max(self.tree.end_of(unchecked.clone()));
        self.tied.forget();
        *self.beyond_rebuilding.lock() = 0..0;
        self.damage.note(Part::Index);
        self.damage.clear(|part| part != Part::Index);
        let others = Checkpoint::default();
        self.replace_index(Checkpoint {
            frontier,
            end,
            holes,
            unchecked,
            spare,
            vouchers,
            ..others
        })
    }

    /// Beside a foreign `tree`, the node may still have its own `verdicts`, and perhaps their last copy.
    pub(super) fn list_anew_if_contradicted(&self) -> Result<(), StoreError> {
        let differs = |(at, hash)| self.tree.hash(at).is_some_and(|listed| listed != hash);
        if self.frontier().subtrees().any(differs) && !self.list_from_verdicts(0..self.len())? {
            self.suspect(0..self.len())?;
        }
        Ok(())
    }

    fn doubt(&self, promised: &Frontier) -> Option<Doubt> {
        let indexed = self.frontier();
        let (short, long) = if indexed.size() < promised.size() {
            (&indexed, promised)
        } else {
            (promised, &indexed)
        };
        let mut peaks = long.subtrees().filter(|&(at, _)| first_leaf(at) < short.size());
        peaks.find_map(|(at, hash)| {
            let grown = self.grown_from(short, at);
            let (shared, are_hashes_lost) = (first_leaf(at), grown.is_none());
            (grown != Some(hash)).then_some(Doubt { shared, are_hashes_lost })
        })
    }

    /// The hash of `at`, from the peaks of `start` and the stored hashes after those.
    fn grown_from(&self, start: &Frontier, at: Subtree) -> Option<Digest> {
        if first_leaf(at) >= start.size() {
            return self.hash(at).ok();
        }
        let peak = start.subtrees().find(|(peak, _)| *peak == at);
        let half = |nth| Subtree { level: at.level - 1, index: 2 * at.index + nth };
        let joined =
            || Some(parent(self.grown_from(start, half(0))?, self.grown_from(start, half(1))?));
        peak.map(|(_, hash)| hash).or_else(joined)
    }
}
