use crate::{
    config::{Config, Sources},
    data_folder, lending, node, signing_record,
};
use anyhow::{anyhow, ensure};
use lattice_node::{Begun, NodeError, check_history, has_begun_in, init_record};
use lattice_store::{Archive, FolderDisk, Known, NO_SEAT, Owner, label_folder};
use std::{
    io::{self, Write},
    process::ExitCode,
    sync::Arc,
};

#[derive(clap::Args)]
#[command(after_help = "\
Run this once for each validator before a new network's first start, and once more after each
`lattice genesis --continue`. Give it the node's own flags or --config, and run it as the node's user. The
log begins as soon as two-thirds of the validators are up with such records.

It is your word that this validator has never voted under this genesis file. So never run it for a node
that has lost its files, and never from a script that runs at every start. Such a node, and a new
operator's, only needs starting: it learns from its peers how far the network is.

Examples:
  lattice init --key alice.key
  lattice init --config node.toml")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    let (secrets, genesis) = node::load_keys_and_genesis(&config)?;
    let path = signing_record::place(&config, genesis.id())?;
    let (folder, ownership) = data_folder::inspect(&config, &genesis)?;
    let known = Known::read(genesis.clone(), folder.clone());
    let latest = data_folder::latest_committee((&folder, &path), &genesis, &known)?;
    data_folder::check_seat((&config, &path), (&folder, &ownership), &latest, &secrets)?;
    let seat = data_folder::seat_in(&known.committee, &secrets);
    // A continued history may need a validator that has lost the handovers which give it its seat.
    if seat.is_none() && genesis.anchored_view() == 0 {
        writeln!(
            io::stdout(),
            "Nothing to do: {} has no seat in {}, so it takes no part in beginning the log. If \
             validators give it one, start it with `lattice node --join`.",
            config.key.display(),
            config.genesis.display()
        )?;
        return Ok(ExitCode::SUCCESS);
    }
    let owner = seat.map(|validator| Owner { network: *genesis.id(), validator });
    // Only now can a reset still come first: after one, a record that has begun is in doubt.
    check_history(&genesis, folder.clone()).map_err(|error| match error {
        NodeError::OffAnchor => anyhow!(
            "the data folder holds a history that had forked from the one that the genesis file \
             continues. To set it aside, run `lattice reset` with `--forget-history`, and then \
             this command again"
        ),
        other => other.into(),
    })?;
    ensure!(!has_begun_in(folder.clone(), &genesis)?, refusal(Begun::Stored));
    // Its journal has lost these, and the node would take the new history's for a fork.
    let anchor = genesis.genesis().anchors.last();
    let passed = anchor.filter(|it| Archive::verdicts_after(folder, it.last_header()) > 0);
    ensure!(
        passed.is_none_or(|it| ownership.validator.is_some_and(|own| it.is_made_from(own))),
        "the data folder holds verdicts that the genesis file gives up. To set them aside, run \
         `lattice reset` with `--forget-history`, and then this command again"
    );

    lending::for_the_node((&config.data, &path), || {
        let held = Arc::new(FolderDisk::open(&config.data)?);
        let record = Arc::new(signing_record::open_for_command(&config, &path)?);
        signing_record::leave_earlier_history(&record, &genesis)?;
        init_record(record, &genesis, seat.unwrap_or(NO_SEAT))?.map_err(refusal)?;
        // Only now is it known that they are not the new history's. A reset would take its only ledger.
        passed.map_or(Ok(()), |it| Archive::cut_back(held.clone(), it.last_header()))?;
        Ok(owner.map_or(Ok(()), |_| label_folder(&config.data, owner))?)
    })?;
    let (who, flags) = match seat {
        Some(validator) => (format!("Validator {validator}"), "the same flags"),
        None => ("This key, if peers know it to have a seat,".into(), "the same flags and --join"),
    };
    writeln!(
        io::stdout(),
        "{who} is ready to begin the log, with the data folder {} and the signing record {}.\n\
         Start `lattice node` with {flags}. Never run `init` again under this genesis file.",
        config.data.display(),
        path.display()
    )?;
    Ok(ExitCode::SUCCESS)
}

fn refusal(begun: Begun) -> anyhow::Error {
    anyhow!(
        "this validator cannot begin this history, since {begun}. Its node needs no `init`: just \
         start it. To begin afresh, make a genesis with another --name"
    )
}
