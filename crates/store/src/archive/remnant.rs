//! Whatever an archive has of verdicts that none can give in order: a backup ends too soon, a folder
//! that was set aside goes on differently, and any may lack the first of them.

use super::{Archive, ProvedPage, scrub::Unopened};
use lattice_protocol::{
    Digest, Finality, Verdict,
    merkle::{Frontier, Subtree},
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remnant {
    /// Proved in `tree`.
    pub page: ProvedPage,
    /// The asker's, or a smaller one.
    pub tree: Frontier,
    /// Of a header that commits to `tree`, in case the hashes that tie that to the asker's are lost.
    pub voucher: Option<Finality>,
}

impl Archive {
    /// The first run that it has of `sequences`, for an archive of `size`. `finality` is its node's latest.
    pub fn remnant(
        &self,
        sequences: Range<u64>,
        size: u64,
        finality: Option<Finality>,
        most_bytes: usize,
    ) -> Option<Remnant> {
        // The asker may have the hashes that tie what this archive cannot.
        let untied = |at| Some(self.0.flushed.read_untied(at).ok()?.0);
        let read = |at| self.unflushed(at).map(|row| row.verdict()).or_else(|| untied(at));
        let reach = size.min(self.len());
        let mut held = sequences.start..sequences.end.min(reach);
        // These come first, since an asker that refuses a certificate would never get past it.
        let is_provable = |&at: &u64| self.path(at, size).is_ok() && read(at).is_some();
        let start = held.clone().find(is_provable);
        let start = start.or_else(|| held.find(|&at| read(at).is_some()))?;
        let vouched = finality.into_iter().chain(self.vouchers());
        let trees = [(size, None)]
            .into_iter()
            .chain(vouched.map(|it| (it.header.verdict_count, Some(it))))
            .chain([(reach, None), (self.0.flushed.held_from(start).end, None)]);
        trees.filter(|(size, _)| *size <= reach).find_map(|tree| {
            Remnant::of(start..sequences.end, tree, most_bytes, read, |at| self.hash(at).ok())
        })
    }

    /// The same of the folders that `reset` has set aside. Their first `size` verdicts should be this
    /// history's, which is for the asker to check.
    pub fn remnant_set_aside(
        &self,
        sequences: Range<u64>,
        size: u64,
        most_bytes: usize,
    ) -> Option<Remnant> {
        self.0.flushed.tree.0.set_aside().into_iter().map(Unopened::new).find_map(|folder| {
            let size = size.min(folder.len());
            let mut held = sequences.start..sequences.end.min(size);
            let start = held.find(|&at| folder.verdict(at).is_some())?;
            let (read, hash) = (|at| folder.verdict(at), |at| folder.hash(at));
            Remnant::of(start..sequences.end, (size, None), most_bytes, read, hash)
        })
    }
}

impl Remnant {
    fn of(
        sequences: Range<u64>,
        (size, voucher): (u64, Option<Finality>),
        most_bytes: usize,
        read: impl Fn(u64) -> Option<Verdict>,
        hash: impl Fn(Subtree) -> Option<Digest>,
    ) -> Option<Self> {
        let (read, hash) = (|at| read(at).ok_or(()), |at| hash(at).ok_or(()));
        let sequences =
            Some(sequences.start..sequences.end.min(size)).filter(|it| !it.is_empty())?;
        let tree = Frontier::load(size, hash).ok()?;
        Some(Self {
            page: ProvedPage::of(sequences, size, most_bytes, read, hash).ok()?,
            tree,
            voucher,
        })
    }
}
