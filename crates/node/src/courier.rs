//! Carries what must pass between nodes that share no link key: handovers, the lock of a node that
//! the link does not reach, and a leaver's history.
//!
//! All of it proves itself. A *call* names its sender's era, and is answered at its source. So a
//! node learns what it has missed from any peer that it reaches or that reaches it, wherever either
//! has moved, and whether or not it has a seat.

mod ancestors;
mod calling;
mod continuation;
mod credentials;
mod era_poll;
mod forgers;
mod gossip;
mod intake;
mod letter;
mod locks;
mod parts;
mod queue;
mod released;
mod successors;
mod testimony;
mod witnessing;

pub use continuation::{Continuation, PastCommittees};
pub use era_poll::{is_latest_era, runs_an_earlier_protocol};
pub use letter::{Sender, Token};
pub use testimony::Testimony;
pub use witnessing::write_to_all_seats;

use crate::{budget::Budget, leavers::Word, peer::Peer};
use calling::Calls;
use credentials::Credentials;
use gossip::Gossip;
use intake::{Intake, Supplier};
use lattice_link::Socket;
use lattice_ordering::Ballot;
use lattice_protocol::{Handover, PROTOCOL_VERSION, Seats, ValidatorId};
use lattice_store::{StoreError, StoredSuccession};
use letter::{Call, Content, ENVELOPE_BYTES, Letter, MARK, Post, SEAL_VERSION};
use locks::Locks;
use queue::Queue;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use std::{collections::BTreeMap, future::poll_fn, io, net::SocketAddr, sync::OnceLock};
use successors::Successors;
use tokio::time::{Instant, timeout_at};

/// The next that arrive, with their sources, or none at the `end`. It is for a node that has no link yet.
pub async fn datagrams_by(
    end: Instant,
    socket: &mut (impl Socket + ?Sized),
) -> io::Result<Vec<(Vec<u8>, SocketAddr)>> {
    let mut datagrams = Vec::new();
    let mut keep = |datagram: &[u8], source| datagrams.push((datagram.to_vec(), source));
    let read = poll_fn(|context| socket.poll_receive(context, &mut keep));
    timeout_at(end, read).await.unwrap_or(Ok(()))?;
    Ok(datagrams)
}

pub struct Courier {
    /// `None` until a handover names the node's key.
    me: Option<ValidatorId>,
    salt: [u8; 32],
    rng: StdRng,
    intake: Intake,
    calls: Calls,
    /// The seats that have claimed a later era since they were last called through others.
    ahead: BTreeMap<ValidatorId, Sender>,
    gossip: Gossip,
    locks: Locks,
    successors: Successors,
    /// Whether the genesis file's last anchor does.
    ends_in_a_draft: OnceLock<bool>,
    credentials: Credentials,
    queue: Queue,
    budget: Budget,
}

/// A letter whose seal is true.
struct Opened {
    sender: Sender,
    letter: Letter,
    /// It has the seal of release 0.5.0.
    is_released: bool,
}

impl Courier {
    pub fn new(
        me: Option<ValidatorId>,
        succession: StoredSuccession,
        seed: [u8; 32],
        now: Instant,
    ) -> Self {
        let (mut rng, intake) = (StdRng::from_seed(seed), Intake::new(succession));
        let (calls, ahead, gossip, locks, successors, ends_in_a_draft, credentials, queue) =
            <_>::default();
        let (salt, budget) = (rng.random(), Budget::new(now));
        Self {
            me,
            salt,
            rng,
            intake,
            calls,
            ahead,
            gossip,
            locks,
            successors,
            ends_in_a_draft,
            credentials,
            queue,
            budget,
        }
    }

    pub fn is_letter(datagram: &[u8]) -> bool {
        datagram.starts_with(&MARK)
    }

    pub fn succession(&self) -> &StoredSuccession {
        self.intake.known()
    }

    pub fn era(&self) -> u64 {
        self.intake.era()
    }

    /// All that it knows, once that is durable. `None` while handovers are pouring in: the eras
    /// between are of no use, and their addresses may be worse than those that work now.
    pub fn settled(&mut self, now: Instant) -> Result<Option<&StoredSuccession>, StoreError> {
        self.intake.settled(now)
    }

    /// Whether it has proof of an era that it has yet to reach.
    pub fn knows_of_more(&self, now: Instant) -> bool {
        self.intake.expected(now).is_some() || self.later_votes().is_some()
    }

    /// Takes one that this node has seen become final. Nothing happens if it is not the next.
    pub fn add(&mut self, handover: Handover) {
        self.intake.add(handover);
    }

    /// Handovers and locks are judged by the newest batch that the node knows to be notarized.
    pub fn judge_by(&mut self, newest: Option<Ballot>) {
        self.intake.newest = newest;
    }

    /// A true handover, without its changes, that the node's own history has passed by.
    pub fn take_rival(&mut self) -> Option<(Peer, Handover)> {
        self.intake.rival.take()
    }

    /// How often damage to the stored handovers was found.
    pub fn repairs(&self) -> u64 {
        self.intake.repairs()
    }

    pub fn token_given_to(&self, peer: Peer) -> Token {
        self.post().token_for(peer)
    }

