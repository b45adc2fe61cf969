//! Nodes that find every batch valid, and the events between them.

use crate::{
    Fault, Setting,
    lines::{HEADER_BYTES, Outgoing, Uplink},
    report::{Cost, Report, View},
};
use bytes::Bytes;
use lattice_link::{Link, Priority, timers::TICK};
use lattice_ordering::{Action, Batch, Claim, Credence, Message, Replica};
use lattice_protocol::{
    Committee, Digest, Genesis, Header, Rules, Secret, Signers, ValidatorId, VoteKind,
};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IteratorRandom, SliceRandom},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A voter syncs, and checks a signature for every 80 bytes.
const SYNC: Duration = Duration::from_millis(5);
const CHECK_OF_A_KB: Duration = Duration::from_micros(125);
/// Links learn their round trips in these first views, which are not reported.
const WARM_UP_VIEWS: usize = 2;
const LONGEST_RUN: Duration = Duration::from_secs(90);

enum Event {
    Datagram(Vec<u8>),
    Tick,
    Pace,
    Checked { view: u64 },
}

struct Node {
    replica: Replica,
    link: Link,
    uplink: Uplink,
    checking: u64,
    paced_at: Option<Instant>,
}

struct World {
    setting: Setting,
    nodes: Vec<Node>,
    faulty: Signers,
    most_faulty: usize,
    events: BTreeMap<(Instant, u64), (ValidatorId, Event)>,
    scheduled: u64,
    now: Instant,
    views: Vec<View>,
    rng: StdRng,
}

pub fn run(setting: Setting) -> Report {
    let (wanted, mut world) = (WARM_UP_VIEWS + setting.views, World::new(setting));
    let end = world.now + LONGEST_RUN;
    while world.views.len() <= wanted && world.now < end {
        let ((at, _), (node, event)) = world.events.pop_first().expect("ticks never end");
        world.now = at;
        world.step(node, event);
    }
    Report(world.views.into_iter().take(wanted).skip(WARM_UP_VIEWS).collect())
}

impl Node {
    /// Its peers have told it that the log has not begun.
    fn joined(committee: &Arc<Committee>, me: ValidatorId, link: Link, now: Instant) -> Self {
        let (seat, record) = ((me, Secret::test_validator(0, me)), (<_>::default(), Claim::Own));
        let seed = Digest::of(&[&me.to_be_bytes()]).0;
        let mut replica = Replica::new(committee.clone(), seat, record, &[], seed, now);
        replica.tick(now);
        for action in replica.take_actions() {
            let Action::Send { message: Message::Ask { nonce, progress, .. }, .. } = action else {
                continue;
            };
            let peers = (0..committee.rules().validators).filter(|&peer| peer != me);
            for peer in peers.take(committee.rules().quorum()) {
                let (certificates, credence) = (Vec::new(), Credence::Sure);
                let answer = Message::Answer {
                    nonce,
                    progress,
                    certificates,
                    credence,
                    mark: None,
                    voted: Some(0),
                    drafted: <_>::default(),
                };
                replica.receive(peer, answer, now);
            }
        }
        replica.set_fit_to_lead(true);
        replica.allow_deferring(true, now);
        Self { replica, link, uplink: Uplink { free_at: now }, checking: 0, paced_at: None }
    }
}

