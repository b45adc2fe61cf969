use super::{COMMITTEE, decoding::mutants};
use crate::{
    courier::{Courier, Sender},
    leavers::Word,
    timers::{SECOND, TICK},
};
use lattice_link::{DATAGRAM_BYTES, Socket};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::*;
use lattice_store::{MemoryDisk, StoredSuccession};
use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::time::Instant;

/// All of a seat's addresses lead here.
fn home(seat: ValidatorId) -> SocketAddr {
    ([10, 0, 0, seat as u8], 1).into()
}

/// No log names it.
fn abroad(nth: u16) -> SocketAddr {
    let [high, low] = nth.to_be_bytes();
    ([10, 1, high, low], 1).into()
}

type Datagram = (SocketAddr, Vec<u8>);

/// Each with its destination.
#[derive(Default)]
struct Sent(Vec<Datagram>);

impl Socket for Sent {
    fn send(&mut self, to: ValidatorId, datagram: &[u8]) {
        self.reply(home(to), datagram);
    }

    fn reply(&mut self, to: SocketAddr, datagram: &[u8]) {
        assert!(datagram.len() <= DATAGRAM_BYTES);
        self.0.push((to, datagram.to_vec()));
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], SocketAddr),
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

struct Machine {
    courier: Courier,
    at: SocketAddr,
}

impl Machine {
    fn new(me: Option<ValidatorId>, at: SocketAddr, known: StoredSuccession) -> Self {
        let seed = Digest::of(&[format!("{me:?} {at}").as_bytes()]).0;
        Self { courier: Courier::new(me, known, seed, Instant::now()), at }
    }

    fn seated(seat: ValidatorId, known: StoredSuccession) -> Self {
        Self::new(Some(seat), home(seat), known)
    }

    fn answers(&mut self, datagram: &[u8], source: SocketAddr, now: Instant) -> Vec<Datagram> {
        let mut sent = Sent::default();
        self.courier.receive((datagram, source), now, &mut sent);
        sent.0
    }

    /// Its first call to `seat`, which its lock may follow.
    fn call(&mut self, seat: ValidatorId, now: Instant) -> Vec<Datagram> {
        let mut sent = Sent::default();
        self.courier.call(seat, now, &mut sent);
        sent.0
    }

    fn knows(&mut self, now: Instant) -> Option<Vec<Handover>> {
        self.courier.settled(now).unwrap().map(all)
    }
}

/// `caller` calls `seat`, and the two talk until they fall silent. Every `lost_every`th datagram is
/// lost. Returns all that were sent.
fn talk(
    (caller, seat, called): (&mut Machine, ValidatorId, &mut Machine),
    lost_every: usize,
    now: Instant,
) -> Vec<Datagram> {
    let (mut sent, mut next) = (caller.call(seat, now), 0);
    while let Some((to, datagram)) = sent.get(next).cloned() {
        next += 1;
        if next % lost_every != 0 && to == called.at {
            sent.extend(called.answers(&datagram, caller.at, now));
        } else if next % lost_every != 0 && to == caller.at {
            sent.extend(caller.answers(&datagram, called.at, now));
        }
    }
    sent
}

const NONE_LOST: usize = usize::MAX;

fn behind() -> Machine {
    Machine::seated(1, succession(0, 0))
}

#[test]
fn one_call_brings_a_long_line_of_handovers_and_loss_only_delays_them() {
    let (whole, now) = (succession(40, 5), Instant::now());
    for lost_every in [NONE_LOST, 7] {
        let (mut ahead, mut behind) = (Machine::seated(0, whole.clone()), behind());
        let calls = (0..100).position(|call| {
            let now = now + Duration::from_millis(300) * call;
            talk((&mut behind, 0, &mut ahead), lost_every, now);
            behind.knows(now) == Some(all(&whole))
        });
        assert!(calls.is_some_and(|calls| (calls == 0) == (lost_every == NONE_LOST)), "{calls:?}");
    }
}

