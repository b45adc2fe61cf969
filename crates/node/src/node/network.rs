//! Typed messages over the link, the node's own to itself included.

use crate::{
    Message, Tap,
    courier::{Courier, Sender},
    guests::Guests,
    leavers::Word,
    reception::{MOST_CANDIDATES_NOTES, MOST_NOTES, Note},
};
use lattice_carrier::Dock;
use lattice_ledger::Ledger;
use lattice_link::{
    DATAGRAM_BYTES, Limit, Limiter, Link, Priority, Socket, timers::SENT_AT_ONCE, wire_bytes,
};
use lattice_ordering::Message::Ticket;
use lattice_protocol::{Committee, Petition, Secret, ValidatorId, VoteKind};
use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};
use tokio::{
    task::unconstrained,
    time::{Instant, Sleep, sleep_until},
};

/// In one turn, so that a flood cannot keep the node from voting.
const MOST_READS: usize = 1024;
/// Of the uplink. Past the log's capacity, copies of waiting entries would otherwise take all of it,
/// and so lower that capacity further.
const SHARE_FOR_OFFERS: f64 = 1.0 / 8.0;
/// In datagrams.
const CALL_AND_ANSWER: usize = 2;

/// Whether the node's era is the network's, as far as it can tell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EraStatus {
    Current,
    /// Its log stands still, which may be because its era has ended.
    Stranded,
    /// It follows no log, so it cannot tell.
    Keyless,
}

pub struct Network {
    me: ValidatorId,
    pub link: Link,
    pub dock: Dock,
    pub guests: Guests,
    pub courier: Courier,
    socket: Box<dyn Socket>,
    /// Rings when the link has more to send.
    next_release: Pin<Box<Sleep>>,
    /// See [`Self::burst_to_await`].
    burst_ends: Option<Instant>,
    /// Bytes of entries and waiting blocks that have gone to leaders.
    offered: Limiter,
    tap: Option<Box<dyn Tap>>,
    /// Emptied after each read of the socket.
    inbox: VecDeque<(ValidatorId, Message)>,
    /// Likewise, from leavers and those who fetch from one.
    words: VecDeque<(Sender, Word)>,
    /// From new operators.
    notes: Vec<Note>,
    /// From those of them that an election brings.
    candidates_notes: VecDeque<Note>,
    pub peers_shunned: u64,
}

impl Network {
    pub fn new(
        me: ValidatorId,
        link: Link,
        dock: Dock,
        courier: Courier,
        socket: Box<dyn Socket>,
        tap: Option<Box<dyn Tap>>,
    ) -> Self {
        Self {
            me,
            link,
            dock,
            guests: Guests::default(),
            courier,
            socket,
            next_release: Box::pin(sleep_until(Instant::now())),
            burst_ends: None,
            offered: Limiter::default(),
            tap,
            inbox: VecDeque::new(),
            words: VecDeque::new(),
            notes: Vec::new(),
            candidates_notes: VecDeque::new(),
            peers_shunned: 0,
        }
    }

    pub fn send(&mut self, to: Vec<ValidatorId>, message: Message) {
        // Any peer can draw thousands of answers a second, and votes must not wait behind them.
        let is_answer =
            matches!(message, Message::Ordering(lattice_ordering::Message::Answer { .. }));
        let may_wait = is_answer || is_offer(&message);
        self.send_with(if may_wait { Priority::Asked } else { Priority::Own }, to, message);
    }

    pub fn send_with(&mut self, priority: Priority, to: Vec<ValidatorId>, message: Message) {
        self.pace();
        let sends = match &mut self.tap {
            Some(tap) => tap.outbound(to, message),
            None => vec![(to, message)],
        };
        for (mut to, message) in sends {
            let is_for_me = to.extract_if(.., |peer| *peer == self.me).count() > 0;
            if is_question(&message) {
                self.link.thin_out_questions(&mut to);
            }
            if !to.is_empty() {
                let bytes = message.encode();
                if is_offer(&message) {
                    let copies = to.len() * wire_bytes(bytes.len());
                    self.offered.spend(copies as f64, self.offers(), Instant::now());
                }
                let send = match &message {
                    Message::Ordering(Ticket(_)) if to.len() > 1 => Link::send_surveying,
                    _ if is_chatter(&message, &to) => Link::send_chatter,
                    _ => Link::send_with,
                };
                send(&mut self.link, priority, &to, bytes, self.socket.as_mut());
            }
            if is_for_me {
                self.inbox.push_back((self.me, message));
            }
        }
    }

    pub fn has_room_for_offers(&self, now: Instant) -> bool {
        self.offered.room(self.offers(), now) > 0.0
    }

    /// The bytes of that room that may go to what can wait: new blocks, and copies for the next leader.
    pub fn spare_for_offers(&self, now: Instant) -> usize {
        (self.offered.room(self.offers(), now) - self.offers().at_once / 2.0) as usize
    }

