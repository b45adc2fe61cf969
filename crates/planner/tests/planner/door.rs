//! W10: the order in which a leader logs waiting blocks.

mod lines;
mod waits;

use crate::{harness::*, planned::Planned};
use lattice_ledger::{AlarmKind, OWN_PLACES, SPARE_PLACES, max_signatures};
use lattice_planner::{BatchRoom, Pool, Span};
use lattice_protocol::*;
use std::collections::BTreeSet;

/// Increasing, far apart, with a stray high one, decreasing, and scattered.
const NUMBERINGS: [fn(u32) -> u32; 5] = [
    |nth| nth,
    |nth| 6000 * nth,
    |nth| if nth == 1 { u32::MAX } else { nth },
    |nth| 1000 - nth,
    |nth| nth.wrapping_mul(2_654_435_761),
];

/// One shard with a single free place, and a leader's pool.
struct Full {
    net: Planned,
    pool: Pool,
}

impl Full {
    fn new() -> Self {
        Self::at_place(OWN_PLACES)
    }

    /// The lanes leave room for all its places but the last, into which no block overtakes.
    fn all_but() -> Self {
        Self::at_place(OWN_PLACES - 1)
    }

    fn at_place(place: usize) -> Self {
        let mut net = Planned::new(90, 1, 1);
        let settings = &mut net.planner.settings;
        (settings.sure_places, settings.door) = (place, Span::percent(0));
        let slots = 3_000_001..3_000_000 + place as u32;
        let open = Vec::from_iter(slots.map(|slot| Entry::Block(signed(block(0, slot)))));
        net.act(|net| net.log(&open));
        Self { net, pool: Pool::default() }
    }

    fn offer(&mut self, peer: ValidatorId, slot: u32, waited_us: u64) {
        let now_us = self.net.net.ledger.now_us();
        self.pool.add_waiting(peer, vec![(signed(block(0, slot)), waited_us)], now_us);
    }

    /// Logs the next block and accepts it, which frees the place again.
    fn next(&mut self) -> u32 {
        let Planned { net, planner } = &self.net;
        let entries =
            self.pool.select(&net.ledger, planner, BatchRoom::of(100), |_, _| true).entries;
        let [Entry::Block(logged)] = entries[..] else { panic!("{entries:?}") };
        self.net.act(|net| net.log(&entries));
        let logged = logged.message.reference();
        self.net.report(&self.net.net.order(logged), logged, valid(400));
        logged.slot
    }
}

#[test]
fn a_backlog_that_can_keep_its_minute_goes_oldest_first_whatever_its_slots() {
    for (slot_of, mut full) in
        NUMBERINGS.into_iter().flat_map(|of| [Full::new(), Full::all_but()].map(|it| (of, it)))
    {
        (0..15).for_each(|nth| full.offer(0, slot_of(nth), u64::from(55 - 3 * nth) * SECOND));
        let logged = [(); 15].map(|()| full.next());
        // A turn is kept for the lowest slot, so one block may pass the others.
        let is_in_turn =
            |nth: usize| logged.iter().take(nth + 2).any(|&it| it == slot_of(nth as u32));
        assert!((0..15).all(is_in_turn), "{logged:?}");
    }
}

#[test]
fn new_blocks_overtake_one_that_cannot_but_it_keeps_some_turns() {
    for slot_of in NUMBERINGS {
        let mut full = Full::all_but();
        (0..3).for_each(|nth| full.offer(0, slot_of(nth), u64::from(300 - nth) * SECOND));
        let mut overtaken = 0;
        for nth in 3..3 + 3 * 32 {
            full.offer(1, slot_of(nth), 0);
            let next = full.next();
            overtaken += usize::from((0..3).any(|old| slot_of(old) == next));
            assert!(nth > 3 || next == slot_of(nth));
        }
        assert_eq!(overtaken, 3);
    }
}

