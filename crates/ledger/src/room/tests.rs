//! A ledger whose capped tables are all full.

use crate::{
    Arrears, Chance, Effects, Lapsed, Ledger, MAX_LEDGER_BYTES, OpenBlock, SECOND_US, Vote,
    WaitingBlock, lapsed::MOST_KEPT, lapsing::MOST_KEPT_FOR_BACKLOGS, shard::Shard, steps,
};
use lattice_protocol::*;
use std::sync::Arc;

/// Slots and times from here on take the most bytes.
const FIRST_SLOT: u32 = 1 << 30;
const FIRST_US: u64 = 1 << 50;
const HEAD: Parent =
    Parent { slot: FIRST_SLOT, digest: HexBytes([7; 32]), result: HexBytes([8; 32]) };
/// For each row that the ledger has.
const MOST_LOOKS: usize = 24;

fn signed<T>(message: T) -> Signed<T> {
    Signed { message, signature: <_>::default() }
}

fn reading(finding: Finding) -> Reading {
    Reading { finding, time_us: 400_000, ratio_ppm: 1_000_000, probe_ns: 1_000_000 }
}

fn child(shard: u16, parent: Parent) -> Manifest {
    let (salt, result) = <_>::default();
    let block = Block { shard, slot: parent.slot + 1, units: u64::MAX, salt, result };
    let content = Content::of(&[0; 200]);
    Manifest { parent: Some(parent), data: content, code: content, ..block.into() }
}

fn apply(ledger: &mut Ledger, step_us: u64, entries: &[Entry]) -> Effects {
    let now_us = ledger.now_us + step_us;
    let chance = Chance { beacon: Digest::default(), term: now_us, starts_term: true };
    ledger.apply(now_us, chance, entries, &[])
}

/// The latest slots and the gaps of every shard, the lapsed blocks, and what validators owe.
fn with_a_long_past(validators: u16) -> Ledger {
    let rules = Rules {
        validators,
        shards: MAX_SHARDS,
        checkers: 30.min(validators - 3),
        ..Rules::default()
    };
    let heads = (0..MAX_SHARDS).map(|shard| (shard, HEAD)).collect();
    let mut ledger = Ledger::new(&rules).with_heads(&heads);
    apply(&mut ledger, FIRST_US, &[]);
    let mut shard = Shard::default();
    for nth in 0..1022 + MOST_KEPT_FOR_BACKLOGS as u32 / u32::from(MAX_SHARDS) {
        let slot = FIRST_SLOT - nth * 20_000;
        shard.record(&BlockRef { shard: 0, slot, digest: <_>::default() }, FIRST_US);
    }
    ledger.blocks.shards.fill(Arc::new(shard));
    let old = |nth: usize| {
        let slot = FIRST_SLOT / 2 + nth as u32;
        let block = child(nth as u16 % MAX_SHARDS, Parent { slot, ..HEAD });
        WaitingBlock { block, reference: block.reference(), logged_us: FIRST_US, reports: vec![] }
    };
    for old in (0..MOST_KEPT).map(old) {
        ledger.blocks.note_lapse(&old.reference, Some(Lapsed::bare(&old, FIRST_US)));
    }
    for (validator, WaitingBlock { block, reference, logged_us, .. }) in
        (0..validators).zip((0..).map(old))
    {
        let owed = Arrears { block, reference, logged_us, is_urgent: false };
        Arc::make_mut(&mut ledger.roster.arrears).insert(validator, owed);
    }
    ledger
}

/// Each shard in turn logs all the blocks of a chain that it can. The first `parked` of each lack their
/// data, and the rest wait for those.
fn filled(validators: u16, parked: u32) -> Ledger {
    let mut ledger = with_a_long_past(validators);
    let order = ledger.windows().order(0);
    let mut next = Vec::from_iter((0..MAX_SHARDS).map(|shard| child(shard, HEAD)));
    for block in &mut next {
        while ledger.wants(&Entry::Block(signed(*block))) {
            let mut open = OpenBlock::new(*block, order.clone(), 3, FIRST_US);
            if block.slot <= FIRST_SLOT + parked {
                open.votes.fill(Vote::Lacking);
                open.parked_us = Some(FIRST_US);
                ledger.blocks.insert(open);
            } else {
                ledger.keep_waiting(&open);
            }
            *block = child(block.shard, block.as_parent());
        }
    }
    assert!(next.iter().all(|it| it.slot > FIRST_SLOT + 1), "a shard has no room for any block");
    ledger
}

