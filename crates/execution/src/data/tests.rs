//! The stock against slow stores in log time, with the real ledger and planner.

mod absences;
mod blocking;
#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../ledger/tests/ledger/harness.rs"]
mod harness;

use super::{
    stock::{Action, Stock},
    timer::Timer,
};
use harness::{Net, read, signed, unable, valid};
use lattice_planner::{Planner, Pool};
use lattice_protocol::{Block, BlockRef, Decision, Digest, Entry, ValidatorId};
use std::{collections::BTreeSet, ops::Range, time::Duration};

/// With the seconds that one request takes by itself.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Store {
    Distant(u64),
    InTurn(u64),
    SharingALine(u64),
    /// It serves the first four slots, and hangs on the rest.
    FallingSilent(u64),
    Hanging,
    /// It hangs on shard 0, and is distant for the others.
    LackingAShard(u64),
    /// The same, but only on that shard's first eight slots.
    LackingEightBlocks(u64),
    /// It hangs on shard 0, and serves the others in turn. Only shard 0's waits count.
    InTurnButForAShard(u64),
    /// It serves in turn, but shard 0's requests take `lag_s` longer to reach it.
    InTurnAfterALookup {
        each_s: u64,
        lag_s: u64,
    },
    /// It serves in turn, a second each, and hangs on the third block of shard 0.
    JammedByOne,
    /// It is distant, but serves nothing while it hangs on that block.
    DistantUntilJammed(u64),
    /// Like [`Self::SharingALine`], but that is the most, and blocks have all sizes.
    SharingUnevenly(u64),
    /// Like [`Self::SharingALine`], but shard 0's blocks need 2.25 times as long.
    SharingWithALargerShard(u64),
    /// With the requests that it serves in a second, side by side or in turn.
    NarrowLine(u64),
    FewThreads(usize),
}

/// A store, and the seconds after which its client ends each try by itself.
#[derive(Clone, Copy)]
struct Source {
    store: Store,
    limit_s: u64,
}

impl From<Store> for Source {
    fn from(store: Store) -> Self {
        Self { store, limit_s: u64::MAX }
    }
}

/// The units of a block that any store serves at once.
const CACHED: u64 = 1;

struct Request {
    block: BlockRef,
    began_s: u64,
    served: f64,
}

impl Store {
    fn hangs_on(self, block: BlockRef) -> bool {
        matches!((self, block.slot), (Self::Hanging, _) | (Self::FallingSilent(_), 4..))
            || matches!(
                (self, block.shard),
                (Self::LackingAShard(_) | Self::InTurnButForAShard(_), 0)
            )
            || matches!(
                (self, block.shard, block.slot),
                (Self::JammedByOne | Self::DistantUntilJammed(_), 0, 2)
                    | (Self::LackingEightBlocks(_), 0, ..8)
            )
    }

    fn size_of(self, block: BlockRef) -> f64 {
        match self {
            Self::SharingUnevenly(_) => (f64::from(block.digest.0[0]) + 1.0) / 256.0,
            Self::SharingWithALargerShard(_) if block.shard == 0 => 2.25,
            _ => 1.0,
        }
    }

    fn serve_for_a_second(self, requests: &mut [Request]) {
        if let Self::InTurnAfterALookup { lag_s, .. } = self {
            requests.sort_by_key(|it| it.began_s + if it.block.shard == 0 { lag_s } else { 0 });
        }
        let count = requests.len() as u64;
        let (at_once, each_s) = match self {
            Self::Distant(each_s)
            | Self::FallingSilent(each_s)
            | Self::LackingAShard(each_s)
            | Self::LackingEightBlocks(each_s) => (usize::MAX, each_s as f64),
            Self::InTurn(each_s)
            | Self::InTurnButForAShard(each_s)
            | Self::InTurnAfterALookup { each_s, .. } => (1, each_s as f64),
            Self::SharingALine(each_s)
            | Self::SharingUnevenly(each_s)
            | Self::SharingWithALargerShard(each_s) => (usize::MAX, (each_s * count) as f64),
            Self::Hanging => (0, 0.0),
            Self::JammedByOne => {
                (requests.iter().take(1).filter(|it| !self.hangs_on(it.block)).count(), 1.0)
            }
            Self::DistantUntilJammed(each_s) => {
                let is_jammed = requests.iter().any(|it| self.hangs_on(it.block));
                (if is_jammed { 0 } else { usize::MAX }, each_s as f64)
            }
            Self::NarrowLine(rate) => (usize::MAX, count as f64 / rate as f64),
            Self::FewThreads(threads) => (threads, 1.0),
        };
        let served = requests.iter_mut().filter(|it| !self.hangs_on(it.block)).take(at_once);
        served.for_each(|it| it.served += 1.000_001 / each_s / self.size_of(it.block));
    }
}

