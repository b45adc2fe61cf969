//! Every small change of the set under an open block, beside every placing of the faulty that leaves
//! at most `f` of them in each era (G6).

use crate::{
    changes::{keys, motion, propose, seat},
    harness::*,
    seats::{add, vacate},
};
use lattice_ledger::{
    Admissibility, Class, INITIAL_STAKE, Ledger, OpenBlock, Refusal, accepting_margin,
    with_fitting_rules,
};
use lattice_protocol::*;

const LOGGED: u64 = 56;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Dead,
    Unable,
    FalseReading,
    FalseReport,
    ShallowReport,
}

/// How a seat comes by new keys.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    NewOperator,
    Rescue,
    Rotation,
}

/// The first `replaced` seats go to new keys, and the `vacated` ones come next.
#[derive(Clone, Copy, Debug)]
struct Step {
    before: u16,
    replaced: u16,
    /// For each of those.
    ways: [Way; 2],
    vacated: u16,
    added: u16,
}

#[derive(Debug)]
struct Story<'a> {
    step: Step,
    /// Before the handover, and after it.
    faulty: &'a [Vec<ValidatorId>; 2],
    fault: Fault,
    is_good: bool,
    /// How many honest validators answer before the handover is due.
    prompt: usize,
}

fn steps() -> impl Iterator<Item = Step> {
    let way = |nth: u16| [Way::NewOperator, Way::Rescue, Way::Rotation][usize::from(nth % 3)];
    let all = (0..5 * 324).map(move |index| Step {
        before: 4 + index / 324,
        replaced: index % 3,
        ways: [index / 36, index / 108].map(way),
        vacated: index / 3 % 3,
        added: index / 9 % 4,
    });
    let is_distinct =
        |it: &Step| it.ways[it.replaced.into()..].iter().all(|&way| way == Way::NewOperator);
    all.filter(|it| it.replaced + it.vacated + it.added > 0).filter(is_distinct)
}

impl Step {
    /// With its roll call answered. `None` if the ledger refuses such a step.
    fn agreed(self) -> Option<Ledger> {
        let Self { before, replaced, ways, vacated, added } = self;
        let mut net = Net::new(before, 1, 1);
        let going = |way| (0..replaced).filter(move |&id| ways[usize::from(id)] == way);
        let changes = (going(Way::NewOperator).map(|id| seat(id, id)))
            .chain(going(Way::Rescue).map(|id| keys(id, id)))
            .chain((replaced..replaced + vacated).map(vacate))
            .chain((before..before + added).map(add));
        (before - vacated >= MIN_VALIDATORS).then_some(())?;
        let changes = with_fitting_rules(net.ledger.rules(), changes.collect());
        if !changes.is_empty() {
            propose(&mut net, before - 1, &changes).ok()?;
            net.agree(before - 1, &changes);
        }
        going(Way::Rotation).for_each(|id| _ = propose(&mut net, id, &[keys(id, id)]).unwrap());
        net.call_roll(48);
        Some(net.ledger)
    }

    /// Each era has its whole `f`, split in every way among those who leave, come and stay. The faulty
    /// who stay do not mend.
    fn placings(self) -> Vec<[Vec<ValidatorId>; 2]> {
        let Self { before, replaced, vacated, added, .. } = self;
        let splits = |most: u16, others: std::ops::Range<u16>| {
            let counts = (0..=replaced)
                .flat_map(|first| (0..=others.len() as u16).map(move |it| (first, it)));
            Vec::from_iter(counts.filter_map(|(first, second)| {
                let staying = most.checked_sub(first + second)?;
                let ids = (0..first)
                    .chain(others.start..others.start + second)
                    .chain(before - staying..before);
                Some((staying, Vec::from_iter(ids)))
            }))
        };
        let new = splits((before + added - vacated) / 3, before..before + added);
        let mut placings = Vec::new();
        for (staying, old) in splits(before / 3, replaced..replaced + vacated) {
            placings.extend(
                new.iter().filter(|it| it.0 >= staying).map(|it| [old.clone(), it.1.clone()]),
            );
        }
        placings
    }
}

