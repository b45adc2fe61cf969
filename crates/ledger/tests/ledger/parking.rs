//! Lack of data is never a verdict (E7, B8, B9).

use crate::{
    changes::{keys, pass_motion},
    harness::*,
};
use lattice_ledger::{
    Admissibility, AlarmKind, Effects, OWN_PLACES, PARKING_PLACES, Refusal, SPARE_PLACES,
};
use lattice_protocol::*;
use std::{collections::BTreeSet, ops::Range};

fn all_lack(net: &mut Net, by: impl IntoIterator<Item = ValidatorId>, block: BlockRef) {
    let claims = Vec::from_iter(by.into_iter().map(|id| lacks(id, block)));
    assert_eq!(net.log(&claims).verdicts, []);
}

fn all_read(net: &mut Net, by: Range<ValidatorId>, block: BlockRef, reading: Reading) -> Effects {
    net.read_all(&Vec::from_iter(by), block, reading)
}

fn send(net: &mut Net, block: Block) -> Admissibility {
    net.log_one(Entry::Block(signed(block)))
}

#[track_caller]
fn assert_waits(net: &mut Net, seconds: u64) {
    for _ in 0..seconds {
        let Effects { verdicts, opened, lapsed, .. } = net.wait(1);
        assert_eq!((verdicts, opened, lapsed), (vec![], vec![], vec![]));
    }
}

fn let_lapse(net: &mut Net, block: BlockRef) {
    assert!(net.open(block).is_parked());
    let effects = net.wait(300);
    assert!(effects.lapsed.contains(&block) && effects.verdicts.is_empty());
}

/// In seconds from the block's logging.
fn life_s(verdict: &Verdict) -> u64 {
    (verdict.closed_us - verdict.logged_us) / SECOND
}

#[test]
fn the_stuck_count_as_lacking_and_each_says_so_once() {
    let mut net = Net::new(4, 1, 3);
    let block = net.submit();
    let stuck = |validator| Entry::Pass(signed(Pass { validator, block, cause: PassCause::Stuck }));
    net.log(&[lacks(0, block), stuck(1)]);
    assert!(net.open(block).is_parked() && !net.open(block).is_stuck());
    net.log(&[stuck(0)]);
    assert!(net.open(block).is_stuck());
    for again in [stuck(0), stuck(1), lacks(1, block)] {
        assert_eq!(net.log_one(again), Admissibility::Repeat);
    }
    assert_waits(&mut net, 200);
    assert_eq!(all_read(&mut net, 0..4, block, valid(400)).verdicts[0].decision, Decision::Accept);
}

#[test]
fn data_that_comes_minutes_late_costs_no_verdict_even_beside_a_false_objection() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    let order = net.order(block);
    net.log(&[report(order[899], block, timeout())]);
    assert_waits(&mut net, 8);
    // Dead seats and liars make the margin take a second round.
    all_lack(&mut net, order[..20].to_vec(), block);
    assert_waits(&mut net, 10);
    all_lack(&mut net, order[20..35].to_vec(), block);
    assert_waits(&mut net, 240);
    assert!(net.ledger.alarms().is_empty(), "waiting for data is no overload");
    assert_eq!(net.read_all(&order[..35], block, valid(400)).opened, [block]);
    let reports = Vec::from_iter(order[..899].iter().map(|&id| guarded(id, block, valid(400))));
    let verdict = net.log(&reports).verdicts.pop().unwrap_or_else(|| net.verdict_within(5));
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![order[899]]));
}

#[test]
fn a_block_that_was_parked_has_the_rest_of_its_minute_to_catch_its_backers() {
    let mut net = Net::new(900, 3, 30);
    let (block, _) = net.backed();
    let silent = net.silent(block);
    net.wait(8);
    all_lack(&mut net, silent[..50].to_vec(), block);
    net.wait(45);
    net.read_all(&silent[..50], block, overrun());
    assert_eq!(net.log(&[guarded(silent[0], block, overrun())]).opened, [block]);
    assert_waits(&mut net, 30);
}

#[test]
fn a_block_whose_data_never_comes_lapses_and_only_the_same_can_be_sent_again() {
    let (mut net, sent) = (Net::new(4, 1, 3), block(0, 0));
    let reference = net.submit();
    all_lack(&mut net, 0..4, reference);
    assert_waits(&mut net, 299);
    let effects = net.wait(1);
    assert_eq!((effects.lapsed, effects.verdicts), (vec![reference], vec![]));
    assert_eq!(
        (effects.alarms[0].kind, effects.alarms[0].shard),
        (AlarmKind::BadProducer, Some(0))
    );
    assert_eq!(net.log_one(read(0, reference, valid(100))), Admissibility::UnknownBlock);
    assert_eq!(send(&mut net, Block { units: 2, ..sent }), Refusal::OtherBlock.into());
    assert_eq!(send(&mut net, sent), Admissibility::Admissible);
    let verdicts = all_read(&mut net, 0..4, reference, valid(100)).verdicts;
    assert_eq!((verdicts[0].sequence, verdicts[0].decision), (0, Decision::Accept));
    assert_eq!(send(&mut net, sent), Admissibility::Repeat);
}

