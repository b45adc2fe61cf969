use crate::{
    config::{Config, Sources},
    exit::{UNAVAILABLE, Unavailable},
    genesis, key_files, signing_record,
};
use anyhow::{Context, ensure};
use lattice_execution::{CpuShare, Executor};
use lattice_node::Setup;
use lattice_ordering::UdpSocket;
use lattice_store::FolderDisk;
use std::{
    io::{self, Write},
    net::{SocketAddr, ToSocketAddrs},
    process::ExitCode,
    sync::Arc,
};

/// Reports that the lanes may have ready before the node has signed any.
const LANE_OUTPUTS: usize = 256;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice node --key alice.key --listen 0.0.0.0:7600
  lattice node --config /etc/lattice/node.toml --lanes 4 --log-format json
  lattice node --key alice.key --print-config > node.toml

Exits 0 after SIGTERM or SIGINT, 2 if a key, the genesis or a setting is wrong, and 3 if it cannot
use its sockets or data folder, or fails later. It ignores SIGHUP.")]
pub struct Args {
    #[command(flatten)]
    settings: Sources,
    /// Check the settings, the key and the genesis, print the settings as TOML, and stop
    #[arg(long)]
    print_config: bool,
}

pub fn run<E: Executor>(args: Args, executor: impl Fn() -> E) -> anyhow::Result<ExitCode> {
    let config = Config::resolve(args.settings)?;
    let (key, genesis) = (config.key.display(), config.genesis.display());
    let secret = key_files::read_secret(&config.key)?;
    ensure!(!secret.is_for_tests(), "{key} is a test network's key, which anyone can derive");
    let committee = Arc::new(genesis::load(&config.genesis)?);
    let is_testnet = committee.genesis().testnet;
    ensure!(!is_testnet, "{genesis} is a test network's genesis, whose keys anyone can derive");
    let me = committee.validator_of(&secret);
    let me = me.with_context(|| format!("{key} is not the key of any validator in {genesis}"))?;
    let advertised = &committee.genesis().validators[usize::from(me)].address;
    let listen = config.listen.map_or_else(|| loopback(advertised), Ok)?;
    if args.print_config {
        write!(io::stdout(), "{}", config.to_toml(listen)?)?;
        return Ok(ExitCode::SUCCESS);
    }

    lattice_process::init_logs(config.log_format, config.log_level);
    let (lanes, cores) = (config.lanes.get(), std::thread::available_parallelism()?.get());
    if lanes > cores {
        tracing::warn!(lanes, cores, "more lanes than cores only delay reports: lower --lanes");
    }
    let build = || {
        let disk = Arc::new(FolderDisk::open(&config.data)?);
        let signing = Arc::new(signing_record::open(&config, committee.id())?.1);
        let socket = Box::new(UdpSocket::bind(listen, committee.genesis())?);
        let (lane_outputs, outputs) = tokio::sync::mpsc::channel(LANE_OUTPUTS);
        let rules = committee.rules().clone();
        let (worker, lane) = lattice_execution::spawn(
            me,
            rules,
            config.lanes,
            executor,
            CpuShare::FULL,
            lane_outputs,
        )?;
        let (committee, seed) = (committee.clone(), rand::random());
        Ok((
            Setup {
                committee,
                secret,
                keyring: None,
                disk,
                signing,
                socket,
                tap: None,
                worker,
                outputs,
                seed,
            },
            lane,
        ))
    };
    lattice_process::run(config.api, build).map_err(|error| {
        lattice_process::exit_soon(UNAVAILABLE);
        Unavailable(format!("{error:#}"))
    })?;
    Ok(ExitCode::SUCCESS)
}

/// A genesis file comes from others, so it alone never opens a port to the outside.
fn loopback(advertised: &str) -> anyhow::Result<SocketAddr> {
    let own = advertised.to_socket_addrs().into_iter().flatten().find(|at| at.ip().is_loopback());
    own.with_context(|| {
        let port = advertised.rsplit(':').next().unwrap_or_default();
        format!(
            "other validators will send to {advertised}, but a node listens on loopback unless \
             told otherwise; give --listen 0.0.0.0:{port} or one of this machine's addresses"
        )
    })
}
