//! The batches that a node holds, and the ledger after each.

mod pile;
mod replay;
mod state;

pub use lattice_protocol::SNAPSHOT_HEIGHTS;
pub use pile::Pile;
pub use replay::replay;
pub use state::State;

use crate::{NodeError, Settled, log_time::Drift};
use bytes::Bytes;
use lattice_ledger::Ledger;
use lattice_ordering::Batch;
use lattice_protocol::{
    Checkpoint, Digest, HeadProof, Header, Parent, SnapshotParts, Verdict, Work, WorkProof,
    merkle::Frontier,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};
use tokio::time::Instant;

/// Bounds the batches kept for peers that are a little behind. Those since the latest snapshot
/// are always kept.
const RECENT_BYTES: usize = 2 << 20;
/// Ledgers kept for batches that are not final. Any other is worked out again from the batches.
pub const UNSETTLED_STATES: usize = 32;

/// The ledger at a snapshot height, with that height's batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub batch: Batch,
    pub bytes: Bytes,
}

impl Snapshot {
    pub fn verdicts(&self, now: Instant) -> Result<Frontier, NodeError> {
        let state =
            State::decode(self.batch.header, &self.bytes, now).ok_or(NodeError::Snapshot)?;
        Ok(state.verdicts().clone())
    }
}

/// The stakes, the counts of work and the heads that a snapshot's digest commits to.
#[derive(Debug)]
pub struct Stakes {
    pub checkpoint: Checkpoint,
    pub stakes: Vec<u64>,
    /// With the ledger's digest. `None` before protocol 5.
    work: Option<(Vec<Work>, Digest)>,
    heads: Vec<Option<Parent>>,
    /// See [`SnapshotParts::beside_heads`]. `None` before protocol 7.
    beside_heads: Option<(Digest, Digest)>,
}

impl Stakes {
    /// `None` for a snapshot of protocol 1.
    fn of(snapshot: &[u8], ledger: &Ledger) -> Option<Arc<Self>> {
        let SnapshotParts { checkpoint, beside_work, beside_heads, .. } =
            SnapshotParts::read(snapshot)?;
        let work = beside_work.map(|digest| (ledger.all_work().collect(), digest));
        let (stakes, heads) = (stakes_in(ledger).collect(), ledger.heads().collect());
        Some(Arc::new(Self { checkpoint, stakes, work, heads, beside_heads }))
    }
}

impl Settled {
    /// Without its handovers. `None` until a snapshot of this protocol is final.
    pub fn work_proof(&self) -> Option<WorkProof> {
        let (finality, snapshot) = (self.finality.clone()?, self.stakes.as_deref()?);
        let Checkpoint { height, stakes, changes, .. } = snapshot.checkpoint;
        let (work, ledger) = snapshot.work.clone()?;
        Some(WorkProof { height, work, stakes, changes, ledger, finality, handovers: Vec::new() })
    }

    /// Likewise.
    pub fn head_proof(&self) -> Option<HeadProof> {
        let (finality, snapshot) = (self.finality.clone()?, self.stakes.as_deref()?);
        let Checkpoint { height, stakes, changes, .. } = snapshot.checkpoint;
        let (heads, (work, rest)) = (snapshot.heads.clone(), snapshot.beside_heads?);
        Some(HeadProof {
            height,
            heads,
            stakes,
            changes,
            work,
            rest,
            finality,
            handovers: Vec::new(),
        })
    }
}

fn stakes_in(ledger: &Ledger) -> impl Iterator<Item = u64> {
    ledger.validators().iter().map(|validator| validator.stake)
}

/// The way back from a batch toward the settled one.
#[derive(Debug, PartialEq, Eq)]
pub enum Lineage {
    /// The unsettled batches that lead to it, itself included, oldest first.
    Whole(Vec<Digest>),
    /// `missing` is not held.
    /// `anchor` is the newest snapshot height on the way, if any.
    Broken { missing: Digest, anchor: Option<Header> },
    /// It is at or below the settled height, or on a branch that lost.
    Stale,
}

pub struct Chain {
    settled: Arc<State>,
    /// The executed batch of the highest view.
    tip: Arc<State>,
    /// Unsettled batches, and when each arrived.
    held: BTreeMap<Digest, (Batch, Instant)>,
    /// See [`Self::note_drift`].
    noted_drift: Option<(Digest, Drift)>,
    /// In the order of their execution.
    states: VecDeque<Arc<State>>,
    /// Settled batches, oldest first.
    recent: VecDeque<(Digest, Batch)>,
    /// The latest first. The one before is kept for peers that are still fetching it.
    snapshots: VecDeque<Snapshot>,
    stakes: Option<Arc<Stakes>>,
}

