//! Carries handovers to validators that have missed them.
//!
//! Such a node may know none of its peers' present keys, so these datagrams go outside the link. A
//! handover proves itself, part by part. What is left is to keep strangers from wasting a node's
//! time, or aiming it at another: each side gives the other a *token*, sent only to the addresses of
//! the other's seat, and does no work for a datagram that is not sealed with it.

use crate::{
    budget::Budget,
    timers::{CALLS_APART, FORGER_IGNORED_FOR, HANDOVERS_AWAITED_FOR},
};
use lattice_ordering::{DATAGRAM_BYTES, Socket};
use lattice_protocol::{Change, Digest, Handover, HexBytes, ValidatorId};
use lattice_store::{StoreError, StoredSuccession};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// Where a link's datagram has its version.
const MARK: [u8; 2] = [0xff; 2];
/// For the mark, the seal and a letter without its parts.
const ENVELOPE_BYTES: usize = 80;
const BURST_DATAGRAMS: usize = 32;

type Token = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    Seat(ValidatorId),
    /// The signing key of one that has yet to learn its seat.
    Key(HexBytes<32>),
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
    },
    Parts {
        parts: Vec<Part>,
        ends_burst: bool,
    },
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

pub struct Courier {
    me: Caller,
    succession: StoredSuccession,
    /// How often damage to it was found.
    pub repairs: u64,
    /// The next handover as far as it has come, and the digest of its other changes.
    partial: Option<(Handover, Digest)>,
    /// Until when more is expected.
    expecting: Option<Instant>,
    salt: [u8; 32],
    rng: StdRng,
    called: BTreeMap<ValidatorId, Instant>,
    forgers: BTreeMap<ValidatorId, Instant>,
    budget: Budget,
}

impl Courier {
    pub fn new(me: Caller, succession: StoredSuccession, seed: [u8; 32], now: Instant) -> Self {
        let (mut rng, budget) = (StdRng::from_seed(seed), Budget::new(now));
        let (partial, expecting, called, forgers) = <_>::default();
        Self {
            me,
            succession,
            repairs: 0,
            partial,
            expecting,
            salt: rng.random(),
            rng,
            called,
            forgers,
            budget,
        }
    }

    pub fn is_letter(datagram: &[u8]) -> bool {
        datagram.starts_with(&MARK)
    }

    /// All that it knows, once that is durable. `None` while handovers are pouring in: the eras
    /// between are of no use, and their addresses may be worse than those that work now.
    pub fn settled(&mut self, now: Instant) -> Result<Option<&StoredSuccession>, StoreError> {
        let is_settled = self.expecting.is_none_or(|until| now >= until);
        let era = self.era();
        self.repairs += u64::from(self.succession.repair()?);
        if self.succession.should_save() {
            tracing::info!(era, "fetching handovers");
        }
        if is_settled || self.succession.should_save() {
            self.succession.save()?;
        }
        self.partial.take_if(|_| self.succession.current().era() != era);
        Ok(is_settled.then_some(&self.succession))
    }

    pub fn succession(&self) -> &StoredSuccession {
        &self.succession
    }

    /// Takes one that this node has seen become final. Nothing happens if it is not the next.
    pub fn add(&mut self, handover: Handover) {
        if self.succession.push_checked(handover).is_ok() {
            self.partial = None;
        }
    }

    /// `peer` may be in another era. Whichever of the two is behind then learns from the other.
    pub fn call(&mut self, peer: ValidatorId, now: Instant, socket: &mut dyn Socket) {
        let is_due = self.called.get(&peer).is_none_or(|&at| now - at >= CALLS_APART);
        if is_due && self.me != Caller::Seat(peer) {
            self.called.insert(peer, now);
            self.send_call(peer, Token::default(), socket);
        }
    }

    pub fn call_anyone(&mut self, now: Instant, socket: &mut dyn Socket) {
        let peer = self.rng.random_range(0..self.succession.current().rules().validators);
        self.call(peer, now, socket);
    }

    /// Takes any bytes.
    pub fn receive(&mut self, datagram: &[u8], now: Instant, socket: &mut dyn Socket) {
        let Some((peer, is_sealed, letter)) = self.open(datagram) else { return };
        let (Letter { era, token, content, .. }, own_era) = (letter, self.era());
        match content {
            _ if era == own_era => {}
            // One answer of the same size, with no limit that a forged call could use up.
            Content::Call { .. } if !is_sealed => self.send_call(peer, token, socket),
            _ if !is_sealed || !self.budget.allows(peer, now) => {}
            Content::Call { next_part } if era < own_era => {
                self.serve((peer, token), era, next_part as usize, socket);
            }
            Content::Call { .. } => self.send_call(peer, token, socket),
            Content::Parts { parts, ends_burst } => {
                if self.take(peer, parts, now) {
                    self.expecting = (era > self.era()).then_some(now + HANDOVERS_AWAITED_FOR);
                    if ends_burst && era > self.era() {
                        self.send_call(peer, token, socket);
                    }
                }
            }
        }
    }

