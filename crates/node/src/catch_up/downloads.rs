//! Gets items from whichever peers have them, as fast as the links allow.
//!
//! An item is asked of one peer, then of more and more until one answers, and a late answer counts.
//! Nothing can be checked before an item's end, so a long transfer is now and then raced against
//! another peer's.

use super::{
    flow::{FIRST_PIECES, Flow, REQUESTS_APART},
    item::{MAX_ASKED_PIECES, PAGE_BYTES, PIECE_BYTES},
    transfer::Transfer,
};
use crate::{
    Fetch, Fetched, Item,
    peer::Peer,
    timers::{FETCH_RETRY, FIRST_RACE_AFTER, SOURCE_KEPT_FOR, TRANSFER_TRIAL},
};
use bytes::Bytes;
use lattice_protocol::{Seats, Signers, ValidatorId};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::Instant;

/// Peers are asked one at a time this often, and then for one piece each in doubling numbers.
const SINGLE_TRIES: u32 = 3;
const MAX_ASKED_AT_ONCE: usize = 64;
const MAX_SOURCES: usize = 4;
/// Runs of batches that come at once. Each takes a few round trips, however fast the line is.
const MOST_RUNS: usize = 16;
const MAX_RACING: usize = 3;
const REFUSALS_THAT_CONVINCE: u32 = 3;
/// Pieces a second, which take about 1 Mbit/s.
const THIN_RATE: f64 = 100.0;

/// When something is next due, at intervals that double.
#[derive(Clone, Copy)]
struct Doubling {
    since: Instant,
    wait: Duration,
}

impl Doubling {
    fn new(patience: Duration, now: Instant) -> Self {
        Self { since: now, wait: FIRST_RACE_AFTER + 4 * patience }
    }

    fn take_due(&mut self, now: Instant) -> bool {
        let is_due = now - self.since >= self.wait;
        if is_due {
            self.wait = 2 * (now - self.since);
        }
        is_due
    }
}

struct Download {
    item: Item,
    began: Instant,
    /// Oldest first.
    transfers: Vec<Transfer>,
    /// The next to be asked is last.
    untried: Vec<Peer>,
    tries: u32,
    next_try: Instant,
    refusals: u32,
    /// The seats that have said that they lack it.
    lacking: BTreeSet<ValidatorId>,
    race: Doubling,
    /// How often it has begun to go through all peers.
    rounds: u64,
}

impl Download {
    fn is_flowing(&self, patience: Duration, now: Instant) -> bool {
        let is_live = |transfer: &Transfer| now - transfer.heard < TRANSFER_TRIAL + 3 * patience;
        self.transfers.iter().any(|transfer| transfer.started.is_some() && is_live(transfer))
    }

    /// A later transfer that has had its trial stays only if it should end well before the others.
    fn drop_losers(&mut self, patience: Duration, now: Instant) {
        let (trial, mut soonest, mut racing) = (TRANSFER_TRIAL + 3 * patience, Duration::MAX, 0);
        self.transfers.retain(|transfer| {
            let silence = now - transfer.heard;
            let Some((started, left)) = transfer.started.zip(transfer.time_left(now)) else {
                return silence < SOURCE_KEPT_FOR;
            };
            let is_kept =
                silence < SOURCE_KEPT_FOR && (now - started < trial || left < soonest / 2);
            if silence < trial {
                soonest = soonest.min(left);
            }
            racing += usize::from(is_kept);
            is_kept
        });
        if racing > MAX_RACING {
            self.transfers.remove(0);
        }
    }
}

pub struct Downloads {
    me: ValidatorId,
    seats: Seats,
    leavers: Vec<Peer>,
    rng: StdRng,
    /// Stamps count from here.
    epoch: Instant,
    next_id: u32,
    /// In the order in which they may spend a flow's allowance.
    downloads: Vec<Download>,
    flows: BTreeMap<Peer, Flow>,
    /// Peers that have delivered a true item.
    sources: Vec<Peer>,
    recruiting: Option<Doubling>,
    /// Peers that have delivered a false one.
    distrusted: BTreeSet<Peer>,
    /// For a first answer from any peer.
    patience: Duration,
    /// When a peer last said that it lacks something.
    refused_at: Option<Instant>,
}

