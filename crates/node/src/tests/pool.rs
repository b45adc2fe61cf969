use super::{COMMITTEE, block, ledger};
use crate::{body::MAX_ENTRIES, pool::Pool};
use lattice_ledger::ROUTINE_BLOCKS_MAX;
use lattice_protocol::Entry;

#[test]
fn a_batch_takes_one_wanted_entry_for_each_subject() {
    let (mut pool, logged) = (Pool::default(), block(0, 1, 1));
    pool.add(1, vec![logged, block(1, 1, 1), block(1, 1, 1), block(1, 1, 2)]);
    pool.add(2, vec![block(1, 1, 1), block(2, 1, 1)]);
    let selection = pool.select(&ledger(1, &[logged]), &COMMITTEE, MAX_ENTRIES);
    assert_eq!(selection.entries, [block(1, 1, 1), block(2, 1, 1)]);
    assert!(selection.forgers.is_empty());
}

#[test]
fn a_forger_is_named_and_cannot_crowd_out_the_true_entry() {
    let (mut pool, true_one) = (Pool::default(), block(0, 1, 1));
    let Entry::Block(mut forged) = true_one else { unreachable!() };
    forged.message.units += 1;
    pool.add(1, vec![Entry::Block(forged)]);
    pool.add(2, vec![true_one]);
    let selection = pool.select(&ledger(1, &[]), &COMMITTEE, MAX_ENTRIES);
    assert_eq!((selection.entries, selection.forgers), (vec![true_one], vec![1]));
}

#[test]
fn a_flood_of_blocks_neither_fills_a_batch_nor_delays_another_peers_entry() {
    let (mut pool, honest) = (Pool::default(), block(1, 1, 1));
    let flood: Vec<_> = (0..1500).map(|slot| block(0, slot, 1)).collect();
    (0..30).for_each(|peer| pool.add(peer, flood.clone()));
    pool.add(30, vec![honest]);
    let ledger = ledger(1, &[]);
    assert!(pool.select(&ledger, &COMMITTEE, 31).entries.contains(&honest));
    assert_eq!(pool.select(&ledger, &COMMITTEE, MAX_ENTRIES).entries.len(), ROUTINE_BLOCKS_MAX);
}

#[test]
fn a_peers_queue_is_bounded() {
    let (mut pool, ledger) = (Pool::default(), ledger(1, &[]));
    pool.add(1, (0..1500).map(|slot| block(0, slot, 1)).collect());
    let batch_size = || pool.select(&ledger, &COMMITTEE, MAX_ENTRIES).entries.len();
    let kept: usize = std::iter::repeat_with(batch_size).take_while(|&size| size > 0).sum();
    assert_eq!(kept, 1024);
}
