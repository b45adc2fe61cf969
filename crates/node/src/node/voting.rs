//! Answers the engine: builds a batch, checks one, or executes a notarized one.

use super::Node;
use crate::{
    NodeError,
    body::Body,
    catch_up::Gap,
    chain::{Lineage, State},
    log_time::Step,
};
use lattice_ordering::{Batch, Request};
use lattice_planner::Selection;
use lattice_protocol::Digest;
use std::sync::Arc;
use tokio::time::Instant;

impl Node {
    /// Answers the requests that it can. Returns a batch that another one waits for.
    pub(super) fn answer_requests(&mut self) -> Result<Option<Gap>, NodeError> {
        let (mut requests, mut gap) = (std::mem::take(&mut self.requests), None);
        requests.retain(|request| !request.is_abandoned());
        // A batch that is already notarized need not have its signatures checked.
        requests.sort_by_key(|request| !matches!(request, Request::Certify { .. }));
        self.propose_at = None;
        for request in requests {
            let (Request::Propose { parent: needed, .. }
            | Request::Verify { parent: needed, .. }
            | Request::Certify { digest: needed, .. }) = request;
            let waiting = match self.chain.lineage(needed) {
                Lineage::Whole(way) => {
                    let state = self.chain.execute_lineage(&way)?;
                    self.answer(request, &state)
                }
                Lineage::Broken { missing, .. } => {
                    gap.get_or_insert(Gap { missing, anchor: None });
                    Some(request)
                }
                // The engine will abandon it when it sees the finalization that we have seen.
                Lineage::Stale => Some(request),
            };
            self.requests.extend(waiting);
        }
        Ok(gap)
    }

    /// Gives the request back if it must wait.
    fn answer(&mut self, request: Request, state: &Arc<State>) -> Option<Request> {
        let now = Instant::now();
        match request {
            Request::Certify { reply, .. } => _ = reply.send(true),
            Request::Verify { view, parent, digest, reply } => {
                match self.verify(view, state, &digest, now) {
                    Some(is_valid) => _ = reply.send(is_valid),
                    None => return Some(Request::Verify { view, parent, digest, reply }),
                }
            }
            Request::Propose { view, .. } if !self.overlay.may_vote(view) => {}
            Request::Propose { view, .. } if state.ends_term_before(view) => {}
            Request::Propose { .. }
                if now < state.drift.seen + state.planner.settings.pace(&state.ledger) =>
            {
                self.propose_at =
                    Some(state.drift.seen + state.planner.settings.pace(&state.ledger));
                return Some(request);
            }
            Request::Propose { view, reply, .. } => reply.send(self.propose(view, state, now)),
        }
        None
    }

    fn propose(&mut self, view: u64, parent: &State, now: Instant) -> Digest {
        let Selection { entries, forgers } = self.pool.select(
            &parent.ledger,
            &parent.planner.settings,
            parent.entry_limit,
            |entries| self.committee.verify_entries(entries),
        );
        forgers.into_iter().for_each(|peer| self.network.shun(peer, "forged an entry", now));
        let bytes = Body::encode(self.committee.id(), view, &self.secret, &entries);
        let body = Body::decode(&bytes).expect("the most entries fit the largest body");
        let step_us = parent.drift.step_us(now);
        let (time_us, drift) = (parent.header.time_us + step_us, parent.drift.after(step_us, now));
        let state =
            self.chain.insert(parent.child(view, time_us, Digest::of(&[&bytes]), body, drift));
        tracing::debug!(view, height = state.header.height, entries = entries.len(), "proposing");
        self.hold(Batch { header: state.header, body: bytes }, now);
        state.digest
    }

    /// `None` if it is too early to say.
    fn verify(&mut self, view: u64, parent: &State, digest: &Digest, now: Instant) -> Option<bool> {
        let Batch { header, body } = self.chain.batch(digest)?;
        if header.view != view || header.parent != parent.digest || parent.ends_term_before(view) {
            return Some(false);
        }
        if self.chain.state(digest).is_some() {
            return Some(true);
        }
        let step_us = header.time_us.saturating_sub(parent.header.time_us);
        match parent.drift.judge(step_us, now) {
            Step::Fair => {}
            Step::Early => return None,
            Step::Unfair => return Some(false),
        }
        let drift = parent.drift.after(step_us, now);
        let state = Body::decode(body)
            .filter(|body| body.is_rightly_signed(&self.committee, view, self.overlay.leader(view)))
            .map(|body| parent.child(view, header.time_us, header.body, body, drift))
            .filter(|state| state.digest == *digest);
        Some(state.map(|state| self.chain.insert(state)).is_some())
    }
}