impl Story<'_> {
    fn answer(
        &self,
        rules: &Rules,
        open: &OpenBlock,
        by: ValidatorId,
        is_faulty: bool,
    ) -> Option<Entry> {
        let block = open.reference;
        let (truth, lie) =
            if self.is_good { (valid(400), timeout()) } else { (overrun(), valid(400)) };
        let as_a_lane = |reading| match open.band {
            Some(band) => Some(report(by, block, band.restate(rules, reading)?)),
            None => Some(read(by, block, reading)),
        };
        match self.fault {
            _ if !is_faulty => as_a_lane(truth),
            Fault::Dead => None,
            Fault::Unable => Some(unable(by, block)),
            Fault::ShallowReport if by + 1 < self.step.before => as_a_lane(lie),
            Fault::FalseReading => as_a_lane(lie),
            Fault::FalseReport | Fault::ShallowReport => Some(report(by, block, lie)),
        }
    }

    /// Returns whether its block was open at the handover, and disputed.
    fn play(&self, agreed: &Ledger) -> (bool, bool) {
        let mut net = Net::cold(agreed.rules().clone());
        net.ledger = agreed.clone();
        let (block, mut era, mut faulty) = (net.submit(), 0, self.faulty[0].clone());
        for height in LOGGED..LOGGED + 110 {
            let open = net.open(block);
            let honest = net.ledger.seats().ids().filter(|id| !faulty.contains(id));
            let is_seated = |&id: &u16| {
                era == 0 || height > 70 || (self.step.replaced..self.step.before).contains(&id)
            };
            let honest =
                honest.filter(is_seated).take(if height <= 64 { self.prompt } else { usize::MAX });
            let answer =
                |by| self.answer(net.ledger.rules_of(open), open, by, faulty.contains(&by));
            let entries = Vec::from_iter(faulty.iter().copied().chain(honest).filter_map(answer));
            if let Some(verdict) = net.after(SECOND / 2, &entries).verdicts.pop() {
                assert_eq!(
                    verdict.decision == Decision::Accept,
                    self.is_good,
                    "a wrong verdict: {self:?}"
                );
                assert!(verdict.slashed.iter().all(|id| faulty.contains(id)), "{self:?}");
                let mut liars = verdict.reports.iter().filter(|it| !it.reading().is_guarded());
                assert!(
                    liars.all(|it| verdict.slashed.contains(&it.validator)),
                    "a liar went free: {self:?}"
                );
                return (era == 1, verdict.disputed);
            }
            net.ledger.govern(height, &[]);
            match net.ledger.handover() {
                // Rotations do not wait for a vacating.
                Some(changes) if net.ledger.open_motions().next().is_some() => {
                    faulty.retain(|&id| changes.iter().all(|it| it.retires_keys() != Some(id)))
                }
                Some(_) => (era, faulty) = (1, self.faulty[1].clone()),
                None => {}
            }
        }
        panic!("no verdict within the minute: {self:?}");
    }
}

#[test]
fn an_open_block_gets_the_right_verdict_if_a_third_at_most_is_faulty_in_each_era() {
    use Fault::*;
    let mut ends = Vec::new();
    for (step, agreed) in steps().filter_map(|step| Some((step, step.agreed()?))) {
        for faulty in &step.placings() {
            for fault in [Dead, Unable, FalseReading, FalseReport, ShallowReport] {
                for prompt in 0..=usize::from(step.before) - faulty[0].len() {
                    ends.extend([true, false].map(|is_good| {
                        Story { step, faulty, fault, is_good, prompt }.play(&agreed)
                    }));
                }
            }
        }
    }
    let count = |end| ends.iter().filter(|&&it| it == end).count();
    println!("{} stories, {} with a dispute across the handover", ends.len(), count((true, true)));
    assert!(count((true, true)) > 1000 && count((true, false)) > 1000);
}

#[test]
fn a_dispute_gets_a_new_window_only_for_a_newcomer_that_can_still_report() {
    for has_reported in [false, true] {
        let mut net = Net::new(10, 1, 2);
        let (block, _, objector) = net.disputed(Class::Short);
        let leaver = net.unreported(block)[0];
        net.log(has_reported.then(|| guarded(leaver, block, valid(400))).as_slice());
        net.wait(20);
        net.agree(objector, &[seat(leaver, 0)]);
        net.end_era();
        assert_eq!(net.wait(34).verdicts.len(), usize::from(has_reported));
    }
}

/// One objects and one is silent, so it has a bare quorum and waits for a rescue. An added seat takes that quorum.
#[test]
fn a_handover_that_takes_an_old_quorum_gives_a_new_window_only_to_the_newcomer() {
    for reports_after_s in [5, 20, 30] {
        let mut net = Net::new(4, 1, 1);
        let (block, _, objector) = net.disputed(Class::Short);
        let silent = net.unreported(block)[0];
        let reports = net.unreported(block).into_iter().skip(1);
        net.log(&Vec::from_iter(reports.map(|by| guarded(by, block, valid(400)))));
        let pass_time = |net: &mut Net, seconds| {
            let is_decided = |_| {
                net.greet([silent]);
                !net.wait(1).verdicts.is_empty()
            };
            (1..=seconds).position(is_decided)
        };
        assert_eq!(pass_time(&mut net, 30), None);
        net.agree(objector, &[add(4)]);
        net.end_era();
        assert_eq!(net.open(block).dispute().unwrap().quorum_us, None);
        assert_eq!(pass_time(&mut net, reports_after_s), None, "the newcomer has its window");
        let is_decided = !net.log(&[guarded(4, block, valid(400))]).verdicts.is_empty();
        assert_eq!(is_decided, reports_after_s >= 12);
        assert!(is_decided || pass_time(&mut net, 12 - reports_after_s).is_some());
    }
}