impl Chain {
    pub fn new(genesis: State) -> Self {
        let settled = Arc::new(genesis);
        Self {
            tip: settled.clone(),
            settled,
            held: BTreeMap::new(),
            noted_drift: None,
            states: VecDeque::new(),
            recent: VecDeque::new(),
            snapshots: VecDeque::new(),
            stakes: None,
        }
    }

    pub fn settled(&self) -> &Arc<State> {
        &self.settled
    }

    pub fn tip(&self) -> &Arc<State> {
        &self.tip
    }

    /// The latest first.
    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.iter()
    }

    /// As of the latest snapshot.
    pub fn stakes(&self) -> Option<&Arc<Stakes>> {
        self.stakes.as_ref()
    }

    pub fn batch(&self, digest: &Digest) -> Option<&Batch> {
        let settled =
            || self.recent.iter().rfind(|(known, _)| known == digest).map(|(_, batch)| batch);
        self.held.get(digest).map(|(batch, _)| batch).or_else(settled)
    }

    /// Every batch past the latest snapshot: with it, all that a restart needs.
    pub fn batches_since_snapshot(&self) -> impl Iterator<Item = &Batch> {
        let height = self.snapshot_height();
        let settled = self.recent.iter().map(|(_, batch)| batch);
        let held = self.held.values().map(|(batch, _)| batch);
        settled.filter(move |batch| batch.header.height > height).chain(held)
    }

    pub fn unsettled_batches(&self) -> usize {
        self.held.len()
    }

    pub fn snapshot_height(&self) -> u64 {
        self.snapshots.front().map_or(0, |snapshot| snapshot.batch.header.height)
    }

    /// Returns whether the batch is new and may still matter.
    pub fn hold(&mut self, batch: Batch, now: Instant) -> bool {
        let digest = batch.header.digest();
        let is_new =
            batch.header.view > self.settled.header.view && !self.held.contains_key(&digest);
        if is_new {
            self.held.insert(digest, (batch, now));
        }
        is_new
    }

    /// A batch that is ahead of its time counts as seen only when the wait for it ends, as it does
    /// for those who vote. Else this node would add that wait to log time when it leads.
    pub fn note_early(&mut self, digest: &Digest, now: Instant) {
        self.held.entry(*digest).and_modify(|(_, seen)| *seen = now);
    }

    /// For a proposal that is not executed as it comes. Its time must not be judged by when it is.
    pub fn note_drift(&mut self, digest: Digest, drift: Drift) {
        self.noted_drift = Some((digest, drift));
    }

    pub fn noted_drift(&self, digest: &Digest) -> Option<Drift> {
        self.noted_drift.filter(|(noted, _)| noted == digest).map(|(_, drift)| drift)
    }

    /// Forgets the batches that do not lead back to the settled one.
    pub fn forget_unrooted(&mut self) {
        self.forget_unrooted_before(u64::MAX);
    }

    /// For a snapshot of this `view`. The rooted stay until it is installed: it may prove a rival's, and
    /// the log cannot go on if all have dropped a notarized batch (`journal/a-stray-node-stopped-a-quorum.md`).
    pub fn forget_unrooted_before(&mut self, view: u64) {
        let mut held = Vec::from_iter(self.held.iter().map(|(at, (batch, _))| (at, &batch.header)));
        held.sort_by_key(|(_, header)| header.height);
        let mut rooted = BTreeSet::from([self.settled.digest]);
        for (digest, header) in held {
            if rooted.contains(&header.parent) {
                rooted.insert(*digest);
            }
        }
        self.held.retain(|digest, (batch, _)| batch.header.view >= view || rooted.contains(digest));
    }

    /// Every settled batch from this one on is held, unless it is the genesis.
    pub fn oldest_settled(&self) -> Header {
        self.recent.front().map_or(self.settled.header, |(_, batch)| batch.header)
    }

    pub fn lineage(&self, mut digest: Digest) -> Lineage {
        let (mut way, mut anchor) = (Vec::new(), None);
        while digest != self.settled.digest {
            let Some(Batch { header, .. }) = self.batch(&digest) else {
                return Lineage::Broken { missing: digest, anchor };
            };
            let next_height = self.settled.header.height + 1;
            if header.height <= next_height && header.parent != self.settled.digest {
                return Lineage::Stale;
            }
            if header.height.is_multiple_of(SNAPSHOT_HEIGHTS) {
                anchor.get_or_insert(*header);
            }
            way.push(digest);
            digest = header.parent;
        }
        way.reverse();
        Lineage::Whole(way)
    }

    pub fn state(&self, digest: &Digest) -> Option<&Arc<State>> {
        self.states.iter().chain([&self.settled]).find(|state| state.digest == *digest)
    }

    /// Those of the batches that are executed and not settled, as far as they are at hand.
    pub fn unsettled_states(&self) -> impl Iterator<Item = &Arc<State>> {
        self.states.iter()
    }

    pub fn unsettled_verdicts(&self) -> impl Iterator<Item = &Verdict> {
        self.states.iter().flat_map(|state| &state.effects.verdicts)
    }

    pub fn insert(&mut self, state: State) -> Arc<State> {
        let state = Arc::new(state);
        if state.header.view >= self.tip.header.view {
            self.tip = state.clone();
        }
        if self.states.len() == UNSETTLED_STATES {
            self.states.pop_front();
        }
        self.states.push_back(state.clone());
        state
    }

    /// The state at the end of a [`Lineage::Whole`], executed from the last one that is at hand.
    pub fn execute_lineage(&mut self, way: &[Digest]) -> Result<Arc<State>, NodeError> {
        let start = way.iter().rposition(|digest| self.state(digest).is_some()).unwrap_or(0);
        way[start..].iter().try_fold(self.settled.clone(), |_, next| self.execute_certified(next))
    }

    /// Executes the next batch of a [`Lineage::Whole`] that a quorum has approved. That quorum
    /// checked its signatures, so they are not checked again.
    pub fn execute_certified(&mut self, digest: &Digest) -> Result<Arc<State>, NodeError> {
        if let Some(state) = self.state(digest) {
            return Ok(state.clone());
        }
        let (Batch { header, body }, seen) = &self.held[digest];
        let parent = self.state(&header.parent).expect("a lineage is executed oldest first");
        let step_us = header.time_us.saturating_sub(parent.header.time_us);
        let drift = parent.drift.after_certified(step_us, *seen);
        let drift = drift.across(parent.header.view, header.view, *seen);
        let state = parent
            .certified_child(header, body, self.noted_drift(digest).unwrap_or(drift))
            .filter(|state| state.digest == *digest)
            .ok_or(NodeError::Diverged(header.height))?;
        Ok(self.insert(state))
    }

    /// Makes a child of the settled state final.
    pub fn settle(&mut self, state: Arc<State>) {
        let (batch, _) = self.held.remove(&state.digest).expect("an executed batch is held");
        if let Some(bytes) = state.encoded.clone() {
            self.stakes = Stakes::of(&bytes, &state.ledger);
            self.snapshots.push_front(Snapshot { batch: batch.clone(), bytes });
            self.snapshots.truncate(2);
        }
        self.move_to(state, batch);
    }

    /// Jumps to a snapshot whose header is final.
    pub fn install(&mut self, snapshot: Snapshot, now: Instant) -> Result<(), NodeError> {
        let Snapshot { batch, bytes } = snapshot.clone();
        if Checkpoint::digest_of_snapshot(&bytes) != batch.header.snapshot {
            return Err(NodeError::Snapshot);
        }
        let state = State::decode(batch.header, &bytes, now).ok_or(NodeError::Snapshot)?;
        self.stakes = Stakes::of(&bytes, &state.ledger);
        (self.snapshots, self.recent) = ([snapshot].into(), VecDeque::new());
        self.move_to(Arc::new(state), batch);
        Ok(())
    }

    fn move_to(&mut self, state: Arc<State>, batch: Batch) {
        let view = state.header.view;
        self.held.retain(|_, (batch, _)| batch.header.view > view);
        self.states.retain(|state| state.header.view > view);
        if self.tip.header.view <= view {
            self.tip = state.clone();
        }
        self.recent.push_back((state.digest, batch));
        self.settled = state;

        let mut bytes: usize = self.recent.iter().map(|(_, batch)| batch.body.len()).sum();
        let snapshot_height = self.snapshot_height();
        while let Some((_, Batch { header, body })) = self.recent.front()
            && header.height < snapshot_height
            && (bytes > RECENT_BYTES || header.height + SNAPSHOT_HEIGHTS < snapshot_height)
        {
            bytes -= body.len();
            self.recent.pop_front();
        }
    }
}
