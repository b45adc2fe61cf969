//! Carries handovers to validators that have missed them.
//!
//! Such a node may know none of its peers' present keys, so these datagrams go outside the link. A
//! handover proves itself, part by part. What is left is to keep strangers from wasting a node's
//! time, or aiming it at another: each side gives the other a *token*, sent only to the addresses of
//! the other's seat, and does no work for a datagram that is not sealed with it. The
//! exceptions (`push.rs`, `locks.rs`) are for a move, after which a token cannot reach the other side.

mod gossip;
mod locks;
mod moves;
mod push;
mod words;

pub use words::Sender;

use crate::{
    budget::Budget,
    leavers::Word,
    timers::{CALLS_APART, FORGER_IGNORED_FOR, HANDOVERS_AWAITED_FOR},
};
use gossip::Gossip;
use lattice_ordering::{Ballot, DATAGRAM_BYTES, Quorum, Socket, opening_after};
use lattice_protocol::{Change, Digest, Handover, HexBytes, ValidatorId, era_of};
use lattice_store::{StoreError, StoredSuccession};
use locks::Locks;
use moves::Moves;
use push::Pushing;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

/// Where a link's datagram has its version.
const MARK: [u8; 2] = [0xff; 2];
/// For the mark, the seal and a letter without its parts.
const ENVELOPE_BYTES: usize = 80;
const FIRST_BURST_DATAGRAMS: usize = 32;
/// A burst that arrives whole is followed by one of twice its size, up to 630 KB.
const MOST_DOUBLINGS: u8 = 4;
/// More than a burst holds. A peer that never ends one cannot fill the memory.
const MOST_UNCHECKED_PARTS: usize = 16_384;

pub type Token = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    Seat(ValidatorId),
    /// The signing key of one that has yet to learn its seat.
    Key(HexBytes<32>),
    /// The same, with the seat that its own files name. Peers that lack the key's handover know it
    /// by that, and may need the earlier ones that it has.
    Recalling(HexBytes<32>, ValidatorId),
}

#[derive(Serialize, Deserialize)]
struct Letter {
    from: Caller,
    /// The latest that the sender knows.
    era: u64,
    token: Token,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    /// If the recipient knows a later era, it asks for the next handover from this part on.
    Call {
        next_part: u32,
        doublings: u8,
    },
    /// The last of a burst gives its `doublings`.
    Parts {
        parts: Vec<Part>,
        ends_burst: Option<u8>,
    },
    /// A whole datagram with another's call, to be passed on.
    Onward {
        to: ValidatorId,
        nonce: u64,
        call: Vec<u8>,
    },
    /// From a node that can give no answers, or passed on. It may lack one signer of a quorum.
    Lock(Quorum),
    Word(Word),
}

#[derive(Serialize, Deserialize)]
enum Part {
    /// Without its changes, but with their digest.
    Head(Handover, Digest),
    /// With the digest of those after it.
    Change(Change, Digest),
}

fn parts_of(handover: &Handover) -> Vec<Part> {
    let (mut parts, mut rest) = (Vec::new(), Digest::default());
    for change in handover.changes.iter().rev() {
        parts.push(Part::Change(change.clone(), rest));
        rest = change.digest_before(&rest);
    }
    parts.push(Part::Head(Handover { changes: Vec::new(), ..handover.clone() }, rest));
    parts.reverse();
    parts
}

fn encoded(content: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(content).expect("letters are plain data")
}

fn short_hash(parts: &[&[u8]]) -> Token {
    *Digest::of(parts).0.first_chunk().expect("32 bytes")
}

/// Whom a letter goes to.
#[derive(Clone)]
struct Peer {
    seat: ValidatorId,
    /// Where the operator is who is to have the seat or has had it, if the letter is for that one.
    guest: Option<String>,
}

impl From<ValidatorId> for Peer {
    fn from(seat: ValidatorId) -> Self {
        Self { seat, guest: None }
    }
}

/// The next handover as far as it has come.
struct Partial {
    handover: Handover,
    /// The digest of all its changes, and of those that are still due.
    changes: Digest,
    due: Digest,
}

/// What one peer has sent after a true handover. Certificates are checked far sooner together.
struct Unchecked {
    from: ValidatorId,
    /// The latest that it claims to know.
    era: u64,
    handovers: Vec<Handover>,
    parts: usize,
}

