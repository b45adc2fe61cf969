use crate::harness::*;
use lattice_ledger::Chance;
use lattice_protocol::*;
use std::collections::BTreeSet;

#[test]
fn a_producer_cannot_choose_its_order_and_a_leader_has_few_to_choose_from() {
    let orders = |blocks: Vec<Block>| {
        let mut net = Net::new(900, 3, 30);
        let entries: Vec<_> = blocks.into_iter().map(|it| Entry::Block(signed(it))).collect();
        net.log(&entries).logged.into_iter().map(|it| net.order(it)).collect::<BTreeSet<_>>()
    };
    let all = orders((0..320).map(|nth| block(nth % 40, nth.into())).collect());
    assert_eq!(all.len(), 16);
    for other in [block(7, u32::MAX), Block { units: 9, ..block(0, 0) }] {
        assert_eq!(orders(vec![other]), orders(vec![block(0, 0)]));
    }
}

#[test]
fn a_leader_chooses_only_among_those_and_gives_none_four_times_its_share() {
    let (net, chance) = (Net::new(900, 3, 30), first(Digest::default()));
    let windows = net.ledger.windows_after(chance);
    let taken = |chosen: &[u8]| {
        let blocks =
            Vec::from_iter((0..160).map(|nth| Entry::Block(signed(block(nth % 40, nth.into())))));
        let mut ledger = net.ledger.clone();
        let logged = ledger.apply_choosing(chosen, SECOND, chance, &blocks, &[]).logged;
        let window = |block: &BlockRef| {
            let order = &ledger.open_block(block.shard, block.slot).unwrap().order;
            (0..windows.count()).position(|window| windows.at(window) == *order).unwrap()
        };
        Vec::from_iter(logged.iter().map(window))
    };
    assert_eq!(taken(&[5, 9, 2])[..3], [5, 9, 2]);
    assert_eq!(taken(&[16, 255]), taken(&[]));
    let crowded = taken(&[5; 160]).iter().filter(|&&window| window == 5).count();
    assert!((30..40).contains(&crowded), "{crowded}");
}

#[test]
fn a_leader_cannot_vary_the_next_term_by_the_length_of_its_own() {
    let next_order = |heights: u8| {
        let mut ledger = Net::new(30, 3, 5).ledger;
        for nth in 0..heights {
            ledger.apply(
                SECOND,
                Chance { beacon: HexBytes([nth; 32]), term: 1, starts_term: nth == 0 },
                &[],
                &[],
            );
        }
        ledger.apply(SECOND, first(Digest::default()), &[Entry::Block(signed(block(0, 0)))], &[]);
        ledger.open_block(0, 0).unwrap().order.validators.clone()
    };
    assert!((2..=4).all(|heights| next_order(heights) == next_order(1)));
    assert_ne!(next_order(0), next_order(1));
}

#[test]
fn a_leader_cannot_vary_its_later_views_by_leaving_out_its_first() {
    let [with, without] = [0..2, 1..2].map(|views| {
        let mut ledger = Net::new(30, 3, 5).ledger;
        for nth in views {
            let chance = Chance { beacon: HexBytes([nth; 32]), term: 1, starts_term: nth == 0 };
            ledger.apply(SECOND, chance, &[Entry::Block(signed(block(nth.into(), 0)))], &[]);
        }
        ledger.open_block(1, 0).unwrap().order.validators.clone()
    });
    assert_eq!(with, without);
}

/// The ages at which the first height's list is used, and by which walk.
fn uses_of_a_list(term_heights: u64, have_first_views: bool) -> Vec<(u64, [usize; 3])> {
    let mut ledger = Net::new(30, 3, 5).ledger;
    let mut use_at = |age: u64| {
        let starts_term = have_first_views && age.is_multiple_of(term_heights);
        let chance = Chance { beacon: Digest::default(), term: age / term_heights, starts_term };
        let (block, skipped) = (block(age as u16 % 40, age as u32), (0..30).filter(|_| age == 0));
        ledger.apply(SECOND, chance, &[Entry::Block(signed(block))], &Vec::from_iter(skipped));
        let walks = &ledger.open_block(block.shard, block.slot).unwrap().order.walks;
        walks.each_ref().map(|list| list.len())
    };
    (0..90).map(|age| (age, use_at(age))).filter(|&(_, lens)| lens != [0; 3]).collect()
}

#[test]
fn a_list_counts_only_for_orders_of_eighty_heights_later() {
    assert_eq!(uses_of_a_list(4, true), [(80, [0, 10, 0]), (84, [0, 0, 10])]);
    assert_eq!(uses_of_a_list(2, false), uses_of_a_list(4, true));
}

#[test]
fn or_of_twenty_terms_later_if_those_are_short() {
    let (newer, older) = ([0, 10, 0], [0, 0, 10]);
    assert_eq!(uses_of_a_list(2, true), [(40, newer), (41, newer), (42, older), (43, older)]);
}

#[test]
fn a_list_of_the_dead_spares_the_living_and_one_of_the_living_costs_nothing() {
    let runs = |skipped: std::ops::Range<u16>| {
        let mut net = Net::new(900, 3, 30);
        net.skip(skipped);
        let block = net.submit();
        let alive = net.order(block).into_iter().filter(|&validator| validator >= 300);
        let is_last = |v| !net.report_all(&[v], block, valid(400)).verdicts.is_empty();
        alive.map(is_last).position(|is_last| is_last).unwrap() + 1
    };
    assert_eq!(runs(0..300), 41);
    assert!(runs(0..0) > 45 && runs(600..900) == runs(0..0));
}

#[test]
fn the_slashed_come_last_while_they_are_benched() {
    let mut net = Net::new(30, 3, 5);
    let (block, _, liar) = net.objected();
    net.report_all(&net.unreported(block), block, valid(400));
    let places = |net: &mut Net| -> BTreeSet<usize> {
        let blocks: Vec<_> = (0..9).map(|_| net.submit()).collect();
        blocks.iter().flat_map(|&it| net.order(it).iter().position(|&v| v == liar)).collect()
    };
    assert_eq!(places(&mut net), [29].into());
    net.wait(3600);
    assert!(places(&mut net).len() > 4);
}
