//! O4

use crate::harness::*;
use lattice_ledger::{Admissibility, Chance, Ledger, Order};
use lattice_protocol::*;
use lattice_rules::sampling::{TOSS_EVERY_US, TOSSES_IN_A_ROW};
use std::{collections::BTreeSet, ops::Range};

/// Thirty validators, whose terms have two heights.
#[derive(Clone)]
struct Log {
    ledger: Ledger,
    height: u64,
    skipped: Range<ValidatorId>,
}

impl Log {
    fn new() -> Self {
        Self { ledger: Net::new(30, 3, 5).ledger, height: 0, skipped: 0..0 }
    }

    /// The entries come after a block, and this gives its order.
    fn next(&mut self, entries: &[Entry]) -> Order {
        self.height += 1;
        let (height, now_us) = (self.height, self.ledger.now_us() + SECOND / 4);
        let beacon = Digest::of(&[&height.to_be_bytes()]);
        let chance = Chance { beacon, term: height.div_ceil(2), starts_term: height % 2 == 1 };
        let block = block(height as u16 % 40, height as u32);
        let entries = [&[Entry::Block(signed(block))], entries].concat();
        self.ledger.apply(now_us, chance, &entries, &Vec::from_iter(self.skipped.clone()));
        self.ledger.open_block(block.shard, block.slot).unwrap().order.clone()
    }

    /// The coins that it awaits.
    fn call(&mut self, skipped: Range<ValidatorId>) -> Vec<Entry> {
        self.call_for(&[skipped.collect()])
    }

    fn call_for(&mut self, lists: &[Vec<ValidatorId>]) -> Vec<Entry> {
        self.next(&[]);
        self.ledger.call_toss(lists);
        let toss = self.ledger.open_toss().unwrap();
        toss.awaited.iter().map(|&validator| coin(validator, toss.id, 0)).collect()
    }
}

fn coin(validator: ValidatorId, toss: u64, keys: u64) -> Entry {
    let secret = Secret::test_validator(keys, validator);
    Entry::Coin(signed(Coin::new(&Digest::default(), validator, &secret, toss)))
}

fn lengths(order: &Order) -> [usize; 3] {
    order.walks.each_ref().map(|list| list.len())
}

#[test]
fn a_list_counts_from_the_last_coin_until_a_later_one_is_old_enough() {
    let mut log = Log::new();
    let coins = log.call(0..10);
    assert_eq!(coins.len(), 11);
    assert!(coins.iter().all(|coin| coin.validator() >= Some(10)));
    log.skipped = 0..3;
    assert_eq!(lengths(&log.next(&coins[1..])), [0; 3]);
    assert_eq!(lengths(&log.next(&coins[..1])), [0, 0, 10]);
    // The leaders who name three may know the outcome, so none of its orders has their lists.
    let later = Vec::from_iter(
        (4..=45).map(|_| (lengths(&log.next(&[])), log.ledger.toss_in_force().is_some())),
    );
    assert!(later[..37].iter().all(|it| *it == ([0, 0, 10], true)), "{later:?}");
    let (last, next) = (([0, 0, 10], true), ([0, 3, 0], false));
    assert_eq!(later[37..], [last, last, next, next, ([0, 3, 3], false)]);
}

#[test]
fn heights_draw_from_the_first_eight_lists_of_a_call() {
    let mut log = Log::new();
    let coins = log.call_for(&Vec::from_iter((1..=10).map(|len| (0..len).collect())));
    log.next(&coins);
    let drawn = BTreeSet::from_iter((0..38).map(|_| lengths(&log.next(&[]))[2]));
    assert!(drawn.len() > 5 && drawn.iter().all(|len| (1..=8).contains(len)), "{drawn:?}");
}

#[test]
fn every_coin_changes_the_orders_and_no_leader_can() {
    let mut log = Log::new();
    let coins = log.call(0..10);
    let order_after = |heights: [&[Entry]; 2]| {
        let mut log = log.clone();
        heights.map(|entries| log.next(entries))[1].validators.clone()
    };
    let (usual, id) = (order_after([&coins, &[]]), log.ledger.open_toss().unwrap().id);
    assert_ne!(usual, order_after([&[], &[]]));
    for nth in 0..coins.len() {
        let mut other = coins.clone();
        other[nth] = coin(coins[nth].validator().unwrap(), id, 1);
        assert_ne!(usual, order_after([&other, &[]]));
        assert_eq!(usual, order_after([&coins[nth..], &coins[..nth]]));
    }
    let strays = [coin(0, id, 0), coin(29, id, 0), coin(10, id + 1, 0), coins[0], coins[0]];
    assert!(strays[..3].iter().all(|it| log.ledger.admissibility(it) == Admissibility::Late));
    assert_eq!(usual, order_after([&strays, &coins]));
}

#[test]
fn a_toss_gives_the_same_orders_whoever_has_led_since() {
    let mut log = Log::new();
    for height in 0..50 {
        log.skipped = height % 20..height % 20 + 5;
        log.next(&[]);
    }
    let coins = log.call(0..10);
    log.next(&coins);
    let mut other = log.clone();
    (0..4).for_each(|_| _ = log.next(&[]));
    other.height += 4;
    let order = log.next(&[]);
    assert_eq!(lengths(&order), [0, 5, 10]);
    assert_eq!(order, other.next(&[]));
}

#[test]
fn those_who_spoil_a_toss_are_not_asked_again_and_the_last_good_one_stays() {
    let mut log = Log::new();
    let coins = log.call(0..4);
    log.next(&coins);
    let spoilt = log.call(0..10);
    assert_eq!(lengths(&log.next(&spoilt[2..])), [0, 0, 4]);
    let coins = log.call(0..10);
    assert!(
        coins.iter().all(|it| spoilt[..2].iter().all(|gone| gone.validator() != it.validator()))
    );
    assert_eq!(lengths(&log.next(&spoilt)), [0, 0, 4]);
    assert_eq!(lengths(&log.next(&coins)), [0, 0, 10]);
}

#[test]
fn calls_have_a_budget() {
    let mut net = Net::new(30, 3, 5);
    let mut calls = |step_us, heights| {
        let is_called = |_: &_| {
            net.after(step_us, &[]);
            net.ledger.call_toss(&[Vec::new()]);
            net.ledger.open_toss().is_some_and(|toss| toss.called_us == net.ledger.now_us())
        };
        (0..heights).filter(is_called).count() as u64
    };
    assert_eq!(calls(1, 100), TOSSES_IN_A_ROW);
    assert_eq!(calls(TOSS_EVERY_US / 10, 100), 10);
}
