//! What request handlers share, and the task that keeps it current.

use crate::{
    disputes::{DisputeIndex, DisputeQuery, Found},
    first_sent::FirstSent,
    history::{History, Proved},
    limits,
    metrics::Totals,
    overload,
    pauses::Pauses,
    producer_keys::ProducerKeys,
    progress::{self, Trace},
    recent::Recent,
    shards::Shards,
    source::{Desk, Shares, Source},
    space::SpaceWatch,
    stalls,
    wire::{
        ErrorBody, ErrorCode, ExecutorStatus, HealthReport, MotionEntry, ProcessStatus, Progress,
        Status, count_executors, word,
    },
};
use axum::extract::FromRef;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::BoxStream};
use lattice_execution::LaneStats;
use lattice_ledger::{Effects, OpenBlock, WaitingBlock};
use lattice_node::{Applied, Handle, Wait};
use lattice_protocol::{
    BlockRef, Entry, HeadProof, Manifest, Rules, Signed, StakeProof, Verdict, WorkProof,
    is_signed_by,
};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};
use tokio::{
    sync::{
        broadcast::{Receiver, error::RecvError},
        watch,
    },
    time::timeout,
};

pub type Api = Arc<Shared>;

pub struct Shared {
    pub node: Handle,
    shares: Arc<Shares>,
    pub(crate) totals: Totals,
    lane: Arc<LaneStats>,
    space: SpaceWatch,
    dropped_log_lines: fn() -> u64,
    started: Instant,
    last_final: Mutex<Option<Instant>>,
    turned_away: Mutex<Option<Instant>>,
    /// The node's thread writes here, so readers copy what they need and let go.
    recent: Mutex<Recent>,
    /// The last height in `recent`.
    recorded: watch::Sender<u64>,
    disputes: Mutex<DisputeIndex>,
    pauses: Mutex<Pauses>,
    producer_keys: Mutex<ProducerKeys>,
    first_sent: Mutex<FirstSent>,
}

/// Starts following the node on the current runtime. That is the node's own, so a height wakes no
/// other thread.
pub fn follow(node: Handle, lane: Arc<LaneStats>, dropped_log_lines: fn() -> u64) -> Api {
    let heights = node.subscribe();
    let stored = node.archive().pauses().read();
    let pauses = stored.and_then(|bytes| Pauses::decode(&bytes)).unwrap_or_default();
    let shown_us = node.settled().ledger.now_us();
    let api = Arc::new(Shared {
        pauses: Mutex::new(pauses),
        node,
        shares: Shares::new(limits::VALIDATOR),
        totals: Totals::default(),
        lane,
        space: SpaceWatch::default(),
        dropped_log_lines,
        started: Instant::now(),
        last_final: Mutex::default(),
        turned_away: Mutex::default(),
        recent: Mutex::default(),
        recorded: watch::Sender::new(0),
        disputes: Mutex::default(),
        producer_keys: Mutex::default(),
        first_sent: Mutex::default(),
    });
    api.space.start(api.node.archive().clone());
    tokio::spawn(api.clone().record(heights, shown_us));
    api
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

impl FromRef<Api> for Desk {
    fn from_ref(api: &Api) -> Self {
        Self { source: api.clone(), shares: api.shares.clone() }
    }
}

impl Source for Shared {
    fn latest(&self) -> Proved {
        History::of(&self.node).into()
    }

    fn serving(&self, has: &dyn Fn(&Proved) -> bool) -> Result<Proved, ErrorBody> {
        self.history_that(|history| has(history)).map(Proved::from)
    }

    fn confirmation(self: Arc<Self>) -> BoxFuture<'static, Result<(), ErrorBody>> {
        async move { crate::CurrentQuery { current: true }.wait(&self).await }.boxed()
    }

    fn heights(&self) -> BoxStream<'static, ()> {
        let (node, mut heights) = (self.node.clone(), self.node.subscribe());
        let heights = async_stream::stream! {
            let _attention = node.attend().await;
            loop {
                yield;
                // It fails only for a lag, since the handle keeps the channel open.
                _ = heights.recv().await;
            }
        };
        heights.boxed()
    }

    fn stakes(&self) -> BoxFuture<'_, Result<Option<StakeProof>, ErrorBody>> {
        async { Ok(self.node.stake_proof()) }.boxed()
    }

    fn work(&self) -> BoxFuture<'_, Result<Option<WorkProof>, ErrorBody>> {
        async { Ok(self.node.settled().work_proof()) }.boxed()
    }

    fn heads(&self) -> BoxFuture<'_, Result<Option<HeadProof>, ErrorBody>> {
        async { Ok(self.node.settled().head_proof()) }.boxed()
    }

    /// Or else since it saw one become final.
    fn final_age(&self) -> Duration {
        let shown = lock(&self.last_final).map(|at| at.elapsed());
        shown.unwrap_or_else(|| Duration::from_micros(self.node.stats().final_age_us))
    }

    fn since_last_turn(&self) -> Duration {
        self.node.since_last_turn()
    }

    fn hops(&self) -> u8 {
        0
    }
}