#[test]
fn a_handover_larger_than_a_burst_reaches_one_that_has_no_seat() {
    let (whole, now) = (succession(1, 200), Instant::now());
    let mut observer = Machine::new(None, abroad(0), succession(0, 0));
    talk((&mut observer, 0, &mut Machine::seated(0, whole.clone())), NONE_LOST, now);
    assert_eq!(observer.knows(now), Some(all(&whole)));
}

#[test]
fn a_forged_handover_is_not_taken_and_does_not_keep_the_true_one_out() {
    let (mut behind, now) = (behind(), Instant::now());
    talk((&mut behind, 0, &mut Machine::seated(0, forged(2, 1, 0))), NONE_LOST, now);
    assert_eq!(behind.knows(now), Some(Vec::new()));
    talk((&mut behind, 2, &mut Machine::seated(2, succession(2, 1))), NONE_LOST, now);
    assert_eq!(behind.knows(now).unwrap().len(), 2);
}

#[test]
fn a_forgery_behind_true_handovers_is_not_taken_wherever_a_burst_ends() {
    let (whole, now) = (succession(16, 7), Instant::now());
    for (forged_from, lost_every) in (1..16).flat_map(|era| [(era, NONE_LOST), (era, 36)]) {
        let (mut behind, mut liar) = (behind(), Machine::seated(0, forged(16, 7, forged_from)));
        for second in [0, 2, 4] {
            talk((&mut behind, 0, &mut liar), lost_every, now + SECOND * second);
        }
        let later = now + SECOND * 70;
        behind.knows(later);
        assert_eq!(all(behind.courier.succession()), all(&whole)[..forged_from as usize]);
        let later = later + SECOND * 60;
        talk((&mut behind, 0, &mut Machine::seated(0, whole.clone())), NONE_LOST, later);
        assert_eq!(behind.knows(later), Some(all(&whole)));
    }
}

#[test]
fn bursts_grow_so_that_a_long_line_takes_few_round_trips() {
    let (mut ahead, mut behind) = (Machine::seated(0, succession(12, 150)), behind());
    let sent = talk((&mut behind, 0, &mut ahead), NONE_LOST, Instant::now());
    let calls = sent.iter().filter(|(_, datagram)| datagram.len() < 40).count();
    // Two calls exchange tokens. Bursts of one size would take 29 more.
    assert_eq!((behind.courier.era(), calls), (12, 2 + 5));
}

#[test]
fn a_peer_that_has_spent_its_budget_is_called_again() {
    let mut ahead = Machine::seated(0, succession(24, 300));
    let (mut behind, now) = (Machine::new(None, abroad(0), succession(0, 0)), Instant::now());
    talk((&mut behind, 0, &mut ahead), NONE_LOST, now);
    assert!((1..24).contains(&behind.courier.era()));
    for tenths in [3, 6, 9] {
        let mut sent = Sent::default();
        behind.courier.call_the_silent(|_| false, false, now + TICK * tenths, &mut sent);
        assert!(sent.0.iter().any(|(to, _)| *to == home(0)));
    }
}

#[test]
fn a_validator_is_served_at_its_own_address_while_strangers_use_up_their_budget() {
    let (whole, now) = (succession(24, 300), Instant::now());
    let mut ahead = Machine::seated(0, whole);
    let is_served = |&nth: &u16| {
        let mut greedy = Machine::new(None, abroad(nth), succession(0, 0));
        let (_, call) = greedy.call(0, now).remove(0);
        let (_, token) = ahead.answers(&call, greedy.at, now).remove(0);
        let (_, call) = greedy.answers(&token, ahead.at, now).remove(0);
        !ahead.answers(&call, greedy.at, now).is_empty()
    };
    assert!((1..300).contains(&(0..300).filter(is_served).count()));
    let mut behind = behind();
    talk((&mut behind, 0, &mut ahead), NONE_LOST, now);
    assert!(behind.courier.era() > 0);
}

