//! Authenticated messages between validators, of any size up to a limit, over datagrams
//! (`docs/architecture.md`).
//!
//! Each pair of validators shares a key through the link keys of the era, so nothing waits for a
//! handshake, and nothing passes from one era to another. Nothing is encrypted: the log is public.

mod addresses;
mod admission;
mod allowance;
mod bulk;
mod clocks;
mod descriptors;
#[cfg(test)]
mod fixtures;
mod frame;
mod kept;
mod limiter;
mod loss;
mod mismatch;
mod narrow;
mod new_ports;
mod pacer;
mod queue;
mod reassembly;
mod resolver;
mod retry;
mod routes;
mod socket;
mod sounding;
mod spares;
mod survey;
#[cfg(test)]
mod tests;
pub mod timers;
mod train;
mod uplink;
mod whereabouts;

pub use addresses::AT_ONCE as LOOK_UPS_AT_ONCE;
pub use bulk::{Arrival, Bulk, MAX_BULK_BYTES, Slip, Slips, prepare_codes};
pub use descriptors::raise_descriptors;
pub use frame::{DATAGRAM_BYTES, MESSAGES_VERSION, PAYLOAD_BYTES, wire_bytes};
pub use limiter::{Limit, Limiter};
pub use mismatch::Mismatch;
pub use pacer::Priority;
pub use retry::Retry;
pub use routes::Attendance;
pub use socket::{Socket, UdpSocket};

use crate::timers::{CHECK_EVERY, ERA_SHOWN_FOR, REFUSALS_APART, SHUNNED_FOR};
use admission::{Account, Admission, Age};
use allowance::ECHO_ALLOWANCE;
use bytes::Bytes;
use frame::{Body, Content, Control, Key, MAX_RELAYS, Origin, Place, payload_bytes};
use kept::Kept;
use lattice_protocol::{Committee, Secret, Signers, ValidatorId};
use loss::Loss;
use pacer::Pacer;
use queue::{Destination, Parcel};
use reassembly::{Reassembly, Repair};
use routes::{Errand, Route, Routes};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::Instant;
use uplink::Uplink;
use whereabouts::Whereabouts;

const MAX_MESSAGE_BYTES: usize = 512 << 10;
const MAX_FRAGMENTS: u16 = MAX_MESSAGE_BYTES.div_ceil(payload_bytes(MAX_RELAYS)) as u16;
/// How many of a peer's runs are answered in one tick before they are known to be current.
const DOUBTED_RUNS_ECHOED: usize = 64;
/// So few missing fragments are sent twice, which is cheaper than a further round trip.
const REPAIRED_TWICE: usize = 8;
/// So many in a tick take about a millisecond of the envelope's line.
const FEW_REPAIR_REQUESTS: usize = 64;
const MOST_UNREADABLE: usize = 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Forged, replayed, malformed, foreign, or past their sender's allowance.
    pub datagrams_dropped: u64,
    /// Passed on for validators that do not reach each other.
    pub datagrams_relayed: u64,
    /// Peers that do not answer directly: down, or cut off from this node.
    pub peers_silent: u64,
    /// Those of them that answer through other validators.
    pub peers_detoured: u64,
}

/// Why datagrams are sent.
#[derive(Clone, Copy)]
enum Purpose {
    Message(Priority),
    /// Of the message with this id, which is not repaired while they wait.
    Of(u32, Priority),
}

#[derive(Default)]
struct Peer {
    /// For what it sends, and for what it is sent. Derived at first use.
    keys: Option<[Key; 2]>,
    admission: Admission,
    datagrams_sent: u64,
    echoes: Limiter,
    /// Its messages of blocks' data, and those of them that needed their spares.
    bulks: [Limiter; 2],
    /// Our datagrams that went to it through relays, and those that went through it.
    detoured: Limiter,
    carried: Limiter,
    /// When it last seemed to get no full datagrams directly.
    narrow_since: Option<Instant>,
    repeated: Option<narrow::Repeated>,
    /// When a datagram of its last opened under this era's keys.
    opened: Option<Instant>,
    /// The serial of its last datagram that was counted as lost.
    missed: Option<u64>,
    shunned_until: Option<Instant>,
}

