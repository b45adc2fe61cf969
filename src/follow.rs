use crate::{
    config::DEFAULT_API,
    exit::{UNAVAILABLE, Unavailable},
    genesis,
    remote::NodeUrl,
};
use anyhow::ensure;
use lattice_api::client::without_login;
use lattice_process::{Level, LogFormat, Process};
use lattice_protocol::Committee;
use lattice_store::{FolderDisk, FolderView, NO_SEAT, Owner, label_folder};
use std::{net::SocketAddr, path::PathBuf, process::ExitCode, sync::Arc};
use url::Url;

/// Each is asked for every height, and its answer checked.
const MOST_UPSTREAMS: usize = 32;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice follow --upstream 10.0.0.1:7700 10.0.0.2:7700
  lattice follow --upstream follower.example:7700 --data /var/lib/lattice --api 0.0.0.0:7700

Exits 0 after SIGTERM or SIGINT, 2 if the genesis or a setting is wrong, and 3 if it cannot use its
socket or data folder, or fails later. It ignores SIGHUP.")]
pub struct Args {
    /// The HTTP address of a validator or another follower. Give several, of different operators
    #[arg(long = "upstream", value_name = "URL", required = true, num_args = 1.., value_parser = NodeUrl)]
    upstreams: Vec<Url>,
    /// The network's genesis file
    #[arg(long, value_name = "FILE", default_value = genesis::DEFAULT_FILE)]
    genesis: PathBuf,
    /// The data folder, made if need be
    #[arg(long, value_name = "DIR", default_value = "follower-data")]
    data: PathBuf,
    /// The HTTP socket for clients
    #[arg(long, value_name = "IP:PORT", default_value = DEFAULT_API)]
    api: SocketAddr,
    /// Take the data folder for a follower's, although it has lost its label and its journal
    #[arg(long)]
    adopt: bool,
    /// How logs are written to standard error
    #[arg(long, value_name = "FORMAT", ignore_case = true, default_value = "text")]
    log_format: LogFormat,
    /// error, warn, info, debug or trace
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: Level,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let process = Process::begin()
        .map_err(|cause| Unavailable(format!("cannot watch for signals: {cause}")))?;
    let upstreams = Vec::from_iter(args.upstreams.iter().map(Url::to_string));
    ensure!(
        upstreams.len() <= MOST_UPSTREAMS,
        "a follower takes at most {MOST_UPSTREAMS} upstreams"
    );
    let places = Vec::from_iter(upstreams.iter().map(|url| without_login(url)));
    for (index, url) in places.iter().enumerate() {
        // It would count as two that agree.
        ensure!(!places[..index].contains(url), "the upstream {url} is given twice");
    }
    let genesis = Arc::new(genesis::load(&args.genesis)?);
    lattice_process::init_logs(args.log_format, args.log_level);
    let followed = args
        .take_folder(&genesis)
        .and_then(|disk| process.follow(args.api, genesis, Arc::new(disk), &upstreams));
    followed.map_err(|error| {
        lattice_process::exit_soon(UNAVAILABLE);
        Unavailable(format!("{error:#}"))
    })?;
    Ok(ExitCode::SUCCESS)
}

impl Args {
    /// Changes nothing in a folder that is another's.
    fn take_folder(&self, genesis: &Committee) -> anyhow::Result<FolderDisk> {
        let (view, owner) = (
            Arc::new(FolderView::open(&self.data)?),
            Owner { network: *genesis.id(), validator: NO_SEAT },
        );
        ensure!(
            !view.ownership(genesis)?.is_unclaimed || self.adopt,
            "{} holds history, but neither a label nor a journal says whose, so nothing was changed. If \
             it is a follower's, in this network, confirm that once with --adopt",
            self.data.display()
        );
        owner.check(&*view)?;
        let disk = FolderDisk::open(&self.data)?;
        label_folder(&self.data, Some(owner))?;
        Ok(disk)
    }
}
