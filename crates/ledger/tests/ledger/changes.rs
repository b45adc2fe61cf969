use crate::harness::*;
use lattice_ledger::{Admissibility, Denial, INITIAL_STAKE, Refusal, Validator};
use lattice_protocol::*;

const DAY: u64 = 24 * 3600;

fn identity(nth: u16) -> Identity {
    Secret::test_newcomer(0, nth).identity()
}

pub fn keys(validator: ValidatorId, nth: u16) -> Change {
    Change::Keys { validator, identity: identity(nth) }
}

pub fn moved(validator: ValidatorId) -> Change {
    Change::Address { validator, address: "moved:1".into() }
}

pub fn seat(validator: ValidatorId, nth: u16) -> Change {
    Change::Seat { validator, identity: identity(nth), address: "new:1".into() }
}

pub fn approvals(motion: &Petition, by: impl Iterator<Item = ValidatorId>) -> Vec<Petition> {
    let motion = motion.motion().unwrap().id();
    by.map(|validator| Petition::Approval(signed(Approval { validator, motion }))).collect()
}

pub fn arrivals(motion: &Petition) -> Vec<Petition> {
    motion
        .motion()
        .unwrap()
        .arrivals()
        .map(|(arrival, _)| Petition::Arrival(signed(arrival)))
        .collect()
}

pub fn motion(net: &Net, validator: ValidatorId, changes: &[Change]) -> Petition {
    signed(net.ledger.proposal(validator, changes.to_vec())).into()
}

fn custody(validator: ValidatorId) -> Petition {
    Petition::Custody(signed(Custody { validator }))
}

fn awaited_seats(net: &Net) -> Vec<ValidatorId> {
    net.ledger.awaited_operators().map(|(arrival, _)| arrival.validator).collect()
}

/// It then waits only for its newcomers.
fn approved(net: &mut Net, by: ValidatorId, changes: &[Change]) -> Petition {
    let motion = propose(net, by, changes).unwrap();
    net.ledger.govern(1, &approvals(&motion, 0..net.ledger.rules().validators));
    motion
}

/// Logs it, and says what it was worth.
pub fn propose(net: &mut Net, by: ValidatorId, changes: &[Change]) -> Result<Petition, Denial> {
    let motion = motion(net, by, changes);
    let admissibility = net.ledger.wants_petition(&motion);
    net.ledger.govern(1, std::slice::from_ref(&motion));
    admissibility.map(|_| motion)
}

pub fn pass_motion(net: &mut Net, changes: &[Change]) {
    let motion = propose(net, 0, changes).unwrap();
    net.ledger.govern(1, &approvals(&motion, 1..net.ledger.rules().quorum() as u16));
    net.ledger.govern(1, &arrivals(&motion));
}

fn heights(net: &Net) -> Vec<u64> {
    net.ledger.scheduled().iter().map(|passed| passed.height).collect()
}

#[test]
fn a_motion_passes_with_a_quorum_of_seats_and_takes_effect_at_its_height() {
    let mut net = Net::new(30, 3, 5);
    let rules = Rules { checkers: 7, ..net.ledger.rules().clone() };
    let changes = [Change::Rules(rules.clone())];
    let motion = propose(&mut net, 0, &changes).unwrap();
    net.ledger.govern(2, &approvals(&motion, (0..19).chain(0..19)));
    assert_eq!(net.ledger.open_motions().next().unwrap().approvals.count(), 19);
    assert_eq!(heights(&net), [0; 0]);

    net.ledger.govern(49, &approvals(&motion, 19..21));
    assert_eq!((heights(&net), net.ledger.coming_rules()), (vec![128], rules.clone()));
    assert_eq!(net.ledger.wants_petition(&approvals(&motion, 25..26)[0]), Ok(false));
    net.ledger.govern(127, &[]);
    assert_eq!((net.enacted(), net.ledger.rules().checkers), (None, 5));
    net.ledger.govern(128, &[]);
    assert_eq!((net.enacted(), net.ledger.rules()), (Some(&changes[..]), &rules));
    net.ledger.govern(129, &[]);
    assert_eq!((net.enacted(), heights(&net)), (None, vec![]));
}