    fn offers(&self) -> Limit {
        let per_second = self.link.uplink_rate() * SHARE_FOR_OFFERS;
        Limit { per_second, at_once: per_second }
    }

    pub fn tell(&mut self, to: Sender, word: Word) {
        let mut socket = self.link.paced(is_history, Instant::now(), self.socket.as_mut());
        self.courier.tell(to, word, &mut socket);
    }

    pub fn tell_at(&mut self, seat: ValidatorId, address: &str, word: Word) {
        self.courier.tell_at(seat, address, word, self.socket.as_mut());
    }

    /// To the newcomer of this seat, which is not where the link sends.
    pub fn send_note(&mut self, seat: ValidatorId, address: &str, note: &Note) {
        let mut socket = self.link.paced(is_history, Instant::now(), self.socket.as_mut());
        socket.send_to(seat, address, &note.datagram());
    }

    pub fn tap(&mut self) -> Option<&mut Box<dyn Tap>> {
        self.tap.as_mut()
    }

    pub fn shun(&mut self, peer: ValidatorId, how: &str, now: Instant) {
        if peer != self.me {
            tracing::warn!(peer, "ignoring a validator that {how}");
            self.link.shun(peer, now);
            self.peers_shunned += 1;
            self.tap.iter_mut().for_each(|tap| tap.shunned(peer, how));
        }
    }

    /// Until when the node should put off work that stops its loop, and so the rest of a burst. It
    /// waits only for one that leaves well within `longest`, and for one at a time.
    pub fn burst_to_await(&mut self, longest: Duration, now: Instant) -> Option<Instant> {
        let backlog = self.link.backlog();
        let is_worth_it = !backlog.is_zero() && backlog + SENT_AT_ONCE < longest;
        self.burst_ends = match self.burst_ends {
            Some(end) => (now < end).then_some(end),
            None => is_worth_it.then(|| now + backlog),
        };
        self.burst_ends
    }

    pub fn awaits_burst(&self, now: Instant) -> bool {
        self.burst_ends.is_some_and(|end| now < end)
    }

    fn pace(&mut self) {
        self.link.pace(Instant::now(), self.socket.as_mut());
    }

    /// Sends what is due, and has the task woken for the rest, which costs the node no turn.
    fn poll_pace(&mut self, context: &mut Context<'_>) {
        loop {
            self.pace();
            for (guest, slip) in self.dock.load(&mut self.link, self.socket.as_mut(), context) {
                if let Some(to) = self.guests.sender(guest) {
                    self.tell(to, Word::Slip(slip));
                }
            }
            let Some(due) = self.link.next_release() else { return };
            self.next_release.as_mut().reset(due);
            if self.next_release.as_mut().poll(context).is_pending() {
                return;
            }
        }
    }

    pub fn send_errors(&self) -> u64 {
        self.socket.send_errors()
    }

    pub fn tick(&mut self, era_status: EraStatus, now: Instant) {
        self.link.tick(now, self.socket.as_mut());
        self.compare_eras(era_status, now);
    }

    /// Calls the peers that may be in another era: those whose datagrams do not open, and those that
    /// are silent.
    pub fn compare_eras(&mut self, era_status: EraStatus, now: Instant) {
        let Self { link, courier, socket, .. } = self;
        courier.read_waiting_testimony(now, socket.as_mut());
        let strangers = link.take_unreadable();
        if era_status == EraStatus::Stranded {
            courier.call_through_others(&strangers, now, socket.as_mut());
        }
        strangers.iter().for_each(|&peer| courier.call(peer, now, socket.as_mut()));
        let is_urgent = era_status != EraStatus::Current || !strangers.is_empty();
        // A full queue strands all nodes at once.
        let is_urgent = is_urgent && link.may_add(CALL_AND_ANSWER, now);
        let is_silent = |peer| (is_urgent || link.is_lost(peer)) && !link.shares_era(peer, now);
        courier.call_the_silent(is_silent, is_urgent, now, socket.as_mut());
    }

    /// The last batch of an era has its moves in its handover, which may not be final yet.
    pub fn expect_moves(&mut self, ledger: &Ledger) {
        let scheduled = ledger.scheduled().iter().flat_map(|it| &it.motion.changes);
        let changes = ledger.handover().into_iter().flatten().chain(scheduled);
        self.link.expect_moves(
            changes.filter(|it| !it.gives_a_seat()).filter_map(|it| it.new_address()),
        );
    }

    /// Answers new operators, and returns their arrivals, unchecked.
    pub fn welcome(&mut self, ledger: &Ledger) -> Vec<Petition> {
        let Self { me, notes, courier, socket, .. } = self;
        let answer = |note: Note| note.answer(*me, ledger, courier, socket.as_mut());
        notes.drain(..).filter_map(answer).collect()
    }

