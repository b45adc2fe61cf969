use crate::harness::*;
use lattice_ledger::{Admissibility, AlarmKind, Class, OffenceKind, Refusal, Vote};
use lattice_protocol::*;

#[test]
fn a_slot_takes_one_block_even_after_it_is_forgotten() {
    let mut net = Net::new(9, 1, 2);
    let entry = |slot| Entry::Block(signed(block(0, slot)));
    let rival = Block { units: 2, ..block(0, 0) };
    let admissions = net.log(&[entry(0), entry(0), Entry::Block(signed(rival))]).admissions;
    assert_eq!(
        admissions,
        [Admissibility::Admissible, Admissibility::Repeat, Refusal::OtherBlock.into()]
    );
    assert_eq!(net.log_one(report(0, rival.reference(), valid(1))), Refusal::OtherBlock.into());

    let accept = |net: &mut Net, slot| {
        net.read_all(&Vec::from_iter(0..9), block(0, slot).reference(), valid(1));
    };
    accept(&mut net, 0);
    assert_eq!(net.log_one(entry(0)), Admissibility::Repeat);
    for slot in 1..200 {
        assert_eq!(net.log_one(entry(slot)), Admissibility::Admissible);
        accept(&mut net, slot);
    }
    assert_eq!(net.log_one(entry(0)), Refusal::SlotTooOld(200).into());
    assert_eq!(net.log_one(report(0, block(0, 0).reference(), valid(1))), Admissibility::Late);
    assert_eq!(
        net.log_one(report(0, block(0, 200).reference(), valid(1))),
        Admissibility::UnknownBlock
    );
}

#[test]
fn a_flooding_shard_waits_and_others_do_not() {
    let mut net = Net::new(30, 1, 2);
    let flood: Vec<_> = (0..66).map(|slot| Entry::Block(signed(block(0, slot)))).collect();
    let effects = net.log(&flood);
    assert_eq!(effects.admissions[64..], [Refusal::ShardBusy.into(); 2]);
    assert_eq!(effects.alarms[0].kind, AlarmKind::Overloaded);
    assert_eq!(net.log_one(Entry::Block(signed(block(1, 0)))), Admissibility::Admissible);
    assert_eq!(net.wait(290).verdicts, []);
    net.report_all(&net.checkers(effects.logged[0]), effects.logged[0], valid(400));
    assert_eq!(
        net.log(&flood[64..]).admissions,
        [Admissibility::Admissible, Refusal::ShardBusy.into()]
    );
}

#[test]
fn all_shards_share_the_spare_places_and_each_keeps_its_own() {
    let mut net = Net::new(30, 1, 2);
    let logged = [(0, 40), (1, 70), (2, 70)].map(|(shard, count)| {
        let flood = (0..count).map(|slot| Entry::Block(signed(block(shard, slot))));
        net.log(&Vec::from_iter(flood)).logged.len()
    });
    assert_eq!(logged, [8 + 32, 8 + 24, 8]);
}

#[test]
fn refused_blocks_give_their_places_back_one_in_five_seconds() {
    let mut net = Net::new(9, 1, 2);
    let flood: Vec<_> = (0..10).map(|slot| Entry::Block(signed(block(3, slot)))).collect();
    let logged = net.log(&flood[..8]).logged;
    let passes: Vec<_> = logged.iter().flat_map(|&it| (0..5).map(move |v| pass(v, it))).collect();
    let alarms = net.log(&passes).alarms;
    assert!(alarms.iter().map(|it| (it.kind, it.shard)).eq([(AlarmKind::BadProducer, Some(3))]));
    assert_eq!(net.log_one(flood[8]), Refusal::ShardInDebt.into());
    assert_eq!(
        [5, 5, 10, 5, 15].map(|seconds| (net.wait(seconds), net.ledger.free_places(3)).1),
        [1, 2, 4, 5 + 56, 8 + 56]
    );
}

#[test]
fn a_burst_of_them_bars_the_spare_places_for_five_seconds_each() {
    let mut net = Net::new(9, 1, 2);
    let flood: Vec<_> = (0..40).map(|slot| Entry::Block(signed(block(3, slot)))).collect();
    let logged = net.log(&flood).logged;
    net.log(&Vec::from_iter(logged.iter().flat_map(|&it| (0..5).map(move |v| pass(v, it)))));
    let places = [5, 35, 144, 1].map(|seconds| (net.wait(seconds), net.ledger.free_places(3)).1);
    assert_eq!(places, [1, 8, 8, 8 + 56]);
}

#[test]
fn outside_a_dispute_a_report_approves_or_objects() {
    let mut net = Net::new(9, 1, 4);
    let (block, _) = net.backed();
    let checker = net.checkers(block)[0];
    for (validator, reading, refusal) in [
        (9, valid(400), Refusal::UnknownValidator),
        (checker, valid(3001), Refusal::NotDisputed),
        (checker, reading(Finding::Unfinished, 2999), Refusal::NotDisputed),
    ] {
        assert_eq!(net.log_one(report(validator, block, reading)), refusal.into());
    }
    assert_eq!(net.log_one(report(checker, block, valid(3000))), Admissibility::Admissible);
}

