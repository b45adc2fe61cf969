use crate::{harness::*, planned::Planned};
use lattice_ledger::{Class, OWN_PLACES, max_signatures};
use lattice_planner::{BatchRoom, Pool, Selection};
use lattice_protocol::*;
use std::time::Duration;

const ROOMY: usize = 1500;
const FORGED: Signature = HexBytes([1; 64]);

fn entry(shard: u16, slot: u32, units: u64) -> Entry {
    Entry::Block(signed(Block { units, ..block(shard, slot) }))
}

fn select(pool: &mut Pool, net: &Planned, limit: usize) -> Selection {
    let are_signed = |entries: &[Entry], sheets: &[Signed<Sheet>]| {
        entries.iter().all(|entry| entry.signature() != Some(&FORGED))
            && sheets.iter().all(|sheet| sheet.signature != FORGED)
    };
    pool.select(&net.net.ledger, &net.planner, BatchRoom::of(limit), are_signed)
}

#[test]
fn a_batch_takes_one_wanted_entry_for_each_subject() {
    let (mut pool, mut net, logged) = (Pool::default(), Planned::new(4, 1, 1), entry(0, 1, 1));
    net.act(|net| net.log_one(logged));
    pool.add(1, vec![logged, entry(1, 1, 1), entry(1, 1, 1), entry(1, 1, 2)]);
    pool.add(2, vec![entry(1, 1, 1), entry(2, 1, 1)]);
    let selection = select(&mut pool, &net, ROOMY);
    assert_eq!(selection.entries, [entry(1, 1, 1), entry(2, 1, 1)]);
    assert!(selection.forgers.is_empty());
}

#[test]
fn a_forger_is_named_and_cannot_crowd_out_the_true_entry() {
    let (mut pool, true_one) = (Pool::default(), entry(0, 1, 2));
    pool.add(1, vec![Entry::Block(Signed { message: block(0, 1).into(), signature: FORGED })]);
    pool.add(2, vec![true_one]);
    let selection = select(&mut pool, &Planned::new(4, 1, 1), ROOMY);
    assert_eq!((selection.entries, selection.forgers), (vec![true_one], vec![1]));
}

#[test]
fn a_flood_of_blocks_neither_fills_a_batch_nor_delays_another_peers_entry() {
    let (mut pool, honest) = (Pool::default(), entry(1, 1, 1));
    let flood: Vec<_> = (0..1500).map(|slot| entry(0, slot, 1)).collect();
    (0..30).for_each(|peer| pool.add(peer, flood.clone()));
    pool.add(30, vec![honest]);
    let net = Planned::new(4, 1, 1);
    let entries = select(&mut pool, &net, ROOMY).entries;
    assert!(entries.contains(&honest) && entries.len() <= 1 + OWN_PLACES);
}

#[test]
fn with_the_lanes_full_a_shard_gets_only_its_sure_places() {
    let mut net = Planned::new(4, 1, 1);
    let full: Vec<_> = (0..80).map(|nth| entry(nth / 2, u32::from(nth), 1)).collect();
    net.act(|net| net.log(&full[1..]));
    let has_room = |shard| net.planner.has_room_for(&net.net.ledger, &block(shard, 100).into());
    assert_eq!([has_room(0), has_room(1)], [true, false]);
}

#[test]
fn a_leader_logs_the_answers_that_settle_a_block_though_it_asked_for_none() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(90, 3, 12));
    let block = net.act(Net::submit);
    // The whole sample is silent.
    let others = &net.net.order(block)[15..];
    others.iter().rev().for_each(|&by| pool.add(by, vec![report(by, block, valid(400))]));
    let entries = select(&mut pool, &net, 30).entries;
    assert_eq!(net.net.log(&entries).accepted.len(), 1);
}

#[test]
fn slow_heights_carry_few_answers_that_nothing_needs() {
    for (step_us, logged) in [(SECOND / 4, 40), (SECOND, 16)] {
        let (mut pool, mut net) = (Pool::default(), Planned::new(90, 3, 12));
        (0..8).for_each(|_| drop(net.act(|net| net.after(step_us, &[]))));
        let block = net.act(Net::submit);
        net.net.order(block)[50..]
            .iter()
            .for_each(|&by| pool.add(by, vec![report(by, block, valid(400))]));
        assert_eq!(select(&mut pool, &net, ROOMY).entries.len(), logged);
    }
}

#[test]
fn slow_heights_carry_every_answer_that_was_asked_for() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(90, 3, 12));
    let block = net.act(Net::submit);
    (0..8).for_each(|_| drop(net.act(|net| net.after(SECOND * 2 / 3, &[]))));
    let hedges = net.called(block, lattice_planner::Priority::IfBegun);
    hedges.iter().for_each(|&by| pool.add(by, vec![report(by, block, valid(400))]));
    net.planner.settings.dear_optional_entries = 0;
    assert!(!hedges.is_empty() && select(&mut pool, &net, ROOMY).entries.len() == hedges.len());
}