pub struct Link {
    committee: Arc<Committee>,
    secret: Secret,
    origin: Origin,
    /// Datagrams to each peer are numbered from here. The upper half names this run of the node.
    first_serial: u64,
    started: Instant,
    /// The last time that it was told.
    now: Instant,
    peers: Vec<Peer>,
    routes: Routes,
    whereabouts: Whereabouts,
    next_id: u32,
    reassembly: Reassembly,
    kept: Kept,
    freight: bulk::Freight,
    pacer: Pacer,
    uplink: Uplink,
    /// The doubted runs that have had an echo since the last tick.
    echoed: BTreeSet<(ValidatorId, u32)>,
    /// The last stranger, and when it was told.
    stranger: Option<(Origin, Instant)>,
    /// The claimed senders of datagrams that did not open.
    unreadable: BTreeSet<ValidatorId>,
    traffic: Traffic,
    loss: Loss,
    clocks: clocks::Clocks,
    survey: survey::Survey,
}

impl Link {
    /// `run` must be random, so that a restarted node's datagrams are not taken for replays.
    pub fn new(
        committee: Arc<Committee>,
        secret: Secret,
        me: ValidatorId,
        run: u32,
        now: Instant,
    ) -> Self {
        let seats = committee.seats().clone();
        Self {
            origin: Origin::new(committee.history(), me),
            whereabouts: Whereabouts::new(&committee),
            committee,
            secret,
            // Without its top bit, no serial ever overflows.
            first_serial: u64::from(run & (u32::MAX >> 1)) << 32,
            started: now,
            now,
            peers: (0..seats.id_space()).map(|_| Peer::default()).collect(),
            routes: Routes::new(me, seats, run.into(), now),
            next_id: run,
            reassembly: Reassembly::for_the_log(),
            kept: Kept::default(),
            freight: <_>::default(),
            pacer: Pacer::new(sounding::FIRST_RATE),
            uplink: Uplink::new(run.into()),
            echoed: BTreeSet::new(),
            stranger: None,
            unreadable: BTreeSet::new(),
            traffic: Traffic::default(),
            loss: Loss::default(),
            clocks: <_>::default(),
            survey: <_>::default(),
        }
    }

    /// Goes on with the seats and keys of a later era. What was being sent or received is dropped.
    pub fn enter(&mut self, committee: Arc<Committee>, secret: Secret, socket: &mut dyn Socket) {
        self.peers.resize_with(committee.seats().id_space(), Peer::default);
        self.routes.enter(committee.seats(), self.now);
        let members =
            self.committee.genesis().validators.iter().zip(&committee.genesis().validators);
        for (peer, (old, new)) in self.peers.iter_mut().zip(members) {
            (peer.keys, peer.opened) = (None, None);
            peer.shunned_until.take_if(|_| old.identity != new.identity);
        }
        self.whereabouts.enter(&self.committee, &committee);
        (self.committee, self.secret) = (committee, secret);
        self.reassembly = Reassembly::for_the_log();
        (self.kept, self.freight) = <_>::default();
        self.unreadable.retain(|&peer| self.committee.seats().contains(peer));
        self.tell_addresses(socket);
    }

    /// Some of the peers that may be in another era, since the last call. Anyone can claim to be one.
    pub fn take_unreadable(&mut self) -> BTreeSet<ValidatorId> {
        std::mem::take(&mut self.unreadable)
    }

    pub fn traffic(&self) -> Traffic {
        let (peers_silent, peers_detoured) = self.routes.census();
        Traffic { peers_silent, peers_detoured, ..self.traffic }
    }

    /// The share of recent datagrams that were lost or overtaken on their way here. It is
    /// zero unless many peers have shown a loss.
    pub fn loss(&self) -> f64 {
        self.loss.believed(self.committee.seats())
    }

    /// Whether it has lately shown that it is in this node's era.
    pub fn shares_era(&self, peer: ValidatorId, now: Instant) -> bool {
        let opened = self.peers.get(usize::from(peer)).and_then(|peer| peer.opened);
        opened.is_some_and(|at| now - at < ERA_SHOWN_FOR)
    }

    /// Whether it answers neither directly nor through others.
    pub fn is_lost(&self, peer: ValidatorId) -> bool {
        self.routes.is_lost(peer)
    }

    /// Call it on every tick for as long as someone wants to know who is up.
    pub fn call_roll(&mut self, now: Instant) -> Attendance {
        self.routes.call_roll(now)
    }

