use crate::{
    config::{Config, Sources},
    data_folder, files, genesis,
    keyring::KeyFiles,
    signing_record,
};
use anyhow::{Context, bail, ensure};
use lattice_protocol::{Committee, Secret, ValidatorId};
use lattice_store::{DataFile, Disk, FolderDisk, Known, SigningFile, label_folder};
use std::{
    fs,
    io::{self, Write},
    path::Path,
    process::ExitCode,
    sync::Arc,
};

#[derive(clap::Args)]
#[command(after_help = "\
Deletes the node's verdicts and journal, and empties its signing record. Give it the node's own flags or
--config. What follows depends on the genesis file with which the node then starts.

With a new one, which has another --name, and after `lattice init`, it is a validator of a new network.
No proof of the old history passes there, and no validator that was left out can disturb it.

With the same one it fetches the history from its peers, which is how a node leaves a fork. If too few
have kept theirs, the network waits. To mend a node, it is enough to delete its data folder.

Examples:
  lattice reset --key alice.key --forget-history
  lattice reset --config node.toml --forget-history")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    /// Confirm that this validator is to forget every verdict and vote
    #[arg(long)]
    forget_history: bool,
    /// Reset although keys have changed, so that this genesis file is no use without the history
    #[arg(long)]
    undo_changes: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    let secrets = KeyFiles::beside(&config.key).secrets()?;
    let genesis = Arc::new(genesis::load(&config.genesis)?);
    ensure!(
        args.forget_history,
        "this would delete every verdict in {} and the record of this validator's votes; read \
         `lattice reset --help`, and confirm with --forget-history",
        config.data.display()
    );
    // The record and the folder are held, so that a running node is refused and none can start.
    let (path, record) = signing_record::open_existing(&config, &genesis)?;
    let (latest, me) = recognise(&config, &genesis, &secrets, &path)?;
    if !args.undo_changes {
        check_restart(&genesis, &latest, &secrets)?;
    }
    let _folder = FolderDisk::open(&config.data)?;
    for file in DataFile::ALL.map(|file| config.data.join(file.name())) {
        let deleted = fs::remove_file(&file).and_then(|()| files::sync_folder(&file));
        deleted.with_context(|| format!("cannot delete {}", file.display()))?;
    }
    label_folder(&config.data, None)?;
    // The record goes last: without it, an interrupted reset would leave a node that may misvote.
    // It keeps the history that it names, so that `init` can still begin a later one.
    let history = SigningFile::signer(&path)?.map_or(*genesis.history(), |(history, _)| history);
    lattice_node::reset(Arc::new(record), &history, me)?;
    let (data, path, network) = (config.data.display(), path.display(), genesis.id());
    writeln!(
        io::stdout(),
        "This validator has forgotten the history of network {network}: {data} is empty, and {path} holds no vote.\n\
         To start afresh, run `lattice init` with a new genesis that has another --name. With this one it waits for its peers' history."
    )?;
    Ok(ExitCode::SUCCESS)
}

/// Fails unless the key, the folder and the record are one validator's. Returns the folder's latest
/// committee, and that validator.
pub fn recognise(
    config: &Config,
    genesis: &Arc<Committee>,
    secrets: &[Secret],
    record: &Path,
) -> anyhow::Result<(Arc<Committee>, ValidatorId)> {
    let (folder, ownership) = data_folder::inspect(config, genesis)?;
    ensure!(
        folder.is_a_node_s(),
        "no node has run in {}, so nothing was changed. Give the same --data as the node gets, or \
         start it once if its folder is gone",
        config.data.display()
    );
    let labelled = folder.label().map(|label| label.validator);
    let latest = Known::read(genesis.clone(), folder).committee;
    let owners: [(&Path, Option<ValidatorId>); 4] = [
        (&config.key, secrets.iter().find_map(|secret| latest.seat_of(&secret.signing_key()))),
        (&config.data, ownership.validator),
        (&config.data, labelled),
        (record, SigningFile::signer(record)?.map(|(_, validator)| validator)),
    ];
    let owners =
        Vec::from_iter(owners.iter().filter_map(|(path, of)| Some((path.display(), (*of)?))));
    for [(one, its), (other, theirs)] in owners.array_windows() {
        ensure!(
            its == theirs,
            "{one} is validator {its}'s, but {other} is validator {theirs}'s, so nothing was changed"
        );
    }
    let (_, me) = owners.first().context("nothing says which validator this is; start it once")?;
    Ok((latest, *me))
}

/// Only the genesis file's keys can sign once the history is gone, and a rotation's old key is usually deleted.
fn check_restart(
    genesis: &Committee,
    latest: &Committee,
    secrets: &[Secret],
) -> anyhow::Result<()> {
    const WAYS_ON: &str = "Nothing was changed. If peers keep the history, or you have a new genesis \
                           of today's keys, confirm with --undo-changes";
    let Some(me) = secrets.iter().find_map(|secret| genesis.validator_of(secret)) else {
        bail!(
            "without the history this validator has no seat, since none of its keys is in the \
             genesis. {WAYS_ON}"
        );
    };
    let seats = (0..).zip(genesis.genesis().validators.iter().zip(&latest.genesis().validators));
    let kept = seats.filter(|(seat, (then, now))| *seat == me || then.identity == now.identity);
    let (kept, quorum) = (kept.count(), genesis.rules().quorum());
    ensure!(
        kept >= quorum,
        "without the history the network needs {quorum} of the genesis file's keys, and all but {kept} \
         have been replaced. If the old ones are gone, it never starts again. {WAYS_ON}"
    );
    Ok(())
}