#[test]
fn a_block_that_even_one_lacks_is_not_given_up_as_unchecked() {
    let mut net = Net::new(9, 1, 3);
    let block = net.submit();
    all_lack(&mut net, 0..1, block);
    all_read(&mut net, 1..4, block, valid(100));
    assert_waits(&mut net, 299);
    assert_eq!(net.wait(1).lapsed, [block]);
}

#[test]
fn a_report_from_before_a_lapse_binds_the_block_when_it_is_sent_again() {
    let (mut net, sent) = (Net::new(10, 1, 6), block(0, 0));
    let block = net.submit();
    let (vouch, objection) = (report(0, block, valid(300)), report(1, block, timeout()));
    net.log(&[vouch, objection, read(2, block, overrun())]);
    let second_versions =
        [report(0, block, valid(400)), report(1, block, valid(400)), read(2, block, valid(400))];
    for _ in 0..2 {
        all_lack(&mut net, 3..10, block);
        let_lapse(&mut net, block);
        let standings = [vouch, second_versions[0], objection].map(|it| net.log_one(it));
        let held = Refusal::MayNotOpen.into();
        assert_eq!(standings, [Admissibility::Repeat, Admissibility::Conflicting, held]);
        let again = net.log(&[&second_versions[..], &[Entry::Block(signed(sent))]].concat());
        let expected = [Admissibility::Conflicting, held, Admissibility::Late];
        assert_eq!((&again.admissions[..3], again.counted), (&expected[..], vec![]));
    }
    assert_eq!(all_read(&mut net, 3..10, block, valid(400)).opened, [block]);
    let reports = Vec::from_iter((3..10).map(|id| guarded(id, block, valid(400))));
    let verdict = net.log(&reports).verdicts.pop().unwrap_or_else(|| net.verdict_within(20));
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![1]));
    assert_eq!(Entry::Report(verdict.reports[0].report(block)), vouch);
}

/// Those who had run it may have deleted its bytes since.
#[test]
fn no_vote_from_before_a_lapse_helps_to_accept_a_block() {
    for vote in [read, report] {
        let mut net = Net::new(4, 1, 3);
        let reference = net.submit();
        net.log(&[0, 1].map(|id| vote(id, reference, valid(100))));
        all_lack(&mut net, 2..4, reference);
        let_lapse(&mut net, reference);
        assert_eq!(send(&mut net, block(0, 0)), Admissibility::Admissible);
        all_lack(&mut net, 2..3, reference);
        assert_waits(&mut net, 60);
        all_lack(&mut net, 0..2, reference);
        assert!(net.open(reference).is_parked());
        let verdicts = all_read(&mut net, 0..3, reference, valid(100)).verdicts;
        assert_eq!(verdicts[0].decision, Decision::Accept);
    }
}

/// A lying leader has kept them, and logs the block while its producer is away.
#[test]
fn readings_from_before_a_lapse_cannot_be_logged_again() {
    let mut net = Net::new(4, 1, 3);
    let (reference, mut kept) = (net.submit(), Vec::new());
    for _ in 0..2 {
        let ballot = net.ledger.ballot(reference);
        kept.extend([0, 1].map(|id| read(id, ballot, valid(100))));
        net.log(&kept);
        assert_eq!(net.open(reference).readings.len(), 2);
        all_lack(&mut net, 2..4, reference);
        let_lapse(&mut net, reference);
        send(&mut net, block(0, 0));
        assert_eq!(net.log(&kept).read, []);
    }
    let own = read(0, net.ledger.ballot(reference), valid(100));
    assert_eq!(all_read(&mut net, 1..4, reference, valid(100)).verdicts[0].block(), reference);
    assert_eq!(net.log_one(own), Admissibility::Late);
}

#[test]
fn a_plain_vouch_from_before_a_lapse_still_costs_a_bad_blocks_backer_its_stake() {
    let mut net = Net::new(4, 1, 3);
    let reference = net.submit();
    net.log(&[report(0, reference, valid(100))]);
    all_lack(&mut net, 1..4, reference);
    let_lapse(&mut net, reference);
    send(&mut net, block(0, 0));
    assert_eq!(all_read(&mut net, 1..4, reference, overrun()).verdicts, []);
    net.log(&[1, 2, 3].map(|id| guarded(id, reference, overrun())));
    assert_eq!(net.ledger.validator(0).stake, 0);
}

