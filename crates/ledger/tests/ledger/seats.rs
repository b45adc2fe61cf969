//! Seats that are added and vacated (G6, G11, G12).

mod elections;

use crate::{
    changes::{approvals, arrivals, motion, propose, seat},
    harness::*,
    stakes::stake,
};
use lattice_ledger::{
    Admissibility, Class, Denial, INITIAL_STAKE, Obstacle, Refusal, with_fitting_rules,
};
use lattice_protocol::*;

/// The ledger checks no keys, and only needs those of each `nth` to differ.
pub fn add_as(validator: ValidatorId, nth: u32) -> Change {
    let key = |kind: u8| Digest::of(&[&[kind], &nth.to_be_bytes()]);
    let identity = Identity {
        signing_key: key(0),
        voting_key: HexBytes(key(1).0.repeat(3).try_into().unwrap()),
        link_key: key(2),
        draw_key: key(3),
        possession: <_>::default(),
    };
    Change::AddSeat { validator, identity, address: "new:1".into() }
}

pub fn add(validator: ValidatorId) -> Change {
    add_as(validator, validator.into())
}

pub fn vacate(validator: ValidatorId) -> Change {
    Change::VacateSeat { validator }
}

pub fn each(
    seats: impl IntoIterator<Item = ValidatorId>,
    change: fn(u16) -> Change,
) -> Vec<Change> {
    seats.into_iter().map(change).collect()
}

impl Net {
    /// With all its approvals, and the arrivals that there is room for.
    pub fn agree(&mut self, by: ValidatorId, changes: &[Change]) -> Petition {
        let motion = propose(self, by, changes).unwrap();
        self.ledger.govern(1, &approvals(&motion, self.ledger.seats().ids()));
        self.ledger.govern(1, &arrivals(&motion));
        motion
    }

    /// Returns how many validators there are then.
    pub fn end_era(&mut self) -> usize {
        self.call_roll(48);
        [63, 64, 65].into_iter().for_each(|height| _ = self.ledger.govern(height, &[]));
        self.ledger.seats().count()
    }

    pub fn settle_in(&mut self) {
        let novices = Vec::from_iter(self.ledger.novices());
        let word = |&validator: &_| Petition::Custody(signed(Custody { validator }));
        self.ledger.govern(1, &Vec::from_iter(novices.iter().map(word)));
        self.greet(novices);
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        self.ledger.obstacle(self.ledger.open_motions().next().unwrap())
    }

    /// Those whom leaders skip are dead.
    pub fn call_roll(&mut self, height: u64) {
        self.log(&[]);
        self.ledger.govern(height, &[]);
        let answers = |id: &_| self.ledger.owes_hello(*id) && !self.skipped.contains(id);
        self.greet(Vec::from_iter(self.ledger.seats().ids().filter(answers)));
    }
}

#[test]
fn a_set_grows_by_half_at_most_and_then_waits_for_its_newcomers_to_hold_the_history() {
    let mut net = Net::new(4, 1, 1);
    let too_many = Denial::TooManyNewcomers { most: 2, validators: 7 };
    assert_eq!(propose(&mut net, 0, &each(4..7, add)), Err(too_many));
    net.agree(0, &each(4..6, add));
    let second = net.agree(1, &each(6..9, add));
    assert_eq!((net.end_era(), net.ledger.rules().quorum()), (6, 4));
    assert_eq!(net.ledger.wants_petition(&arrivals(&second)[0]), Err(Denial::TooManyNovices));
    net.settle_in();
    net.ledger.govern(1, &arrivals(&second));
    assert_eq!(net.end_era(), 9);
}

#[test]
fn six_hundred_become_nine_hundred_at_one_handover_and_six_hundred_at_the_next() {
    let mut net = Net::new(600, 3, 30);
    for (change, count) in [(add as fn(_) -> _, 900), (vacate, 600)] {
        for (by, changes) in (0..).zip(each(600..900, change).chunks(MAX_MOTION_CHANGES)) {
            net.agree(by, changes);
        }
        assert_eq!(net.end_era(), count);
        net.settle_in();
    }
}

