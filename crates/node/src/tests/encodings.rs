//! Nodes shun each other for messages that they cannot read, so none may change unannounced.

use super::decoding::one_of_each_message;
use crate::Message;
use lattice_link::MESSAGES_VERSION;
use lattice_protocol::Digest;

/// The bytes of a message, and how a reader takes each small change to them. So it also differs
/// if an enum at any depth gains a variant.
fn fingerprint(message: &Message) -> Digest {
    let bytes = message.encode().to_vec();
    let changes = (0..bytes.len()).flat_map(|at| (0..16).map(move |byte| (at, byte)));
    let outcome = |(at, byte): (usize, u8)| {
        let changed = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
        Message::decode(&changed).map_or_else(|error| 1 + error as u8, |_| 0)
    };
    Digest::of(&[&bytes, &changes.map(outcome).collect::<Vec<u8>>()])
}

#[test]
fn messages_change_only_with_their_version() {
    let all: Vec<u8> = one_of_each_message().iter().flat_map(|it| fingerprint(it).0).collect();
    assert_eq!(
        (MESSAGES_VERSION, Digest::of(&[&all]).to_string().as_str()),
        (7, "919fbf4a5e349b62a7ca3778776e2fe8ad2176dd588c9fbb398096d4faa707a7"),
        "once a version is released, another digest needs another version"
    );
}