#[test]
fn an_objection_before_the_class_is_a_vote_and_counts_after_it() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let objector = net.order(block)[5];
    let objection = report(objector, block, timeout());
    assert!(net.ledger.wants(&objection));
    assert_eq!(net.log_one(objection), Refusal::MayNotOpen.into());
    assert_eq!(net.open(block).vote(objector), Vote::Bad);
    assert!(!net.ledger.wants(&objection));

    // It comes first in the batch, and all the approvals that would accept the block after it.
    let others = (0..30).filter(|&v| v != objector).map(|v| report(v, block, valid(400)));
    let effects = net.log(&[objection].into_iter().chain(others).collect::<Vec<_>>());
    assert_eq!((effects.opened, &effects.verdicts[0].slashed), (vec![block], &vec![objector]));
}

#[test]
fn a_pass_is_no_report() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let first = net.order(block)[0];
    let entries = [pass(first, block), unable(first, block), report(first, block, valid(400))];
    for entry in entries {
        assert_eq!(
            [entry; 2].map(|it| net.log_one(it)),
            [Admissibility::Admissible, Admissibility::Repeat]
        );
    }
    assert_eq!(net.log_one(unable(first, block)), Admissibility::Late);
}

#[test]
fn a_validators_first_reading_replaces_its_pass_and_is_no_report() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let entries = [pass(0, block), read(0, block, valid(1500))];
    for entry in entries {
        assert_eq!(
            [entry; 2].map(|it| net.log_one(it)),
            [Admissibility::Admissible, Admissibility::Repeat]
        );
    }
    assert_eq!(
        net.log(&[read(0, block, valid(400)), unable(0, block)]).admissions,
        [Admissibility::Late; 2]
    );
    assert!(!net.open(block).has_reported(0) && net.ledger.offences().next().is_none());

    assert_eq!(net.log_one(report(0, block, valid(400))), Admissibility::Admissible);
    assert_eq!(net.open(block).vote(0), Vote::Slow);
    let wild = Reading { ratio_ppm: 0, ..valid(400) };
    assert_eq!(net.log_one(read(1, block, wild)), Refusal::RatioOutOfRange.into());
}

#[test]
fn an_earlier_protocols_hint_counts_for_nothing() {
    let mut net = Net::new(4, 1, 1);
    let (block, cause) = (net.submit(), PassCause::Unsure { estimate_us: 400_000 });
    let hint = Entry::Pass(signed(Pass { validator: 0, block, cause }));
    assert_eq!(
        (net.ledger.admissibility(&hint), net.ledger.wants(&hint)),
        (Admissibility::Late, false)
    );
}

#[test]
fn a_further_hello_counts_after_a_silence_and_cannot_be_replayed() {
    let mut net = Net::new(9, 1, 2);
    net.wait(11);
    assert_eq!(net.log_one(net.hello(0, PROBE_NS)), Admissibility::Repeat);
    net.wait(1);
    let hello = net.hello(0, PROBE_NS);
    assert_eq!(net.log_one(hello), Admissibility::Admissible);
    net.wait(60);
    assert_eq!(net.log_one(hello), Admissibility::Repeat);
}

#[test]
fn a_second_version_is_kept_as_evidence_once_and_never_counted() {
    let mut net = Net::new(9, 2, 3);
    let (block, backers, _) = net.disputed(Class::Bad);
    assert_eq!(net.log_one(report(backers[0], block, valid(400))), Admissibility::Repeat);

    let second = report(backers[0], block, timeout());
    assert!(net.ledger.wants(&second));
    assert_eq!(net.log_one(second), Admissibility::Conflicting);
    assert!(!net.ledger.wants(&second) && !net.ledger.wants(&report(backers[0], block, valid(7))));
    assert_eq!(net.open(block).report_by(backers[0]).unwrap().reading(), valid(400));
    let offence = net.ledger.offences().next().unwrap();
    assert_eq!(offence.kind, OffenceKind::DoubleReport);
    assert_eq!(offence.first.unwrap().message.reading, valid(400));
}

#[test]
fn a_wild_ratio_is_refused_and_kept_as_evidence() {
    let mut net = Net::new(9, 2, 3);
    let (block, ..) = net.disputed(Class::Bad);
    let validator = net.unreported(block)[0];
    let with_ratio = |ratio_ppm| report(validator, block, Reading { ratio_ppm, ..valid(400) });
    for ratio_ppm in [0, 99_999, 10_000_001] {
        assert_eq!(net.log_one(with_ratio(ratio_ppm)), Refusal::RatioOutOfRange.into());
    }
    assert!(net.ledger.offences().map(|offence| offence.kind).eq([OffenceKind::RefusedRatio]));
    assert_eq!(net.log_one(with_ratio(100_000)), Admissibility::Admissible);
}

#[test]
fn an_unfinished_report_must_refute_the_backers() {
    let mut net = Net::new(9, 2, 3);
    let (block, ..) = net.disputed(Class::Bad);
    let validator = net.unreported(block)[0];
    let stopped_at = |ms| report(validator, block, reading(Finding::Unfinished, ms));
    assert_eq!(net.log_one(stopped_at(800)), Refusal::TooShallow.into());
    assert_eq!(net.log_one(stopped_at(801)), Admissibility::Admissible);
}