#[test]
fn a_newcomer_cannot_use_approvals_after_the_expiry_that_their_motion_names() {
    let mut net = Net::new(7, 1, 2);
    let changes = [seat(6, 0), Expiry { time_us: net.ledger.now_us() + 600 * SECOND }.into()];
    let arrival = arrivals(&approved(&mut net, 0, &changes)).remove(0);
    for (seconds, admissibility) in [(599, Ok(true)), (1, Err(Denial::UnknownMotion))] {
        net.wait(seconds);
        net.ledger.govern(2, &[]);
        assert_eq!(net.ledger.wants_petition(&arrival), admissibility);
    }
    assert!(matches!(propose(&mut net, 0, &changes), Err(Denial::Expired(_))));
}

#[test]
fn seats_change_hands_only_once_every_newcomer_has_answered_after_the_approvals() {
    let mut net = Net::new(7, 1, 2);
    let motion = propose(&mut net, 0, &[seat(5, 0), seat(6, 1)]).unwrap();
    let arrivals = arrivals(&motion);
    assert_eq!(net.ledger.wants_petition(&arrivals[0]), Err(Denial::Unexpected(5)));
    net.ledger.govern(2, &approvals(&motion, 1..7));
    let Petition::Arrival(Signed { message, .. }) = arrivals[1] else { unreachable!() };
    let stranger = Arrival { signing_key: identity(2).signing_key, ..message };
    net.ledger.govern(3, &[arrivals[0].clone(), Petition::Arrival(signed(stranger))]);
    assert_eq!(net.ledger.awaited_operators().collect::<Vec<_>>(), [(message, "new:1")]);
    assert_eq!((heights(&net), net.ledger.wants_petition(&arrivals[0])), (vec![], Ok(false)));
    net.ledger.govern(4, &arrivals);
    assert_eq!((heights(&net), net.ledger.awaited_operators().count()), (vec![64], 0));
}

#[test]
fn the_tickets_seed_depends_on_48_heights_after_a_new_key_and_holds_for_its_era() {
    let mut net = Net::new(4, 1, 1);
    net.ledger.govern(17, &[motion(&net, 0, &[keys(0, 0)])]);
    assert_eq!(heights(&net), [128]);
    let [one, other] = [b"one", b"two"].map(|beacon| {
        let mut ledger = net.ledger.clone();
        for height in 18..140 {
            let beacon = if height == 100 { Digest::of(&[beacon]) } else { Digest::default() };
            ledger.apply(ledger.now_us() + SECOND, first(beacon), &[], &[]);
            let before = ledger.ticket_seed();
            ledger.govern(height, &[]);
            assert_eq!(ledger.ticket_seed() != before, height == 128);
        }
        ledger.ticket_seed()
    });
    assert_ne!(one, other);
}

#[test]
fn nothing_that_was_logged_counts_again() {
    let mut net = Net::new(4, 1, 1);
    let first = propose(&mut net, 0, &[seat(3, 0)]).unwrap();
    let approved = approvals(&first, 1..3);
    net.ledger.govern(1, &approved);
    net.ledger.govern(64, &[]);
    assert_eq!(net.ledger.wants_petition(&first), Ok(false));
    propose(&mut net, 0, &[moved(1)]).unwrap();
    assert_eq!(net.ledger.wants_petition(&first), Err(Denial::Serial(2)));
    assert_eq!(net.ledger.wants_petition(&approved[0]), Err(Denial::UnknownMotion));
    net.ledger.govern(65, &[&[first][..], &approved].concat());
    assert_eq!(heights(&net), [0; 0]);
}

#[test]
fn a_seat_alone_changes_only_its_own_keys_and_address() {
    let mut net = Net::new(4, 1, 1);
    for others in [vec![keys(1, 0)], vec![seat(0, 1)], vec![moved(0), moved(1)]] {
        propose(&mut net, 0, &others).unwrap();
        assert_eq!((heights(&net), net.ledger.open_motions().count()), (vec![], 1));
    }
    propose(&mut net, 0, &[keys(0, 2), moved(0)]).unwrap();
    assert_eq!(heights(&net), [64]);
    let stranger = Petition::Approval(signed(Approval { validator: 4, motion: <_>::default() }));
    assert_eq!(net.ledger.wants_petition(&stranger), Err(ChangeError::UnknownValidator(4).into()));
}

