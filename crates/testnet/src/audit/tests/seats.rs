//! Runs in which seats are added and vacated.

use super::*;
use crate::{records::EraEnd, scenario::Scenario};
use lattice_protocol::{ERA_VIEWS, ValidatorId};

static GROWTH: LazyLock<Records> = LazyLock::new(|| simulated("small-growth", |_| {}));

fn simulated(name: &str, adjust: impl FnOnce(&mut Scenario)) -> Records {
    let mut scenario = BuiltIn::find(name).unwrap().scenario();
    adjust(&mut scenario);
    simulate(Plan::new(scenario), Timing::default())
}

fn sizes(records: &Records) -> Vec<usize> {
    let mut sizes = Vec::from_iter(records.seatings().iter().map(|seated| seated.0.len()));
    sizes.dedup();
    sizes
}

fn broken_by(doctor: impl FnOnce(&mut Records)) -> Vec<Promise> {
    let mut records = GROWTH.clone();
    doctor(&mut records);
    Audit::of(&records).broken()
}

/// The first that slashes, among this many seats.
fn dispute_among(records: &mut Records, seats: usize) -> &mut Verdict {
    let fits =
        |it: &Verdict| !it.slashed.is_empty() && records.seated_at(it.logged_us).0.len() == seats;
    let index = records.verdicts.iter().position(fits).unwrap();
    &mut records.verdicts[index]
}

#[test]
fn four_become_ten_and_then_five_and_no_good_block_is_rejected() {
    assert_eq!((broken_by(|_| ()), sizes(&GROWTH)), (vec![], vec![4, 6, 9, 10, 7, 5]));
    for (block, verdict) in GROWTH.planned_verdicts() {
        assert_eq!(block.truth == Truth::Good, verdict.decision == Decision::Accept);
    }
}

#[test]
fn six_hundred_become_nine_hundred_within_every_promise() {
    let records = simulated("growth", |_| {});
    assert_eq!(Audit::of(&records).broken(), []);
    let last = records.verdicts.iter().rfind(|verdict| verdict.disputed).unwrap();
    assert_eq!((sizes(&records)[0], records.seated_at(last.logged_us).0.len()), (600, 900));
}

#[test]
fn a_certificate_needs_two_thirds_of_its_own_era_and_no_leaver() {
    let seatings = GROWTH.seatings();
    let era_of = |seats| seatings.iter().position(|seated| seated.0.len() == seats).unwrap();
    let breaches = |era: usize, signers: &[ValidatorId]| {
        let header = Header { view: era as u64 * ERA_VIEWS + 1, ..Header::default() };
        let certificate =
            Certificate { signers: signers.iter().copied().collect(), signature: <_>::default() };
        let finality = Finality { header, parent_view: 0, certificate };
        let served = Served {
            genesis: Genesis::for_test(1, GROWTH.plan.scenario.first_rules(), |_| String::new()),
            proofs: vec![Proof { finality, handovers: Vec::new(), path: Vec::new() }],
            sightings: Vec::new(),
            answers: Vec::new(),
        };
        quorums::short_certificates(&Records { served: Some(served), ..GROWTH.clone() })
    };
    let (ten, five, none) = (era_of(10), era_of(5), [""; 0]);
    assert_eq!(breaches(0, &[0, 1, 2]), none);
    assert_eq!(breaches(ten, &[0, 1, 2]), ["height 0 is signed by 3 of 10"]);
    assert_eq!(breaches(ten, &[0, 1, 2, 3, 4, 5]), ["height 0 is signed by 6 of 10"]);
    assert_eq!(breaches(ten, &[0, 1, 2, 3, 4, 5, 9]), none);
    assert_eq!(breaches(five, &[2, 3, 7, 8]), none);
    assert_eq!(breaches(five, &[1, 2, 3, 7, 8]), ["height 0 is signed by 1, who has no seat"]);
}

#[test]
fn a_dispute_needs_a_quorum_of_the_set_that_judges_it() {
    assert!(broken_by(|records| dispute_among(records, 10).reports.truncate(6)).contains(&P3));
    for (seats, stranger) in [(4, 9), (5, 0)] {
        let broken = broken_by(|records| {
            let reports = &mut dispute_among(records, seats).reports;
            let honest = *reports.iter().find(|report| report.role != Role::Backer).unwrap();
            reports.push(Evidence { validator: stranger, ..honest });
        });
        assert_eq!(broken, [P4]);
    }
}

#[test]
fn a_leaver_drops_out_of_an_open_block_unless_it_has_reported() {
    let mut records = GROWTH.clone();
    let mut verdict = dispute_among(&mut records, 10).clone();
    let shrinking = GROWTH.measurements.eras.iter().find(|era| era.unseats(0)).unwrap();
    verdict.reports = vec![Evidence { validator: 0, ..verdict.reports[0] }];
    let judges = |closed_us| GROWTH.rules_of(&Verdict { closed_us, ..verdict.clone() }).validators;
    assert_eq!([shrinking.time_us, shrinking.time_us + 1].map(judges), [10, 8]);
}

#[test]
fn seats_come_and_go_only_as_asked_and_in_steps() {
    let ending_with = |seats: &[_]| {
        let era = EraEnd { seats: seats.to_vec(), ..EraEnd::new(6400, u64::MAX, &[]) };
        broken_by(|records| records.measurements.eras.push(era))
    };
    assert_eq!(ending_with(&[(9, false)]), [P6]);
    assert_eq!(ending_with(&[(4, true), (5, true), (6, true)]), [P2]);
}

#[test]
fn a_slash_takes_its_share_of_the_stake_that_the_genesis_gave() {
    let has_lost_half =
        |it: &Verdict| it.penalties.iter().flatten().any(|it| it.lost == 2_500_000_000);
    assert!(GROWTH.verdicts.iter().any(has_lost_half));
    let forget =
        |it: &mut Records| it.plan.scenario.groups.values_mut().for_each(|it| it.stake = None);
    assert_eq!(broken_by(forget), [P6]);
}

#[test]
fn only_those_with_seats_can_make_an_outage() {
    let (mut records, end_s) = (GROWTH.clone(), GROWTH.measurements.end_s);
    let mut outages_without = |absent: [ValidatorId; 2]| {
        let silence = |validator| Silence { validator, from_s: 0.0, until_s: end_s };
        records.measurements.silences = absent.map(silence).into();
        Vec::from_iter(records.outages().into_iter().map(|outage| (outage.start, outage.end)))
    };
    let times_s = Vec::from_iter(GROWTH.reseatings().into_iter().map(|(from_s, _)| from_s));
    assert_eq!(outages_without([0, 1]), [(0.0, times_s[0])]);
    assert_eq!(outages_without([8, 9]), [(times_s[4], end_s)]);
}

#[test]
fn a_newcomer_counts_as_silent_only_once_it_has_its_seat() {
    let mut records = GROWTH.clone();
    let (seated_s, _) = GROWTH.reseatings().into_iter().find(|(_, it)| it.0.contains(&9)).unwrap();
    for (until_s, silent) in [(seated_s + 1.0, 0), (seated_s + 30.0, 1)] {
        records.measurements.unanswered = vec![Silence { validator: 9, from_s: 0.0, until_s }];
        assert_eq!(crate::summary::Summary::of(&records).nodes_silent, silent);
    }
}
