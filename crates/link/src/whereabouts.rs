//! Which of a peer's addresses to send to.
//!
//! A move is only its operator's word, and a typing error in it must not cut the peer off. So a
//! link keeps to the address in use until the peer has answered a *knock* at another.

use super::{
    Link, Socket,
    allowance::ECHO_ALLOWANCE,
    frame::{self, Body, Control},
};
use crate::timers::TURNS_APART;
use lattice_protocol::{Committee, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};
use tokio::time::Instant;

/// In place of an address: the knock came from [a new port](crate::new_ports).
const FROM_NEW_PORT: u8 = u8::MAX;

pub struct Whereabouts {
    /// By peer, the place of the address in use among [`Self::addresses`].
    in_use: Vec<usize>,
    /// Moves that have passed. A peer may make one before its handover, which may need its vote.
    coming: BTreeMap<ValidatorId, String>,
    /// The peers whose address the socket has yet to be told.
    untold: BTreeSet<ValidatorId>,
    /// Those whose newest address is not in use. They get a knock in turns.
    expected_to_move: BTreeSet<ValidatorId>,
    last_turn: Option<(ValidatorId, Instant)>,
}

fn newest(committee: &Committee, peer: ValidatorId) -> usize {
    committee.addresses_to_try(peer).count().saturating_sub(1)
}

impl Whereabouts {
    /// Without a memory, the newest addresses are the best guess.
    pub fn new(committee: &Committee) -> Self {
        let ids = (0..).take(committee.seats().id_space());
        Self {
            in_use: ids.map(|peer| newest(committee, peer)).collect(),
            coming: BTreeMap::new(),
            untold: committee.seats().ids().filter(|_| committee.era() > 0).collect(),
            expected_to_move: BTreeSet::new(),
            last_turn: None,
        }
    }

    fn addresses<'a>(
        &'a self,
        committee: &'a Committee,
        peer: ValidatorId,
    ) -> impl Iterator<Item = &'a str> {
        committee.addresses_to_try(peer).chain(self.coming.get(&peer).map(String::as_str))
    }

    pub fn enter(&mut self, old: &Committee, new: &Committee) {
        self.in_use.resize(new.seats().id_space(), 0);
        self.expected_to_move.clear();
        for peer in new.seats().ids() {
            let address = self.addresses(old, peer).nth(self.in_use[usize::from(peer)]);
            let is_a_leaver_s =
                address == new.filed_address(peer) && address != old.filed_address(peer);
            let kept =
                new.addresses_to_try(peer).position(|each| Some(each) == address && !is_a_leaver_s);
            self.untold.extend(kept.is_none().then_some(peer));
            self.choose(new, peer, kept.unwrap_or(newest(new, peer)));
        }
        self.coming.clear();
    }

    fn choose(&mut self, committee: &Committee, peer: ValidatorId, place: usize) {
        self.in_use[usize::from(peer)] = place;
        match place >= newest(committee, peer) {
            true => self.expected_to_move.remove(&peer),
            false => self.expected_to_move.insert(peer),
        };
    }

    fn next_turn(&mut self, now: Instant) -> Option<ValidatorId> {
        let after = match self.last_turn {
            Some((_, at)) if now - at < TURNS_APART => return None,
            last => last.map_or(0, |(peer, _)| peer + 1),
        };
        let peer =
            *self.expected_to_move.range(after..).next().or(self.expected_to_move.first())?;
        self.last_turn = Some((peer, now));
        Some(peer)
    }
}

impl Link {
    /// Until the era ends, a silent peer is also sought at the last of its addresses here.
    pub fn expect_moves<'a>(&mut self, moves: impl Iterator<Item = (ValidatorId, &'a str)>) {
        self.whereabouts.coming.extend(moves.map(|(peer, address)| (peer, address.into())));
    }

    pub(super) fn tell_addresses(&mut self, socket: &mut dyn Socket) {
        for peer in std::mem::take(&mut self.whereabouts.untold) {
            let place = self.whereabouts.in_use[usize::from(peer)];
            let address = self.whereabouts.addresses(&self.committee, peer).nth(place);
            address.inspect(|it| socket.set_address(peer, it));
        }
    }

    pub(super) fn follow_moves(&mut self, socket: &mut dyn Socket) {
        self.tell_addresses(socket);
        if let Some(peer) = self.whereabouts.next_turn(self.now) {
            self.knock(peer, socket);
        }
    }

    pub(super) fn knock(&mut self, peer: ValidatorId, socket: &mut dyn Socket) {
        let has_several = self.whereabouts.addresses(&self.committee, peer).count() > 1;
        if peer != self.origin.sender && has_several {
            self.say_everywhere(peer, |place| Control::Knock { place }, socket);
        }
        if self.routes.is_silent(peer) {
            socket.try_new_port(peer, &self.sealed(peer, Control::Knock { place: FROM_NEW_PORT }));
        }
    }

    /// The one who knocks may not be where we take it to be either.
    pub(super) fn on_knock(&mut self, peer: ValidatorId, place: u8, socket: &mut dyn Socket) {
        if self.peers[usize::from(peer)].echoes.admit(1, ECHO_ALLOWANCE, self.now) {
            self.say_everywhere(peer, |_| Control::Here { place }, socket);
        }
    }

    pub(super) fn on_here(&mut self, peer: ValidatorId, place: u8, socket: &mut dyn Socket) {
        if place == FROM_NEW_PORT && self.routes.is_silent(peer) {
            tracing::debug!(peer, "a validator is reached from a new port");
            socket.keep_new_port(peer);
            self.routes.challenge(peer);
        }
        let (place, in_use) = (usize::from(place), self.whereabouts.in_use[usize::from(peer)]);
        let is_better = place > in_use || (place < in_use && self.routes.is_silent(peer));
        let address = self.whereabouts.addresses(&self.committee, peer).nth(place);
        if let Some(address) = address.filter(|_| is_better) {
            tracing::debug!(peer, address, "a validator answers at another of its addresses");
            socket.set_address(peer, address);
            self.whereabouts.choose(&self.committee, peer, place);
            self.routes.challenge(peer);
        }
    }

    /// Some address of the peer's name works. Its datagrams' source does not tell which, since
    /// anyone can forge that, and a machine need not listen where it sends from.
    pub(super) fn knock_at_untried(&mut self, peer: ValidatorId, socket: &mut dyn Socket) {
        for address in socket.untried_addresses(peer) {
            socket.reply(address, &self.sealed(peer, Control::KnockAt(address)));
        }
    }

    pub(super) fn on_knock_at(
        &mut self,
        peer: ValidatorId,
        address: SocketAddr,
        socket: &mut dyn Socket,
    ) {
        if self.peers[usize::from(peer)].echoes.admit(1, ECHO_ALLOWANCE, self.now) {
            socket.send(peer, &self.sealed(peer, Control::HereAt(address)));
        }
    }

    fn say_everywhere(
        &mut self,
        peer: ValidatorId,
        what: impl Fn(u8) -> Control,
        socket: &mut dyn Socket,
    ) {
        let addresses = self.whereabouts.addresses(&self.committee, peer).map(String::from);
        for (place, address) in (0..).zip(Vec::from_iter(addresses)) {
            socket.send_to(peer, &address, &self.sealed(peer, what(place)));
        }
    }

    fn sealed(&mut self, peer: ValidatorId, control: Control) -> Vec<u8> {
        let (body, mut datagram) = (Body::Control(control), Vec::new());
        self.seal(peer, |out| frame::write_delivery(0, &[], &body, out), &mut datagram);
        self.traffic.bytes_sent += datagram.len() as u64;
        datagram
    }
}
