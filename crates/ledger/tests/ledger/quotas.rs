//! The longest length of a block's bytes, and each shard's quota (E8).

use crate::{chains::enact, changes::motion, harness::*};
use lattice_ledger::{Admissibility, Refusal};
use lattice_protocol::*;

const MIB: u32 = 1 << 20;
const RULES: DataRules = DataRules { longest_bytes: 20 * MIB, kept_s: 1000, bytes_per_s: MIB };

fn net() -> Net {
    let mut net = Net::new(30, 3, 5);
    net.ledger = net.ledger.with_data_rules(Some(RULES));
    net
}

fn content(length: u32, seed: u32) -> Option<Content> {
    Some(Content { length: length.try_into().unwrap(), root: Digest::of(&[&seed.to_be_bytes()]) })
}

fn with_data(shard: u16, slot: u32, length: u32) -> Entry {
    Entry::Block(signed(Manifest { data: content(length, slot), ..block(shard, slot).into() }))
}

fn with_code(slot: u32, length: u32, code: u32) -> Entry {
    Entry::Block(signed(Manifest { code: content(length, code), ..block(0, slot).into() }))
}

#[test]
fn neither_data_nor_code_may_be_longer_than_the_rule() {
    let mut net = net();
    for entry in [with_data(0, 1, 20 * MIB + 1), with_code(1, 20 * MIB + 1, 0)] {
        assert_eq!(net.log_one(entry), Refusal::TooLong(20 * MIB).into());
    }
    assert_eq!(net.log_one(with_data(0, 1, 20 * MIB)), Admissibility::Admissible);
}

#[test]
fn a_shard_over_its_quota_waits_until_time_has_paid_and_holds_up_no_other() {
    let mut net = net();
    let flood = Vec::from_iter((1..10).map(|slot| with_data(0, slot, 20 * MIB)));
    assert_eq!(net.log(&flood).logged.len(), 4);
    assert_eq!((net.ledger.free_places(0), net.ledger.is_over_quota(0)), (0, true));
    assert_eq!(net.log_one(with_data(1, 1, 20 * MIB)), Admissibility::Admissible);
    net.wait(15);
    let standing = net.ledger.admissibility(&flood[4]);
    assert!(standing == Refusal::ShardOverQuota.into() && standing.may_count());
    net.wait(5);
    assert_eq!((net.ledger.free_places(0), net.ledger.free_places(1)), (1, 4));
    assert_eq!(net.log(&flood[4..]).logged.len(), 1);
}

#[test]
fn code_costs_nothing_while_it_is_among_the_latest() {
    let logged = |codes: u32| {
        let blocks = (1..=10).map(|slot| with_code(slot, 10 * MIB, slot % codes));
        net().log(&Vec::from_iter(blocks)).logged.len()
    };
    assert_eq!([4, 5].map(logged), [10, 7]);
}

#[test]
fn a_motion_changes_the_rules_and_breaks_no_promise() {
    let mut net = net();
    let (before_us, new) =
        (net.ledger.now_us(), DataRules { longest_bytes: 9, kept_s: 5, ..RULES });
    enact(&mut net, &[new.into()]);
    assert_eq!(net.log_one(with_data(0, 1, 10)), Refusal::TooLong(9).into());
    assert!(net.ledger.kept_until_us(before_us) >= before_us + 1000 * SECOND);
    net.wait(1);
    let now_us = net.ledger.now_us();
    assert_eq!(net.ledger.kept_until_us(now_us), now_us + 5 * SECOND);
}

#[test]
#[should_panic(expected = "it counts on outdated rules")]
fn known_issue_k141_a_delayed_motion_on_one_rule_cannot_undo_a_change_of_another() {
    let mut net = net();
    let delayed = motion(&net, 1, &[DataRules { longest_bytes: 30 * MIB, ..RULES }.into()]);
    enact(&mut net, &[DataRules { kept_s: 24 * RULES.kept_s, ..RULES }.into()]);
    assert!(net.ledger.wants_petition(&delayed).is_err(), "it counts on outdated rules");
}
