//! Finding certificates that contradict this node's history, and keeping them as evidence.

use super::Node;
use crate::{NodeError, chain::Lineage, fork::Rival, histories::is_off_anchor};
use lattice_ordering::{Batch, CertifiedBallot, Message};
use lattice_protocol::{Digest, Header, ValidatorId, Verdict, VoteKind};
use lattice_store::StoreError;
use tokio::time::Instant;

/// Enough to reach from any batch back to a snapshot height.
const KEPT_HEADERS: usize = 128;

impl Node {
    /// `rival` is a valid certificate. `last` is its oldest known header, if that is not held.
    pub(super) fn on_conflict(
        &mut self,
        rival: CertifiedBallot,
        last: Option<Header>,
    ) -> Result<(), NodeError> {
        if is_off_anchor(&self.seat.committee, &self.chain.settled().header, &rival.ballot) {
            return Err(NodeError::OffAnchor);
        }
        let parent = |batch: &&Batch| self.chain.batch(&batch.header.parent);
        let held = std::iter::successors(self.chain.batch(&rival.ballot.header), parent);
        let headers = held.map(|batch| batch.header).take(KEPT_HEADERS).chain(last).collect();
        self.replica.disown(&rival.ballot, self.clients.finalization.as_ref());
        // An old certificate was never followed, and replaying it must not undo a catch-up.
        if rival.ballot.view >= self.chain.settled().header.view {
            self.catch_up.abandon();
            self.chain.forget_unrooted();
        }
        // One that is known may be met again at every turn, such as the ending of a rival's era.
        self.may_advance |= !self.forks.is_rival(&rival.ballot.header);

        let (ours, now) = (self.clients.shown.settled.finality.clone(), Instant::now());
        let is_news = self.forks.note_conflict(ours, Rival::new(rival, headers), now);
        self.forks
            .fork()
            .filter(|_| is_news)
            .into_iter()
            .for_each(|fork| tracing::error!("{fork}"));
        // An outrun node takes no snapshots, so nothing else would prune the rival's batches.
        if is_news || self.forks.is_outrun() { self.restart_journal() } else { Ok(()) }
    }

    /// As the chain's, but a batch that descends from a known rival is stale, though the way
    /// further back may be pruned everywhere.
    pub(super) fn lineage(&self, digest: Digest) -> Lineage {
        let parent = |digest: &Digest| self.chain.batch(digest).map(|batch| batch.header.parent);
        match self.chain.lineage(digest) {
            Lineage::Broken { .. }
                if std::iter::successors(Some(digest), parent)
                    .any(|at| self.forks.is_rival(&at)) =>
            {
                Lineage::Stale
            }
            lineage => lineage,
        }
    }

    /// The replica ignores finalizations that are behind ours. Each must be one of our own.
    pub(super) fn check_old_finalizations(
        &mut self,
        from: ValidatorId,
        message: &Message,
        now: Instant,
    ) -> Result<(), NodeError> {
        let certificates = match message {
            Message::Certified(certified) => std::slice::from_ref(certified),
            Message::Answer { certificates, .. } => certificates,
            _ => return Ok(()),
        };
        let is_strange = |CertifiedBallot { ballot, .. }: &&CertifiedBallot| {
            ballot.kind == VoteKind::Finalize
                && ballot.view <= self.chain.settled().header.view
                && self.chain.batch(&ballot.header).is_none()
        };
        let Some(certified) = certificates.iter().find(is_strange) else { return Ok(()) };
        if !self.forks.may_suspect(now) || !certified.is_valid(&self.seat.committee) {
            return Ok(());
        }
        if self.chain.oldest_settled().view <= certified.ballot.view {
            return self.on_conflict(certified.clone(), None);
        }
        if !self.catch_up.is_inspecting() {
            self.catch_up.inspect(certified.ballot.header, from, now);
            self.forks.suspect = Some(certified.clone());
        }
        Ok(())
    }

    /// Looks at a fetched header from no later than the settled view, which cannot be held.
    pub(super) fn check_old_header(&mut self, header: Header) -> Result<(), NodeError> {
        let digest = header.digest();
        if let Some(suspect) =
            self.forks.suspect.take_if(|certified| certified.ballot.header == digest)
        {
            // It is from before the batches that are kept, so only its height and verdicts can tell.
            let oldest = self.chain.oldest_settled();
            if header.height >= oldest.height
                || header.verdict_count > oldest.verdict_count
                || self.contradicts_archive(&header, &[])?
            {
                return self.on_conflict(suspect, Some(header));
            }
        }
        // A later batch that descends from it has passed the settled one by.
        let descends = |certified: &&CertifiedBallot| {
            certified.ballot.kind.is_binding()
                && certified.ballot.view > self.chain.settled().header.view
                && matches!(self.chain.lineage(certified.ballot.header), Lineage::Broken { missing, .. } if missing == digest)
        };
        let rival = self.catch_up.goal().into_iter().chain(self.replica.proofs()).find(descends);
        rival.cloned().map_or(Ok(()), |rival| self.on_conflict(rival, Some(header)))
    }

    /// An archive that contradicts what the node has `served` is from another history's backup. One that
    /// only goes further may be its own, beside a journal that has gone back.
    pub(super) fn disown_foreign_archive(
        &mut self,
        served: &CertifiedBallot,
    ) -> Result<(), NodeError> {
        if let Lineage::Whole(way) = self.chain.lineage(served.ballot.header)
            && self.way_contradicts_archive(&way)?
        {
            self.archive.resume_only(self.chain.settled().verdicts())?;
        }
        Ok(())
    }

    /// The archive is ahead of the settled state after a restart, and may have been served.
    pub(super) fn way_contradicts_archive(&mut self, way: &[Digest]) -> Result<bool, NodeError> {
        let held = self.archive.len();
        if way.is_empty() || held <= self.chain.settled().header.verdict_count {
            return Ok(false);
        }
        let covers =
            |digest| self.chain.batch(digest).is_some_and(|b| b.header.verdict_count >= held);
        let last = way.iter().position(covers).unwrap_or(way.len() - 1);
        let state = self.chain.execute_lineage(&way[..=last])?;
        self.contradicts_archive(&state.header, &state.effects.verdicts)
    }

    /// Whether the header commits to other verdicts than the archive's, followed by those of `last`
    /// that it lacks. Damage or a hole that hides the answer is no proof of a fork.
    pub(super) fn contradicts_archive(
        &self,
        header: &Header,
        last: &[Verdict],
    ) -> Result<bool, NodeError> {
        let size = header.verdict_count.min(self.archive.len());
        let mut tree = match self.archive.frontier_at(size) {
            Err(StoreError::Corrupt { .. } | StoreError::Missing) => return Ok(false),
            tree => tree?,
        };
        let lacked = last.iter().filter(|verdict| verdict.sequence >= size);
        lacked.for_each(|verdict| tree.push(verdict.leaf(), |_, _| {}));
        Ok(tree.root() != header.verdict_root)
    }
}