/// Seat 3, at an address of which seat 1 knows nothing.
fn mover(known: StoredSuccession) -> Machine {
    Machine::new(Some(3), abroad(0), known)
}

#[test]
fn a_mover_reaches_a_listening_node_from_any_era() {
    let (whole, now) = (succession(400, 1), Instant::now());
    for era in [0, 200, 399] {
        let mut restored = Machine::seated(1, succession(era, 1));
        talk((&mut mover(whole.clone()), 1, &mut restored), NONE_LOST, now);
        assert_eq!(restored.knows(now), Some(all(&whole)), "from era {era}");
    }
}

#[test]
fn a_mover_reaches_a_listening_node_through_a_flood() {
    let (mut restored, now) = (behind(), Instant::now());
    let mut forger = Machine::new(Some(3), abroad(1), forged(1, 1, 0));
    let flood = talk((&mut forger, 1, &mut restored), NONE_LOST, now);
    // From sources that are forged, the mover's among them, and then from more real hosts than
    // get a check in one second. Those use up their checks for the minute.
    for source in (0..5000).map(abroad) {
        flood.iter().for_each(|(_, datagram)| _ = restored.answers(datagram, source, now));
    }
    let is_heard = |second| {
        let now = now + SECOND * second;
        for (host, port) in (1..=50).flat_map(|host| (2..8).map(move |port| (host, port))) {
            let at = (abroad(host).ip(), port).into();
            let mut forger = Machine::new(Some(3), at, forger.courier.succession().clone());
            talk((&mut forger, 1, &mut restored), NONE_LOST, now);
        }
        talk((&mut mover(succession(1, 1)), 1, &mut restored), NONE_LOST, now);
        restored.courier.era() == 1
    };
    assert_eq!((0..3).position(is_heard), Some(1));
}

#[test]
fn every_silent_seat_gets_its_turn_quickly_in_a_standstill_and_slowly_otherwise() {
    let now = Instant::now();
    let called = |is_urgent, ticks| {
        let (mut mover, mut sent) = (mover(succession(0, 0)), Sent::default());
        for now in (0..ticks).map(|tick| now + TICK * tick) {
            mover.courier.call_the_silent(|seat| seat != 1, is_urgent, now, &mut sent);
        }
        (sent.0.len(), BTreeSet::from_iter(sent.0.into_iter().map(|(to, _)| to)))
    };
    assert_eq!(called(true, 2), (2, [home(0), home(2)].into()));
    assert_eq!(called(false, 40), (4, [home(0), home(2)].into()));
}

#[test]
fn a_handover_of_a_rival_history_is_reported_once_a_minute() {
    let (mut mover, mut ours, now) = (mover(succession(1, 1)), behind(), Instant::now());
    let view = mover.courier.succession().last().unwrap().view + 1;
    ours.courier.judge_by(Some(Ballot { view, ..Ballot::notarize(&Header::default(), 0) }));
    let is_reported = |second: &u32| {
        talk((&mut mover, 1, &mut ours), NONE_LOST, now + SECOND * *second);
        ours.courier.take_rival().is_some()
    };
    assert_eq!(Vec::from_iter((0..100).filter(is_reported)), [0, 60]);
}

#[test]
fn a_leavers_token_does_not_speak_for_its_seats_new_operator() {
    let (mut node, now) = (behind(), Instant::now());
    let leavers = node.courier.token_given_to(3.into());
    talk((&mut node, 0, &mut Machine::seated(0, succession(1, 1))), NONE_LOST, now);
    assert_ne!(node.courier.token_given_to(3.into()), leavers);
}

