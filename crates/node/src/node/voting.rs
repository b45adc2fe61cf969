//! The node's part in a view: execute the notarized batch, then build on it or check a proposal.

use super::Node;
use crate::{
    NodeError,
    body::Body,
    catch_up::Gap,
    chain::{Lineage, State},
    log_time::Step,
};
use lattice_ordering::Batch;
use lattice_planner::Selection;
use lattice_protocol::{Digest, ValidatorId};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

/// A leader looks this often for entries that should not wait for its usual pace.
const POOL_WATCHED_EVERY: Duration = Duration::from_millis(25);

/// Whether this node can work out the ledger after a certified batch.
enum Reach {
    Held(Arc<State>),
    Lacking(Gap),
    /// It does not descend from the final batches.
    Lost,
}

impl Node {
    /// Casts the votes that it can. Returns a batch that another one waits for.
    pub(super) fn vote(&mut self) -> Result<Option<Gap>, NodeError> {
        self.propose_at = None;
        if !self.forks.may_vote(Instant::now()) {
            self.overlay.set_fit_to_lead(false);
            return Ok(None);
        }
        let notarized = self.overlay.notarization().map(|quorum| quorum.ballot.header);
        let reach = self.reach(notarized.unwrap_or(self.root()))?;
        self.overlay.set_fit_to_lead(matches!(reach, Reach::Held(_)));
        let tip = match reach {
            Reach::Held(tip) => tip,
            Reach::Lacking(gap) => return Ok(Some(gap)),
            Reach::Lost => return Ok(None),
        };
        self.overlay.finalize();
        self.propose_if_due(&tip, Instant::now());
        self.check_proposal()
    }

    fn reach(&mut self, digest: Digest) -> Result<Reach, NodeError> {
        Ok(match self.chain.lineage(digest) {
            Lineage::Whole(way) => Reach::Held(self.chain.execute_lineage(&way)?),
            Lineage::Broken { missing, .. } => Reach::Lacking(Gap { missing, anchor: None }),
            Lineage::Stale => Reach::Lost,
        })
    }

    fn propose_if_due(&mut self, parent: &State, now: Instant) {
        let is_term_spent =
            parent.ends_term_before(self.overlay.progress().view - 1, self.overlay.slow_term());
        let Some(view) = self.overlay.view_to_propose(is_term_spent, now) else { return };
        let due = parent.drift.seen + parent.planner.settings.pace_with(&self.pool, &parent.ledger);
        if parent.ends_term_before(view, self.overlay.slow_term()) {
            self.overlay.resign(now);
        } else if now < due {
            self.propose_at = Some(due.min(now + POOL_WATCHED_EVERY));
        } else {
            let batch = self.build(view, parent, now);
            self.overlay.propose(batch, now);
        }
    }

    fn build(&mut self, view: u64, parent: &State, now: Instant) -> Batch {
        if self.ends_era(parent) {
            return self.chain.batch(&parent.digest).expect("an executed batch is held").clone();
        }
        let petitions = self.select_petitions(view, parent, now);
        let Selection { entries, forgers } = self.pool.select(
            &parent.ledger,
            &parent.planner.settings,
            parent.entry_limit,
            |entries| self.committee.verify_entries(entries),
        );
        forgers.into_iter().for_each(|peer| self.network.shun(peer, "forged an entry", now));
        let bytes = Body::encode(self.committee.id(), view, &self.secret, &entries, &petitions);
        let body = Body::decode(&bytes).expect("the most entries fit the largest body");
        let step_us = parent.drift.step_us(self.overlay.allowance(), now);
        let (time_us, drift) = (parent.header.time_us + step_us, parent.drift.after(step_us, now));
        let state =
            self.chain.insert(parent.child(view, time_us, Digest::of(&[&bytes]), body, drift));
        tracing::debug!(view, height = state.header.height, entries = entries.len(), "proposing");
        Batch { header: state.header, body: bytes }
    }

    fn check_proposal(&mut self) -> Result<Option<Gap>, NodeError> {
        let Some(proposal) = self.overlay.undecided_proposal() else { return Ok(None) };
        let (ballot, leader) = (*proposal.ballot(), proposal.leader());
        // Our own is not held until it has left.
        let Some(batch) = self.chain.batch(&ballot.header).cloned() else { return Ok(None) };
        let reach = match self.foundation(&ballot, &batch.header) {
            Some(certified) => self.reach(certified)?,
            None => Reach::Lost,
        };
        let now = Instant::now();
        let is_valid = match reach {
            Reach::Held(parent) => self.verify(&batch, leader, &parent, now),
            Reach::Lacking(gap) => return Ok(Some(gap)),
            Reach::Lost => Some(false),
        };
        match is_valid {
            Some(true) => self.overlay.notarize(),
            Some(false) => self.overlay.refuse(now),
            None => {}
        }
        Ok(None)
    }

    /// `None` if it is too early to say.
    fn verify(
        &mut self,
        Batch { header, body }: &Batch,
        leader: ValidatorId,
        parent: &State,
        now: Instant,
    ) -> Option<bool> {
        let (view, digest) = (header.view, header.digest());
        // The last batch of an era may be repeated and not built on, and no other may be repeated.
        if self.ends_era(parent) != (digest == parent.digest) {
            return Some(false);
        }
        if self.chain.state(&digest).is_some() {
            return Some(true);
        }
        let step_us = header.time_us.saturating_sub(parent.header.time_us);
        match parent.drift.judge(step_us, self.overlay.allowance(), now) {
            Step::Fair => {}
            Step::Early => return None,
            Step::Unfair => return Some(false),
        }
        let drift = parent.drift.after(step_us, now);
        let state = Body::decode(body)
            .filter(|body| body.is_rightly_signed(&self.committee, view, leader))
            .map(|body| parent.child(view, header.time_us, header.body, body, drift))
            .filter(|state| state.digest == digest);
        Some(state.map(|state| self.chain.insert(state)).is_some())
    }
}
