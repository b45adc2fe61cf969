use crate::{
    config::{Config, Sources},
    genesis,
    keyring::KeyFiles,
    reset::recognise,
    signing_record,
};
use anyhow::ensure;
use lattice_store::{Owner, SigningFile, label_folder};
use std::{
    io::{self, Write},
    process::ExitCode,
    sync::Arc,
};

#[derive(clap::Args)]
#[command(after_help = "\
A node that is new, or was restored, moved or wiped, may have forgotten verdicts. So it waits until over
a third of all validators answer that are intact: they have kept running, or are among two-thirds that
have their own signing records. Start those if you can: then this command is not needed. Use it if too
few are left, or to begin a new network's log while some validators stay down.

It makes a stopped node count as intact. First start every node that you can, so that they compare
their histories. Then take one at a time, those with the newest data first: stop it, run this with its
own flags or --config, and start it, until `lattice status` no longer waits.

Any verdict that all the running nodes lack may then be replaced by another, and both proofs will pass
`lattice verify`. Nothing is lost if there has been no verdict yet, or if each copy was made after its
node had stopped for the last time. A validator that comes back later with what was lost has forked,
and must be reset. If no node has any history left, start afresh with a new genesis instead.

It does not end a wait for history that no node holds. Some node's signing record proves that there was
more, and the others have learnt that. Stop all nodes, reset each one whose data folder is lost or older
than its record, and restore the others from their backups again, unless they have made verdicts since.
Then start all, and use this command.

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
    let secrets = KeyFiles::beside(&config.key).secrets()?;
    let (_, me) = recognise(&config, &genesis, &secrets, &path)?;
    let (has_record, path) = (SigningFile::signer(&path)?.is_some(), path.display());
    ensure!(has_record, "{path} holds no record; start the node once, so that it makes one");
    lattice_node::trust(Arc::new(record), genesis.id(), me)?;
    label_folder(&config.data, Some(Owner { network: *genesis.id(), validator: me }))?;
    writeln!(io::stdout(), "The signing record {path} now counts as intact.")?;
    Ok(ExitCode::SUCCESS)
}
