//! Asks the seats which era they are in, for a node that has no link yet.
//!
//! The question is a call from an era that no node is in, which any node answers at its source. The
//! answer echoes a token that only its seat was given, so no one can answer for others.

use super::{
    Courier, Sender, datagrams_by,
    letter::{Call, Content, Letter},
};
use crate::{NodeError, peer::Peer, timers::SECOND};
use lattice_link::Socket;
use lattice_protocol::ValidatorId;
use lattice_store::{NO_SEAT, StoredSuccession};
use std::{collections::BTreeSet, net::SocketAddr};
use tokio::time::Instant;

const ROUNDS: usize = 3;

/// Whether over a third of the seats answer in the last era of `known`, and none proves a later one.
/// `seed` is random, and new for each call.
pub async fn is_latest_era(
    known: StoredSuccession,
    socket: &mut dyn Socket,
    seed: [u8; 32],
) -> Result<bool, NodeError> {
    let committee = known.current().clone();
    let mut courier = Courier::new(None, known, seed, Instant::now());
    let mut agreeing = BTreeSet::new();
    for _ in 0..ROUNDS {
        for seat in committee.seats().ids().filter(|seat| !agreeing.contains(seat)) {
            let question = courier.question_for(seat);
            committee.addresses(seat).for_each(|at| socket.send_to(seat, at, &question));
        }
        let end = Instant::now() + SECOND;
        while Instant::now() < end {
            for (datagram, source) in &datagrams_by(end, socket).await? {
                // A peer that is ahead is asked for its handovers.
                courier.receive((datagram, *source), Instant::now(), socket);
                agreeing.extend(courier.seat_that_answers_in(committee.era(), datagram));
            }
        }
    }
    courier.settled(Instant::now())?;
    Ok(courier.era() == committee.era() && agreeing.len() > committee.seats().faulty())
}

/// Stands for a seat. Its token then needs neither the seat's era nor the answer's source.
fn alias_of(seat: ValidatorId) -> SocketAddr {
    ([0; 4], seat).into()
}

impl Courier {
    fn question_for(&self, seat: ValidatorId) -> Vec<u8> {
        let to = Sender { peer: Peer::At(alias_of(seat)), ..Sender::unheard(seat) };
        self.post().write(to, u64::MAX, Content::Call(Call::default()))
    }

    /// Takes any bytes.
    fn seat_that_answers_in(&self, era: u64, datagram: &[u8]) -> Option<ValidatorId> {
        let is_answer_of = |seat: &ValidatorId| {
            let opened = self.post().open(datagram, alias_of(*seat));
            opened.is_some_and(|(sender, letter)| sender.is_proven && letter.era == era)
        };
        match Letter::unchecked(datagram)?.from {
            // It may be in doubt about its own key too.
            NO_SEAT => self.seats().ids().find(is_answer_of),
            seat => Some(seat).filter(is_answer_of),
        }
    }
}
