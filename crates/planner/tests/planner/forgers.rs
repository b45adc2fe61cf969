//! A leader's pool against 299 of 900 validators that act together.

use crate::{harness::*, planned::Planned};
use lattice_ledger::Class;
use lattice_planner::{BatchRoom, Pool, Selection};
use lattice_protocol::*;
use std::{cell::Cell, ops::Range};

const FORGED: Signature = HexBytes([1; 64]);
/// They have the lowest seats, which win ties.
const LIARS: Range<ValidatorId> = 0..299;
const HONEST: ValidatorId = 899;

fn forged(block: impl Into<Manifest>) -> Signed<Manifest> {
    Signed { message: block.into(), signature: FORGED }
}

/// Also says how many signatures were checked.
fn select(pool: &mut Pool, net: &Planned) -> (Selection, usize) {
    let checks = Cell::new(0);
    let are_signed = |entries: &[Entry], sheets: &[Signed<Sheet>]| {
        checks.set(checks.get() + entries.len() + sheets.len());
        entries.iter().all(|entry| entry.signature() != Some(&FORGED))
            && sheets.iter().all(|sheet| sheet.signature != FORGED)
    };
    (pool.select(&net.net.ledger, &net.planner, BatchRoom::of(1500), are_signed), checks.get())
}

/// Shard 0 has a head in slot 1. Returns a child of that head in slot 3, and a rival with an unknown parent.
fn chained() -> (Planned, Manifest, Manifest) {
    let (mut net, head) = (Planned::new(900, 3, 30), Manifest::from(block(0, 1)).as_parent());
    net.net.ledger = net.net.ledger.clone().with_heads(&[(0, head)].into());
    let child = |parent| Manifest { parent: Some(parent), ..block(0, 3).into() };
    (net, child(head), child(Manifest::from(block(0, 2)).as_parent()))
}

#[test]
fn forgeries_for_a_blocks_slot_or_for_its_shards_places_do_not_cost_it_one_batch() {
    for slot_of in [|_| 1000, u32::from] {
        let (mut pool, net) = (Pool::default(), Planned::new(900, 3, 30));
        for liar in LIARS {
            pool.add_waiting(liar, vec![(forged(block(0, slot_of(liar))), 50 * SECOND)], 0);
        }
        let true_one = signed(block(0, 1000));
        pool.add_waiting(HONEST, vec![(true_one, 0)], 0);
        let (Selection { entries, forgers, .. }, _) = select(&mut pool, &net);
        assert_eq!((entries, forgers), (vec![Entry::Block(true_one)], LIARS.collect()));
    }
}

#[test]
fn a_rival_whose_parent_never_comes_keeps_no_block_out_and_its_forger_is_named() {
    let (net, child, orphan) = chained();
    for (rival, named) in [(forged(orphan), vec![0]), (signed(orphan), vec![])] {
        let mut pool = Pool::default();
        pool.add(0, vec![Entry::Block(rival)]);
        pool.add(HONEST, vec![Entry::Block(signed(child))]);
        let (Selection { entries, forgers, .. }, _) = select(&mut pool, &net);
        assert_eq!((entries, forgers), (vec![Entry::Block(signed(child))], named));
    }
}

#[test]
fn forged_reports_in_the_names_of_all_do_not_cost_a_dispute_one_batch() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(900, 3, 30));
    let (block, ..) = net.act(|net| net.disputed(Class::Short));
    let rest = net.net.unreported(block);
    let (liars, honest) = rest.split_at(260);
    for (nth, &liar) in liars.iter().enumerate() {
        let forge = |&by| {
            let Entry::Report(report) = report(by, block, valid(400)) else { unreachable!() };
            Entry::Report(Signed { signature: FORGED, ..report })
        };
        pool.add(liar, honest.iter().cycle().skip(nth).take(50).map(forge).collect());
    }
    // Those of validators that are cut off from the leader come through others too.
    honest.chunks(2).for_each(|pair| {
        pool.add(pair[0], pair.iter().map(|&by| report(by, block, timeout())).collect())
    });
    let (Selection { entries, forgers, .. }, _) = select(&mut pool, &net);
    assert_eq!(forgers.len(), liars.len());
    assert!(net.net.log(&entries).counted.len() >= net.net.ledger.rules().quorum());
}

#[test]
fn a_pool_full_of_rightly_signed_junk_leaves_a_node_its_shards_and_bounds_the_checks() {
    let (mut pool, (net, _, orphan)) = (Pool::default(), chained());
    for liar in LIARS {
        // Their producer lies too.
        let junk = |nth| Manifest { slot: 10 + 1024 * u32::from(liar) + nth, ..orphan };
        pool.add_waiting(liar, (0..1024).map(|nth| (signed(junk(nth)), 0)).collect(), 0);
    }
    pool.add(0, vec![Entry::Block(forged(block(1, 1)))]);
    let blocks = Vec::from_iter((1..40).map(|shard| (signed(block(shard, 1)), 0)));
    pool.add_waiting(HONEST, blocks, 0);
    let (Selection { entries, forgers, .. }, checks) = select(&mut pool, &net);
    assert_eq!((entries.len(), forgers), (39, vec![0]));
    assert!(checks < 1000, "{checks}");
}

