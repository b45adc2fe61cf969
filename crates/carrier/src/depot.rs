//! One validator's decisions: what it keeps in memory, asks for and serves.

use crate::{
    FIRST_GUEST, Figures, Folder, Key, Log, Message, Miss, Part, Purpose, Reason,
    consignments::{Consignments, Standing, Step},
    guests::GuestsPace,
    outbox::{Class, Job, Outbox, Party},
    parked::Parked,
    parts::cut,
    peers::{Lines, Peers, WINDOW},
    search::{Asking, Evidence, Search},
    stock::{Payer, Stock},
    timers::{
        IDLE_COPY_KEPT_FOR, IDLE_PARTS_KEPT_FOR, OFFERS_APART, OWED_PARTS_KEPT_FOR, READS_APART,
        REQUEST_KEPT_FOR, SPREADS_APART, SWEPT_EVERY,
    },
};
use bytes::Bytes;
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};
use tokio::time::Instant;

/// For peers, and half as many for closed blocks.
const MOST_READS: usize = 8;
/// No further read begins for a peer while so much is being read. Lanes and clients have caps of their own.
const MOST_READ_BYTES: usize = 32 << 20;
/// Up to so many parts go to all their keepers directly. One keeper that passed nothing on could
/// otherwise hide who has the whole.
const SPREAD_DIRECTLY: u32 = 4;

pub enum Errand {
    /// Read it from the folder, and call [`Depot::on_read`].
    Read(Key),
    /// It was wanted. With it comes whether the folder has a copy.
    Deliver(Key, Bytes, bool),
    /// It was wanted only for the folder.
    GiveUp(Key, Miss),
}

pub struct Depot {
    /// Only to ask what it has.
    folder: Arc<dyn Folder>,
    log: Option<Arc<dyn Log>>,
    logs_shown: u64,
    open: BTreeSet<Key>,
    stock: Stock,
    reading: BTreeSet<Key>,
    /// When a read of each has failed. Only the folder knows whether that was for damage.
    unread: BTreeMap<Key, Instant>,

    wanted: BTreeMap<Key, Purpose>,
    searches: BTreeMap<Key, Search>,
    asking: Asking,
    /// When each shard's searches last asked for anything.
    turns: BTreeMap<u16, Instant>,

    consignments: Consignments,
    /// Those of them that are to be spread once they have been read.
    spreading: BTreeSet<Key>,
    /// When this node last took up another's offer of each.
    invited: BTreeMap<Key, Instant>,
    parked: Parked,
    outbox: Outbox,
    guests: GuestsPace,

    next_sweep: Instant,
    errands: Vec<Errand>,
    figures: Figures,
}

impl Depot {
    pub fn new(me: ValidatorId, lines: Lines, folder: Arc<dyn Folder>, now: Instant) -> Self {
        let (log, open, stock, reading, unread, wanted, searches, turns) = <_>::default();
        let (consignments, spreading, invited, parked, outbox, errands, figures) = <_>::default();
        Self {
            folder,
            log,
            logs_shown: 0,
            open,
            stock,
            reading,
            unread,
            wanted,
            searches,
            asking: Asking::new(Peers::new(me, lines)),
            turns,
            consignments,
            spreading,
            invited,
            parked,
            outbox,
            guests: GuestsPace::default(),
            next_sweep: now,
            errands,
            figures,
        }
    }

    pub fn figures(&self) -> Figures {
        Figures { bytes_in_memory: self.stock.room() as u64, ..self.figures }
    }

    /// Of parts for guests, in bytes a second.
    pub fn guests_rate(&self) -> f64 {
        self.guests.rate
    }

    pub fn take_errands(&mut self) -> Vec<Errand> {
        std::mem::take(&mut self.errands)
    }

    /// All that it has to send but parts.
    pub fn take_said(&mut self) -> Vec<(ValidatorId, Message)> {
        std::mem::take(&mut self.asking.said)
    }