#[test]
fn blocks_that_are_sent_again_share_the_orders_of_their_height() {
    let mut net = Net::new(100, 3, 30);
    let old = Vec::from_iter((0..40).map(|shard| Entry::Block(signed(block(shard, 0)))));
    for reference in net.log(&old).logged {
        all_lack(&mut net, 0..100, reference);
    }
    assert_eq!(net.wait(300).lapsed.len(), 40);
    let new = (0..40).map(|shard| Entry::Block(signed(block(shard, 1))));
    let logged = net.log(&Vec::from_iter(old.into_iter().chain(new))).logged;
    let orders = BTreeSet::from_iter(logged.iter().map(|&block| net.order(block)));
    assert_eq!((logged.len(), orders.len()), (80, 64));
}

/// Validator 1 objects to a parked block and rotates its key, while its producer keeps sending it. Returns
/// the height of the handover, at one a second.
fn handover_beside_a_parked_block() -> (Net, Option<u64>) {
    let (mut net, sent) = (Net::new(4, 1, 3), block(0, 0));
    let block = net.submit();
    net.log(&[report(1, block, timeout())]);
    all_lack(&mut net, [0, 2, 3], block);
    pass_motion(&mut net, &[keys(1, 0)]);
    let handover = (2..500).find(|&height| {
        net.after(SECOND, &[Entry::Block(signed(sent))]);
        net.ledger.govern(height, &[]);
        net.ledger.handover().is_some()
    });
    (net, handover)
}

#[test]
fn a_parked_block_keeps_a_leaver_only_until_it_lapses_and_then_never_returns() {
    let (mut net, handover) = handover_beside_a_parked_block();
    assert!(handover.is_some_and(|height| height > 300), "{handover:?}");
    assert_eq!(send(&mut net, block(0, 0)), Refusal::SlotTooOld(1).into());
}

#[test]
#[should_panic(expected = "the handover waits for data")]
fn known_issue_k26_a_parked_block_puts_a_handover_off_only_once() {
    let (_, handover) = handover_beside_a_parked_block();
    assert!(handover.unwrap() <= 3 * SNAPSHOT_HEIGHTS, "the handover waits for data");
}

#[test]
#[should_panic(expected = "its slot is closed without a verdict")]
fn known_issue_k128_a_lapsed_block_gets_a_verdict_though_its_objector_has_new_keys() {
    let mut net = Net::new(4, 1, 3);
    let reference = net.submit();
    net.log(&[report(1, reference, timeout())]);
    all_lack(&mut net, [0, 2, 3], reference);
    let_lapse(&mut net, reference);
    crate::chains::enact(&mut net, &[keys(1, 0)]);
    send(&mut net, block(0, 0));
    all_read(&mut net, 0..4, reference, valid(100));
    assert_eq!(net.ledger.verdict_count(), 1, "its slot is closed without a verdict");
}

#[test]
#[should_panic(expected = "the lost blocks keep a good one out")]
fn known_issue_k150_a_shard_that_has_lost_a_burst_of_data_takes_a_new_block() {
    let mut net = Net::new(4, 1, 3);
    let burst = Vec::from_iter((0..40).map(|slot| Entry::Block(signed(block(0, slot)))));
    for lost in net.log(&burst).logged {
        all_lack(&mut net, 0..4, lost);
    }
    assert_waits(&mut net, 50);
    let anew = send(&mut net, block(0, 40));
    assert_eq!(anew, Admissibility::Admissible, "the lost blocks keep a good one out");
}

#[test]
fn a_third_that_claims_to_lack_the_data_parks_nothing() {
    for (validators, checkers) in [(4, 2), (9, 5), (100, 30), (900, 30)] {
        let mut net = Net::new(validators, 1, checkers);
        let liars = net.ledger.rules().faulty() as ValidatorId;
        for _ in 0..100 {
            let block = net.submit();
            all_lack(&mut net, 0..liars, block);
            assert!(!net.open(block).is_parked());
            let verdicts = all_read(&mut net, liars..validators, block, valid(100)).verdicts;
            assert_eq!(verdicts[0].decision, Decision::Accept);
        }
    }
}

/// Of 99, the first `liars` claim in turn to lack the data and keep being heard. The next are dead, up to 33.
fn beside_claims(liars: ValidatorId, answers: impl Fn(BlockRef) -> Vec<Entry>) -> Verdict {
    let mut net = Net::new(99, 3, 30);
    net.wait(30);
    let block = net.submit();
    net.log(&answers(block));
    let decided = (0..300).find_map(|second| {
        let claims = (0..liars).filter(|id| id % 8 == second).map(|id| lacks(id, block));
        let hellos = (0..liars).map(|id| net.hello(id, PROBE_NS));
        net.after(SECOND, &Vec::from_iter(claims.chain(hellos))).verdicts.pop()
    });
    decided.expect("a verdict")
}

