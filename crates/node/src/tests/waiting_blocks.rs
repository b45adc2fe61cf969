use super::{SECOND, block, ledger};
use crate::{
    Message,
    waiting_blocks::{Door, WaitingBlocks},
};
use lattice_ledger::{Admissibility, Chance, Ledger, Refusal};
use lattice_planner::{BatchRoom, Planner, Pool};
use lattice_protocol::{
    BlockRef, Digest, Entry, Finding, Hello, Manifest, Reading, Report, Rules, Signed, ValidatorId,
};
use tokio::time::Instant;

fn join(line: &mut WaitingBlocks, slot: u32, now: Instant) {
    let Entry::Block(block) = block(0, slot, 1) else { unreachable!() };
    line.join(block, &ledger(0, &[]), now);
}

fn door(leader: ValidatorId, ledger: &Ledger) -> Door<'_> {
    Door { leader, ledger, is_crowded: false, spare_bytes: usize::MAX }
}

/// Slots, and their waits in seconds.
fn told(
    line: &mut WaitingBlocks,
    leader: ValidatorId,
    ledger: &Ledger,
    now: Instant,
) -> Vec<(u32, u64)> {
    let due = line.due(door(leader, ledger), now).into_iter();
    due.map(|(block, waited_us)| (block.message.slot, waited_us / 1_000_000)).collect()
}

#[test]
fn a_block_keeps_its_place_while_its_shard_is_full_and_until_it_is_logged() {
    let (mut line, start) = (WaitingBlocks::default(), Instant::now());
    let full = ledger(1, &Vec::from_iter((100..164).map(|slot| block(0, slot, 1))));
    for (slot, at) in [(9, 0), (3, 4), (9, 6)] {
        join(&mut line, slot, start + at * SECOND);
    }
    line.review(&full);
    assert_eq!(told(&mut line, 1, &full, start + 30 * SECOND), [(9, 30), (3, 26)]);
    line.review(&ledger(2, &[block(0, 9, 1)]));
    assert_eq!(told(&mut line, 2, &full, start + 31 * SECOND), [(3, 27)]);
}

#[test]
fn each_leader_is_told_at_once_and_then_ever_less_often() {
    let (mut line, start, empty) = (WaitingBlocks::default(), Instant::now(), ledger(1, &[]));
    join(&mut line, 1, start);
    let is_told =
        |at: &u32| !told(&mut line, u16::from(*at > 9), &empty, start + *at * SECOND).is_empty();
    assert_eq!(Vec::from_iter((0..16).filter(is_told)), [0, 1, 2, 4, 8, 10, 15]);
}

#[test]
fn of_a_long_line_leaders_hear_the_oldest_and_those_that_are_asked_for() {
    let (mut line, start, empty) = (WaitingBlocks::default(), Instant::now(), ledger(1, &[]));
    (0..1000).for_each(|slot| join(&mut line, slot, start));
    [200, 900].into_iter().for_each(|slot| join(&mut line, slot, start + 9 * SECOND));
    let slots = told(&mut line, 1, &empty, start + 10 * SECOND).into_iter().map(|it| it.0);
    assert_eq!(Vec::from_iter(slots), Vec::from_iter((0..64).chain([200, 900])));
}

#[test]
fn the_lines_of_many_shards_are_told_in_messages_that_a_link_can_carry() {
    let rules = Rules { validators: 4, shards: 40, backers: 1, checkers: 1, ..Rules::default() };
    let (mut line, start, empty) = (WaitingBlocks::default(), Instant::now(), Ledger::new(&rules));
    let Entry::Block(Signed { message, signature }) = block(0, 0, 1) else { unreachable!() };
    for (shard, slot) in (0..40).flat_map(|shard| (0..256).map(move |slot| (shard, slot))) {
        line.join(
            Signed { message: Manifest { shard, slot, ..message }, signature },
            &empty,
            start,
        );
    }
    let due = line.due(door(1, &empty), start + 2 * SECOND);
    assert!((1 << 10..512 << 10).contains(&Message::Waiting(due).encode().len()));
}

