use crate::{
    config::{Config, Sources},
    genesis,
    keyring::KeyFiles,
    signing_record,
};
use anyhow::{Context, ensure};
use lattice_node::stored_succession;
use lattice_protocol::{Committee, ValidatorId};
use lattice_store::{FolderDisk, SigningFile, SigningStore};
use std::{
    io::{self, Write},
    process::ExitCode,
    sync::Arc,
};

#[derive(clap::Args)]
#[command(after_help = "\
A node that was restored, moved or wiped may have forgotten verdicts, so it waits for nodes that were
not. Start those if you can: then this command is not needed. Use it if they are gone for good, or if
all nodes were moved at once.

It makes a stopped node count as intact. Run it on the nodes with the newest data, with each node's
own flags or --config, until `lattice status` no longer waits. Any verdict that these nodes lack may
then be replaced by another, and both proofs will pass `lattice verify`. Nothing is lost if each copy
was made after its node had stopped for the last time.

Examples:
  lattice trust --key alice.key --accept-loss
  lattice trust --config node.toml --accept-loss")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    /// Confirm that verdicts which this node has forgotten may be replaced
    #[arg(long)]
    accept_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    let genesis = Arc::new(genesis::load(&config.genesis)?);
    ensure!(
        args.accept_loss,
        "this could let a final verdict be replaced; read `lattice trust --help`, and confirm with \
         --accept-loss"
    );
    let (path, record) = signing_record::open_existing(&config, genesis.id())?;
    let (signer, me) = (SigningFile::signer(&path)?, seat(&config, &genesis)?);
    let path = path.display();
    if let Some((_, other)) = signer {
        let key = config.key.display();
        ensure!(other == me, "{path} is validator {other}'s record, but {key} is validator {me}'s");
    }
    ensure!(
        SigningStore::trust(Arc::new(record))?,
        "{path} holds no record; start the node once, so that it makes one"
    );
    writeln!(io::stdout(), "The signing record {path} now counts as intact.")?;
    Ok(ExitCode::SUCCESS)
}

fn seat(config: &Config, genesis: &Arc<Committee>) -> anyhow::Result<ValidatorId> {
    let secrets = KeyFiles::beside(&config.key).secrets()?;
    let known = stored_succession(genesis, Arc::new(FolderDisk::open(&config.data)?))?;
    secrets.iter().find_map(|secret| known.seat_of(&secret.signing_key())).with_context(|| {
        let (key, data) = (config.key.display(), config.data.display());
        format!("{key} is not the key of any validator that the genesis file or {data} names")
    })
}
