//! A test network's validator process: a real node, on planned hardware, with planned faults.

mod keys;
mod liar;
mod logs;
mod meter;
mod newcomers;
mod socket;
#[cfg(test)]
mod tests;
mod transit;
mod uplink;

pub use liar::ScriptedLiar;
pub use meter::TrafficMeter;
pub(crate) use newcomers::{members, write_newcomers};
pub use socket::FaultySocket;

use crate::{
    clock::ScenarioClock,
    conduct,
    machine::{ExecutionLog, OwnExecutor},
    plan::Plan,
    records::{SharedLog, files},
    trace::Trace,
};
use anyhow::{Result, ensure};
use keys::SeatKeys;
use lattice_execution::CpuShare;
use lattice_link::UdpSocket;
use lattice_node::{Setup, begin_log, find_seat};
use lattice_protocol::{Committee, Genesis, ValidatorId};
use lattice_store::{FolderDisk, SigningDisk, SigningFile};
use meter::MeteredTap;
use rustix::process::{Signal, set_parent_process_death_signal};
use std::{ffi::OsString, net::SocketAddr, path::PathBuf, process::ExitCode, sync::Arc};
use tokio::runtime::Builder;

pub const SUBCOMMAND: &str = "test-validator";
/// The variable that holds the pid of the supervisor which this process must not outlive.
pub(crate) const SUPERVISOR: &str = "LATTICE_SUPERVISOR";
const OUTPUT_QUEUE: usize = 256;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The run's --out folder
    #[arg(long)]
    pub(crate) run: PathBuf,
    #[arg(long)]
    pub(crate) validator: ValidatorId,
    #[arg(long)]
    pub data: PathBuf,
    /// For both UDP and HTTP
    #[arg(long)]
    pub(crate) listen: SocketAddr,
    #[arg(long)]
    pub(crate) cpu_share: f64,
}

impl Args {
    /// The arguments that parse to this.
    pub(crate) fn words(self) -> Vec<OsString> {
        let options: [(&str, OsString); 5] = [
            ("--run", self.run.into()),
            ("--validator", self.validator.to_string().into()),
            ("--data", self.data.into()),
            ("--listen", self.listen.to_string().into()),
            ("--cpu-share", self.cpu_share.to_string().into()),
        ];
        let options = options.into_iter().flat_map(|(name, value)| [name.into(), value]);
        [SUBCOMMAND.into()].into_iter().chain(options).collect()
    }
}

/// The kernel's signal ends even a stopped process, and comes even if the supervisor is killed.
fn die_with_supervisor() -> Result<()> {
    if let Ok(supervisor) = std::env::var(SUPERVISOR) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let parent = std::os::unix::process::parent_id();
        ensure!(parent.to_string() == supervisor, "the supervisor has already ended");
    }
    Ok(())
}

pub fn run(args: Args, own: &dyn OwnExecutor) -> Result<ExitCode> {
    die_with_supervisor()?;
    let (me, plan) = (args.validator, Arc::new(Plan::new(files::read_scenario(&args.run)?)));
    ensure!(me < plan.rules().validators, "the scenario has no validator {me}");
    let clock = ScenarioClock::new(args.run.join(files::START));
    logs::init(plan.clone(), me, clock.clone());
    // The supervisor made these keys itself, so their proofs of possession need no check.
    let genesis: Genesis = files::read_json(&args.run.join(files::GENESIS))?;
    ensure!(genesis.testnet, "a test validator runs only in a test network");
    let mut process = lattice_process::Process::begin()?;
    // No block is submitted before the start, so there is no verdict to lose.
    process.is_first_start = !args.run.join(files::START).exists();
    process.run(args.listen, async || {
        let everyone =
            Genesis { validators: members(&plan, &genesis, &args.run)?, ..genesis.clone() };
        let socket = UdpSocket::bind(args.listen, &everyone)?;
        let (sender, outputs) = tokio::sync::mpsc::channel(OUTPUT_QUEUE);
        let share = CpuShare::new(args.cpu_share)?;
        let clock = clock.without_io();
        let (log, trace) =
            (ExecutionLog::open(&args.run, me)?, Trace::open(&args.run, plan.clone(), me)?);
        let backers = conduct::Backers::sharing(&args.run)?;
        let cast = conduct::Cast {
            plan: plan.clone(),
            me,
            clock: clock.clone(),
            outputs: sender,
            log,
            trace,
            backers,
        };
        let (worker, lane) = cast.spawn(share, own)?;
        let committee = Arc::new(Committee::new(genesis)?);
        let liar = ScriptedLiar::new(plan.clone(), &committee, me, clock.clone());
        let keys = liar.as_ref().map_or(SeatKeys::new(plan.scenario.seed, me), ScriptedLiar::keys);
        // Each vote renews a stamp beside the record, and in one folder all would queue for its lock.
        let signing = args.data.with_extension("signing");
        std::fs::create_dir_all(&signing)?;
        let signing = Arc::new(SigningFile::open(signing.join("record"))?);
        // No block is submitted before the start, and some validators may never come up.
        let is_founder = committee.seats().contains(me);
        if is_founder && !args.run.join(files::START).exists() && signing.read()?.is_empty() {
            begin_log(signing.clone(), committee.id(), me)?;
        }
        let traffic = TrafficMeter::open(&args.run, me)?;
        let tap = MeteredTap {
            liar,
            me,
            validators: committee.rules().validators,
            clock: clock.clone(),
            traffic: traffic.clone(),
            heights: SharedLog::open(&args.run.join(files::HEIGHTS))?,
        };
        let socket = FaultySocket::new(socket, &everyone.validators, plan, me, clock);
        let (carrier, runtime) =
            (socket.carrier(), Builder::new_current_thread().enable_time().build()?);
        std::thread::Builder::new()
            .name("lines".into())
            .spawn(move || runtime.block_on(carrier))?;
        let (mut socket, disk) = (socket.metered(traffic), Arc::new(FolderDisk::open(&args.data)?));
        let (key, folder, record) = (keys.in_use(), disk.clone(), signing.clone());
        let seed = rand::random();
        let found = match is_founder {
            true => None,
            false => Some(find_seat(&committee, &key, folder, record, &mut socket, seed).await?),
        };
        let setup = Setup {
            secret: keys.in_use(),
            keyring: Some(Box::new(keys)),
            found,
            committee,
            disk,
            signing,
            socket: Box::new(socket),
            tap: Some(Box::new(tap)),
            worker,
            outputs,
            seed: rand::random(),
        };
        Ok((setup, lane))
    })?;
    Ok(ExitCode::SUCCESS)
}