#[test]
fn without_the_token_of_its_source_no_datagram_gets_more_bytes_than_it_has() {
    let (whole, now) = (succession(3, 2), Instant::now());
    let mut ahead = Machine::seated(0, whole.clone());
    let mut heard = talk((&mut behind(), 0, &mut ahead), NONE_LOST, now);
    heard.extend(talk((&mut witness(lock(5, &VOTES)), 1, &mut heeding()), NONE_LOST, now));
    let (mut restarted, mut fresh) = (Machine::new(Some(0), abroad(9), whole), behind());
    let mut targets = [&mut ahead, &mut restarted, &mut heeding(), &mut witness(lock(5, &VOTES))];
    let victim = abroad(1);
    for (_, valid) in &heard {
        for bytes in mutants(valid, 500).filter(|bytes| bytes != valid) {
            assert_eq!(fresh.answers(&bytes, home(0), now), []);
        }
        for target in &mut targets {
            let answers = target.answers(valid, victim, now);
            let aimed = answers.iter().filter(|(to, _)| *to == victim).map(|(_, it)| it.len());
            assert!(aimed.sum::<usize>() <= valid.len());
        }
    }
    assert_eq!(fresh.knows(now), Some(Vec::new()));
}

/// These two are all that a node says to a leaver, or a leaver to anyone, before a token has come back.
#[test]
fn a_notice_and_an_invitation_have_one_length_in_every_era() {
    let mut sent = Sent::default();
    for machine in [behind(), mover(succession(200, 1))] {
        machine.courier.tell(Sender::unheard(0), Word::Notice, &mut sent);
        machine.courier.tell(Sender::unheard(0), Word::Invitation, &mut sent);
    }
    let lengths = Vec::from_iter(sent.0.iter().map(|(_, datagram)| datagram.len()));
    assert_eq!(lengths, [lengths[0]; 4]);
}

#[test]
fn a_call_that_was_passed_on_is_answered_once_at_its_seat() {
    let (mut sent, now) = (Sent::default(), Instant::now());
    behind().courier.call_through_others(&[0].into(), now, &mut sent);
    let (_, call) = sent.0.iter().find(|(to, _)| *to == home(0)).unwrap();
    let answers = Machine::seated(0, succession(1, 1)).answers(call, home(2), now);
    assert!(matches!(&answers[..], [(to, answer)] if *to == home(1) && answer.len() <= call.len()));
}

/// By seat and key.
const VOTES: [(ValidatorId, ValidatorId); 3] = [(0, 0), (2, 2), (3, 3)];

fn lock(view: u64, votes: &[(ValidatorId, ValidatorId)]) -> CertifiedBallot {
    let ballot = Ballot { protocol: 4, view, ..Ballot::notarize(&Header::default(), 0) };
    let vote = |key| ballot.sign(COMMITTEE.id(), &Secret::test_validator(0, key)).signature;
    let votes = Vec::from_iter(votes.iter().map(|&(seat, key)| (seat, vote(key))));
    CertifiedBallot { ballot, certificate: Certificate::aggregate(&votes).unwrap() }
}

fn witness(lock: CertifiedBallot) -> Machine {
    let mut witness = mover(succession(0, 0));
    witness.courier.show_lock([&lock], 3, || vec![Secret::test_validator(0, 3)]);
    witness
}

fn heeding() -> Machine {
    let mut joining = behind();
    joining.courier.heed_locks(true);
    joining
}

fn is_taken(mut joining: Machine, lock: CertifiedBallot) -> bool {
    talk((&mut witness(lock.clone()), 1, &mut joining), NONE_LOST, Instant::now());
    joining.courier.take_news(0) == Some(lock)
}

#[test]
fn a_lock_counts_only_with_a_quorums_true_votes_in_this_era() {
    assert!(is_taken(heeding(), lock(5, &VOTES)));
    assert!(!is_taken(heeding(), lock(5, &VOTES[1..])));
    assert!(!is_taken(heeding(), lock(5, &[(0, 3), (2, 3), (3, 3)])));
    assert!(!is_taken(heeding(), lock(ERA_VIEWS + 5, &VOTES)));
}

