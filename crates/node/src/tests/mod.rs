//! The node's parts, each on its own. `crates/faultsim` tests whole nodes.

mod catch_up;
mod chain;
mod courier;
mod decoding;
mod encodings;
mod histories;
mod links;
mod outbox;
mod petitions;
mod storage;
mod upkeep;
mod waiting_blocks;

use crate::{
    body::Body,
    chain::{Chain, State},
};
use lattice_ledger::{Chance, Ledger};
use lattice_ordering::Batch;
use lattice_protocol::{
    Block, Committee, Digest, Entry, Genesis, HexBytes, Pass, PassCause, Rules, Secret, Signed,
};
use std::{sync::LazyLock, time::Duration};
use tokio::time::Instant;

const SHARDS: u16 = 4;
const SECOND: Duration = Duration::from_secs(1);

static COMMITTEE: LazyLock<Committee> = LazyLock::new(|| {
    // The messages' digest covers the network's id.
    let slash_factor = lattice_protocol::Factor::from_thousandths(2000);
    let rules = Rules {
        validators: 4,
        shards: SHARDS,
        backers: 1,
        checkers: 1,
        slash_factor,
        ..Rules::default()
    };
    Committee::new(Genesis::for_test(0, rules, |_| String::new())).unwrap()
});

pub fn block(shard: u16, slot: u32, units: u64) -> Entry {
    let block = Block { shard, slot, units, salt: HexBytes([0; 32]), result: HexBytes([0; 32]) };
    Entry::Block(Secret::test_producer(0, shard).sign(COMMITTEE.id(), block.into()))
}

fn ledger(now_us: u64, entries: &[Entry]) -> Ledger {
    let mut ledger = Ledger::new(COMMITTEE.rules());
    ledger.apply(
        now_us,
        Chance { beacon: Digest::default(), term: now_us, starts_term: true },
        entries,
        &[],
    );
    ledger
}

fn body(view: u64, entries: &[Entry]) -> bytes::Bytes {
    Body::encode(
        COMMITTEE.id(),
        view,
        &Secret::test_validator(0, 0),
        (entries, &[]),
        &[],
        &[],
        false,
    )
}

fn empty_chain() -> Chain {
    Chain::new(State::genesis(&COMMITTEE, Instant::now()))
}

/// Settles a height three seconds on, with a block that no one can run.
fn grow(chain: &mut Chain) -> Batch {
    let parent = chain.settled().clone();
    let view = parent.header.view + 1;
    let entry @ Entry::Block(Signed { message, .. }) = block(view as u16 % SHARDS, view as u32, 1)
    else {
        unreachable!()
    };
    let pass = |validator| {
        let pass = Pass { validator, block: message.reference(), cause: PassCause::Unavailable };
        Entry::Pass(Secret::test_validator(0, validator).sign(COMMITTEE.id(), pass))
    };
    let body = body(view, &[entry, pass(0), pass(1)]);
    let (digest, decoded) = (Digest::of(&[&body]), Body::decode(&body).unwrap());
    let state = chain.insert(parent.child(view, view * 3_000_000, digest, decoded, parent.drift));
    let batch = Batch { header: state.header, body };
    chain.hold(batch.clone(), Instant::now());
    chain.settle(state);
    batch
}