fn block(shard: u16, slot: u32) -> Block {
    let salt = Digest::of(&[&shard.to_be_bytes(), &slot.to_be_bytes()]);
    Block { shard, slot, units: 1000, salt, result: salt }
}

#[derive(Default)]
struct Ending {
    longest_wait_s: u64,
    /// The good blocks on which any validator has passed.
    passed_on: BTreeSet<BlockRef>,
    /// With no pass. On any store but [`Store::LackingEightBlocks`], that fails the story at once.
    has_given_up_a_good_block: bool,
}

impl Ending {
    #[track_caller]
    fn longest_wait_if_right_s(self, store: Store) -> u64 {
        assert!(!self.has_given_up_a_good_block, "a good block is given up: {store:?}");
        assert_eq!(self.passed_on.len(), 0, "a good block is passed on: {store:?}");
        self.longest_wait_s
    }
}

/// The longest wait for a verdict among four validators, of the `blocks` that come in each second.
/// None may pass on any, unless the store hangs.
fn longest_wait_s(
    source: impl Into<Source>,
    seconds: u64,
    blocks: impl Fn(u64) -> Vec<Block>,
) -> u64 {
    let source = source.into();
    play(Net::new(4, 1, 3), 0..4, source, seconds, blocks).longest_wait_if_right_s(source.store)
}

fn play(
    net: Net,
    living: Range<ValidatorId>,
    source: Source,
    seconds: u64,
    blocks: impl Fn(u64) -> Vec<Block>,
) -> Ending {
    play_with_a_pause(net, living, source, seconds, 0..0, blocks)
}

