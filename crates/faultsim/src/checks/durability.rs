//! A finalize vote promises that its height is on the voter's disk.

use crate::{
    address::Site,
    drive::Drive,
    keys::Keys,
    load::Load,
    process::{MemorySocket, Operator, Process},
};
use anyhow::{Context, Result, ensure};
use lattice_link::Link;
use lattice_node::Message;
use lattice_ordering::{self as ordering, CertifiedBallot};
use lattice_protocol::{Committee, Verdict};
use lattice_store::StoreError;
use std::{sync::Arc, time::Duration};

/// Starts `signer` alone on a disk that has lost power, and gives it nothing but the certificate.
/// It must then serve all of `verdicts`, but may have skipped the first `final_before`.
pub fn check_durable(
    (keys, load): (&Keys, &Load),
    operator: Operator,
    committee: Arc<Committee>,
    drive: Drive,
    finalization: &CertifiedBallot,
    (verdicts, final_before): (&[Verdict], u64),
) -> Result<()> {
    let signer = operator.seat;
    let mut process =
        Process::start(keys, load, operator, drive, None, [0; 32]).context("durability")?;
    let seats = committee.seats();
    let peer =
        seats.at_rank(seats.rank_of(signer).context("quorum: a vacant seat has signed")? + 1);
    let (mut socket, cable) = MemorySocket::new();
    let message = Message::Ordering(ordering::Message::Certified(finalization.clone()));
    let (secret, now) = (keys.holder(&committee, peer), tokio::time::Instant::now());
    let mut link = Link::new(committee.clone(), secret, peer, 0, now);
    link.send(&[signer], message.encode(), &mut socket);
    for (_, _, datagram) in cable.outgoing.try_iter() {
        process.cable.incoming.try_send((Site::First.of(peer), datagram))?;
    }
    process.run_for(Duration::from_millis(1));

    let (view, settled) = (finalization.ballot.view, process.handle.settled());
    let reached = settled.finality.as_ref().map_or(0, |finality| finality.header.view);
    // In a later era it takes no certificate of this one, and may have none to show yet. But the
    // handover that it holds settles the era's last batch.
    let succession = process.handle.succession();
    match succession.last().filter(|last| last.era() >= committee.era()) {
        Some(last) if last.header.digest() == finalization.ballot.header => {}
        Some(_) if reached < view => return Ok(()),
        _ => {
            ensure!(reached >= view, "durability: signer {signer}'s disk does not hold view {view}")
        }
    }
    let is_kept = |verdict: &Verdict| match process.handle.archive().get(verdict.sequence) {
        Err(StoreError::Missing) => verdict.sequence < final_before,
        held => held.is_ok_and(|held| held.as_ref() == Some(verdict)),
    };
    let is_whole = verdicts.iter().all(is_kept);
    ensure!(is_whole, "durability: signer {signer}'s disk lacks verdicts of view {view}");
    Ok(())
}
