//! What protocol 1 left, under protocol 2.

use crate::harness::*;
use lattice_ledger::{Answer, Ledger, OpenBlock, Standing};
use lattice_ledger_v1 as v1;
use lattice_protocol::{Decision::*, *};
use std::collections::BTreeMap;

struct Old(v1::Ledger);

impl Old {
    fn new(rules: &Rules) -> Self {
        let mut old = Self(v1::Ledger::new(rules));
        let hello = |validator| Hello {
            validator,
            seen_us: 0,
            probe_ns: PROBE_NS + u32::from(validator) * 99,
        };
        old.log(&Vec::from_iter((0..rules.validators).map(|v| Entry::Hello(signed(hello(v))))));
        old
    }

    fn after(&mut self, step_us: u64, entries: &[Entry]) -> Vec<Verdict> {
        let now_us = self.0.now_us + step_us;
        self.0.apply(now_us, &Digest::of(&[&now_us.to_be_bytes()]), entries).verdicts
    }

    fn log(&mut self, entries: &[Entry]) -> Vec<Verdict> {
        self.after(SECOND / 10, entries)
    }

    fn report_all(
        &mut self,
        by: &[ValidatorId],
        block: BlockRef,
        reading: Reading,
    ) -> Vec<Verdict> {
        self.log(&Vec::from_iter(by.iter().map(|&validator| report(validator, block, reading))))
    }

    fn submit(&mut self, shard: u16) -> BlockRef {
        self.log(&[Entry::Block(signed(block(shard, 0)))]);
        block(shard, 0).reference()
    }

    /// A block that its backers claim takes 400 ms, those backers, and its checkers.
    fn backed(&mut self, shard: u16) -> (BlockRef, Vec<ValidatorId>, Vec<ValidatorId>) {
        let block = self.submit(shard);
        let holders = |seats: &[v1::Seat]| Vec::from_iter(seats.iter().map(|seat| seat.validator));
        let mut backers = holders(&self.0.open[&(shard, 0)].backers);
        let spares = backers.split_off(self.0.rules.backers.into());
        self.report_all(&backers, block, valid(400));
        backers.sort();
        let mut checkers = holders(&self.0.open[&(shard, 0)].checkers);
        checkers.retain(|checker| !spares.contains(checker));
        (block, backers, checkers)
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| assert_eq!(self.after(SECOND, &[]), []));
    }
}

/// Runs every block to its verdict, as after an upgrade: the first step of log time is the longest
/// there is, all work begins anew, and a third of the validators, none of them liars, stay down.
fn carry_on(old: &Old, liars: &[ValidatorId], truth: Reading) -> (Ledger, Vec<Verdict>) {
    let (mut ledger, rules) = (Ledger::from(&old.0), &old.0.rules);
    let honest = (0..rules.validators).filter(|validator| !liars.contains(validator));
    let up: Vec<_> = honest.take(rules.quorum()).collect();
    let (mut now_us, mut asked_us, mut verdicts) =
        (ledger.now_us() + 3 * SECOND, BTreeMap::new(), Vec::new());
    while ledger.open_blocks().len() > 0 {
        let is_asked = |open: &OpenBlock, validator| {
            open.dispute().is_some()
                || open.awaits_backer(validator)
                || open.awaits_checker(validator)
        };
        let mut entries = Vec::new();
        for open in ledger.open_blocks() {
            for &validator in up.iter().filter(|&&validator| is_asked(open, validator)) {
                if *asked_us.entry((open.reference, validator)).or_insert(now_us) + 2 * SECOND
                    <= now_us
                {
                    entries.push(report(validator, open.reference, truth));
                }
            }
        }
        verdicts
            .extend(ledger.apply(now_us, &Digest::of(&[&now_us.to_be_bytes()]), &entries).verdicts);
        now_us += SECOND / 2;
    }
    for (id, validator) in (0..).zip(ledger.validators()).filter(|(id, _)| !liars.contains(id)) {
        assert_eq!((validator.slashes, validator.benched), (0, None), "validator {id}");
    }
    (ledger, verdicts)
}

fn networks() -> [Rules; 4] {
    [rules(4, 1, 1), rules(10, 2, 3), rules(100, 3, 30), rules(900, 3, 30)]
}