pub struct Courier {
    me: Caller,
    succession: StoredSuccession,
    /// How often damage to it was found.
    pub repairs: u64,
    /// That of the newest batch that the node knows to be notarized.
    pub newest: Option<Ballot>,
    /// A true handover, without its changes, that the node's own history has passed by.
    pub rival: Option<(ValidatorId, Handover)>,
    /// The node does not vote yet, and one true handover may keep it from replacing verdicts.
    pub is_listening: bool,
    unchecked: Option<Unchecked>,
    /// It follows the unchecked ones. While there are none, it is true.
    partial: Option<Partial>,
    /// From whom more is expected, and until when.
    expecting: Option<(ValidatorId, Instant)>,
    salt: [u8; 32],
    rng: StdRng,
    called: BTreeMap<ValidatorId, Instant>,
    /// The tokens of peers that have claimed a later era since they were last called through others.
    ahead: BTreeMap<ValidatorId, Token>,
    gossip: Gossip,
    locks: Locks,
    moves: Moves,
    pushing: Pushing,
    forgers: BTreeMap<ValidatorId, Instant>,
    /// The key and address of the new operator that was last welcomed to each seat.
    newcomers: BTreeMap<ValidatorId, (HexBytes<32>, String)>,
    budget: Budget,
}

impl Courier {
    pub fn new(me: Caller, succession: StoredSuccession, seed: [u8; 32], now: Instant) -> Self {
        let (mut rng, budget) = (StdRng::from_seed(seed), Budget::new(now));
        let (unchecked, partial, expecting, called, forgers, newcomers) = <_>::default();
        Self {
            me,
            repairs: succession.known().is_cut_short.into(),
            succession,
            newest: None,
            rival: None,
            is_listening: false,
            unchecked,
            partial,
            expecting,
            salt: rng.random(),
            rng,
            called,
            ahead: BTreeMap::new(),
            gossip: Gossip::default(),
            locks: Locks::default(),
            moves: Moves::default(),
            pushing: Pushing::default(),
            forgers,
            newcomers,
            budget,
        }
    }

    pub fn is_letter(datagram: &[u8]) -> bool {
        datagram.starts_with(&MARK)
    }

    /// All that it knows, once that is durable. `None` while handovers are pouring in: the eras
    /// between are of no use, and their addresses may be worse than those that work now.
    pub fn settled(&mut self, now: Instant) -> Result<Option<&StoredSuccession>, StoreError> {
        if !self.is_expecting(now) {
            self.check(now);
        }
        let is_settled = !self.is_expecting(now);
        let era = self.era();
        self.repairs += u64::from(self.succession.repair()?);
        if self.succession.should_save() {
            tracing::info!(era, "fetching handovers");
        }
        if is_settled || self.succession.should_save() {
            self.succession.save()?;
        }
        if self.era() != era {
            (self.unchecked, self.partial) = (None, None);
        }
        Ok(is_settled.then_some(&self.succession))
    }

    pub fn is_expecting(&self, now: Instant) -> bool {
        self.expecting.is_some_and(|(_, until)| now < until)
    }

    /// Whether it has proof of an era that it has yet to reach.
    pub fn knows_of_more(&self, now: Instant) -> bool {
        self.is_expecting(now) || self.proven_view().is_some()
    }

    pub fn succession(&self) -> &StoredSuccession {
        &self.succession
    }

    /// Takes one that this node has seen become final. Nothing happens if it is not the next.
    pub fn add(&mut self, handover: Handover) {
        if self.succession.push_checked(handover).is_ok() {
            (self.unchecked, self.partial) = (None, None);
        }
    }

    /// Lets an operator fetch the handovers before `seat` is its own.
    pub fn welcome(&mut self, seat: ValidatorId, key: HexBytes<32>, address: &str) {
        self.newcomers.insert(seat, (key, address.into()));
    }

    /// `peer` may be in another era. Whichever of the two is behind then learns from the other.
    pub fn call(&mut self, peer: ValidatorId, now: Instant, socket: &mut dyn Socket) {
        let is_due = self.called.get(&peer).is_none_or(|&at| now - at >= CALLS_APART);
        if is_due && self.me != Caller::Seat(peer) {
            self.called.insert(peer, now);
            self.check(now);
            for peer in self.leavers(peer).chain([peer.into()]) {
                self.send_call((&peer, Token::default()), 0, socket);
            }
            self.show_locks(peer, socket);
        }
    }