#[test]
fn a_lock_that_is_older_than_the_newest_batch_or_of_an_earlier_protocol_proves_nothing() {
    let is_taken_after = |protocol, view| {
        let mut joining = heeding();
        joining.courier.judge_by(Some(Ballot { protocol, ..lock(view, &VOTES).ballot }));
        is_taken(joining, lock(5, &VOTES))
    };
    assert!(is_taken_after(3, 4) && is_taken_after(4, 4));
    assert!(!is_taken_after(4, 5) && !is_taken_after(5, 4));
}

#[test]
fn forged_locks_keep_no_true_one_out() {
    let (mut joining, now) = (heeding(), Instant::now());
    for nth in 1..100 {
        let mut forger = witness(lock(9, &[(0, 3), (2, 3), (3, 3)]));
        forger.at = abroad(nth);
        talk((&mut forger, 1, &mut joining), NONE_LOST, now);
    }
    assert!(is_taken(joining, lock(5, &VOTES)));
}

fn proves_a_later_era(mut joining: Machine, lock: CertifiedBallot) -> bool {
    talk((&mut witness(lock), 1, &mut joining), NONE_LOST, Instant::now());
    joining.courier.knows_of_more(Instant::now())
}

#[test]
fn no_lock_proves_a_later_era_without_an_honest_vote_in_it() {
    let proves = |votes| proves_a_later_era(heeding(), lock(ERA_VIEWS + 5, votes));
    assert!(proves(&VOTES) && proves(&VOTES[1..]));
    assert!(!proves(&[(2, 2)]) && !proves(&[(3, 3)]) && !proves(&[(0, 2), (2, 2), (3, 3)]));
    assert!(!proves_a_later_era(behind(), lock(ERA_VIEWS + 5, &VOTES)), "its log moves");
}

#[test]
fn nor_does_one_of_a_history_that_an_earlier_release_has_jumped_over() {
    let mut joining = heeding();
    joining.courier.judge_by(Some(lock(ERA_VIEWS / 50 + 5, &VOTES).ballot));
    assert!(!proves_a_later_era(joining, lock(ERA_VIEWS + 5, &VOTES)));
}

#[test]
fn the_proof_of_a_later_era_is_passed_on_until_its_handover_comes() {
    let (mut first, mut second) = (heeding(), Machine::seated(2, succession(0, 0)));
    let now = Instant::now();
    second.courier.heed_locks(true);
    talk((&mut witness(lock(ERA_VIEWS + 5, &VOTES)), 1, &mut first), NONE_LOST, now);
    talk((&mut first, 2, &mut second), NONE_LOST, now);
    assert!(second.courier.knows_of_more(now));
    talk((&mut second, 0, &mut Machine::seated(0, succession(1, 1))), NONE_LOST, now);
    assert!(!second.courier.knows_of_more(now));
}

/// As release 0.5.0 seals a letter.
fn released_seal(token: &[u8], letter: &[u8]) -> Vec<u8> {
    Digest::of(&[&[0, 4], &COMMITTEE.id().0, token, letter]).0[..8].to_vec()
}

#[test]
fn a_witness_shows_a_caller_of_the_last_release_the_newest_certificate_of_its_era() {
    let (now, own_token) = (Instant::now(), [7; 10]);
    // From seat 1 in era 0.
    let call = |token: &[u8]| {
        let letter = [&[1, 0][..], &[0; 8], &own_token, &token[..2], &[0; 7]].concat();
        [vec![0xff; 2], released_seal(token, &letter), letter].concat()
    };
    for eras in [0, 2] {
        let (known, own) = (succession(eras, 1), lock(eras * ERA_VIEWS + 5, &VOTES));
        let due = all(&known).first().map_or(own.clone(), crate::node::finalization_of);
        let mut witness = Machine::seated(0, known);
        assert_eq!(witness.answers(&call(&[0; 10]), home(1), now), []);
        witness.courier.show_lock([&own], 0, Vec::new);
        let mut answer_to = |call: Vec<u8>| {
            let [(to, answer)] = &witness.answers(&call, home(1), now)[..] else {
                panic!("no answer")
            };
            assert_eq!(
                (*to, &answer[2..10]),
                (home(1), &released_seal(&own_token, &answer[10..])[..])
            );
            answer.clone()
        };
        let challenge = answer_to(call(&[0; 10]));
        assert_eq!(challenge.len(), call(&[0; 10]).len());
        let shown = answer_to(call(&challenge[20..30]));
        let as_a_lock = postcard::to_stdvec(&(3_u8, due, [0_u8; 2])).unwrap();
        assert_eq!((&shown[12..20], &shown[32..]), (&[0; 8][..], &as_a_lock[..]));
    }
}

