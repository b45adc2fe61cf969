//! Clients' blocks that wait to be logged, and since when. Nothing else offers them to leaders.
//!
//! A client that is turned away comes back at any time, and perhaps to another node. If that were
//! all, free places would go by luck. So a block keeps its place here until it is logged, and
//! leaders are told how long it has waited (W10).
//!
//! A backlog must not make heights dearer, or it would lower the rate at which it is worked off. So a
//! leader hears of about as many blocks as the log is taking from here, and only those are looked up.

use crate::timers::{LINE_ASKED_WITHIN, LINE_NEW_FOR, LINE_OLD_AFTER, LINE_TOLD_RETRY};
use lattice_ledger::{Ledger, OWN_PLACES, SURE_PLACES, SlotRisk};
use lattice_protocol::{BlockRef, Entry, Manifest, Signed, ValidatorId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque},
};
use tokio::time::Instant;

/// A further block has no place kept until its client comes back with the line shorter, or with a
/// better claim than one in it.
const MAX_PER_SHARD: usize = 256;
/// Beyond that, for all shards whose blocks name their parents. Such a shard stands still for any one block
/// that is not here, and its client may have to wait long for a connection.
const MAX_FOR_CHAINS: usize = 8192;
/// Of the blocks without a place. A node has fewer connections.
const MAX_VISITORS: usize = 1024;
/// About how many of their oldest blocks all nodes together tell a leader of, beyond what the log takes.
/// A client that goes from node to node leaves a copy at each.
const OLDEST_TOLD: usize = 1024;
/// The same for those whose clients are asking, while the door is crowded.
const ASKED_TOLD: usize = 256;
/// A leader keeps no more from one peer, and three times as many would not fit a message.
const MAX_PER_MESSAGE: usize = 1024;
/// With its signature and its wait, about.
const BLOCK_BYTES: usize = 150;
/// At each height, about. Others find what the log has taken, so this is for slots that are at risk.
const REVIEWED_AT_ONCE: usize = 256;

struct Waiting {
    block: Signed<Manifest>,
    since: Instant,
    /// When its client last sent it.
    asked: Instant,
    told: Option<(ValidatorId, Instant)>,
    /// It has been told of as one of the oldest.
    was_oldest: bool,
    /// [`Ledger::slot_risk`], as of its last review.
    risk: Option<SlotRisk>,
}

impl Waiting {
    fn slot(&self) -> u32 {
        self.block.message.slot
    }

    fn place(&self) -> (u16, u32) {
        (self.block.message.shard, self.slot())
    }

    fn may_count(&self, ledger: &Ledger) -> bool {
        ledger.admissibility(&Entry::Block(self.block)).may_count()
    }

    fn is_old(&self, now: Instant) -> bool {
        now - self.since >= LINE_OLD_AFTER
    }

    fn is_asked_for(&self, now: Instant) -> bool {
        now - self.asked < LINE_ASKED_WITHIN
    }

    fn is_known_to(&self, leader: ValidatorId, now: Instant) -> bool {
        self.told.is_some_and(|(to, at)| {
            to == leader && now - at < LINE_TOLD_RETRY.bound(at - self.since)
        })
    }

    /// With its wait in microseconds, unless `leader` has lately heard of it.
    fn tell(&mut self, leader: ValidatorId, now: Instant) -> Option<(Signed<Manifest>, u64)> {
        (!self.is_known_to(leader, now)).then(|| {
            self.told = Some((leader, now));
            (self.block, (now - self.since).as_micros() as u64)
        })
    }
}

/// What a node knows of the leader that will build the next height.
#[derive(Clone, Copy)]
pub struct Door<'a> {
    pub leader: ValidatorId,
    /// The one that it will build on.
    pub ledger: &'a Ledger,
    /// It may have no room for all that wait.
    pub is_crowded: bool,
    /// What the uplink can spare for it. Answers come first, since they end the blocks that are open.
    pub spare_bytes: usize,
}