    /// And the peer that was sending, which stops at a lost datagram or at the end of its budget.
    pub fn call_anyone(&mut self, now: Instant, socket: &mut dyn Socket) {
        if let Some((sender, _)) = self.expecting.filter(|_| self.is_expecting(now)) {
            self.call(sender, now, socket);
        }
        let peer = self.rng.random_range(0..self.validators());
        self.call(peer, now, socket);
    }

    /// Calls one of `strangers`, or a peer that is ahead, through the others.
    pub fn call_through_others(
        &mut self,
        strangers: &BTreeSet<ValidatorId>,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        let peers = strangers.iter().chain(self.ahead.keys()).copied();
        let Some(to) = peers.choose(&mut self.rng).filter(|_| self.gossip.may_start(now)) else {
            return;
        };
        self.check(now);
        // It is used once, since a peer that has restarted would ignore it for ever.
        let token = self.ahead.remove(&to).unwrap_or_default();
        let (call, nonce) = (self.letter((&to.into(), token), self.call_for(0)), self.rng.random());
        self.pass_on(to, nonce, &call, socket);
    }

    fn pass_on(&mut self, to: ValidatorId, nonce: u64, call: &[u8], socket: &mut dyn Socket) {
        self.post(&to.into(), call, socket);
        let listeners = gossip::listeners(self.validators(), &mut self.rng);
        for seat in
            listeners.into_iter().filter(|&seat| seat != to && self.me != Caller::Seat(seat))
        {
            let onward = Content::Onward { to, nonce, call: call.to_vec() };
            self.send((&seat.into(), Token::default()), onward, socket);
        }
    }

    fn validators(&self) -> u16 {
        self.succession.current().rules().validators
    }

    /// Takes any bytes.
    pub fn receive(&mut self, datagram: &[u8], now: Instant, socket: &mut dyn Socket) {
        let Some((peer, is_sealed, letter)) = self.open(datagram) else { return };
        let Letter { era, token, content, .. } = letter;
        let is_supplier = self.unchecked.as_ref().is_some_and(|run| run.from == peer.seat);
        if !(is_sealed && is_supplier && matches!(content, Content::Parts { .. })) {
            self.check(now);
        }
        let (to, own_era) = ((&peer, token), self.era());
        if era > own_era && peer.guest.is_none() {
            self.ahead.extend(is_sealed.then_some((peer.seat, token)));
        }
        match content {
            Content::Onward { to, nonce, call } => {
                let is_call = Self::is_letter(&call) && call.len() <= ENVELOPE_BYTES;
                if is_call && to < self.validators() && self.gossip.may_pass_on(nonce, now) {
                    self.pass_on(to, nonce, &call, socket);
                }
            }
            Content::Lock(lock) => self.take_lock(lock, now),
            Content::Word(_) => {}
            _ if era == own_era => {}
            // One answer of the same size, with no limit that a forged call could use up.
            Content::Call { .. } if !is_sealed => self.send_call(to, 0, socket),
            Content::Parts { parts, .. } if !is_sealed && peer.guest.is_none() => {
                self.take_pushed((peer.seat, era), parts, now);
            }
            _ if !is_sealed || !self.budget.allows(peer.seat, now) => {}
            Content::Call { next_part, doublings } if era < own_era => {
                self.serve(to, (era, next_part as usize), doublings.min(MOST_DOUBLINGS), socket);
            }
            Content::Call { .. } => self.send_call(to, 0, socket),
            // No one learns from a guest, whose forgeries would be held against its seat.
            Content::Parts { .. } if peer.guest.is_some() => {}
            Content::Parts { parts, ends_burst } => {
                let is_news = self.take((peer.seat, era), parts, now);
                // Before the check, so that the next burst is on its way meanwhile.
                if let Some(doublings) = ends_burst.filter(|_| is_news && era > self.next_era()) {
                    self.send_call(to, doublings.saturating_add(1), socket);
                }
                let is_long = |run: &Unchecked| run.parts >= MOST_UNCHECKED_PARTS;
                if ends_burst.is_some() || self.unchecked.as_ref().is_some_and(is_long) {
                    self.check(now);
                }
            }
        }
    }

