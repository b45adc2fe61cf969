//! How long a node of a quorum that has restarted waits for the rest.

use super::network::Network;
use crate::{
    Action, Message,
    Standing::{self, Doubtful, Intact, Wary},
};
use lattice_protocol::ValidatorId;

fn answer(network: &mut Network, peer: ValidatorId, standing: Standing) {
    let (nonce, progress) = (network.overlay.asking.nonce, network.overlay.progress());
    let quorums = Vec::new();
    network.receive(peer, Message::Answer { nonce, progress, quorums, standing, mark: None });
}

/// Validator 3 is silent, and the node needs only itself to go on.
fn restarted() -> Network {
    let mut network = Network::starting(<_>::default());
    answer(&mut network, 1, Intact);
    answer(&mut network, 2, Standing::Own);
    network
}

/// `each_step` is told the second, and this gives the one in which the node joins.
fn joins_in(mut network: Network, mut each_step: impl FnMut(&mut Network, u32)) -> u32 {
    let has_joined = |step: &u32| {
        each_step(&mut network, step / 20);
        network.step();
        network.overlay.joined().is_some()
    };
    (0..2000).find(has_joined).expect("it never joined") / 20
}

#[test]
fn signs_of_a_silent_peer_put_off_the_end_but_not_for_ever() {
    for (last_sign, joined) in [(None, 3), (Some(5), 8), (Some(u32::MAX), 20)] {
        let signs = |network: &mut Network, second| {
            if Some(second) <= last_sign {
                network.overlay.listen_for(3, network.now);
            }
        };
        assert_eq!(joins_in(restarted(), signs), joined);
    }
}

#[test]
fn signs_of_a_peer_that_has_answered_put_off_nothing() {
    assert_eq!(joins_in(restarted(), |network, _| network.overlay.listen_for(1, network.now)), 3);
}

#[test]
fn proof_of_a_later_era_puts_it_off_for_as_long_as_more_comes() {
    let proofs = |network: &mut Network, second| {
        if second < 60 {
            network.overlay.listen_anew();
        }
    };
    assert_eq!(joins_in(restarted(), proofs), 62);
}

#[test]
fn only_a_node_that_has_had_a_sign_itself_makes_others_wait() {
    let told = |network: &mut Network| {
        let progress = network.overlay.progress();
        match network.receive(1, Message::Ask { nonce: 0, progress }).pop() {
            Some(Action::Send { message: Message::Answer { standing, .. }, .. }) => standing,
            other => panic!("{other:?}"),
        }
    };
    let mut network = Network::starting_among(7, <_>::default(), crate::Claim::Own);
    (1..5).for_each(|peer| answer(&mut network, peer, Standing::Own));
    answer(&mut network, 5, Wary);
    (0..200).for_each(|_| _ = network.step());
    assert_eq!(told(&mut network), Doubtful);
    network.overlay.listen_for(6, network.now);
    assert_eq!(told(&mut network), Wary);
    answer(&mut network, 5, Doubtful);
    (0..80).for_each(|_| _ = network.step());
    assert_eq!(told(&mut network), Intact);
}

/// Its machine started long before its network. The question that is answered left in second 29.
#[test]
fn the_time_counts_from_the_question_that_a_quorum_answers() {
    for (has_signs, joined) in [(false, 32), (true, 49)] {
        let heard_late = |network: &mut Network, second| {
            if second >= 30 {
                if has_signs {
                    network.overlay.listen_for(3, network.now);
                }
                answer(network, 1, Intact);
                answer(network, 2, Standing::Own);
            }
        };
        assert_eq!(joins_in(Network::starting(<_>::default()), heard_late), joined);
    }
}

#[test]
fn the_silent_are_asked_as_that_time_begins() {
    for steps in 600..624 {
        let mut network = Network::starting(<_>::default());
        (0..steps).for_each(|_| _ = network.step());
        [1, 2].into_iter().for_each(|peer| answer(&mut network, peer, Doubtful));
        assert!(network.step().iter().any(|sent| matches!(sent, (3, Message::Ask { .. }))));
    }
}

/// The network comes up in second 30, and delivers a question that it has held.
#[test]
fn the_time_for_which_a_question_was_held_does_not_count() {
    for held_for in [2, 5] {
        let mut held = None;
        let heard_late = |network: &mut Network, second| {
            if second < 30 - held_for {
                held = Some(network.overlay.asking.nonce);
            } else if second >= 30 {
                let nonce = held.take().unwrap_or(network.overlay.asking.nonce);
                for (peer, standing) in [(1, Intact), (2, Standing::Own)] {
                    let (progress, quorums) = (network.overlay.progress(), Vec::new());
                    let answer = Message::Answer { nonce, progress, quorums, standing, mark: None };
                    network.receive(peer, answer);
                }
            }
        };
        assert!((32..=33).contains(&joins_in(Network::starting(<_>::default()), heard_late)));
    }
}