#[test]
fn a_peers_queue_is_bounded() {
    let (mut pool, net) = (Pool::default(), Planned::new(4, 1, 1));
    pool.add(1, (0..1500).map(|slot| entry(0, slot, 1)).collect());
    let batch_size = || select(&mut pool, &net, ROOMY).entries.len();
    let kept: usize = std::iter::repeat_with(batch_size).take_while(|&size| size > 0).sum();
    assert_eq!(kept, 1024);
}

#[test]
fn copies_and_versions_of_one_report_push_no_honest_one_out() {
    for versions in [1, 700] {
        let (mut pool, mut net) = (Pool::default(), Planned::new(900, 3, 30));
        let (block, ..) = net.act(|net| net.disputed(Class::Short));
        let rest = net.net.unreported(block);
        let (liar, honest) = (rest[0], &rest[1..]);
        pool.add(liar, (0..versions).map(|ms| report(liar, block, valid(400 + ms))).collect());
        for &peer in honest {
            pool.add(peer, vec![report(liar, block, valid(400)), report(peer, block, timeout())]);
        }
        let entries = select(&mut pool, &net, ROOMY).entries;
        assert_eq!(entries.iter().filter(|entry| entry.validator() == Some(liar)).count(), 1);
        assert!(net.net.log(&entries).counted.len() > net.net.ledger.rules().quorum());
    }
}

#[test]
fn the_pace_follows_the_last_round_while_there_is_work() {
    let paces_ms = |Planned { net, planner }: &Planned| {
        let pace = |ms| planner.pace(&Pool::default(), &net.ledger, Duration::from_millis(ms));
        [20, 275, 2000].map(|round_ms| pace(round_ms).as_millis())
    };
    for (validators, least_ms, idle_ms) in [(90, 250, 450), (900, 430, 600)] {
        let mut net = Planned::new(validators, 3, 30);
        assert_eq!(paces_ms(&net), [idle_ms; 3]);
        net.act(Net::submit);
        assert_eq!(paces_ms(&net), [least_ms, 440, idle_ms]);
    }
}

#[test]
fn many_answers_quicken_the_pace_of_a_large_network_until_they_have_long_ceased() {
    let mut net = Planned::new(900, 3, 31);
    let pace_ms = |Planned { net, planner }: &Planned| {
        planner.pace(&Pool::default(), &net.ledger, Duration::from_secs(1)).as_millis()
    };
    let answer = |net: &mut Planned, blocks| {
        for _ in 0..6 {
            let blocks = Vec::from_iter((0..blocks).map(|_| net.net.submit()));
            net.log(blocks.iter().flat_map(|&it| (0..900).map(move |by| read(by, it, valid(100)))));
        }
    };
    answer(&mut net, 1);
    assert_eq!(pace_ms(&net), 600);
    answer(&mut net, 8);
    assert_eq!(pace_ms(&net), 0, "heights of half a second have saved time");
    (0..16).for_each(|_| drop(net.act(|net| net.after(SECOND / 5, &[]))));
    assert_eq!(pace_ms(&net), 250);
    net.wait(1);
    assert!(pace_ms(&net) <= 250);
    net.wait(2);
    assert_eq!(pace_ms(&net), 600);

    let mut net = Planned::new(900, 3, 30);
    answer(&mut net, 4);
    assert_eq!(pace_ms(&net), 600, "its margin does not pay for more heights");
}

#[test]
fn new_blocks_quicken_the_pace_and_heights_then_average_it_however_log_time_jumps() {
    // A new leader leaves time out of its first step, and makes that up in its second.
    for (rounds_ms, left_out_ms, fast_percent) in
        [([10, 10], 0, 0), ([10, 10], 170, 5), ([400, 10], 170, 0), ([400, 10], 0, 5)]
    {
        let (mut net, mut taken_ms, mut owed_ms) = (Planned::new(900, 3, 31), Vec::new(), 0);
        for height in 0..60 {
            let pace = net.planner.pace(&Pool::default(), &net.net.ledger, Duration::from_secs(1));
            let took_ms = (pace.as_millis() as u64).max(rounds_ms[height % 2]);
            let left_out_ms = if height % 2 == 0 { left_out_ms.min(took_ms - 1) } else { 0 };
            let step_ms = took_ms + std::mem::replace(&mut owed_ms, left_out_ms) - left_out_ms;
            let mut effects = net.net.after(step_ms * 10 * (100 + fast_percent), &[]);
            effects.logged = vec![block(0, 0).reference(); 150];
            net.planner.follow(&net.net.ledger, &effects);
            taken_ms.push(took_ms);
        }
        assert!(taken_ms[0] > 400 && taken_ms[1] <= 250, "{taken_ms:?}");
        let mean_ms = taken_ms.iter().sum::<u64>() / 60;
        assert!((250..280).contains(&mean_ms), "{taken_ms:?}");
    }
}

