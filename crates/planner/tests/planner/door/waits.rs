//! P5 at the door: how long a good block waits behind others, on four single lanes.

use crate::{harness::*, planned::Planned};
use lattice_planner::{BatchRoom, NoDataTimer, Pool};
use lattice_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

const VALIDATORS: u16 = 4;
const HEIGHTS_A_SECOND: u64 = 4;
const HEIGHT_US: u64 = SECOND / HEIGHTS_A_SECOND;

/// What a lane finds when it comes to a block.
#[derive(Clone, Copy)]
enum Truth {
    Runs(Reading),
    LacksData,
}

fn tiny() -> Truth {
    Truth::Runs(valid(2))
}

/// An honest leader that knows of every waiting block, and honest lanes.
struct Door {
    net: Planned,
    /// By shard and slot, with the log time at which each was sent.
    waiting: BTreeMap<(u16, u32), (Manifest, u64)>,
    truths: BTreeMap<(u16, u32), Truth>,
    decided: BTreeSet<(u16, u32)>,
    timers: BTreeMap<(ValidatorId, BlockRef), NoDataTimer>,
    busy_until_us: [u64; VALIDATORS as usize],
    last_slot: u32,
}

impl Door {
    fn new(shards: u16) -> Self {
        Self {
            net: Planned::under(Rules { shards, ..rules(VALIDATORS, 1, 2) }),
            waiting: BTreeMap::new(),
            truths: BTreeMap::new(),
            decided: BTreeSet::new(),
            timers: BTreeMap::new(),
            busy_until_us: [0; VALIDATORS as usize],
            last_slot: 0,
        }
    }

    fn send_child(&mut self, shard: u16, parent: Option<Parent>, truth: Truth) -> Manifest {
        self.last_slot += 1;
        let place = (shard, self.last_slot);
        let sent = Manifest { parent, ..block(shard, self.last_slot).into() };
        self.waiting.insert(place, (sent, self.net.net.ledger.now_us()));
        self.truths.insert(place, truth);
        sent
    }

    fn send(&mut self, shard: u16, truth: Truth) -> Manifest {
        self.send_child(shard, None, truth)
    }

    /// What the lanes say of the duties that they begin in this height.
    fn answers(&mut self) -> Vec<Entry> {
        let (Planned { net, planner }, mut answers) = (&self.net, Vec::new());
        let now_us = net.ledger.now_us();
        for (id, busy_until_us) in (0..).zip(&mut self.busy_until_us) {
            let mut duties = planner.agenda(&net.ledger, id).duties;
            duties.sort_by_key(|duty| duty.order(net.ledger.rules(), |_| false));
            for duty in duties.iter().filter(|duty| duty.logged.is_none()) {
                match self.truths[&(duty.block.shard, duty.block.slot)] {
                    Truth::Runs(reading) if *busy_until_us < now_us + HEIGHT_US => {
                        *busy_until_us = now_us.max(*busy_until_us) + reading.time_us;
                        answers.push(read(id, duty.reference, reading));
                    }
                    Truth::Runs(_) => {}
                    Truth::LacksData => {
                        let timer = self.timers.entry((id, duty.reference)).or_default();
                        let is_time = timer.is_time_to_say_so(duty, now_us);
                        answers.extend(is_time.then(|| lacks(id, duty.reference)));
                    }
                }
            }
            if net.ledger.owes_hello(id) {
                answers.push(net.hello(id, PROBE_NS));
            }
        }
        answers
    }

    fn height(&mut self) {
        let (mut entries, mut pool) = (self.answers(), Pool::default());
        let Planned { net, planner } = &mut self.net;
        let now_us = net.ledger.now_us();
        for (&(shard, _), &(block, sent_us)) in &self.waiting {
            pool.add_waiting(shard % VALIDATORS, vec![(signed(block), now_us - sent_us)], now_us);
        }
        entries
            .extend(pool.select(&net.ledger, planner, BatchRoom::default(), |_, _| true).entries);
        let effects = net.after(HEIGHT_US, &entries);
        planner.follow(&net.ledger, &effects);
        effects.logged.iter().for_each(|it| _ = self.waiting.remove(&(it.shard, it.slot)));
        self.decided.extend(effects.verdicts.iter().map(|it| (it.shard, it.slot)));
    }

