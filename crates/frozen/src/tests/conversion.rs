//! The first height of each protocol converted the ledger of the one before, and may have to be replayed.

use super::{
    signed,
    v2::{PROBE_NS, block, report, rules, timeout, valid},
};
use crate::{
    v1::{Ledger, Seat},
    v2,
    v3::shard::Shard,
    wire::{Entry, Hello},
};
use lattice_protocol::{BlockRef, Digest, Reading, ValidatorId};

fn log(ledger: &mut Ledger, step_us: u64, entries: impl IntoIterator<Item = Entry>) {
    let now_us = ledger.now_us + step_us;
    ledger.apply(now_us, &Digest::of(&[&now_us.to_be_bytes()]), &Vec::from_iter(entries));
}

fn submit(ledger: &mut Ledger, shard: u16) -> BlockRef {
    log(ledger, 100_000, [Entry::Block(signed(block(shard, 0)))]);
    block(shard, 0).reference()
}

fn report_all(ledger: &mut Ledger, by: &[ValidatorId], block: BlockRef, reading: Reading) {
    log(ledger, 100_000, by.iter().map(|&validator| report(validator, block, reading)));
}

/// A block, its backers and its checkers.
fn backed(ledger: &mut Ledger, shard: u16) -> (BlockRef, Vec<ValidatorId>, Vec<ValidatorId>) {
    let block = submit(ledger, shard);
    let holders = |seats: &[Seat]| Vec::from_iter(seats.iter().map(|seat| seat.validator));
    let mut backers = holders(&ledger.open[&(shard, 0)].backers);
    let spares = backers.split_off(3);
    report_all(ledger, &backers, block, valid(400));
    let mut checkers = holders(&ledger.open[&(shard, 0)].checkers);
    checkers.retain(|checker| !spares.contains(checker));
    (block, backers, checkers)
}

#[test]
fn the_converted_state_is_the_released_one() {
    let old = &mut Ledger::new(&rules(3, 30));
    let hello =
        |validator| Hello { validator, seen_us: 0, probe_ns: PROBE_NS + u32::from(validator) * 99 };
    log(old, 100_000, (0..900).map(|validator| Entry::Hello(signed(hello(validator)))));
    let (runaway, backers, _) = backed(old, 0);
    let rest = Vec::from_iter((0..900).filter(|validator| !backers.contains(validator)));
    report_all(old, &rest.repeat(2), runaway, timeout());
    let (disputed, _, checkers) = backed(old, 1);
    report_all(old, &checkers[..2], disputed, timeout());
    let (checked, _, checkers) = backed(old, 2);
    report_all(old, &checkers[..9], checked, valid(4200));
    report_all(old, &checkers[5..20], checked, valid(400));
    submit(old, 3);
    (0..5).for_each(|_| log(old, 1_000_000, []));

    let encoded = postcard::to_stdvec(&v2::Ledger::from(&*old)).unwrap();
    assert_eq!(
        Digest::of(&[&encoded]).to_string(),
        "84953fa39fb9d206b1c9466532f6b123115fd23d7fc6992da263334ffd2baa2e"
    );
}

#[test]
fn what_was_free_under_protocol_2_stays_free_and_nothing_else_is() {
    let taken = [4, 12, 13].map(|slot| (slot, Digest::default())).into();
    let shard = Shard::of_protocol_2((taken, Some(9), vec![(3, 6)]));
    assert_eq!(Vec::from_iter((0..16).filter(|&slot| shard.is_free(slot))), [3, 5, 10, 11, 14, 15]);
}