#[test]
fn the_first_rotation_wins_and_a_quorum_overrides_it() {
    let mut net = Net::new(4, 1, 1);
    propose(&mut net, 3, &[keys(3, 0)]).unwrap();
    assert_eq!(propose(&mut net, 3, &[keys(3, 1)]), Err(Denial::KeysAreChanging(64)));
    pass_motion(&mut net, &[keys(3, 1)]);
    assert_eq!(propose(&mut net, 3, &[moved(3)]), Err(Denial::KeysAreChanging(64)));
    net.ledger.govern(64, &[]);
    assert_eq!(net.enacted().unwrap(), [keys(3, 0), keys(3, 1)]);
}

#[test]
fn a_rotation_does_not_shake_off_a_motion_to_replace_the_seat_but_ends_its_own_say() {
    let mut net = Net::new(7, 1, 1);
    let ousting = propose(&mut net, 0, &[seat(6, 0)]).unwrap();
    net.ledger.govern(1, &approvals(&ousting, [1, 2, 6].into_iter()));
    propose(&mut net, 6, &[moved(0)]).unwrap();
    propose(&mut net, 6, &[keys(6, 1)]).unwrap();
    net.ledger.govern(64, &[]);
    let open = net.ledger.open_motions().map(|open| open.approvals.iter().collect::<Vec<_>>());
    assert_eq!(open.collect::<Vec<_>>(), [[0, 1, 2]]);
}

#[test]
fn no_key_is_promised_to_two_seats() {
    let mut net = Net::new(7, 1, 1);
    let copy = |validator, taken| {
        let identity = Identity { link_key: identity(taken).link_key, ..identity(9) };
        [Change::Keys { validator, identity }]
    };
    propose(&mut net, 5, &copy(6, 0)).unwrap();
    propose(&mut net, 6, &copy(5, 1)).unwrap();
    pass_motion(&mut net, &[seat(3, 0)]);
    propose(&mut net, 1, &[keys(1, 1)]).unwrap();
    assert_eq!((heights(&net), net.ledger.open_motions().count()), (vec![64, 64], 0));
    for (taken, by) in [(0, 2), (0, 4), (1, 2), (1, 4)] {
        assert_eq!(propose(&mut net, by, &copy(2, taken)), Err(Denial::KeyInMotion(2)));
    }
}

#[test]
fn a_motion_that_has_passed_is_neither_withdrawn_nor_replaced() {
    let mut net = Net::new(4, 1, 1);
    let first = propose(&mut net, 0, &[moved(1)]).unwrap();
    let bare = Petition::Motion(signed(Motion { validator: 0, serial: 1, changes: Vec::new() }));
    for late in [motion(&net, 0, &[]), motion(&net, 0, &[moved(2)]), bare] {
        let (mut ledger, consent) = (net.ledger.clone(), approvals(&first, 1..3));
        assert_eq!(ledger.wants_petition(&late), Ok(true));
        let counted = ledger.govern(2, &[&consent[..], std::slice::from_ref(&late)].concat());
        assert_eq!(
            (counted, ledger.wants_petition(&late)),
            (consent, Err(Denial::NothingToReplace))
        );
    }
}

#[test]
fn a_proposal_drops_no_motion_that_it_does_not_name() {
    let mut net = Net::new(4, 1, 1);
    let mut unaware = net.ledger.proposal(0, vec![moved(2)]);
    let open = propose(&mut net, 0, &[moved(1)]).unwrap().motion().unwrap().id();
    unaware.motion.serial += 1;
    assert_eq!(net.ledger.wants_petition(&signed(unaware).into()), Err(Denial::OtherMotion(open)));
}

#[test]
fn rules_that_were_made_before_others_passed_do_not_count() {
    let mut net = Net::new(4, 1, 1);
    let old = net.ledger.rules().clone();
    let stale = motion(&net, 3, &[Change::Rules(Rules { checkers: 2, ..old.clone() })]);
    pass_motion(&mut net, &[Change::Rules(Rules { high_penalty_percent: 50, ..old.clone() })]);
    for height in [2, 64] {
        net.ledger.govern(height, &[]);
        assert_eq!(net.ledger.wants_petition(&stale), Err(Denial::OtherRules));
    }
    propose(&mut net, 3, &[Change::Rules(old)]).expect("they can be undone on purpose");
}