impl Door<'_> {
    fn most_blocks(self) -> usize {
        (self.spare_bytes / BLOCK_BYTES).clamp(OWN_PLACES, MAX_PER_MESSAGE)
    }
}

/// The most that one height has lately logged of the blocks that leaders were told of.
#[derive(Default)]
struct Taken {
    oldest: usize,
    others: usize,
}

#[derive(Default)]
pub struct WaitingBlocks {
    /// Each oldest first, and a block is no younger than those in later slots that name parents.
    by_shard: BTreeMap<u16, Vec<Waiting>>,
    /// Blocks of full lines, for as long as their clients ask. They may overtake those in line.
    visitors: VecDeque<Waiting>,
    /// The shards and slots of those that have come since a leader was last told of any.
    newcomers: Vec<(u16, u32)>,
    taken: Taken,
    /// The log time of the ledger that it was last reviewed by, and the shard that was last.
    reviewed: (u64, u16),
}

impl WaitingBlocks {
    /// Another block for the same slot takes the place of the first.
    pub fn join(&mut self, block: Signed<Manifest>, settled: &Ledger, now: Instant) {
        let Manifest { shard, slot, .. } = block.message;
        if self.newcomers.len() < MAX_PER_MESSAGE {
            self.newcomers.push((shard, slot));
        }
        let line = self.by_shard.entry(shard).or_default();
        if let Some(waiting) = line.iter_mut().find(|it| it.slot() == slot) {
            let told = waiting.told.filter(|_| waiting.block == block);
            (waiting.block, waiting.asked, waiting.told) = (block, now, told);
            return;
        }
        self.visitors.retain(|it| it.place() != (shard, slot));
        let risk = settled.slot_risk(shard, slot);
        let newcomer =
            Waiting { block, since: now, asked: now, told: None, was_oldest: false, risk };
        let displaced = if block.message.parent.is_some() {
            let place = line.partition_point(|it| it.slot() < slot);
            let since = line.get(place).map_or(now, |later| later.since);
            line.insert(place, Waiting { since, ..newcomer });
            let excess = |line: &Vec<_>| line.len().saturating_sub(MAX_PER_SHARD);
            let is_full = excess(line) > 0
                && self.by_shard.values().map(excess).sum::<usize>() > MAX_FOR_CHAINS;
            self.by_shard.get_mut(&shard).filter(|_| is_full).and_then(Vec::pop)
        } else {
            line.push(newcomer);
            (line.len() > MAX_PER_SHARD).then(|| line.remove(weakest(line)))
        };
        self.visitors.extend(displaced);
        if self.visitors.len() > MAX_VISITORS {
            self.visitors.pop_front();
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&Entry) -> bool) {
        let keep = |waiting: &Waiting| keep(&Entry::Block(waiting.block));
        self.by_shard.values_mut().for_each(|line| line.retain(keep));
        self.visitors.retain(keep);
    }

    /// Drops the blocks of the slots that a final height has taken.
    pub fn note_logged(&mut self, logged: &[BlockRef]) {
        let logged = BTreeSet::from_iter(logged.iter().map(|it| (it.shard, it.slot)));
        let mut taken = Taken::default();
        let mut stays = |it: &Waiting| {
            let is_logged = logged.contains(&it.place());
            let count = if it.was_oldest { &mut taken.oldest } else { &mut taken.others };
            *count += usize::from(is_logged && it.told.is_some());
            !is_logged
        };
        for shard in BTreeSet::from_iter(logged.iter().map(|&(shard, _)| shard)) {
            self.by_shard.get_mut(&shard).into_iter().for_each(|line| line.retain(&mut stays));
        }
        self.visitors.retain(stays);
        self.taken.oldest = taken.oldest.max(self.taken.oldest * 3 / 4);
        self.taken.others = taken.others.max(self.taken.others * 3 / 4);
    }

