//! The node's one loop. Each turn takes an input, then does all that follows from it.

mod entries;
mod fetching;
mod journal;
mod network;
mod settling;
mod voting;

use crate::{
    Handle, Message, NodeError, Stats, Tap,
    budget::Budget,
    catch_up::CatchUp,
    chain::{Chain, State},
    handle::Submission,
    outbox::Outbox,
    record::Record,
};
use journal::Recovered;
use lattice_execution::{Output, Worker};
use lattice_ordering::{Action, Engine, EngineEvent, Link, Overlay, Request, Socket, Verifier};
use lattice_planner::Pool;
use lattice_protocol::{Committee, Digest, Secret, ValidatorId, VoteKind};
use lattice_store::{Archive, Disk, Journal, Store};
use network::Network;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};
use tokio::{sync::mpsc, time::Instant};

/// Every retry and repair runs on this beat.
const TICK: Duration = Duration::from_millis(100);

pub struct Setup {
    pub committee: Arc<Committee>,
    pub secret: Secret,
    pub disk: Arc<dyn Disk>,
    pub socket: Box<dyn Socket>,
    pub tap: Option<Box<dyn Tap>>,
    pub worker: Box<dyn Worker>,
    pub outputs: mpsc::Receiver<Output>,
    /// Random, and new at every start.
    pub seed: [u8; 32],
}

/// Dropping it stops the node, as abruptly as a crash, which it is always ready for.
pub struct Node {
    me: ValidatorId,
    committee: Arc<Committee>,
    secret: Secret,
    rng: StdRng,
    handle: Handle,
    stats: Stats,

    network: Network,
    engine: Engine,
    overlay: Overlay,
    /// What the engine waits for.
    requests: Vec<Request>,
    propose_at: Option<Instant>,

    chain: Chain,
    catch_up: CatchUp,
    serving: Budget,
    journal: Journal,
    archive: Archive,
    /// The height of the snapshot that the journal starts with.
    journal_height: u64,

    pool: Pool,
    outbox: Outbox,
    submissions: mpsc::Receiver<Submission>,
    worker: Box<dyn Worker>,
    outputs: mpsc::Receiver<Output>,
    /// The last state that the lane was shown.
    shown: Digest,
    /// From the lane's last hello.
    last_probe_ns: Option<u32>,
    /// Since when the ledger has awaited a hello that is not in the outbox.
    hello_missed: Option<Instant>,
    /// What the outbox was last tended for, and when.
    tended: Option<(entries::Situation, Instant)>,
    /// Something happened that may let the chain, a request or an entry move on.
    may_advance: bool,
}

/// Opens the disk and recovers from it. Call it inside a current-thread Tokio runtime.
pub fn start(setup: Setup) -> Result<(Handle, Node), NodeError> {
    let Setup { committee, secret, disk, socket, tap, worker, outputs, seed } = setup;
    let me = committee.validator_of(&secret).ok_or(NodeError::NotAValidator)?;
    let Store { journal, records, archive } = lattice_store::open(disk, committee.id(), me)?;
    let (now, mut rng) = (Instant::now(), StdRng::from_seed(seed));

    let mut chain = Chain::new(State::genesis(&committee, now));
    let genesis = chain.settled().digest;
    let Recovered { quorums, engine_writes, signed } = journal::recover(records, &mut chain, now)?;
    let verifier = Verifier::new(committee.clone());
    let mut overlay = Overlay::new(verifier.clone(), secret.clone(), me, rng.random(), now);
    overlay.recover(quorums, now);
    let engine = Engine::start(verifier, secret.clone(), me, genesis, &engine_writes, rng.random());
    let link = Link::new(committee.clone(), secret.clone(), me, rng.random());
    let ledger = chain.settled().ledger.clone();
    let (handle, submissions) = Handle::new(committee.clone(), me, archive.clone(), ledger);

    let mut node = Node {
        me,
        committee,
        secret,
        rng,
        handle: handle.clone(),
        stats: Stats::default(),
        network: Network::new(me, link, socket, tap),
        engine,
        overlay,
        requests: Vec::new(),
        propose_at: None,
        journal_height: chain.snapshot_height(),
        chain,
        catch_up: CatchUp::default(),
        serving: Budget::new(now),
        journal,
        archive,
        pool: Pool::default(),
        outbox: Outbox::default(),
        submissions,
        worker,
        outputs,
        shown: Digest::default(),
        last_probe_ns: None,
        hello_missed: None,
        tended: None,
        may_advance: true,
    };
    node.settle()?;
    let header = node.chain.settled().header;
    signed.into_iter().for_each(|entry| node.outbox.add_own(entry, header.time_us));
    tracing::info!(
        validator = me,
        height = header.height,
        verdicts = header.verdict_count,
        "recovered"
    );
    Ok((handle, node))
}