/// Release 0.4.0's `propose` sends these, made from whichever rules it last read.
#[test]
fn a_motion_without_premises_undoes_no_rules_that_passed_while_it_was_under_way() {
    let mut net = Net::new(4, 1, 1);
    let old = net.ledger.rules().clone();
    let changes = vec![Change::Rules(Rules { checkers: 2, ..old.clone() })];
    let stale = Petition::Motion(signed(Motion { validator: 3, serial: 0, changes }));
    pass_motion(&mut net, &[Change::Rules(Rules { high_penalty_percent: 50, ..old })]);
    net.ledger.govern(2, &[vec![stale.clone()], approvals(&stale, 0..4)].concat());
    net.ledger.govern(64, &[]);
    assert_eq!(net.ledger.rules().high_penalty_percent, 50);
    assert_eq!(net.ledger.wants_petition(&stale), Err(Denial::UnfoundedRules));
}

#[test]
fn a_seat_changes_itself_four_times_and_then_once_a_week() {
    let mut net = Net::new(4, 1, 1);
    (0..4).for_each(|_| _ = propose(&mut net, 1, &[moved(1)]).unwrap());
    assert_eq!(propose(&mut net, 1, &[moved(1)]), Err(Denial::TooOften { hours: 168 }));
    net.wait(7 * DAY);
    propose(&mut net, 1, &[moved(1)]).unwrap();
    assert!(propose(&mut net, 1, &[moved(1)]).is_err());
}

#[test]
fn a_motion_ends_when_it_is_withdrawn_or_old_or_other_rules_pass() {
    let mut net = Net::new(4, 1, 1);
    let rules = |checkers| Change::Rules(Rules { checkers, ..rules(4, 1, 1) });
    propose(&mut net, 1, &[rules(2)]).unwrap();
    propose(&mut net, 2, &[moved(0)]).unwrap();
    propose(&mut net, 3, &[moved(0)]).unwrap();
    propose(&mut net, 3, &[]).unwrap();
    pass_motion(&mut net, &[rules(3)]);
    assert_eq!(
        net.ledger.open_motions().map(|open| open.motion.validator).collect::<Vec<_>>(),
        [2]
    );
    net.wait(30 * DAY);
    net.ledger.govern(2, &[]);
    assert_eq!(net.ledger.open_motions().count(), 0);
}

#[test]
fn a_quorum_of_those_seated_holds_the_history_through_every_handover() {
    let mut net = Net::new(7, 1, 1);
    let motions = [2, 3, 4, 5, 6].map(|nth| approved(&mut net, nth, &[seat(nth, nth)]));
    let arrive = |net: &mut Net, height| {
        net.ledger.govern(height, &motions.each_ref().map(arrivals).concat())
    };
    arrive(&mut net, 1);
    assert_eq!((heights(&net), awaited_seats(&net)), (vec![64, 64], vec![]));
    // The word of those who are leaving counts for nothing.
    net.ledger.govern(64, &[custody(2), custody(3)]);
    assert_eq!(arrive(&mut net, 1000), []);
    assert_eq!(net.ledger.wants_petition(&arrivals(&motions[2])[0]), Err(Denial::TooManyNovices));
    let waiting = net.ledger.open_motions().next().unwrap();
    assert_eq!(net.ledger.novices_awaited_by(waiting), [2, 3]);

    net.ledger.govern(1001, &[custody(3)]);
    assert_eq!(
        (Vec::from_iter(net.ledger.novices()), awaited_seats(&net)),
        (vec![2], vec![4, 5, 6])
    );
    assert_eq!(arrive(&mut net, 1002), arrivals(&motions[2]));
    assert_eq!(net.ledger.wants_petition(&custody(3)), Ok(false));
    let three = [seat(1, 7), seat(2, 8), seat(3, 9)];
    assert_eq!(propose(&mut net, 0, &three), Err(ChangeError::TooManySeats(2).into()));
}

#[test]
fn a_silent_newcomer_holds_up_only_other_seats_and_can_be_replaced() {
    let mut net = Net::new(4, 1, 1);
    pass_motion(&mut net, &[seat(3, 0)]);
    net.ledger.govern(64, &[]);
    approved(&mut net, 1, &[seat(2, 1)]);
    propose(&mut net, 2, &[keys(2, 2)]).unwrap();
    pass_motion(&mut net, &[Change::Rules(Rules { checkers: 2, ..rules(4, 1, 1) })]);
    pass_motion(&mut net, &[seat(3, 3)]);
    // It is too late for this to vouch for the next holder.
    net.ledger.govern(2, &[custody(3)]);
    assert_eq!((heights(&net), awaited_seats(&net)), (vec![64; 3], vec![]));
    net.ledger.govern(64, &[]);
    assert_eq!((Vec::from_iter(net.ledger.novices()), awaited_seats(&net)), (vec![3], vec![]));
    net.ledger.govern(65, &[custody(3)]);
    assert_eq!(awaited_seats(&net), [2]);
}

