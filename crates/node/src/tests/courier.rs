use super::{COMMITTEE, decoding::mutants};
use crate::{
    courier::{Caller, Courier},
    timers::{SECOND, TICK},
};
use lattice_ordering::{
    Ballot, DATAGRAM_BYTES, Quorum, Socket,
    timers::{ERA_SHOWN_FOR, HELD_FOR},
};
use lattice_protocol::*;
use lattice_store::{MemoryDisk, StoredSuccession};
use std::{
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::Instant;

#[derive(Default)]
struct Sent(Vec<(ValidatorId, Vec<u8>)>);

impl Socket for Sent {
    fn send(&mut self, to: ValidatorId, datagram: &[u8]) {
        assert!(datagram.len() <= DATAGRAM_BYTES);
        self.0.push((to, datagram.to_vec()));
    }

    fn reply(&mut self, _: std::net::SocketAddr, _: &[u8]) {
        unreachable!("no test has a leaver");
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], std::net::SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// Each gives seat 3 away `changes` times, to the longest address. Seats 0 to 2 sign, but from
/// `forged_from` on one of them has the wrong key.
fn forged(eras: u64, changes: u16, forged_from: u64) -> StoredSuccession {
    let (genesis, disk) = (Committee::clone(&COMMITTEE).into(), Arc::new(MemoryDisk::new()));
    let mut succession = StoredSuccession::open(genesis, disk).unwrap();
    for era in 0..eras {
        let (identity, address) =
            (Secret::test_newcomer(0, era as u16).identity(), "a".repeat(253) + ":1");
        let changes = vec![Change::Seat { validator: 3, identity, address }; changes.into()];
        let (height, stakes, state) = (64 * (era + 1), Digest::default(), Digest::default());
        let snapshot =
            Checkpoint { height, stakes, changes: Change::digest_of(&changes), state }.digest();
        let header = Header { height, view: era * ERA_VIEWS + 9, snapshot, ..Header::default() };
        let vote = VoteKind::Finalize.message(
            header.version,
            COMMITTEE.id(),
            header.view,
            8,
            &header.digest(),
        );
        let votes = [(0, 0), (1, 1), (2, if era < forged_from { 2 } else { 3 })]
            .map(|(seat, key)| (seat, Secret::test_validator(0, key).vote(&vote)));
        let certificate = Certificate::aggregate(&votes).unwrap();
        let handover = Handover {
            header,
            view: header.view,
            parent_view: 8,
            certificate,
            stakes,
            state,
            changes,
        };
        succession.push_checked(handover).unwrap();
    }
    succession.save().unwrap();
    succession
}

fn succession(eras: u64, changes: u16) -> StoredSuccession {
    forged(eras, changes, u64::MAX)
}

fn all(succession: &StoredSuccession) -> Vec<Handover> {
    succession.handovers(0..u64::MAX).map(Result::unwrap).collect()
}

fn courier(me: Caller, succession: StoredSuccession, now: Instant) -> Courier {
    let seed = Digest::of(&[format!("{me:?}").as_bytes()]).0;
    Courier::new(me, succession, seed, now)
}

fn answers(courier: &mut Courier, datagram: &[u8], now: Instant) -> Vec<(ValidatorId, Vec<u8>)> {
    let mut sent = Sent::default();
    courier.receive(datagram, now, &mut sent);
    sent.0
}

/// `behind` calls seat 0, and they talk until they fall silent. Every `lost_every`th datagram is
/// lost. Returns all that were sent.
fn talk(
    behind: &mut Courier,
    ahead: &mut Courier,
    lost_every: usize,
    now: Instant,
) -> Vec<Vec<u8>> {
    let (mut sent, mut next) = (Sent::default(), 0);
    behind.call(0, now, &mut sent);
    while let Some((to, datagram)) = sent.0.get(next).cloned() {
        next += 1;
        if next % lost_every != 0 {
            sent.0.extend(answers(if to == 0 { ahead } else { behind }, &datagram, now));
        }
    }
    sent.0.into_iter().map(|(_, datagram)| datagram).collect()
}

#[test]
fn one_call_brings_a_long_line_of_handovers_and_loss_only_delays_them() {
    let (whole, now) = (succession(40, 5), Instant::now());
    for lost_every in [usize::MAX, 7] {
        let mut ahead = courier(Caller::Seat(0), whole.clone(), now);
        let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
        let calls = (0..100).position(|call| {
            let now = now + Duration::from_millis(300) * call;
            talk(&mut behind, &mut ahead, lost_every, now);
            behind.settled(now).unwrap().is_some_and(|known| all(known) == all(&whole))
        });
        assert!(calls.is_some_and(|calls| (calls == 0) == (lost_every == usize::MAX)), "{calls:?}");
    }
}

#[test]
fn a_handover_larger_than_a_burst_arrives_and_only_the_holder_of_a_seat_is_answered() {
    let (whole, now) = (succession(1, 200), Instant::now());
    let mut ahead = courier(Caller::Seat(0), whole.clone(), now);
    for (key, handovers) in [(1, 0), (0, 1)] {
        let key = Caller::Key(Secret::test_newcomer(0, key).signing_key());
        let mut seeker = courier(key, succession(0, 0), now);
        talk(&mut seeker, &mut ahead, usize::MAX, now);
        assert_eq!(all(seeker.settled(now).unwrap().unwrap()), all(&whole)[..handovers]);
    }
}

#[test]
fn a_forged_handover_is_not_taken_and_does_not_keep_the_true_one_out() {
    let now = Instant::now();
    let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
    talk(&mut behind, &mut courier(Caller::Seat(0), forged(2, 1, 0), now), usize::MAX, now);
    assert_eq!(behind.settled(now).unwrap().unwrap().current().era(), 0);
    let later = now + Duration::from_secs(60);
    talk(&mut behind, &mut courier(Caller::Seat(0), succession(2, 1), now), usize::MAX, later);
    assert_eq!(behind.settled(later).unwrap().unwrap().current().era(), 2);
}

#[test]
fn a_forgery_behind_true_handovers_is_not_taken_wherever_a_burst_ends() {
    let (whole, now) = (succession(16, 7), Instant::now());
    for (forged_from, lost_every) in (1..16).flat_map(|era| [(era, usize::MAX), (era, 36)]) {
        let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
        let mut liar = courier(Caller::Seat(0), forged(16, 7, forged_from), now);
        for second in [0, 2, 4] {
            talk(&mut behind, &mut liar, lost_every, now + Duration::from_secs(second));
        }
        let later = now + Duration::from_secs(70);
        behind.settled(later).unwrap();
        assert_eq!(all(behind.succession()), all(&whole)[..forged_from as usize]);
        let later = later + Duration::from_secs(60);
        talk(&mut behind, &mut courier(Caller::Seat(0), whole.clone(), now), usize::MAX, later);
        assert_eq!(all(behind.settled(later).unwrap().unwrap()), all(&whole));
    }
}

#[test]
fn bursts_grow_so_that_a_long_line_takes_few_round_trips() {
    let (whole, now) = (succession(12, 150), Instant::now());
    let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
    let sent = talk(&mut behind, &mut courier(Caller::Seat(0), whole, now), usize::MAX, now);
    let calls = sent.iter().filter(|datagram| datagram.len() < 40).count();
    // Two calls exchange tokens. Bursts of one size would take 29 more.
    assert_eq!((behind.era(), calls), (12, 2 + 5));
}

#[test]
fn a_peer_that_has_spent_its_budget_is_called_again() {
    let (whole, now) = (succession(24, 300), Instant::now());
    let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
    talk(&mut behind, &mut courier(Caller::Seat(0), whole, now), usize::MAX, now);
    assert!((1..24).contains(&behind.era()));
    for tenths in [3, 6, 9] {
        let mut sent = Sent::default();
        behind.call_anyone(now + Duration::from_millis(100) * tenths, &mut sent);
        assert!(sent.0.iter().any(|(to, _)| *to == 0));
    }
}

/// What seat 3, which has moved, sends to seat 1 in so many ticks of a log that stands still.
fn pushes(known: StoredSuccession, ticks: u32, now: Instant) -> Vec<Vec<u8>> {
    let (mut mover, mut sent) = (courier(Caller::Seat(3), known, now), Sent::default());
    (0..ticks).for_each(|tick| mover.push(|peer| peer == 1, true, now + TICK * tick, &mut sent));
    assert!(sent.0.len() <= ticks as usize && sent.0.iter().all(|(to, _)| *to == 1));
    sent.0.into_iter().map(|(_, datagram)| datagram).collect()
}

#[test]
fn pushes_reach_a_node_in_any_era_through_loss_and_draw_no_answer() {
    let (whole, now) = (succession(40, 3), Instant::now());
    let pushed = pushes(whole.clone(), 4000, now);
    for (era, lost_every, ticks) in [(39, 4000, 20), (30, 4000, 120), (0, 4000, 300), (0, 7, 4000)]
    {
        let mut behind = courier(Caller::Seat(1), succession(era, 3), now);
        for (_, datagram) in (1..).zip(&pushed[..ticks]).filter(|(nth, _)| nth % lost_every != 0) {
            assert_eq!(answers(&mut behind, datagram, now), []);
        }
        assert_eq!(behind.era(), 40, "from era {era}");
        assert_eq!(all(behind.succession()), all(&whole));
    }
}

#[test]
fn a_pushed_handover_of_a_lost_history_is_reported_once_a_minute() {
    let (lost, now) = (succession(1, 1), Instant::now());
    let (view, header) = (lost.last().unwrap().view + 1, Digest::default());
    let (pushed, kind) = (pushes(lost, 1, now).remove(0), VoteKind::Notarize);
    let mut trusted = courier(Caller::Seat(1), succession(0, 0), now);
    trusted.newest =
        Some(lattice_ordering::Ballot { protocol: 4, kind, view, parent_view: 0, header });
    let is_reported = |second: &u32| {
        answers(&mut trusted, &pushed, now + SECOND * *second);
        trusted.rival.take().is_some()
    };
    assert_eq!(Vec::from_iter((0..100).filter(is_reported)), [0, 60]);
}

#[test]
fn a_node_that_has_never_moved_pushes_nothing() {
    let (mut sent, now) = (Sent::default(), Instant::now());
    courier(Caller::Seat(0), succession(3, 1), now).push(|_| true, true, now, &mut sent);
    assert_eq!(sent.0, []);
}

#[test]
fn forged_pushes_get_few_checks_and_count_against_no_validator() {
    let now = Instant::now();
    let [forgery, truth] =
        [0, 1].map(|true_eras| pushes(forged(1, 1, true_eras), 1, now).remove(0));
    let flooded = || {
        let mut behind = courier(Caller::Seat(1), succession(0, 0), now);
        (0..8).for_each(|_| assert_eq!(answers(&mut behind, &forgery, now), []));
        behind
    };
    let mut behind = flooded();
    answers(&mut behind, &truth, now);
    assert_eq!(behind.era(), 0, "a ninth head was checked in one second");
    answers(&mut behind, &truth, now + SECOND);
    assert_eq!(behind.era(), 1);

    let (mut behind, mut mover) = (flooded(), courier(Caller::Seat(3), succession(1, 1), now));
    let mut sent = Sent::default();
    behind.call(3, now, &mut sent);
    while let Some((to, datagram)) = sent.0.pop() {
        sent.0.extend(answers(if to == 3 { &mut mover } else { &mut behind }, &datagram, now));
    }
    assert_eq!(behind.era(), 1, "the peer that the forgeries named is still heard");
}

/// Whether a node in `era` learns that it has ended, in the time that a restored one gives a mover
/// in `movers_era`. Each push comes after `forgeries`.
fn learns_while_it_listens(era: u64, movers_era: u64, forgeries: u32) -> bool {
    let (now, ticks) = (Instant::now(), (HELD_FOR - ERA_SHOWN_FOR).div_duration_f64(TICK));
    let forgery = pushes(forged(1, 1, 0), 1, now).remove(0);
    let mut restored = courier(Caller::Seat(1), succession(era, 1), now);
    restored.is_listening = true;
    (0..).zip(pushes(succession(movers_era, 1), ticks as u32, now)).any(|(tick, push)| {
        (0..forgeries).for_each(|_| _ = answers(&mut restored, &forgery, now + TICK * tick));
        answers(&mut restored, &push, now + TICK * tick);
        restored.era() > era
    })
}

#[test]
fn a_mover_reaches_a_listening_node_from_sixty_eras_ahead_or_through_some_forgeries() {
    assert!([0, 30, 43, 59].into_iter().all(|era| learns_while_it_listens(era, 60, 0)));
    assert!(learns_while_it_listens(0, 1, 20));
}

#[test]
#[should_panic(expected = "it stopped listening first")]
fn known_issue_a_mover_reaches_a_listening_node_from_any_era() {
    assert!(learns_while_it_listens(200, 400, 0), "it stopped listening first");
}

#[test]
#[should_panic(expected = "it stopped listening first")]
fn known_issue_a_mover_reaches_a_listening_node_through_any_flood() {
    assert!(learns_while_it_listens(0, 1, 300), "it stopped listening first");
}

#[test]
fn a_seats_holder_is_not_taken_for_its_leaver_whose_address_was_empty() {
    assert!(COMMITTEE.addresses(3).eq([""]));
    let (mut sent, now) = (Sent::default(), Instant::now());
    let mut behind = courier(Caller::Seat(1), succession(1, 1), now);
    let mut holder = courier(Caller::Seat(3), succession(2, 1), now);
    behind.push(|_| true, true, now, &mut sent);
    behind.call(3, now, &mut sent);
    while let Some((to, datagram)) = sent.0.pop() {
        sent.0.extend(answers(if to == 3 { &mut holder } else { &mut behind }, &datagram, now));
    }
    assert_eq!(behind.era(), 2);
}

#[test]
fn without_the_token_no_datagram_gets_more_than_a_call_back() {
    let (whole, now) = (succession(3, 2), Instant::now());
    let fresh = || courier(Caller::Seat(1), succession(0, 0), now);
    let heard =
        talk(&mut fresh(), &mut courier(Caller::Seat(0), whole.clone(), now), usize::MAX, now);
    let mut restarted = Courier::new(Caller::Seat(0), whole, [9; 32], now);
    let mut behind = fresh();
    for valid in &heard {
        for bytes in mutants(valid, 500).filter(|bytes| bytes != valid) {
            assert_eq!(answers(&mut behind, &bytes, now), []);
        }
        let answers = answers(&mut restarted, valid, now);
        assert!(answers.iter().map(|(_, answer)| answer.len()).sum::<usize>() <= valid.len());
    }
    assert_eq!(behind.settled(now).unwrap().unwrap().current().era(), 0);
}

/// What seat 1 takes as proved once seat 3 has shown it these votes, by seat and key.
fn proven_by(view: u64, votes: &[(ValidatorId, ValidatorId)]) -> Option<u64> {
    proven_after(None, Ballot { view, ..Ballot::notarize(&Header::default(), 0) }, votes)
}

fn proven_after(
    newest: Option<Ballot>,
    ballot: Ballot,
    votes: &[(ValidatorId, ValidatorId)],
) -> Option<u64> {
    let now = Instant::now();
    let [mut joining, mut liar] = [1, 3].map(|it| courier(Caller::Seat(it), succession(0, 0), now));
    joining.newest = newest;
    let vote = |key| ballot.sign(COMMITTEE.id(), &Secret::test_validator(0, key)).signature;
    let votes = Vec::from_iter(votes.iter().map(|&(seat, key)| (seat, vote(key))));
    let lock = Quorum { ballot, certificate: Certificate::aggregate(&votes).unwrap() };
    liar.recall([lock].iter(), || vec![Secret::test_validator(0, 3)]);
    let mut sent = Sent::default();
    liar.call(1, now, &mut sent);
    joining.heed_locks(true);
    sent.0.iter().for_each(|(_, datagram)| _ = answers(&mut joining, datagram, now));
    joining.proven_view()
}

#[test]
fn no_lock_proves_a_later_era_without_an_honest_vote_in_it() {
    let later = ERA_VIEWS + 5;
    assert_eq!(proven_by(later, &[(0, 0), (3, 3)]), Some(later));
    assert_eq!(proven_by(later, &[(3, 3)]), None);
    assert_eq!(proven_by(later, &[(0, 3), (2, 3), (3, 3)]), None);
    assert_eq!(proven_by(5, &[(0, 0), (2, 2), (3, 3)]), None);
}

/// Its release's `trust` made no jump.
#[test]
fn a_lock_of_an_earlier_protocol_than_the_newest_batch_proves_nothing() {
    let of = |protocol, view| Ballot { protocol, view, ..Ballot::notarize(&Header::default(), 0) };
    let proves = |ours, theirs| {
        proven_after(Some(of(ours, 9)), of(theirs, ERA_VIEWS + 5), &[(0, 0), (3, 3)]).is_some()
    };
    assert!(proves(3, 3) && proves(3, 4) && proves(4, 4));
    assert!(!proves(4, 3));
}