#[test]
fn a_seat_is_added_once_under_any_free_number_and_vacated_once() {
    let mut net = Net::new(7, 1, 2);
    for (changes, error) in [
        (vec![add(6)], ChangeError::OccupiedSeat(6)),
        (vec![add(9), add_as(9, 0)], ChangeError::OccupiedSeat(9)),
        (vec![add(MAX_VALIDATORS)], ChangeError::SeatNumber),
        (vec![vacate(6), add(7)], ChangeError::AddsAndVacates),
        (vec![Change::Rules(rules(8, 1, 2))], ChangeError::FixedRule),
        (vec![add(7), Change::Rules(rules(7, 1, 2))], ChangeError::FixedRule),
        (vec![vacate(7)], ChangeError::UnknownValidator(7)),
        (vec![vacate(6); 2], ChangeError::UnknownValidator(6)),
        (vec![vacate(6), stake(6, 0, 1)], ChangeError::UnknownValidator(6)),
        (vec![vacate(4), vacate(5), seat(6, 0)], ChangeError::TooManySeats(2)),
    ] {
        assert_eq!(propose(&mut net, 0, &changes), Err(error.into()));
    }
    propose(&mut net, 1, &[add_as(1999, 0)]).unwrap();
    net.agree(0, &[add(1999), stake(1999, 0, 5)]);
    assert_eq!((net.ledger.open_motions().count(), net.end_era()), (0, 8));
    assert_eq!([1998, 1999].map(|id| net.ledger.validator(id).stake), [0, INITIAL_STAKE + 5]);
}

#[test]
fn only_a_rosters_payments_are_counted_for_each_operator_as_they_pass() {
    let mut net = Net::new(7, 1, 2);
    for (changes, counts) in [
        (vec![add(7), stake(7, 0, 5), Payroll.into()], [0, 1]),
        (vec![stake(7, 2, 5), Payroll.into()], [2, 2]),
        (vec![stake(7, 3, 5), Expiry { time_us: u64::MAX }.into()], [2, 2]),
        (vec![seat(7, 0), stake(7, 4, 5)], [2, 0]),
    ] {
        net.agree(0, &changes);
        let once_passed = net.ledger.stake_changes(7);
        net.end_era();
        assert_eq!([once_passed, net.ledger.stake_changes(7)], counts);
    }
}

#[test]
fn a_validator_can_neither_vacate_its_seat_alone_nor_put_that_off_by_moving() {
    let mut net = Net::new(7, 1, 2);
    propose(&mut net, 6, &[vacate(6)]).unwrap();
    assert_eq!(net.end_era(), 7);
    let id = net.agree(0, &[vacate(6)]).motion().unwrap().id();
    let moving = Change::Address { validator: 6, address: "moved:1".into() };
    assert_eq!((propose(&mut net, 6, &[moving]), net.end_era()), (Err(Denial::Leaving(id)), 6));
}

#[test]
fn a_new_size_keeps_the_limits_on_the_rules_and_the_sampling_bound() {
    for (validators, (backers, checkers), change, fitted) in [
        (20, (1, 1), add(20), (1, 7)),
        (1000, (3, 30), add(1000), (3, 32)),
        (33, (3, 30), vacate(1), (3, 29)),
        (7, (3, 2), vacate(1), (2, 2)),
        (5, (3, 2), add(5), (2, 2)),
    ] {
        let mut net = Net::new(validators, backers, checkers);
        let refusal = propose(&mut net, 0, std::slice::from_ref(&change));
        assert!(matches!(refusal, Err(Denial::Change(ChangeError::Size(..)))), "{refusal:?}");
        net.agree(0, &with_fitting_rules(net.ledger.rules(), vec![change]));
        assert_ne!(net.end_era(), usize::from(validators));
        assert_eq!((net.ledger.rules().backers, net.ledger.rules().checkers), fitted);
    }
    let mut net = Net::new(4, 1, 1);
    let changes = with_fitting_rules(net.ledger.rules(), vec![vacate(1)]);
    assert!(propose(&mut net, 0, &changes).unwrap_err().to_string().contains("from 4 to 2000"));
}