/// Every validator's, for each of these.
fn approvals(blocks: &[BlockRef]) -> impl Iterator<Item = Entry> {
    let (time_us, ratio_ppm, probe_ns) = (1, 1_000_000, 1_000_000);
    let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm, probe_ns };
    let reports = blocks
        .iter()
        .flat_map(move |&block| (0..4).map(move |validator| Report { validator, block, reading }));
    reports.map(|message| Entry::Report(Signed { message, signature: <_>::default() }))
}

/// One node's line before an ever new leader. `backlog` blocks wait out a long outage, and then the
/// producer keeps the shard full with 2,000 more. Returns how many blocks are refused for good.
fn lost_after_an_outage(backlog: u32, slot_of: fn(u32) -> u32) -> usize {
    let Entry::Block(Signed { message, signature }) = block(0, 0, 1) else { unreachable!() };
    let made = |nth| Signed { message: Manifest { slot: slot_of(nth), ..message }, signature };
    let (mut line, mut ledger, start) = (WaitingBlocks::default(), ledger(0, &[]), Instant::now());
    let hello = |validator| Hello { validator, seen_us: 0, probe_ns: 1_000_000 };
    let mut entries =
        [0, 1, 2, 3].map(|id| Entry::Hello(Signed { message: hello(id), signature })).to_vec();
    let (mut planner, mut next, mut lost) = (Planner::default(), backlog, 0);
    let mut waiting = Vec::from_iter((0..backlog).map(|nth| (nth, made(nth))));
    waiting.iter().for_each(|&(_, block)| line.join(block, &ledger, start));
    for height in 1..2000 {
        let now = start + 300 * SECOND + height * SECOND / 2;
        let chance = Chance { beacon: Digest::default(), term: height.into(), starts_term: true };
        let effects = ledger.apply(u64::from(height) * 500_000, chance, &entries, &[]);
        planner.follow(&ledger, &effects);
        line.note_logged(&effects.logged);
        line.review(&ledger);
        waiting.retain(|&(_, block)| {
            let admissibility = ledger.admissibility(&Entry::Block(block));
            lost += usize::from(matches!(
                admissibility,
                Admissibility::Refused(Refusal::SlotTooOld(_))
            ));
            admissibility.may_count()
                && effects.logged.iter().all(|it| it.slot != block.message.slot)
        });
        if waiting.iter().all(|&(nth, _)| nth >= backlog) {
            return lost;
        }
        let is_flooding = |next| height > 8 && next < backlog + 2000;
        while is_flooding(next) && waiting.iter().filter(|&&(nth, _)| nth >= backlog).count() < 14 {
            waiting.push((next, made(next)));
            next += 1;
        }
        // The backlog's clients come back every 3 s, in no order.
        waiting.sort_by_key(|&(nth, _)| (nth + height).wrapping_mul(2_654_435_761));
        let mut pool = Pool::default();
        for &(_, block) in waiting.iter().filter(|it| it.0 >= backlog || (it.0 + height) % 6 == 0) {
            line.join(block, &ledger, now);
        }
        let door =
            Door { is_crowded: planner.is_crowded(&ledger), ..door(height as u16 % 4, &ledger) };
        pool.add_waiting(0, line.due(door, now), ledger.now_us());
        entries = pool.select(&ledger, &planner, BatchRoom::of(1000), |_, _| true).entries;
        entries.extend(approvals(&effects.logged));
    }
    panic!("the backlog was passed over for 1,000 s");
}

#[test]
fn no_block_of_an_overtaken_backlog_is_lost_whatever_the_gaps_between_its_slots() {
    let numberings: [fn(u32) -> u32; 4] =
        [|nth| nth, |nth| 2 * nth, |nth| 6000 * nth + nth * nth % 5000, |nth| 1_000_000 - 3 * nth];
    assert_eq!(numberings.map(|slot_of| lost_after_an_outage(250, slot_of)), [0; 4]);
}

#[test]
fn nor_of_one_that_is_far_longer_than_a_nodes_line() {
    assert_eq!(lost_after_an_outage(3000, |nth| 2 * nth), 0);
}

