use crate::{
    config::{Config, Sources},
    genesis, signing_record,
};
use anyhow::{Context, ensure};
use lattice_store::{DataFile, FolderDisk};
use std::{
    fs,
    io::{self, Write},
    process::ExitCode,
};

#[derive(clap::Args)]
#[command(after_help = "\
Deletes the node's verdicts, its journal and its signing record. Give it the node's own flags or
--config. Once a quorum of validators have done so, the network starts again from its genesis, and
every verdict so far is void, though its proof still passes `lattice verify`. A new genesis with
another --name starts afresh without that flaw, and needs no reset.

To mend one node, do not reset it: delete only its data folder, and it catches up from its peers.

Examples:
  lattice reset --key alice.key --forget-history
  lattice reset --config node.toml --forget-history")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    /// Confirm that this validator is to forget every verdict and vote
    #[arg(long)]
    forget_history: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    crate::key_files::read_secret(&config.key)?;
    let network = *genesis::load(&config.genesis)?.id();
    ensure!(
        args.forget_history,
        "this would delete every verdict in {} and the record of this validator's votes; read \
         `lattice reset --help`, and confirm with --forget-history",
        config.data.display()
    );
    // Both are held, so that a running node is refused and none can start meanwhile.
    let (path, record) = signing_record::open_existing(&config, &network)?;
    let _folder = FolderDisk::open(&config.data)?;
    for file in DataFile::ALL.map(|file| config.data.join(file.name())) {
        fs::remove_file(&file).with_context(|| format!("cannot delete {}", file.display()))?;
    }
    // The record goes last: without it, an interrupted reset would leave a node that may misvote.
    let (data, path) = (config.data.display(), path.display());
    record.delete().with_context(|| format!("cannot delete {path}"))?;
    writeln!(
        io::stdout(),
        "This validator has forgotten the history of network {network}: {data} is empty, and {path} is gone."
    )?;
    Ok(ExitCode::SUCCESS)
}