#[test]
fn motions_that_were_approved_together_outlast_their_authors_and_approvers() {
    let mut net = Net::new(4, 1, 1);
    let motions = [0, 1, 2, 3].map(|nth| approved(&mut net, nth, &[seat((nth + 1) % 4, nth)]));
    for (era, motion) in (0..).zip(&motions) {
        net.ledger.govern(era * 64 + 2, &motions.each_ref().map(arrivals).concat());
        net.ledger.govern(era * 64 + 64, &[]);
        assert_eq!(net.enacted(), Some(motion.changes()));
        net.ledger.govern(era * 64 + 65, &Vec::from_iter(net.ledger.novices().map(custody)));
    }
}

#[test]
fn a_seat_that_is_given_away_ends_the_motions_about_its_last_operator() {
    let mut net = Net::new(7, 1, 1);
    approved(&mut net, 1, &[seat(6, 0)]);
    propose(&mut net, 2, &[keys(6, 1)]).unwrap();
    propose(&mut net, 3, &[moved(6)]).unwrap();
    propose(&mut net, 4, &[moved(5)]).unwrap();
    pass_motion(&mut net, &[seat(6, 2)]);
    assert_eq!(Vec::from_iter(net.ledger.open_motions().map(|open| open.motion.validator)), [4]);
}

#[test]
fn an_operator_who_was_given_keys_may_have_lost_its_disk_too() {
    let mut net = Net::new(4, 1, 1);
    pass_motion(&mut net, &[keys(2, 0), keys(3, 1)]);
    net.ledger.govern(64, &[]);
    approved(&mut net, 0, &[seat(1, 2)]);
    approved(&mut net, 1, &[seat(3, 3)]);
    assert_eq!((Vec::from_iter(net.ledger.novices()), awaited_seats(&net)), (vec![2, 3], vec![3]));
}

#[test]
fn a_new_operator_starts_afresh_and_a_rotation_launders_nothing() {
    let mut net = Net::new(30, 3, 5);
    let (block, liars, _) = net.objected();
    net.report_all(&net.unreported(block), block, timeout());
    let before = Validator { keyed_us: net.ledger.now_us(), ..*net.ledger.validator(liars[1]) };
    pass_motion(&mut net, &[seat(liars[0], 0), keys(liars[1], 1)]);
    net.ledger.govern(64, &[]);
    assert_eq!((*net.ledger.validator(liars[1]), before.stake), (before, 0));

    assert!(net.ledger.awaits_hello(liars[0]));
    assert_eq!(net.ledger.ratio_ppm(liars[0]), None);
    net.greet([liars[0]]);
    let newcomer = net.ledger.validator(liars[0]);
    assert_eq!((newcomer.stake, newcomer.slashes), (INITIAL_STAKE, 0));
    assert_eq!(newcomer.benched, None);
}

#[test]
fn a_leaver_pays_for_its_reports_and_the_newcomer_only_for_its_own() {
    let mut net = Net::new(30, 3, 5);
    let (block, liars, _) = net.objected();
    let (silent, rest) = net.silent(block).split_first().map(|(a, b)| (*a, b.to_vec())).unwrap();
    pass_motion(&mut net, &[seat(liars[0], 0), seat(silent, 1)]);
    net.ledger.govern(64, &[]);
    assert_eq!(net.log_one(report(liars[0], block, timeout())), Admissibility::Conflicting);
    net.log(&[report(silent, block, valid(400))]);

    let verdict = net.report_all(&rest, block, timeout()).verdicts.remove(0);
    let penalties = verdict.penalties.unwrap();
    assert_eq!(penalties.iter().map(|each| each.lost).collect::<Vec<_>>(), [INITIAL_STAKE; 4]);
    assert_eq!(
        (net.ledger.validator(liars[0]).stake, net.benched(liars[0])),
        (INITIAL_STAKE, None)
    );
    assert_eq!(net.ledger.validator(silent).stake, 0);
}