    pub fn set_lines(&mut self, lines: Lines) {
        self.asking.peers.set_lines(lines);
    }

    pub fn set_log(&mut self, log: Option<Arc<dyn Log>>, now: Instant) {
        let open = log.as_ref().map(|log| log.keys()).unwrap_or_default();
        // No lane has fetched them yet, so only a producer can have left these here.
        let left = open.difference(&self.open).filter(|key| self.folder.is_loose(key));
        left.for_each(|&key| self.consignments.resume(key));
        self.open = open;
        (self.log, self.logs_shown) = (log, self.logs_shown + 1);
        self.offer_for_open_blocks(now);
    }

    /// Asks for what is due, and says when to call again. Call it after anything else.
    pub fn step(&mut self, now: Instant) -> Option<Instant> {
        if now >= self.next_sweep {
            self.sweep(now);
        }
        let Self { searches, asking, turns, log, logs_shown, .. } = self;
        let mut missed = Vec::new();
        let order = |(key, it): (&Key, &Search)| {
            (it.gate(), turns.get(&key.shard).copied(), it.began, *key)
        };
        let has_room = !asking.peers.is_line_full();
        let is_due = |(_, it): &(_, &Search)| now >= it.due || (it.is_held_back && has_room);
        let mut due = Vec::from_iter(searches.iter().filter(is_due).map(order));
        due.sort();
        for (.., key) in due {
            let search = searches.get_mut(&key).expect("it was just listed");
            if search.log_seen.replace(*logs_shown) != Some(*logs_shown) {
                let holders = log.iter().flat_map(|log| log.holders(&key));
                holders.for_each(|peer| search.note_holder(peer, Evidence::SaysSo, now));
            }
            if search.step(asking, now) {
                turns.insert(key.shard, now);
            }
            missed.extend(search.miss(&asking.peers, now).map(|miss| (key, miss)));
        }
        for (key, miss) in missed {
            self.want(key, None, now);
            self.errands.push(Errand::GiveUp(key, miss));
        }
        let is_idle = self.stock.room() == 0
            && self.parked.is_empty()
            && self.unread.is_empty()
            && self.invited.is_empty();
        let sweep = (!is_idle).then_some(self.next_sweep);
        // A search may have given up a request after those that it had held back had their turn.
        let has_room = !self.asking.peers.is_line_full();
        let due = |it: &Search| if it.is_held_back && has_room { now } else { it.due };
        self.searches.values().map(due).chain(sweep).min()
    }

    fn sweep(&mut self, now: Instant) {
        self.next_sweep = now + SWEPT_EVERY;
        self.invited.retain(|_, at| now < *at + REQUEST_KEPT_FOR);
        self.parked.expire(now);
        self.outbox.expire(now);
        let rested = Vec::from_iter(self.unread.extract_if(.., |_, at| now >= *at + READS_APART));
        rested.into_iter().for_each(|(key, _)| self.pursue(key, now));
        let is_over = |key: &Key, it: &mut Search| {
            it.purpose.is_none()
                && (now >= it.requested + REQUEST_KEPT_FOR || !self.open.contains(key))
        };
        self.searches.extract_if(.., is_over).for_each(|(_, search)| search.end(&mut self.asking));
        self.stock.retain(|key, item| {
            let is_spread = item.spread.is_some_and(|at| now < at + SPREADS_APART);
            match item.whole.is_some() && self.folder.has(key) {
                true => is_spread || now < item.used + IDLE_COPY_KEPT_FOR,
                false if self.open.contains(key) || self.searches.contains_key(key) => true,
                false if item.is_owed && item.whole.is_none() => {
                    now < item.used + OWED_PARTS_KEPT_FOR
                }
                false => now < item.used + IDLE_PARTS_KEPT_FOR,
            }
        });
    }

    fn has_copy(&self, key: &Key) -> bool {
        self.folder.has(key) && !self.unread.contains_key(key)
    }

    fn keepers(&self, key: &Key, index: u32) -> Vec<ValidatorId> {
        key.keepers(index, &self.asking.peers.lines.seats)
    }