#[test]
fn a_replaced_key_loses_its_votes() {
    let mut net = Net::new(6, 1, 1);
    crate::changes::pass_motion(&mut net, &[keys(5, 0)]);
    let block = net.submit();
    net.report_all(&[5], block, valid(400));
    let due = net.ledger.scheduled()[0].height;
    net.ledger.govern(due, &[]);
    assert!(net.ledger.handover().is_some());
    let open = net.ledger.open_block(block.shard, block.slot).unwrap();
    assert!(!open.vote(5).is_cast(), "the stolen key's vote stands");
}

/// A thief has keys 4 and 5 until the handover that gives seats 2 and 3 to liars.
#[test]
fn a_replaced_keys_reports_make_no_quorum_with_the_next_eras_liars() {
    let mut net = Net::new(6, 1, 1);
    net.agree(0, &[keys(4, 4), keys(5, 5)]);
    net.agree(1, &[seat(2, 2), seat(3, 3)]);
    net.call_roll(48);
    let (block, mut liars) = (net.submit(), [4, 5]);
    // The honest first answer in the era's last height, which so fixes the band.
    let verdict = (63..183).find_map(|height| {
        let open = net.open(block);
        let truth = |by| match open.band {
            Some(band) => {
                Some(report(by, block, band.restate(net.ledger.rules_of(open), valid(400))?))
            }
            None => Some(read(by, block, valid(400))),
        };
        let honest = (0..6).filter(|id| height >= 64 && !liars.contains(id)).filter_map(truth);
        let entries = Vec::from_iter(honest.chain(liars.map(|by| report(by, block, timeout()))));
        let verdict = net.after(SECOND / 2, &entries).verdicts.pop();
        net.ledger.govern(height, &[]);
        if net.ledger.handover().is_some() {
            liars = [2, 3];
        }
        verdict
    });
    let Verdict { decision, slashed, .. } = verdict.expect("a verdict within the minute");
    assert!(slashed.iter().all(|&id| id > 1), "honest validators are slashed: {slashed:?}");
    assert_eq!(decision, Decision::Accept);
}

#[test]
fn a_liar_that_rotates_its_key_sheds_no_penalty_and_gets_no_second_report() {
    let mut net = Net::new(10, 1, 8);
    let (block, _, liar) = net.objected();
    propose(&mut net, liar, &[keys(liar, 0)]).unwrap();
    net.end_era();
    let next = net.submit();
    assert_eq!(net.log_one(report(liar, next, timeout())), Refusal::Leaving.into());
    let verdicts = net.report_all(&net.unreported(block), block, valid(400)).verdicts;
    assert_eq!(verdicts[0].slashed, [liar]);

    net.log(&[report((liar + 1) % 10, next, timeout())]);
    net.read_until_band(next, valid(400));
    assert_eq!(net.log_one(guarded(liar, next, valid(400))), Admissibility::Admissible);
    let record =
        |net: &Net| (net.benched(liar), net.ledger.validator(liar).stake, net.ledger.work(liar));
    let before = record(&net);
    [127, 128].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
    assert!(net.ledger.handover().is_some() && before.0.is_some() && before.1 < INITIAL_STAKE);
    assert_eq!(record(&net), before);
    assert_eq!(net.log_one(report(liar, next, timeout())), Admissibility::Conflicting);
}

/// Each liar reports on a block that stays open, and then asks for new keys.
#[test]
fn liars_who_rotate_in_turn_put_a_rescue_off_only_once() {
    for rotated_at in [2, 16, 17, 62, 63, 64] {
        let mut net = Net::new(16, 1, 8);
        net.agree(15, &[keys(14, 14)]);
        let mut blocks = Vec::new();
        let handover = (1..6 * SNAPSHOT_HEIGHTS).find(|&height| {
            let mut petitions = Vec::new();
            if height == 1 || height % SNAPSHOT_HEIGHTS == rotated_at % SNAPSHOT_HEIGHTS {
                let (liar, block) = (blocks.len() as u16, net.submit());
                net.log(&[report(liar, block, valid(400))]);
                petitions.push(motion(&net, liar, &[keys(liar, liar)]));
                // It outlasts the height at which the rotation is due.
                blocks.push((block, (height + 48).next_multiple_of(SNAPSHOT_HEIGHTS) + 1));
            }
            for &(block, _) in blocks.iter().filter(|it| it.1 == height) {
                net.read_all(&net.silent(block), block, valid(400));
            }
            net.ledger.govern(height, &petitions);
            net.ledger.handover().is_some()
        });
        assert_eq!(handover, Some(128), "rotations at {rotated_at}");
    }
}