    pub fn era(&self) -> u64 {
        self.succession.current().era()
    }

    /// Whose handover it lacks, if the unchecked ones are true.
    fn next_era(&self) -> u64 {
        self.era() + self.unchecked.as_ref().map_or(0, |run| run.handovers.len() as u64)
    }

    fn token_for(&self, peer: &Peer) -> Token {
        short_hash(&[&self.salt, &encoded(&(peer.seat, &peer.guest))])
    }

    fn seal(&self, token: &Token, letter: &[u8]) -> Token {
        short_hash(&[&self.succession.first().history().0, token, letter])
    }

    /// Its claimed sender, and whether it is sealed with that one's token. A first call is sealed
    /// with zeros, which shows only that it is whole and of this network.
    fn open(&self, datagram: &[u8]) -> Option<(Peer, bool, Letter)> {
        let (seal, bytes) = datagram.strip_prefix(&MARK)?.split_first_chunk()?;
        let letter: Letter = postcard::from_bytes(bytes).ok()?;
        let peer = match letter.from {
            Caller::Seat(seat) => seat.into(),
            Caller::Key(key) => self.holder_of(&key)?,
            Caller::Recalling(key, seat) => self.holder_of(&key).unwrap_or(seat.into()),
        };
        let has_sealed = |peer: &Peer| *seal == self.seal(&self.token_for(peer), bytes);
        let peer = self.leavers(peer.seat).find(has_sealed).unwrap_or(peer);
        let is_me = self.me == Caller::Seat(peer.seat) && peer.guest.is_none();
        let is_peer = peer.seat < self.validators() && !is_me;
        let is_sealed = has_sealed(&peer);
        let is_whole = is_sealed || *seal == self.seal(&Token::default(), bytes);
        (is_peer && is_whole).then_some((peer, is_sealed, letter))
    }

    /// Until it is told, a leaver speaks in its seat's name.
    fn leavers(&self, seat: ValidatorId) -> impl Iterator<Item = Peer> {
        let addresses = self.moves.leavers(seat, &self.succession);
        addresses.map(move |address| Peer { seat, guest: Some(address.clone()) })
    }

    fn holder_of(&self, key: &HexBytes<32>) -> Option<Peer> {
        self.succession.seat_of(key).map(Peer::from).or_else(|| {
            let (&seat, (_, address)) = self.newcomers.iter().find(|(_, (it, _))| it == key)?;
            Some(Peer { seat, guest: Some(address.clone()) })
        })
    }

    fn send_call(&self, to: (&Peer, Token), doublings: u8, socket: &mut dyn Socket) {
        self.send(to, self.call_for(doublings), socket);
    }

    fn call_for(&self, doublings: u8) -> Content {
        let next_part = self.partial.as_ref().map_or(0, |it| 1 + it.handover.changes.len() as u32);
        Content::Call { next_part, doublings }
    }

    fn serve(
        &mut self,
        to: (&Peer, Token),
        (era, next_part): (u64, usize),
        doublings: u8,
        socket: &mut dyn Socket,
    ) {
        let mut handovers =
            self.succession.handovers(era..u64::MAX).map_while(Result::ok).peekable();
        let skipped = handovers.peek().map_or(0, |first| next_part.min(first.changes.len()));
        let (mut burst, mut room) = (Vec::<Vec<Part>>::new(), 0);
        for part in handovers.flat_map(|handover| parts_of(&handover)).skip(skipped) {
            let size = encoded(&part).len();
            if size > room {
                if burst.len() == FIRST_BURST_DATAGRAMS << doublings {
                    break;
                }
                burst.push(Vec::new());
                room = DATAGRAM_BYTES - ENVELOPE_BYTES;
            }
            room = room.saturating_sub(size);
            burst.last_mut().expect("one has just been begun").push(part);
        }
        self.budget.spend(to.0.seat, burst.len());
        for (left, parts) in (0..burst.len()).rev().zip(burst) {
            let ends_burst = (left == 0).then_some(doublings);
            self.send(to, Content::Parts { parts, ends_burst }, socket);
        }
    }

    fn send(&self, to: (&Peer, Token), content: Content, socket: &mut dyn Socket) {
        self.post(to.0, &self.letter(to, content), socket);
    }