/// During `pause_s`, all nodes and the log stand still, and only the store goes on.
fn play_with_a_pause(
    mut net: Net,
    living: Range<ValidatorId>,
    Source { store, limit_s }: Source,
    seconds: u64,
    pause_s: Range<u64>,
    blocks: impl Fn(u64) -> Vec<Block>,
) -> Ending {
    let mut planner = Planner::default();
    let mut entries = Vec::new();
    let mut validators = Vec::from_iter(living.map(|id| (id, Stock::new(id), Vec::new())));
    let (mut open, mut longest_s, mut passed_on) = (Vec::new(), 0, BTreeSet::new());
    let mut has_given_up_a_good_block = false;
    for now_s in 0..2000 {
        open.extend(blocks(now_s).into_iter().filter(|_| now_s < seconds).map(|it| (it, now_s)));
        if pause_s.contains(&now_s) {
            validators.iter_mut().for_each(|(_, _, requests)| store.serve_for_a_second(requests));
            continue;
        }
        let waited =
            open.iter().map(|&(block, since_s)| (signed(block), (now_s - since_s) * 1_000_000));
        let mut pool = Pool::default();
        let unlogged = waited
            .filter(|(it, _)| net.ledger.open_block(it.message.shard, it.message.slot).is_none());
        pool.add_waiting(0, unlogged.collect(), net.ledger.now_us());
        entries.extend(pool.select(&net.ledger, &planner, 1000, |_| true).entries);
        let effects = net.after(1_000_000, &std::mem::take(&mut entries));
        planner.follow(&net.ledger, &effects);
        for verdict in &effects.verdicts {
            let is_accepted = verdict.decision == Decision::Accept;
            let is_lacking =
                store.hangs_on(verdict.block()) || passed_on.contains(&verdict.block());
            if !is_accepted && !is_lacking {
                assert!(matches!(store, Store::LackingEightBlocks(_)), "{store:?}: {verdict:?}");
                has_given_up_a_good_block = true;
            }
            let is_it = |it: &mut (Block, u64)| it.0.reference() == verdict.block();
            let wait_s = now_s - open.extract_if(.., is_it).next().unwrap().1;
            let is_backlog = is_accepted && matches!(store, Store::InTurnButForAShard(_));
            longest_s = longest_s.max(if is_backlog { 0 } else { wait_s });
        }
        if open.is_empty() && now_s >= seconds {
            return Ending { longest_wait_s: longest_s, passed_on, has_given_up_a_good_block };
        }
        for (id, stock, requests) in &mut validators {
            stock.follow(&net.ledger, planner.agenda(&net.ledger, *id));
            store.serve_for_a_second(requests);
            for ended in requests.extract_if(.., |it| it.served >= 1.0) {
                stock.note_fetch(ended.block, Ok(()), (now_s - ended.began_s) * 1_000_000);
            }
            requests.retain(|it| {
                let age_s = now_s - it.began_s;
                let is_late = age_s >= limit_s || (age_s >= 30 && stock.times_out(it.block));
                is_late.then(|| stock.note_fetch(it.block, Err("late".into()), 0)).is_none()
            });
            for action in stock.actions() {
                match action {
                    Action::Fetch { block, .. } => requests.push(Request {
                        block: block.reference(),
                        began_s: now_s,
                        served: f64::from(block.units == CACHED),
                    }),
                    Action::Cancel(block) => {
                        requests.retain(|request| request.block != block);
                        stock.note_fetch(block, Err("cancelled".into()), 0);
                    }
                    Action::Pass(block) => {
                        passed_on.extend((!store.hangs_on(block)).then_some(block));
                        entries.push(unable(*id, block));
                    }
                    Action::Release(_) => stock.note_release(),
                }
            }
            let ready = stock.ready_agenda().duties.into_iter();
            entries.extend(ready.map(|duty| read(*id, duty.reference, valid(20))));
        }
    }
    panic!("{} blocks are still open: {store:?}", open.len());
}

fn after_a_burst_s(source: impl Into<Source>, count: u32) -> u64 {
    longest_wait_s(source, 1, |_| Vec::from_iter((0..count).map(|slot| block(0, slot))))
}

#[test]
fn a_burst_on_a_slow_store_is_fetched_whole_and_in_time() {
    for store in (1..=27).map(Store::Distant) {
        for count in [5, 12] {
            let wait_s = after_a_burst_s(store, count);
            assert!(wait_s < 60, "{count} blocks on {store:?}: {wait_s} s");
        }
    }
}

#[test]
#[should_panic(expected = "leaves the log no time")]
fn known_issue_every_burst_on_any_store_leaves_five_seconds_for_the_log() {
    let stores = (1..=29).map(Store::Distant).chain([Store::Hanging]);
    let wait_s =
        stores.flat_map(|it| [5, 12, 24].map(|count| after_a_burst_s(it, count))).max().unwrap();
    assert!(wait_s < 75, "it has grown worse: {wait_s} s");
    assert!(wait_s < 55, "{wait_s} s leaves the log no time");
}

/// The door lets them in a few at a time, and they then wait for places.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_so_is_a_burst_of_over_two_minutes_blocks() {
    let wait_s = (1..=29).map(|it| after_a_burst_s(Store::Distant(it), 24)).max().unwrap();
    assert!(wait_s < 75, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "a block is late: {wait_s} s");
}

#[test]
fn a_store_whose_requests_slow_each_other_delays_a_burst_and_loses_none_of_it() {
    for (each_s, count) in (1..=5).flat_map(|each_s| [8, 20, 40].map(|count| (each_s, count))) {
        for store in [Store::InTurn(each_s), Store::SharingALine(each_s)] {
            let wait_s = after_a_burst_s(store, count);
            assert!(wait_s <= 2 * u64::from(count) * each_s, "{count} on {store:?}: {wait_s} s");
        }
    }
}