    fn is_keeper(&self, key: &Key, index: u32) -> bool {
        index < key.parts() && self.keepers(key, index).contains(&self.asking.peers.me)
    }

    fn holder(&self, key: &Key) -> Option<ValidatorId> {
        let item = self.stock.item(key)?;
        if item.whole.is_some() { Some(self.asking.peers.me) } else { item.holder }
    }

    fn say(&mut self, to: ValidatorId, message: Message) {
        self.asking.said.push((to, message));
    }

    pub fn on_message(&mut self, from: ValidatorId, message: Option<Message>, now: Instant) {
        let is_part = matches!(message, Some(Message::Part { .. }));
        let peers = &mut self.asking.peers;
        if peers.is_banned(from, now) || !(is_part || peers.admits_question(from, now)) {
            return;
        }
        match message {
            None => self.ban(from, "sent a malformed message about data", now),
            Some(Message::Ask { key, parts, waits }) => self.on_ask(from, key, &parts, waits, now),
            Some(Message::Part { key, part, reason, holder }) => {
                self.on_part(from, (key, part), reason, holder, now);
            }
            Some(Message::Lack { key, parts, holder }) => {
                let Some(search) = self.searches.get_mut(&key) else { return };
                search.note_hint(from, holder, Evidence::Hearsay, now);
                let parts = parts.into_iter().take(WINDOW);
                parts.for_each(|index| search.on_lack(index, from, &mut self.asking, now));
            }
            Some(Message::Enough(key)) => self.withdraw(from, key, 0..=u32::MAX),
            Some(Message::Got(key, index)) => {
                self.guests.note_arrived((from, key, index));
                self.withdraw(from, key, index..=index);
            }
            Some(Message::Seek(key) | Message::Inquire(key))
                if self.stock.whole(&key).is_some() || self.folder.has(&key) =>
            {
                self.say(from, Message::Have(key));
            }
            Some(Message::Seek(_)) => {}
            Some(Message::Inquire(key)) => self.say(from, Message::HaveNot(key)),
            Some(Message::HaveNot(key)) => {
                self.searches.get_mut(&key).into_iter().for_each(|it| it.note_denial(from, now));
            }
            Some(Message::Offer(key)) => self.on_offer(from, key, now),
            Some(Message::Spread(key)) => {
                if self.consignments.is_offered(&key) && self.keepers(&key, 0).contains(&from) {
                    self.spread_from_anywhere(key, now);
                }
            }
            Some(Message::Have(key)) => {
                let search = self.searches.get_mut(&key);
                search.into_iter().for_each(|it| it.note_holder(from, Evidence::SaysSo, now));
            }
        }
    }

    fn ban(&mut self, peer: ValidatorId, how: &str, now: Instant) {
        tracing::warn!(peer, "exchanging no data with a validator that {how}");
        self.figures.bad_messages += 1;
        self.asking.peers.ban(peer, now);
        self.searches.values_mut().for_each(|search| search.due = now);
    }
}

/// Getting bytes.
impl Depot {
    /// `None` if no one wants it any more.
    pub fn want(&mut self, key: Key, purpose: Option<Purpose>, now: Instant) {
        let Some(purpose) = purpose else {
            self.wanted.remove(&key);
            return self.end_search(&key);
        };
        self.wanted.insert(key, purpose);
        self.pursue(key, now);
    }

    fn end_search(&mut self, key: &Key) {
        self.searches.remove(key).into_iter().for_each(|search| search.end(&mut self.asking));
    }