#[test]
fn an_overtaken_backlog_goes_oldest_first_in_one_turn_of_sixteen() {
    let mut full = Full::all_but();
    (0..3).for_each(|slot| full.offer(0, slot, u64::from(300 - slot) * SECOND));
    let next = |slot| {
        full.offer(1, slot, 0);
        full.next()
    };
    assert_eq!(Vec::from_iter((3..3 + 3 * 16).map(next).filter(|&slot| slot < 3)), [0, 1, 2]);
}

#[test]
fn a_busy_shards_last_place_goes_to_a_block_that_was_overtaken() {
    let mut full = Full::new();
    full.offer(0, 50, 300 * SECOND);
    full.offer(0, 4_000_000, 0);
    assert_eq!(full.next(), 50, "the last place went to a new block");
}

#[test]
fn those_that_overtake_keep_their_order() {
    let mut full = Full::all_but();
    full.offer(0, 4_000_000, 300 * SECOND);
    full.offer(0, 4_000_001, 0);
    assert_eq!(full.next(), 4_000_001);
    [(4_000_002, 20), (4_000_003, 10), (4_000_004, 0)]
        .into_iter()
        .for_each(|(slot, s)| full.offer(0, slot, s * SECOND));
    assert_eq!([(); 3].map(|()| full.next()), [4_000_002, 4_000_003, 4_000_004]);
}

#[test]
fn a_peer_that_lies_about_waits_cannot_starve_a_block() {
    let fulls = || [Full::new(), Full::all_but()];
    for (claimed_us, mut full) in
        [50 * SECOND, u64::MAX].into_iter().flat_map(|us| fulls().map(|it| (us, it)))
    {
        full.offer(0, 0, 10 * SECOND);
        let mut next = |slot| {
            full.offer(1, slot, claimed_us);
            full.next()
        };
        assert!((1..=32).any(|slot| next(slot) == 0));
    }
}

#[test]
fn nor_can_it_reorder_a_backlog() {
    let mut full = Full::new();
    full.offer(0, 1, 30 * SECOND);
    full.offer(1, 2, 50 * SECOND);
    assert_eq!(full.next(), 1, "a lie about a wait put the oldest block back");
}

/// Which blocks of a backlog of eight are logged in so many turns, while new ones keep coming. The
/// liar has them all, and says that the newest have waited longest.
fn logged_beside_a_liar(turns: u32) -> Vec<u32> {
    let mut full = Full::all_but();
    (0..8).for_each(|slot| full.offer(0, slot, u64::from(40 - 3 * slot) * SECOND));
    (0..8).for_each(|slot| full.offer(1, slot, u64::from(300 + 10 * slot) * SECOND));
    let next = |slot| {
        full.offer(0, slot, 0);
        full.next()
    };
    (4_000_000..4_000_000 + turns).map(next).filter(|&slot| slot < 8).collect()
}

#[test]
fn a_lie_that_a_backlog_is_hopeless_leaves_it_half_of_the_turns() {
    assert_eq!(logged_beside_a_liar(16), Vec::from_iter(0..8));
}

#[test]
fn blocks_that_wait_at_different_nodes_go_in_turn_whatever_their_slots() {
    for slot_of in NUMBERINGS {
        let mut full = Full::new();
        let offer = |full: &mut Full, nth: u32, waited_s| {
            full.offer(nth as u16 % 4, slot_of(nth), waited_s * SECOND)
        };
        (0..40).for_each(|nth| offer(&mut full, nth, u64::from(40 - nth)));
        for turn in 0..100 {
            offer(&mut full, 40 + turn, 0);
            let slot = full.next();
            let nth = (0..140).find(|&nth| slot_of(nth) == slot).unwrap();
            assert!(turn <= nth + 10, "block {nth} had turn {turn}");
        }
    }
}