#[test]
fn nor_does_one_that_needs_over_20_s_for_its_first_four() {
    for (each_s, count) in (6..=7).flat_map(|each_s| [4, 5, 12, 20, 30].map(|it| (each_s, it))) {
        for store in [Store::InTurn(each_s), Store::SharingALine(each_s)] {
            let wait_s = after_a_burst_s(store, count);
            assert!(wait_s <= 2 * u64::from(count) * each_s, "{count} on {store:?}: {wait_s} s");
        }
    }
}

#[test]
fn nor_does_one_that_needs_over_8_s_for_a_single_request() {
    (8..=15).for_each(|each_s| _ = after_a_burst_s(Store::SharingALine(each_s), 20));
    (8..=29).for_each(|each_s| _ = after_a_burst_s(Store::InTurn(each_s), 8));
}

#[test]
fn nor_do_blocks_of_all_sizes() {
    (1..=6).for_each(|most_s| _ = after_a_burst_s(Store::SharingUnevenly(most_s), 40));
}

#[test]
fn nor_does_a_source_with_a_time_limit_of_its_own() {
    for (each_s, limit_s) in (1..=7).flat_map(|each_s| [(each_s, 10), (2 * each_s, 30)]) {
        after_a_burst_s(Source { store: Store::SharingALine(each_s), limit_s }, 20);
    }
}

#[test]
fn the_ledger_waits_for_a_backlog_that_takes_over_five_minutes() {
    assert!((301..=800).contains(&after_a_burst_s(Store::InTurn(20), 40)));
}

#[test]
fn a_store_that_falls_silent_within_a_burst_makes_no_verdict_late() {
    for store in (1..=13).map(Store::FallingSilent) {
        let wait_s = after_a_burst_s(store, 12);
        assert!(wait_s < 60, "{store:?}: {wait_s} s");
    }
}

/// For as long, it looks like one whose requests share a line.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_a_store_that_falls_silent_after_slow_answers_makes_no_verdict_late() {
    let wait_s = (14..=26).map(|it| after_a_burst_s(Store::FallingSilent(it), 12)).max().unwrap();
    assert!(wait_s < 90, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "a block is late: {wait_s} s");
}

fn among_a_hundred_s(store: Store, checkers: u16, dead: ValidatorId) -> u64 {
    let burst = |_| Vec::from_iter((0..12).map(|slot| block(0, slot)));
    play(Net::new(100, 3, checkers), dead..100, store.into(), 1, burst)
        .longest_wait_if_right_s(store)
}

/// A rejection takes more passes than its first validators can give.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_those_who_are_asked_after_others_have_passed_keep_the_minute() {
    let waits_s = [Store::Hanging, Store::FallingSilent(3), Store::FallingSilent(20)]
        .map(|store| among_a_hundred_s(store, 7, 0));
    assert!(waits_s.iter().all(|&wait_s| wait_s < 100), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&wait_s| wait_s < 60), "a block is late: {waits_s:?}");
}

/// Stand-ins for the dead are asked after 20 s or more, and then need the store's time too.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_a_burst_on_a_store_that_hangs_keeps_its_minute_with_a_third_down() {
    let waits_s = [Store::Distant(29), Store::Hanging].map(|it| among_a_hundred_s(it, 30, 33));
    assert!(waits_s.iter().all(|&wait_s| wait_s < 100), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&wait_s| wait_s < 60), "a block is late: {waits_s:?}");
}

fn among_forty_shards_s(source: impl Into<Source>) -> u64 {
    let due = |now_s| (0..40).filter(move |&shard| u64::from(shard) % 6 == now_s % 6);
    longest_wait_s(source, 180, |now_s| {
        // The planner first learns how short the blocks are.
        let units = if now_s < 12 { CACHED } else { 1000 };
        Vec::from_iter(due(now_s).map(|shard| Block { units, ..block(shard, now_s as u32 / 6) }))
    })
}

#[test]
fn forty_shards_keep_their_pace_on_a_slow_store() {
    for store in [13, 18, 22].map(Store::Distant) {
        let wait_s = among_forty_shards_s(store);
        assert!(wait_s < 55, "{store:?}: {wait_s} s");
    }
}