    fn pursue(&mut self, key: Key, now: Instant) {
        let Some(&purpose) = self.wanted.get(&key) else { return };
        if let Some(whole) = self.stock.whole(&key) {
            self.wanted.remove(&key);
            return self.errands.push(Errand::Deliver(key, whole.clone(), self.has_copy(&key)));
        }
        if self.has_copy(&key) {
            return self.read(key);
        }
        // Keepers have long dropped the parts of a closed block.
        let has_keepers = purpose == Purpose::Run || self.open.contains(&key);
        let lacking = (0..key.parts()).filter(|&index| self.stock.part(&key, index).is_none());
        let keepers = |index| if has_keepers { self.keepers(&key, index) } else { Vec::new() };
        let gaps = Vec::from_iter(lacking.map(|index| (index, keepers(index))));
        let search = self.search(key, now);
        search.purpose = Some(purpose);
        gaps.into_iter().for_each(|(index, keepers)| search.add_gap(index, keepers, now));
    }

    fn search(&mut self, key: Key, now: Instant) -> &mut Search {
        let (me, holder) = (self.asking.peers.me, self.holder(&key));
        let search = self.searches.entry(key).or_insert_with(|| Search::new(key, me, now));
        search.note_hint(me, holder, Evidence::NamedByAServer, now);
        search
    }

    fn read(&mut self, key: Key) {
        self.errands.extend(self.reading.insert(key).then_some(Errand::Read(key)));
    }

    fn bytes_being_read(&self) -> usize {
        self.reading.iter().map(Key::length).sum()
    }

    pub fn on_read(&mut self, key: Key, bytes: Option<Bytes>, now: Instant) {
        self.reading.remove(&key);
        if !bytes.is_some_and(|bytes| self.add_whole(key, bytes, Payer::Clients, now)) {
            self.unread.insert(key, now);
            self.pursue(key, now);
        }
        if self.spreading.remove(&key) {
            self.spread(key, now);
        }
    }

    pub fn on_written(&mut self, key: &Key) {
        self.unread.remove(key);
    }

    /// Returns whether the bytes are the key's.
    fn add_whole(&mut self, key: Key, bytes: Bytes, payer: Payer, now: Instant) -> bool {
        if self.stock.whole(&key).is_none() {
            let Some(parts) = cut(&key, &bytes) else { return false };
            self.stock.add(key, (parts, Some(bytes)), payer, now);
        }
        self.after_adding(key, 0, now);
        true
    }

    fn on_part(
        &mut self,
        from: ValidatorId,
        (key, part): (Key, Part),
        reason: Reason,
        holder: Option<ValidatorId>,
        now: Instant,
    ) {
        let (index, length) = (part.index, part.bytes.len() as u64);
        self.figures.bytes_received += length;
        if from >= FIRST_GUEST {
            self.say(from, Message::Got(key, index));
        }
        let is_sought = self.searches.get(&key).is_some_and(|search| search.lacks(index));
        let is_to_keep = reason != Reason::Asked && self.is_keeper(&key, index);
        if self.stock.part(&key, index).is_some() || !(is_sought || is_to_keep) {
            self.figures.bytes_wasted += length;
            return;
        }
        if !part.belongs_to(&key) {
            return self.ban(from, "sent data that does not match its root", now);
        }
        let is_owed = self.wanted.get(&key) == Some(&Purpose::Restock);
        if let Some(search) = self.searches.get_mut(&key).filter(|_| is_sought) {
            self.asking.peers.note_served(from, now);
            search.on_part(index, from, &mut self.asking, now);
            match holder == Some(from) {
                true => search.note_holder(from, Evidence::HasServed, now),
                false => search.note_hint(from, holder, Evidence::NamedByAServer, now),
            }
        }
        let payer = if is_sought { Payer::Clients } else { Payer::Peer(from) };
        let item = self.stock.add(key, (vec![part], None), payer, now);
        item.holder = item.holder.or(holder);
        item.is_owed |= is_owed;
        if reason == Reason::ToPassOn && is_to_keep {
            let others = self.keepers(&key, index).into_iter().filter(|&peer| peer != from);
            others
                .for_each(|to| self.give(Party::Peer(from), to, (key, index), Reason::ToKeep, now));
        }
        self.after_adding(key, index, now);
    }