fn outcome(verdicts: &[Verdict]) -> (Decision, Vec<ValidatorId>) {
    let [verdict] = verdicts else { panic!("{verdicts:?}") };
    (verdict.decision, verdict.slashed.clone())
}

/// The old network may limp for a while, as its nodes are stopped one after another.
#[test]
fn a_good_block_is_accepted_however_long_it_had_waited() {
    let mut rejected = Vec::new();
    for (rules, seed) in networks().iter().flat_map(|rules| (1..=50).map(move |s| (rules, s))) {
        for (is_backed, waited_s) in [false, true].map(|b| [(b, 0), (b, 19), (b, 34)]).concat() {
            let mut old = Old::new(rules);
            // The time seeds the draws.
            old.after(seed, &[]);
            _ = if is_backed { old.backed(0).0 } else { old.submit(0) };
            old.wait(waited_s);
            let (_, verdicts) = carry_on(&old, &[], valid(400));
            assert_eq!(verdicts[0].logged_us, old.0.open[&(0, 0)].logged_us);
            if outcome(&verdicts) != (Accept, Vec::new()) {
                rejected.push((rules.validators, is_backed, waited_s));
            }
        }
    }
    assert_eq!(rejected, []);
}

#[test]
fn a_dispute_finds_its_liars_however_little_of_its_window_was_left() {
    for rules in networks() {
        for (is_good, waited_s) in [(true, 0), (true, 34), (false, 0), (false, 34)] {
            let mut old = Old::new(&rules);
            let (block, backers, checkers) = old.backed(0);
            old.report_all(&checkers[..1], block, timeout());
            old.wait(waited_s);
            let (decision, liars, truth) = match is_good {
                true => (Accept, vec![checkers[0]], valid(400)),
                false => (Reject, backers, reading(Finding::Unfinished, 2500)),
            };
            let (_, verdicts) = carry_on(&old, &liars, truth);
            assert_eq!(outcome(&verdicts), (decision, liars), "{:?}", (rules.validators, waited_s));
        }
    }
}

/// Protocol 1 would have accepted this block with one more approval.
#[test]
fn old_approvals_above_overrun_neither_pass_a_block_nor_cost_their_authors() {
    let mut old = Old::new(&rules(900, 3, 30));
    let (block, backers, checkers) = old.backed(0);
    let (honest, colluders) = checkers.split_at(15);
    old.report_all(honest, block, valid(4200));
    old.report_all(&colluders[..14], block, valid(500));

    let mut ledger = Ledger::from(&old.0);
    let approvals = Vec::from_iter(colluders[14..].iter().map(|&by| report(by, block, valid(500))));
    let effects = ledger.apply(old.0.now_us + 1, &Digest::default(), &approvals);
    assert!(effects.standings.contains(&Standing::Admissible) && effects.verdicts.is_empty());

    let mut liars = [&backers[..], &colluders[..14]].concat();
    liars.sort();
    assert_eq!(outcome(&carry_on(&old, &liars, overrun()).1), (Reject, liars));
}

#[test]
fn stakes_the_bench_ratios_slots_alarms_and_evidence_are_kept() {
    let mut old = Old::new(&rules(40, 3, 13));
    let (timed_out, _, checkers) = old.backed(0);
    old.report_all(&checkers[..1], timed_out, timeout());
    assert_eq!(old.after(35 * SECOND, &[])[0].alarm, Some(Alarm::NoQuorum));
    let (runaway, backers, _) = old.backed(1);
    let rest = Vec::from_iter((0..40).filter(|validator| !backers.contains(validator)));
    assert_eq!(old.report_all(&rest.repeat(2), runaway, timeout())[0].slashed, backers);
    let (open, _, checkers) = old.backed(2);
    old.report_all(&checkers[..2], open, valid(400));
    old.report_all(&checkers[..1], open, valid(500));

    let (ledger, old) = (Ledger::from(&old.0), &old.0);
    assert_eq!(
        (ledger.now_us(), ledger.verdict_count(), ledger.dispute_count()),
        (old.now_us, 2, 2)
    );
    for (id, (now, before)) in (0..).zip(ledger.validators().iter().zip(old.validators())) {
        assert_eq!(
            (now.stake, now.slashes, now.greeted_us),
            (before.stake, before.slashes, before.greeted_us)
        );
        assert_eq!(now.benched.is_some(), backers.contains(&id));
        let (now, before) =
            (ledger.calibration(id).unwrap(), old.ratios.profiles[usize::from(id)].unwrap());
        assert_eq!((now.profile.probe, now.profile.trim), (before.probe, before.trim));
        assert_eq!(now.reference, old.ratios.reference.unwrap().probe);
    }
    assert_eq!(ledger.standing(&Entry::Block(signed(block(1, 0)))), Standing::Repeat);
    let [alarm] = ledger.alarms() else { panic!("{:?}", ledger.alarms()) };
    assert_eq!((alarm.kind, alarm.block), (Alarm::NoQuorum.into(), Some(timed_out)));
    let offences = Vec::from_iter(ledger.offences().map(|offence| offence.report.message));
    assert_eq!(offences, [Report { validator: checkers[0], block: open, reading: valid(500) }]);

    let (now, before) = (ledger.open_block(2, 0).unwrap(), &old.open[&(2, 0)]);
    assert_eq!((&now.evidence, now.reference_probe), (&before.evidence, before.reference_probe));
    let reported = now.checkers.iter().filter(|seat| seat.answer == Answer::Reported);
    assert_eq!(Vec::from_iter(reported.map(|seat| seat.validator)), checkers[..2]);
    assert!(checkers[2..].iter().all(|&checker| now.awaits_checker(checker)));
}