#[test]
fn open_rules_are_dropped_once_another_size_makes_them_unsafe_and_never_undo_that_size() {
    let mut net = Net::new(20, 1, 12);
    let weak = propose(&mut net, 1, &[Change::Rules(rules(20, 1, 1))]).unwrap();
    let sound = propose(&mut net, 2, &[Change::Rules(rules(20, 1, 10))]).unwrap();
    net.agree(0, &[add(20)]);
    assert_eq!(net.ledger.wants_petition(&approvals(&weak, 3..4)[0]), Err(Denial::UnknownMotion));
    net.ledger.govern(1, &approvals(&sound, 0..20));
    net.end_era();
    assert_eq!(*net.ledger.rules(), rules(21, 1, 10));
}

#[test]
fn the_living_keep_their_seats_while_no_quorum_would_stay_and_the_dead_do_not() {
    let mut net = Net::new(10, 1, 2);
    net.agree(0, &each(4..7, vacate));
    // They die after the last approval, and too late to count as absent.
    net.skipped = vec![7, 8, 9];
    assert_eq!((net.end_era(), net.obstacle()), (10, Some(Obstacle::Absent(vec![7, 8, 9]))));
    net.agree(1, &each(7..10, vacate));
    assert_eq!((net.end_era(), net.ledger.open_motions().count()), (7, 0));
}

#[test]
fn a_set_does_not_shrink_until_it_has_room_for_its_novices_unless_those_go() {
    let mut net = Net::new(4, 1, 1);
    net.agree(0, &each(4..6, add));
    net.end_era();
    net.greet(4..6);
    net.agree(0, &[vacate(3)]);
    assert_eq!((net.end_era(), net.obstacle()), (6, Some(Obstacle::Novices(vec![4, 5]))));
    net.agree(1, &[vacate(5)]);
    assert_eq!([net.end_era(), net.end_era()], [5, 4]);
}

#[test]
fn a_quorum_of_those_who_stay_closes_a_dispute_and_a_leaver_counts_only_with_its_report() {
    let mut net = Net::new(10, 1, 2);
    let (block, _, objector) = net.disputed(Class::Short);
    let missing = net.unreported(block);
    net.report_all(&missing[..1], block, valid(400).guarded());
    net.agree(objector, &each(missing[..3].to_vec(), vacate));
    assert_eq!((net.end_era(), net.ledger.rules_of(net.open(block)).validators), (7, 8));
    // With the backer, these are five of the seven.
    net.report_all(&missing[3..7], block, valid(400));
    let verdict = net.verdict_within(2);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![objector]));
}

#[test]
fn a_quorum_of_the_last_set_closes_a_block_that_has_outlived_two_vacatings() {
    let mut net = Net::new(10, 1, 2);
    let block = net.submit();
    net.agree(0, &each(7..10, vacate));
    net.agree(1, &each(5..7, vacate));
    assert_eq!([net.end_era(), net.end_era()], [7, 5]);
    let closed = net.read_all(&[0, 1, 2, 3], block, valid(400)).verdicts.pop();
    assert_eq!(closed.unwrap_or_else(|| net.verdict_within(12)).decision, Decision::Accept);
}

#[test]
fn a_quorum_of_the_new_set_closes_a_block_from_before_a_growth() {
    let mut net = Net::new(4, 1, 1);
    let block = net.submit();
    net.agree(0, &each(4..6, add));
    assert_eq!(net.end_era(), 6);
    assert_eq!(net.read_all(&[0, 1, 4, 5], block, valid(400)).accepted.len(), 1);
}

/// Two of eight lie, and then three of ten. All three are in the eight seats that logged the block.
#[test]
fn a_growth_that_gives_a_seat_to_a_liar_spares_the_open_blocks() {
    let decision_after = |changes: &[Change], liars: &[ValidatorId]| {
        let mut net = Net::new(8, 1, 2);
        let block = net.submit();
        net.agree(3, changes);
        assert_eq!(net.end_era(), 10);
        net.settle_in();
        let lies = Vec::from_iter(liars.iter().map(|&by| unable(by, block)));
        let mut verdicts = net.log(&lies).verdicts;
        verdicts.extend(net.read_all(&[3, 4, 5, 6, 7, 2], block, valid(400)).verdicts);
        verdicts.pop().unwrap_or_else(|| net.verdict_within(60)).decision
    };
    assert_eq!(decision_after(&[add(8), add(9)], &[0, 1, 8]), Decision::Accept);
    let decision = decision_after(&[add(8), add(9), seat(2, 0)], &[0, 1, 2]);
    assert_eq!(decision, Decision::Accept, "a good block was rejected");
}

