use crate::{
    config::{Config, Sources},
    data_folder::recognise,
    genesis,
    giving_up::GiveUp,
    keyring::KeyFiles,
    lending, signing_record,
    upgrade::ratchet,
};
use anyhow::{bail, ensure};
use lattice_node::{Node, NodeError, anchor_in, check_history, has_begun_in};
use lattice_protocol::{Anchor, Committee, Secret};
use lattice_store::{FolderDisk, FolderView, SigningFile};
use std::{
    io::{self, Write},
    process::ExitCode,
    sync::Arc,
};

#[derive(clap::Args)]
#[command(after_help = "\
Empties the node's signing record, and moves its verdicts and journal to a folder `set-aside-N` inside
its data folder. Give it the node's own flags or --config. What follows depends on the genesis file
with which the node then starts.

With a new one, which has another --name, and after `lattice init`, it is a validator of a new network.
No proof of the old history passes there, and no validator that was left out can disturb it.

With the same one it fetches the history from its peers, which is how a node leaves a fork. If too few
have kept theirs, the network waits. To mend a node, it is enough to delete its data folder.

With a continued one that gives up some of the folder's verdicts, it needs their number in --give-up.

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
    #[command(flatten)]
    give_up: GiveUp,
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
    let folder = Arc::new(FolderView::open(&config.data)?);
    args.give_up.confirm(Node::verdicts_given_up(&genesis, folder.clone())?)?;
    // This release's node refuses such a folder before it takes it, and the previous one would delete it.
    let is_given_up = genesis.genesis().anchors.last().is_some_and(Anchor::is_tagged)
        && matches!(
            check_history(&genesis, folder.clone()),
            Err(NodeError::BeyondAnchor { .. } | NodeError::OffAnchor)
        );
    if !is_given_up {
        ratchet::check_taken_over(&config.data)?;
    }
    if !args.undo_changes {
        check_restart(&genesis, &latest, &secrets)?;
    }
    let history = SigningFile::signer(&path)?.map(|(history, _)| history);
    // Then the folder holds only an earlier history, and the record only what `init` has begun. Emptied,
    // it would be in doubt, and no second `init` could mend that.
    let keeps_record = genesis.anchored_view() > 0
        && history == Some(*genesis.history())
        && check_history(&genesis, folder.clone()).is_ok()
        && anchor_in(&genesis, folder.clone(), [0; 32]).is_ok_and(|it| it.is_some())
        && !has_begun_in(folder, &genesis)?;
    let aside = lending::for_the_node((&config.data, &path), || {
        let folder = FolderDisk::open(&config.data)?;
        let aside = folder.set_history_aside(&config.data)?;
        // The record goes last: without it, an interrupted reset would leave a node that may misvote.
        // It keeps the history that it names, so that `init` can still begin a later one.
        if !keeps_record {
            lattice_node::reset(Arc::new(record), &history.unwrap_or(*genesis.history()), me)?;
        }
        Ok(aside)
    })?;
    let (aside, path, network) = (aside.display(), path.display(), genesis.id());
    let record =
        if keeps_record { "is of the continued history, and was kept" } else { "holds no vote" };
    writeln!(
        io::stdout(),
        "This validator has forgotten the history of network {network}: {path} {record}.\n\
         Its verdicts are now in {aside}. Delete that only once other nodes serve all that you need of them.\n\
         To start afresh, run `lattice init` with a new genesis that has another --name. With this one it waits for its peers' history."
    )?;
    Ok(ExitCode::SUCCESS)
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