    /// In the next few shards, drops the blocks that a snapshot has logged, or that never can be.
    pub fn review(&mut self, settled: &Ledger) {
        if std::mem::replace(&mut self.reviewed.0, settled.now_us()) == settled.now_us() {
            return;
        }
        self.by_shard.retain(|_, line| !line.is_empty());
        let mut lines = Vec::from_iter(&mut self.by_shard);
        let done = lines.partition_point(|(shard, _)| **shard <= self.reviewed.1);
        lines.rotate_left(done);
        let mut left = REVIEWED_AT_ONCE;
        for (&shard, line) in lines {
            left = left.saturating_sub(line.len());
            line.retain(|it| it.may_count(settled));
            line.iter_mut().for_each(|it| it.risk = settled.slot_risk(shard, it.slot()));
            self.reviewed.1 = shard;
            if left == 0 {
                break;
            }
        }
    }

    /// Those that have just come, and that the leader may well log. The others wait for [`Self::due`].
    pub fn newcomers(&mut self, door: Door, now: Instant) -> Vec<(Signed<Manifest>, u64)> {
        let Door { leader, ledger, is_crowded, .. } = door;
        let tell = |place @ (shard, _)| {
            let line = self.by_shard.get_mut(&shard)?;
            let ahead = line.len().saturating_sub(1);
            let mut all = line.iter_mut().rev().chain(self.visitors.iter_mut().rev());
            let waiting = all.find(|it| it.place() == place)?;
            let is_wanted = ledger.may_want(&Entry::Block(waiting.block))
                && (!is_crowded || ledger.used_places(shard) + ahead < SURE_PLACES);
            is_wanted.then(|| waiting.tell(leader, now))?
        };
        let newcomers = std::mem::take(&mut self.newcomers).into_iter();
        newcomers.filter_map(tell).take(door.most_blocks()).collect()
    }

    /// What to tell the leader now: the newcomers, a block of each gap that is at risk, the oldest blocks,
    /// and those whose clients are asking. Each has its wait in microseconds.
    pub fn due(&mut self, door: Door, now: Instant) -> Vec<(Signed<Manifest>, u64)> {
        let Door { leader, ledger, is_crowded, .. } = door;
        self.visitors.retain(|it| it.is_asked_for(now));
        // Others are among those that are asked for.
        self.newcomers.retain(|_| is_crowded);
        let mut news = self.newcomers(door, now);
        let visitors = self.visitors.len();
        let mut all =
            Vec::from_iter(self.by_shard.values_mut().flatten().chain(&mut self.visitors));
        let in_line = &all[..all.len() - visitors];

        // Twice as many as the log takes, so each number grows until it leaves some out.
        let share = |of_all: usize| of_all.div_ceil(ledger.seats().count());
        let most_oldest = share(OLDEST_TOLD) + 2 * self.taken.oldest;
        let most_asked = match is_crowded {
            true => share(ASKED_TOLD) + 1 + 2 * self.taken.others,
            false => MAX_PER_MESSAGE / 2,
        };
        let mut is_chosen = vec![false; all.len()];
        let mut choose = |order: &mut dyn Iterator<Item = usize>, most| {
            let is_new = |&index: &usize| !std::mem::replace(&mut is_chosen[index], true);
            let unlogged = order.filter(is_new).filter(|&index| all[index].may_count(ledger));
            Vec::from_iter(unlogged.take(most))
        };
        let at_risk = choose(&mut at_risk(in_line), MAX_PER_MESSAGE);
        let oldest = choose(&mut oldest(in_line, ledger, now), most_oldest);
        let asked = choose(&mut asked_for(&all, door, now), most_asked);
        oldest.iter().for_each(|&index| all[index].was_oldest = true);
        let chosen = [at_risk, oldest, asked].into_iter().flatten();
        let room = door.most_blocks() - news.len();
        news.extend(chosen.filter_map(|index| all[index].tell(leader, now)).take(room));
        news
    }
}

/// Indexes of blocks, that with the least key first. It sorts them only as far as it is read.
struct Order<K>(BinaryHeap<Reverse<(K, usize)>>);

impl<K: Ord> Order<K> {
    fn of(keyed: impl Iterator<Item = (K, usize)>) -> Self {
        Self(keyed.map(Reverse).collect())
    }
}

