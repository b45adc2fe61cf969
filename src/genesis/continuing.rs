//! `lattice genesis --continue`: the genesis file with which a network goes on from a data folder.

use super::load;
use crate::{files, output::Output, remote::parse_url};
use anyhow::{Context, ensure};
use lattice_api::{client::Client, wire::Status};
use lattice_node::{Node, anchor_in};
use lattice_protocol::{Anchor, Committee, Digest, Genesis};
use lattice_store::{FolderView, Known, NO_SEAT};
use serde::Serialize;
use std::{
    fmt,
    path::{Path, PathBuf},
    process::ExitCode,
    sync::Arc,
    time::Duration,
};
use url::Url;

const NODE_AWAITED_FOR: Duration = Duration::from_secs(5);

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
    /// The HTTP addresses of all nodes that are still up, to check that none holds more
    #[arg(long, value_name = "URL", num_args = 1.., value_parser = parse_url)]
    ask: Vec<Url>,
    /// Go on without asking, or although one of them holds more or does not answer
    #[arg(long)]
    accept_loss: bool,
    /// The log has forked, though neither the folder nor those nodes say so. The new file then
    /// refuses earlier proofs, of either side
    #[arg(long)]
    forked: bool,
}

/// What a node has made final.
#[derive(Serialize)]
struct Holding {
    node: String,
    /// Left out if it did not answer.
    #[serde(flatten)]
    reach: Option<Reach>,
    #[serde(skip)]
    status: Option<Status>,
}

#[derive(Clone, Copy, Serialize)]
struct Reach {
    height: u64,
    verdicts: u64,
}

#[derive(Serialize)]
struct Continued<'a> {
    file: &'a Path,
    network: Digest,
    history: Digest,
    quorum: usize,
    kept: Reach,
    /// Those of them that the folder lacks, unless a node that was asked has all.
    missing_verdicts: u64,
    forked: bool,
    nodes: Vec<Holding>,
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
    ensure!(
        folder.ownership(&genesis)?.validator != Some(NO_SEAT),
        "{name} is a follower's folder, which has no ledger to go on from"
    );
    let nodes = holdings(&args.ask, &genesis)?;
    let statuses = Vec::from_iter(nodes.iter().filter_map(|it| it.status.as_ref()));
    let anchor = newest_in(&folder, data, &genesis)?;
    let (final_height, last) = (anchor.header.height, anchor.last_header());
    let kept = Reach { height: last.height, verdicts: last.verdict_count };
    let is_whole = |it: &&Status| it.height >= final_height && it.holds_all_verdicts();
    let missing_verdicts = match statuses.iter().any(is_whole) {
        true => 0,
        false => Node::verdicts_lacking(&genesis, folder.clone())?,
    };
    let ahead = nodes.iter().filter(|it| it.reach.is_none_or(|it| it.height > final_height));
    let mut doubts = Vec::from_iter(ahead.map(Holding::to_string));
    doubts.extend(Node::batch_lacking(&genesis, folder.clone(), &anchor)?.map(|view| {
        format!("it knows of a batch in view {view} that it lacks, and that may have been served")
    }));
    doubts.extend((missing_verdicts > 0).then(|| {
        format!("it lacks {missing_verdicts} verdicts, and no node that was asked has them all")
    }));
    ensure!(
        args.accept_loss || doubts.is_empty(),
        "{name} is final up to height {final_height}, and others may hold more:\n  {}\nNothing was written. Use a better \
         folder, or confirm with --accept-loss",
        doubts.join("\n  ")
    );
    let forked = args.forked || anchor.forked || statuses.iter().any(|it| it.fork.is_some());
    let anchor = Anchor { forked, ..anchor };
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
    })?;
    Ok(ExitCode::SUCCESS)
}

fn newest_in(folder: &Arc<FolderView>, data: &Path, genesis: &Committee) -> anyhow::Result<Anchor> {
    let name = data.display();
    let anchor = anchor_in(genesis, folder.clone(), rand::random());
    anchor.with_context(|| format!("cannot go on from {name}"))?.with_context(|| {
        format!(
            "{name} holds no final height. If no folder does, there is nothing to continue: make a \
             genesis with another --name"
        )
    })
}

fn holdings(nodes: &[Url], genesis: &Committee) -> anyhow::Result<Vec<Holding>> {
    let ask = async |node: &Url| {
        let client = Client::new(node.as_str());
        let status = tokio::time::timeout(NODE_AWAITED_FOR, client.status()).await;
        let status = status.ok().and_then(Result::ok);
        if let Some(Status { network, .. }) = status {
            ensure!(network == *genesis.id(), "{node} is a node of another network, {network}");
        }
        let reach =
            status.as_ref().map(|it| Reach { height: it.height, verdicts: it.verdict_count });
        Ok(Holding { node: client.url().to_owned(), reach, status })
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(futures::future::try_join_all(nodes.iter().map(ask)))
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "height {}, with {} verdicts", self.height, self.verdicts)
    }
}

impl fmt::Display for Holding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_whole = self.status.as_ref().is_some_and(Status::holds_all_verdicts);
        match self.reach {
            Some(reach) if !is_whole => write!(f, "{} has {reach}, but lacks some", self.node),
            Some(reach) => write!(f, "{} has {reach}", self.node),
            None => write!(f, "{} does not answer", self.node),
        }
    }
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
        self.nodes.iter().try_for_each(|holding| writeln!(f, "asked    {holding}"))?;
        if self.nodes.is_empty() {
            writeln!(f, "asked    no node whether it holds more; --ask does that")?;
        }
        write!(
            f,
            "Give this very file to every operator and client: each run makes another history. The \
             log goes on once {} validators have run `lattice init` with it and started.",
            self.quorum
        )
    }
}