#[test]
fn a_liar_leaves_only_after_the_verdicts_on_its_plain_reports_and_can_make_no_more() {
    let mut net = Net::new(10, 1, 2);
    let (block, backers, objector) = net.disputed(Class::Short);
    let missing = net.unreported(block);
    net.report_all(&missing[..2], block, timeout());
    // Three of the eight who would then judge it have objected.
    net.agree(backers[0], &each([objector, missing[2], missing[3]], vacate));
    assert_eq!((net.end_era(), net.obstacle()), (10, Some(Obstacle::Staked(objector))));
    let next = net.submit();
    assert_eq!(net.log_one(report(objector, next, valid(400))), Refusal::Leaving.into());
    let verdict = net.report_all(&missing[2..], block, valid(400).guarded()).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed.len(), net.end_era()), (Decision::Accept, 3, 7));
    assert_eq!(net.ledger.validator(objector).stake, INITIAL_STAKE / 10 * 9);
    assert_eq!((net.ledger.work(objector).reports, net.benched(objector)), (1, None));
}

#[test]
fn a_flood_of_contested_blocks_puts_a_vacating_off_by_no_more_than_a_block_s_life() {
    const LEAVER: ValidatorId = 9;
    let (invalid, mut open) = (reading(Finding::Invalid, 400), Vec::new());
    // The leaver is the first to report on each block, and the others follow five seconds later.
    let mut flood = |net: &mut Net, seconds| {
        for _ in 0..seconds {
            let block = net.submit();
            net.after(SECOND, &[report(LEAVER, block, invalid)]);
            open.push(block);
            if open.len() > 5 {
                net.read_all(&Vec::from_iter(0..LEAVER), open.remove(0), invalid);
            }
        }
        assert!(open.iter().all(|it| net.ledger.open_block(it.shard, it.slot).is_some()));
    };
    let mut net = Net::new(10, 1, 2);
    flood(&mut net, 10);
    net.agree(1, &[vacate(LEAVER)]);
    assert_eq!((net.end_era(), net.obstacle()), (10, Some(Obstacle::Staked(LEAVER))));
    flood(&mut net, 60);
    assert_eq!(net.end_era(), 9, "the flood put it off again");
}

#[test]
fn the_votes_of_liars_who_leave_do_not_add_to_those_of_liars_who_stay() {
    let mut net = Net::new(16, 1, 2);
    let (block, _, objector) = net.disputed(Class::Short);
    let (liars, honest) = (net.silent(block)[..5].to_vec(), net.order(block)[2..5].to_vec());
    net.log(&Vec::from_iter(liars.iter().map(|&by| unable(by, block))));
    net.report_all(&liars[..2], block, valid(400).guarded());
    net.agree(objector, &each([&liars[..2], &honest].concat(), vacate));
    assert_eq!((net.end_era(), net.ledger.rules_of(net.open(block)).faulty()), (11, 4));
    assert_eq!(net.log(&[]).verdicts, []);
}

#[test]
fn a_seat_is_given_away_only_after_its_liars_verdict_and_the_liar_cannot_put_that_off_again() {
    let mut net = Net::new(10, 1, 8);
    let (block, _, liar) = net.objected();
    net.agree(3, &[seat(liar, 0)]);
    net.end_era();
    assert_eq!(net.ledger.scheduled()[0].height, 128);
    let next = net.submit();
    assert_eq!(net.log_one(report(liar, next, timeout())), Refusal::Leaving.into());
    assert_eq!(
        net.report_all(&net.unreported(block), block, valid(400)).verdicts[0].slashed,
        [liar]
    );
    [127, 128].into_iter().for_each(|height| _ = net.ledger.govern(height, &[]));
    assert_eq!((net.ledger.validator(liar).stake, net.benched(liar)), (INITIAL_STAKE, None));
    assert_eq!(net.log_one(report(liar, next, valid(400))), Admissibility::Admissible);
}

