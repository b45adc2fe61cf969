//! Takes back verdicts in any order, so that one which is lost everywhere costs no other.

use super::{Archive, Lack, Page, Remnant, flushed::Flushed, tree::first_leaf};
use crate::StoreError;
use lattice_protocol::{
    Digest, Finality, Verdict,
    merkle::{self, Frontier, Subtree},
};
use std::{collections::BTreeMap, iter::successors};

/// How many verdicts one search passes over, and how many it asks for.
const SEARCHED_VERDICTS: u64 = 2000;

type Hashes = BTreeMap<Subtree, Digest>;

/// Verdicts that are shown to be the archive's own.
struct Salvaged {
    before: Frontier,
    verdicts: Vec<Verdict>,
    /// The others that their proofs need.
    hashes: Hashes,
    voucher: Option<Finality>,
}

impl Archive {
    /// The next run of verdicts from `from` that are skipped, damaged or not tied. An empty one says where to
    /// look on, and `None` that no more can follow.
    pub fn lacking_from(&self, from: u64) -> Option<Lack> {
        let flushed = &self.0.flushed;
        let checkpoint = flushed.checkpoint.lock().clone();
        let holes = checkpoint.holes.iter().map(|it| it.sequences());
        let doubtful = holes.chain([checkpoint.unchecked]).chain(checkpoint.unlisted);
        let from = doubtful.filter(|it| it.end > from).map(|it| it.start.max(from)).min();
        let (tree_size, root) = (checkpoint.frontier.size(), checkpoint.frontier.root());
        let from = from.filter(|&it| it < tree_size)?;
        let first = |from: u64, is_it: &dyn Fn(u64) -> bool| {
            let end = tree_size.min(from + SEARCHED_VERDICTS);
            (from..end).find(|&at| is_it(at)).unwrap_or(end)
        };
        let is_lacked = |at| flushed.read(at).is_err();
        let start = first(from, &is_lacked);
        let is_skipped = flushed.is_missing(start);
        let end = first(start, &|at| flushed.is_missing(at) != is_skipped || !is_lacked(at));
        Some(Lack { sequences: start..end, tree_size, root })
    }

    /// Keeps as much of `remnant` as is shown to be of `lack`, by its hashes or else by a certificate
    /// that `is_final` accepts. Returns whether there was any.
    pub fn salvage(
        &self,
        remnant: Remnant,
        lack: &Lack,
        is_final: impl Fn(&Finality) -> bool,
    ) -> Result<bool, StoreError> {
        let (_flushing, flushed) = (self.0.flushing.lock(), &self.0.flushed);
        let Some(salvaged) = flushed.check(remnant, lack, is_final) else { return Ok(false) };
        let Salvaged { before, verdicts, hashes, voucher } = salvaged;
        let mut sequences = (before.size()..).take(verdicts.len());
        let is_skipped = flushed.is_missing(before.size());
        // A part of the hole has been filled meanwhile.
        if sequences.any(|at| flushed.is_missing(at) != is_skipped) {
            return Ok(false);
        }
        // First, so that no crash leaves verdicts without their proofs, which no one would then seek.
        let mut checkpoint = flushed.checkpoint.lock().clone();
        checkpoint.keep_spare(hashes.into_iter().chain(before.subtrees()), &flushed.tree);
        checkpoint.vouchers.extend(voucher.map(|it| (it.header.verdict_count, it)));
        flushed.commit(&[], checkpoint)?;
        flushed.review_vouchers()?;
        match is_skipped {
            true => flushed.fill_within(before, &verdicts)?,
            false => flushed.restore(before, &verdicts)?,
        }
        Ok(true)
    }
}

impl Flushed {
    fn check(
        &self,
        Remnant { page, tree, voucher }: Remnant,
        lack: &Lack,
        is_final: impl Fn(&Finality) -> bool,
    ) -> Option<Salvaged> {
        let start = page.verdicts.first()?.sequence;
        let is_shaped = tree.is(tree.size(), tree.root());
        if !is_shaped || tree.size() > lack.tree_size || !lack.sequences.contains(&start) {
            return None;
        }
        let page = page.check(start..lack.sequences.end, tree.size(), tree.root())?;
        let (mut given, mut grown) =
            (Hashes::from_iter(page.before.subtrees()), page.before.clone());
        for verdict in &page.verdicts {
            grown.push(verdict.leaf(), |subtree, hash| _ = given.insert(subtree, hash));
        }
        let onward = page.hashes_onward();
        given.extend(onward.iter().copied());
        let Page { before, mut verdicts, .. } = page;

        // Ever larger subtrees end here, so the last reaches a peak if any does.
        let ends =
            successors(Some(grown.size()), |&end| Some(end & (end - 1)).filter(|&it| it > start));
        let tied = ends.into_iter().find_map(|end| Some((end, self.tie(end, &given, lack)?)));
        let vouches = |it: &Finality| {
            let mut claimed = given.clone().into_iter().chain(tree.subtrees());
            (it.header.verdict_count, it.header.verdict_root) == (tree.size(), tree.root())
                && claimed.all(|(at, hash)| self.hash(at).ok().is_none_or(|own| own == hash))
                && !verdicts.iter().any(|it| self.is_indexed_otherwise(it))
                && is_final(it)
        };
        let is_all_tied = tied.as_ref().is_some_and(|(end, _)| *end == grown.size());
        if let voucher @ Some(_) = voucher.filter(|it| !is_all_tied && vouches(it)) {
            let hashes = onward.into_iter().chain(tree.subtrees()).collect();
            return Some(Salvaged { before, verdicts, hashes, voucher });
        }
        let (end, hashes) = tied?;
        verdicts.truncate((end - start) as usize);
        Some(Salvaged { before, verdicts, hashes, voucher: None })
    }

    /// An index outlasts the hashes, and so can tell a rival's verdict on another block.
    fn is_indexed_otherwise(&self, verdict: &Verdict) -> bool {
        let at = verdict.sequence;
        let is_indexed = !self.is_missing(at) && self.checkpoint.lock().sharded_until(at) > at;
        let indexed = self.index.read().sequence_of((verdict.shard, verdict.slot));
        indexed.is_ok_and(|indexed| indexed.map_or(is_indexed, |indexed| indexed != at))
    }

    /// If the `given` hashes of the verdicts up to `end` lead to the root, returns those on the way.
    fn tie(&self, end: u64, given: &Hashes, lack: &Lack) -> Option<Hashes> {
        let (last, &Lack { tree_size, root, .. }) = (end - 1, lack);
        let hash = |at: Subtree| {
            // Past `end`, a folder that was set aside may have others.
            let own = (first_leaf(at) >= end).then(|| self.hash(at).ok()).flatten();
            own.or(given.get(&at).copied()).ok_or(())
        };
        let leaf = hash(Subtree { level: 0, index: last }).ok()?;
        let path = merkle::path(last, tree_size, hash).ok()?;
        let is_tied = Frontier::load(last, hash).ok()?.continues_to(leaf, &path, tree_size, root);
        is_tied.then(|| Hashes::from_iter(merkle::subtrees_on(&path, leaf, last, tree_size)))
    }
}
