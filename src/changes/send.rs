use super::{network::Access, past, shown::Shown};
use crate::{exit::Unavailable, files, output::Output};
use anyhow::ensure;
use lattice_protocol::{Approval, Signed};
use lattice_wording::tell;
use std::{collections::BTreeSet, path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice send approval.json
  lattice send approvals/*.json

It needs no key, and sending one again is safe. It sends all that it can, and exits 2 if the node
refuses any, and 1 if a motion has been dropped.")]
pub struct Args {
    /// Files from `lattice approve --out`
    #[arg(value_name = "FILE", required = true)]
    approvals: Vec<PathBuf>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let read = |path: &PathBuf| files::read_json::<Signed<Approval>>(path, "an approval");
    let approvals = args.approvals.iter().map(read).collect::<anyhow::Result<Vec<_>>>()?;
    let (failures, (shown, dropped)) = args.access.run(async |network| {
        let ids: BTreeSet<_> = approvals.iter().map(|signed| signed.message.motion).collect();
        let pending = ids.iter().flat_map(|id| network.motion(id));
        let motions: Vec<_> = pending.map(|entry| entry.motion.clone()).collect();
        let gone = Vec::from_iter(ids.iter().copied().filter(|id| network.motion(id).is_err()));
        let failures = network.approve_all(&approvals).await?;
        let (mut shown, dropped) = network.sort_out(gone).await?;
        shown.extend(motions.iter().map(|motion| network.show(motion)));
        Ok((failures, (shown, dropped)))
    })?;
    shown.iter().try_for_each(|motion| args.output.print(motion))?;
    let (mut refused, mut has_node_failed) = (0, false);
    for (path, failure) in args.approvals.iter().zip(failures) {
        if let Some(cause) = failure {
            tell!("{}: {cause}", files::name(path));
            refused += 1;
            has_node_failed |= cause.is_node_failure();
        }
    }
    ensure!(!has_node_failed, Unavailable("the node has failed; ask another".into()));
    ensure!(refused == 0, "{refused} of {} approvals did not count", approvals.len());
    past::ensure_none(&dropped)?;
    Ok(Shown::exit_code(&shown))
}