fn rows(ledger: &Ledger) -> usize {
    ledger.undecided_blocks().count() + MOST_KEPT
}

fn assert_fits(ledger: &Ledger) {
    let bytes = postcard::to_stdvec(ledger).unwrap().len();
    assert!(bytes <= MAX_LEDGER_BYTES, "{bytes} bytes");
}

/// One height, after which no block is left undecided.
fn end_all(mut ledger: Ledger, step_us: u64, entries: &[Entry]) -> (Ledger, Effects) {
    let undecided = ledger.undecided_blocks().count();
    let effects =
        steps::within(MOST_LOOKS * rows(&ledger), || apply(&mut ledger, step_us, entries));
    assert_eq!(effects.verdicts.len() + effects.lapsed.len(), undecided);
    assert_fits(&ledger);
    (ledger, effects)
}

fn readings_of_roots(ledger: &Ledger, finding: Finding) -> Vec<Entry> {
    let roots = ledger.open_blocks().filter(|open| open.block.parent == Some(HEAD));
    let readings = roots.flat_map(|open| {
        let (block, reading) = (open.reference, reading(finding));
        let read = move |&validator| Entry::Vouch(BlockReading { validator, block, reading });
        open.order.first(40).iter().map(read)
    });
    readings.collect()
}

#[test]
fn the_fullest_ledger_fits_a_snapshot_and_all_its_blocks_can_lapse_in_one_height() {
    for (validators, parked) in [(10, 1), (10, 32), (MAX_VALIDATORS, 1), (MAX_VALIDATORS, 32)] {
        let ledger = filled(validators, parked);
        assert_fits(&ledger);
        let (ledger, effects) = end_all(ledger, 300 * SECOND_US, &[]);
        assert_eq!(effects.verdicts, []);
        assert!((0..MAX_SHARDS).all(|shard| ledger.lapsed_block(shard, FIRST_SLOT + 1).is_some()));
    }
}

#[test]
fn all_its_blocks_can_get_their_verdicts_in_one_height() {
    let ledger = filled(40, 1);
    for (finding, decision) in
        [(Finding::Valid, Decision::Accept), (Finding::Invalid, Decision::Reject)]
    {
        let (_, effects) = end_all(ledger.clone(), 1, &readings_of_roots(&ledger, finding));
        assert!(
            effects.lapsed.is_empty() && effects.verdicts.iter().all(|it| it.decision == decision)
        );
    }
}

/// Each objection makes the ledger ask whether its author has a dispute open, and each bad block with a
/// plain vouch whether the network is calm.
#[test]
fn liars_who_report_on_all_its_blocks_make_no_height_walk_the_table_for_each() {
    let mut ledger = filled(10, 32);
    let report = |validator, block, finding| {
        Entry::Report(signed(Report { validator, block, reading: reading(finding) }))
    };
    let mut entries = readings_of_roots(&ledger, Finding::Invalid);
    entries.retain(|it| it.validator() > Some(1) && it.subject().unwrap().shard >= MAX_SHARDS / 2);
    for block in ledger.open_references() {
        entries.extend([report(0, block, Finding::Invalid), report(1, block, Finding::Valid)]);
    }
    let effects = steps::within(MOST_LOOKS * rows(&ledger), || apply(&mut ledger, 1, &entries));
    assert_eq!(effects.opened.len(), 1);
}

#[test]
fn a_handover_that_retires_every_key_walks_each_table_a_few_times() {
    let mut ledger = filled(MAX_VALIDATORS, 32);
    let all = Signers::from_iter(0..MAX_VALIDATORS);
    steps::within(MOST_LOOKS * rows(&ledger), || ledger.drop_votes(&all));
    assert!(ledger.open_blocks().all(|open| open.count_lacking() == 0));
}