#[test]
fn a_leader_keeps_a_waiting_block_until_its_shard_has_a_place() {
    let Full { mut net, mut pool } = Full::new();
    let last = block(0, 1);
    net.act(|net| net.log_one(Entry::Block(signed(last))));
    pool.add_waiting(0, vec![(signed(block(0, 2)), 0)], 0);
    let mut select = |net: &Planned| {
        pool.select(&net.net.ledger, &net.planner, BatchRoom::of(9), |_, _| true).entries
    };
    assert_eq!(select(&net), []);
    net.report(&net.net.order(last.reference()), last.reference(), valid(400));
    assert_eq!(select(&net), [Entry::Block(signed(block(0, 2)))]);
}

#[test]
fn a_forged_waiting_block_names_its_sender_and_takes_no_place() {
    let Full { net, mut pool } = Full::new();
    let forged = Signed { message: block(0, 1), signature: HexBytes([1; 64]) };
    pool.add_waiting(1, vec![(forged.into(), 50 * SECOND)], 0);
    pool.add_waiting(2, vec![(signed(block(0, 2)), 0)], 0);
    let are_signed = |entries: &[Entry], _: &[_]| !entries.contains(&Entry::Block(forged.into()));
    let selection = pool.select(&net.net.ledger, &net.planner, BatchRoom::of(9), are_signed);
    assert_eq!(selection.entries, [Entry::Block(signed(block(0, 2)))]);
    assert_eq!(selection.forgers, [1]);
}

#[test]
fn a_leader_tells_of_crowding_once_a_block_has_waited_at_a_shut_door() {
    let is_crowded = |full: &mut Full, waited_us| {
        full.offer(0, 1, waited_us);
        full.pool
            .select(&full.net.net.ledger, &full.net.planner, BatchRoom::of(9), |_, _| true)
            .is_crowded
    };
    let mut shut = Full::all_but();
    assert_eq!([SECOND, 2 * SECOND].map(|us| is_crowded(&mut shut, us)), [false, true]);
    let mut open = Full { net: Planned::new(90, 1, 1), pool: Pool::default() };
    assert!(!is_crowded(&mut open, 50 * SECOND));
}

#[test]
fn its_word_raises_no_alarm_while_every_shard_has_a_sure_place() {
    let mut net = Net::new(30, 1, 2);
    let alarms = [0, 1].map(|slot| {
        net.log_one(Entry::Block(signed(block(0, slot))));
        net.ledger.note_crowding().map(|alarm| alarm.kind)
    });
    assert_eq!(alarms, [None, Some(AlarmKind::Overloaded)]);
}

/// Nothing signed tells this from a producer whose slots fall.
#[test]
#[should_panic(expected = "a lie about a wait put a block back")]
fn known_issue_k30_a_lie_about_a_wait_puts_no_block_back() {
    let mut full = Full::new();
    full.offer(0, 1, 10 * SECOND);
    full.offer(1, 2, 50 * SECOND);
    assert_eq!(full.next(), 1, "a lie about a wait put a block back");
}

#[test]
#[should_panic(expected = "a lie about waits gave a backlog's turns to new blocks")]
fn known_issue_k30_a_lie_about_waits_costs_a_backlog_no_turn() {
    let logged = logged_beside_a_liar(8);
    assert_eq!(logged.len(), 8, "a lie about waits gave a backlog's turns to new blocks");
}

#[test]
fn full_lanes_hold_back_no_old_backlog_that_they_can_soon_finish() {
    let logged = |blocks: u32, waited_s| {
        let mut net = Planned::new(4, 1, 2);
        let open = Vec::from_iter((0..6).map(|slot| Entry::Block(signed(block(0, slot)))));
        net.act(|net| net.log(&open));
        let mut full = Full { net, pool: Pool::default() };
        (6..6 + blocks).for_each(|slot| full.offer(0, slot, waited_s * SECOND));
        full.pool
            .select(&full.net.net.ledger, &full.net.planner, BatchRoom::of(500), |_, _| true)
            .entries
            .len()
    };
    assert_eq!([logged(20, 5), logged(20, 15), logged(100, 15)], [0, 20, 0]);
}

