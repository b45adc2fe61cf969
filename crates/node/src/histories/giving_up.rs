//! How many verdicts a data folder would lose by passing an anchor (`docs/recovery.md`, rule A4).
//!
//! A quorum has the notarization of every served verdict on disk, and the rest are too few to begin a
//! history. So if each operator must name this number, no continuation loses a verdict unawares.

use super::{Batches, read_note};
use crate::{Node, NodeError, record::Record};
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Anchor, Committee, Digest};
use lattice_store::{Archive, Disk, Journaled, Note};
use std::sync::Arc;

/// Verdicts that may have been served, and that the genesis file does not keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct GivenUp {
    pub verdicts: u64,
    /// The node has served heights that its folder no longer has, as after damage to its journal.
    pub may_be_more: bool,
}

impl Node {
    /// It writes nothing.
    pub fn verdicts_given_up(
        genesis: &Committee,
        folder: Arc<dyn Disk>,
    ) -> Result<GivenUp, NodeError> {
        count(genesis, folder, 0)
    }

    /// The same for the folders inside it, in which a reset may have hidden them. Only the last
    /// anchor counts, since the earlier ones have been passed, and an unreadable folder shows nothing.
    pub fn verdicts_given_up_aside(genesis: &Committee, folder: &dyn Disk) -> GivenUp {
        let last = genesis.genesis().anchors.len().saturating_sub(1);
        let counts = folder.set_aside().into_iter().flat_map(|it| count(genesis, it, last));
        counts.max().unwrap_or_default()
    }
}

/// With the id of its history.
type Certified = (Digest, CertifiedBallot);

/// None for a folder that is only of histories before the `first`.
fn count(genesis: &Committee, folder: Arc<dyn Disk>, first: usize) -> Result<GivenUp, NodeError> {
    let anchors = &genesis.genesis().anchors;
    let Some(last) = anchors.len().checked_sub(1) else { return Ok(GivenUp::default()) };
    let journal = Journaled::read(&*folder, genesis.id())?.map(|it| it.records).unwrap_or_default();
    let (mut certified, mut records) = (Vec::new(), Vec::new());
    for bytes in journal {
        match postcard::from_bytes(&bytes)? {
            Record::Certified(it) => certified.push((*genesis.id(), it)),
            Record::ReleasedCertificate(it) => certified.push((*genesis.id(), it.into())),
            Record::Continued(history, it) => certified.push((history, it)),
            other => records.push(other),
        }
    }
    let served = Note::last_final(folder.clone()).read().and_then(|it| read_note(genesis, &it));
    if certified.is_empty() {
        certified.extend(served.clone());
    }
    // One that the file does not name was begun beside the last.
    let place = |history: &Digest| genesis.histories().iter().position(|it| it == history);
    let latest = certified.iter().map(|(history, _)| place(history).unwrap_or(last));
    let latest = latest.max().unwrap_or(last);
    if latest < first {
        return Ok(GivenUp::default());
    }
    // A folder that has followed the file's own history has passed the anchor already.
    let Some(anchor) = anchors.get(latest) else { return Ok(GivenUp::default()) };
    let batches = Batches::of(&records);
    let is_given_up = |(history, CertifiedBallot { ballot, .. }): &&Certified| {
        ballot.kind.is_binding()
            && history != genesis.history_at(ballot.view)
            && place(history).is_none_or(|it| it == latest)
    };
    let given_up = certified.iter().filter(is_given_up);
    let journaled = given_up.map(|(_, it)| batches.verdicts_beyond(anchor, it.ballot.header));
    let is_lost = |(_, it): &Certified| {
        let header = it.ballot.header;
        !batches.headers.contains_key(&header) && header != anchor.last_header().digest()
    };
    let may_be_more = match &served {
        Some(served) => is_given_up(&served) && is_lost(served),
        None => Journaled::is_cut_short(&*folder)?,
    };
    Ok(GivenUp {
        verdicts: journaled.fold(Archive::verdicts_after(folder, anchor.last_header()), u64::max),
        may_be_more,
    })
}

impl Batches {
    /// The history that went on may have passed over the anchor's notarized batch.
    fn verdicts_beyond(&self, anchor: &Anchor, tip: Digest) -> u64 {
        let Some(reached) = self.headers.get(&tip) else { return 0 };
        let last = anchor.last_header();
        let has_last = self.lineage(tip).any(|(_, it)| it.verdict_root == last.verdict_root);
        let shared = if has_last { last } else { &anchor.header };
        reached.verdict_count.saturating_sub(shared.verdict_count)
    }
}