    fn after_adding(&mut self, key: Key, index: u32, now: Instant) {
        let is_whole = self.stock.whole(&key).is_some();
        let parts = if is_whole { 0..=u32::MAX } else { index..=index };
        for (index, peer) in self.parked.take(key, parts, |_| true) {
            self.serve(peer, key, index, now);
        }
        if is_whole || self.searches.get(&key).is_some_and(Search::lacks_nothing) {
            self.end_search(&key);
            self.pursue(key, now);
        }
        let dropped =
            self.stock.make_room(self.bytes_being_read().min(MOST_READ_BYTES), |key, item| {
                let is_needed =
                    self.open.contains(key) || self.wanted.get(key) == Some(&Purpose::Run);
                let payer = if is_needed { Payer::Shard(key.shard) } else { item.payer };
                (payer, self.wanted.contains_key(key))
            });
        dropped.into_iter().for_each(|key| self.pursue(key, now));
    }
}

/// Giving bytes.
impl Depot {
    /// A producer has brought these.
    pub fn consign(&mut self, key: Key, bytes: &[u8], now: Instant) {
        let own = self.stock.whole(&key).cloned().unwrap_or_else(|| Bytes::copy_from_slice(bytes));
        if self.add_whole(key, own, Payer::Shard(key.shard), now) {
            self.consignments.take(key, now);
            // Each try of a block that waits there would otherwise take more of them.
            let may_wait = self.log.as_ref().is_some_and(|log| log.is_short_of_lines(key.shard));
            if self.open.contains(&key) {
                self.offer_for_open_blocks(now);
            } else if !may_wait {
                self.spread(key, now);
            }
        }
    }

    fn offer_for_open_blocks(&mut self, now: Instant) {
        let standing = |key: &Key| match self.log.as_ref().filter(|_| self.open.contains(key)) {
            None => Standing::Unlogged,
            Some(log) if log.holders(key).is_empty() => Standing::Awaited,
            Some(_) => Standing::Held,
        };
        let gap = |key: &Key| OFFERS_APART + self.asking.peers.lines.time_to_spread(key);
        for (key, step) in self.consignments.review(standing, gap, now) {
            let mut keepers = self.keepers(&key, 0);
            keepers.retain(|&peer| self.asking.peers.is_usable(peer, now));
            match step {
                Step::Offer(nth) if !keepers.is_empty() => {
                    self.say(keepers[nth % keepers.len()], Message::Offer(key));
                }
                _ => self.spread_from_anywhere(key, now),
            }
        }
    }

    fn on_offer(&mut self, from: ValidatorId, key: Key, now: Instant) {
        let is_lacking = self.is_keeper(&key, 0) && self.stock.part(&key, 0).is_none();
        if is_lacking && !self.invited.contains_key(&key) {
            self.invited.insert(key, now);
            self.say(from, Message::Spread(key));
        }
    }

    fn spread_from_anywhere(&mut self, key: Key, now: Instant) {
        if self.stock.whole(&key).is_some() {
            self.spread(key, now);
        } else if self.has_copy(&key) && self.bytes_being_read() < MOST_READ_BYTES {
            self.spreading.insert(key);
            self.read(key);
        }
    }

    fn spread(&mut self, key: Key, now: Instant) {
        let is_due = |at: Option<Instant>| at.is_none_or(|at| now >= at + SPREADS_APART);
        let item = self.stock.item_mut(&key).filter(|it| it.whole.is_some() && is_due(it.spread));
        let Some(item) = item else { return };
        item.spread = Some(now);
        self.consignments.note_spread(&key, now);
        for index in 0..key.parts() {
            let (peers, mut keepers) = (&self.asking.peers, self.keepers(&key, index));
            let mut reason = Reason::ToKeep;
            if key.parts() > SPREAD_DIRECTLY {
                keepers.retain(|&peer| peers.is_usable(peer, now));
                keepers.sort_by_key(|&peer| (peers.is_struck(peer, now), peers.round_trip(peer)));
                keepers.truncate(1);
                reason = Reason::ToPassOn;
            }
            let party = Party::Shard(key.shard);
            keepers.into_iter().for_each(|to| self.give(party, to, (key, index), reason, now));
        }
    }