#[test]
fn batches_and_spare_places_follow_the_shards() {
    let room = |shards| {
        let rules = Rules { shards, ..rules(900, 3, 30) };
        (max_signatures(&rules), Net::cold(rules).ledger.free_spare_places())
    };
    assert_eq!([1, 40, 80, 341].map(room), [(3300, 56), (3300, 56), (4680, 112), (6000, 477)]);
}

#[test]
fn spare_places_follow_the_lanes_that_most_validators_have() {
    let spare = |(claimants, lanes)| {
        let mut net = Planned::new(90, 3, 12);
        net.log(Vec::from_iter((0..claimants).map(|id| net.net.lanes(id, lanes))));
        net.net.ledger.free_spare_places()
    };
    assert_eq!([(0, 1), (30, 64), (90, 10), (90, 64)].map(spare), [56, 56, 520, 2000]);
}

#[test]
fn a_refused_block_holds_its_place_for_less_time_where_most_have_many_lanes() {
    for (claimants, is_held) in [(0, true), (30, true), (90, false)] {
        let mut net = Planned::new(90, 3, 12);
        net.log(Vec::from_iter((0..claimants).map(|id| net.net.lanes(id, 50))));
        let block = net.act(Net::submit);
        net.log((0..90).map(|by| pass(by, block)));
        net.wait(1);
        assert_eq!(net.net.ledger.used_places(block.shard) == 1, is_held);
    }
}

#[test]
fn a_busy_shard_is_called_overloaded_only_once_the_spare_places_are_gone() {
    let mut net = Planned::new(90, 3, 12);
    for slot in 0..OWN_PLACES + SPARE_PLACES {
        assert_eq!(net.net.ledger.alarms(), []);
        net.log([Entry::Block(signed(block(0, slot as u32)))]);
    }
    assert_eq!(net.net.ledger.alarms()[0].kind, AlarmKind::Overloaded);
}

#[test]
fn a_busy_shard_of_long_blocks_is_not_called_overloaded_for_the_time_that_they_take() {
    for (back_limit_us, open, is_behind) in
        [(SECOND, 8, true), (2 * SECOND, 15, false), (2 * SECOND, 16, true)]
    {
        let mut net = Planned::under(Rules { back_limit_us, ..rules(90, 3, 12) });
        net.log((0..open).map(|slot| Entry::Block(signed(block(0, slot)))));
        net.log((0..64).map(|slot| Entry::Block(signed(block(1, slot)))));
        assert_eq!(net.net.ledger.full_shard() == Some(0), is_behind);
    }
}

/// Tiny blocks on roomy lanes, where a height takes `empty_us` and 200 µs for each answer. Gives the blocks
/// accepted in a second, the longest height and the most blocks open, over the last half of a minute.
fn carried(offered_a_second: u64, empty_us: u64) -> (u64, u64, usize) {
    let mut net = Planned::under(Rules { shards: 120, ..rules(50, 3, 30) });
    net.log(Vec::from_iter((0..50).map(|id| net.net.lanes(id, 8))));
    let (start_us, mut pool, mut made) = (net.net.ledger.now_us(), Pool::default(), 0);
    let (mut accepted, mut took_us, mut longest_us, mut most_open) = (0, 0, 0, 0);
    while let now_us @ ..60_000_000 = net.net.ledger.now_us() - start_us {
        let Planned { net, planner } = &mut net;
        while made < offered_a_second * now_us / SECOND {
            let new = signed(block((made % 120) as u16, (made / 120) as u32));
            pool.add_waiting((made % 50) as u16, vec![(new, 0)], net.ledger.now_us());
            made += 1;
        }
        let answers = Vec::from_iter((0..50).flat_map(|id| {
            let duties = planner.agenda(&net.ledger, id).duties.into_iter();
            duties.map(move |duty| read(id, duty.reference, valid(8)))
        }));
        let blocks = pool.select(&net.ledger, planner, BatchRoom::default(), |_, _| true).entries;
        let step_us = empty_us + 200 * answers.len() as u64;
        let effects = net.after(step_us, &[answers, blocks].concat());
        planner.follow(&net.ledger, &effects);
        if now_us >= 30 * SECOND {
            (accepted, took_us) = (accepted + effects.accepted.len() as u64, took_us + step_us);
            longest_us = longest_us.max(step_us);
            most_open = most_open.max(net.ledger.open_blocks().count());
        }
    }
    (accepted * SECOND / took_us, longest_us, most_open)
}

