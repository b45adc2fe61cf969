//! Letters as release 0.6.0 wrote them. If a test here fails, undo the change: witnesses of two releases
//! would no longer hear each other. `vectors.json` is never written again.

use super::{Content, Letter, Token};
use crate::{courier::Courier, leavers::Word};
use lattice_link::{MESSAGES_VERSION, Socket};
use lattice_protocol::{Committee, Digest, Genesis, Secret, ValidatorId, VoteKind};
use lattice_store::{MemoryDisk, StoredSuccession};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, LazyLock},
    task::{Context, Poll},
};
use tokio::time::Instant;

/// Seat 3 wrote them all to seat 1, with its own token first.
const TOKENS: [Token; 2] = [[0, 1, 7, 7, 7, 7, 7, 7, 7, 7], [0, 3, 9, 9, 9, 9, 9, 9, 9, 9]];
const SOURCE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
/// The mark, the seal and the letter's head.
const HEAD_BYTES: usize = 32;

#[derive(serde::Deserialize)]
struct Vectors {
    genesis: Genesis,
    letters: BTreeMap<String, String>,
}

static VECTORS: LazyLock<Vectors> =
    LazyLock::new(|| serde_json::from_str(include_str!("vectors.json")).unwrap());

fn vector(name: &str) -> Vec<u8> {
    hex::decode(&VECTORS.letters[name]).unwrap()
}

fn courier(seat: ValidatorId) -> Courier {
    let genesis = Committee::new(VECTORS.genesis.clone()).unwrap().into();
    let known = StoredSuccession::open(genesis, Arc::new(MemoryDisk::new())).unwrap();
    let mut courier = Courier::new(Some(seat), known, [0; 32], Instant::now());
    courier.hold_key(Secret::test_validator(0, seat));
    courier.heed_locks(true);
    courier
}

#[derive(Default)]
struct Sent(Vec<Vec<u8>>);

impl Socket for Sent {
    fn send(&mut self, _: ValidatorId, datagram: &[u8]) {
        self.0.push(datagram.to_vec());
    }

    fn reply(&mut self, _: SocketAddr, datagram: &[u8]) {
        self.0.push(datagram.to_vec());
    }

    fn poll_receive(
        &mut self,
        _: &mut Context<'_>,
        _: &mut dyn FnMut(&[u8], SocketAddr),
    ) -> Poll<io::Result<()>> {
        Poll::Pending
    }
}

/// Only the seal is made anew, since a node's tokens are its secret. Returns the answers.
fn deliver(name: &str, courier: &mut Courier) -> Vec<Vec<u8>> {
    let (mut datagram, token) = (vector(name), courier.token_given_to(3.into()));
    let history = courier.succession().first().history();
    let seal = Digest::of(&[&[0, 5], &history.0, &token, &datagram[10..]]);
    datagram[2..10].copy_from_slice(&seal.0[..8]);
    let mut sent = Sent::default();
    courier.receive((&datagram, SOURCE), Instant::now(), &mut sent);
    sent.0
}

/// A seat that has moved gets each at two addresses.
fn contents(datagrams: &[Vec<u8>]) -> BTreeSet<String> {
    datagrams.iter().map(|it| hex::encode(&it[HEAD_BYTES..])).collect()
}

#[test]
fn each_letter_is_written_with_the_bytes_that_it_was_read_from() {
    let witness = courier(3);
    for name in VECTORS.letters.keys() {
        let Letter { era, content, .. } = Letter::unchecked(&vector(name)).expect(name);
        assert_eq!(witness.post().write_with(TOKENS, era, content), vector(name), "{name}");
    }
}

/// It also notes how a reader takes each small change, and so differs if an enum at any depth gains a
/// variant that 0.6.0 could not read.
#[test]
fn nothing_within_a_letter_has_a_new_form() {
    let mut outcomes = Vec::new();
    for bytes in VECTORS.letters.keys().map(|name| vector(name)) {
        for (at, byte) in
            (HEAD_BYTES + 1..bytes.len()).flat_map(|at| (0..16).map(move |it| (at, it)))
        {
            let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
            outcomes.push(u8::from(Letter::unchecked(&changed).is_some()));
        }
    }
    assert_eq!(
        Digest::of(&[&outcomes]).to_string(),
        "d23ce91bdea93f0cc32c5a399cd7b46f5dce4153d3f7f52c423d453d3cd3b359"
    );
}

#[test]
fn a_lock_of_any_protocol_is_taken() {
    use VoteKind::{Finalize, Notarize};
    for (name, kind, protocol) in [
        ("notarization", Notarize, 6),
        ("finalization", Finalize, 6),
        ("finalization-of-protocol-1", Finalize, 1),
        ("finalization-of-protocol-65535", Finalize, u16::MAX),
    ] {
        let mut restored = courier(1);
        deliver(name, &mut restored);
        let ballot = restored.take_news(0).expect(name).ballot;
        let read = (ballot.kind, ballot.protocol, ballot.view, ballot.parent_view);
        assert_eq!(read, (kind, protocol, 300, 299));
    }
}

#[test]
fn so_are_a_draft_and_votes_of_a_later_era() {
    let mut restored = courier(1);
    deliver("draft", &mut restored);
    assert!(restored.take_draft(|_| true, Instant::now()).is_some());
    deliver("later-votes", &mut restored);
    assert_eq!(restored.later_votes().unwrap().certificate.signers.count(), 2);
}

#[test]
fn so_are_handovers_with_every_kind_of_change_and_a_call_brings_them() {
    let mut restored = courier(1);
    let parts = Vec::from_iter(VECTORS.letters.keys().filter(|it| it.starts_with("parts-")));
    parts.iter().for_each(|name| _ = deliver(name, &mut restored));
    restored.settled(Instant::now()).unwrap();
    assert_eq!(restored.era(), 2);
    let handovers = restored.succession().handovers(0..2).map(Result::unwrap);
    assert_eq!(Vec::from_iter(handovers.map(|it| it.changes.len())), [1, 9]);

    let due = Vec::from_iter(parts.iter().map(|name| vector(name)));
    assert_eq!(contents(&deliver("call", &mut restored)), contents(&due));
}

#[test]
fn so_is_a_continuation() {
    let mut restored = courier(1);
    deliver("continued", &mut restored);
    assert!(restored.is_history_given_up());
}

#[test]
fn a_lock_and_a_credential_are_shown_on_request_and_a_call_is_passed_on() {
    let mut witness = courier(1);
    assert_eq!(
        contents(&deliver("credential-wanted", &mut witness)),
        contents(&[vector("credential")])
    );
    assert!(deliver("onward", &mut witness).contains(&vector("call-passed-on")));

    deliver("finalization", &mut witness);
    let lock = witness.take_news(0).unwrap();
    witness.show_lock([&lock], 1, Vec::new);
    assert_eq!(
        contents(&deliver("lock-wanted", &mut witness)),
        contents(&[vector("finalization")])
    );
}

#[test]
fn a_leavers_word_is_sealed_with_the_links_version() {
    let leaver = courier(3);
    let word = leaver.post().write_to_anyone(Content::Word(Word::Notice));
    let (version, history) = (MESSAGES_VERSION.to_be_bytes(), leaver.post().history);
    assert_eq!(word[2..10], Digest::of(&[&version, &history.0, &[0; 10], &word[10..]]).0[..8]);
}