#[test]
fn a_newcomer_does_not_answer_for_the_leavers_early_objection() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    let leaver = net.order(block)[5];
    net.log(&[report(leaver, block, timeout())]);
    pass_motion(&mut net, &[seat(leaver, 0)]);
    net.ledger.govern(64, &[]);
    let verdict = net.report_all(&net.unreported(block), block, valid(400)).verdicts.remove(0);
    assert_eq!((verdict.decision, verdict.slashed), (Decision::Accept, vec![]));
}

#[test]
fn a_newcomer_votes_for_itself_and_inherits_no_outvoted_vote() {
    let mut net = Net::new(30, 3, 5);
    let block = net.submit();
    net.log(&[read(0, block, timeout()), report(1, block, valid(2500))]);
    pass_motion(&mut net, &[seat(0, 0), seat(1, 1)]);
    net.ledger.govern(64, &[]);
    let effects = net.read_all(&Vec::from_iter(0..30), block, valid(400));
    assert_eq!(effects.admissions[..2], [Admissibility::Admissible; 2]);
    assert_eq!((effects.accepted.len(), effects.outvoted), (1, vec![]));
}

#[test]
fn an_open_block_finishes_under_the_rules_that_it_was_logged_under() {
    let mut net = Net::new(30, 3, 5);
    let new = Rules {
        backers: 5,
        back_limit_us: 300_000,
        window_us: 10 * SECOND,
        high_penalty_percent: 50,
        ..net.ledger.rules().clone()
    };
    pass_motion(&mut net, &[Change::Rules(new)]);
    let old = net.submit();
    net.ledger.govern(64, &[]);
    let young = net.submit();
    let rulebook = net.ledger.rulebook();
    let limit_us = |block| rulebook.at(net.open(block).logged_us).back_limit_us;
    assert_eq!([old, young].map(limit_us), [SECOND, 300_000]);
    let backed_by = |block| {
        net.report_all(&net.backers(block), block, valid(400));
        net.open(block).backers.len()
    };
    assert_eq!([old, young].map(backed_by), [3, 0]);

    net.log(&[report(net.checkers(old)[0], old, timeout())]);
    net.wait(10);
    net.ledger.govern(65, &[]);
    let verdicts = net.report_all(&net.unreported(old), old, valid(400)).verdicts;
    let verdict = verdicts.iter().find(|verdict| verdict.block() == old).unwrap();
    assert_eq!(verdict.decision, Decision::Accept);
    assert_eq!(verdict.penalties.as_ref().unwrap()[0].lost, INITIAL_STAKE / 10);
}

#[test]
fn a_key_that_scatters_blocks_runs_out_of_slots_and_the_next_is_told_of_free_ones() {
    let mut net = Net::new(4, 1, 1);
    let log = |net: &mut Net, slot| {
        let admissibility = net.log_one(Entry::Block(signed(block(0, slot))));
        // The block is accepted, which frees its place.
        let all = net.ledger.seats().ids();
        let votes = Vec::from_iter(all.map(|id| read(id, block(0, slot).reference(), valid(1))));
        net.after(3600 * SECOND, &votes);
        admissibility
    };
    let mut slots = (0..).map(u32::reverse_bits);
    let mut scatter = |net: &mut Net| {
        slots
            .by_ref()
            .take(2048)
            .filter(|&slot| log(net, slot) == Admissibility::Admissible)
            .count()
    };
    assert!((0..32).any(|_| scatter(&mut net) == 0));

    pass_motion(&mut net, &[Change::Producer { shard: 0, key: identity(0).signing_key }]);
    net.ledger.govern(64, &[]);
    let Admissibility::Refused(Refusal::SlotTooOld(free)) = log(&mut net, 0) else { panic!() };
    assert!((free..free + 200).all(|slot| log(&mut net, slot) == Admissibility::Admissible));
    assert!(scatter(&mut net) > 0);
}

#[test]
fn no_motion_takes_a_network_outside_the_limits_of_a_new_one() {
    let mut net = Net::new(4, 1, 1);
    let slash_factor = Factor::from_thousandths(1600);
    for new in [
        Rules { slash_factor, ..rules(4, 1, 1) },
        Rules { overrun_us: 13 * SECOND, ..rules(4, 1, 1) },
    ] {
        let refusal = ChangeError::Rules(new.validate().unwrap_err());
        assert_eq!(propose(&mut net, 0, &[Change::Rules(new)]), Err(refusal.into()));
    }
}