#[test]
fn liars_who_claim_to_lack_the_data_delay_no_tie_beside_dead_validators() {
    for liars in [1, 16, 32] {
        for (ayes, decision) in
            [(33, Decision::Reject), (20, Decision::Reject), (49, Decision::Accept)]
        {
            let verdict = beside_claims(liars, |block| {
                let answer = |id| if id < 33 + ayes { valid(900) } else { valid(2500) };
                Vec::from_iter((33..99).map(|id| read(id, block, answer(id))))
            });
            assert!(
                verdict.decision == decision && life_s(&verdict) < 45,
                "{liars}, {ayes}: {verdict:?}"
            );
        }
    }
}

#[test]
fn nor_do_they_delay_a_dispute_that_too_few_answer() {
    for liars in [1, 16, 33] {
        let verdict = beside_claims(liars, |block| vec![report(98, block, timeout())]);
        assert!(verdict.alarm == Some(Alarm::NoQuorum) && life_s(&verdict) <= 55, "{verdict:?}");
    }
}

#[test]
fn one_that_lacks_the_data_beside_a_dead_one_holds_up_no_block_among_four() {
    for (reading, decision) in [(valid(100), Decision::Accept), (overrun(), Decision::Reject)] {
        let mut net = Net::new(4, 1, 3);
        let block = net.submit();
        all_lack(&mut net, 1..2, block);
        all_read(&mut net, 2..4, block, reading);
        assert_eq!(net.verdict_within(13).decision, decision);
    }
}

#[test]
fn a_third_against_a_third_for_and_a_third_that_lacks_the_data_decide_nothing() {
    let mut net = Net::new(99, 3, 30);
    let block = net.submit();
    all_lack(&mut net, 0..33, block);
    all_read(&mut net, 33..66, block, valid(100));
    all_read(&mut net, 66..99, block, overrun());
    assert_waits(&mut net, 120);
    assert!(net.open(block).waits_for_data() && net.ledger.used_places(block.shard) == 0);
    assert_eq!(all_read(&mut net, 0..33, block, valid(100)).verdicts[0].decision, Decision::Accept);
}

#[test]
fn a_producer_that_feeds_only_liars_and_one_wrong_machine_gets_no_block_accepted() {
    for lacking in [34, 50, 66] {
        let mut net = Net::new(100, 3, 30);
        let block = net.submit();
        all_lack(&mut net, 34..34 + lacking, block);
        net.log(&[report(0, block, timeout())]);
        all_read(&mut net, 0..34, block, valid(100));
        assert_waits(&mut net, 290);
    }
}

#[test]
fn liars_who_answer_one_by_one_do_not_keep_a_block_parked() {
    let mut net = Net::new(900, 3, 30);
    let block = net.submit();
    all_lack(&mut net, 300..900, block);
    let lapse = (0..299).position(|id| {
        net.after(10 * SECOND, &[read(id, block, valid(100))]).lapsed.contains(&block)
    });
    assert_eq!(lapse, Some(29));
}

#[test]
fn a_withholder_keeps_no_place_from_another_shard() {
    let mut net = Net::new(4, 1, 3);
    let flood = Vec::from_iter((0..100).map(|slot| Entry::Block(signed(block(0, slot)))));
    let logged = net.log(&flood).logged;
    assert_eq!((logged.len(), net.ledger.free_places(1)), (OWN_PLACES + SPARE_PLACES, OWN_PLACES));
    logged.into_iter().for_each(|block| all_lack(&mut net, 0..4, block));
    assert_eq!(net.ledger.free_places(1), OWN_PLACES + SPARE_PLACES);
    assert_eq!(net.log_one(flood[99]), Refusal::ShardLacksData.into());
    assert_eq!(net.ledger.full_shard(), None);
}

#[test]
fn a_few_blocks_whose_data_is_lost_keep_none_from_their_own_shard() {
    let mut net = Net::new(4, 1, 3);
    for slot in 0..(PARKING_PLACES + OWN_PLACES) as u32 {
        let is_free = net.ledger.free_places(0) == OWN_PLACES + SPARE_PLACES;
        assert_eq!(is_free, slot as usize <= PARKING_PLACES);
        assert_eq!(send(&mut net, block(0, slot)), Admissibility::Admissible);
        all_lack(&mut net, 0..4, block(0, slot).reference());
    }
    assert_eq!(net.ledger.free_places(0), 0);
}
