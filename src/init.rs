use crate::{
    config::{Config, Sources},
    data_folder,
    giving_up::GiveUp,
    lending, node, signing_record,
};
use anyhow::{anyhow, bail, ensure};
use lattice_node::{Begun, GivenUp, Node, NodeError, check_history, has_begun_in, init_record};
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

If a continued file gives up verdicts that this node holds, it refuses until --give-up names their number.
It then moves a history that is past the anchor to a folder `set-aside-N` inside the data folder.

Examples:
  lattice init --key alice.key
  lattice init --config node.toml")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    #[command(flatten)]
    give_up: GiveUp,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    let (secrets, genesis) = node::load_keys_and_genesis(&config, None)?;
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
    let anchor = genesis.genesis().anchors.last();
    let is_source = anchor.zip(ownership.validator).is_some_and(|(it, own)| it.is_made_from(own));
    let mut lost = Node::verdicts_given_up(&genesis, folder.clone())?;
    // `genesis --continue` has had its operator's word for that.
    lost.may_be_more &= !is_source;
    // Only now can a reset still come first: after one, a record that has begun is in doubt.
    let is_past_the_anchor = match check_history(&genesis, folder.clone()) {
        Err(NodeError::OffAnchor) => bail!(
            "the data folder holds a history that had forked from the one that the genesis file \
             continues. To set it aside, run `lattice reset` with `--forget-history`, and then \
             this command again"
        ),
        Err(NodeError::BeyondAnchor { .. }) if lost != GivenUp::default() => true,
        checked => checked.map(|()| false)?,
    };
    ensure!(is_past_the_anchor || !has_begun_in(folder.clone(), &genesis)?, refusal(Begun::Stored));
    args.give_up.confirm(lost.max(Node::verdicts_given_up_aside(&genesis, &*folder)))?;
    // Its journal has lost these, and the node would take the new history's for a fork.
    let passed = anchor.filter(|it| Archive::verdicts_after(folder, it.last_header()) > 0);

    lending::for_the_node((&config.data, &path), || {
        let held = Arc::new(FolderDisk::open(&config.data)?);
        let record = Arc::new(signing_record::open_for_command(&config, &path)?);
        // A record that has begun beside such a folder could not start its node.
        if is_past_the_anchor {
            held.set_history_aside(&config.data)?;
        }
        signing_record::leave_earlier_history(&record, &genesis)?;
        init_record(record, &genesis, seat.unwrap_or(NO_SEAT))?.map_err(refusal)?;
        // Only now is it known that they are not the new history's.
        match passed.filter(|_| !is_past_the_anchor) {
            // This folder has the only ledger at the anchor.
            Some(anchor) if is_source => Archive::cut_back(held.clone(), anchor.last_header())?,
            Some(_) => _ = held.set_history_aside(&config.data)?,
            None => {}
        }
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