impl Shared {
    /// Those in force. A block is judged by those that it was logged under.
    pub fn rules(&self) -> Rules {
        self.node.settled().ledger.rules().clone()
    }

    pub fn shards(&self) -> &Shards {
        &self.shares.shards
    }

    pub(crate) fn recent(&self) -> MutexGuard<'_, Recent> {
        lock(&self.recent)
    }

    /// A height is shown a moment before [`Self::recent`] has it.
    pub(crate) async fn await_recorded(&self, height: u64) -> Result<(), ErrorBody> {
        let mut recorded = self.recorded.subscribe();
        let reached = timeout(limits::RECEIPT_TIMEOUT, recorded.wait_for(|&last| last >= height));
        let late = |_| ErrorCode::CatchingUp.because("the node has yet to list its last height");
        reached.await.map(drop).map_err(late)
    }

    /// Fails while the node is catching up, when a missing verdict could pass for an open one.
    pub fn history(&self) -> Result<History, ErrorBody> {
        let is_outrun = || self.node.fork().is_some_and(|fork| fork.is_outrun);
        let history = (self.node.is_ready() || is_outrun()).then(|| History::of(&self.node));
        history.ok_or_else(|| {
            if let Some(outdated) = crate::history::outdated(&self.node) {
                return ErrorCode::CatchingUp.because(outdated);
            }
            let wait = self.node.wait().map(|wait| wait.to_string());
            let causes = [Some("the node is catching up".into()), wait, self.node.refusal()];
            ErrorCode::CatchingUp
                .because(causes.into_iter().flatten().collect::<Vec<_>>().join("; "))
        })
    }

    /// A node that has lost its seat, or lacks the network's release, still serves what it `has`. It cannot
    /// say what is missing.
    pub(crate) fn history_that(
        &self,
        has: impl Fn(&History) -> bool,
    ) -> Result<History, ErrorBody> {
        self.history().or_else(|refusal| {
            let has_left =
                matches!(self.node.wait(), Some(Wait::Key { .. } | Wait::Release { .. }));
            Some(History::of(&self.node)).filter(|last| has_left && has(last)).ok_or(refusal)
        })
    }

    /// For submissions, of which a history that a rival has left behind takes none.
    pub(crate) fn growing_history(&self) -> Result<History, ErrorBody> {
        let history = self.history()?;
        history.ensure_growing().map(|()| history)
    }

    /// Closed disputes. This is bulk work.
    pub fn disputes(
        &self,
        history: &History,
        query: DisputeQuery,
    ) -> Result<Found<Verdict>, ErrorBody> {
        let before = query.before.min(history.verdict_count());
        let query = DisputeQuery { before, ..query.within(history.ledger()) };
        let deadline = Instant::now() + limits::SEARCH_TIME;
        let read =
            |sequence| (Instant::now() < deadline).then(|| history.verdict(sequence)).transpose();
        let Found { disputes, unsearched } = lock(&self.disputes).find(query, read)?;
        let disputes = disputes.into_iter().map(|sequence| history.verdict(sequence));
        let mut disputes: Vec<_> = disputes.collect::<Result<_, _>>()?;
        // The slashes of a seat's earlier operators are not its present one's.
        if let Some(seated_us) = query.slashing.and_then(|id| history.succession().seated_us(id)) {
            disputes.retain(|verdict| verdict.closed_us > seated_us);
        }
        Ok(Found { disputes, unsearched })
    }

    /// Whether the shard's key signed this, as it was at that log time.
    pub(crate) fn is_by_producer_at(
        &self,
        history: &History,
        block: &Signed<Manifest>,
        logged_us: u64,
    ) -> Result<bool, ErrorBody> {
        let succession = history.succession();
        let key = lock(&self.producer_keys).at(succession, block.message.shard, logged_us)?;
        Ok(is_signed_by(&key, succession.first().id(), block))
    }

    /// The real time between two log times, as far as this node has seen the outages between.
    pub fn real_time_us(&self, from_us: u64, to_us: u64) -> u64 {
        lock(&self.pauses).between(from_us, to_us)
    }

    pub fn progress_of_open(&self, history: &History, open: &OpenBlock) -> Progress {
        let stale = lock(&self.last_final).map(|at| at.elapsed()).unwrap_or_default();
        let ledger = history.ledger();
        let account =
            progress::of_open(ledger, open, &lock(&self.pauses), stale.as_micros() as u64);
        let account = self.with_wait_to_be_logged(account);
        // Asking who is up costs a roll call, so a log that moves is not asked.
        match stale > progress::USUAL_GAP {
            true => progress::unless_halted(account, ledger.rules(), stale, self.node.attendance()),
            false => account,
        }
    }

    pub fn progress_of_waiting(&self, history: &History, waiting: &WaitingBlock) -> Progress {
        let trace = self.recent().trace(waiting.reference);
        let account = progress::of_waiting(history.ledger(), waiting, trace, &lock(&self.pauses));
        self.with_wait_to_be_logged(account)
    }

    pub fn progress_of_verdict(&self, verdict: &Verdict) -> Progress {
        let trace = self.recent().trace(verdict.block());
        let account = progress::of_verdict(verdict, trace, &lock(&self.pauses));
        self.with_wait_to_be_logged(account)
    }

    fn with_wait_to_be_logged(&self, account: Progress) -> Progress {
        Progress { unlogged_us: self.wait_to_be_logged_us(account.shard, account.slot), ..account }
    }

    /// Known only for a block that was sent to this node.
    pub fn wait_to_be_logged_us(&self, shard: u16, slot: u32) -> Option<u64> {
        lock(&self.first_sent).wait_us(shard, slot)
    }

    /// The blocks that were sent to this node and may yet be logged, each with its wait so far.
    pub fn unlogged(&self, history: &History) -> Vec<(Manifest, Duration)> {
        let mut sent = lock(&self.first_sent).unlogged();
        sent.retain(|(block, _)| history.ledger().admissibility(&Entry::Block(*block)).may_count());
        sent.into_iter().map(|(block, first)| (block.message, first.elapsed())).collect()
    }

    /// The block is rightly signed, and not known to be logged.
    pub(crate) fn note_sent(&self, block: Signed<Manifest>) {
        lock(&self.first_sent).note_sent(block, Instant::now());
    }

    /// Many heights can become final at once, and a block's age already counts those after its own.
    fn note_logged(&self, blocks: &[BlockRef], time_us: u64) {
        let at = || {
            let since_us = self.node.settled().ledger.now_us().saturating_sub(time_us);
            Instant::now() - Duration::from_micros(since_us).min(self.started.elapsed())
        };
        let mut first_sent = lock(&self.first_sent);
        blocks.iter().for_each(|&block| first_sent.note_logged(block, at));
    }

    pub(crate) fn note_turned_away(&self) {
        *lock(&self.turned_away) = Some(Instant::now());
    }

    pub fn health(&self) -> HealthReport {
        self.status().into()
    }

    pub fn status(&self) -> Status {
        let margins = self.recent().margins.clone();
        let (history, committee) = (History::of(&self.node), self.node.committee());
        let (header, open) = (history.header(), history.ledger().open_blocks());
        let outage_us = lock(&self.pauses).behind_backlog(header.time_us);
        // In this order, or a node that has just become ready could seem to owe nothing.
        let (ready, arrears) = (self.node.is_ready(), self.node.arrears());
        let status = Status {
            rules: history.ledger().rules().clone(),
            pending_motions: MotionEntry::count(history.ledger()),
            ready,
            wait: self.node.wait(),
            awaited_elected: self.node.awaited_elected(),
            departure: self.node.departure(),
            roster: self.node.roster(),
            switch: self.node.switch(),
            refused_program: self.node.refused_program(),
            mismatch: self.node.refusal(),
            damage: self.node.archive().damage(),
            disk: self.space.latest(),
            overload: overload::describe(
                history.ledger(),
                lock(&self.turned_away).map(|at| at.elapsed()),
                outage_us,
            ),
            fork: self.node.fork(),
            outdated: crate::history::outdated(&self.node),
            height: header.height,
            time_us: header.time_us,
            final_age_ms: lock(&self.last_final).map(|at| at.elapsed().as_millis() as u64),
            verdict_count: header.verdict_count,
            missing_verdicts: self.node.archive().missing(),
            missing_files: arrears.files,
            lost_files: arrears.lost_files,
            refilling: arrears.is_refilling,
            file_fault: arrears.fault,
            open_blocks: open.clone().count(),
            blocks_awaiting_data: open.clone().filter(|block| block.waits_for_data()).count(),
            open_disputes: open.filter(|block| block.dispute().is_some()).count(),
            node: self.node.stats(),
            lane: self.lane.snapshot(),
            process: ProcessStatus::now(
                self.started,
                self.node.since_last_turn(),
                (self.dropped_log_lines)(),
            ),
            margin: margins.worst(),
            executor: ExecutorStatus {
                version: self.lane.executor(),
                validators: count_executors(
                    history.ledger().seats().ids().map(|id| history.ledger().executor(id)),
                ),
                other_results: margins.other_results(),
            },
            ..Status::bare(self.node.validator(), committee, history.succession().current())
        };
        Status { warnings: status.diagnose(), ..status }
    }

    async fn record(self: Arc<Self>, mut heights: Receiver<Arc<Applied>>, mut last_us: u64) {
        // What the node replays on its way there is no news.
        let mut caught_up_at = None;
        loop {
            let applied = match stalls::logging(&self.node, heights.recv()).await {
                Ok(applied) => applied,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            let (height, effects) = (applied.header.height, &applied.effects);
            *lock(&self.last_final) = Some(Instant::now());
            self.recent().record(height, effects);
            for open in &effects.closed {
                let (rules, mut recent) = (self.rules(), self.recent());
                recent.keep_trace(open.reference, Trace::of(&rules, open));
                recent.margins.note_closed(&rules, self.node.validator(), open);
            }
            self.recorded.send_replace(height);
            let time_us = applied.header.time_us;
            self.note_pause((std::mem::replace(&mut last_us, time_us), time_us));
            self.note_logged(&effects.logged, time_us);
            if caught_up_at.is_none() && self.node.is_ready() {
                caught_up_at = Some(History::of(&self.node).header().height);
            }
            if caught_up_at.is_some_and(|caught_up_at| height > caught_up_at) {
                self.totals.record(self.node.validator(), effects);
            }
            self.log(height, effects);
        }
    }

    #[expect(
        clippy::disallowed_methods,
        reason = "only the wall clock outlasts a reboot, and this is only shown"
    )]
    fn note_pause(&self, step: (u64, u64)) {
        let wall =
            SystemTime::now().duration_since(UNIX_EPOCH).ok().filter(|_| self.node.is_ready());
        let mut pauses = lock(&self.pauses);
        if pauses.note(step, wall.map(|wall| wall.as_micros() as u64)) {
            let bytes = postcard::to_stdvec(&*pauses).expect("they are plain data");
            // Only what people are told depends on it, and a failing disk shows elsewhere.
            _ = self.node.archive().pauses().write(&bytes);
        }
    }

    /// The seat's last operator may still be slashed after it has left.
    fn is_slashed_by(&self, verdict: &Verdict) -> bool {
        let me = self.node.validator();
        let report = verdict.reports.iter().find(|report| report.validator == me);
        let has_left = |report| History::of(&self.node).has_left(verdict, report) == Ok(true);
        verdict.slashed.contains(&me) && !report.is_some_and(has_left)
    }

    fn log(&self, height: u64, effects: &Effects) {
        for block in &effects.lapsed {
            tracing::warn!(
                height,
                shard = block.shard,
                slot = block.slot,
                "a block lapsed for lack of its data or of answers, or with an ancestor"
            );
        }
        for block in &effects.opened {
            tracing::info!(height, shard = block.shard, slot = block.slot, "dispute opened");
        }
        for verdict in effects.verdicts.iter().filter(|verdict| verdict.disputed) {
            let Verdict { sequence, shard, slot, .. } = verdict;
            let decision = word(&verdict.decision);
            let (reports, slashed) = (verdict.reports.len(), verdict.slashed.len());
            tracing::info!(sequence, shard, slot, decision, reports, slashed, "dispute closed");
            if self.is_slashed_by(verdict) {
                tracing::error!(shard, slot, "this validator was slashed");
            }
        }
        for alarm in &effects.alarms {
            let (shard, slot) = alarm.block.map(|block| (block.shard, block.slot)).unzip();
            let shard = shard.or(alarm.shard);
            tracing::warn!(height, kind = word(&alarm.kind), shard, slot, "alarm");
        }
    }
}
