//! Whom a node calls, and how often.

use super::{
    Courier, gossip,
    letter::{Call, Content, Sender},
};
use crate::{
    peer::Peer,
    timers::{CALLS_APART, IDLE_CALLS_APART_EACH, SECOND, TICK},
};
use lattice_link::Socket;
use lattice_protocol::{Arrival, ValidatorId};
use rand::{RngExt, seq::IteratorRandom};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

#[derive(Default)]
pub struct Calls {
    /// When each peer was called, if that was lately.
    made: BTreeMap<Peer, Instant>,
    /// The last silent seat whose turn it was, and when.
    turn: Option<(ValidatorId, Instant)>,
    /// The seats and addresses of the new operators that are to be called in this tick.
    awaited: Vec<(ValidatorId, String)>,
}

impl Calls {
    fn may_call(&mut self, peer: Peer, now: Instant) -> bool {
        self.made.retain(|_, &mut at| now - at < CALLS_APART);
        !self.made.contains_key(&peer) && self.made.insert(peer, now).is_none()
    }
}

impl Courier {
    /// `seat` may be in another era. Whichever of the two is behind then learns from the other.
    pub fn call(&mut self, seat: ValidatorId, now: Instant, socket: &mut dyn Socket) {
        if self.me != Some(seat) {
            self.call_if_due(Sender::unheard(seat), now, socket);
        }
    }

    fn call_if_due(&mut self, to: Sender, now: Instant, socket: &mut dyn Socket) {
        if self.calls.may_call(to.peer, now) {
            self.intake.check(now);
            self.post().deliver(to.peer, &self.call_to(to, Call::default()), socket);
            self.send_lock(to, socket);
            self.call_in_earlier_histories(to, socket);
        }
    }

    /// A new operator knows only the genesis file's addresses, and all of their nodes may have left.
    /// So it is called at the address that a quorum has approved, and asks the caller for handovers.
    /// Call this on every tick. All validators together then call each about once a second.
    pub fn expect_operators<'a>(&mut self, awaited: impl Iterator<Item = (Arrival, &'a str)>) {
        let chance = TICK.as_secs_f64() / self.seats().count() as f64;
        if self.era() > 0 && self.rng.random_bool(chance) {
            self.calls.awaited.extend(awaited.map(|(it, address)| (it.validator, address.into())));
        }
    }

    fn call_the_awaited(&mut self, socket: &mut dyn Socket) {
        for (seat, address) in std::mem::take(&mut self.calls.awaited) {
            let call = self.post().write_to_anyone(Content::Call(Call::default()));
            socket.send_to(seat, &address, &call);
        }
    }

    /// Call it on every tick. A silent seat may be in an era in which this node has another address,
    /// so that only this node can make the two meet. They take turns: one a tick if it `is_urgent`.
    pub fn call_the_silent(
        &mut self,
        is_silent: impl Fn(ValidatorId) -> bool,
        is_urgent: bool,
        now: Instant,
        socket: &mut dyn Socket,
    ) {
        // A supplier stops at a lost datagram, or at the end of its budget.
        if let Some(supplier) = self.intake.expected(now) {
            self.call_if_due(supplier, now, socket);
        }
        self.call_the_awaited(socket);
        let (validators, turn) = (self.seats().id_space() as u16, self.calls.turn);
        let gap = SECOND.max(IDLE_CALLS_APART_EACH * self.seats().count() as u32);
        if !is_urgent && turn.is_some_and(|(_, at)| now - at < gap) {
            return;
        }
        let last = turn.map_or_else(|| self.rng.random_range(0..validators), |(last, _)| last);
        let mut seats =
            (last + 1..validators).chain(0..=last).filter(|&seat| self.seats().contains(seat));
        let next = seats.find(|&seat| self.me != Some(seat) && is_silent(seat));
        self.calls.turn = Some((next.unwrap_or(last), now));
        next.into_iter().for_each(|seat| self.call(seat, now, socket));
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
        self.intake.check(now);
        // It is used once, since a peer that has restarted would ignore it for ever.
        let addressee = self.ahead.remove(&to).unwrap_or(Sender::unheard(to));
        let call = self.call_to(addressee, Call { is_passed_on: true, ..Call::default() });
        let nonce = self.rng.random();
        self.pass_on(to, nonce, &call, socket);
    }

    pub(super) fn pass_on(
        &mut self,
        to: ValidatorId,
        nonce: u64,
        call: &[u8],
        socket: &mut dyn Socket,
    ) {
        self.post().deliver(to.into(), call, socket);
        let ranks = gossip::listeners(self.seats().count() as u16, &mut self.rng);
        let listeners = ranks.into_iter().map(|rank| self.seats().at_rank(rank.into()));
        for seat in listeners.filter(|&seat| seat != to && self.me != Some(seat)) {
            let onward = Content::Onward { to, nonce, call: call.to_vec() };
            self.post().send(Sender::unheard(seat), onward, socket);
        }
    }

    /// The datagram, with the part that this node needs next.
    pub(super) fn call_to(&self, to: Sender, call: Call) -> Vec<u8> {
        let (era, next_part) = self.intake.wanted_of(to.peer);
        self.post().write(to, era, Content::Call(Call { next_part, ..call }))
    }
}