impl Node {
    /// Runs until something fatal happens.
    pub async fn run(mut self) -> NodeError {
        let Err(error) = self.serve().await;
        error
    }

    async fn serve(&mut self) -> Result<std::convert::Infallible, NodeError> {
        let mut next_tick = Instant::now();
        let mut alarm = pin!(tokio::time::sleep_until(next_tick));
        loop {
            tokio::select! {
                biased;
                event = self.engine.next_event() => self.on_engine_event(event)?,
                () = &mut alarm => {
                    let now = Instant::now();
                    if now >= next_tick {
                        next_tick = now + TICK;
                        self.tick(now);
                    }
                    self.may_advance = true;
                }
                output = self.outputs.recv() => {
                    self.on_output(output.ok_or(NodeError::TaskDied("execution lane"))?)?;
                }
                read = poll_fn(|context| self.network.poll_read(context)) => read?,
                Some(submission) = self.submissions.recv() => self.on_submission(submission),
            }
            self.follow_through()?;
            let wake_at = self.propose_at.map_or(next_tick, |at| at.min(next_tick));
            if wake_at != alarm.deadline() {
                alarm.as_mut().reset(wake_at);
            }
        }
    }

    fn follow_through(&mut self) -> Result<(), NodeError> {
        loop {
            let now = Instant::now();
            self.overlay.take_actions().into_iter().for_each(|action| self.perform(action, now));
            if let Some((from, message)) = self.network.next_message() {
                self.on_message(from, message, now)?;
            } else if std::mem::take(&mut self.may_advance) {
                self.advance()?;
            } else {
                return Ok(());
            }
        }
    }

    fn advance(&mut self) -> Result<(), NodeError> {
        let final_gap = self.settle()?;
        let request_gap = self.answer_requests()?;
        let now = Instant::now();
        self.fetch(final_gap.or(request_gap), now);
        self.publish(now);
        self.show_lane();
        self.tend_entries(now)?;
        self.restart_journal_if_due()
    }

    fn tick(&mut self, now: Instant) {
        self.handle.note_turn(now);
        self.network.tick(now);
        self.overlay.tick(now);
    }

    fn on_engine_event(&mut self, event: EngineEvent) -> Result<(), NodeError> {
        match event {
            EngineEvent::Request(request) => {
                self.requests.push(request);
                self.may_advance = true;
            }
            EngineEvent::Vote(vote) => {
                self.sync()?;
                self.overlay.cast(vote, self.chain.batch(&vote.ballot.header), Instant::now());
            }
            EngineEvent::Quorum(quorum) => self.overlay.learn(quorum, Instant::now()),
            EngineEvent::Resolver { to, message } => {
                self.network
                    .send(to, Message::Ordering(lattice_ordering::Message::Resolver(message)));
            }
            EngineEvent::Misbehaved(peer) => {
                self.network.shun(peer, "broke the voting rules", Instant::now())
            }
            EngineEvent::Stopped => return Err(NodeError::TaskDied("consensus engine")),
        }
        Ok(())
    }

    fn on_message(
        &mut self,
        from: ValidatorId,
        message: Message,
        now: Instant,
    ) -> Result<(), NodeError> {
        match message {
            Message::Ordering(message) => self.overlay.receive(from, message, now),
            Message::Entries(entries) => self.on_entries(from, entries),
            Message::Fetch(fetch) => self.on_fetch(from, fetch, now)?,
            Message::Fetched(fetched) => self.on_fetched(from, fetched, now)?,
        }
        Ok(())
    }

    fn perform(&mut self, action: Action, now: Instant) {
        match action {
            Action::Send { to, message } => self.network.send(to, Message::Ordering(message)),
            Action::Feed(input) => self.engine.feed(input),
            Action::Hold(batch) => self.hold(batch, now),
            Action::Advanced(quorum) => {
                tracing::debug!(kind = ?quorum.ballot.kind, view = quorum.ballot.view, "certificate");
                self.stats.terms_abandoned += u64::from(quorum.ballot.kind == VoteKind::Nullify);
                self.journal.append(&Record::Quorum(quorum).encode());
                self.may_advance = true;
            }
            Action::Misbehaved { peer, how } => self.network.shun(peer, how, now),
        }
    }
}
