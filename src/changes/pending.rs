use super::{
    motion_file,
    network::{Access, Network},
};
use crate::output::Output;
use lattice_protocol::Digest;
use lattice_testnet::tell;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice pending                         List the motions that are not in force yet
  lattice pending ID --out motion.json    Save one for operators who approve offline
  lattice pending --wait                  Return once all that has passed is in force")]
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
        if args.wait {
            let passed = network.pending.motions.iter().filter(|entry| entry.is_approved());
            let awaited: Vec<_> = passed.map(|entry| entry.id).collect();
            let is_done = |network: &Network| awaited.iter().all(|id| network.motion(id).is_err());
            network.refresh_until(is_done).await?;
        }
        let Some(id) = &args.motion else {
            return Ok(network
                .pending
                .motions
                .iter()
                .map(|entry| network.show(&entry.motion))
                .collect());
        };
        let motion = &network.motion(id)?.motion;
        args.out.iter().try_for_each(|out| motion_file::write(out, motion, &network.succession))?;
        Ok(vec![network.show(motion)])
    })?;
    if shown.is_empty() {
        tell!("Nothing is pending.");
    }
    shown.iter().try_for_each(|motion| args.output.print(motion))?;
    Ok(ExitCode::SUCCESS)
}