#[test]
fn a_dispute_waits_for_a_seat_that_was_long_silent_and_has_just_been_rescued() {
    let mut net = Net::new(4, 1, 1);
    net.skipped = vec![3];
    let block = net.submit();
    net.log(&[report(0, block, timeout())]);
    net.read_all(&[1, 2], block, valid(400));
    net.report_all(&[1, 2], block, valid(400).guarded());
    net.wait(22);
    net.agree(1, &[keys(3, 3)]);
    net.end_era();
    (0..9).for_each(|_| assert_eq!(net.wait(1).verdicts, []));
    assert_eq!(net.log(&[guarded(3, block, valid(400))]).verdicts[0].decision, Decision::Accept);
}

#[test]
fn liars_cannot_fill_the_sample_of_a_block_that_was_open_at_a_growth() {
    let mut net = Net::new(20, 1, 2);
    let changes = with_fitting_rules(net.ledger.rules(), (20..30).map(add).collect());
    net.agree(0, &changes);
    let block = net.submit();
    assert_eq!(net.end_era(), 30);
    let liars = &net.order(block)[..10];
    assert_eq!(net.read_all(liars, block, valid(400)).verdicts, []);
    let rules = [net.ledger.rules_of(net.open(block)), net.ledger.rules()];
    assert_eq!(accepting_margin(rules[0]), accepting_margin(rules[1]));
}

#[test]
fn a_leavers_refused_report_is_still_its_vote() {
    let mut net = Net::new(4, 1, 1);
    let first = net.submit();
    net.log(&[report(0, first, valid(400))]);
    propose(&mut net, 0, &[keys(0, 0)]).unwrap();
    net.end_era();
    let block = net.submit();
    let vouch = report(0, block, valid(400));
    assert_eq!(net.log_one(vouch), Refusal::Leaving.into());
    assert!(!net.open(block).has_reported(0) && !net.ledger.wants(&vouch));
    assert_eq!(net.read_all(&[1, 2], block, valid(400)).verdicts.len(), 1);
}

/// Of four, validator 0 has asked for new keys, and a report of its own has put that off.
fn with_a_detained_leaver() -> (Net, BlockRef) {
    let mut net = Net::new(4, 1, 1);
    let first = net.submit();
    net.log(&[report(0, first, valid(400))]);
    propose(&mut net, 0, &[keys(0, 0)]).unwrap();
    net.end_era();
    net.read_all(&[1, 2], first, valid(400));
    let block = net.submit();
    (net, block)
}

/// The leaver's software signs plain reports, and sends one for as long as it may count.
#[test]
fn a_dispute_that_cannot_do_without_a_leavers_plain_report_gets_it() {
    let cases =
        [(valid(400), timeout(), Decision::Accept), (timeout(), valid(400), Decision::Reject)];
    for ((truth, lie, decision), sent_s) in
        cases.into_iter().flat_map(|it| (0..20).map(move |s| (it, s)))
    {
        let (mut net, block) = with_a_detained_leaver();
        net.log(&[report(3, block, lie), read(1, block, truth), read(2, block, truth)]);
        let plain = report(0, block, truth);
        let verdict = (0..55).find_map(|second| {
            let is_sent = second >= sent_s && net.ledger.admissibility(&plain).may_count();
            let lanes = [1, 2].map(|by| guarded(by, block, truth));
            let entries = Vec::from_iter(lanes.into_iter().chain(is_sent.then_some(plain)));
            net.after(SECOND, &entries).verdicts.pop()
        });
        let verdict = verdict.expect("a verdict within the minute");
        assert_eq!((verdict.decision, verdict.slashed), (decision, vec![3]), "sent at {sent_s} s");
    }
}

#[test]
fn such_a_report_never_outlives_its_authors_era() {
    for sent_at in 120..=128 {
        let (mut net, block) = with_a_detained_leaver();
        net.log(&[
            report(3, block, timeout()),
            report(1, block, valid(400)),
            read(2, block, valid(400)),
        ]);
        net.wait(12);
        for height in 120..=128 {
            net.log(&Vec::from_iter((height == sent_at).then(|| report(0, block, valid(400)))));
            net.ledger.govern(height, &[]);
        }
        assert_eq!(net.open(block).has_reported(0), sent_at < 128);
        assert_eq!(net.ledger.handover().is_some(), sent_at == 128);
    }
}
