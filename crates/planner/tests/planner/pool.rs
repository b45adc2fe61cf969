use crate::harness::*;
use lattice_ledger::{Ledger, MAX_ENTRIES, ROUTINE_BLOCKS_MAX};
use lattice_planner::{Pool, Selection, Settings};
use lattice_protocol::*;

const FORGED: Signature = HexBytes([1; 64]);

fn entry(shard: u16, slot: u32, units: u64) -> Entry {
    Entry::Block(signed(Block { units, ..block(shard, slot) }))
}

fn select(pool: &mut Pool, ledger: &Ledger, limit: usize) -> Selection {
    let are_signed = |entries: &[Entry]| entries.iter().all(|entry| *entry.signature() != FORGED);
    pool.select(ledger, &Settings::default(), limit, are_signed)
}

#[test]
fn a_batch_takes_one_wanted_entry_for_each_subject() {
    let (mut pool, mut net, logged) = (Pool::default(), Net::new(4, 1, 1), entry(0, 1, 1));
    net.log_one(logged);
    pool.add(1, vec![logged, entry(1, 1, 1), entry(1, 1, 1), entry(1, 1, 2)]);
    pool.add(2, vec![entry(1, 1, 1), entry(2, 1, 1)]);
    let selection = select(&mut pool, &net.ledger, MAX_ENTRIES);
    assert_eq!(selection.entries, [entry(1, 1, 1), entry(2, 1, 1)]);
    assert!(selection.forgers.is_empty());
}

#[test]
fn a_forger_is_named_and_cannot_crowd_out_the_true_entry() {
    let (mut pool, true_one) = (Pool::default(), entry(0, 1, 2));
    pool.add(1, vec![Entry::Block(Signed { message: block(0, 1), signature: FORGED })]);
    pool.add(2, vec![true_one]);
    let selection = select(&mut pool, &Net::new(4, 1, 1).ledger, MAX_ENTRIES);
    assert_eq!((selection.entries, selection.forgers), (vec![true_one], vec![1]));
}

#[test]
fn a_flood_of_blocks_neither_fills_a_batch_nor_delays_another_peers_entry() {
    let (mut pool, honest) = (Pool::default(), entry(1, 1, 1));
    let flood: Vec<_> = (0..1500).map(|slot| entry(0, slot, 1)).collect();
    (0..30).for_each(|peer| pool.add(peer, flood.clone()));
    pool.add(30, vec![honest]);
    let ledger = Net::new(4, 1, 1).ledger;
    assert!(select(&mut pool, &ledger, 31).entries.contains(&honest));
    assert_eq!(select(&mut pool, &ledger, MAX_ENTRIES).entries.len(), ROUTINE_BLOCKS_MAX);
}

#[test]
fn a_shards_newest_blocks_are_logged_beside_the_oldest_of_its_backlog() {
    let mut pool = Pool::default();
    pool.add(0, (0..100).map(|slot| entry(0, slot, 1)).collect());
    let chosen = select(&mut pool, &Net::new(4, 1, 1).ledger, MAX_ENTRIES).entries;
    assert_eq!(chosen, Vec::from_iter((0..7).chain(97..100).map(|slot| entry(0, slot, 1))));
}

#[test]
fn a_peers_queue_is_bounded() {
    let (mut pool, ledger) = (Pool::default(), Net::new(4, 1, 1).ledger);
    pool.add(1, (0..1500).map(|slot| entry(0, slot, 1)).collect());
    let batch_size = || select(&mut pool, &ledger, MAX_ENTRIES).entries.len();
    let kept: usize = std::iter::repeat_with(batch_size).take_while(|&size| size > 0).sum();
    assert_eq!(kept, 1024);
}

#[test]
fn copies_and_versions_of_one_report_push_no_honest_one_out() {
    for versions in [1, 700] {
        let (mut pool, mut net) = (Pool::default(), Net::new(900, 3, 30));
        let (block, ..) = net.disputed();
        let rest = net.unreported(block);
        let (liar, honest) = (rest[0], &rest[1..]);
        pool.add(liar, (0..versions).map(|ms| report(liar, block, valid(400 + ms))).collect());
        for &peer in honest {
            pool.add(peer, vec![report(liar, block, valid(400)), report(peer, block, timeout())]);
        }
        let entries = select(&mut pool, &net.ledger, MAX_ENTRIES).entries;
        assert_eq!(entries.iter().filter(|entry| entry.validator() == Some(liar)).count(), 1);
        assert!(net.log(&entries).counted.len() > net.ledger.rules().quorum());
        assert!(net.open(block).dispute().unwrap().decided_us.is_some());
    }
}

#[test]
fn only_a_height_that_opens_or_decides_a_dispute_is_hastened() {
    let (mut net, settings) = (Net::new(45, 1, 3), Settings::default());
    let is_hastened = |net: &Net, entries: &[Entry]| {
        let mut pool = Pool::default();
        entries.iter().for_each(|entry| pool.add(entry.validator().unwrap(), vec![*entry]));
        settings.pace_with(&pool, &net.ledger) < settings.pace(&net.ledger)
    };
    let (block, _) = net.backed();
    let (checker, others) = (net.checkers(block)[0], net.unreported(block));
    let stranger = *others.iter().find(|v| !net.checkers(block).contains(v)).unwrap();
    assert!(!is_hastened(&net, &[report(checker, block, valid(300))]));
    assert!(!is_hastened(&net, &[report(stranger, block, timeout())]));
    assert!(is_hastened(&net, &[report(checker, block, timeout())]));

    net.log_one(report(checker, block, timeout()));
    let reports: Vec<_> =
        net.unreported(block).into_iter().map(|by| report(by, block, timeout())).collect();
    // With the opener's, a quorum of 30.
    assert!(!is_hastened(&net, &reports[..28]) && is_hastened(&net, &reports[..29]));
}