    /// Why the last peer to be refused within `within` was refused.
    pub fn refusal(&self, within: Duration, now: Instant) -> Option<Mismatch> {
        let (theirs, _) = self.stranger.filter(|&(_, at)| now - at < within)?;
        Some(Mismatch { theirs, ours: self.origin })
    }

    /// Ignores a peer that sent what no honest node would.
    pub fn shun(&mut self, peer: ValidatorId, now: Instant) {
        if let Some(peer) = self.peers.get_mut(usize::from(peer)) {
            peer.shunned_until = Some(now + SHUNNED_FOR);
        }
    }

    /// Call it before sending a question that is repeated until it is answered. It leaves out the
    /// copies that would only lengthen a queue.
    pub fn thin_out_questions(&mut self, to: &mut Vec<ValidatorId>) {
        to.retain(|&peer| self.is_peer(peer));
        self.routes.thin_out_questions(to, self.now);
    }

    /// Call it before causing so many datagrams that could wait. They are paid for from the budget of checks.
    pub fn may_add(&mut self, datagrams: usize, now: Instant) -> bool {
        self.routes.may_add(datagrams, now)
    }

    /// Sends with [`Priority::Own`].
    pub fn send(&mut self, to: &[ValidatorId], message: Bytes, socket: &mut dyn Socket) {
        self.send_with(Priority::Own, to, message, socket);
    }

    /// A message of one datagram is never repaired. A longer one is kept for that, once for all of `to`.
    /// Those of them that hold no seat get nothing.
    pub fn send_with(
        &mut self,
        priority: Priority,
        to: &[ValidatorId],
        message: Bytes,
        socket: &mut dyn Socket,
    ) {
        self.send_on(Routes::choose, priority, to, message, socket);
    }

    /// The same for what goes to everyone. In a large network few of these check their paths,
    /// since the echoes would outnumber all that the log needs.
    pub fn send_chatter(
        &mut self,
        priority: Priority,
        to: &[ValidatorId],
        message: Bytes,
        socket: &mut dyn Socket,
    ) {
        self.send_on(Routes::choose_for_chatter, priority, to, message, socket);
    }

    fn send_on(
        &mut self,
        choose: fn(&mut Routes, ValidatorId, Instant) -> Route,
        priority: Priority,
        to: &[ValidatorId],
        message: Bytes,
        socket: &mut dyn Socket,
    ) {
        let to = Vec::from_iter(to.iter().copied().filter(|&peer| self.is_peer(peer)));
        self.note_repeats(&to, &message);
        let routes: Vec<_> =
            to.iter().map(|&peer| (peer, choose(&mut self.routes, peer, self.now))).collect();
        let hedges: Vec<_> = to
            .iter()
            .filter_map(|&peer| Some((peer, self.routes.hedge(peer, self.now)?)))
            .collect();
        self.send_by(priority, routes, message.clone(), socket);
        if !hedges.is_empty() {
            self.send_by(priority, hedges, message, socket);
        }
    }

    fn send_by(
        &mut self,
        priority: Priority,
        routes: Vec<(ValidatorId, Route)>,
        message: Bytes,
        socket: &mut dyn Socket,
    ) {
        self.next_id = self.next_id.wrapping_add(1);
        let (id, mut sendings) = (self.next_id, Vec::new());
        for (peer, route) in routes {
            let size = payload_bytes(route.relays.len());
            let fragments = fragments(id, &message, size, 0..MAX_FRAGMENTS);
            self.transmit(peer, &route, Purpose::Message(priority), fragments, socket);
            if message.len() > size {
                sendings.push((peer, kept::Sending::new(size, self.last_serial(peer))));
            }
        }
        self.kept.add(id, message, priority, sendings, self.now);
    }

