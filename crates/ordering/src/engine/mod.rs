//! `commonware-consensus` behind one input and one stream of events.

mod blobs;
mod context;
mod ports;
mod scheme;

pub use blobs::BlobWrite;

use crate::{Quorum, Schedule, Verifier, Vote, schedule::view_after};
use blobs::Blobs;
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::{self, config},
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::sha256;
use commonware_cryptography_curve25519::signing::VerifyingKey as PublicKey;
use commonware_runtime::{Spawner, buffer::paged::CacheRef};
use commonware_utils::{NZDuration, NZU16, NZUsize};
use context::Context;
use lattice_protocol::{Digest, Secret, ValidatorId};
use ports::{Channel, INBOX_MESSAGES, Inbox, Outbox, Port};
use scheme::Scheme;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// From entering a view to giving up on its proposal.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1500);
/// From entering a view to giving up on its notarization.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a leader may go on without finalizing.
const STALL_TIMEOUT: Duration = Duration::from_secs(6);

/// What the engine needs of the application. Dropping a reply declines.
#[derive(Debug)]
pub enum Request {
    /// Build a batch on `parent`.
    Propose { view: u64, parent: Digest, reply: DigestReply },
    /// Is this a valid batch for `view` on `parent`?
    Verify { view: u64, parent: Digest, digest: Digest, reply: oneshot::Sender<bool> },
    /// Answer once this notarized batch is executed and in the journal: the finalize vote waits.
    Certify { digest: Digest, reply: oneshot::Sender<bool> },
}

impl Request {
    /// Whether the engine has moved on.
    pub fn is_abandoned(&self) -> bool {
        match self {
            Self::Propose { reply, .. } => reply.0.is_closed(),
            Self::Verify { reply, .. } | Self::Certify { reply, .. } => reply.is_closed(),
        }
    }
}

#[derive(Debug)]
pub struct DigestReply(oneshot::Sender<sha256::Digest>);

impl DigestReply {
    pub fn send(self, digest: Digest) {
        _ = self.0.send(sha256::Digest(digest.0));
    }
}

#[derive(Debug)]
pub enum EngineEvent {
    Request(Request),
    /// Our own vote. It may leave only once [`Engine::take_writes`] is on disk.
    Vote(Vote),
    /// A verified certificate, perhaps one that the engine fetched itself.
    Quorum(Quorum),
    Resolver {
        to: Vec<ValidatorId>,
        message: Bytes,
    },
    Misbehaved(ValidatorId),
    /// One of the engine's tasks died.
    Stopped,
}

#[derive(Debug)]
pub enum EngineInput {
    /// The view's leader proposes, or gives up its view.
    LeaderVote(ValidatorId, Vote),
    Quorum(Quorum),
    Resolver(ValidatorId, Bytes),
}

/// Dropping it stops the engine.
pub struct Engine {
    context: Context,
    blobs: Blobs,
    scheme: Scheme,
    schedule: Schedule,
    inboxes: [mpsc::Sender<commonware_p2p::Message<PublicKey>>; 3],
    events: mpsc::UnboundedReceiver<EngineEvent>,
}

impl Engine {
    /// Starts from the `recovered` writes of earlier runs. Call it inside a Tokio runtime.
    pub fn start(
        verifier: Verifier,
        secret: Secret,
        me: ValidatorId,
        genesis_header: Digest,
        recovered: &[BlobWrite],
        seed: [u8; 32],
    ) -> Self {
        let blobs = Blobs::recover(recovered);
        let context = Context::new(blobs.clone(), seed);
        let schedule = Schedule::new(verifier.committee());
        let scheme = Scheme::new(verifier, secret, me);
        let (sender, events) = mpsc::unbounded_channel();
        let port = Port {
            scheme: scheme.clone(),
            schedule: schedule.clone(),
            events: sender,
            subscriptions: <_>::default(),
        };
        let engine = simplex::Engine::new(context.clone(), configure(&port, genesis_header));
        let [votes, certificates, resolver] = [(); 3].map(|()| mpsc::channel(INBOX_MESSAGES.get()));
        let running = engine.start(
            (Outbox(port.clone(), Channel::Votes), Inbox(votes.1)),
            (Outbox(port.clone(), Channel::Certificates), Inbox(certificates.1)),
            (Outbox(port.clone(), Channel::Resolver), Inbox(resolver.1)),
        );
        context.clone().spawn(|_| async move {
            _ = running.await;
            port.emit(EngineEvent::Stopped);
        });
        let inboxes = [votes.0, certificates.0, resolver.0];
        Self { context, blobs, scheme, schedule, inboxes, events }
    }

    pub async fn next_event(&mut self) -> EngineEvent {
        self.events.recv().await.unwrap_or(EngineEvent::Stopped)
    }

    /// A full inbox drops the input, as the network might have.
    pub fn feed(&self, input: EngineInput) {
        let (channel, from, bytes) = match input {
            EngineInput::LeaderVote(leader, vote) => {
                (Channel::Votes, leader, self.scheme.vote_to_engine(leader, &vote).encode())
            }
            EngineInput::Quorum(quorum) => {
                // The engine skips a leader that it has not heard from lately, and it hears only
                // leaders. So a certificate is said to come from the leader whose view it opens.
                let leader = self.schedule.leader(view_after(&quorum.ballot));
                (Channel::Certificates, leader, scheme::quorum_to_engine(quorum).encode())
            }
            EngineInput::Resolver(from, bytes) => (Channel::Resolver, from, bytes),
        };
        _ = self.inboxes[channel as usize].try_send((self.scheme.key(from).clone(), bytes.into()));
    }

    /// What the engine has written since the last call, for the journal.
    pub fn take_writes(&self) -> Vec<BlobWrite> {
        self.blobs.take_writes()
    }

    /// All that the engine has stored, for a fresh journal.
    pub fn take_all_writes(&self) -> Vec<BlobWrite> {
        self.blobs.take_all()
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.context.abort_tasks();
    }
}

type Sequential = commonware_parallel::Sequential;
type Config = config::Config<Scheme, Port, Port, sha256::Digest, Port, Port, Port, Sequential>;

fn configure(port: &Port, genesis_header: Digest) -> Config {
    Config {
        scheme: port.scheme.clone(),
        elector: port.clone(),
        blocker: port.clone(),
        automaton: port.clone(),
        relay: port.clone(),
        reporter: port.clone(),
        track_historical_votes: false,
        strategy: commonware_parallel::Sequential,
        partition: "votes".into(),
        mailbox_size: INBOX_MESSAGES,
        epoch: Epoch::zero(),
        floor: config::Floor::Genesis(sha256::Digest(genesis_header.0)),
        replay_buffer: NZUsize!(1 << 14),
        write_buffer: NZUsize!(1 << 11),
        // Each append rewrites its last page, so pages are small: 256 bytes with the checksum.
        page_cache: CacheRef::new(NZU16!(244), NZUsize!(16)),
        leader_timeout: LEADER_TIMEOUT,
        certification_timeout: CERTIFICATION_TIMEOUT,
        timeout_retry: Duration::from_secs(2),
        view_retention: ViewDelta::new(4),
        skip: config::SkipPolicy::Enabled { timeout: STALL_TIMEOUT, budget: <_>::default() },
        fetch_timeout: NZDuration!(Duration::from_millis(500)),
        fetch_retry_delay: Duration::from_millis(100),
        forward: config::ForwardPolicy::Disabled,
    }
}
