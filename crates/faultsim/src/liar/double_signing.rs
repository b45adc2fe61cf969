//! Tries to fork the log: two proposals a view, every possible vote, and a tally of its own.

use super::{Liar, Sends};
use lattice_node::Message;
use lattice_ordering::{self as ordering, Ballot, Batch, CertifiedBallot, Vote};
use lattice_protocol::{Certificate, Digest, HexBytes, ValidatorId, VoteKind, VoteSignature};
use rand::RngExt;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct DoubleSigner {
    votes: BTreeMap<Ballot, BTreeMap<ValidatorId, VoteSignature>>,
}

impl Liar {
    /// A certificate goes only to its signers, so that each side sees only its own version.
    pub(super) fn double_sign(&mut self, mut to: Vec<ValidatorId>, mut message: Message) -> Sends {
        match &mut message {
            Message::Ordering(ordering::Message::Proposal { proposal, .. })
                if self.rng.random() =>
            {
                self.signer.make_rival(proposal);
            }
            Message::Ordering(ordering::Message::Certified(certified)) => {
                to.retain(|&peer| certified.certificate.signers.contains(peer));
            }
            _ => {}
        }
        vec![(to, message)]
    }

    pub(super) fn mispropose(&mut self, mut message: Message) -> Message {
        if let Message::Ordering(ordering::Message::Proposal { proposal, .. }) = &mut message {
            // By view, so that every recipient gets the same lie.
            let choice = Digest::of(&[&proposal.ballot().view.to_be_bytes()]).0[0] % 20;
            self.signer.revise(proposal, |ballot, Batch { header, body }| match choice {
                0 => header.height = u64::MAX,
                1 => header.height = 0,
                2 => header.time_us = u64::MAX,
                3 => header.time_us += 2_400_000,
                4 => header.time_us = header.time_us.saturating_sub(499_000),
                5 => header.parent = HexBytes([7; 32]),
                6 => header.verdict_count += 1,
                7 => header.snapshot = HexBytes([7; 32]),
                8 => *body = body.slice(1..),
                9 => *body = vec![0; 300 << 10].into(),
                10 => ballot.parent_view = ballot.parent_view.saturating_sub(1),
                11 => ballot.parent_view = u64::MAX,
                12 => ballot.parent_view = 0,
                _ => {}
            });
        }
        message
    }

    pub(super) fn overhear(&mut self, from: ValidatorId, message: &Message) {
        match message {
            Message::Ordering(ordering::Message::Vote(vote)) => self.count(from, vote),
            Message::Ordering(ordering::Message::Proposal { proposal, .. })
                // Another liar may have garbled it.
                if self.seats().contains(proposal.leader()) =>
            {
                let ballot = *proposal.ballot();
                let leader = vec![proposal.leader()];
                let finalize = Ballot { kind: VoteKind::Finalize, ..ballot };
                for (to, ballot) in [
                    (leader.clone(), ballot),
                    (leader, finalize),
                    (self.others(), Ballot::nullify(ballot.view)),
                ] {
                    let vote = ordering::Message::Vote(self.signer.vote(ballot));
                    self.waiting.push((to, Message::Ordering(vote)));
                }
            }
            _ => {}
        }
    }

    /// Adds the gang's votes to any ballot that they complete, and shows the result to its signers.
    fn count(&mut self, from: ValidatorId, vote: &Vote) {
        let (ballot, seats) = (vote.ballot, self.seats());
        let gang = Vec::from_iter(self.lies.gang.iter().copied().filter(|&it| seats.contains(it)));
        let votes = self.double_signer.votes.entry(ballot).or_default();
        let is_new = !gang.contains(&from) && votes.insert(from, vote.signature).is_none();
        if !is_new || votes.len() + gang.len() != seats.quorum() {
            return;
        }
        let sign =
            |&liar| (liar, ballot.sign(self.keys.network(), self.keys.secret(liar)).signature);
        let votes: Vec<_> = votes.clone().into_iter().chain(gang.iter().map(sign)).collect();
        if let Some(certificate) = Certificate::aggregate(&votes) {
            let certified = ordering::Message::Certified(CertifiedBallot { ballot, certificate });
            let sends = self.double_sign(self.others(), Message::Ordering(certified));
            self.waiting.extend(sends);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Rng,
        keys::Keys,
        liar::{Lies, Trick},
    };
    use lattice_ordering::Proposal;
    use lattice_protocol::Header;
    use rand::SeedableRng;
    use std::{collections::BTreeSet, sync::Arc};

    #[test]
    fn a_misproposal_at_the_end_of_time_also_gets_two_versions() {
        let keys = Arc::new(Keys::new(0, 4));
        let me = 1;
        let lies = Lies { tricks: vec![Trick::Mispropose, Trick::DoubleSign], gang: vec![me] };
        let mut liar = Liar::new(keys.clone(), me, lies, Rng::seed_from_u64(0));
        let header = Header { view: 1, time_us: u64::MAX, ..Header::default() };
        let ballot = keys.secret(me).sign(keys.network(), Ballot::notarize(&header, 0));
        let ticket =
            ordering::Ticket::draw(&keys.committee, keys.committee.id(), me, keys.secret(me), 1)
                .unwrap();
        let batch = Batch { header, body: <_>::default() };
        let proposal = Box::new(Proposal { ticket, ballot, parent: None, batch });
        let message = Message::Ordering(ordering::Message::Proposal { proposal, relay_to: vec![] });
        let sends = (0..20).flat_map(|_| liar.double_sign(Vec::new(), message.clone()));
        assert_eq!(sends.map(|(_, sent)| sent.encode()).collect::<BTreeSet<_>>().len(), 2);
    }
}
