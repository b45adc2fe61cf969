//! Goes through a stopped node's journal as a voter did, so that each step can be timed by itself.

use super::{Chain, Lineage, State};
use crate::{NodeError, body::Body, record::Record};
use lattice_protocol::{Committee, VoteKind};
use lattice_store::{Disk, Journaled};
use tokio::time::Instant;

/// Calls `done` after each step, with its name and the number of entries in it.
pub fn replay(
    genesis: &Committee,
    disk: &dyn Disk,
    mut done: impl FnMut(&'static str, usize),
) -> Result<(), NodeError> {
    let now = Instant::now();
    let mut chain = Chain::new(State::genesis(genesis, now));
    for bytes in Journaled::read(disk, genesis.id())?.map(|it| it.records).unwrap_or_default() {
        match postcard::from_bytes(&bytes)? {
            Record::Snapshot(snapshot) => chain.install(snapshot, now)?,
            Record::Batch(batch) => {
                let digest = batch.header.digest();
                chain.hold(batch.clone(), now);
                done("reading", 0);
                let body = Body::decode(&batch.body);
                let entries = body.as_ref().map_or(0, |it| it.entries.len());
                done("decoding", entries);
                let are_signed = body.is_some_and(|it| it.are_entries_signed(genesis));
                done(if are_signed { "signatures" } else { "another era's" }, entries);
                if let Lineage::Whole(way) = chain.lineage(digest) {
                    chain.execute_lineage(&way)?;
                    done("ledger and plan", entries);
                }
            }
            Record::Certified(certified) => {
                done("reading", 0);
                done(if certified.is_valid(genesis) { "certificate" } else { "another era's" }, 0);
                if certified.ballot.kind == VoteKind::Finalize
                    && let Lineage::Whole(way) = chain.lineage(certified.ballot.header)
                {
                    for digest in &way {
                        let state = chain.execute_certified(digest)?;
                        chain.settle(state);
                    }
                    done("settling", 0);
                }
            }
            _ => {}
        }
    }
    Ok(())
}
