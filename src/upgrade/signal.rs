//! Sends a validator's steps towards a switch to its own node.

use super::{
    Glance,
    readiness::{self, Readiness, Step},
    seat_in,
};
use crate::keyring::KeyFiles;
use anyhow::Context;
use lattice_api::client::{Client, ClientError};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{
    Approval, Committee, Digest, Motion, Petition, Release, Secret, Signers, ValidatorId,
};
use serde::Deserialize;
use std::{cell::RefCell, sync::Arc, time::Duration};
use tokio::time::sleep;

/// The list of motions can be a large answer.
const STEPS_APART: Duration = Duration::from_secs(3);
/// A node that is starting refuses a few.
const FAILURES_TOLD_AFTER: u32 = 15;
const FAILURES_TOLD_EVERY: u32 = 100;

pub async fn keep_up(node: &Client, keys: &KeyFiles, committee: &RefCell<Arc<Committee>>) -> ! {
    let mut failures = 0;
    loop {
        sleep(STEPS_APART).await;
        let committee = committee.borrow().clone();
        let Err(cause) = take_next_step(node, keys, &committee).await else {
            failures = 0;
            continue;
        };
        failures += 1;
        if failures % FAILURES_TOLD_EVERY == FAILURES_TOLD_AFTER {
            tracing::warn!("this validator cannot take part in the switch: {cause:#}");
        }
    }
}

async fn take_next_step(
    node: &Client,
    keys: &KeyFiles,
    committee: &Committee,
) -> anyhow::Result<()> {
    let ((me, secret), page) = (seat_in(committee, keys)?, node.motions().await?);
    let Glance { version, .. } = node.read("/v1/status").await?;
    let may_be_enough = page.motions.len() >= Release::ready_needed(&page.coming_rules);
    let absent = if may_be_enough { absent_seats(node).await? } else { Signers::default() };
    let step = Readiness { version: &version, page: &page, absent: &absent }.next_step(me);
    let Some(step) = step.filter(|_| page.era == committee.era()) else { return Ok(()) };
    let done = match step {
        Step::Propose(_) => "told the network that this validator is ready to switch",
        Step::Approve(_) => "approved the switch, since enough validators are ready",
    };
    take(step, (me, &secret), committee.id(), node).await?;
    tracing::info!("{done}");
    Ok(())
}

/// Those from which the log has had nothing lately. It reads only what every release says alike.
pub async fn absent_seats(node: &Client) -> Result<Signers, ClientError> {
    #[derive(Deserialize)]
    struct Entry {
        validator: ValidatorId,
        absent: bool,
    }
    #[derive(Deserialize)]
    struct List {
        validators: Vec<Entry>,
    }
    let List { validators } = node.read("/v1/validators").await?;
    Ok(validators.iter().filter(|it| it.absent).map(|it| it.validator).collect())
}

async fn take(
    step: Step,
    (me, secret): (ValidatorId, &Secret),
    network: &Digest,
    node: &Client,
) -> anyhow::Result<()> {
    /// All that every release says of a validator in the same way.
    #[derive(Deserialize)]
    struct Detail {
        next_serial: u32,
    }
    let petition = match step {
        Step::Approve(motion) => {
            Petition::Approval(secret.sign(network, Approval { validator: me, motion }))
        }
        Step::Propose(changes) => {
            let Detail { next_serial: serial } = node.read(&format!("/v1/validators/{me}")).await?;
            Petition::Motion(secret.sign(network, Motion { validator: me, serial, changes }))
        }
    };
    node.petition(&petition).await.map(drop).context("the log has not taken its signal")
}

/// For the node of this release. A signal that no switch has dropped would stay open for a month.
pub async fn withdraw(node: Client, keys: KeyFiles, network: Digest) {
    while !try_to_withdraw(&node, &keys, &network).await.is_ok_and(|is_gone| is_gone) {
        sleep(STEPS_APART).await;
    }
}

/// Returns whether the seat had no signal left.
async fn try_to_withdraw(node: &Client, keys: &KeyFiles, network: &Digest) -> anyhow::Result<bool> {
    let me = node.status().await?.validator;
    let motions = node.motions().await?.motions;
    if !readiness::signals(THIS_RELEASE, &motions).any(|it| it.motion.validator == me) {
        return Ok(true);
    }
    let holder = node.validator(me).await?.holders.pop().map(|holder| holder.signing_key);
    let Some(secret) = keys.secrets()?.into_iter().find(|it| Some(it.signing_key()) == holder)
    else {
        return Ok(true);
    };
    take(Step::Propose(Vec::new()), (me, &secret), network, node).await.map(|()| false)
}