#[test]
fn an_overload_makes_heights_neither_too_slow_nor_fuller_the_longer_its_backlog() {
    let [twice, fourfold] = [300, 600].map(|offered| carried(offered, 100_000));
    for (a_second, longest_us, most_open) in [twice, fourfold] {
        assert!(a_second >= 140 && longest_us <= 1_500_000, "{twice:?} {fourfold:?}");
        assert!(most_open <= 300, "{twice:?} {fourfold:?}");
    }
}

#[test]
fn heights_that_are_slow_whatever_they_hold_do_not_shut_the_door() {
    for (empty_us, offered) in [(700_000, 60), (1_200_000, 60), (2_000_000, 30), (4_500_000, 15)] {
        let (a_second, ..) = carried(offered, empty_us);
        assert!(a_second + 1 >= offered, "{a_second} of {offered} on heights of {empty_us}");
    }
}

/// Four validators, and 1,024 shards that each have two blocks waiting.
struct Crowd {
    net: Planned,
    open: Vec<BlockRef>,
}

impl Crowd {
    fn new() -> Self {
        Self { net: Planned::under(Rules { shards: 1024, ..rules(4, 1, 2) }), open: Vec::new() }
    }

    /// One height, whose leader holds every shard's next blocks.
    fn log_next(&mut self) -> Vec<BlockRef> {
        let (mut pool, Planned { net, planner }) = (Pool::default(), &self.net);
        let now_us = net.ledger.now_us();
        for peer in 0..2 {
            let slot = (now_us / 1000) as u32 + u32::from(peer);
            let blocks = (0..1024).map(|shard| (signed(block(shard, slot)), SECOND));
            pool.add_waiting(peer, blocks.collect(), now_us);
        }
        let entries = pool.select(&net.ledger, planner, BatchRoom::of(6000), |_, _| true).entries;
        let logged = Vec::from_iter(entries.iter().filter_map(|it| Some(it.block()?.reference())));
        self.net.log(entries);
        self.open.extend(&logged);
        logged
    }

    fn accept_all(&mut self, time_ms: u64) {
        let votes = |block| (0..4).map(move |id| read(id, block, valid(time_ms)));
        self.net.log(self.open.drain(..).flat_map(votes));
    }
}

/// Each block may take three of the four lanes a second, and those fall silent.
#[test]
fn however_many_shards_wait_the_log_holds_only_work_that_the_lanes_can_do_before_it_lapses() {
    for (usual_ms, most) in [(800, 105), (1, 320)] {
        let mut crowd = Crowd::new();
        for _ in 0..10 {
            crowd.log_next();
            crowd.accept_all(usual_ms);
        }
        (0..80).for_each(|_| drop(crowd.log_next()));
        assert!((80..=most).contains(&crowd.open.len()), "{} are open", crowd.open.len());
    }
}

#[test]
fn shards_that_are_too_many_for_a_place_each_get_theirs_in_turn() {
    let (mut crowd, mut served) = (Crowd::new(), BTreeSet::new());
    for _ in 0..13 {
        served.extend(crowd.log_next().iter().map(|block| block.shard));
        crowd.accept_all(800);
        crowd.net.wait(10);
    }
    assert_eq!(served.len(), 1024);
}
