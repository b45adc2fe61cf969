//! Elections, which change any number of seats in one handover (G14).

use crate::{
    changes::{approvals, keys, moved, propose, seat},
    harness::*,
    seats::{add, add_as, each, vacate},
};
use lattice_ledger::{Admissibility, Denial, Obstacle, Refusal};
use lattice_protocol::*;

fn given(validator: ValidatorId) -> Change {
    let Change::AddSeat { identity, address, .. } = add(validator) else { unreachable!() };
    Change::Seat { validator, identity, address }
}

fn head(slate: &[Change]) -> [Change; 2] {
    [Election::of(slate).into(), Expiry { time_us: 600 * SECOND }.into()]
}

fn part(unlogged: &[Change]) -> Petition {
    Petition::Slate(signed(SlatePart::first_of(0, unlogged)))
}

fn everyone(_: ValidatorId) -> bool {
    true
}

impl Net {
    fn approve_election(&mut self, by: ValidatorId, slate: &[Change]) {
        let motion = propose(self, by, &head(slate)).unwrap();
        self.ledger.govern(1, &approvals(&motion, self.ledger.seats().ids()));
    }

    fn elect(&mut self, slate: &[Change]) {
        self.approve_election(0, slate);
        let parts = (0..slate.len()).step_by(MAX_MOTION_CHANGES).map(|at| part(&slate[at..]));
        self.ledger.govern(1, &Vec::from_iter(parts));
    }

    /// Returns the answers of the newcomers that are `ready`.
    fn call_candidates(
        &mut self,
        handover: u64,
        ready: impl Fn(ValidatorId) -> bool,
    ) -> Vec<Petition> {
        self.ledger.govern(handover - 32, &[]);
        let called = self.ledger.candidates().filter(|(it, _)| ready(it.validator));
        let called = called.filter_map(|(it, _)| self.ledger.call_to(&it.signing_key));
        let answers = Vec::from_iter(called.map(|it| Petition::Arrival(signed(it))));
        self.ledger.govern(handover - 31, &answers)
    }

    /// Returns whether the election has come into force.
    fn try_handover(&mut self, handover: u64, ready: impl Fn(ValidatorId) -> bool) -> bool {
        self.call_candidates(handover, ready);
        self.call_roll(handover - 16);
        [handover - 1, handover].into_iter().for_each(|height| _ = self.ledger.govern(height, &[]));
        self.ledger.ends_in_an_election()
    }
}

#[test]
fn nine_hundred_give_way_to_a_thousand_others_at_one_handover() {
    let mut net = Net::new(900, 3, 30);
    let slate = [each(0..900, given), each(900..1000, add)].concat();
    net.elect(&slate);
    assert!(net.try_handover(64, everyone));
    assert_eq!(net.enacted().unwrap()[2..], slate);
    assert_eq!((net.ledger.rules().validators, net.ledger.open_motions().count()), (1000, 0));
}

#[test]
fn only_the_approved_slate_is_logged_and_in_its_order() {
    let (mut net, slate) = (Net::new(20, 1, 6), each(0..20, given));
    propose(&mut net, 1, &head(&slate)).unwrap();
    assert_eq!(net.ledger.wants_petition(&part(&slate)), Ok(false), "it has no quorum");
    net.approve_election(0, &slate);
    let other = [&[seat(0, 0)], &slate[1..]].concat();
    for unwanted in [part(&other), part(&slate[16..]), part(&slate[..16]), part(&[])] {
        assert_eq!(net.ledger.wants_petition(&unwanted), Ok(false));
    }
    assert_eq!(net.ledger.govern(1, &[part(&slate), part(&slate)]).len(), 1);
    assert!(!net.try_handover(64, everyone));
    assert_eq!(net.obstacle(), Some(Obstacle::Slate));
    net.ledger.govern(65, &[part(&slate[16..])]);
    assert!(net.try_handover(128, everyone));
}

#[test]
fn an_election_is_a_motion_to_itself_and_its_slate_only_changes_seats() {
    let mut net = Net::new(7, 1, 2);
    let [election, expiry] = head(&[given(1)]);
    for changes in [vec![election.clone()], vec![election, vacate(1), expiry]] {
        assert_eq!(propose(&mut net, 0, &changes), Err(Denial::ElectionNotAlone));
    }
    for unsound in [
        vec![given(1), vacate(1)],
        vec![add(7), add_as(8, 7)],
        vec![keys(1, 0)],
        vec![Change::RetireShard { shard: 0 }],
        each(0..4, vacate),
        vec![given(7)],
    ] {
        net.elect(&unsound);
        assert_eq!(net.ledger.open_motions().count(), 0, "{unsound:?}");
    }
}

