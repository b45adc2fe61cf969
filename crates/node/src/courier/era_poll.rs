//! Asks the seats which era they are in and which protocol they run, for a node that has no link yet.
//!
//! The question is a call from an era that no node is in, which any node answers at its source. The
//! answer echoes a token that only its seat was given, so no one can answer for others.

use super::{
    Courier, Sender, datagrams_by,
    letter::{Call, Content, Letter},
};
use crate::{NodeError, peer::Peer, timers::SECOND};
use lattice_link::Socket;
use lattice_protocol::{PROTOCOL_VERSION, ValidatorId};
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
    let faulty = known.current().seats().faulty();
    let answers = poll(known, socket, seed).await?;
    Ok(!answers.has_learned_more && answers.in_this_era.len() > faulty)
}

/// Whether so many seats run an earlier protocol that the rest could make no quorum on this one.
pub async fn runs_an_earlier_protocol(
    known: StoredSuccession,
    socket: &mut dyn Socket,
    seed: [u8; 32],
) -> Result<bool, NodeError> {
    let faulty = known.current().seats().faulty();
    let Answers { in_any_era, up_to_date, .. } = poll(known, socket, seed).await?;
    Ok(in_any_era.difference(&up_to_date).count() > faulty)
}

#[derive(Default)]
struct Answers {
    in_any_era: BTreeSet<ValidatorId>,
    in_this_era: BTreeSet<ValidatorId>,
    /// They run this protocol or a later one.
    up_to_date: BTreeSet<ValidatorId>,
    /// Later handovers have been stored.
    has_learned_more: bool,
}

async fn poll(
    known: StoredSuccession,
    socket: &mut dyn Socket,
    seed: [u8; 32],
) -> Result<Answers, NodeError> {
    let committee = known.current().clone();
    let mut courier = Courier::new(None, known, seed, Instant::now());
    let mut answers = Answers::default();
    for _ in 0..ROUNDS {
        for seat in committee.seats().ids() {
            let questions = [
                (&answers.up_to_date, Content::Protocol(PROTOCOL_VERSION)),
                (&answers.in_this_era, Content::Call(Call::default())),
            ];
            for (_, content) in questions.into_iter().filter(|(done, _)| !done.contains(&seat)) {
                let question = courier.question_for(seat, content);
                committee.addresses(seat).for_each(|at| socket.send_to(seat, at, &question));
            }
        }
        let end = Instant::now() + SECOND;
        while Instant::now() < end {
            for (datagram, source) in &datagrams_by(end, socket).await? {
                let answer = courier.answer_in(datagram);
                if let Some((seat, Letter { content: Content::Protocol(theirs), .. })) = answer {
                    answers.up_to_date.extend((theirs >= PROTOCOL_VERSION).then_some(seat));
                    continue;
                }
                // A peer that is ahead is asked for its handovers.
                courier.receive((datagram, *source), Instant::now(), socket);
                if let Some((seat, Letter { era, .. })) = answer {
                    answers.in_any_era.insert(seat);
                    answers.in_this_era.extend((era == committee.era()).then_some(seat));
                }
            }
        }
    }
    courier.settled(Instant::now())?;
    Ok(Answers { has_learned_more: courier.era() != committee.era(), ..answers })
}

/// Stands for a seat. Its token then needs neither the seat's era nor the answer's source.
fn alias_of(seat: ValidatorId) -> SocketAddr {
    ([0; 4], seat).into()
}

impl Courier {
    fn question_for(&self, seat: ValidatorId, content: Content) -> Vec<u8> {
        let to = Sender { peer: Peer::At(alias_of(seat)), ..Sender::unheard(seat) };
        self.post().write(to, u64::MAX, content)
    }

    /// Takes any bytes.
    fn answer_in(&self, datagram: &[u8]) -> Option<(ValidatorId, Letter)> {
        let as_answer_of = |seat: ValidatorId| {
            let (sender, letter) = self.post().open(datagram, alias_of(seat))?;
            sender.is_proven.then_some((seat, letter))
        };
        match Letter::unchecked(datagram)?.from {
            // It may be in doubt about its own key too.
            NO_SEAT => self.seats().ids().find_map(as_answer_of),
            seat => as_answer_of(seat),
        }
    }
}