    pub fn tell(&self, to: Sender, word: Word, socket: &mut dyn Socket) {
        self.post().send(to, Content::Word(word), socket);
    }

    /// To an address that the seat once had.
    pub fn tell_at(&self, seat: ValidatorId, address: &str, word: Word, socket: &mut dyn Socket) {
        socket.send_to(seat, address, &self.post().write_to_anyone(Content::Word(word)));
    }

    /// Takes any bytes. Words are the node's to answer.
    pub fn receive(
        &mut self,
        (datagram, source): (&[u8], SocketAddr),
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(Sender, Word)> {
        let Some(opened) = self.open(datagram, source) else {
            self.answer_earlier_history((datagram, source), now, socket);
            return None;
        };
        let Opened { sender, ref letter, is_released } = opened;
        if let Content::Parts { .. } | Content::Lock(_) | Content::Continued(_) = letter.content
            && !is_released
        {
            self.ask_for_credential_if_crowded((sender, letter.from), now, socket);
        }
        if self.put_off((sender, letter), (datagram, source), now) {
            return None;
        }
        self.read(opened, now, socket)
    }

    fn open(&self, datagram: &[u8], source: SocketAddr) -> Option<Opened> {
        let own = self.post().open(datagram, source);
        let is_released = own.is_none();
        let (sender, letter) = own.or_else(|| self.open_released(datagram, source))?;
        Some(Opened { sender, letter, is_released })
    }

    fn read(
        &mut self,
        Opened { sender, letter, is_released }: Opened,
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(Sender, Word)> {
        if is_released {
            self.read_released((sender, letter), now, socket);
            return None;
        }
        let Letter { from, era, content, .. } = letter;
        match content {
            Content::Call(call) => self.on_call((sender, from), era, call, now, socket),
            Content::Parts { parts, ends_burst } if sender.is_proven && era > self.era() => {
                let is_news = self.intake.take(Supplier { sender, era }, parts, now);
                if let Some(doublings) = ends_burst {
                    // Before the check, so that the next burst is on its way meanwhile.
                    if is_news && era > self.intake.wanted_of(sender.peer).0 {
                        self.call_back(sender, doublings.saturating_add(1), socket);
                    }
                    self.intake.check(now);
                }
            }
            Content::Onward { to, nonce, call } => {
                let is_call = Self::is_letter(&call) && call.len() <= ENVELOPE_BYTES;
                if is_call && self.seats().contains(to) && self.gossip.may_pass_on(nonce, now) {
                    self.pass_on(to, nonce, &call, socket);
                }
            }
            Content::Lock(lock) => self.take_lock((sender, era), *lock, now, socket),
            Content::LockWanted if sender.is_proven => self.send_lock(sender, socket),
            Content::Continued(shown) => self.take_continuation(sender, *shown, now, socket),
            Content::CredentialWanted => self.show_credential(sender, socket),
            Content::Credential(tag) => self.take_credential((sender, from), tag),
            Content::Protocol(_) if !sender.is_proven => {
                self.post().send(sender, Content::Protocol(PROTOCOL_VERSION), socket)
            }
            Content::Parts { .. } | Content::LockWanted | Content::Protocol(_) => {}
            Content::Word(word) => {
                // A leaver that had to be sought out knows no address at which its calls are heard.
                if era != self.era() && sender.is_proven && matches!(word, Word::Offer(_)) {
                    self.call_back(sender, 0, socket);
                }
                return Some((sender, word));
            }
        }
        None
    }

    /// `seat` is the one that the caller names.
    fn on_call(
        &mut self,
        (caller, seat): (Sender, ValidatorId),
        era: u64,
        call: Call,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        if era == self.era() {
            return;
        }
        if !caller.is_proven {
            // One answer of the same size, with no limit that a forged call could use up.
            self.call_back(caller, 0, socket);
        } else if era > self.era() {
            self.ahead.extend(caller.peer.seat().map(|seat| (seat, caller)));
            self.call_back(caller, 0, socket);
        } else if self.budget.allows(caller.peer, now) {
            let burst = parts::burst(self.succession(), era, call);
            self.budget.spend(caller.peer, burst.len());
            burst.into_iter().for_each(|parts| self.post().send(caller, parts, socket));
        } else if caller.peer.seat().is_none() && self.seats().contains(seat) {
            // At its seat's address it has a budget that strangers cannot use up.
            self.call(seat, now, socket);
        }
    }

    fn call_back(&mut self, to: Sender, doublings: u8, socket: &mut dyn Socket) {
        let call = self.call_to(to, Call { doublings, ..Call::default() });
        match to.peer.seat().filter(|_| !to.is_proven) {
            // Its call was passed on. An answer to each of its addresses would amplify that.
            Some(seat) => {
                let address = self.intake.known().current().addresses(seat).choose(&mut self.rng);
                address.into_iter().for_each(|address| socket.send_to(seat, address, &call));
            }
            None => self.post().deliver(to.peer, &call, socket),
        }
    }

    fn post(&self) -> Post<'_> {
        let (known, history) = (self.succession(), self.succession().first().history());
        Post { version: SEAL_VERSION, history, me: self.me, salt: &self.salt, known }
    }

    fn seats(&self) -> &Seats {
        self.succession().current().seats()
    }
}
