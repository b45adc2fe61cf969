//! The traits through which the engine reaches the world, all turned into [`EngineEvent`]s.

use super::{
    EngineEvent, Request,
    scheme::{self, EngineVote, Scheme},
};
use crate::{Schedule, TERM_VIEWS};
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::DecodeExt;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter,
    simplex::{
        Plan,
        elector::{self, Scheduled, Terms},
        types::{Activity, Context, Subject},
    },
    types::{Participant, Round, TermLength, ViewDelta},
};
use commonware_cryptography::sha256::Digest;
use commonware_cryptography_curve25519::signing::VerifyingKey as PublicKey;
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::{NZU32, NZUsize, channel::ring, ordered::Set};
use lattice_protocol::HexBytes;
use std::{
    io,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
    time::SystemTime,
};
use tokio::sync::{mpsc, oneshot};

pub const INBOX_MESSAGES: NonZeroUsize = NZUsize!(256);

#[derive(Clone)]
pub struct Port {
    pub scheme: Scheme,
    pub schedule: Schedule,
    /// The engine emits a few events for each input, and its inboxes are bounded.
    pub events: mpsc::UnboundedSender<EngineEvent>,
    /// Keeps the engine's subscriptions open. Nothing is sent: the link drops shunned peers.
    pub subscriptions: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
}

impl Port {
    pub fn emit(&self, event: EngineEvent) -> Feedback {
        self.events.send(event).map_or(Feedback::Closed, |()| Feedback::Ok)
    }

    fn request<T>(
        &self,
        request: impl FnOnce(oneshot::Sender<T>) -> Request,
    ) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        self.emit(EngineEvent::Request(request(reply)));
        answer
    }
}

impl Automaton for Port {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (view, parent) = (context.round.view().get(), HexBytes(context.parent.1.0));
        self.request(|reply| Request::Propose { view, parent, reply: super::DigestReply(reply) })
    }

    async fn verify(&mut self, context: Self::Context, digest: Digest) -> oneshot::Receiver<bool> {
        let (view, parent) = (context.round.view().get(), HexBytes(context.parent.1.0));
        self.request(|reply| Request::Verify { view, parent, digest: HexBytes(digest.0), reply })
    }
}

impl CertifiableAutomaton for Port {
    async fn certify(&mut self, _: Round, digest: Digest) -> oneshot::Receiver<bool> {
        self.request(|reply| Request::Certify { digest: HexBytes(digest.0), reply })
    }
}

/// A batch travels with its leader's vote, so there is nothing to send apart.
impl Relay for Port {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Port {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let (subject, certificate) = match &activity {
            Activity::Notarization(q) => {
                (Subject::Notarize { proposal: &q.proposal }, &q.certificate)
            }
            Activity::Nullification(q) => (Subject::Nullify { round: q.round }, &q.certificate),
            Activity::Finalization(q) => {
                (Subject::Finalize { proposal: &q.proposal }, &q.certificate)
            }
            _ => return Feedback::Ok,
        };
        let quorum = scheme::quorum_from_engine(subject, certificate);
        quorum.map_or(Feedback::Ok, |quorum| self.emit(EngineEvent::Quorum(quorum)))
    }
}

impl Blocker for Port {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        let peer = self.scheme.validator(&peer);
        peer.map_or(Feedback::Ok, |peer| self.emit(EngineEvent::Misbehaved(peer)))
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NZUsize!(1));
        self.subscriptions.lock().expect("no holder panics").push(sender);
        receiver
    }
}

impl elector::Config<Scheme> for Port {
    type Elector = Self;

    fn build(self, _: &Set<PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Port {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        let length = TermLength::new(NZU32!(TERM_VIEWS as u32));
        Terms::stable(length, super::STALL_TIMEOUT, ViewDelta::zero())
    }

    fn elect(&self, round: Round, _: ()) -> Participant {
        self.scheme.participant(self.schedule.leader(round.view().get()))
    }
}

#[derive(Clone, Copy)]
pub enum Channel {
    Votes,
    /// What the engine sends here is dropped: the overlay decides who needs a certificate.
    Certificates,
    Resolver,
}

#[derive(Clone)]
pub struct Outbox(pub Port, pub Channel);

pub struct Addressed<'a>(&'a Outbox, Vec<PublicKey>);

impl LimitedSender for Outbox {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let named = match to {
            Recipients::All => Vec::new(),
            Recipients::Some(keys) => keys,
            Recipients::One(key) => vec![key],
        };
        Ok(Addressed(self, named))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let (Addressed(Outbox(port, channel), named), message) = (self, message.into().coalesce());
        Unreliable::new(match channel {
            Channel::Votes => {
                let vote =
                    EngineVote::decode(message).ok().as_ref().and_then(scheme::vote_from_engine);
                port.emit(EngineEvent::Vote(vote.expect("the engine sends its own votes")))
            }
            Channel::Certificates => Feedback::Ok,
            Channel::Resolver => port.emit(EngineEvent::Resolver {
                to: named.iter().filter_map(|key| port.scheme.validator(key)).collect(),
                message: message.as_ref().to_vec().into(),
            }),
        })
    }
}

#[derive(Debug)]
pub struct Inbox(pub mpsc::Receiver<Message<PublicKey>>);

impl Receiver for Inbox {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        INBOX_MESSAGES
    }
}