    fn letter(&self, (peer, theirs): (&Peer, Token), content: Content) -> Vec<u8> {
        let letter = encoded(&Letter {
            from: self.me,
            era: self.next_era(),
            token: self.token_for(peer),
            content,
        });
        [&MARK[..], &self.seal(&theirs, &letter), &letter].concat()
    }

    fn post(&self, peer: &Peer, datagram: &[u8], socket: &mut dyn Socket) {
        if let Some(address) = &peer.guest {
            return socket.send_to(peer.seat, address, datagram);
        }
        // Only the link can tell which of them is true, and it needs both sides in one era.
        for address in self.succession.current().addresses(peer.seat) {
            socket.send_to(peer.seat, address, datagram);
        }
    }

    /// Returns whether any was the one that came next.
    fn take(&mut self, (peer, era): (ValidatorId, u64), parts: Vec<Part>, now: Instant) -> bool {
        let mut is_news = false;
        for part in parts {
            let may_be_true =
                self.forgers.get(&peer).is_none_or(|&at| now - at >= FORGER_IGNORED_FOR);
            let next_era = self.next_era();
            match (part, &mut self.partial) {
                (Part::Head(head, changes), None) if may_be_true && head.era() == next_era => {
                    let handover = Handover { changes: Vec::new(), ..head };
                    if self.is_passed_by(&handover) {
                        self.forgers.insert(peer, now);
                        let is_true =
                            handover.verify_head(self.succession.current(), changes).is_ok();
                        self.rival = is_true.then_some((peer, handover)).or(self.rival.take());
                        continue;
                    }
                    self.partial = Some(Partial { handover, changes, due: changes });
                    if self.unchecked.is_none() && !self.check_partial(peer, now) {
                        continue;
                    }
                }
                (Part::Change(change, rest), Some(Partial { handover, due, .. }))
                    if change.digest_before(&rest) == *due =>
                {
                    handover.changes.push(change);
                    *due = rest;
                }
                _ => continue,
            }
            is_news = true;
            let whole = self.partial.take_if(|it| it.due == Digest::default());
            let whole = whole.map(|whole| whole.handover);
            if let Some(run) = &mut self.unchecked {
                run.handovers.extend(whole);
                run.parts += 1;
            } else if let Some(whole) = whole {
                self.add(whole);
                self.expect(peer, era, now);
                self.unchecked =
                    Some(Unchecked { from: peer, era, handovers: Vec::new(), parts: 0 });
            } else {
                self.expect(peer, era, now);
            }
        }
        is_news
    }

    /// No other batch is notarized after the last of an era, and none before the era opens. So this
    /// handover is of a history that was given up.
    fn is_passed_by(&self, handover: &Handover) -> bool {
        let is_later = |newest: Ballot| {
            era_of(newest.view) == handover.era()
                && newest.view > handover.view
                && newest.header != handover.header.digest()
        };
        let unchecked = self.unchecked.as_ref().and_then(|run| run.handovers.last());
        let before = unchecked.or(self.succession.last());
        self.newest.is_some_and(is_later)
            || before.is_some_and(|before| handover.view < opening_after(&before.header))
    }

    /// Leaves only what is true.
    fn check(&mut self, now: Instant) {
        let Some(Unchecked { from, era, handovers, .. }) = self.unchecked.take() else { return };
        let before = self.era();
        if self.succession.extend(handovers).is_err() {
            self.partial = None;
            self.forgers.insert(from, now);
        }
        if self.check_partial(from, now) || self.era() > before {
            self.expect(from, era, now);
        }
    }

    /// Something true and new has come, from a peer that knows `era`.
    fn expect(&mut self, from: ValidatorId, era: u64, now: Instant) {
        self.expecting = (era > self.era()).then_some((from, now + HANDOVERS_AWAITED_FOR));
    }

    /// Returns whether there is one, and it is true.
    fn check_partial(&mut self, from: ValidatorId, now: Instant) -> bool {
        let committee = self.succession.current();
        let is_forged = |it: &mut Partial| it.handover.verify_head(committee, it.changes).is_err();
        if self.partial.take_if(is_forged).is_some() {
            self.forgers.insert(from, now);
        }
        self.partial.is_some()
    }
}