    /// `load` sends the blocks of each height.
    fn run(&mut self, seconds: u64, load: impl Fn(&mut Self, u64)) {
        for height in 0..seconds * HEIGHTS_A_SECOND {
            load(self, height);
            self.height();
        }
    }

    fn keeps_its_minute(&mut self, block: Manifest, load: impl Fn(&mut Self, u64)) -> bool {
        self.run(60, load);
        self.decided.contains(&(block.shard, block.slot))
    }
}

fn no_load(_: &mut Door, _: u64) {}

#[test]
#[should_panic(expected = "the new branch is late")]
fn known_issue_k151_a_new_branch_goes_before_blocks_that_were_given_up() {
    let is_in_time_behind = |lost| {
        let (mut door, head) = (Door::new(2), Manifest::from(block(0, 0)).as_parent());
        door.net.net.ledger = door.net.net.ledger.clone().with_heads(&[(0, head)].into());
        (0..lost).fold(head, |parent, _| {
            let sent = door.send_child(0, Some(parent), Truth::LacksData);
            door.run(2, no_load);
            sent.as_parent()
        });
        let anew = door.send_child(0, Some(head), tiny());
        door.keeps_its_minute(anew, no_load)
    };
    assert!(is_in_time_behind(4));
    assert!(is_in_time_behind(20), "the new branch is late");
}

#[test]
#[should_panic(expected = "the good block is late")]
fn known_issue_k152_shards_without_data_make_no_other_late() {
    let is_in_time_beside = |shards| {
        let mut door = Door::new(shards + 1);
        (0..2 * shards).for_each(|nth| _ = door.send(nth % shards, Truth::LacksData));
        door.run(5, no_load);
        let good = door.send(shards, tiny());
        door.keeps_its_minute(good, no_load)
    };
    assert!(is_in_time_beside(20));
    assert!(is_in_time_beside(600), "the good block is late");
}

#[test]
#[should_panic(expected = "the good block is late")]
fn known_issue_k153_a_shards_good_blocks_do_not_wait_for_all_its_bad_ones() {
    let is_in_time_behind = |bad| {
        let mut door = Door::new(2);
        (0..bad).for_each(|_| _ = door.send(0, Truth::Runs(reading(Finding::Invalid, 2))));
        door.run(2, no_load);
        let good = door.send(0, tiny());
        door.keeps_its_minute(good, no_load)
    };
    assert!(is_in_time_behind(3));
    assert!(is_in_time_behind(45), "the good block is late");
}

/// The blocks take under a third of each lane.
#[test]
#[should_panic(expected = "the busy shard falls behind")]
fn known_issue_k154_a_busy_shard_of_tiny_blocks_keeps_up_beside_forty_others() {
    let backlog_beside = |others| {
        let mut door = Door::new(41);
        door.run(30, |door, height| {
            (0..5).for_each(|_| _ = door.send(0, tiny()));
            let senders = (1..=others).filter(|&shard| (height + u64::from(shard)) % 4 > 0);
            senders.for_each(|shard| _ = door.send(shard, tiny()));
        });
        door.waiting.len()
    };
    assert!(backlog_beside(0) <= 100);
    let backlog = backlog_beside(40);
    assert!(backlog <= 100, "the busy shard falls behind, by {backlog} blocks");
}

/// Each of 40 shards sends a block in 6 s, which takes a fifth of the lanes. No node saw those of the outage.
#[test]
#[should_panic(expected = "a new block is late")]
fn known_issue_k155_new_blocks_overtake_a_backlog_that_no_node_has_seen() {
    let usual = Truth::Runs(valid(40));
    let load = |door: &mut Door, height| {
        let senders = (0..40).filter(|&shard| (height + u64::from(shard)) % 24 == 0);
        senders.for_each(|shard| _ = door.send(shard, usual));
    };
    let is_in_time_after = |outage_s: u16| {
        let mut door = Door::new(40);
        (0..40 * (outage_s / 6)).for_each(|nth| _ = door.send(nth % 40, usual));
        door.run(5, no_load);
        let new = door.send(0, usual);
        door.keeps_its_minute(new, load)
    };
    assert!(is_in_time_after(60));
    assert!(is_in_time_after(600), "a new block is late");
}
