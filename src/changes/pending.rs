use super::{
    motion_file,
    network::{Access, Network},
    shown::{Fate, Shown},
};
use crate::output::Output;
use lattice_protocol::{Digest, Motion};
use lattice_testnet::tell;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice pending                         List the motions that are not in force yet
  lattice pending ID --out motion.json    Save one for operators who approve offline
  lattice pending --wait                  Return once all that is approved is in force

With --wait it exits 1 if such a motion is dropped, and 3 on a timeout.")]
pub struct Args {
    /// Only the motion with this id
    #[arg(value_name = "ID")]
    motion: Option<Digest>,
    /// Save it as a new file, for `lattice approve`
    #[arg(long, value_name = "FILE", requires = "motion")]
    out: Option<PathBuf>,
    /// First wait until the motions that have their approvals are in force
    #[arg(long, conflicts_with = "motion")]
    wait: bool,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let shown: Vec<_> = args.access.run(async |network| {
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

/// Returns those that have been dropped.
async fn await_approved(network: &mut Network) -> anyhow::Result<Vec<Motion>> {
    let approved = network.pending.motions.iter().filter(|entry| entry.is_approved());
    let mut awaited: Vec<_> = approved.map(|entry| entry.motion.clone()).collect();
    let is_pending = |network: &Network, motion| matches!(network.fate(motion), Fate::Pending(_));
    network.refresh_until(|network| !awaited.iter().any(|it| is_pending(network, it))).await?;
    awaited.retain(|motion| network.fate(motion) == Fate::Dropped);
    Ok(awaited)
}
