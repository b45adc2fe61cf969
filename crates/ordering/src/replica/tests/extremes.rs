//! The largest number in every place of every message. Tests check overflow, so one would panic.

use super::network::Network;
use crate::{
    Action, Ballot, Message,
    fixtures::{certify, vote},
};
use lattice_protocol::VoteKind;

#[test]
fn no_number_in_a_message_overflows_or_moves_the_view() {
    let mut network = Network::joined(<_>::default());
    let [best, liar, _] = network.tickets(1);
    let (progress, liar) = (network.replica.progress(), liar.holder);
    let ask = Message::Ask { nonce: 0, progress, withdraws: true };
    let answer = network.receive(liar, ask.clone()).into_iter().find_map(|action| match action {
        Action::Send { message, .. } => Some(message),
        _ => None,
    });
    let messages = [
        Message::Ticket(best),
        Message::Proposal { proposal: network.proposal(best, 1, None, 1), relay_to: vec![liar] },
        Message::Vote(vote(&network.committee, liar, Ballot::nullify(1))),
        Message::Certified(certify(&network.committee, 2, Ballot::nullify(1))),
        Message::Prod { kind: VoteKind::Notarize, view: 1 },
        Message::WantProposal { view: 1 },
        ask,
        answer.expect("an ask is answered"),
    ];
    let mut decoded = 0;
    for bytes in messages.iter().map(|message| postcard::to_stdvec(message).unwrap()) {
        let numbers = [u64::MAX, u32::MAX.into(), u16::MAX.into()];
        for (at, number) in (0..bytes.len()).flat_map(|at| numbers.map(|number| (at, number))) {
            let number = postcard::to_stdvec(&number).unwrap();
            let changed = [&bytes[..at], &number, &bytes[at + 1..]].concat();
            if let Ok(message) = postcard::from_bytes(&changed) {
                network.receive(liar, message);
                decoded += 1;
            }
        }
    }
    assert!(decoded > 50 && network.replica.progress() == progress, "{decoded}");
}
