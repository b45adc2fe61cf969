//! Every small change of the set under an open block, beside every placing of the faulty that leaves
//! at most `f` of them in each era (G6).

use crate::{
    changes::{propose, seat},
    harness::*,
    seats::{add, vacate},
};
use lattice_ledger::{Class, Ledger, OpenBlock, with_fitting_rules};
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

/// The first `replaced` seats go to new operators, and the `vacated` ones come next.
#[derive(Clone, Copy, Debug)]
struct Step {
    before: u16,
    replaced: u16,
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
    let counts = |index: u16| (4 + index / 36, index % 3, index / 3 % 3, index / 9 % 4);
    let all = (0..5 * 36).map(counts).map(|(before, replaced, vacated, added)| Step {
        before,
        replaced,
        vacated,
        added,
    });
    all.filter(|it| it.replaced + it.vacated + it.added > 0)
}

impl Step {
    /// With its roll call answered. `None` if the ledger refuses such a step.
    fn agreed(self) -> Option<Ledger> {
        let Self { before, replaced, vacated, added } = self;
        let mut net = Net::new(before, 1, 1);
        let changes = (0..replaced)
            .map(|id| seat(id, id))
            .chain((replaced..replaced + vacated).map(vacate))
            .chain((before..before + added).map(add));
        (before - vacated >= MIN_VALIDATORS).then_some(())?;
        let changes = with_fitting_rules(net.ledger.rules(), changes.collect());
        propose(&mut net, before - 1, &changes).ok()?;
        net.agree(before - 1, &changes);
        net.call_roll(48);
        Some(net.ledger)
    }

    /// Each era has its whole `f`, split in every way among those who leave, come and stay. The faulty
    /// who stay do not mend.
    fn placings(self) -> Vec<[Vec<ValidatorId>; 2]> {
        let Self { before, replaced, vacated, added } = self;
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
        let (block, mut era) = (net.submit(), 0);
        for height in LOGGED..LOGGED + 110 {
            let (open, faulty) = (net.open(block), &self.faulty[era]);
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
            era += usize::from(net.ledger.handover().is_some());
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

/// So a thief's votes add to those of liars who come at the same handover, and the two can accept a
/// bad block though each era has at most `f` faulty.
#[test]
#[should_panic(expected = "the stolen key's vote stands")]
fn known_issue_a_replaced_key_loses_its_votes() {
    let mut net = Net::new(6, 1, 1);
    crate::changes::pass_motion(&mut net, &[crate::changes::keys(5, 0)]);
    let block = net.submit();
    net.report_all(&[5], block, valid(400));
    let due = net.ledger.scheduled()[0].height;
    net.ledger.govern(due, &[]);
    assert!(net.ledger.handover().is_some());
    let open = net.ledger.open_block(block.shard, block.slot).unwrap();
    assert!(!open.vote(5).is_cast(), "the stolen key's vote stands");
}

/// A thief has keys 4 and 5 until the handover that gives seats 2 and 3 to liars. The replaced keys'
/// plain reports stay, so the two eras' liars make a quorum.
#[test]
#[should_panic(expected = "honest validators are slashed")]
fn known_issue_a_replaced_keys_reports_make_no_quorum_with_the_next_eras_liars() {
    use crate::changes::keys;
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