/// A new genesis may not have such rules, but an old one cannot be changed.
#[test]
fn rules_that_only_protocol_1_allowed_still_give_verdicts() {
    let hour_us = 3600 * SECOND;
    let slow = Rules { check_limit_us: hour_us, depth_us: hour_us, ..rules(10, 2, 3) };
    for rules in [Rules { overrun_us: u64::MAX, ..slow.clone() }, Rules { window_us: 1, ..slow }] {
        assert!(rules.validate().is_err());
        let mut old = Old::new(&rules);
        old.submit(0);
        assert_eq!(outcome(&carry_on(&old, &[], valid(400)).1), (Accept, Vec::new()));
    }
}

/// A later build may have to replay the first height of protocol 2, so the conversion is as fixed as
/// the rules. `UPDATE_GOLDEN=1` writes the digest anew, as in `golden.rs`.
#[test]
fn the_converted_state_has_its_golden_digest() {
    const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ledger/handover.txt");
    let mut old = Old::new(&rules(900, 3, 30));
    let (runaway, backers, _) = old.backed(0);
    let rest = Vec::from_iter((0..900).filter(|validator| !backers.contains(validator)));
    assert_eq!(old.report_all(&rest.repeat(2), runaway, timeout())[0].slashed, backers);
    let (disputed, _, checkers) = old.backed(1);
    old.report_all(&checkers[..2], disputed, timeout());
    let (checked, _, checkers) = old.backed(2);
    old.report_all(&checkers[..9], checked, valid(4200));
    old.report_all(&checkers[5..20], checked, valid(400));
    old.submit(3);
    old.wait(5);

    let encoded = postcard::to_stdvec(&Ledger::from(&old.0)).unwrap();
    let line = format!("{} {}\n", encoded.len(), Digest::of(&[&encoded]));
    if std::env::var_os("UPDATE_GOLDEN").is_some() {
        std::fs::write(FILE, &line).unwrap();
    }
    assert_eq!(line, std::fs::read_to_string(FILE).unwrap());
}

/// In a small network every validator is needed to use up the draws, and a benched one is not drawn.
#[test]
fn a_block_that_all_pass_on_does_not_wait_for_the_benched() {
    let mut old = Old::new(&rules(7, 1, 2));
    let (runaway, backers, _) = old.backed(0);
    let rest = Vec::from_iter((0..7).filter(|validator| !backers.contains(validator)));
    assert_eq!(old.report_all(&rest.repeat(2), runaway, timeout())[0].slashed, backers);
    let invalid = old.submit(1);

    let mut ledger = Ledger::from(&old.0);
    let passes = Vec::from_iter(rest.iter().map(|&validator| pass(validator, invalid)));
    let heights = (1..=7).map(|height| old.0.now_us + height * SECOND);
    let verdicts =
        heights.flat_map(|now_us| ledger.apply(now_us, &Digest::default(), &passes).verdicts);
    assert_eq!(outcome(&Vec::from_iter(verdicts)), (Reject, Vec::new()));
}