/// Leaders log whichever blocks are being asked about, `at_once` in each height of a second, and
/// first one of each gap that is at risk. Returns how many are refused for good.
fn lost_in_random_order(count: u32, stride: u32, at_once: usize) -> usize {
    let Entry::Block(Signed { signature, .. }) = block(0, 0, 1) else { unreachable!() };
    let mut offered = Vec::from_iter((0..count).map(|nth| nth * stride));
    offered.sort_by_cached_key(|slot| Digest::of(&[&slot.to_be_bytes()]));
    let hello = |validator| Hello { validator, seen_us: 0, probe_ns: 1_000_000 };
    let mut entries =
        [0, 1, 2, 3].map(|id| Entry::Hello(Signed { message: hello(id), signature })).to_vec();
    let (mut ledger, mut logged) = (ledger(0, &[]), 0);
    for height in (1..).take(4 * count as usize / at_once + 100) {
        let chance = Chance { beacon: Digest::default(), term: height, starts_term: true };
        let effects = ledger.apply(height * 1_000_000, chance, &entries, &[]);
        logged += effects.logged.len();
        offered.retain(|&slot| effects.logged.iter().all(|it| it.slot != slot));
        offered.sort_by_cached_key(|&slot| std::cmp::Reverse(ledger.slot_risk(0, slot)));
        let blocks = offered.iter().map(|&slot| block(0, slot, 1));
        entries = blocks.filter(|it| ledger.admissibility(it).may_count()).take(at_once).collect();
        if entries.is_empty() {
            break;
        }
        entries.extend(approvals(&effects.logged));
    }
    count as usize - logged
}

#[test]
fn no_order_in_which_a_backlog_is_logged_closes_a_slot_that_is_still_offered() {
    // The last takes over twenty minutes.
    for (count, stride, at_once) in [(14_000, 2, 60), (14_000, 1, 60), (5000, 6000, 4)] {
        assert_eq!(lost_in_random_order(count, stride, at_once), 0, "{count} by {stride}");
    }
}

/// A node takes blocks by the newest committee that it knows, and its ledger may be an era behind.
#[test]
fn a_block_of_a_shard_that_the_ledger_has_yet_to_add_is_not_told_of() {
    let (mut line, now, behind) = (WaitingBlocks::default(), Instant::now(), ledger(1, &[]));
    let Entry::Block(early) = block(behind.rules().shards, 1, 1) else { unreachable!() };
    line.join(early, &behind, now);
    assert_eq!(told(&mut line, 1, &behind, now + 30 * SECOND), []);
}

#[test]
fn a_block_whose_parent_never_comes_is_told_only_while_its_client_asks() {
    let Entry::Block(Signed { message, signature }) = block(0, 0, 1) else { unreachable!() };
    let linked = ledger(1, &[]).with_heads(&[(0, message.as_parent())].into());
    let child =
        |parent: Manifest, slot| Manifest { slot, parent: Some(parent.as_parent()), ..message };
    let (first, stray) = (child(message, 1), child(child(message, 8), 9));
    let (mut line, start) = (WaitingBlocks::default(), Instant::now());
    for message in [stray, first, child(first, 2)] {
        line.join(Signed { message, signature }, &linked, start);
    }
    assert_eq!(told(&mut line, 1, &linked, start + 2 * SECOND), [(1, 2), (2, 2), (9, 2)]);
    assert_eq!(told(&mut line, 2, &linked, start + 9 * SECOND), [(1, 9), (2, 9)]);
}

/// Of a node among 900 whose clients keep asking for 20 blocks of each shard.
fn crowded_line(now: Instant) -> (WaitingBlocks, Ledger) {
    let ledger = Ledger::new(&Rules { validators: 900, shards: 40, ..Rules::default() });
    let Entry::Block(Signed { message, signature }) = block(0, 0, 1) else { unreachable!() };
    let mut line = WaitingBlocks::default();
    for (at, shard, slot) in (0..2 * 800).map(|it| (it / 800, it % 800 / 20, it % 20)) {
        let message = Manifest { shard: shard as u16, slot, ..message };
        line.join(Signed { message, signature }, &ledger, now + at * 2 * SECOND);
    }
    (line, ledger)
}

