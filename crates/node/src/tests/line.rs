use super::{SECOND, block, ledger};
use crate::{Message, line::Line};
use lattice_ledger::Ledger;
use lattice_protocol::{Block, Entry, Rules, Signed, ValidatorId};
use tokio::time::Instant;

fn join(line: &mut Line, slot: u32, now: Instant) {
    let Entry::Block(block) = block(0, slot, 1) else { unreachable!() };
    line.join(block, now);
}

/// Slots, and their waits in seconds.
fn told(line: &mut Line, leader: ValidatorId, ledger: &Ledger, now: Instant) -> Vec<(u32, u64)> {
    let due = line.due(leader, ledger, now).into_iter();
    due.map(|(block, waited_us)| (block.message.slot, waited_us / 1_000_000)).collect()
}

#[test]
fn a_block_keeps_its_place_while_its_shard_is_full_and_until_it_is_logged() {
    let (mut line, start) = (Line::default(), Instant::now());
    let full = ledger(1, &Vec::from_iter((100..108).map(|slot| block(0, slot, 1))));
    for (slot, at) in [(9, 0), (3, 4), (9, 6)] {
        join(&mut line, slot, start + at * SECOND);
    }
    line.review(&full);
    assert_eq!(told(&mut line, 1, &full, start + 30 * SECOND), [(9, 30), (3, 26)]);
    line.review(&ledger(2, &[block(0, 9, 1)]));
    assert_eq!(told(&mut line, 2, &full, start + 31 * SECOND), [(3, 27)]);
}

#[test]
fn each_leader_is_told_once_and_then_every_five_seconds() {
    let (mut line, start, empty) = (Line::default(), Instant::now(), ledger(1, &[]));
    join(&mut line, 1, start);
    let is_told =
        |at: &u32| !told(&mut line, u16::from(*at > 9), &empty, start + *at * SECOND).is_empty();
    assert_eq!(Vec::from_iter((0..16).filter(is_told)), [2, 7, 10, 15]);
}

#[test]
fn of_a_long_line_leaders_hear_the_oldest_and_those_that_are_asked_for() {
    let (mut line, start, empty) = (Line::default(), Instant::now(), ledger(1, &[]));
    (0..1000).for_each(|slot| join(&mut line, slot, start));
    [200, 900].into_iter().for_each(|slot| join(&mut line, slot, start + 9 * SECOND));
    let slots = told(&mut line, 1, &empty, start + 10 * SECOND).into_iter().map(|it| it.0);
    assert_eq!(Vec::from_iter(slots), [0, 1, 2, 3, 4, 5, 6, 7, 200]);
}

#[test]
fn the_lines_of_many_shards_are_told_in_messages_that_a_link_can_carry() {
    let rules = Rules { validators: 4, shards: 40, backers: 1, checkers: 1, ..Rules::default() };
    let (mut line, start) = (Line::default(), Instant::now());
    let Entry::Block(Signed { message, signature }) = block(0, 0, 1) else { unreachable!() };
    for (shard, slot) in (0..40).flat_map(|shard| (0..256).map(move |slot| (shard, slot))) {
        line.join(Signed { message: Block { shard, slot, ..message }, signature }, start);
    }
    let due = line.due(1, &Ledger::new(&rules), start + 2 * SECOND);
    assert!((1 << 10..512 << 10).contains(&Message::Waiting(due).encode().len()));
}
