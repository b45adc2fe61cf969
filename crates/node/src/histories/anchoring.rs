//! Where a network would go on from a data folder (`docs/recovery.md`, rule A1).

use super::{Batches, certificates, read};
use crate::{Node, NodeError, node::finalization_of, record::Record};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Anchor, Committee, Digest, Header, HexBytes, Notarized, VoteKind, era_of};
use lattice_store::{Archive, Disk, Known};
use std::{collections::BTreeSet, sync::Arc};

/// The anchor that would go on from a data folder, if it has any final height. It writes nothing.
pub fn anchor_in(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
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
    // A witness also fetches what a restored quorum has certified, in later views than its own batches.
    let newest_after = |base: &CertifiedBallot, kind| {
        certificates(&records, kind)
            .filter(|it| follows(it, base) && it.ballot.header != base.ballot.header)
            .filter(is_of_kept_era)
            .reduce(
                |kept, next| {
                    if batches.may_replace(&next.ballot, &kept.ballot) { next } else { kept }
                },
            )
    };
    let base = newest_after(last, VoteKind::Notarize);
    // Others may have made a draft final. The genesis file vouches for it as for a notarization.
    let notarized = newest_after(base.unwrap_or(last), VoteKind::Draft).or(base).map(
        |CertifiedBallot { ballot, certificate }| Notarized {
            header: batches.headers[&ballot.header],
            view: ballot.view,
            parent_view: ballot.parent_view,
            certificate: certificate.clone(),
        },
    );
    let (CertifiedBallot { ballot: Ballot { view, parent_view, .. }, certificate }, salt) =
        (last.clone(), HexBytes(salt));
    era_ends.truncate(era_of(view) as usize);
    let forked = records.iter().any(|record| matches!(record, Record::Fork(_)));
    let kept_roots = Vec::new();
    Ok(Some(Anchor {
        header,
        view,
        parent_view,
        certificate,
        notarized,
        salt,
        era_ends,
        forked,
        kept_roots,
    }))
}

impl Node {
    /// The folder's `anchor`, if the log is known to have forked (rule A5).
    pub fn anchor_after_fork(disk: Arc<dyn Disk>, anchor: Anchor) -> Anchor {
        let vouchers = Archive::vouchers_in(disk);
        let kept_roots = vouchers.iter().map(|it| it.header.verdict_root).collect();
        Anchor { forked: true, kept_roots, ..anchor }
    }

    /// The view of a batch after the anchor's final one that the folder has only a certificate of.
    pub fn batch_lacking(
        genesis: &Committee,
        disk: Arc<dyn Disk>,
        anchor: &Anchor,
    ) -> Result<Option<u64>, NodeError> {
        let records = read(genesis, disk)?;
        let batches = Batches::of(&records);
        let ballots = |kind| certificates(&records, kind).map(|it| it.ballot);
        let base = ballots(VoteKind::Notarize).map(|it| it.view).fold(anchor.view, u64::max);
        let drafts = ballots(VoteKind::Draft).filter(|it| it.parent_view >= base);
        let known = ballots(VoteKind::Notarize).chain(ballots(VoteKind::Finalize)).chain(drafts);
        Ok(known.filter(|it| it.view > anchor.view && !batches.lead_to(it)).map(|it| it.view).max())
    }

    /// How many final verdicts a data folder has lost, or never fetched. It reads them all.
    pub fn verdicts_lacking(genesis: &Committee, disk: Arc<dyn Disk>) -> Result<u64, NodeError> {
        // Later ones follow from the journal.
        let snapshot = Batches::of(&read(genesis, disk.clone())?).snapshot;
        Ok(Archive::unreadable_in(disk, snapshot.map_or(0, |header| header.verdict_count)))
    }
}

impl Batches {
    /// Those that lead to `tip` and not to `other`, newest first.
    fn only_before(&self, tip: Digest, other: Digest) -> Vec<&Header> {
        let shared = BTreeSet::from_iter(self.lineage(other).map(|(digest, _)| digest));
        self.lineage(tip).take_while(|(it, _)| !shared.contains(it)).map(|(_, it)| it).collect()
    }

    /// It may if that costs no verdict. Or if it brings verdicts and passes over one batch, as a leader
    /// does after a failed term. That batch was then never final, unless a quorum has forgotten it.
    fn may_replace(&self, later: &Ballot, earlier: &Ballot) -> bool {
        let left = self.only_before(earlier.header, later.header);
        let taken = self.only_before(later.header, earlier.header);
        let has_verdicts = |it: &&Header| it.verdict_count > self.headers[&it.parent].verdict_count;
        let reuses_views = taken.iter().any(|it| it.view <= earlier.view);
        let follows_failed_term =
            left.len() == 1 && !reuses_views && taken.iter().any(has_verdicts);
        later.view > earlier.view && (!left.iter().any(has_verdicts) || follows_failed_term)
    }
}