    pub fn era(&self) -> u64 {
        self.succession.current().era()
    }

    fn token_for(&self, peer: ValidatorId) -> Token {
        short_hash(&[&self.salt, &peer.to_be_bytes()])
    }

    fn seal(&self, token: &Token, letter: &[u8]) -> Token {
        short_hash(&[&self.succession.first().id().0, token, letter])
    }

    /// Its claimed sender, and whether it is sealed with that one's token. A first call is sealed
    /// with zeros, which shows only that it is whole and of this network.
    fn open(&self, datagram: &[u8]) -> Option<(ValidatorId, bool, Letter)> {
        let (seal, bytes) = datagram.strip_prefix(&MARK)?.split_first_chunk()?;
        let letter: Letter = postcard::from_bytes(bytes).ok()?;
        let peer = match letter.from {
            Caller::Seat(seat) => seat,
            Caller::Key(key) => self.succession.seat_of(&key)?,
        };
        let is_peer =
            peer < self.succession.current().rules().validators && self.me != Caller::Seat(peer);
        let is_sealed = *seal == self.seal(&self.token_for(peer), bytes);
        let is_whole = is_sealed || *seal == self.seal(&Token::default(), bytes);
        (is_peer && is_whole).then_some((peer, is_sealed, letter))
    }

    fn send_call(&self, peer: ValidatorId, token: Token, socket: &mut dyn Socket) {
        let next_part = self.partial.as_ref().map_or(0, |(head, _)| 1 + head.changes.len() as u32);
        self.send((peer, token), Content::Call { next_part }, socket);
    }

    fn serve(
        &mut self,
        to: (ValidatorId, Token),
        era: u64,
        next_part: usize,
        socket: &mut dyn Socket,
    ) {
        let mut handovers =
            self.succession.handovers(era..u64::MAX).map_while(Result::ok).peekable();
        let skipped = handovers.peek().map_or(0, |first| next_part.min(first.changes.len()));
        let (mut burst, mut room) = (Vec::<Vec<Part>>::new(), 0);
        for part in handovers.flat_map(|handover| parts_of(&handover)).skip(skipped) {
            let size = encoded(&part).len();
            if size > room {
                if burst.len() == BURST_DATAGRAMS {
                    break;
                }
                burst.push(Vec::new());
                room = DATAGRAM_BYTES - ENVELOPE_BYTES;
            }
            room = room.saturating_sub(size);
            burst.last_mut().expect("one has just been begun").push(part);
        }
        self.budget.spend(to.0, burst.len());
        for (left, parts) in (0..burst.len()).rev().zip(burst) {
            self.send(to, Content::Parts { parts, ends_burst: left == 0 }, socket);
        }
    }

    fn send(
        &self,
        (peer, theirs): (ValidatorId, Token),
        content: Content,
        socket: &mut dyn Socket,
    ) {
        let letter = encoded(&Letter {
            from: self.me,
            era: self.era(),
            token: self.token_for(peer),
            content,
        });
        let datagram = [&MARK[..], &self.seal(&theirs, &letter), &letter].concat();
        // Only the link can tell which of them is true, and it needs both sides in one era.
        for address in self.succession.current().addresses(peer) {
            socket.send_to(peer, address, &datagram);
        }
    }

    /// Returns whether any was the one that came next.
    fn take(&mut self, peer: ValidatorId, parts: Vec<Part>, now: Instant) -> bool {
        let mut is_news = false;
        for part in parts {
            let may_be_true =
                self.forgers.get(&peer).is_none_or(|&at| now - at >= FORGER_IGNORED_FOR);
            let committee = self.succession.current();
            match (part, &mut self.partial) {
                (Part::Head(head, changes), None)
                    if may_be_true && head.era() == committee.era() =>
                {
                    if head.verify_head(committee, changes).is_err() {
                        self.forgers.insert(peer, now);
                        continue;
                    }
                    self.partial = Some((Handover { changes: Vec::new(), ..head }, changes));
                }
                (Part::Change(change, rest), Some((head, due)))
                    if change.digest_before(&rest) == *due =>
                {
                    head.changes.push(change);
                    *due = rest;
                }
                _ => continue,
            }
            is_news = true;
            if let Some((whole, _)) = self.partial.take_if(|(_, due)| *due == Digest::default()) {
                self.add(whole);
            }
        }
        is_news
    }
}
