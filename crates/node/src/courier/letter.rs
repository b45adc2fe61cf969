//! The courier's datagrams, and the tokens that prove where their senders are.
//!
//! A letter's source and the seat that it names can be forged. So each side gives the other a
//! *token*, which it sends to one place only, and which seals the other's next letter. Until a sender
//! has shown one, it gets no work done, and one answer of no more bytes than it sent.
//!
//! A witness may run any release, so these bytes stay as 0.6.0 wrote them. They hold
//! only this module's types and those of proofs, which clients rely on too. A later release may add a
//! [`Content`] at the end, which earlier ones ignore, and may put what it likes in a [`Word`].
//!
//! ```text
//! datagram = 0xff 0xff, seal, letter
//! seal     = the first 8 bytes of H(u16(5), history, the recipient's token or 10 zeros, letter)
//! letter   = the sender's seat and era, little-endian in 2 and 8 bytes, its own token, the first 2 bytes of the recipient's, content
//! ```
//!
//! `content` is in postcard, and `letter/vectors.json` has one of each kind. What a leaver says
//! about its history has the link's version in place of the 5.
//!
//! A follower posts one of those contents in JSON, as `continued` in `POST /v1/proofs`. It has the
//! new `history`, a certified ballot of it as `begun`, and for each anchor on the way the parts of
//! its id as `descents`. There, `eras` stands for that many of the recipient's own `era_ends`.

pub mod lock_form;
#[cfg(test)]
mod vectors;

use super::{Continuation, locks::ShownLock, parts::Part};
use crate::{leavers::Word, peer::Peer};
use lattice_link::{DATAGRAM_BYTES, MESSAGES_VERSION, Socket};
use lattice_protocol::{Digest, ValidatorId};
use lattice_store::{NO_SEAT, StoredSuccession};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

/// Where a link's datagram has its version.
pub const MARK: [u8; 2] = [0xff; 2];
/// That of the link in 0.6.0. It no longer rises with the link's.
pub const SEAL_VERSION: u16 = 5;
/// The longest datagram that every release takes.
pub const LETTER_BYTES: usize = 1232;
const _: () = assert!(LETTER_BYTES <= DATAGRAM_BYTES);
/// Room for the mark, the seal and a letter without its parts.
pub const ENVELOPE_BYTES: usize = 48;

/// It begins with the seat to whose addresses it is sent, or [`NO_SEAT`]. Whoever is there may not
/// know that seat for its own.
pub type Token = [u8; 10];
type Seal = [u8; 8];

/// Its head has one length, so that an answer of the same kind is no longer.
#[derive(Serialize, Deserialize)]
pub struct Letter {
    /// [`NO_SEAT`] from one that has yet to learn its own.
    #[serde(with = "postcard::fixint::le")]
    pub from: ValidatorId,
    /// The latest that the sender knows.
    #[serde(with = "postcard::fixint::le")]
    pub era: u64,
    token: Token,
    /// The start of the token with which it is sealed.
    addressed_as: [u8; 2],
    pub content: Content,
}

impl Letter {
    /// Whatever its seal is.
    pub fn unchecked(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&MARK)?.get(size_of::<Seal>()..)?).ok()
    }
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    Call(Call),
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
    /// From a node that can give no answers on the link.
    Lock(Box<ShownLock>),
    /// "Send it again, with this token."
    LockWanted,
    /// It holds the link's requests, so it opens only where the link would.
    Word(Word),
    /// To a node whose history was given up, under that history's id.
    Continued(Box<Continuation>),
    /// "Strangers get no more checks, so show that the seat is yours."
    CredentialWanted,
    Credential(Digest),
    /// The sender's. Without a token it asks for the recipient's, which 0.7.0 and earlier do not give.
    Protocol(u16),
}

/// If the recipient knows a later era, it asks for the next handover from this part on.
#[derive(Default, Serialize, Deserialize)]
pub struct Call {
    #[serde(with = "postcard::fixint::le")]
    pub next_part: u32,
    pub doublings: u8,
    /// It comes through others, so its source is not its sender.
    pub is_passed_on: bool,
}

/// Where an answer goes.
#[derive(Clone, Copy)]
pub struct Sender {
    pub peer: Peer,
    /// Its own, which seals the answer.
    pub token: Token,
    /// It has shown a token that was sent only to `peer`. Otherwise anyone may have named that.
    pub is_proven: bool,
}