impl World {
    fn new(setting: Setting) -> Self {
        let (validators, mut rng) = (setting.validators, StdRng::seed_from_u64(setting.seed));
        let rules = Rules { validators, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let most_faulty = rules.faulty();
        let genesis = Genesis::for_test(0, rules, |_| String::new());
        let committee = Arc::new(Committee::new(genesis).expect("4 to 2,000 validators"));
        let now = Instant::now();
        let link =
            |me| Link::new(committee.clone(), Secret::test_validator(0, me), me, me.into(), now);
        let links = Vec::from_iter((0..validators).map(link));
        let nodes = (0..).zip(links).map(|(me, link)| Node::joined(&committee, me, link, now));
        let dead = if setting.fault == Some(Fault::Dead) { most_faulty } else { 0 };
        let faulty = (0..validators).sample(&mut rng, dead).into_iter().collect();
        let (nodes, (events, scheduled, views)) = (nodes.collect(), <_>::default());
        let mut world =
            Self { setting, nodes, faulty, most_faulty, events, scheduled, now, views, rng };
        for node in 0..validators {
            let first_tick = now + TICK.mul_f64(world.rng.random());
            world.schedule(first_tick, node, Event::Tick);
        }
        world
    }

    fn is_dead(&self, node: ValidatorId) -> bool {
        self.setting.fault == Some(Fault::Dead) && self.faulty.contains(node)
    }

    fn lies(&self, node: ValidatorId) -> bool {
        self.faulty.contains(node) && !self.is_dead(node)
    }

    fn schedule(&mut self, at: Instant, node: ValidatorId, event: Event) {
        if !self.is_dead(node) {
            self.scheduled += 1;
            self.events.insert((at, self.scheduled), (node, event));
        }
    }

    fn count(&mut self, node: ValidatorId, add: impl FnOnce(&mut Cost)) {
        if let Some(view) = self.views.last_mut() {
            add(&mut view.costs[usize::from(node)]);
        }
    }

    fn step(&mut self, me: ValidatorId, event: Event) {
        let (now, mut out) = (self.now, Outgoing::default());
        let Node { replica, link, .. } = &mut self.nodes[usize::from(me)];
        link.pace(now, &mut out);
        match event {
            Event::Datagram(datagram) => {
                let whole = link.receive(&datagram, now, &mut out);
                self.count(me, |cost| {
                    cost.bytes_in += datagram.len() + HEADER_BYTES;
                    cost.datagrams_in += 1;
                    cost.messages_in += usize::from(whole.is_some());
                });
                if let Some((from, bytes)) = whole {
                    let message = postcard::from_bytes(&bytes).expect("a node encoded it");
                    self.receive(me, from, message, &mut out);
                }
            }
            Event::Tick => {
                link.tick(now, &mut out);
                let round_trip = link.usual_round_trip();
                replica.set_delays(lattice_ordering::Delays { sync: SYNC, round_trip });
                replica.set_distance_of_most(link.distance_of_most());
                replica.set_line(link.thin_line_rate(), link.loss());
                replica.tick(now);
                self.schedule(now + TICK, me, Event::Tick);
            }
            Event::Pace => {}
            Event::Checked { view } => {
                if view == replica.progress().view {
                    replica.notarize();
                }
            }
        }
        self.propose_if_due(me);
        self.perform_actions(me, &mut out);
        self.transmit(me, out);
    }

    fn receive(&mut self, me: ValidatorId, from: ValidatorId, it: Message, out: &mut Outgoing) {
        if let Message::Prod { kind: VoteKind::Notarize, view } = it
            && self.lies(me)
        {
            return self.send(me, vec![from], Message::WantProposal { view }, out);
        }
        self.nodes[usize::from(me)].replica.receive(from, it, self.now);
    }

    fn propose_if_due(&mut self, me: ValidatorId) {
        let (now, validators) = (self.now, self.setting.validators);
        let Node { replica, link, .. } = &mut self.nodes[usize::from(me)];
        let pace = Duration::from_millis(self.setting.pace);
        let is_rested = self.views.last().is_none_or(|last| now >= last.proposed + pace);
        let Some(view) = replica.view_to_propose(now).filter(|_| is_rested) else { return };
        let due = |last: &View| Some(last.proposed + last.notarized_after?.max(pace));
        let overdue = self.views.last().and_then(due).map_or(Duration::ZERO, |due| now - due);
        let body = Bytes::from(vec![view as u8; self.setting.batch * 1000]);
        let parent = replica.notarization().map(|it| it.ballot.header).unwrap_or_default();
        let header = Header { view, parent, body: Digest::of(&[&body]), ..Header::default() };
        replica.set_distances(link.distances(now));
        replica.propose(Batch { header, body }, now);
        let costs = vec![Cost::default(); validators.into()];
        let (number, notarized_after) = (view, None);
        self.views.push(View {
            number,
            leader: me,
            proposed: now,
            overdue,
            notarized_after,
            whole_after: Vec::new(),
            costs,
        });
        let mut others = Vec::from_iter((0..validators).filter(|&node| node != me));
        others.shuffle(&mut self.rng);
        match self.setting.fault {
            None | Some(Fault::Dead) => return,
            Some(Fault::Lying) => {}
            Some(Fault::Surrounding) => others.sort_by_key(|&node| self.setting.delay(me, node)),
        }
        self.faulty = others.into_iter().take(self.most_faulty).collect();
    }

    fn perform_actions(&mut self, me: ValidatorId, out: &mut Outgoing) {
        loop {
            let actions = self.nodes[usize::from(me)].replica.take_actions();
            if actions.is_empty() {
                return;
            }
            for action in actions {
                match action {
                    Action::Send { to, message } => self.send(me, to, message, out),
                    Action::Advanced(certified) if certified.ballot.kind == VoteKind::Notarize => {
                        self.note_notarized(certified.ballot.view);
                        self.nodes[usize::from(me)].replica.finalize();
                    }
                    Action::Called => {
                        let node = &mut self.nodes[usize::from(me)];
                        node.replica.finalize();
                        node.checking = 0;
                    }
                    Action::Misbehaved { peer, how } => {
                        assert!(
                            self.setting.fault.is_some_and(|it| it != Fault::Dead),
                            "{peer} {how}"
                        );
                    }
                    _ => {}
                }
            }
            self.check_proposal(me);
        }
    }

    fn note_notarized(&mut self, number: u64) {
        for view in self.views.iter_mut().filter(|view| view.number == number) {
            view.notarized_after.get_or_insert(self.now - view.proposed);
        }
    }

    fn check_proposal(&mut self, me: ValidatorId) {
        let Node { replica, checking, .. } = &mut self.nodes[usize::from(me)];
        let view = replica.progress().view;
        if replica.undecided_proposal().is_some() && std::mem::replace(checking, view) != view {
            if let Some(last) = self.views.last_mut().filter(|last| last.number == view) {
                last.whole_after.push(self.now - last.proposed);
            }
            let at = self.now + SYNC + CHECK_OF_A_KB * self.setting.batch as u32;
            self.schedule(at, me, Event::Checked { view });
        }
    }

    fn send(&mut self, me: ValidatorId, mut to: Vec<ValidatorId>, it: Message, out: &mut Outgoing) {
        let Some(message) = (if self.lies(me) { self.lie(it) } else { Some(it) }) else {
            return;
        };
        let Node { replica, link, .. } = &mut self.nodes[usize::from(me)];
        let is_for_me = to.extract_if(.., |peer| *peer == me).count() > 0;
        let bytes = Bytes::from(postcard::to_stdvec(&message).expect("plain data"));
        let is_survey =
            matches!(message, Message::Ticket(_)) && to.len() > 1 && !self.setting.random_helpers;
        let send = if is_survey { Link::send_surveying } else { Link::send_with };
        send(link, Priority::Own, &to, bytes.clone(), out);
        if is_for_me {
            replica.receive(me, message, self.now);
        }
        self.count(me, |cost| cost.message_bytes_out += to.len() * bytes.len());
    }

    fn lie(&mut self, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Vote(vote) if vote.ballot.kind == VoteKind::Notarize => return None,
            Message::Proposal { .. } | Message::Piece(_) if self.rng.random() => return None,
            Message::Proposal { proposal, .. } => proposal.ballot.signature.0[0] ^= 1,
            Message::Piece(piece) => {
                piece.parcel.message.bytes = vec![0xAA; piece.parcel.message.bytes.len()].into();
            }
            _ => {}
        }
        Some(message)
    }

    fn transmit(&mut self, me: ValidatorId, mut out: Outgoing) {
        let Node { link, paced_at, .. } = &mut self.nodes[usize::from(me)];
        if let Some(at) = link.pace(self.now, &mut out)
            && paced_at.replace(at) != Some(at)
        {
            self.schedule(at, me, Event::Pace);
        }
        for (to, datagram) in out.0 {
            self.count(me, |cost| cost.bytes_out += datagram.len() + HEADER_BYTES);
            let uplink = &mut self.nodes[usize::from(me)].uplink;
            if let Some(at) = uplink.carry(datagram.len(), &self.setting, self.now)
                && !self.rng.random_bool(self.setting.loss)
            {
                self.schedule(at + self.setting.delay(me, to), to, Event::Datagram(datagram));
            }
        }
    }
}