#[test]
fn only_a_height_that_opens_or_decides_a_dispute_is_hastened() {
    let mut net = Planned::new(45, 1, 3);
    let is_hastened = |Planned { net, planner }: &Planned, entries: &[Entry]| {
        let mut pool = Pool::default();
        entries.iter().for_each(|entry| pool.add(entry.validator().unwrap(), vec![*entry]));
        planner.pace(&pool, &net.ledger, Duration::ZERO) < Duration::from_millis(250)
    };
    let (block, _) = net.act(Net::backed);
    let checker = net.net.checkers(block)[0];
    assert!(!is_hastened(&net, &[report(checker, block, timeout())]), "heights are short already");
    net.wait(1);
    assert!(!is_hastened(&net, &[report(checker, block, valid(300))]));
    assert!(!is_hastened(&net, &[report(u16::MAX, block, timeout())]));
    assert!(is_hastened(&net, &[report(checker, block, timeout())]));

    net.report(&[checker], block, timeout());
    net.act(|net| net.read_until_band(block, overrun()));
    let reports: Vec<_> =
        net.net.unreported(block).into_iter().map(|by| guarded(by, block, timeout())).collect();
    // With the opener's, a quorum of 30.
    assert!(!is_hastened(&net, &reports[..28]) && is_hastened(&net, &reports[..29]));
}

#[test]
fn liars_readings_take_no_place_from_the_reports_that_a_dispute_needs() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(900, 3, 30));
    let (block, ..) = net.act(|net| net.disputed(Class::Short));
    let silent = net.net.silent(block);
    let (liars, honest) = silent.split_at(silent.len() - 600);
    liars.iter().for_each(|&by| pool.add(by, vec![read(by, block, valid(1))]));
    honest.iter().for_each(|&by| pool.add(by, vec![guarded(by, block, valid(400))]));
    let entries = select(&mut pool, &net, honest.len()).entries;
    assert_eq!(entries.iter().filter(|it| matches!(it, Entry::Report(_))).count(), honest.len());
}

#[test]
fn a_full_log_takes_a_younger_disputes_reports_before_readings_that_no_band_needs() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(600, 1, 2));
    let (older, ..) = net.act(Net::objected);
    while net.net.open(older).dispute().is_none() {
        net.read(&net.net.silent(older)[..1], older, valid(400));
    }
    let (younger, ..) = net.act(|net| net.disputed(Class::Short));
    net.log(vec![net.net.hello(0, PROBE_NS); max_signatures(net.net.ledger.rules())]);
    for by in 0..600 {
        pool.add(by, vec![read(by, older, valid(400)), guarded(by, younger, valid(400))]);
    }
    let entries = select(&mut pool, &net, 550).entries;
    assert_eq!(net.net.log(&entries).accepted.len(), 1);
    assert!(net.net.open(older).band.is_some());
}

fn linked() -> (Planned, Vec<Entry>) {
    let (mut net, head) = (Planned::new(30, 3, 5), Manifest::from(block(0, 0)).as_parent());
    net.net.ledger = net.net.ledger.clone().with_heads(&[(0, head)].into());
    let child =
        |parent: Parent| Manifest { parent: Some(parent), ..block(0, parent.slot + 1).into() };
    let chain = std::iter::successors(Some(child(head)), |it| Some(child(it.as_parent())));
    (net, chain.take(1100).map(|it| Entry::Block(signed(it))).collect())
}

#[test]
fn a_child_waits_in_the_pool_for_its_parent_and_goes_into_the_same_batch() {
    let (mut pool, (mut net, chain)) = (Pool::default(), linked());
    pool.add(1, vec![chain[1]]);
    assert_eq!(select(&mut pool, &net, ROOMY).entries, []);
    pool.add(2, vec![chain[0]]);
    let entries = select(&mut pool, &net, ROOMY).entries;
    assert_eq!(entries, [chain[1], chain[0]]);
    assert_eq!(net.act(|net| net.log(&entries)).logged.len(), 2);
}

#[test]
fn a_chain_is_logged_from_its_front_whatever_has_waited_longest() {
    let (mut pool, (net, chain)) = (Pool::default(), linked());
    let waited = |(entry, nth): (&Entry, u64)| match *entry {
        Entry::Block(block) => (block, nth * SECOND),
        _ => unreachable!(),
    };
    pool.add_waiting(
        1,
        chain[..200].iter().zip(0..).map(waited).collect(),
        net.net.ledger.now_us(),
    );
    let entries = select(&mut pool, &net, ROOMY).entries;
    assert!(entries.len() >= 2 && chain.starts_with(&entries), "{entries:?}");
}

#[test]
fn children_whose_parent_never_comes_take_no_room_from_their_peer() {
    let (mut pool, (net, chain)) = (Pool::default(), linked());
    pool.add(1, chain[2..].to_vec());
    assert_eq!(select(&mut pool, &net, ROOMY).entries, []);
    pool.add(1, vec![entry(1, 1, 1)]);
    pool.add(2, vec![chain[0]]);
    assert_eq!(select(&mut pool, &net, ROOMY).entries, [entry(1, 1, 1), chain[0]]);
}
