//! Where a network would go on from a data folder (`docs/recovery.md`, rule A1).

use super::{Batches, certificates, read};
use crate::{Node, NodeError, node::finalization_of, record::Record};
use lattice_ordering::{Ballot, CertifiedBallot, HoldNote};
use lattice_protocol::{Anchor, Committee, Digest, Header, HexBytes, Notarized, VoteKind, era_of};
use lattice_store::{Archive, Disk, Known};
use std::{collections::BTreeSet, sync::Arc};

/// The anchor that would go on from a data folder, if it has any final height. It writes nothing.
/// `have_peers_strayed` if any is known to have notarized from a disk that had gone back.
pub fn anchor_in(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
    have_peers_strayed: bool,
    salt: [u8; 32],
) -> Result<Option<Anchor>, NodeError> {
    let records = read(genesis, disk.clone())?;
    let batches = Batches::of(&records);
    let follows = |later: &CertifiedBallot, earlier: &CertifiedBallot| {
        later.ballot.view > earlier.ballot.view
            && batches.lineage(later.ballot.header).any(|(it, _)| it == earlier.ballot.header)
    };
    // A handover is synced before the journal has its finalization.
    let (mut era_ends, mut ending) = (Vec::new(), None);
    Known::read_each(genesis.clone().into(), disk, |end| {
        era_ends.push(end.header.digest());
        ending = Some(finalization_of(&end));
    });
    // In the order in which a node settles them, so that a later rival does not count.
    let held = certificates(&records, VoteKind::Finalize).chain(&ending);
    let held = held.filter(|it| batches.lead_to(&it.ballot));
    let Some(last) = held.reduce(|last, next| if follows(next, last) { next } else { last }) else {
        return Ok(None);
    };
    let header = batches.headers[&last.ballot.header];
    // A handover after the final height is given up, and its era with it.
    let is_of_kept_era = |it: &&CertifiedBallot| {
        let mut since = batches.lineage(it.ballot.header).take_while(|(_, it)| **it != header);
        since.all(|(_, earlier)| era_of(earlier.view) == era_of(it.ballot.view))
    };
    // A witness also fetches what a restored quorum has notarized, in later views than its own batches.
    let replaces = |later: &Ballot, earlier: &Ballot| {
        let is_own =
            |it: &Record| matches!(it, Record::Hold(HoldNote::Voted(vote)) if vote == later);
        later.view > earlier.view
            && match batches.switch(earlier, later) {
                Switch::Harmless => true,
                Switch::Usual if !have_peers_strayed => true,
                Switch::Usual | Switch::Suspect => records.iter().any(is_own),
            }
    };
    let notarized = certificates(&records, VoteKind::Notarize)
        .filter(|it| follows(it, last) && it.ballot.header != last.ballot.header)
        .filter(is_of_kept_era)
        .reduce(|kept, next| if replaces(&next.ballot, &kept.ballot) { next } else { kept })
        .map(|CertifiedBallot { ballot, certificate }| Notarized {
            header: batches.headers[&ballot.header],
            view: ballot.view,
            parent_view: ballot.parent_view,
            certificate: certificate.clone(),
        });
    let (CertifiedBallot { ballot: Ballot { view, parent_view, .. }, certificate }, salt) =
        (last.clone(), HexBytes(salt));
    era_ends.truncate(era_of(view) as usize);
    let forked = records.iter().any(|record| matches!(record, Record::Fork(_)));
    Ok(Some(Anchor { header, view, parent_view, certificate, notarized, salt, era_ends, forked }))
}

impl Node {
    /// The view of a batch after the anchor's final one that the folder has only a certificate of.
    pub fn batch_lacking(
        genesis: &Committee,
        disk: Arc<dyn Disk>,
        anchor: &Anchor,
    ) -> Result<Option<u64>, NodeError> {
        let records = read(genesis, disk)?;
        let batches = Batches::of(&records);
        let ballots = certificates(&records, VoteKind::Notarize).map(|it| it.ballot);
        Ok(ballots
            .filter(|it| it.view > anchor.view && !batches.lead_to(it))
            .map(|it| it.view)
            .max())
    }

    /// How many final verdicts a data folder has lost, or never fetched. It reads them all.
    pub fn verdicts_lacking(genesis: &Committee, disk: Arc<dyn Disk>) -> Result<u64, NodeError> {
        // Later ones follow from the journal.
        let snapshot = Batches::of(&read(genesis, disk.clone())?).snapshot;
        Ok(Archive::unreadable_in(disk, snapshot.map_or(0, |header| header.verdict_count)))
    }
}

/// What it would mean to go on from a later notarized batch, in place of an earlier one.
enum Switch {
    /// It has all the verdicts of the earlier one.
    Harmless,
    /// It passes over one batch, as a leader does after a failed term. That batch was then never final,
    /// unless a quorum has forgotten it.
    Usual,
    /// It would cost verdicts, and either brings none or passes over more than a failed term leaves.
    Suspect,
}

impl Batches {
    /// Those that lead to `tip` and not to `other`, newest first.
    fn only_before(&self, tip: Digest, other: Digest) -> Vec<&Header> {
        let shared = BTreeSet::from_iter(self.lineage(other).map(|(digest, _)| digest));
        self.lineage(tip).take_while(|(it, _)| !shared.contains(it)).map(|(_, it)| it).collect()
    }

    fn switch(&self, earlier: &Ballot, later: &Ballot) -> Switch {
        let left = self.only_before(earlier.header, later.header);
        let taken = self.only_before(later.header, earlier.header);
        let has_verdicts = |it: &&Header| it.verdict_count > self.headers[&it.parent].verdict_count;
        let reuses_views = taken.iter().any(|it| it.view <= earlier.view);
        if !left.iter().any(has_verdicts) {
            Switch::Harmless
        } else if left.len() == 1 && !reuses_views && taken.iter().any(has_verdicts) {
            Switch::Usual
        } else {
            Switch::Suspect
        }
    }
}
