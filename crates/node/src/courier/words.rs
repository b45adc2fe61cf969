//! Carries what leavers and other nodes say to each other. A leaver is at no address that the log
//! gives for a seat, so it is answered at its source.

use super::{Caller, Content, Courier, Letter, MARK, Token, encoded, short_hash};
use crate::{leavers::Word, peer::Peer};
use lattice_ordering::Socket;
use lattice_protocol::ValidatorId;
use std::net::SocketAddr;
use tokio::time::Instant;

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
    pub fn unheard(seat: ValidatorId) -> Self {
        Self { peer: seat.into(), token: Token::default(), is_proven: false }
    }
}

impl Courier {
    pub fn token_given_to(&self, peer: Peer) -> Token {
        short_hash(&[b"word", &self.salt, &encoded(&peer)])
    }

    /// Takes any bytes.
    pub fn receive_word(
        &mut self,
        (datagram, source): (&[u8], SocketAddr),
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(Sender, Word)> {
        let (seal, bytes) = datagram.strip_prefix(&MARK)?.split_first_chunk()?;
        let Letter { from: Caller::Seat(seat), era, token, content: Content::Word(word) } =
            postcard::from_bytes(bytes).ok()?
        else {
            return None;
        };
        let is_sealed_with = |token| seat < self.validators() && *seal == self.seal(&token, bytes);
        let peers = [Peer::At(source), Peer::Seat(seat)];
        let proven = peers.into_iter().find(|&peer| is_sealed_with(self.token_given_to(peer)));
        let peer =
            proven.or_else(|| is_sealed_with(Token::default()).then_some(Peer::At(source)))?;
        if era != self.era() && matches!(word, Word::Greeting) {
            self.call(seat, now, socket);
        }
        Some((Sender { peer, token, is_proven: proven.is_some() }, word))
    }

    pub fn tell(&self, to: Sender, word: Word, socket: &mut dyn Socket) {
        let datagram = self.letter_with(word, [self.token_given_to(to.peer), to.token]);
        match to.peer {
            Peer::Seat(seat) => self.post(&seat.into(), &datagram, socket),
            Peer::At(source) => socket.reply(source, &datagram),
        }
    }

    /// To an address that the seat once had.
    pub fn tell_at(&self, seat: ValidatorId, address: &str, word: Word, socket: &mut dyn Socket) {
        socket.send_to(seat, address, &self.letter_with(word, <_>::default()));
    }

    fn letter_with(&self, word: Word, [token, theirs]: [Token; 2]) -> Vec<u8> {
        let content = Content::Word(word);
        let letter = encoded(&Letter { from: self.me, era: self.era(), token, content });
        [&MARK[..], &self.seal(&theirs, &letter), &letter].concat()
    }
}