impl Downloads {
    pub fn new(me: ValidatorId, seats: &Seats, seed: [u8; 32], now: Instant) -> Self {
        let (downloads, flows, sources, distrusted) = <_>::default();
        let mut rng = StdRng::from_seed(seed);
        Self {
            me,
            seats: seats.clone(),
            leavers: Vec::new(),
            next_id: rng.next_u32(),
            rng,
            epoch: now,
            downloads,
            flows,
            sources,
            recruiting: None,
            distrusted,
            patience: FETCH_RETRY.first,
            refused_at: None,
        }
    }

    /// Does nothing if it is wanted already. `first` is asked before any other peer.
    pub fn want(&mut self, item: Item, first: Option<Peer>, now: Instant) {
        if self.find(&item).is_some() {
            return;
        }
        let download = Download {
            item,
            began: now,
            transfers: Vec::new(),
            untried: first.into_iter().collect(),
            tries: 0,
            next_try: now,
            refusals: 0,
            lacking: BTreeSet::new(),
            rounds: 0,
            race: Doubling::new(self.patience, now),
        };
        let at = self.downloads.partition_point(|other| other.item < item);
        self.downloads.insert(at, download);
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&Item) -> bool) {
        self.downloads.retain(|download| is_wanted(&download.item));
    }

    pub fn set_seats(&mut self, seats: &Seats) {
        self.seats.clone_from(seats);
        self.sources.retain(|peer| peer.seat().is_none_or(|seat| seats.contains(seat)));
    }

    pub fn set_leavers(&mut self, leavers: impl Iterator<Item = Peer>) {
        self.leavers = leavers.collect();
    }

    pub fn others(&self) -> impl Iterator<Item = Peer> {
        let seats = self.seats.ids().filter(|&seat| seat != self.me).map(Peer::Seat);
        seats.chain(self.leavers.iter().copied())
    }

    /// Whether something that it wants seems to be gone.
    pub fn is_at_a_loss(&self, now: Instant) -> bool {
        self.downloads.iter().any(|download| self.seems_gone(&download.item, now))
    }

    /// The same of verdicts that it wants in order.
    pub fn is_refused_verdicts(&self, now: Instant) -> bool {
        let mut items = self.downloads.iter().map(|download| &download.item);
        items.any(|item| matches!(item, Item::Verdicts { .. }) && self.seems_gone(item, now))
    }

    pub fn was_refused_lately(&self, now: Instant) -> bool {
        self.refused_at.is_some_and(|at| now - at < SOURCE_KEPT_FOR)
    }

    pub fn fastest_source(&self) -> Option<Peer> {
        self.sources.first().copied()
    }

    /// Whether another item should be wanted now, and of which peer if not of a new one.
    pub fn room(&mut self, now: Instant) -> Option<Option<Peer>> {
        let is_placed = |download: &Download| match &download.transfers[..] {
            [] => false,
            transfers => transfers.iter().any(|transfer| self.flows.contains_key(&transfer.peer)),
        };
        let pages = || self.downloads.iter().filter(|d| matches!(d.item, Item::Verdicts { .. }));
        if pages().next().is_none() {
            return Some(self.fastest_source());
        }
        if pages().any(|download| download.tries == 0) {
            return None;
        }
        let is_busy = |peer| {
            let mut transfers = pages().flat_map(|download| &download.transfers);
            transfers.any(|transfer| transfer.peer == peer && transfer.has_unasked())
        };
        let mut heard = self.flows.iter().filter(|(peer, _)| self.sources.contains(peer));
        if let Some((&idle, _)) = heard.find(|(peer, _)| !is_busy(**peer)) {
            return Some(Some(idle));
        }
        // A source that sends true items slowly must not keep a node from faster ones.
        let is_limited = (1..self.others().take(MAX_SOURCES).count()).contains(&self.sources.len())
            && self.sources.iter().all(|peer| self.flows[peer].is_at_limit());
        let recruiting = self.recruiting.get_or_insert(Doubling::new(self.patience, now));
        (pages().all(is_placed) && (is_limited || recruiting.take_due(now))).then_some(None)
    }

    /// The same for a run of batches. Each peer is asked for one at a time, and a thin line carries only one.
    pub fn room_for_batches(&self, now: Instant) -> Option<Option<Peer>> {
        let runs = || self.downloads.iter().filter(|it| matches!(it.item, Item::Batches { .. }));
        let is_asked = |peer: &Peer| {
            let is_next = |run: &Download| run.tries == 0 && run.untried.contains(peer);
            runs().any(|run| is_next(run) || run.transfers.iter().any(|it| it.peer == *peer))
        };
        let flows = || self.flows.iter().filter(|(_, flow)| flow.is_in_use(now));
        let fastest = flows().map(|(_, flow)| flow.rate()).fold(0.0, f64::max);
        let idle = flows().filter(|(peer, _)| !is_asked(peer) && !self.distrusted.contains(peer));
        (runs().count() < MOST_RUNS.min((fastest / THIN_RATE) as usize))
            .then(|| idle.max_by(|a, b| a.1.rate().total_cmp(&b.1.rate())).map(|(&peer, _)| peer))
    }

    pub fn is_flowing(&self, item: &Item, now: Instant) -> bool {
        self.find(item).is_some_and(|download| download.is_flowing(self.patience, now))
    }

    /// Whether the first peer has had its time, and nothing is coming.
    pub fn is_late(&self, item: &Item, now: Instant) -> bool {
        self.find(item).is_some_and(|download| now - download.began > self.patience)
            && !self.is_flowing(item, now)
    }

    /// Whether peers seem not to have it. They are still asked.
    pub fn seems_gone(&self, item: &Item, now: Instant) -> bool {
        let is_refused = |download: &Download| {
            download.refusals >= REFUSALS_THAT_CONVINCE
                || now - download.began > FIRST_RACE_AFTER + 4 * self.patience
        };
        self.find(item).is_some_and(is_refused) && !self.is_flowing(item, now)
    }

    /// The same, once every peer has had its turn.
    pub fn was_asked_of_all(&self, item: &Item, now: Instant) -> bool {
        self.seems_gone(item, now) && self.find(item).is_some_and(|download| download.rounds > 1)
    }

    /// The same, once a quorum with this node is known to lack it. Silence may be a full line.
    pub fn is_lost(&self, item: &Item, now: Instant) -> bool {
        self.was_asked_of_all(item, now)
            && self.find(item).is_some_and(|it| it.lacking.len() + 1 >= self.seats.quorum())
    }

    /// On a thin link a page is a second's worth, so that trying another peer crowds it only briefly.
    pub fn page_bytes(&self, now: Instant) -> usize {
        let pieces = self.filling_rate(now).map(|rate| (rate as usize).max(FIRST_PIECES / 2));
        pieces.map_or(PAGE_BYTES, |pieces| PAGE_BYTES.min(pieces * PIECE_BYTES))
    }

    pub fn does_history_fill_a_thin_line(&self, now: Instant) -> bool {
        self.downloads.iter().any(|download| matches!(download.item, Item::Verdicts { .. }))
            && self.filling_rate(now).is_some_and(|rate| rate < THIN_RATE)
    }

    fn filling_rate(&self, now: Instant) -> Option<f64> {
        self.flows.values().filter_map(|flow| flow.filling_rate(now)).reduce(f64::max)
    }

    fn find(&self, item: &Item) -> Option<&Download> {
        self.downloads.iter().find(|download| download.item == *item)
    }

    /// What to send now. `signers` are asked before other seats, and leavers last.
    pub fn requests(&mut self, signers: Option<&Signers>, now: Instant) -> Vec<(Peer, Fetch)> {
        self.flows.retain(|_, flow| now - flow.heard < SOURCE_KEPT_FOR);
        self.sources.retain(|peer| self.flows.contains_key(peer));
        if self.flows.is_empty() {
            (self.recruiting, self.distrusted) = <_>::default();
        }
        let (mut downloads, mut requests) = (std::mem::take(&mut self.downloads), Vec::new());
        // A burst into a full link would be lost, and take other flows' pieces with it.
        let first_pieces = if self.filling_rate(now).is_some() { 2 } else { FIRST_PIECES };
        let stamp = (now - self.epoch).as_millis() as u32;
        for download in &mut downloads {
            download.drop_losers(self.patience, now);
            let known = download.transfers.len();
            self.ask_more_peers(download, signers, now);
            for (position, transfer) in download.transfers.iter_mut().enumerate() {
                let is_probe = download.tries > SINGLE_TRIES && transfer.started.is_none();
                let pieces = match self.flows.get_mut(&transfer.peer).filter(|_| !is_probe) {
                    Some(flow) => {
                        let pieces = transfer.take_due(flow.allowance(now), flow.patience(), now);
                        flow.spend(pieces.len(), now);
                        pieces
                    }
                    None if position < known => continue,
                    None => transfer.take_due(
                        if is_probe { 1 } else { first_pieces },
                        FETCH_RETRY.longest,
                        now,
                    ),
                };
                requests.extend(pieces.chunks(MAX_ASKED_PIECES).map(|pieces| {
                    let (item, pieces) = (download.item, pieces.to_vec());
                    (transfer.peer, Fetch { item, transfer: transfer.id, stamp, pieces })
                }));
            }
        }
        self.downloads = downloads;
        requests
    }

    /// When [`Self::requests`] may have more, while pieces are flowing.
    pub fn next_request(&self, now: Instant) -> Option<Instant> {
        let mut transfers = self.downloads.iter().flat_map(|download| &download.transfers);
        let is_flowing = |transfer: &Transfer| {
            self.flows.get(&transfer.peer).is_some_and(|flow| flow.is_in_use(now))
        };
        transfers.any(is_flowing).then(|| now + REQUESTS_APART)
    }

    fn ask_more_peers(&mut self, download: &mut Download, signers: Option<&Signers>, now: Instant) {
        let is_next_in_line = |transfer: &Transfer| {
            matches!(download.item, Item::Verdicts { .. })
                && now - transfer.heard < FIRST_RACE_AFTER
                && self.flows.get(&transfer.peer).is_some_and(|flow| flow.is_in_use(now))
        };
        let wanted = if download.is_flowing(self.patience, now) {
            download.tries = 1;
            let left =
                download.transfers.iter().filter_map(|transfer| transfer.time_left(now)).min();
            // One page may fill a thin link for seconds, and the next tries another peer anyway.
            let is_page = matches!(download.item, Item::Verdicts { .. });
            let worth_racing = FIRST_RACE_AFTER * if is_page { 4 } else { 1 };
            usize::from(left > Some(worth_racing) && download.race.take_due(now))
        } else if now >= download.next_try && !download.transfers.iter().any(is_next_in_line) {
            download.tries += 1;
            (1 << download.tries.saturating_sub(SINGLE_TRIES).min(8)).min(MAX_ASKED_AT_ONCE)
        } else {
            0
        };
        if wanted == 0 {
            return;
        }
        if download.untried.is_empty() {
            download.untried = self.candidates(download, signers);
            download.rounds += 1;
        }
        let guess = match download.item {
            Item::Verdicts { .. } => self.page_bytes(now) / PIECE_BYTES,
            _ => FIRST_PIECES,
        };
        let first = download.untried.len().saturating_sub(wanted);
        let is_searching = download.tries > SINGLE_TRIES && first > 0;
        download.next_try = now + if is_searching { FETCH_RETRY.first } else { self.patience };
        for peer in download.untried.drain(first..) {
            self.next_id = self.next_id.wrapping_add(1);
            download.transfers.push(Transfer::new(self.next_id, peer, guess as u16, now));
        }
    }

    fn candidates(&mut self, download: &Download, signers: Option<&Signers>) -> Vec<Peer> {
        if self.others().all(|peer| self.distrusted.contains(&peer)) {
            self.distrusted.clear();
        }
        let is_sending =
            |peer| download.transfers.iter().any(|t| t.peer == peer && t.started.is_some());
        let mut peers = Vec::from_iter(self.others());
        peers.retain(|peer| !self.distrusted.contains(peer) && !is_sending(*peer));
        peers.shuffle(&mut self.rng);
        let has_signed = |seat| signers.is_some_and(|signers| signers.contains(seat));
        peers.sort_by_key(|peer| peer.seat().map(has_signed));
        peers
    }

    /// Returns an item that this completes. Say what it was worth with [`Self::judge`].
    pub fn receive(&mut self, from: Peer, answer: Fetched, now: Instant) -> Option<(Item, Bytes)> {
        let waited_ms = ((now - self.epoch).as_millis() as u32).wrapping_sub(answer.stamp);
        let round_trip = Duration::from_millis(waited_ms.into()).min(SOURCE_KEPT_FOR);
        let (download, position) = self.downloads.iter_mut().find_map(|download| {
            let is_its = |t: &Transfer| (t.id, t.peer) == (answer.transfer, from);
            download.transfers.iter().position(is_its).map(|position| (download, position))
        })?;
        let transfer = &mut download.transfers[position];
        if transfer.started.is_none() {
            // A stamp is the peer's word, but no answer took longer than its transfer is old.
            let fair = FETCH_RETRY.bound(3 * round_trip.min(now - transfer.heard) / 2);
            self.patience = (self.patience + fair) / 2;
        }
        let Some(piece) = answer.piece else {
            download.transfers.remove(position);
            download.refusals += 1;
            download.lacking.extend(from.seat());
            self.refused_at = Some(now);
            if download.tries <= SINGLE_TRIES {
                download.next_try = now;
            }
            return None;
        };
        let (is_first, is_full) = (transfer.started.is_none(), piece.bytes.len() == PIECE_BYTES);
        if usize::from(piece.count) > download.item.most_pieces() || !transfer.add(piece, now) {
            return None;
        }
        if !self.flows.contains_key(&from) {
            let filling = self.flows.values().filter(|flow| flow.filling_rate(now).is_some());
            let flow = Flow::new(round_trip, filling.max_by_key(|flow| flow.heard), now);
            self.flows.insert(from, flow);
        }
        self.flows.get_mut(&from)?.on_piece(round_trip, is_full, now);
        let whole = transfer.is_whole().then(|| download.transfers.remove(position).into_bytes());
        if is_first && whole.is_none() {
            download.transfers.retain(|transfer| transfer.started.is_some());
        }
        Some((download.item, whole?))
    }

    pub fn judge(&mut self, item: &Item, from: Peer, is_true: bool) {
        self.sources.retain(|&peer| peer != from);
        if !is_true {
            self.distrusted.insert(from);
            return;
        }
        self.retain(|wanted| wanted != item);
        self.sources.push(from);
        self.sources.sort_by(|a, b| self.flows[b].rate().total_cmp(&self.flows[a].rate()));
        // More flows than the link needs would only crowd each other.
        let at_limit = self.sources.iter().filter(|peer| self.flows[peer].is_at_limit()).count();
        self.sources.truncate(MAX_SOURCES.min(at_limit + 1));
    }
}