/// The planner must not take their waits for long runs, and shut the door on idle lanes.
#[test]
fn so_they_do_on_one_that_hangs_or_nearly_does() {
    let waits_s = [Store::Distant(28), Store::Hanging]
        .map(|store| among_forty_shards_s(store).max(after_a_burst_s(store, 12)));
    assert!(waits_s.iter().all(|&wait_s| wait_s < 60), "a block is late: {waits_s:?}");
}

/// Until its blocks have had their share, it looks like a busy line.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_so_they_do_on_a_very_slow_one_that_falls_silent() {
    let wait_s = among_forty_shards_s(Store::FallingSilent(25));
    assert!(wait_s <= 98, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "a block is late: {wait_s} s");
}

#[test]
#[should_panic(expected = "a rejection is late")]
fn known_issue_so_they_do_if_its_source_ends_each_try_after_30_s() {
    let waits_s = [20, 25]
        .map(|it| among_forty_shards_s(Source { store: Store::FallingSilent(it), limit_s: 30 }));
    assert!(waits_s.iter().all(|&it| it < 300), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&it| it < 60), "a rejection is late: {waits_s:?}");
}

#[test]
fn forty_shards_that_overload_one_store_lose_no_block() {
    for (store, most_s) in
        [(Store::NarrowLine(5), 80), (Store::FewThreads(4), 80), (Store::FewThreads(3), 170)]
    {
        let wait_s = among_forty_shards_s(store);
        assert!(wait_s > 60, "{store:?} is not overloaded");
        assert!(wait_s < most_s, "{store:?}: {wait_s} s");
    }
}

#[test]
fn nor_do_they_if_their_backlog_takes_over_five_minutes() {
    for (store, most_s) in [(Store::FewThreads(2), 360), (Store::NarrowLine(2), 540)] {
        let wait_s = among_forty_shards_s(store);
        assert!(wait_s < most_s, "{store:?}: {wait_s} s");
    }
}

/// A line that is overloaded sevenfold from the start answers nothing for over 30 s, like one that is cut.
#[test]
#[should_panic(expected = "a good block is passed on")]
fn known_issue_a_line_that_is_swamped_before_its_first_answer_loses_no_block() {
    among_forty_shards_s(Store::NarrowLine(1));
}

#[test]
#[should_panic(expected = "the store fills")]
fn known_issue_a_slow_release_does_not_hold_up_the_next() {
    let (mut net, mut stock) = (Net::new(4, 1, 3), Stock::new(0));
    stock.note_held(Vec::from_iter((0..40).map(|shard| block(shard, 0).salt)));
    for _ in 0..2 {
        net.wait(10);
        stock.follow(&net.ledger, <_>::default());
    }
    let count = stock.actions().len();
    assert!(count >= 1, "it has grown worse: nothing is released");
    assert!(count >= 16, "the store fills: {count} at once");
}

#[test]
fn other_shards_successes_do_not_make_a_hanging_one_late() {
    for store in [1, 9, 22].map(Store::LackingAShard) {
        let wait_s = among_forty_shards_s(store);
        assert!(wait_s < 60, "{store:?}: {wait_s} s");
    }
}

#[test]
fn a_quick_shard_does_not_show_that_another_stands_in_no_queue() {
    for (each_s, count) in [(4, 22), (8, 12), (13, 7)] {
        let wait_s = longest_wait_s(Store::InTurn(each_s), 100, |now_s| match (now_s, now_s % 6) {
            (0, _) => Vec::from_iter((0..count).map(|slot| block(0, slot))),
            (_, 0) => vec![Block { units: CACHED, ..block(1, now_s as u32) }],
            _ => Vec::new(),
        });
        assert!(wait_s <= u64::from(count) * each_s, "{count} of {each_s} s: {wait_s} s");
    }
}

/// The paces of shard 0 at which a good block of it is passed on, beside a quick shard.
fn wrong_paces_s(each_s: u64) -> Vec<u64> {
    Vec::from_iter((3..=5).filter(|&apart_s| {
        let blocks = |now_s: u64| {
            let slow = now_s.is_multiple_of(apart_s).then(|| block(0, (now_s / apart_s) as u32));
            let quick = Block { units: CACHED, ..block(1, now_s as u32 / 6) };
            slow.into_iter().chain(now_s.is_multiple_of(6).then_some(quick)).collect()
        };
        let source = Store::SharingALine(each_s).into();
        !play(Net::new(4, 1, 3), 0..4, source, 120, blocks).passed_on.is_empty()
    }))
}

