use crate::{
    config::{Config, Sources},
    data_folder::{inspect, recognise},
    genesis,
    keyring::KeyFiles,
    signing_record,
    upgrade::ratchet,
};
use anyhow::{anyhow, ensure};
use lattice_node::{Incomplete, trust_record};
use lattice_store::{Owner, SigningFile, label_folder};
use std::{
    io::{self, Write},
    process::ExitCode,
    sync::Arc,
};

const GIVE_UP: &str = "To go on without votes or verdicts that are lost, see `lattice genesis \
                       --help` on --continue";

#[derive(clap::Args)]
#[command(after_help = "\
A node cannot tell whether a copy of its signing record is the latest, so it waits until over a third of
all validators answer that are intact. Start those if you can: then this command is not needed.

It is your word that a stopped node's record has every vote that this validator has cast. That is so if
its files were copied after the node had stopped for the last time, as in a move, or are the very files
that release 0.1.0 or 0.2.0 left. Give it the node's own flags or --config, and start the node. Repeat
on others until `lattice status` no longer waits.

It is not so of a backup after which the node has run. A false word counts as a lying validator, and can
replace a verdict. To go on from backups, use `lattice genesis --continue` (docs/recovery.md).

Examples:
  lattice trust --key alice.key
  lattice trust --config node.toml")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    /// Refused with advice, since runbooks of release 0.4.0 give it to go on from backups.
    #[arg(long, hide = true)]
    accept_loss: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    ensure!(
        !args.accept_loss,
        "`trust` no longer accepts a loss. If this record has all the validator's votes, leave out \
         --accept-loss. A new network needs `lattice init`. {GIVE_UP}"
    );
    let config = Config::resolve(args.settings)?;
    let genesis = Arc::new(genesis::load(&config.genesis)?);
    let (path, record) = signing_record::open_existing(&config, &genesis)?;
    let secrets = KeyFiles::beside(&config.key).secrets()?;
    let (_, me) = recognise(&config, &genesis, &secrets, &path)?;
    ratchet::check_taken_over(&config.data)?;
    let outcome = match SigningFile::signer(&path)? {
        Some((history, _)) if history != *genesis.history() => Err(Incomplete::Blank),
        _ => {
            trust_record(Arc::new(record), inspect(&config, &genesis)?.0, &genesis, (me, &secrets))?
        }
    };
    let path = path.display();
    outcome.map_err(|why| {
        let if_new = match why {
            Incomplete::Blank => "If this history has yet to begin, run `lattice init`. ",
            Incomplete::RolledBack => "",
        };
        anyhow!(
            "the signing record {path} cannot be trusted, since {why}. Its node joins as soon as \
             enough others are intact. {if_new}{GIVE_UP}"
        )
    })?;
    label_folder(&config.data, Some(Owner { network: *genesis.id(), validator: me }))?;
    writeln!(io::stdout(), "The signing record {path} now counts as intact.")?;
    Ok(ExitCode::SUCCESS)
}