    pub fn enter(&mut self, committee: Arc<Committee>, secret: Secret) {
        self.courier.hold_key(secret.clone());
        self.link.enter(committee, secret, self.socket.as_mut());
        self.inbox.clear();
    }

    /// Answers each message with only a comparison of eras. A node without its seat's key keeps its
    /// old link, whose datagrams still open, and may be the only one that has the handover.
    pub fn call_senders(&mut self, now: Instant) {
        for (sender, _) in self.inbox.drain(..) {
            self.courier.call(sender, now, self.socket.as_mut());
        }
    }

    /// Reads all that has come, which [`Self::next_message`] then gives. A node that took one
    /// datagram at a time would sync for each view in its backlog, and on a slow disk never get through.
    pub fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_pace(context);
        ready!(self.poll_read_once(context))?;
        // Only the first read counts toward the task's turn, or Tokio would cut the backlog short.
        let mut next = pin!(unconstrained(poll_fn(|context| self.poll_read_once(context))));
        for _ in 1..MOST_READS {
            if next.as_mut().poll(context)?.is_pending() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// The same without waiting.
    pub fn read_what_has_come(&mut self) -> io::Result<()> {
        match self.poll_read(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(read) => read,
            Poll::Pending => Ok(()),
        }
    }

    fn poll_read_once(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut datagrams = Vec::new();
        let mut keep = |datagram: &[u8], source| datagrams.push((datagram.to_vec(), source));
        ready!(self.socket.poll_receive(context, &mut keep))?;
        let now = Instant::now();
        for (datagram, source) in datagrams {
            if Courier::is_letter(&datagram) {
                let mut socket = self.link.paced(is_history, now, self.socket.as_mut());
                self.words.extend(self.courier.receive((&datagram, source), now, &mut socket));
            } else if let Some(note) = Note::read(&datagram) {
                self.keep(note);
            } else if let Some((from, bytes)) =
                self.link.receive(&datagram, now, self.socket.as_mut())
            {
                match Message::decode(&bytes) {
                    Ok(message) => self.inbox.push_back((from, message)),
                    Err(_) => self.shun(from, "sent a malformed message", now),
                }
            }
        }
        self.dock.unload(&mut self.link);
        Poll::Ready(Ok(()))
    }

    fn keep(&mut self, note: Note) {
        let Self { notes, candidates_notes: urgent, .. } = self;
        match note.is_a_candidates() {
            true => urgent.extend((urgent.len() < MOST_CANDIDATES_NOTES).then_some(note)),
            false => notes.extend((notes.len() < MOST_NOTES).then_some(note)),
        }
    }

    pub fn next_candidates_note(&mut self) -> Option<Note> {
        self.candidates_notes.pop_front()
    }

    pub fn next_word(&mut self) -> Option<(Sender, Word)> {
        self.words.pop_front()
    }

    pub fn next_message(&mut self) -> Option<(ValidatorId, Message)> {
        // Hundreds of votes can come in one turn, and the uplink must not stand idle meanwhile.
        self.pace();
        loop {
            let (from, message) = self.inbox.pop_front()?;
            let passed = match &mut self.tap {
                Some(tap) => tap.inbound(from, message),
                None => Some(message),
            };
            if let Some(message) = passed {
                return Some((from, message));
            }
        }
    }
}

fn is_offer(message: &Message) -> bool {
    matches!(message, Message::Entries(_) | Message::Sheet(_) | Message::Waiting(_))
}

/// What a node asks of all others, again and again.
fn is_question(message: &Message) -> bool {
    use lattice_ordering::Message::{Ask, Prod};
    matches!(message, Message::Ordering(Ask { .. } | Prod { .. }))
}

/// What passes between all pairs after a start or in a canvass, a leader's broadcasts with their
/// relaying, and what any number of nodes collect to end a term. A leader's prods check the paths that it needs.
fn is_chatter(message: &Message, to: &[ValidatorId]) -> bool {
    use lattice_ordering::Message::{Answer, Ask, Certified, Mark, Piece, Prod, Vote};
    match message {
        Message::Ordering(Ask { .. } | Answer { .. } | Mark(_)) => true,
        Message::Ordering(Prod { kind, .. }) => *kind == VoteKind::Nullify,
        Message::Ordering(Vote(vote)) if vote.ballot.kind == VoteKind::Nullify => true,
        Message::Ordering(Certified(_) | Piece(_) | Vote(_)) => to.len() > 1,
        Message::Canvass(_) | Message::Unlogged(_) | Message::LeftOut(_) | Message::Stored(_) => {
            true
        }
        _ => false,
    }
}

/// Handovers and a leaver's history fill their letters. Calls, offers and requests are short.
fn is_history(letter: &[u8]) -> bool {
    letter.len() > DATAGRAM_BYTES / 2
}

#[cfg(test)]
mod tests;