#[test]
fn a_leaver_loses_its_say_in_an_open_block_and_every_newcomer_gets_one() {
    let mut net = Net::new(10, 1, 2);
    let (block, _, objector) = net.disputed(Class::Bad);
    let [witness, bystander, ..] = net.unreported(block)[..] else { unreachable!() };
    net.report_all(&[witness], block, overrun().guarded());
    let entries = [report(bystander, block, overrun()), read(10, block, overrun())];
    for (changes, admission) in [
        (each([witness, bystander], vacate), Refusal::UnknownValidator.into()),
        (each([witness, bystander, 10], add), Admissibility::Admissible),
    ] {
        net.agree(objector, &changes);
        net.end_era();
        assert_eq!(net.log(&entries).admissions, [admission; 2]);
    }
    assert_eq!(net.log_one(report(witness, block, valid(400))), Admissibility::Conflicting);
    let verdict = net.report_all(&net.unreported(block), block, overrun()).verdicts.remove(0);
    assert_eq!(
        (verdict.reports.len(), verdict.has_grown(), net.ledger.work(witness).reports),
        (11, true, 0)
    );
}

#[test]
fn a_leavers_approval_lapses_and_a_smaller_quorums_approvals_pass_a_motion() {
    let mut net = Net::new(10, 1, 2);
    for (by, approvers) in [(1, 0..5), (3, 3..9)] {
        let raise = propose(&mut net, by, &[stake(by, 0, 1)]).unwrap();
        net.ledger.govern(1, &approvals(&raise, approvers));
    }
    net.agree(0, &each(7..10, vacate));
    net.end_era();
    net.ledger.govern(128, &[]);
    assert_eq!([1, 3].map(|id| net.ledger.validator(id).stake - INITIAL_STAKE), [1, 0]);
}

#[test]
fn a_vacating_has_its_notice_and_goes_before_other_seats_own_motions() {
    let mut net = Net::new(7, 1, 2);
    let vacating = propose(&mut net, 0, &[vacate(6)]).unwrap();
    net.ledger.govern(49, &approvals(&vacating, 0..7));
    assert_eq!(net.end_era(), 7);
    let moving = [Change::Address { validator: 1, address: "moved:1".into() }];
    net.call_roll(112);
    net.ledger.govern(127, &[motion(&net, 1, &moving)]);
    for (height, changes) in [(128, [vacate(6)]), (192, moving)] {
        net.ledger.govern(height, &[]);
        assert_eq!(net.enacted(), Some(&changes[..]));
    }
}

#[test]
fn a_vacating_that_a_hold_puts_off_must_pass_again() {
    let mut net = Net::new(10, 1, 2);
    net.agree(0, &[vacate(7), vacate(8), vacate(9), stake(1, 0, 5)]);
    net.call_roll(48);
    net.ledger.govern(63, &[]);
    assert_eq!(net.ledger.scheduled().len(), 1);
    net.ledger.put_off_changes(64);
    net.ledger.govern(64, &[]);
    net.agree(1, &[seat(6, 0)]);
    assert_eq!(net.obstacle(), Some(Obstacle::OtherLeavers));
    assert_eq!([net.end_era(), net.end_era()], [10, 7]);
    assert_eq!(net.ledger.stake_revision(1), 1);
}

#[test]
fn an_added_seat_that_idles_or_lies_is_flagged_and_its_record_outlasts_it() {
    let (mut net, [idler, liar, honest]) = (Net::new(7, 2, 5), [7, 12, 13]);
    net.agree(0, &each([idler, liar, honest], add));
    net.end_era();
    net.settle_in();
    for _ in 0..150 {
        net.run_block(|by| (by != idler).then(|| valid(if by == liar { 100 } else { 900 })));
    }
    net.agree(0, &each([idler, liar], vacate));
    assert_eq!(net.end_era(), 8);
    for (id, work) in (0..).zip(net.ledger.all_work()) {
        assert_eq!((work.idle, work.often_refuted), (id == idler, id == liar), "{id}");
    }
    assert!(net.ledger.work(honest).readings > 50);
}
