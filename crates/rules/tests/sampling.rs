use lattice_protocol::{Digest, Rules, Seats};
use lattice_rules::sampling::{
    APPROVAL_WEIGHT, Draw, Order, SkipList, TOSS_EVERY_US, TOSS_TERMS, TOSSES_IN_A_ROW,
    accepting_margin, affords_the_quick_pace, windows,
};

/// The exact chance that some prefix of a random order has `margin`, if every colluder approves,
/// every honest validator is silent, and all who are skipped are honest.
fn chance_of_passing(rules: &Rules, skipped: u16, margin: u16) -> f64 {
    let colluders = rules.faulty();
    let (honest, list) = (
        rules.quorum() - usize::from(skipped),
        SkipList::new(&Seats::full(rules.validators), 0..skipped),
    );
    let approval = APPROVAL_WEIGHT as usize;
    let needed = |silent| list.lead_for(margin) as usize + silent * list.silence_weight() as usize;
    // `reach[a]` is the chance of a prefix with `a` approvals and `silent` silent seats.
    let mut reach = vec![0.0; colluders + 2];
    reach[0] = 1.0;
    let mut passed = 0.0;
    for silent in (0..=honest).take_while(|&silent| needed(silent) <= colluders * approval) {
        for approvals in 0..=colluders {
            let chance = std::mem::take(&mut reach[approvals]);
            if approvals * approval >= needed(silent) {
                passed += chance;
                continue;
            }
            let left = (colluders - approvals + honest - silent).max(1) as f64;
            reach[approvals + 1] += chance * (colluders - approvals) as f64 / left;
            reach[approvals] = chance * (honest - silent) as f64 / left;
        }
    }
    passed
}

/// The chance that just so many of the liars' tickets for a term beat the best honest one.
fn chance_of_tickets(count: usize) -> f64 {
    2.0 / 3.0 * 3f64.powi(-(count as i32))
}

/// The seeds that one toss adds: two views for each ticket with which liars can lead while it lasts. They
/// choose when to call it, so this takes the best of a whole day's `terms`, by the union bound.
fn seeds_of_a_toss(terms: f64) -> f64 {
    const MOST: usize = 200;
    let with_a_term = |sums: Vec<f64>, _| {
        let sum = |all| (0..=all).map(|k| sums[all - k] * chance_of_tickets(k)).sum();
        (0..MOST).map(sum).collect()
    };
    let sums = (1..TOSS_TERMS).fold(Vec::from_iter((0..MOST).map(chance_of_tickets)), with_a_term);
    2.0 * (1..MOST).map(|least| (terms * sums[least..].iter().sum::<f64>()).min(1.0)).sum::<f64>()
}

/// The seeds that liars see in a day of honest terms with heights of `pace_s`, and with every toss that can be called.
fn seeds_a_day(pace_s: f64) -> f64 {
    let mean =
        |of: fn(f64) -> f64| (1..60).map(|k| chance_of_tickets(k) * of(k as f64)).sum::<f64>();
    // They could go on by any of those, or by a term without a first view. They see where each way leads,
    // and need not take it.
    let tickets = mean(|k| k) / (1.0 - mean(|k| k + 1.0));
    let (heights, tosses) = (86_400.0 / pace_s, 86_400_000_000 / TOSS_EVERY_US + TOSSES_IN_A_ROW);
    (1.0 + tickets) * heights + tosses as f64 * seeds_of_a_toss(heights / 2.0)
}

/// `docs/protocol.md` builds its chance a day on these figures.
#[test]
fn a_third_passes_a_bad_block_too_rarely_to_matter() {
    println!("{:.0} seeds a day, and {:.0} a toss", seeds_a_day(0.25), seeds_of_a_toss(172_800.0));
    // The largest network with each margin, and sizes at which the number of windows binds.
    for validators in [100, 345, 630, 750, 810, 900, 948, 1023, 1248, 1650, 1998] {
        // An upgraded network keeps these checkers at any size.
        let rules = Rules { validators, ..Rules::default() };
        let (seats, margin) = (Seats::full(validators), accepting_margin(&rules));
        let chance = |skipped| chance_of_passing(&rules, skipped, margin);
        let worst_list = (1..=validators / 3).map(chance).fold(0.0, f64::max);
        let by_any_walk = chance(0) + 2.0 * worst_list;
        let usual_pace_s = (480e-6 * f64::from(validators)).clamp(0.25, 0.43);
        let pace_s = if affords_the_quick_pace(&seats, margin) { 0.25 } else { usual_pace_s };
        let windows = windows(&seats, margin);
        let a_day = by_any_walk * windows as f64 * seeds_a_day(pace_s);
        println!(
            "{validators}, {margin}: {by_any_walk:.1e} in {windows} orders every {pace_s:.2} s, \
             {a_day:.1e} a day"
        );
        assert!(a_day < 5e-5 && (validators > 100 || by_any_walk < 1e-20));
    }
}