/// `witness` stands for a node of release 0.5.0, whose letters differ only in their seals.
fn talk_across_releases(witness: &mut Machine, called: &mut Machine) {
    let (now, mut tokens) = (Instant::now(), vec![vec![0; 10]]);
    let mut reseal = |datagrams: Vec<Datagram>, [from, to]: [u16; 2]| {
        let resealed = datagrams.into_iter().filter_map(|(_, datagram)| {
            let seal = |version: u16, token: &[u8]| {
                Digest::of(&[&version.to_be_bytes(), &COMMITTEE.id().0, token, &datagram[10..]]).0
            };
            tokens.push(datagram[20..30].to_vec());
            let token = tokens.iter().find(|it| seal(from, it)[..8] == datagram[2..10])?;
            Some([&datagram[..2], &seal(to, token)[..8], &datagram[10..]].concat())
        });
        Vec::from_iter(resealed)
    };
    let mut sent = witness.call(1, now);
    while !sent.is_empty() {
        let old = reseal(sent, [5, 4]);
        let answers = old.iter().flat_map(|it| called.answers(it, witness.at, now)).collect();
        let answers = reseal(answers, [4, 5]);
        sent = answers.iter().flat_map(|it| witness.answers(it, called.at, now)).collect();
    }
}

#[test]
fn a_witness_of_the_last_release_is_heard_with_its_lock_or_its_handovers() {
    let mut joining = heeding();
    talk_across_releases(&mut witness(lock(5, &VOTES)), &mut joining);
    assert_eq!(joining.courier.take_news(0), Some(lock(5, &VOTES)));

    let known = succession(40, 5);
    for (mut called, is_heeded) in [(heeding(), true), (behind(), false)] {
        talk_across_releases(&mut mover(known.clone()), &mut called);
        assert_eq!(called.knows(Instant::now()) == Some(all(&known)), is_heeded);
    }
}

/// Strangers share their checks, and a witness at an unknown address is one of them. It has this `key`, and
/// calls twice. Each time 200 new hosts have just shown `forgery`, with another seat's key.
fn after_a_flood(mut witness: Machine, key: Secret, forgery: &CertifiedBallot) -> Machine {
    let (mut joining, now) = (heeding(), Instant::now());
    joining.courier.hold_key(Secret::test_validator(0, 1));
    witness.courier.hold_key(key);
    for (hosts, now) in [(1..201, now), (201..401, now + SECOND / 2)] {
        for nth in hosts {
            let mut forger = self::witness(forgery.clone());
            forger.at = abroad(nth);
            forger.courier.hold_key(Secret::test_validator(0, 2));
            talk((&mut forger, 1, &mut joining), NONE_LOST, now);
        }
        talk((&mut witness, 1, &mut joining), NONE_LOST, now);
    }
    joining
}

const FORGED: [(ValidatorId, ValidatorId); 3] = [(0, 3), (2, 3), (3, 3)];

#[test]
fn a_flood_from_many_hosts_keeps_no_witness_out() {
    let (key, forgery) = (|| Secret::test_validator(0, 3), lock(9, &FORGED));
    let mut joining = after_a_flood(witness(lock(5, &VOTES)), key(), &forgery);
    assert_eq!(joining.courier.take_news(0), Some(lock(5, &VOTES)));
    assert_eq!(after_a_flood(mover(succession(3, 1)), key(), &forgery).courier.era(), 3);
    let [later, forgery] = [VOTES, FORGED].map(|votes| lock(ERA_VIEWS + 5, &votes));
    assert!(after_a_flood(witness(later), key(), &forgery).courier.later_votes().is_some());
}

