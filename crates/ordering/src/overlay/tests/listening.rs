//! How long a node of a quorum that has restarted waits for the rest.

use super::network::Network;
use crate::{
    Message,
    Standing::{self, Doubtful, Intact},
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
fn a_silent_peer_is_given_three_seconds() {
    assert_eq!(joins_in(restarted(), |_, _| {}), 3);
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

/// Its machine started long before its network. The question that is answered left in second 29.
#[test]
fn the_time_counts_from_the_question_that_a_quorum_answers() {
    let heard_late = |network: &mut Network, second| {
        if second >= 30 {
            answer(network, 1, Intact);
            answer(network, 2, Standing::Own);
        }
    };
    assert_eq!(joins_in(Network::starting(<_>::default()), heard_late), 32);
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