impl<K: Ord> Iterator for Order<K> {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        self.0.pop().map(|Reverse((_, index))| index)
    }
}

/// A block of each gap that is at risk.
fn at_risk(blocks: &[&mut Waiting]) -> Order<Reverse<SlotRisk>> {
    let mut gaps = BTreeSet::new();
    let saves = |(index, it): (usize, &&mut Waiting)| {
        let risk = it.risk.filter(|&risk| gaps.insert((it.place().0, risk)))?;
        Some((Reverse(risk), index))
    };
    Order::of(blocks.iter().enumerate().filter_map(saves))
}

/// Of each shard, those that its places could take next.
fn oldest(blocks: &[&mut Waiting], ledger: &Ledger, now: Instant) -> Order<Instant> {
    let old = Vec::from_iter(blocks.iter().enumerate().filter(|(_, it)| it.is_old(now)));
    let lines = old.chunk_by(|(_, a), (_, b)| a.place().0 == b.place().0);
    Order::of(lines.flat_map(|line| {
        let places = OWN_PLACES.max(ledger.free_places(line[0].1.place().0));
        // A block whose parent never comes would stay the oldest for good.
        let mut slots = BTreeSet::new();
        let in_reach = line.iter().take(MAX_PER_SHARD.max(places)).filter(move |(_, it)| {
            let block = &it.block.message;
            let Some(parent) = block.parent else { return true };
            (slots.contains(&parent.slot) || !ledger.lacks_parent(block))
                && slots.insert(block.slot)
        });
        // The first may be in heights that are not final yet.
        let unlogged = in_reach.skip_while(|(_, it)| !it.may_count(ledger));
        unlogged.take(places).map(|(index, it)| (it.since, *index))
    }))
}

/// Shards take turns, those with the fewest open blocks first.
fn asked_for(blocks: &[&mut Waiting], door: Door, now: Instant) -> Order<(bool, usize, Instant)> {
    let Door { leader, ledger, is_crowded, .. } = door;
    let asked = blocks.iter().enumerate().filter(|(_, it)| it.is_asked_for(now));
    let mut asked = Vec::from_iter(asked);
    // New blocks may overtake a backlog, whose turn comes among the oldest. But no child overtakes.
    asked.sort_by_key(|(_, it)| match it.block.message.parent {
        Some(_) => (it.place(), false),
        None => ((it.place().0, 0), now - it.since >= LINE_NEW_FOR),
    });
    let lines = asked.chunk_by(|(_, a), (_, b)| a.place().0 == b.place().0);
    Order::of(lines.flat_map(|line| {
        let shard = line[0].1.place().0;
        let (free, used) = match shard < ledger.rules().shards {
            true => (ledger.free_places(shard), ledger.used_places(shard)),
            false => (0, 0),
        };
        let most = if ledger.head(shard).is_some() { OWN_PLACES.max(free) } else { usize::MAX };
        let unlogged = line.iter().skip_while(|(_, it)| !it.may_count(ledger));
        let worth_telling = unlogged.filter(move |(_, it)| free > 0 || it.is_old(now)).take(most);
        // Those that the leader holds keep their turns, or it would soon have been told of all.
        let is_later = move |it: &Waiting| is_crowded && !it.is_known_to(leader, now);
        worth_telling
            .zip(used..)
            .map(move |((index, it), place)| ((is_later(it), place, it.since), *index))
    }))
}

/// The place in an overfull line that has the weakest claim. The younger half holds a block of each
/// gap that is at risk, and then those whose slots are nearest to the oldest's. If luck filled it, a
/// long backlog would be logged in random order, and leave the ledger many gaps to remember.
fn weakest(line: &[Waiting]) -> usize {
    let mut gaps = BTreeSet::new();
    let claims = line.iter().map(|it| {
        let saves = it.risk.filter(|&risk| gaps.insert(risk));
        (saves, Reverse(it.slot().abs_diff(line[0].slot())))
    });
    let younger = claims.enumerate().skip(line.len() / 2);
    younger.min_by_key(|&(_, claim)| claim).expect("the line is full").0
}