/// It says what it has once, just after 400 forgers, and they go on after the hold's time is up.
fn after_a_flood_in_a_hold(
    forgery: &CertifiedBallot,
    testify: impl FnOnce(&mut Machine),
) -> Machine {
    let (mut holding, now) = (heeding(), Instant::now());
    let flood = |holding: &mut Machine, hosts: std::ops::Range<u16>, now| {
        for nth in hosts {
            let mut forger = Machine { at: abroad(nth), ..witness(forgery.clone()) };
            talk((&mut forger, 1, holding), NONE_LOST, now);
        }
    };
    holding.courier.admit_strangers(true);
    flood(&mut holding, 1..401, now);
    testify(&mut holding);
    holding.courier.admit_strangers(false);
    let is_read = |tick: u16| {
        let now = now + TICK * tick.into();
        flood(&mut holding, 500 + 20 * tick..520 + 20 * tick, now);
        holding.courier.read_waiting_testimony(now, &mut Sent::default());
        !holding.courier.has_unread_testimony(now)
    };
    let ticks = (1..100).position(is_read);
    assert!(ticks.is_some_and(|it| (20..25).contains(&it)), "the hold took {ticks:?} more ticks");
    holding
}

#[test]
fn nor_does_it_if_that_witness_cannot_show_whose_it_is() {
    let says = |mut witness: Machine| {
        move |holding: &mut Machine| _ = talk((&mut witness, 1, holding), NONE_LOST, Instant::now())
    };
    let (own, forgery) = (lock(5, &VOTES), lock(9, &FORGED));
    let mut holding = after_a_flood_in_a_hold(&forgery, says(witness(own.clone())));
    assert_eq!(holding.courier.take_news(0), Some(own.clone()));
    let of_0_5_0 = |holding: &mut Machine| talk_across_releases(&mut witness(own.clone()), holding);
    assert_eq!(after_a_flood_in_a_hold(&forgery, of_0_5_0).courier.take_news(0), Some(own));
    assert!(after_a_flood_in_a_hold(&forgery, says(mover(succession(3, 1)))).courier.era() > 0);
    let [later, forgery] = [VOTES, FORGED].map(|votes| lock(ERA_VIEWS + 5, &votes));
    let holding = after_a_flood_in_a_hold(&forgery, says(witness(later)));
    assert!(holding.courier.later_votes().is_some());
}

/// Four forgers on its own host have used up that host's checks.
fn is_heard_beside_forgers(key: Secret) -> bool {
    let (mut joining, now) = (heeding(), Instant::now());
    joining.courier.hold_key(Secret::test_validator(0, 1));
    for port in 2..6 {
        let mut forger = Machine { at: (abroad(0).ip(), port).into(), ..witness(lock(9, &FORGED)) };
        talk((&mut forger, 1, &mut joining), NONE_LOST, now);
    }
    let mut witness = witness(lock(5, &VOTES));
    witness.courier.hold_key(key);
    for now in [now, now + SECOND] {
        talk((&mut witness, 1, &mut joining), NONE_LOST, now);
    }
    joining.courier.take_news(0).is_some()
}

#[test]
fn forgers_on_its_own_host_keep_no_witness_out_that_shows_whose_it_is() {
    assert!(is_heard_beside_forgers(Secret::test_validator(0, 3)));
}

/// If each of a host's ports had a check, one host could put off every cold start for ever.
#[test]
#[should_panic(expected = "it is not heard")]
fn known_issue_k42_nor_do_they_if_its_key_is_new_to_the_others() {
    assert!(is_heard_beside_forgers(Secret::test_newcomer(0, 0)), "it is not heard");
}
