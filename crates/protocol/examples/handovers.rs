//! What a line of handovers costs a client of 900 validators, if each rotates one key.
//!
//! `cargo run --release -p lattice-protocol --example handovers`

use lattice_protocol::*;
use std::{sync::Arc, time::Instant};

const ERAS: u16 = 200;

fn main() {
    let genesis = Genesis::for_test(0, Rules::default(), |_| String::new());
    let first = Arc::new(Committee::new(genesis).expect("the default rules are valid"));
    let mut holders: Vec<_> = (0..600).map(|seat| Secret::test_validator(0, seat)).collect();
    let mut end = |validator: ValidatorId| {
        let (era, secret) = (u64::from(validator), Secret::test_newcomer(0, validator));
        let changes = vec![Change::Keys { validator, identity: secret.identity() }];
        let (height, stakes, state) = (64 * (era + 1), Digest::default(), Digest::default());
        let snapshot =
            Checkpoint { height, stakes, changes: Change::digest_of(&changes), state }.digest();
        let header = Header { height, view: era * ERA_VIEWS + 64, snapshot, ..Header::default() };
        let (view, parent_view) = (header.view, header.view - 1);
        let vote = VoteKind::Finalize.message(
            header.version,
            first.id(),
            view,
            parent_view,
            &header.digest(),
        );
        let votes: Vec<_> = (0..).zip(holders.iter().map(|holder| holder.vote(&vote))).collect();
        holders[usize::from(validator)] = secret;
        let certificate = Certificate::aggregate(&votes).expect("true votes");
        Handover { header, view, parent_view, certificate, stakes, state, changes }
    };
    let handovers: Vec<_> = (0..ERAS).map(&mut end).collect();

    let started = Instant::now();
    Succession::new(first).extend(&handovers).expect("true handovers");
    let json = serde_json::to_vec(&handovers).expect("plain data").len() / handovers.len();
    let stored = postcard::to_stdvec(&handovers).expect("plain data").len() / handovers.len();
    let time = started.elapsed() / ERAS.into();
    println!("each handover: {json} bytes of JSON, {stored} bytes stored, {time:.1?} to check");
}
