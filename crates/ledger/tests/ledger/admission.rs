use crate::harness::*;
use lattice_ledger::{OffenceKind, Refusal, Standing};
use lattice_protocol::*;

#[test]
fn a_slot_takes_one_block_even_after_it_is_forgotten() {
    let mut net = Net::new(9, 1, 2);
    let entry = |slot| Entry::Block(signed(block(0, slot)));
    let rival = Block { units: 2, ..block(0, 0) };
    let standings = net.log(&[entry(0), entry(0), Entry::Block(signed(rival))]).standings;
    assert_eq!(standings, [Standing::Admissible, Standing::Repeat, Refusal::OtherBlock.into()]);
    assert_eq!(net.log_one(report(0, rival.reference(), valid(1))), Refusal::OtherBlock.into());

    net.wait(50);
    assert_eq!(net.log_one(entry(0)), Standing::Repeat);
    for slot in 1..200 {
        assert_eq!(net.after(50 * SECOND, &[entry(slot)]).standings, [Standing::Admissible]);
    }
    assert_eq!(net.log_one(entry(0)), Refusal::SlotTooOld.into());
    assert_eq!(net.log_one(report(0, block(0, 0).reference(), valid(1))), Standing::Late);
    assert_eq!(net.log_one(report(0, block(0, 200).reference(), valid(1))), Standing::UnknownBlock);
}

#[test]
fn a_flooding_shard_waits_and_others_do_not() {
    let mut net = Net::new(30, 1, 2);
    let flood: Vec<_> = (0..70).map(|slot| Entry::Block(signed(block(0, slot)))).collect();
    assert_eq!(net.log(&flood).standings[64..], [Refusal::ShardBusy.into(); 6]);
    assert_eq!(net.ledger.open_blocks().filter(|open| !open.backers.is_empty()).count(), 10);
    assert_eq!(net.log_one(Entry::Block(signed(block(1, 0)))), Standing::Admissible);
    assert_eq!(net.backers(block(1, 0).reference()).len(), 1);
    net.wait(40);
    assert!(net.ledger.wants(&flood[64]));
}

#[test]
fn only_a_drawn_backer_counts_and_only_with_a_vouch() {
    let mut net = Net::new(9, 1, 2);
    let block = net.submit();
    let backer = net.backers(block)[0];
    for (validator, reading, refusal) in [
        ((backer + 1) % 9, valid(400), Refusal::NoSeat),
        (9, valid(400), Refusal::UnknownValidator),
        (backer, valid(1001), Refusal::NotAVouch),
        (backer, timeout(), Refusal::NotAVouch),
        (backer, reading(Finding::Unfinished, 2500), Refusal::NotAVouch),
    ] {
        assert_eq!(net.log_one(report(validator, block, reading)), refusal.into());
    }
    assert_eq!(net.log_one(report(backer, block, valid(1000))), Standing::Admissible);
}

#[test]
fn a_second_version_is_kept_as_evidence_once_and_never_counted() {
    let mut net = Net::new(9, 2, 3);
    let (block, backers, _) = net.disputed();
    assert_eq!(net.log_one(report(backers[0], block, valid(400))), Standing::Repeat);

    let second = report(backers[0], block, timeout());
    assert!(net.ledger.wants(&second));
    assert_eq!(net.log_one(second), Standing::Conflicting);
    assert!(!net.ledger.wants(&second) && !net.ledger.wants(&report(backers[0], block, valid(7))));
    assert_eq!(net.open(block).report_by(backers[0]).unwrap().reading(), valid(400));
    let offence = net.ledger.offences().next().unwrap();
    assert_eq!(offence.kind, OffenceKind::DoubleReport);
    assert_eq!(offence.first.unwrap().message.reading, valid(400));
}

#[test]
fn a_wild_ratio_is_refused_and_kept_as_evidence() {
    let mut net = Net::new(9, 2, 3);
    let (block, ..) = net.disputed();
    let validator = net.unreported(block)[0];
    let with_ratio = |ratio_ppm| report(validator, block, Reading { ratio_ppm, ..valid(400) });
    for ratio_ppm in [0, 99_999, 10_000_001] {
        assert_eq!(net.log_one(with_ratio(ratio_ppm)), Refusal::RatioOutOfRange.into());
    }
    assert!(net.ledger.offences().map(|offence| offence.kind).eq([OffenceKind::RefusedRatio]));
    assert_eq!(net.log_one(with_ratio(100_000)), Standing::Admissible);
}

#[test]
fn an_unfinished_report_must_refute_the_backers() {
    let mut net = Net::new(9, 2, 3);
    let (block, ..) = net.disputed();
    let validator = net.unreported(block)[0];
    let stopped_at = |ms| report(validator, block, reading(Finding::Unfinished, ms));
    assert_eq!(net.log_one(stopped_at(800)), Refusal::TooShallow.into());
    assert_eq!(net.log_one(stopped_at(801)), Standing::Admissible);
}
