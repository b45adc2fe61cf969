//! The rules of joining, for 4 to 7 nodes with every mix of claims, in every order of answers.
//!
//! The orders are far too many to play. But the first test shows that no answer, no passing of time and
//! no end of a round ever lowers a node's credence or takes a step from it. So all orders reach the same
//! end, and the second test plays one for each mix.

use super::{
    Claim::{self, First, Inherited, Lost, Own, RolledBack, Trusted},
    Credence, Outlook, Rejoin,
};
use crate::{Progress, TERM_VIEWS, fixtures::committee};
use lattice_protocol::{Seats, ValidatorId};

const CLAIMS: [Claim; 6] = [Lost, Own, RolledBack, Inherited, First, Trusted];
const START: Progress = Progress { view: 2, notarized: 1, finalized: 1 };

/// Each once, whatever its order.
fn mixes<T: Copy>(kinds: &[T], length: usize) -> Vec<Vec<T>> {
    if length == 0 {
        return vec![Vec::new()];
    }
    let ending_in = |last: usize| {
        mixes(&kinds[..=last], length - 1)
            .into_iter()
            .map(move |start| [start, vec![kinds[last]]].concat())
    };
    (0..kinds.len()).flat_map(ending_in).collect()
}

/// What one peer can say in the course of a start, from the least to the most.
fn ladder(has_begun: bool) -> Vec<Option<Credence>> {
    use Credence::{Doubtful, First, Intact, Listening, Own, Sure};
    let said = [Doubtful, Listening, Own, First, Intact, Sure].into_iter();
    [None].into_iter().chain(said.filter(|&it| it != First || !has_begun).map(Some)).collect()
}

fn having_heard(answers: &[Option<Credence>]) -> Rejoin {
    let mut rejoin = Rejoin::new();
    for (peer, answer) in (1..).zip(answers) {
        answer.iter().for_each(|&credence| rejoin.note(peer, credence, START));
    }
    rejoin
}

/// Its place on the ladder, and whether its first round ends.
fn standing(claim: Claim, answers: &[Option<Credence>], outlook: Outlook) -> [usize; 2] {
    let place = |rejoin: &Rejoin| {
        let own = Some(rejoin.credence(claim, outlook));
        ladder(outlook.has_begun).iter().position(|&it| it == own).unwrap()
    };
    let mut rejoin = having_heard(answers);
    let (before, has_ended) = (place(&rejoin), rejoin.end_round(claim, outlook).is_some());
    assert!(place(&rejoin) >= before, "{claim:?} is worth less after its round: {answers:?}");
    [before, has_ended.into()]
}

#[test]
fn no_step_of_a_start_lessens_what_a_node_says_or_may_do() {
    for (validators, has_begun) in (4..=7).flat_map(|it| [(it, false), (it, true)]) {
        let (committee, ladder) = (committee(validators), ladder(has_begun));
        let outlook = |has_listened| Outlook {
            is_behind: false,
            seats: committee.seats(),
            ours: START,
            has_listened,
            has_begun,
        };
        for answers in mixes(&ladder, usize::from(validators) - 1) {
            let improved = |peer: usize| {
                let mut better = answers.clone();
                better[peer] = *ladder.iter().skip_while(|&&it| it != answers[peer]).nth(1)?;
                Some(better)
            };
            let better = (0..answers.len()).filter_map(improved).chain([answers.clone()]);
            let times = [(false, false), (false, true), (true, true)];
            for (later, (then, now)) in better.flat_map(|it| times.map(|times| (it.clone(), times)))
            {
                for claim in CLAIMS {
                    let before = standing(claim, &answers, outlook(then));
                    let after = standing(claim, &later, outlook(now));
                    let is_no_less = after[0] >= before[0] && after[1] >= before[1];
                    assert!(is_no_less, "{claim:?}: {answers:?}, then {later:?}");
                }
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Past {
    Down,
    Running,
    Started(Claim),
}

/// Whether each node that has started joins, once no answer can change any more.
fn play(pasts: &[Past], seats: &Seats, has_begun: bool) -> Vec<bool> {
    let mut nodes = Vec::from_iter(pasts.iter().filter_map(|&past| match past {
        Past::Down => None,
        Past::Running => Some((past, Own, Rejoin::Joined { view: 1 })),
        Past::Started(claim) => Some((past, claim, Rejoin::new())),
    }));
    let mut outlook =
        Outlook { seats, ours: START, has_listened: true, has_begun, is_behind: false };
    for _ in 0..2 * ladder(has_begun).len() {
        for (asker, peer) in (0..nodes.len().pow(2))
            .map(|it| (it / nodes.len(), it % nodes.len()))
            .filter(|(a, b)| a != b)
            .collect::<Vec<_>>()
        {
            let (_, claim, rejoin) = &nodes[peer];
            let said =
                rejoin.standing_before((asker as ValidatorId, outlook.ours), *claim, outlook);
            let (_, claim, rejoin) = &mut nodes[asker];
            rejoin.note(peer as ValidatorId, said, outlook.ours);
            rejoin.end_round(*claim, outlook);
        }
        if nodes.iter().filter(|(.., it)| !it.is_in_first_round()).count() >= seats.quorum() {
            outlook.ours.view += TERM_VIEWS;
        }
    }
    let starters = nodes.iter().filter(|(past, ..)| *past != Past::Running);
    starters.map(|(.., rejoin)| rejoin.joined().is_some()).collect()
}

#[test]
fn a_quorum_with_its_own_records_always_goes_on_and_no_unsafe_one_does() {
    let kinds =
        Vec::from_iter([Past::Down, Past::Running].into_iter().chain(CLAIMS.map(Past::Started)));
    for (validators, has_begun) in (4..=7).flat_map(|it| [(it, false), (it, true)]) {
        let committee = committee(validators);
        let (quorum, faulty) = (committee.seats().quorum(), committee.seats().faulty());
        for pasts in mixes(&kinds, validators.into()) {
            let count = |past| pasts.iter().filter(|&&it| it == past).count();
            let (started, down) = (|claim| count(Past::Started(claim)), count(Past::Down));
            let beyond_doubt = count(Past::Running) + started(Trusted);
            let unchallenged = if down == 0 { started(Inherited) } else { 0 };
            let own = beyond_doubt + started(Own) + started(First) + unchallenged;
            // Any other mix is also what a rollback leaves, once its witnesses are down or wiped.
            let is_safe = down <= faulty && (own >= quorum || beyond_doubt > faulty);
            let joins = play(&pasts, committee.seats(), has_begun);
            assert!(joins.iter().all(|&it| it == is_safe), "{pasts:?}, {has_begun}: {joins:?}");
        }
    }
}
