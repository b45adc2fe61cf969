use super::{
    motion_file,
    network::{Access, Network},
    past,
    shown::{Fate, Shown},
};
use crate::output::Output;
use lattice_protocol::{Digest, Motion};
use lattice_wording::tell;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice pending                         List the motions that are not in force yet
  lattice pending ID --out motion.json    Save one for operators who approve offline
  lattice pending --wait                  Return once all that is approved is in force

It exits 1 if a motion that it is given or waits for is dropped, and 3 on a timeout. Without an id it
cannot know of one that was dropped before it began.")]
pub struct Args {
    /// Only the motion with this id
    #[arg(value_name = "ID")]
    motion: Option<Digest>,
    /// Save it as a new file, for `lattice approve`
    #[arg(long, value_name = "FILE", requires = "motion")]
    out: Option<PathBuf>,
    /// First wait until the motions that have their approvals are in force, or the one with the id is
    #[arg(long, conflicts_with = "out")]
    wait: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let shown: Vec<_> = args.access.run(async |network| {
        if let Some(id) = args.motion.filter(|_| args.out.is_none()) {
            return follow_one(network, id, args.wait).await;
        }
        let dropped = if args.wait { await_approved(network).await? } else { Vec::new() };
        let listed = match &args.motion {
            Some(id) => std::slice::from_ref(network.motion(id)?),
            None => &network.pending.motions,
        };
        if let Some(out) = &args.out {
            motion_file::write(out, &listed[0].motion, network)?;
        }
        for seat in &network.pending.novices {
            tell!("Validator {seat} is new, and has yet to say that it holds the whole history.");
        }
        for entry in listed.iter().filter(|entry| args.wait && !entry.is_approved()) {
            tell!("Did not wait for motion {}, since it needs more approvals.", entry.motion.id());
        }
        let all = dropped.iter().chain(listed.iter().map(|entry| &entry.motion));
        Ok(all.map(|motion| network.show(motion)).collect())
    })?;
    if shown.is_empty() {
        tell!("Nothing is pending.");
    }
    shown.iter().try_for_each(|motion| args.output.print(motion))?;
    Ok(Shown::exit_code(&shown))
}

async fn follow_one(network: &mut Network, id: Digest, waits: bool) -> anyhow::Result<Vec<Shown>> {
    let Ok(motion) = network.motion(&id).map(|entry| entry.motion.clone()) else {
        let (in_force, dropped) = network.sort_out(vec![id]).await?;
        past::ensure_none(&dropped)?;
        return Ok(in_force);
    };
    network.watch_until(|it| !waits || !matches!(it.fate(&motion), Fate::Pending(_))).await?;
    Ok(vec![network.show(&motion)])
}

/// Returns those that have been dropped.
async fn await_approved(network: &mut Network) -> anyhow::Result<Vec<Motion>> {
    let approved = network.pending.motions.iter().filter(|entry| entry.is_approved());
    let mut awaited: Vec<_> = approved.map(|entry| entry.motion.clone()).collect();
    let is_pending = |network: &Network, motion| matches!(network.fate(motion), Fate::Pending(_));
    network.watch_until(|network| !awaited.iter().any(|it| is_pending(network, it))).await?;
    awaited.retain(|motion| network.fate(motion) == Fate::Dropped);
    Ok(awaited)
}
