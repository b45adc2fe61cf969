//! What every command of a validator makes sure of before it uses a data folder.

use crate::{config::Config, signing_record::earlier_signer, upgrade::ratchet};
use anyhow::{Context, bail, ensure};
use lattice_node::{NodeError, check_history};
use lattice_protocol::{Committee, Secret, ValidatorId};
use lattice_store::{
    DataFile, Disk, FolderView, KeptHandovers, Known, NO_SEAT, Owner, Ownership, SigningFile,
};
use std::{path::Path, sync::Arc};

/// Refuses another network's folder, a follower's, a later release's, and history that nothing claims.
/// It changes nothing. [`check_seat`] must follow.
pub fn inspect(
    config: &Config,
    genesis: &Committee,
) -> anyhow::Result<(Arc<FolderView>, Ownership)> {
    ratchet::check(&config.data)?;
    let (folder, data) = (Arc::new(FolderView::open(&config.data)?), config.data.display());
    let ownership = folder.ownership(genesis)?;
    ensure!(
        ownership.validator != Some(NO_SEAT),
        "{data} belongs to a follower, and a validator needs a folder of its own"
    );
    ensure!(
        config.adopt || !ownership.is_unclaimed,
        "{data} holds history, but neither a label nor a journal says whose, so nothing was \
         changed. If it is this validator's, in this network, confirm that once with --adopt"
    );
    ownership.validator.map_or(Ok(()), |me| check_source(genesis, &folder, me))?;
    Ok((folder, ownership))
}

/// Any other folder that is past the anchor is reset, and fetches from this one. If this one is too,
/// then all may be, and no ledger at the anchor is left to fetch.
fn check_source(
    genesis: &Committee,
    folder: &Arc<FolderView>,
    me: ValidatorId,
) -> anyhow::Result<()> {
    let is_source = genesis.genesis().anchors.last().is_some_and(|it| it.is_made_from(me));
    let has_gone_on =
        || matches!(check_history(genesis, folder.clone()), Err(NodeError::BeyondAnchor { .. }));
    ensure!(
        !(is_source && has_gone_on()),
        "the genesis file is out of date: it was made from this validator's data folder, which now has \
         later heights. Nothing was changed, and no one should reset for this file. If the network goes \
         on, keep the old one. Otherwise run `lattice genesis --continue` on the old one again. Only if \
         others already go on under this file, move the data folder aside, and start the node"
    );
    Ok(())
}

/// Takes what the folder knows, and returns the latest committee that it or the signing record does.
pub fn latest_committee(
    (folder, record): (&FolderView, &Path),
    genesis: &Arc<Committee>,
    known: &Known,
) -> anyhow::Result<Arc<Committee>> {
    let held = folder.len(DataFile::Handovers)?;
    let may_know_more = |kept: &KeptHandovers| {
        known.is_cut_short || kept.len(DataFile::Handovers).is_ok_and(|len| len > held)
    };
    let kept = KeptHandovers::view(record).filter(may_know_more);
    let kept = kept.map(|kept| Known::read(genesis.clone(), Arc::new(kept)).committee);
    Ok(kept.filter(|it| it.era() > known.committee.era()).unwrap_or(known.committee.clone()))
}

/// Refuses another seat's folder, and a seat's folder that nothing shows to be this key's.
pub fn check_seat(
    (config, record): (&Config, &Path),
    (folder, ownership): (&FolderView, &Ownership),
    latest: &Committee,
    secrets: &[Secret],
) -> anyhow::Result<()> {
    check_earlier_record((config, record), latest, secrets)?;
    let (Some(owner), data) = (ownership.validator, config.data.display()) else {
        return Ok(());
    };
    let seat = seat_in(latest, secrets).or_else(|| seat_of_record_apart(record, &config.data));
    match seat {
        Some(validator) => Owner { network: *latest.id(), validator }.check(folder)?,
        None => ensure!(
            config.adopt,
            "{data} is validator {owner}'s, and nothing shows {} to be a key of that seat, so \
             nothing was changed. A new operator needs a folder of its own. If this is that \
             validator's new key, confirm that with --adopt",
            config.key.display()
        ),
    }
    Ok(())
}

/// The record of a history that is given up is emptied before its signer would be checked.
fn check_earlier_record(
    (config, record): (&Config, &Path),
    latest: &Committee,
    secrets: &[Secret],
) -> anyhow::Result<()> {
    // Whoever opens the record reports its errors.
    let Ok(Some((_, signer))) = earlier_signer(record, latest) else { return Ok(()) };
    let seats = Vec::from_iter(secrets.iter().filter_map(|it| latest.seat_of(&it.signing_key())));
    // By default a record is named after its key.
    let is_vouched_for = seats.is_empty() && (config.adopt || config.signing_record.is_none());
    ensure!(
        signer == NO_SEAT || seats.contains(&signer) || is_vouched_for,
        "{} is validator {signer}'s, and nothing shows {} to be a key of that seat, so nothing was \
         changed. If its handover is lost, confirm that it is with --adopt",
        record.display(),
        config.key.display()
    );
    Ok(())
}

pub fn seat_in(committee: &Committee, secrets: &[Secret]) -> Option<ValidatorId> {
    secrets.iter().find_map(|secret| committee.seat_of(&secret.signing_key()))
}

/// All that speaks for a key whose handover is lost. A record inside the folder only repeats what the
/// folder says.
fn seat_of_record_apart(record: &Path, data: &Path) -> Option<ValidatorId> {
    let is_apart = !record.canonicalize().ok()?.starts_with(data.canonicalize().ok()?);
    let (_, seat) = SigningFile::signer(record).ok()??;
    (is_apart && seat != NO_SEAT).then_some(seat)
}

/// For a command that acts on a node that has run. Fails unless the key, the folder and the record
/// are one validator's. Returns the folder's latest committee, and that validator.
pub fn recognise(
    config: &Config,
    genesis: &Arc<Committee>,
    secrets: &[Secret],
    record: &Path,
) -> anyhow::Result<(Arc<Committee>, ValidatorId)> {
    let (folder, ownership) = inspect(config, genesis)?;
    ensure!(
        folder.is_a_node_s(),
        "no node has run in {}, so nothing was changed. Give the same --data as the node gets, or \
         start it once if its folder is gone",
        config.data.display()
    );
    let known = Known::read(genesis.clone(), folder.clone());
    let latest = latest_committee((&folder, record), genesis, &known)?;
    check_seat((config, record), (&folder, &ownership), &latest, secrets)?;
    let signer = SigningFile::signer(record)?.map(|(_, validator)| validator);
    let me = ownership.validator.or(seat_in(&latest, secrets)).or(signer);
    let me = me.context("nothing says which validator this is; start it once")?;
    if let Some(other) = signer.filter(|&signer| signer != me) {
        let (key, record) = (config.key.display(), record.display());
        bail!(
            "{key} is validator {me}'s, but {record} is validator {other}'s, so nothing was changed"
        );
    }
    Ok((latest, me))
}