#[test]
fn sheets_that_are_passed_on_are_few_in_all_and_take_no_room_from_an_authors_own() {
    let (mut pool, mut net) = (Pool::default(), Planned::new(900, 3, 30));
    let block = net.act(Net::submit);
    let brief = |validator| {
        let sheet = Sheet { validator, front: None, lines: vec![(block, valid(400))] };
        BriefSheet::of(&signed(sheet), 0, |_| true)
    };
    let briefs = Vec::from_iter((0..900).map(brief));
    LIARS.for_each(|liar| {
        LIARS.for_each(|of| pool.add_brief(liar, briefs[usize::from(of)].clone()))
    });
    (LIARS.end..900).for_each(|by| pool.add_brief(by, briefs[usize::from(by)].clone()));
    pool.read_briefs(&net.net.ledger);
    assert!(pool.len() <= 900 + 4096, "{}", pool.len());
    let sheets = select(&mut pool, &net).0.sheets;
    let entries = Vec::from_iter(sheets.iter().flat_map(|it| it.message.entries()));
    assert_eq!(net.net.log(&entries).accepted.len(), 1);
}

#[test]
fn in_the_calm_only_what_goes_into_the_batch_is_checked() {
    let (mut pool, net) = (Pool::default(), Planned::new(900, 3, 30));
    let backlog = Vec::from_iter((0..500).map(|slot| (signed(block(0, slot)), 0)));
    (0..3).for_each(|door| pool.add_waiting(door, backlog.clone(), 0));
    let (Selection { entries, .. }, checks) = select(&mut pool, &net);
    assert!(!entries.is_empty() && entries.len() < 500 && checks == entries.len());
}

/// The same in every run.
struct Dice(Cell<Digest>);

impl Dice {
    fn pick<T: Copy>(&self, all: &[T]) -> T {
        self.0.set(Digest::of(&[&self.0.get().0]));
        all[usize::from(self.0.get().0[0]) % all.len()]
    }

    fn reading(&self) -> Reading {
        let extremes = [0, 1, 1_000_000, u32::MAX];
        Reading {
            finding: self.pick(&[
                Finding::Valid,
                Finding::Valid,
                Finding::Timeout,
                Finding::Invalid,
            ]),
            time_us: self.pick(&[0, 1, 400_000, u64::MAX / 2, u64::MAX]),
            ratio_ppm: self.pick(&extremes),
            probe_ns: self.pick(&extremes),
        }
    }
}

/// Overflows are checked in tests, so any that a peer can reach ends this one.
#[test]
fn no_offer_of_a_liars_ends_a_leader_gets_a_forgery_logged_or_keeps_a_good_block_out() {
    for seed in 0..40u8 {
        let (dice, mut net) = (Dice(Digest::of(&[&[seed]]).into()), Planned::new(10, 2, 5));
        let head = Manifest::from(block(0, 0)).as_parent();
        let mut blocks = vec![block(9, 9).reference()];
        blocks.extend([(); 3].map(|()| net.act(Net::submit)));
        let (mut pool, slots) = (Pool::default(), [0, 1, 2, 3, 100, u32::MAX - 1, u32::MAX]);
        for height in 0..8 {
            for _ in 0..30 {
                let liar = dice.pick(&[0, 1, 2]);
                let is_forged = dice.pick(&Vec::from_iter(0..40)) == 0;
                let signature = if is_forged { FORGED } else { HexBytes([0; 64]) };
                // Only a forger can speak for others. Shard 1's producer is honest.
                let by = if is_forged {
                    dice.pick(&[0, 5, 9, 10, u16::MAX])
                } else {
                    dice.pick(&[0, 1, 2])
                };
                let shard = if is_forged { dice.pick(&[0, 1, u16::MAX]) } else { 0 };
                let parent = Parent { slot: dice.pick(&slots), ..head };
                let odd = Manifest {
                    parent: dice.pick(&[None, Some(parent)]),
                    units: dice.pick(&[0, 1, u64::MAX]),
                    ..block(shard, dice.pick(&[dice.pick(&slots), 200 + height])).into()
                };
                let odd = Signed { message: odd, signature };
                let line = || (dice.pick(&blocks), dice.pick(&[valid(400), dice.reading()]));
                match dice.pick(&[0, 1, 2, 3]) {
                    0 => pool.add(liar, vec![Entry::Block(odd)]),
                    1 => pool.add_waiting(liar, vec![(odd, dice.pick(&[0, u64::MAX]))], 0),
                    2 => {
                        let (block, reading) = line();
                        let message = Report { validator: by, block, reading };
                        pool.add(liar, vec![Entry::Report(Signed { message, signature })]);
                    }
                    _ => {
                        let lines = (0..dice.pick(&[0, 1, 3, 512, 513])).map(|_| line()).collect();
                        let message = Sheet { validator: by, front: None, lines };
                        let (serial, is_known) =
                            (dice.pick(&[0, u64::MAX]), dice.pick(&[true, false]));
                        pool.add_brief(
                            liar,
                            BriefSheet::of(&Signed { message, signature }, serial, |_| is_known),
                        );
                    }
                }
            }
            let good = Entry::Block(signed(block(1, 200 + height)));
            pool.add(9, vec![good]);
            let has_room =
                net.planner.has_room_for(&net.net.ledger, &block(1, 200 + height).into());
            net.planner.pace(&pool, &net.net.ledger, <_>::default());
            let Selection { mut entries, sheets, forgers, .. } = select(&mut pool, &net).0;
            assert!(forgers.iter().all(|&it| it < 3), "seed {seed}: {forgers:?}");
            assert!(entries.contains(&good) || !has_room, "seed {seed}, height {height}");
            let signatures = entries.iter().filter_map(Entry::signature);
            assert!(
                signatures.chain(sheets.iter().map(|it| &it.signature)).all(|it| *it != FORGED)
            );
            entries.extend(sheets.iter().flat_map(|it| it.message.entries()));
            blocks.extend(net.act(|net| net.log(&entries)).logged);
        }
    }
}