#[test]
fn at_a_crowded_door_a_node_offers_more_only_as_the_log_takes_them() {
    let start = Instant::now();
    let ((mut line, ledger), now) = (crowded_line(start), start + 3 * SECOND);
    let mut offer = |leader, most_logged| {
        let told = line.due(Door { is_crowded: true, ..door(leader, &ledger) }, now);
        let logged = told.iter().take(most_logged).map(|it| it.0.message.reference());
        line.note_logged(&Vec::from_iter(logged));
        told.len()
    };
    assert_eq!([1, 2, 3, 4].map(|leader| offer(leader, 30)), [4, 12, 28, 60]);
    assert!((5..20).all(|leader| (64..100).contains(&offer(leader, 30))));
    assert_eq!((20..40).map(|leader| offer(leader, 0)).last(), Some(4));
}

#[test]
fn and_a_quiet_shards_block_does_not_wait_behind_those_of_busy_ones() {
    let (start, busy) = (Instant::now(), Vec::from_iter((100..104).map(|it| block(0, it, 1))));
    let (mut line, ledger) = (WaitingBlocks::default(), ledger(1, &busy));
    let crowded = |leader| Door { is_crowded: true, ..door(leader, &ledger) };
    let Entry::Block(quiet) = block(1, 0, 1) else { unreachable!() };
    (200..400).for_each(|slot| join(&mut line, slot, start));
    line.join(quiet, &ledger, start);
    assert_eq!(line.newcomers(crowded(1), start), [(quiet, 0)]);
    assert_eq!(line.due(crowded(2), start).first(), Some(&(quiet, 0)));
}

/// The heights in which a chain is logged whose blocks come to one node in no order, 80 in a second.
/// Each client is back once all others have had their turn.
fn heights_for_a_shuffled_chain(length: u32) -> u32 {
    let Entry::Block(Signed { message: head, signature }) = block(0, 0, 1) else { unreachable!() };
    let child = |last: &Manifest| {
        Some(Manifest { slot: last.slot + 1, parent: Some(last.as_parent()), ..head })
    };
    let chain = std::iter::successors(child(&head), child).take(length as usize);
    let mut chain = Vec::from_iter(chain.map(|message| Signed { message, signature }));
    chain.sort_by_cached_key(|it| it.message.reference().digest);
    let mut ledger = ledger(0, &[]).with_heads(&[(0, head.as_parent())].into());
    let hello = |validator| Hello { validator, seen_us: 0, probe_ns: 1_000_000 };
    let mut entries =
        [0, 1, 2, 3].map(|id| Entry::Hello(Signed { message: hello(id), signature })).to_vec();
    let (mut line, mut planner, start) =
        (WaitingBlocks::default(), Planner::default(), Instant::now());
    let mut requests = chain.iter().cycle();
    for height in 1..1000 {
        let now = start + height * SECOND / 2;
        let chance = Chance { beacon: Digest::default(), term: height.into(), starts_term: true };
        let effects = ledger.apply(u64::from(height) * 500_000, chance, &entries, &[]);
        if ledger.head(0).is_some_and(|head| head.slot == length) {
            return height;
        }
        planner.follow(&ledger, &effects);
        line.note_logged(&effects.logged);
        line.review(&ledger);
        for &block in requests.by_ref().take(40) {
            if ledger.admissibility(&Entry::Block(block)).may_count() {
                line.join(block, &ledger, now);
            }
        }
        let mut pool = Pool::default();
        pool.add_waiting(0, line.due(door(height as u16 % 4, &ledger), now), ledger.now_us());
        entries = pool.select(&ledger, &planner, BatchRoom::of(1000), |_, _| true).entries;
        entries.extend(approvals(&effects.logged));
    }
    panic!("the head is still {:?}", ledger.head(0));
}

#[test]
fn a_chains_backlog_is_logged_in_its_order_however_it_comes() {
    let heights = heights_for_a_shuffled_chain(1000);
    assert!(heights <= 120, "{heights}");
}

#[test]
fn a_thin_line_carries_only_the_oldest() {
    let (mut line, start, empty) = (WaitingBlocks::default(), Instant::now(), ledger(1, &[]));
    (0..100).for_each(|slot| join(&mut line, slot, start));
    let due = line.due(Door { spare_bytes: 3000, ..door(1, &empty) }, start + 2 * SECOND);
    assert!(due.iter().map(|it| it.0.message.slot).eq(0..20));
}