impl Sender {
    /// A first letter is sealed with zeros, which shows only that it is whole and of this history.
    pub fn unheard(seat: ValidatorId) -> Self {
        Self { peer: seat.into(), token: Token::default(), is_proven: false }
    }
}

pub fn encoded(content: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(content).expect("letters are plain data")
}

fn short_hash(parts: &[&[u8]]) -> Seal {
    *Digest::of(parts).0.first_chunk().expect("32 bytes")
}

/// Writes and opens one node's letters.
pub struct Post<'a> {
    /// Of the seal. No letter opens under another.
    pub version: u16,
    /// The same goes for this id.
    pub history: &'a Digest,
    pub me: Option<ValidatorId>,
    /// Secret, and new with each run.
    pub salt: &'a [u8; 32],
    pub known: &'a StoredSuccession,
}

impl Post<'_> {
    /// A seat's changes with its operator, or a leaver could speak in the newcomer's name.
    pub fn token_for(&self, peer: Peer) -> Token {
        let seated_us = peer.seat().and_then(|seat| self.known.seated_us(seat));
        let secret = short_hash(&[self.salt, &encoded(&(peer, seated_us))]);
        let token = [&peer.seat().unwrap_or(NO_SEAT).to_be_bytes()[..], &secret].concat();
        token.try_into().expect("ten bytes")
    }

    fn seal(&self, token: &Token, letter: &Letter, bytes: &[u8]) -> Seal {
        let is_word = matches!(letter.content, Content::Word(_));
        let version = if is_word { MESSAGES_VERSION } else { self.version };
        short_hash(&[&version.to_be_bytes(), &self.history.0, token, bytes])
    }

    /// Takes any bytes.
    pub fn open(&self, datagram: &[u8], source: SocketAddr) -> Option<(Sender, Letter)> {
        let (seal, bytes) = datagram.strip_prefix(&MARK)?.split_first_chunk()?;
        let letter: Letter = postcard::from_bytes(bytes).ok()?;
        let is_sealed_with = |token| *seal == self.seal(&token, &letter, bytes);
        let seats = self.known.current().seats();
        let seat = |seat: ValidatorId| seats.contains(seat).then_some(Peer::Seat(seat));
        let addressee = seat(u16::from_be_bytes(letter.addressed_as)).unwrap_or(Peer::At(source));
        let proven = is_sealed_with(self.token_for(addressee)).then_some(addressee);
        let named = match letter.content {
            Content::Call(Call { is_passed_on: true, .. }) => seat(letter.from),
            _ => Some(Peer::At(source)),
        };
        let peer = proven.or_else(|| named.filter(|_| is_sealed_with(Token::default())))?;
        Some((Sender { peer, token: letter.token, is_proven: proven.is_some() }, letter))
    }

    pub fn write(&self, to: Sender, era: u64, content: Content) -> Vec<u8> {
        self.write_with([self.token_for(to.peer), to.token], era, content)
    }

    /// It gives no token, so it may go anywhere.
    pub fn write_to_anyone(&self, content: Content) -> Vec<u8> {
        self.write_with(<_>::default(), self.known.current().era(), content)
    }

    fn write_with(&self, [token, theirs]: [Token; 2], era: u64, content: Content) -> Vec<u8> {
        let (from, addressed_as) = (self.me.unwrap_or(NO_SEAT), [theirs[0], theirs[1]]);
        let letter = Letter { from, era, token, addressed_as, content };
        let bytes = encoded(&letter);
        [&MARK[..], &self.seal(&theirs, &letter, &bytes), &bytes].concat()
    }

    pub fn send(&self, to: Sender, content: Content, socket: &mut dyn Socket) {
        self.deliver(to.peer, &self.write(to, self.known.current().era(), content), socket);
    }

    /// A line of very many continuations does not.
    pub fn send_if_it_fits(&self, to: Sender, era: u64, content: Content, socket: &mut dyn Socket) {
        let letter = self.write(to, era, content);
        if letter.len() <= LETTER_BYTES {
            self.deliver(to.peer, &letter, socket);
        }
    }

    pub fn deliver(&self, to: Peer, datagram: &[u8], socket: &mut dyn Socket) {
        match to {
            Peer::At(source) => socket.reply(source, datagram),
            // Only the link can tell which of them is true, and it needs both sides in one era.
            Peer::Seat(seat) => {
                for address in self.known.current().addresses_to_try(seat) {
                    socket.send_to(seat, address, datagram);
                }
            }
        }
    }
}