    /// Takes any bytes. Returns a message and its true sender once the message is whole.
    pub fn receive(
        &mut self,
        datagram: &[u8],
        now: Instant,
        socket: &mut dyn Socket,
    ) -> Option<(ValidatorId, Bytes)> {
        self.now = now;
        self.traffic.bytes_received += datagram.len() as u64;
        let Some((peer, content)) = self.admit(datagram, socket) else {
            self.traffic.datagrams_dropped += 1;
            return None;
        };
        self.peers[usize::from(peer)].opened = Some(now);
        match content {
            Content::Delivery { body: Body::Fragment(place, payload), .. } => {
                return Some((peer, self.reassembly.add(peer, place, payload, now)?));
            }
            Content::Delivery { body: Body::Bulk(place, payload), .. } => {
                self.on_bulk(peer, place, payload)
            }
            Content::Delivery { body: Body::Control(control), relays, .. } => {
                self.on_control(peer, control, relays.is_empty(), socket);
            }
            Content::Forward { next, datagram } => {
                self.traffic.datagrams_relayed += 1;
                let parcel = Parcel::new(Destination::Seat(next), datagram.to_vec());
                self.post(parcel, Priority::Asked, Some(peer), socket);
            }
        }
        None
    }

    /// Asks for no more repairs of messages that began to arrive before `time`.
    pub fn give_up_repairs(&mut self, time: Instant) {
        self.reassembly.give_up_on_those_before(time);
    }

    /// The median over peers, and the wait for the uplink. What has not left yet must not be taken
    /// for lost.
    pub fn usual_round_trip(&self) -> Duration {
        self.routes.usual_round_trip() + self.backlog()
    }

    /// The usual one, until the peer has answered a check.
    pub fn round_trip(&self, peer: ValidatorId) -> Duration {
        self.routes.round_trip(peer)
    }

    /// Some honest peer's clock runs at least so many times as fast as ours. It is never under 1.
    pub fn clock_lead(&self) -> f64 {
        let (silent, detoured) = self.routes.census();
        self.clocks.lead(self.committee.seats(), silent.saturating_sub(detoured) as usize)
    }

    /// Checks routes, and asks again for overdue fragments. Call it on every tick.
    pub fn tick(&mut self, now: Instant, socket: &mut dyn Socket) {
        self.now = now;
        self.tend_uplink(socket);
        self.pacer.release(now, socket);
        self.echoed.clear();
        self.kept.expire(now);
        self.freight.kept.expire(now);
        self.loss.expire(now);
        self.follow_moves(socket);
        let round_trip = |peer| self.routes.round_trip(peer);
        for repairs in [&mut self.reassembly, &mut self.freight.reassembly]
            .map(|it| it.repairs(round_trip, now))
        {
            let (mut last, are_few) = (None, repairs.len() <= FEW_REPAIR_REQUESTS);
            for Repair { peer, id, missing } in repairs {
                let seen = self.peers[usize::from(peer)].admission.highest_serial();
                let route = self.routes.choose(peer, now);
                // One datagram of a peer's can draw many of these, so of many only its first goes with the votes.
                let is_first = last.replace(peer) != Some(peer);
                let priority = if is_first || are_few { Priority::Own } else { Priority::Asked };
                let request = Body::Control(Control::Repair { id, seen, missing });
                self.transmit(peer, &route, Purpose::Message(priority), [request], socket);
            }
        }
        for errand in self.routes.tick(now) {
            match errand {
                Errand::Say(peer, route, control) => self.say(peer, &route, control, socket),
                Errand::LookUp(peer) => {
                    socket.look_up(peer);
                    self.knock(peer, socket);
                }
            }
        }
    }

    fn is_peer(&self, id: ValidatorId) -> bool {
        id != self.origin.sender && self.committee.seats().contains(id)
    }

