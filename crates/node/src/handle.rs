//! What other threads can see of a node, and ask of it.

mod inbox;
mod still;

use crate::{
    Arrears, Departure, Fence, Fork, Outdated, Retention, Switch, Wait, chain::Stakes,
    horizon::Horizon, petitions, timers::LONGEST_REFRESH,
};
use inbox::Inbox;
use lattice_carrier::Carrier;
use lattice_ledger::{Admissibility, Denial, Effects, Ledger};
use lattice_link::Mismatch;
use lattice_protocol::{
    Committee, Entry, Finality, Header, Manifest, Petition, Signed, StakeProof, ValidatorId,
};
use lattice_store::{Archive, StoredSuccession};
use serde::{Deserialize, Serialize};
use std::{
    ops::Deref,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{
    sync::{Notify, broadcast, mpsc, oneshot, watch},
    time::{Instant, timeout},
};

const WAITING_SUBMISSIONS: usize = 512;
/// All those of a hold become final at once, and there can be 200.
const UNREAD_HEIGHTS: usize = 512;

/// While one exists, the node shows each height as soon as it is final. Otherwise it may take 2 s.
pub struct Attention {
    is_deferring: watch::Receiver<bool>,
}

/// The latest final state. The archive reaches every verdict that `finality` covers.
#[derive(Debug)]
pub struct Settled {
    /// `None` until a height is final.
    pub finality: Option<Finality>,
    pub ledger: Arc<Ledger>,
    pub(crate) stakes: Option<Arc<Stakes>>,
}

/// What a final height did. Heights that a node skips by a snapshot have none.
#[derive(Debug)]
pub struct Applied {
    pub header: Header,
    pub effects: Arc<Effects>,
}

/// Counts start at zero with each process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Stats {
    /// The last final height.
    pub height: u64,
    /// The current consensus view.
    pub view: u64,
    /// The leader of that view, or the last that the node knew of.
    pub leader: u64,
    /// 1 once the node votes, 0 while it joins or catches up after a start.
    pub voting: u64,
    /// Terms that ended because their leader was down or slow.
    pub terms_abandoned: u64,
    /// Time since the last finalization, or since the start.
    pub final_age_us: u64,
    /// Syncs of the journal and the signing record.
    pub syncs: u64,
    /// Time spent in those syncs.
    pub sync_us: u64,
    /// What a sync has lately taken.
    pub recent_sync_us: u64,
    /// Bytes sent to validators.
    pub bytes_sent: u64,
    /// Bytes received from validators.
    pub bytes_received: u64,
    /// Datagrams that were forged, replayed, foreign or past their sender's allowance.
    pub datagrams_dropped: u64,
    /// Datagrams passed on for validators that do not reach each other.
    pub datagrams_relayed: u64,
    /// Sends to validators that failed on this machine. The log names the cause.
    pub send_errors: u64,
    /// Validators that do not answer this node directly: down, or cut off from it.
    pub peers_silent: u64,
    /// Those of them that answer through other validators.
    pub peers_detoured: u64,
    /// Times that a peer sent what no honest node would.
    pub peers_shunned: u64,
    /// Entries, our own and clients', that are not final yet.
    pub entries_pending: u64,
    /// Snapshots taken from peers in order to catch up.
    pub snapshots_installed: u64,
    /// Times that damage was found in the data folder.
    #[serde(default)]
    pub damage_found: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node cannot take this entry now")]
pub struct Busy;

pub(crate) struct Submission {
    pub entry: Entry,
    pub reply: Option<oneshot::Sender<Admissibility>>,
}

pub(crate) struct Plea {
    pub petition: Petition,
    /// That of the committee which it was checked against.
    pub era: u64,
    pub reply: petitions::Reply,
}

pub(crate) enum Request {
    Entry(Submission),
    Petition(Plea),
}

/// From the node to other threads. It replaces the whole, and decides nothing by it.
#[derive(Clone)]
pub(crate) struct Published {
    pub settled: Arc<Settled>,
    pub succession: Arc<StoredSuccession>,
    pub is_ready: bool,
    pub stats: Stats,
    pub refusal: Option<Mismatch>,
    pub wait: Option<Wait>,
    pub awaited_elected: Option<String>,
    pub departure: Option<Departure>,
    pub fork: Option<Fork>,
    pub outdated: Option<Outdated>,
    pub switch: Option<Switch>,
    pub fence: Option<Fence>,
}

#[derive(Clone)]
pub struct Handle {
    committee: Arc<Committee>,
    validator: ValidatorId,
    archive: Archive,
    carrier: Carrier,
    published: Arc<Mutex<Published>>,
    inbox: Arc<Mutex<Inbox>>,
    retention: Arc<Mutex<Retention>>,
    arrears: Arc<Mutex<Option<Arrears>>>,
    last_turn: Arc<Mutex<Instant>>,
    applied: broadcast::Sender<Arc<Applied>>,
    submissions: mpsc::Sender<Request>,
    /// Each of its receivers is an [`Attention`].
    is_deferring: watch::Sender<bool>,
    awaited: Arc<Notify>,
    /// The node asks its peers for a new one while this has receivers.
    horizon: watch::Sender<Option<Horizon>>,
}

impl Handle {
    pub(crate) fn new(
        succession: StoredSuccession,
        validator: ValidatorId,
        archive: Archive,
        ledger: Arc<Ledger>,
        carrier: Carrier,
    ) -> (Self, mpsc::Receiver<Request>) {
        let committee = succession.first().clone();
        let settled = Arc::new(Settled { finality: None, ledger, stakes: None });
        let published = Published {
            settled,
            succession: Arc::new(succession),
            is_ready: false,
            stats: <_>::default(),
            refusal: None,
            wait: None,
            awaited_elected: None,
            departure: None,
            fork: None,
            outdated: None,
            switch: None,
            fence: None,
        };
        let published = Arc::new(Mutex::new(published));
        let (submissions, requests) = mpsc::channel(WAITING_SUBMISSIONS);
        let applied = broadcast::Sender::new(UNREAD_HEIGHTS);
        let last_turn = Arc::new(Mutex::new(Instant::now()));
        let handle = Self {
            committee,
            validator,
            archive,
            carrier,
            published,
            inbox: Arc::default(),
            retention: Arc::default(),
            arrears: Arc::default(),
            last_turn,
            applied,
            submissions,
            is_deferring: watch::Sender::new(false),
            awaited: Arc::default(),
            horizon: watch::Sender::new(None),
        };
        (handle, requests)
    }

    /// The genesis file's. [`Self::succession`] has the one in force.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// While the node is ready, it reaches the era of any [`Self::settled`] that was read before.
    pub fn succession(&self) -> StoredSuccession {
        let succession = self.published().succession.clone();
        StoredSuccession::clone(&succession)
    }

    /// It reaches as far as [`Self::succession`], and its first use reads all handovers from the disk.
    pub fn retention(&self) -> Retention {
        let mut retention = self.retention.lock().expect("no holder panics");
        let succession = self.published().succession.clone();
        retention.follow(&succession);
        retention.clone()
    }

    pub fn arrears(&self) -> Arrears {
        let counted = self.arrears.lock().expect("no holder panics").clone();
        counted.unwrap_or_else(|| Arrears::uncounted(self))
    }

    pub(crate) fn show_arrears(&self, arrears: Arrears) {
        *self.arrears.lock().expect("no holder panics") = Some(arrears);
    }

    /// Without its handovers. `None` until a snapshot of this protocol is final.
    pub fn stake_proof(&self) -> Option<StakeProof> {
        let settled = self.settled();
        let (finality, Stakes { checkpoint, stakes, .. }) =
            (settled.finality.clone()?, settled.stakes.as_deref()?);
        Some(StakeProof {
            height: checkpoint.height,
            stakes: stakes.clone(),
            changes: checkpoint.changes,
            state: checkpoint.state,
            handovers: Vec::new(),
            finality,
        })
    }

    pub fn validator(&self) -> ValidatorId {
        self.validator
    }

    /// It may run ahead of [`Self::settled`].
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn carrier(&self) -> &Carrier {
        &self.carrier
    }

    /// Whether the node has caught up: it has reached all that was final anywhere when it started.
    /// Old verdicts may still be missing from its archive.
    pub fn is_ready(&self) -> bool {
        self.published().is_ready
    }

    pub fn stats(&self) -> Stats {
        self.published().stats
    }

    /// If a peer with another genesis or protocol version was heard just now, what differs.
    pub fn refusal(&self) -> Option<String> {
        self.mismatch().map(|mismatch| mismatch.to_string())
    }

    pub fn mismatch(&self) -> Option<Mismatch> {
        self.published().refusal
    }

    /// What keeps the node from voting, if it is more than catching up.
    pub fn wait(&self) -> Option<Wait> {
        self.published().wait
    }

    /// While an era's last batch waits for an elected set, who has yet to store it.
    pub fn awaited_elected(&self) -> Option<String> {
        self.published().awaited_elected.clone()
    }

    /// Set once the seat has gone to another operator.
    pub fn departure(&self) -> Option<Departure> {
        self.published().departure
    }

    /// The evidence, if this node has ever seen a rival history.
    pub fn fork(&self) -> Option<Fork> {
        self.published().fork.clone()
    }

    pub fn outdated(&self) -> Option<Outdated> {
        self.published().outdated
    }

    /// Resolves once [`Self::settled`] covers every finalization that has reached the node.
    pub async fn attend(&self) -> Attention {
        let mut attention = Attention { is_deferring: self.is_deferring.subscribe() };
        if *attention.is_deferring.borrow() {
            self.awaited.notify_one();
            _ = timeout(LONGEST_REFRESH, attention.is_deferring.wait_for(|is| !is)).await;
        }
        attention
    }

    pub(crate) fn is_attended(&self) -> bool {
        self.is_deferring.receiver_count() > 0
    }

    /// Resolves when a client waits in [`Self::attend`] or [`Self::horizon`].
    pub(crate) async fn awaited(&self) {
        self.awaited.notified().await;
    }

    /// A view above which nothing was final anywhere when this was called. It takes answers from a
    /// quorum, and so as long as an outage.
    pub async fn horizon(&self) -> u64 {
        let (called, mut found) = (Instant::now(), self.horizon.subscribe());
        loop {
            self.awaited.notify_one();
            found.changed().await.expect("the handle keeps the channel open");
            if let Some(horizon) = found.borrow().filter(|horizon| horizon.at >= called) {
                return horizon.view;
            }
        }
    }

    pub(crate) fn is_horizon_awaited(&self) -> bool {
        self.horizon.receiver_count() > 0
    }

    pub(crate) fn show_horizon(&self, horizon: Horizon) {
        self.horizon.send_replace(Some(horizon));
    }

    pub fn settled(&self) -> Arc<Settled> {
        self.published().settled.clone()
    }

    /// Each height is announced after [`Self::settled`] covers it.
    pub fn subscribe(&self) -> broadcast::Receiver<Arc<Applied>> {
        self.applied.subscribe()
    }

    /// Offers an entry whose signature the caller has checked. Resolves once its standing is
    /// final and [`Self::settled`] shows it. `Admissible` means counted. That can take as long as an outage.
    pub async fn submit(&self, entry: Entry) -> Result<Admissibility, Busy> {
        let _attention = self.attend().await;
        let (reply, admissibility) = oneshot::channel();
        self.submissions
            .try_send(Request::Entry(Submission { entry, reply: Some(reply) }))
            .map_err(|_| Busy)?;
        admissibility.await.map_err(|_| Busy)
    }

    /// Keeps a place in line for a block whose client is told to come back, if it is rightly signed.
    /// Returns whether it is.
    pub fn keep_in_line(&self, block: Signed<Manifest>) -> bool {
        let entry = Entry::Block(block);
        let is_signed = self.succession().current().verify_entry(&entry).is_ok();
        if is_signed {
            _ = self.submissions.try_send(Request::Entry(Submission { entry, reply: None }));
        }
        is_signed
    }

    /// Checks a motion or an approval, and resolves once it is final in the log, or cannot be.
    pub async fn petition(&self, petition: Petition) -> Result<Result<(), Denial>, Busy> {
        let (committee, (reply, outcome)) =
            (self.succession().current().clone(), oneshot::channel());
        if let Err(denial) = petitions::check(&committee, &petition) {
            return Ok(Err(denial));
        }
        let plea = Plea { petition, era: committee.era(), reply };
        self.submissions.send(Request::Petition(plea)).await.map_err(|_| Busy)?;
        outcome.await.map_err(|_| Busy)
    }

    pub(crate) fn published(&self) -> impl Deref<Target = Published> {
        self.published.lock().expect("no holder panics")
    }

    pub(crate) fn publish(&self, mut published: Published) {
        // The old one may hold the last of a ledger, which is freed outside the lock.
        std::mem::swap(&mut *self.published.lock().expect("no holder panics"), &mut published);
    }

    /// The loop turns at least every third tick, unless something holds up its thread.
    pub fn since_last_turn(&self) -> Duration {
        self.last_turn.lock().expect("no holder panics").elapsed()
    }

    pub(crate) fn note_turn(&self, is_deferring: bool, now: Instant) {
        self.is_deferring
            .send_if_modified(|it| std::mem::replace(it, is_deferring) != is_deferring);
        *self.last_turn.lock().expect("no holder panics") = now;
    }

    pub(crate) fn announce(&self, applied: Applied) {
        _ = self.applied.send(Arc::new(applied));
    }
}