#[test]
fn the_samples_of_a_height_lie_side_by_side() {
    let (shuffle, usual) = (order(1023, 0, &[], &[]), windows(&Seats::full(1023), 37));
    let of_56 = [(56, 16, 37, 1), (56, 14, 50, 1), (56, 62, 39, 4), (56, 170, 39, 10)];
    let of_usual = [(usual, 16, 37, 1), (usual, 14, 50, 1), (usual, 170, 39, 12)];
    for (windows, blocks, length, most) in of_56.into_iter().chain(of_usual) {
        let mut runs = [0; 1023];
        for order in (0..blocks).map(|nth| shuffle.window(nth, windows)) {
            order.first(length).iter().for_each(|&id| runs[usize::from(id)] += 1);
        }
        assert!(runs.iter().all(|&count| count <= most), "{blocks}: {:?}", runs.iter().max());
    }
}

#[test]
fn a_window_is_stored_as_its_draw_and_leaves_the_benched_last() {
    let shuffle = order(90, 0, &[3, 80], &[5]);
    for window in (0..70).map(|nth| shuffle.window(nth, 64)) {
        assert_eq!(window.validators[88..], shuffle.validators[88..]);
        assert_eq!(Order::from(Draw::from(window.clone())), window);
    }
}

/// Liars choose who is slashed, and may know the seed by then.
#[test]
fn a_slash_only_takes_a_validator_out_of_each_window() {
    let slashed = [3, 40, 41, 80];
    let (before, after) = (order(90, 0, &[], &[]), order(90, 0, &slashed, &[]));
    for nth in 0..16 {
        let (before, after) = (before.window(nth, 16), after.window(nth, 16));
        assert!(before.validators.iter().filter(|id| !slashed.contains(id)).eq(after.first(86)));
    }
}

fn order(validators: u16, seed: u16, last: &[u16], skipped: &[u16]) -> Order {
    order_of(Seats::full(validators), seed, last, skipped)
}

#[test]
fn an_order_with_vacant_seats_is_that_of_the_occupied_ones() {
    let seats = (0..40).step_by(4).fold(Seats::full(40), |seats, id| seats.without(id));
    let (sparse, dense) = (order_of(seats.clone(), 1, &[0, 1], &[4, 5]), order(30, 1, &[0], &[3]));
    let ranks = sparse.validators.iter().map(|&id| seats.rank_of(id).unwrap() as u16);
    assert!(ranks.eq(dense.validators.iter().copied()));
    let lengths = |order: &Order| [5, 35].map(|margin| order.prefix(1, margin, |_| true));
    assert_eq!(lengths(&sparse), lengths(&dense));
}

fn order_of(seats: Seats, seed: u16, last: &[u16], skipped: &[u16]) -> Order {
    let list = |names: &[u16]| SkipList::new(&seats, names.iter().copied());
    let (seed, walks) = (Digest::of(&[&seed.to_be_bytes()]), [list(&[]), list(skipped), list(&[])]);
    Draw { seed, last: list(last), walks, seats, start: 0 }.into()
}

#[test]
fn any_prefix_may_hold_the_margin_and_a_majority_holds_all() {
    let order = order(30, 0, &[], &[]);
    let prefix = |margin, places: &[usize]| {
        order.prefix(0, margin, |id| places.iter().any(|&place| order.validators[place] == id))
    };
    assert_eq!(prefix(2, &[0, 1]), Some(2));
    assert_eq!(prefix(2, &[1, 2, 3]), Some(4));
    assert_eq!(prefix(2, &[1, 2]), None);
    assert_eq!(prefix(30, &Vec::from_iter(14..30)), Some(30));
    assert_eq!(prefix(30, &Vec::from_iter(0..15)), None);
}

#[test]
fn a_list_holds_a_third_at_most() {
    let walks = order(30, 0, &[], &[[999, 30].as_slice(), &Vec::from_iter(0..20)].concat()).walks;
    assert!((0..30).filter(|&id| walks[1].skips(id)).eq(0..10));
}

#[test]
fn orders_are_even() {
    let mut firsts = [0; 10];
    for order in (0..3000).map(|seed| order(10, seed, &[7], &[])) {
        assert_eq!(order.validators[9], 7);
        order.first(3).iter().for_each(|&id| firsts[usize::from(id)] += 1);
    }
    assert!((0..10).all(|id| id == 7 || (900..1100).contains(&firsts[id])), "{firsts:?}");
}

#[test]
fn knowing_how_many_are_for_changes_no_answer() {
    let mut answers = [0; 2];
    for seed in 0..600 {
        let order = order(90, seed, &[3], &Vec::from_iter(60..60 + seed % 31));
        let (count, margin) = (seed % 50, 1 + seed % 7);
        let has_it = order.with_margin(margin, |id| id < count).is_some();
        assert_eq!(order.has_margin(margin, count.into(), |id| id < count), has_it, "{seed}");
        answers[usize::from(has_it)] += 1;
    }
    assert!(answers.iter().all(|&count| count > 100), "{answers:?}");
}