#[test]
fn nor_that_another_has_had_its_share_of_a_busy_line() {
    for each_s in 5..=9 {
        assert_eq!(wrong_paces_s(each_s), [0_u64; 0], "at {each_s} s each");
    }
}

#[test]
#[should_panic(expected = "good blocks are passed on")]
fn known_issue_nor_of_a_line_that_needs_10_s_for_each() {
    let paces_s = wrong_paces_s(10);
    assert!(paces_s.len() <= 1, "it has grown worse: {paces_s:?}");
    assert!(paces_s.is_empty(), "good blocks are passed on: {paces_s:?}");
}

/// Shard 1 sends `count` blocks, and shard 0 one `after_s` later.
fn behind_a_backlog(store: Store, count: u32, after_s: u64) -> Ending {
    play(Net::new(4, 1, 3), 0..4, store.into(), after_s + 1, |now_s| {
        let burst = (0..count).filter(|_| now_s == 0).map(|slot| block(1, slot));
        burst.chain((now_s == after_s).then(|| block(0, 0))).collect()
    })
}

fn behind_a_backlog_s(store: Store, after_s: u64) -> u64 {
    behind_a_backlog(store, 8, after_s).longest_wait_if_right_s(store)
}

#[test]
fn a_good_block_behind_another_shards_backlog_gets_its_turn() {
    for (each_s, after_s) in (1..=28).step_by(3).flat_map(|it| (0..40).map(move |s| (it, s))) {
        let wait_s = behind_a_backlog_s(Store::InTurn(each_s), after_s);
        assert!(wait_s <= 9 * each_s, "{each_s} s each, after {after_s} s: {wait_s} s");
    }
}

/// Fetches that waited for a place can begin after it, and still reach the store before it.
#[test]
fn so_it_does_if_its_request_is_slow_to_reach_the_store() {
    for (each_s, after_s) in (10..=28).step_by(2).flat_map(|it| (0..40).map(move |s| (it, s))) {
        behind_a_backlog_s(Store::InTurnAfterALookup { each_s, lag_s: 2 }, after_s);
    }
}

/// Until the backlog has been served, the node sees the same as in the tests above.
#[test]
#[should_panic(expected = "a rejection is late")]
fn known_issue_another_shards_backlog_delays_no_rejection() {
    let waits_s = (0..30).map(|it| behind_a_backlog_s(Store::InTurnButForAShard(25), it));
    let wait_s = waits_s.max().unwrap();
    assert!(wait_s < 180, "it has grown worse: {wait_s} s");
    assert!(wait_s < 60, "a rejection is late: {wait_s} s");
}

/// A later request that is served first looks like proof that the shards share no queue.
#[test]
#[should_panic(expected = "good blocks are passed on")]
fn known_issue_a_request_that_a_later_one_overtakes_gets_its_turn() {
    let stories = (1..=20).flat_map(|each_s| (0..40).map(move |after_s| (each_s, after_s)));
    let wrong = stories.filter(|&(each_s, after_s)| {
        let store = Store::InTurnAfterALookup { each_s, lag_s: 2 };
        !behind_a_backlog(store, 5, after_s).passed_on.is_empty()
    });
    let count = wrong.count();
    assert!(count <= 30, "it has grown worse: {count}");
    assert!(count == 0, "good blocks are passed on in {count} stories");
}

/// The stories, of 40, in which a larger block is passed on beside another shard's backlog.
fn wrong_beside_smaller_blocks(each_s: u64) -> usize {
    let store = Store::SharingWithALargerShard(each_s);
    (0..40).filter(|&after_s| !behind_a_backlog(store, 8, after_s).passed_on.is_empty()).count()
}

#[test]
fn a_block_that_smaller_ones_overtake_on_a_shared_line_gets_its_share() {
    assert_eq!([1, 2, 3].map(wrong_beside_smaller_blocks), [0; 3]);
}

