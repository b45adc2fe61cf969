//! Messages that are false, damaged or absurd.

use super::Liar;
use lattice_node::{Fetch, Fetched, Item, Message, Piece};
use lattice_ordering::{self as ordering, Ballot, Credence, Mark, Progress};
use lattice_protocol::{Entry, HexBytes, Report, VoteKind};
use lattice_testnet::conduct::false_version;
use rand::{RngExt, seq::IndexedRandom};

const CREDENCES: [Credence; 5] =
    [Credence::First, Credence::Doubtful, Credence::Own, Credence::Intact, Credence::Sure];

impl Liar {
    pub(super) fn forge(&mut self, mut message: Message) -> Message {
        match &mut message {
            Message::Ordering(ordering::Message::Vote(vote)) => {
                vote.signature = self.signer.vote(Ballot::nullify(u64::MAX)).signature;
            }
            Message::Ordering(ordering::Message::Certified(certified)) => {
                certified.ballot = Ballot { kind: VoteKind::Finalize, ..certified.ballot };
                certified.ballot.header.0[0] ^= 1;
            }
            Message::Ordering(ordering::Message::Proposal { proposal, .. }) => {
                proposal.ballot.signature.0[0] ^= 1;
            }
            Message::Entries(entries) => {
                for entry in entries {
                    let author = match entry {
                        Entry::Report(report) => &mut report.message.validator,
                        Entry::Reading(reading) => &mut reading.message.validator,
                        _ => continue,
                    };
                    *author = self.rng.random_range(0..self.seats().id_space() as u16);
                }
            }
            _ => {}
        }
        message
    }

    pub(super) fn mislead(&mut self, mut message: Message) -> Message {
        let coin = self.rng.random();
        match &mut message {
            Message::Ordering(ordering::Message::Answer {
                progress,
                certificates,
                credence,
                mark,
                ..
            }) => {
                *credence = *CREDENCES.choose(&mut self.rng).expect("credences");
                *mark = Some(Mark { voted: u64::MAX, tag: mark.map_or([0; 16], |own| own.tag) });
                let view = if coin { 1 } else { u64::MAX };
                (*progress, *certificates) =
                    (Progress { view, notarized: view - 1, finalized: view - 1 }, Vec::new());
            }
            Message::Fetched(Fetched { piece, .. }) if self.rng.random_bool(0.1) => *piece = None,
            Message::Fetched(Fetched { piece: Some(piece), .. }) if coin => {
                let mut bytes = piece.bytes.to_vec();
                let index = self.rng.random_range(0..bytes.len());
                bytes[index] ^= 1;
                piece.bytes = bytes.into();
            }
            Message::Fetched(Fetched { piece: Some(piece), stamp, .. }) => {
                (piece.count, *stamp) = (self.rng.random_range(0..900), self.rng.random());
            }
            _ => {}
        }
        message
    }

    pub(super) fn double_report(&mut self, message: Message) -> Message {
        let Message::Entries(entries) = message else { return message };
        let rules = self.keys.committee.rules().clone();
        let versions = entries.into_iter().flat_map(|entry| {
            let is_guarded = self.rng.random();
            let other = |report: &Report| {
                let other = false_version(report.reading, &rules);
                Some(if is_guarded { other.guarded() } else { other })
            };
            let reading = self.signer.second_reading(&entry, |it| false_version(it, &rules));
            match reading.or_else(|| self.signer.second_report(&entry, other)) {
                Some(other) if self.rng.random() => vec![entry, other],
                Some(other) => vec![other, entry, entry],
                None => vec![entry],
            }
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
        let fetch = |item| {
            Message::Fetch(Fetch { item, transfer: 0, stamp: 0, pieces: vec![0, other as u16] })
        };
        Message::Ordering(match self.rng.random_range(0..10) {
            0 => ordering::Message::Vote(self.signer.vote(Ballot::nullify(view))),
            1 => ordering::Message::Prod { kind, view },
            2 => ordering::Message::WantProposal { view },
            3 => ordering::Message::Ask { nonce: other, progress, withdraws: true },
            4 => ordering::Message::Answer {
                nonce: other,
                progress,
                certificates: Vec::new(),
                credence: Credence::Sure,
                mark: None,
                voted: None,
                drafted: <_>::default(),
            },
            5 => return fetch(Item::Batches { newest: digest, above: view }),
            6 => return fetch(Item::Verdicts { from: view, to: u64::MAX, size: other }),
            7 => return fetch(Item::Snapshot { digest }),
            choice => {
                let (index, count, bytes) = (view as u16, other as u16, digest.0.to_vec().into());
                let piece = (choice == 8).then_some(Piece { index, count, bytes });
                return Message::Fetched(Fetched { transfer: 0, stamp: view as u32, piece });
            }
        })
    }
}
