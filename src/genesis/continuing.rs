//! `lattice genesis --continue`: the genesis file with which a network goes on from a data folder.

mod survey;

use super::load;
use crate::{files, output::Output, remote::NodeUrl};
use anyhow::{Context, ensure};
use lattice_node::{Node, anchor_in};
use lattice_protocol::{Anchor, Committee, Digest, Genesis, ValidatorId, era_of};
use lattice_store::{Archive, FolderView, Known, NO_SEAT};
use serde::Serialize;
use std::{
    fmt,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
};
use survey::{Reach, Survey};
use url::Url;

#[derive(clap::Args)]
#[command(next_help_heading = "Giving up history")]
#[group(id = "continuing", multiple = true, requires = "old")]
#[group(conflicts_with = "founding")]
pub struct Args {
    /// Continue the network of this genesis file from the newest height in --data, and give up
    /// any later one for good
    #[arg(long = "continue", value_name = "GENESIS", requires = "data")]
    pub old: Option<PathBuf>,
    /// The data folder to go on from. It is only read
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The HTTP addresses of all nodes that are still up, the folder's own too. They are watched for
    /// up to 70 s, to check that the network has stopped and that none holds more
    #[arg(long, value_name = "URL", num_args = 1.., value_parser = NodeUrl)]
    ask: Vec<Url>,
    /// Go on without asking, or although verdicts may be lost. It still refuses if one that is asked
    /// goes on, or is a validator with more, unless the log has forked
    #[arg(long)]
    accept_loss: bool,
    /// The log has forked, though neither the folder nor those nodes say so. The new file then
    /// refuses earlier proofs, of either side
    #[arg(long)]
    forked: bool,
}

#[derive(Serialize)]
struct Continued<'a> {
    file: &'a Path,
    network: Digest,
    history: Digest,
    quorum: usize,
    kept: Reach,
    /// Those of them that the folder lacks, unless a validator that was asked has all.
    missing_verdicts: u64,
    forked: bool,
    nodes: Survey,
    /// What `--accept-loss` has overridden.
    doubts: Vec<String>,
}

pub fn run(args: &Args, out: &Path, output: Output) -> anyhow::Result<ExitCode> {
    let (old, data) = args.old.as_ref().zip(args.data.as_ref()).expect("the parser requires both");
    ensure!(
        args.accept_loss || !args.ask.is_empty(),
        "this gives up every verdict that {} lacks. Name the nodes that are up with --ask, or \
         confirm with --accept-loss",
        data.display()
    );
    let genesis = load(old)?;
    let (folder, name) = (Arc::new(FolderView::open(data)?), data.display());
    ensure!(folder.is_a_node_s(), "no node has run in {name}");
    let seat = folder.ownership(&genesis)?.validator;
    ensure!(
        seat != Some(NO_SEAT),
        "{name} is a follower's folder, which has no ledger to go on from"
    );
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let nodes = runtime.block_on(Survey::watch(&args.ask, &genesis))?;
    let anchor = newest_in(&folder, data, &genesis, seat.unwrap_or(NO_SEAT))?;
    let (final_height, last) = (anchor.header.height, anchor.last_header());
    let kept = Reach { height: last.height, verdicts: last.verdict_count };
    // The folder's own node knows of its damage only once it has read there.
    let has_other_folder = |supplier| Some(supplier) != seat || !folder.is_in_use();
    let missing_verdicts = match nodes.suppliers(final_height).any(has_other_folder) {
        true => 0,
        false => Node::verdicts_lacking(&genesis, folder.clone())?,
    };
    let era = Known::read(genesis.clone().into(), folder.clone()).committee.era();
    let mut doubts = Vec::from_iter(
        nodes.doubts(final_height, era).chain(nodes.doubt_of_folder(seat, era_of(anchor.view))),
    );
    doubts.extend((era < era_of(anchor.view)).then(|| {
        format!("its handovers lead only to era {era}, and its node must first get the rest back")
    }));
    doubts.extend(Node::batch_lacking(&genesis, folder.clone(), &anchor)?.map(|view| {
        format!(
            "it knows of a batch in view {view} that it lacks, and that may have been served. A \
             follower or an elected newcomer may hold it"
        )
    }));
    let later_verdicts = Archive::verdicts_after(folder.clone(), last);
    doubts.extend((later_verdicts > 0).then(|| {
        format!("it has served {later_verdicts} later verdicts, which its journal has lost")
    }));
    doubts.extend((missing_verdicts > 0).then(|| {
        format!(
            "it lacks {missing_verdicts} verdicts, and no validator that was asked has them all"
        )
    }));
    let forked = args.forked || anchor.forked || nodes.knows_of_a_fork();
    // The other side of a fork is given up on purpose.
    let is_needless = nodes.shows_a_better_way(final_height) && !forked;
    ensure!(
        doubts.is_empty() || (args.accept_loss && !is_needless),
        "{name} is final up to height {final_height}, and others may hold more:\n  {}\nNothing was written. A network \
         that goes on needs no new file. Otherwise mend this or use a better folder, or {}confirm with \
         --accept-loss",
        doubts.join("\n  "),
        if is_needless { "leave the nodes that are to be given up out of --ask, and " } else { "" }
    );
    let anchor = if forked { Node::anchor_after_fork(folder.clone(), anchor) } else { anchor };
    let anchors = genesis.genesis().anchors.iter().cloned().chain([anchor]).collect();
    let continued = Committee::new(Genesis { anchors, ..genesis.genesis().clone() })?;
    files::create_json(out, 0o644, continued.genesis())?;
    let (network, history) = (*continued.id(), *continued.history());
    let quorum = Known::read(continued.into(), folder).committee.seats().quorum();
    output.print(&Continued {
        file: out,
        network,
        history,
        quorum,
        kept,
        missing_verdicts,
        forked,
        nodes,
        doubts,
    })?;
    Ok(ExitCode::SUCCESS)
}

fn newest_in(
    folder: &Arc<FolderView>,
    data: &Path,
    genesis: &Committee,
    seat: ValidatorId,
) -> anyhow::Result<Anchor> {
    let name = data.display();
    let anchor = anchor_in(genesis, folder.clone(), Anchor::salt_from(rand::random(), seat));
    anchor.with_context(|| format!("cannot go on from {name}"))?.with_context(|| {
        format!(
            "{name} holds no final height. If no folder does, and no `set-aside-N` inside one, there \
             is nothing to continue: make a genesis with another --name"
        )
    })
}

impl fmt::Display for Continued<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Wrote {}", self.file.display())?;
        writeln!(f, "network  {}", self.network)?;
        writeln!(f, "history  {}", self.history)?;
        writeln!(f, "keeps    {}; any later verdict is given up", self.kept)?;
        if let missing @ 1.. = self.missing_verdicts {
            writeln!(
                f,
                "lacks    {missing} of them, which no one can serve until a folder has them"
            )?;
        }
        if self.forked {
            writeln!(f, "forked   so earlier proofs are refused; clients must fetch theirs again")?;
        }
        self.nodes.0.iter().try_for_each(|holding| writeln!(f, "asked    {holding}"))?;
        if self.nodes.0.is_empty() {
            writeln!(f, "asked    no node whether it holds more; --ask does that")?;
        }
        self.doubts.iter().try_for_each(|doubt| writeln!(f, "despite  {doubt}"))?;
        write!(
            f,
            "Stop this folder's node now, and run `lattice init` with the new file. Only once that has \
             passed, give this very file to every operator and client: each run makes another history. \
             The log goes on once {} validators have run `lattice init` with it and started.",
            self.quorum
        )
    }
}