#[test]
#[should_panic(expected = "good blocks are passed on")]
fn known_issue_so_does_a_larger_block_on_a_slower_line() {
    let counts = [4, 5, 6, 8].map(wrong_beside_smaller_blocks);
    assert!(counts[0] <= 9 && counts.iter().sum::<usize>() <= 54, "it has grown worse: {counts:?}");
    assert!(counts == [0; 4], "good blocks are passed on in {counts:?} stories");
}

/// Shard 1 sends a block every 6 s, and shard 0 one that is missing.
fn beside_a_stream_s(store: Store) -> u64 {
    let waits_s = (20..32).map(|at_s| {
        longest_wait_s(store, 150, |now_s| {
            let other = now_s.is_multiple_of(6).then(|| block(1, now_s as u32 / 6));
            other.into_iter().chain((now_s == at_s).then(|| block(0, 0))).collect()
        })
    });
    waits_s.max().unwrap()
}

#[test]
fn a_missing_block_keeps_its_minute_beside_another_shards_stream() {
    let distant = [1, 8, 22].map(Store::LackingAShard);
    for store in distant.into_iter().chain([1, 5, 8].map(Store::InTurnButForAShard)) {
        let wait_s = beside_a_stream_s(store);
        assert!(wait_s < 60, "{store:?}: {wait_s} s");
    }
}

#[test]
#[should_panic(expected = "a rejection is late")]
fn known_issue_so_it_does_if_that_stream_overloads_its_store() {
    let waits_s = [12, 16, 22].map(|it| beside_a_stream_s(Store::InTurnButForAShard(it)));
    assert!(waits_s.iter().all(|&it| it < 120), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&it| it < 60), "a rejection is late: {waits_s:?}");
}

/// Shards 1 and 2 each send a block every 6 s.
fn of_two_streams(now_s: u64) -> Option<Block> {
    now_s.is_multiple_of(3).then(|| block(1 + (now_s / 3 % 2) as u16, now_s as u32 / 6))
}

/// They go on for ten minutes, and shard 0 sends one that is missing.
fn timing_out_beside_streams_s(each_s: u64, limit_s: u64, at_s: u64) -> u64 {
    longest_wait_s(Source { store: Store::LackingAShard(each_s), limit_s }, 600, |now_s| {
        of_two_streams(now_s).into_iter().chain((now_s == at_s).then(|| block(0, 0))).collect()
    })
}

/// If each failed try seemed cut short by the others, only the ledger would end that, after five minutes (B7).
#[test]
fn a_missing_block_whose_tries_time_out_keeps_its_minute_beside_streams() {
    let waits_s = [(4, 6), (6, 8), (8, 10), (10, 12), (10, 15)].map(|(each_s, limit_s)| {
        (17..20).map(|at_s| timing_out_beside_streams_s(each_s, limit_s, at_s)).max().unwrap()
    });
    assert!(waits_s.iter().all(|&it| it < 60), "a rejection is late: {waits_s:?}");
}

/// Missing blocks that kept their shard's only place would have a good one given up with them.
#[test]
fn good_blocks_behind_such_missing_ones_are_accepted() {
    let sources = [(6, 8), (8, 10), (10, 12), (10, 15)]
        .map(|(each_s, limit_s)| Source { store: Store::LackingEightBlocks(each_s), limit_s });
    let stories = sources.into_iter().flat_map(|it| (10..22).map(move |at_s| (it, at_s)));
    let wrong = stories.filter(|&(source, at_s)| {
        let blocks = |now_s| {
            let burst = (0..18).filter(|_| now_s == at_s).map(|slot| block(0, slot));
            let burst =
                burst.map(|it| if it.slot < 8 { it } else { Block { units: CACHED, ..it } });
            burst.chain(of_two_streams(now_s)).collect()
        };
        let ending = play(Net::new(4, 1, 3), 0..4, source, 600, blocks);
        ending.has_given_up_a_good_block || !ending.passed_on.is_empty()
    });
    assert_eq!(wrong.count(), 0, "good blocks are given up");
}