#[test]
fn it_needs_a_quorum_of_the_elected_and_gives_the_other_newcomers_one_more_call() {
    let mut net = Net::new(6, 1, 2);
    net.elect(&each(0..3, given));
    assert!(!net.try_handover(64, |seat| seat == 0), "two newcomers have had only one call");
    net.skip([5]);
    assert!(!net.try_handover(128, |seat| seat == 0));
    assert_eq!(net.obstacle(), Some(Obstacle::Elected(vec![1, 2, 5])));
    assert!(net.try_handover(192, |seat| seat < 2));
}

#[test]
fn an_answer_to_an_earlier_call_does_not_count() {
    let mut net = Net::new(4, 1, 1);
    net.elect(&each(0..4, given));
    let early = net.call_candidates(64, everyone);
    assert_eq!(early.len(), 4);
    net.ledger.govern(96, &[]);
    assert_eq!(net.ledger.govern(97, &early), []);
    assert!(!net.try_handover(128, |_| false) && !net.try_handover(192, |_| false));
}

#[test]
fn one_who_stays_and_lacks_the_history_is_not_counted() {
    let mut net = Net::new(4, 1, 1);
    net.agree(0, &[seat(3, 0)]);
    net.end_era();
    net.elect(&[given(0)]);
    assert!(!net.try_handover(128, |_| false) && !net.try_handover(192, |_| false));
    net.settle_in();
    assert!(net.try_handover(256, |_| false));
}

/// A slate is the difference from one set. On top of another it would make a set that no one elected.
#[test]
fn a_later_election_or_a_change_of_seats_by_hand_drops_it_and_its_author_cannot() {
    let (first, second) = ([given(1)], [given(2)]);
    let mut net = Net::new(7, 1, 2);
    net.elect(&first);
    assert_eq!(propose(&mut net, 0, &[]), Err(Denial::NothingToReplace));
    assert!(matches!(propose(&mut net, 1, &[moved(1)]), Err(Denial::Leaving(_))));
    propose(&mut net, 3, &[keys(3, 0)]).unwrap();
    assert_eq!(net.ledger.election().unwrap().1.logged(), first);

    propose(&mut net, 4, &head(&first)).unwrap();
    net.elect(&second);
    assert_eq!(net.ledger.election().unwrap().1.logged(), second);
    assert_eq!(net.ledger.open_motions().count(), 1);
    net.elect(&[]);
    assert_eq!(net.ledger.open_motions().count(), 0);
    net.elect(&second);
    net.agree(5, &[add(7)]);
    assert_eq!(net.ledger.open_motions().count(), 0);
}

#[test]
fn one_that_is_put_off_must_pass_again() {
    let mut net = Net::new(4, 1, 1);
    net.elect(&each(0..4, given));
    net.call_candidates(64, everyone);
    net.call_roll(48);
    net.ledger.govern(63, &[]);
    assert_eq!((net.ledger.scheduled().len(), net.ledger.candidates().count()), (1, 4));
    net.ledger.put_off_changes(64);
    net.ledger.govern(64, &[]);
    assert!(net.ledger.handover().is_none() && !net.try_handover(128, |_| false));
    assert!(net.try_handover(192, everyone));
}

#[test]
fn leavers_answer_for_their_reports_until_the_elected_are_ready_and_cannot_draw_it_out() {
    let mut net = Net::new(7, 1, 2);
    net.elect(&each(0..7, given));
    assert!(!net.try_handover(64, |_| false));
    let (bound, backers) = net.backed();
    assert!(!net.try_handover(128, everyone));
    assert_eq!(net.obstacle(), Some(Obstacle::Staked(backers[0])));

    let later = net.submit();
    let refused = Admissibility::Refused(Refusal::Leaving);
    assert_eq!(net.log_one(report(backers[0], later, valid(400))), refused);
    let silent = net.silent(bound);
    assert_eq!(net.read_all(&silent, bound, valid(400)).verdicts.len(), 1);
    assert!(net.try_handover(192, everyone));
    let verdict = net.read_all(&Vec::from_iter(0..7), later, valid(400)).verdicts.pop();
    assert_eq!(verdict.map(|it| it.decision), Some(Decision::Accept));
}

/// No seat is then older than the block, as after an upgrade from lanes that signed plain reports.
#[test]
fn a_block_that_is_open_as_every_seat_changes_hands_can_be_disputed() {
    let mut net = Net::new(7, 1, 2);
    net.elect(&each(0..7, given));
    let block = net.submit();
    assert!(net.try_handover(64, everyone));
    net.log(&[report(0, block, valid(400)), report(1, block, timeout())]);
    let others = Vec::from_iter(2..7);
    net.read_all(&others, block, valid(400));
    let verdict = net.report_all(&others, block, valid(400).guarded()).verdicts.pop();
    assert_eq!(verdict.map(|it| (it.decision, it.slashed)), Some((Decision::Accept, vec![1])));
}