    fn admit<'a>(
        &mut self,
        datagram: &'a [u8],
        socket: &mut dyn Socket,
    ) -> Option<(ValidatorId, Content<'a>)> {
        let (origin, now) = (Origin::read(datagram)?, self.now);
        let sender = origin.sender;
        let peer = self.peers.get(usize::from(sender)).filter(|_| self.is_peer(sender))?;
        if peer.shunned_until.is_some_and(|until| now < until) {
            return None;
        }
        if (origin.version, origin.network) != (self.origin.version, self.origin.network) {
            self.refuse(origin, Origin::is_all_of(datagram), now, socket);
            return None;
        }
        let Some((serial, content)) = frame::open(&self.keys(sender)[0], datagram) else {
            self.unreadable.extend((self.unreadable.len() < MOST_UNREADABLE).then_some(sender));
            return None;
        };
        if !self.is_well_formed(origin, &content) {
            return None;
        }
        let peer = &mut self.peers[usize::from(sender)];
        if let Content::Delivery {
            body: Body::Control(Control::Echo { serial: ours, .. }), ..
        } = content
        {
            let sent = self.first_serial..self.first_serial + peer.datagrams_sent;
            if !sent.contains(&ours) || !peer.admission.prove(serial, ours, now) {
                return None;
            }
        }
        let age = peer.admission.age(serial)?;
        let account = match content {
            Content::Forward { .. } => Account::Relayed,
            Content::Delivery { body: Body::Bulk(..), .. } => Account::Bulk,
            Content::Delivery { .. } => Account::Own,
        };
        let is_admitted = peer.admission.admit(serial, age, account, now);
        if matches!(&content, Content::Delivery { relays, .. } if !relays.is_empty())
            && peer.missed.take_if(|missed| *missed == serial).is_some()
        {
            self.loss.take_back_a_gap();
        }
        // Only fragments count, since a train that sounds an uplink is meant to lose most of itself.
        if age == Age::Current
            && let Content::Delivery { body: Body::Fragment(place, _), .. } = content
        {
            let follows_a_gap = !peer.admission.has_seen(serial.saturating_sub(1));
            // A gap after a long silence may be of any age, such as that of an outage.
            if peer.opened.is_some_and(|at| now - at < CHECK_EVERY) {
                self.loss.note_fragment(sender, follows_a_gap, now);
                peer.missed = follows_a_gap.then(|| serial.saturating_sub(1)).or(peer.missed);
            }
            if follows_a_gap && place.index > 0 {
                self.uplink.note_loss(sender, 0.0);
            }
        }
        if age == Age::Doubted && (peer.admission.is_proof_due() || self.routes.may_check_idly(now))
        {
            self.routes.challenge(sender);
        }
        if let Content::Delivery { stamp, relays, .. } = &content {
            if is_admitted {
                self.routes.heard(sender, relays, now);
            }
            if *stamp != 0 && is_admitted && age == Age::Current {
                self.clocks.note(sender, *stamp, now);
            }
            if *stamp != 0 && self.may_echo(sender, serial, age) {
                let echo = Control::Echo { serial, stamp: *stamp, relays: relays.clone() };
                for route in self.routes.ways_back(sender, relays) {
                    self.say(sender, &route, echo.clone(), socket);
                }
            }
        }
        is_admitted.then_some((sender, content))
    }

    fn is_well_formed(&self, origin: Origin, content: &Content) -> bool {
        let is_path = |path: &[ValidatorId]| self.routes.is_path_to(origin.sender, path);
        match content {
            Content::Forward { next, datagram } => {
                is_path(&[*next]) && Origin::read(datagram) == Some(origin)
            }
            Content::Delivery { relays, .. } if !is_path(relays) => false,
            Content::Delivery { body: Body::Fragment(place, _), .. } => {
                place.index < place.count && place.count <= MAX_FRAGMENTS
            }
            Content::Delivery {
                body: Body::Bulk(Place { index, count, .. }, _), relays, ..
            } => {
                (1..=bulk::most_fragments(relays.len())).contains(count)
                    && *index < count + bulk::spares_for(*count)
            }
            Content::Delivery {
                body: Body::Control(Control::Echo { relays, .. }), stamp, ..
            } => *stamp == 0 && is_path(relays),
            Content::Delivery { .. } => true,
        }
    }

    /// A doubted run is answered even if it is not admitted: had replays drained both ends' trust,
    /// only such an echo could restore it.
    fn may_echo(&mut self, peer: ValidatorId, serial: u64, age: Age) -> bool {
        if age == Age::Current {
            return self.peers[usize::from(peer)].echoes.admit(1, ECHO_ALLOWANCE, self.now);
        }
        self.echoed.range((peer, 0)..=(peer, u32::MAX)).count() < DOUBTED_RUNS_ECHOED
            && self.echoed.insert((peer, admission::run_of(serial)))
    }

    /// A stranger cannot be authenticated, so it is only told, at most once a second, at the
    /// address that our genesis gives for it.
    fn refuse(&mut self, origin: Origin, is_refusal: bool, now: Instant, socket: &mut dyn Socket) {
        if self.stranger.is_some_and(|(_, at)| now - at < REFUSALS_APART) {
            return;
        }
        self.stranger = Some((origin, now));
        tracing::warn!("refused: {}", Mismatch { theirs: origin, ours: self.origin });
        if !is_refusal {
            let mut refusal = Vec::new();
            self.origin.write(&mut refusal);
            socket.send(origin.sender, &refusal);
        }
    }

    fn on_control(
        &mut self,
        peer: ValidatorId,
        control: Control,
        is_direct: bool,
        socket: &mut dyn Socket,
    ) {
        let now = self.now;
        if let Control::Call { trail } | Control::Ask { trail, .. } = &control
            && is_direct
        {
            self.routes.on_trail(peer, trail, now);
        }
        match control {
            Control::Ping => {}
            Control::Knock { place } => self.on_knock(peer, place, socket),
            Control::Here { place } => self.on_here(peer, place, socket),
            Control::KnockAt(address) => self.on_knock_at(peer, address, socket),
            Control::HereAt(address) => socket.keep_address(peer, address),
            Control::Call { .. } => self.routes.on_call(peer, now),
            Control::WhichCame { first, question } => {
                self.bear_witness(peer, first, question, socket)
            }
            Control::TheseCame { question, arrived } => {
                self.uplink.on_answer(peer, question, arrived, now)
            }
            Control::Echo { stamp, relays, .. } => {
                let round_trip = Duration::from_millis(self.stamp().wrapping_sub(stamp).into());
                if relays.is_empty() && self.routes.has_missed_a_check(peer, round_trip, now) {
                    self.loss.note_loser(peer, now);
                    self.uplink.note_missed_check(now);
                }
                if relays.is_empty() {
                    self.knock_at_untried(peer, socket);
                    self.survey.on_echo(peer, stamp, now);
                }
                self.routes.on_echo(peer, relays, round_trip, now);
            }
            Control::Ask { missed, .. } => self.routes.on_ask(peer, &missed, now),
            Control::Offer(ways) => self.routes.on_offer(peer, ways, now),
            Control::Repair { id, seen, missing } => self.repair(peer, id, seen, &missing, socket),
        }
    }

    /// A request that left before our last sending had arrived gets one datagram, whose arrival tells
    /// the peer that the rest is lost. So no delay or queue can make us send a message twice. The first
    /// such datagram is the last fragment, which is often all that lacks. Later ones are pings, since
    /// fragments would keep a full queue full.
    fn repair(
        &mut self,
        peer: ValidatorId,
        id: u32,
        seen: u64,
        missing: &Signers,
        socket: &mut dyn Socket,
    ) {
        let is_bulk = self.freight.kept.find(id, peer).is_some();
        let Some((message, sending)) = self.kept(is_bulk).find(id, peer) else { return };
        // In the queue of new data, repairs that peers keep asking for would leave that no room.
        let priority = match is_bulk {
            true if sending.is_resent_whole(message.len()) => Priority::History,
            true => Priority::Bulk,
            false => Priority::Asked,
        };
        // Nor may a repair overtake its own message, of which the rest would then pass for lost.
        if [priority, Priority::Bulk].iter().any(|&it| self.pacer.is_repairing(peer, id, it)) {
            return;
        }
        let (purpose, now) = (Purpose::Of(id, priority), self.now);
        let as_sent = |body| match body {
            Body::Fragment(place, payload) if is_bulk => Body::Bulk(place, payload),
            body => body,
        };
        let count = missing.count();
        let route = self.routes.choose(peer, self.now);
        if seen < sending.last_serial {
            self.uplink.note_loss(peer, 0.0);
            let last = missing.iter().last().filter(|_| sending.is_fresh);
            let probe = fragments(id, &message, sending.size, last.into_iter()).next();
            let probe = probe.map_or(Body::Control(Control::Ping), as_sent);
            self.kept(is_bulk).resent(id, peer, sending.probed(), now);
            return self.transmit(peer, &route, purpose, [probe], socket);
        }
        self.uplink.note_loss(peer, (count * sending.size) as f64 / message.len() as f64);
        self.loss.note_loser(peer, self.now);
        self.note_vain_repairs(peer, sending.vain_repairs(count));
        let indexes =
            Vec::from_iter(missing.iter()).repeat(if count <= REPAIRED_TWICE { 2 } else { 1 });
        let account = if is_bulk { Account::Bulk } else { Account::Own };
        if self.peers[usize::from(peer)].admission.spend(account, indexes.len() as u32, now) {
            let fragments = fragments(id, &message, sending.size, indexes.into_iter());
            self.transmit(peer, &route, purpose, fragments.map(as_sent), socket);
            let sending = sending.resent(count, self.last_serial(peer));
            self.kept(is_bulk).resent(id, peer, sending, now);
        }
    }

    fn kept(&mut self, is_bulk: bool) -> &mut Kept {
        if is_bulk { &mut self.freight.kept } else { &mut self.kept }
    }

    fn say(&mut self, peer: ValidatorId, route: &Route, what: Control, socket: &mut dyn Socket) {
        self.transmit(peer, route, Purpose::Message(Priority::Own), [Body::Control(what)], socket);
    }

    /// Stamps the first datagram if the route is to be checked.
    fn transmit<'a>(
        &mut self,
        peer: ValidatorId,
        route: &Route,
        purpose: Purpose,
        bodies: impl IntoIterator<Item = Body<'a>>,
        socket: &mut dyn Socket,
    ) {
        let mut is_check = route.is_checked && !self.check_in_full(peer, &route.relays, socket);
        let first_hop = route.relays.first().copied().unwrap_or(peer);
        let (priority, repairs) = match purpose {
            Purpose::Message(priority) => (priority, None),
            Purpose::Of(id, priority) => (priority, Some(id)),
        };
        let mut flush = |link: &mut Self, burst: Vec<u8>| {
            let parcel = Parcel { repairs, ..Parcel::new(Destination::Seat(first_hop), burst) };
            link.post(parcel, priority, Some(peer), socket);
        };
        let mut burst = Vec::new();
        for body in bodies {
            if !self.book_relays(peer, &route.relays) {
                break;
            }
            let start = burst.len();
            let stamp = if std::mem::take(&mut is_check) { self.stamp() } else { 0 };
            let write = |out: &mut Vec<u8>| frame::write_delivery(stamp, &route.relays, &body, out);
            self.seal(peer, write, &mut burst);
            self.wrap(peer, &route.relays, start, &mut burst);
            if burst.len() - start > DATAGRAM_BYTES {
                // It was cut to fit a shorter route.
                burst.truncate(start);
            } else if burst.len() - start < DATAGRAM_BYTES {
                flush(self, std::mem::take(&mut burst));
            }
        }
        if !burst.is_empty() {
            flush(self, burst);
        }
    }

    /// Puts the datagram at `start` into an envelope for each relay, so that each knows whom it serves.
    fn wrap(
        &mut self,
        peer: ValidatorId,
        relays: &[ValidatorId],
        start: usize,
        burst: &mut Vec<u8>,
    ) {
        let mut next = peer;
        for &relay in relays.iter().rev() {
            let inner = burst.split_off(start);
            self.seal(relay, |out| frame::write_forward(next, &inner, out), burst);
            next = relay;
        }
    }

    fn seal(&mut self, peer: ValidatorId, write: impl FnOnce(&mut Vec<u8>), out: &mut Vec<u8>) {
        self.peers[usize::from(peer)].datagrams_sent += 1;
        frame::seal(&self.keys(peer)[1], self.origin, self.last_serial(peer), write, out);
    }

    fn last_serial(&self, peer: ValidatorId) -> u64 {
        self.first_serial + self.peers[usize::from(peer)].datagrams_sent - 1
    }

    /// Milliseconds, modulo 49 days, and never zero.
    fn stamp(&self) -> u32 {
        ((self.now - self.started).as_millis() as u32).max(1)
    }

    fn keys(&mut self, peer: ValidatorId) -> [Key; 2] {
        *self.peers[usize::from(peer)].keys.get_or_insert_with(|| {
            let theirs = &self.committee.genesis().validators[usize::from(peer)].identity.link_key;
            let shared = self.secret.shared_with(theirs);
            [peer, self.origin.sender].map(|sender| {
                let era = self.committee.era().to_be_bytes();
                let material =
                    [&shared[..], &self.committee.history().0, &era, &sender.to_be_bytes()];
                blake3::derive_key("lattice link key 2", &material.concat())
            })
        })
    }
}

fn fragments(
    id: u32,
    message: &[u8],
    size: usize,
    indexes: impl Iterator<Item = u16>,
) -> impl Iterator<Item = Body<'_>> {
    let count = message.len().div_ceil(size) as u16;
    indexes.map_while(move |index| {
        Some(Body::Fragment(Place { id, index, count }, message.chunks(size).nth(index.into())?))
    })
}