/// Their failed tries can still seem cut short by the other fetches, again and again.
#[test]
#[should_panic(expected = "a block is late")]
fn known_issue_missing_blocks_that_time_out_keep_the_minute_among_their_shards_good_ones() {
    let source = Source { store: Store::LackingEightBlocks(10), limit_s: 12 };
    let waits_s = [4, 7].map(|first| {
        longest_wait_s(source, 600, |now_s| {
            let own = (first..18).filter(|&slot| now_s == 11 + 6 * u64::from(slot - first));
            let units = |slot| if slot < 8 { 1000 } else { CACHED };
            let own = own.map(|slot| Block { units: units(slot), ..block(0, slot) });
            of_two_streams(now_s).into_iter().chain(own).collect()
        })
    });
    assert!(waits_s.iter().all(|&it| it < 480), "it has grown worse: {waits_s:?}");
    assert!(waits_s.iter().all(|&it| it < 60), "a block is late: {waits_s:?}");
}

#[test]
fn tries_that_an_outage_may_have_broken_are_made_anew_while_the_log_stands_still() {
    let (mut net, mut planner, mut stock) = (Net::new(4, 1, 3), Planner::default(), Stock::new(0));
    let blocks = [0, 1, 2].map(|shard| block(shard, 0));
    let (mut entries, mut begun) = (blocks.map(|it| Entry::Block(signed(it))).to_vec(), 0);
    while begun < blocks.len() {
        let effects = net.after(500_000, &std::mem::take(&mut entries));
        planner.follow(&net.ledger, &effects);
        stock.follow(&net.ledger, planner.agenda(&net.ledger, 0));
        begun += stock.actions().len();
    }
    stock.note_fetch(blocks[0].reference(), Ok(()), 0);
    for block in &blocks[1..] {
        let mut timer = Timer::default();
        assert_eq!((1..999).find(|_| timer.look(&mut stock, block.reference())), Some(120));
    }
}

/// Whether data that no one needs goes within a minute, in each second of which the log moves by `step_us`.
fn is_released(me: ValidatorId, step_us: u64) -> bool {
    let (mut net, mut stock) = (Net::new(4, 1, 3), Stock::new(me));
    stock.note_held(vec![block(0, 0).salt]);
    (0..60).any(|_| {
        if step_us > 0 {
            net.after(step_us, &[]);
        }
        stock.skip_what_it_missed(Duration::from_secs(1), net.ledger.now_us());
        stock.follow(&net.ledger, <_>::default());
        matches!(stock.actions()[..], [Action::Release(_)])
    })
}

/// It follows the log no further than its handover.
#[test]
#[should_panic(expected = "the data stays")]
fn known_issue_a_leaver_releases_its_data() {
    assert!(is_released(0, 1_000_000), "a seated validator keeps it too");
    assert!(is_released(4, 0), "the data stays");
}

/// A pass ends the duty, and a change of keys drops the pass (G6), so the duty comes back.
#[test]
#[should_panic(expected = "a rejection is late")]
fn known_issue_a_pass_that_a_rotation_drops_is_made_again_at_once() {
    let (mut net, mut planner, mut stock) = (Net::new(4, 1, 3), Planner::default(), Stock::new(0));
    let (mut entries, mut passes_s) = (vec![Entry::Block(signed(block(0, 0)))], Vec::new());
    for now_s in 0..100 {
        let effects = net.after(1_000_000, &std::mem::take(&mut entries));
        planner.follow(&net.ledger, &effects);
        let is_logged = passes_s.last().is_some_and(|&at_s| now_s <= at_s + 3);
        let agenda = if is_logged { <_>::default() } else { planner.agenda(&net.ledger, 0) };
        stock.follow(&net.ledger, agenda);
        for action in stock.actions() {
            match action {
                Action::Cancel(block) => stock.note_fetch(block, Err("cancelled".into()), 0),
                Action::Pass(_) => passes_s.push(now_s),
                _ => {}
            }
        }
    }
    let again_s = passes_s[1] - passes_s[0];
    assert!(again_s < 30, "it has grown worse: {again_s} s");
    assert!(again_s < 10, "a rejection is late: {again_s} s");
}