    fn give(
        &mut self,
        party: Party,
        to: ValidatorId,
        part: (Key, u32),
        reason: Reason,
        now: Instant,
    ) {
        if self.asking.peers.is_usable(to, now) {
            let job = Job { to, key: part.0, index: part.1, reason, expires: now + SPREADS_APART };
            self.outbox.push(Class::ForKeeper, party, job);
        }
    }

    fn on_ask(&mut self, from: ValidatorId, key: Key, parts: &[u32], waits: bool, now: Instant) {
        let (is_open, mut lacking) = (self.open.contains(&key), Vec::new());
        for &index in parts.iter().take(WINDOW).filter(|&&index| index < key.parts()) {
            if self.stock.part(&key, index).is_some() {
                self.serve(from, key, index, now);
            } else if self.has_copy(&key) && self.may_read_for(from, &key, now) {
                self.read(key);
                self.parked.add(key, index, from, now);
            } else {
                lacking.push(index);
            }
        }
        for &index in &lacking {
            let keepers = self.keepers(&key, index);
            let is_keeper = keepers.contains(&self.asking.peers.me);
            if is_keeper && waits {
                self.parked.add(key, index, from, now);
            }
            // Or keepers would keep each other's searches alive.
            if is_keeper && is_open && !keepers.contains(&from) {
                let search = self.search(key, now);
                search.requested = now;
                search.add_gap(index, keepers, now);
            }
        }
        if !lacking.is_empty() {
            self.say(from, Message::Lack { key, parts: lacking, holder: self.holder(&key) });
        }
    }

    fn withdraw(&mut self, from: ValidatorId, key: Key, parts: RangeInclusive<u32>) {
        self.outbox.withdraw(from, &key, &parts);
        self.parked.take(key, parts, |peer| peer == from);
    }

    fn may_read_for(&mut self, peer: ValidatorId, key: &Key, now: Instant) -> bool {
        self.reading.contains(key)
            || match self.open.contains(key) {
                _ if self.bytes_being_read() >= MOST_READ_BYTES => false,
                true => self.reading.len() < MOST_READS,
                false if self.reading.len() >= MOST_READS / 2 => false,
                false => self.asking.peers.admits_read(peer, key.length(), now),
            }
    }

    fn serve(&mut self, to: ValidatorId, key: Key, index: u32, now: Instant) {
        let (is_open, is_keeper) =
            (self.open.contains(&key), self.keepers(&key, index).contains(&to));
        let Some(item) = self.stock.item_mut(&key) else { return };
        // The asker may be a height ahead of this node.
        let class = match is_open || item.payer != Payer::Clients {
            true if is_keeper => Class::ForKeeper,
            true => Class::Open,
            false => Class::Closed,
        };
        if item.admits_serving(&key, to, now) {
            item.used = now;
            let job =
                Job { to, key, index, reason: Reason::Asked, expires: now + REQUEST_KEPT_FOR };
            self.outbox.push(class, Party::Peer(to), job);
        }
    }

    pub fn has_parts_to_send(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Call it when the uplink has room. `None` if all must wait for their receivers' limits.
    pub fn next_part(&mut self, now: Instant) -> Option<(ValidatorId, Message)> {
        loop {
            let peers = &mut self.asking.peers;
            let may_go = |it: &Job| {
                self.guests.has_room(it.to, now)
                    && peers.admits_sending(it.to, it.key.length_of(it.index), now)
            };
            let Job { to, key, index, reason, .. } = self.outbox.pop(may_go)?;
            if let Some(part) = self.stock.part(&key, index).cloned() {
                self.guests.note_sent((to, key, index), now);
                self.figures.bytes_sent += part.bytes.len() as u64;
                return Some((to, Message::Part { key, part, reason, holder: self.holder(&key) }));
            }
        }
    }
}
