//! Messages that are false, damaged or absurd.

use super::Liar;
use lattice_node::{Fetch, Fetched, Message};
use lattice_ordering::{self as ordering, Ballot, Progress};
use lattice_protocol::{Entry, Finding, HexBytes, VoteKind};
use rand::{RngExt, seq::IndexedRandom};

impl Liar {
    pub(super) fn forge(&mut self, mut message: Message) -> Message {
        match &mut message {
            Message::Ordering(ordering::Message::Vote(vote)) => {
                vote.signature = self.sign_vote(Ballot::nullify(u64::MAX)).signature;
            }
            Message::Ordering(ordering::Message::Quorum(quorum)) => {
                quorum.ballot = Ballot { kind: VoteKind::Finalize, ..quorum.ballot };
                quorum.ballot.header.0[0] ^= 1;
            }
            Message::Ordering(ordering::Message::Proposal { proposal, .. }) => {
                proposal.ballot.signature.0[0] ^= 1;
            }
            Message::Entries(entries) => {
                for entry in entries {
                    if let Entry::Report(report) = entry {
                        report.message.validator = self.rng.random_range(0..self.keys.validators());
                    }
                }
            }
            _ => {}
        }
        message
    }

    pub(super) fn mislead(&mut self, mut message: Message) -> Message {
        let coin = self.rng.random();
        match &mut message {
            Message::Ordering(ordering::Message::Answer { progress, quorums, .. }) => {
                let view = if coin { 1 } else { u64::MAX };
                (*progress, *quorums) =
                    (Progress { view, notarized: view - 1, finalized: view - 1 }, Vec::new());
            }
            Message::Fetched(Fetched::Batches(batches)) if coin => batches.truncate(1),
            Message::Fetched(Fetched::Batches(batches)) => {
                batches.iter_mut().for_each(|batch| batch.body.clear());
            }
            Message::Fetched(Fetched::Verdicts { verdicts, .. }) => {
                if let Some(first) = verdicts.first_mut() {
                    if coin { first.slashed.push(0) } else { first.sequence = u64::MAX }
                }
            }
            Message::Fetched(Fetched::Snapshot { piece, is_last, .. }) => {
                (*piece, *is_last) = (vec![0; 128 << 10].into(), coin);
            }
            _ => {}
        }
        message
    }

    pub(super) fn double_report(&mut self, message: Message) -> Message {
        let Message::Entries(entries) = message else { return message };
        let versions = entries.into_iter().flat_map(|entry| match entry {
            Entry::Report(signed) if signed.message.validator == self.me => {
                let mut other = signed.message;
                other.reading.finding = Finding::Invalid;
                let other =
                    Entry::Report(self.keys.secret(self.me).sign(self.keys.network(), other));
                if self.rng.random() { vec![entry, other] } else { vec![other, entry, entry] }
            }
            _ => vec![entry],
        });
        Message::Entries(versions.collect())
    }

    pub(super) fn garble(&mut self, message: Message) -> Message {
        let mut bytes = message.encode().to_vec();
        let reach = if self.rng.random() { bytes.len().min(8) } else { bytes.len() };
        bytes[self.rng.random_range(0..reach)] = self.rng.random();
        Message::decode(&bytes).unwrap_or(message)
    }

    /// Well formed and rightly signed, about views and heights that are far from the present.
    pub(super) fn absurdity(&mut self) -> Message {
        let near = self.rng.random_range(0..400);
        let extremes = [0, 1, near, near, 1 << 63, u64::MAX - 8, u64::MAX - 1, u64::MAX];
        let [view, other] = [(); 2].map(|()| *extremes.choose(&mut self.rng).expect("extremes"));
        let kinds = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];
        let kind = *kinds.choose(&mut self.rng).expect("kinds");
        let progress = Progress { view, notarized: other, finalized: other };
        let digest = HexBytes(self.rng.random());
        Message::Ordering(match self.rng.random_range(0..10) {
            0 => ordering::Message::Vote(self.sign_vote(Ballot::nullify(view))),
            1 => ordering::Message::Prod { kind, view },
            2 => ordering::Message::WantProposal { view },
            3 => ordering::Message::Ask { nonce: other, progress },
            4 => ordering::Message::Answer { nonce: other, progress, quorums: Vec::new() },
            5 => return Message::Fetch(Fetch::Batches { newest: digest, above: view }),
            6 => return Message::Fetch(Fetch::Verdicts { from: view, size: other }),
            7 => return Message::Fetch(Fetch::Snapshot { digest, offset: view as usize }),
            8 => {
                return Message::Fetched(Fetched::Verdicts {
                    verdicts: vec![],
                    path: vec![digest],
                });
            }
            _ => {
                let (offset, piece) = (view as usize, digest.0.to_vec().into());
                return Message::Fetched(Fetched::Snapshot { offset, piece, is_last: true });
            }
        })
    }
}
