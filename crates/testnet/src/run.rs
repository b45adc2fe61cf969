//! `lattice run`: a network of real processes, on this machine or on many.

mod attendance;
mod capacity;
mod faults;
mod fleet;
mod folders;
mod layout;
mod rendezvous;
mod session;

use crate::{
    client::Observer,
    clock::ScenarioClock,
    machine::OwnExecutor,
    outcome,
    plan::Plan,
    records::{Cluster, HostFigures, Records, files},
    scenario::{ScenarioArgs, VERDICT_LIMIT},
    tell,
    validator::write_newcomers,
};
use anyhow::Result;
use fleet::Fleet;
use folders::Folders;
use lattice_execution::CpuShare;
use lattice_protocol::Genesis;
use layout::{Host, Layout};
use rendezvous::{Announcer, Ending, Follower};
use session::Session;
use std::{ffi::OsString, path::PathBuf, process::ExitCode, sync::Arc, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

const EXAMPLES: &str = "\
Examples:
  lattice run                                    The small built-in scenario
  lattice run steady --out runs/steady           900 processes; needs about 32 cores
  lattice run chaos --validators 60              The same faults on a smaller network
  lattice run my.toml --blocks blocks.jsonl      A chain's own blocks, on this program's executor
  lattice run my.toml --hosts a,b,c --host b     On each of three machines, naming itself

Exit codes: 0 if promises P1 to P8 held, 1 if one broke, 2 for bad input, 3 if the network did
not start or the first host is lost.";

/// How long after the drain's limit a host goes on without word from the first.
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(150);

#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    scenario: ScenarioArgs,
    /// Run these blocks on this program's executor: lines of {"block": …, "truth": "good", "invalid" or "slow"}
    #[arg(long, value_name = "FILE", conflicts_with = "cpu_share")]
    pub blocks: Option<PathBuf>,
    /// The folder for records and logs [default: a new temporary one]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The folder for the validators' data [default: data/ in --out]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Keep the validators' data afterwards
    #[arg(long)]
    keep_data: bool,
    /// The part of a core that each lane burns, such as 0.01 [default: what fits the machine]
    #[arg(long, value_name = "SHARE")]
    cpu_share: Option<CpuShare>,
    /// Every machine of the run, as NAME or NAME:PORT; the first is also the client and auditor
    #[arg(long, value_delimiter = ',', requires_all = ["host", "out"])]
    hosts: Vec<Host>,
    /// Which of --hosts this machine is
    #[arg(long, requires = "hosts")]
    host: Option<Host>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

/// The network did not start, through no fault of the input.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub(crate) String);

/// This machine's part of a run.
struct Site {
    plan: Arc<Plan>,
    layout: Layout,
    folders: Folders,
    args: Args,
    /// For the program's own executor: this machine's probe time, and what its validators must be told.
    own_probe_ns: Option<u32>,
    own_arguments: Vec<OsString>,
}

pub fn run(args: Args, own: &dyn OwnExecutor) -> Result<ExitCode> {
    let plan = Arc::new(args.scenario.plan_with(args.blocks.as_deref())?);
    let own_probe_ns = args.blocks.is_some().then(|| own.probe_ns()).transpose()?;
    let layout = match &args.host {
        Some(host) => Layout::across(&args.hosts, host, plan.rules().validators)?,
        None => Layout::on_loopback(plan.rules().validators)?,
    };
    let share = match args.cpu_share {
        Some(share) => share,
        None if args.blocks.is_some() => CpuShare::FULL,
        None => {
            capacity::Machine::this()?.share_for(layout.most_on_one_host(), plan.most_lanes())?
        }
    };
    capacity::allow_many_connections()?;
    let out = match &args.out {
        Some(out) => out.clone(),
        None => tempfile::Builder::new().prefix("lattice-run-").tempdir()?.keep(),
    };
    let folders = Folders::lock(&out, args.data.as_deref(), plan.rules().validators)?;
    let site = Site { plan, layout, folders, args, own_probe_ns, own_arguments: own.arguments() };
    // The fleet blocks its thread at times, so the client, which keeps time, gets others.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let code = runtime.block_on(site.run_until_signalled(share));
    runtime.shutdown_background();
    code
}

impl Site {
    async fn run_until_signalled(&self, share: CpuShare) -> Result<ExitCode> {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let announcer = Announcer::start(&self.layout).await?;
        let part = async {
            if self.layout.is_first() {
                self.lead(share, &announcer).await
            } else {
                self.follow().await
            }
        };
        // Dropping `part` ends its processes.
        let ending = tokio::select! {
            ending = part => ending,
            _ = interrupt.recv() => Ok(Ending::Interrupted),
            _ = terminate.recv() => match self.layout.is_spread() {
                // A machine that shuts down may come back to the run.
                true => return Ok(ExitCode::from(128 + 15)),
                false => Ok(Ending::Interrupted),
            },
        };
        Session::forget(&self.folders.out)?;
        if !self.args.keep_data {
            self.folders.delete_data()?;
        }
        announcer.end(*ending.as_ref().unwrap_or(&Ending::Interrupted)).await;
        Ok(match ending? {
            Ending::Audited { promises_held } => outcome::exit_code(promises_held),
            Ending::Interrupted => {
                tell!("The run was stopped early. Logs are in {}", self.folders.out.display());
                ExitCode::from(128 + 2)
            }
        })
    }

    fn clock(&self) -> ScenarioClock {
        ScenarioClock::new(self.folders.out.join(files::START))
    }

    /// The time after which no run of this scenario can still be going.
    fn limit_s(&self) -> f64 {
        (self.plan.scenario.duration + VERDICT_LIMIT + FOLLOWER_PATIENCE).as_secs_f64()
    }

    /// The run that this machine was part of when its supervisor died, if that is still going.
    fn interrupted_session(&self) -> Option<Session> {
        let time_s = self.clock().seconds().filter(|&time_s| time_s < self.limit_s())?;
        let session = Session::recall(&self.folders.out, &self.layout.digest(&self.plan.scenario))?;
        tell!("Rejoining the run at {time_s:.0} s");
        Some(session)
    }

    /// Clears what an earlier run left, and writes what validators read.
    fn begin(&self, session: Session) -> Result<Session> {
        self.folders.reset()?;
        let (seed, rules) = (self.plan.scenario.seed, self.plan.scenario.first_rules());
        let genesis = Genesis::for_test(seed, rules, |validator| self.layout.address(validator));
        let (reference_probe_ns, stakes) = (session.reference_probe_ns, self.plan.first_stakes());
        let genesis = Genesis {
            reference_probe_ns,
            stakes,
            heads: self.plan.scenario.first_heads(),
            data: self.plan.scenario.traffic.data_rules,
            ..genesis
        };
        write_newcomers(&self.plan, |validator| self.layout.address(validator), &self.folders.out)?;
        files::write_scenario(&self.folders.out, &self.plan.scenario)?;
        files::write_json(&self.folders.out.join(files::GENESIS), &genesis)?;
        if self.layout.is_spread() {
            session.remember(&self.folders.out)?;
        }
        Ok(session)
    }

    fn write_cluster(&self, fleet: &Fleet) -> Result<()> {
        let nodes = (0..self.plan.rules().validators).map(|validator| fleet.record(validator));
        files::write_json(
            &self.folders.out.join(files::CLUSTER),
            &Cluster::new(&self.plan, nodes.collect()),
        )
    }

    /// Runs this machine's validators, and the client and audit.
    async fn lead(&self, share: CpuShare, announcer: &Announcer) -> Result<Ending> {
        let session = match self.interrupted_session() {
            Some(session) => session,
            None => {
                let scenario = &self.plan.scenario;
                let session = Session::new(self.layout.digest(scenario), share, scenario);
                let reference_probe_ns = self.own_probe_ns.or(session.reference_probe_ns);
                self.begin(Session { reference_probe_ns, ..session })?
            }
        };
        let (clock, validators) = (self.clock(), self.plan.rules().validators);
        announcer.announce(session, clock.clone());
        let (share, out) = (session.cpu_share, self.folders.out.display());
        tell!("Starting {validators} validators at CPU share {share}. Records go to {out}");
        let mut fleet = Fleet::new(self, &session, clock.clone())?;
        let urls = (0..validators).map(|validator| self.layout.api(validator));
        let observer = Observer::new(
            self.plan.clone(),
            clock.clone(),
            urls,
            &self.folders.out,
            capacity::most_offers(),
        )?;
        if clock.seconds().is_none() {
            let ready = observer.clone().wait_until_ready(self.layout.is_spread());
            fleet.while_starting(tokio::spawn(ready)).await???;
            self.write_cluster(&fleet)?;
            clock.set(-self.layout.notice().as_secs_f64())?;
        }
        tell!("Watch it live at {}", self.layout.api(0));
        let observed = tokio::spawn(observer.observe(session.units_per_s));
        let mut records: Records = faults::inject_during(self, &mut fleet, observed).await???;
        let now_s = clock.seconds().unwrap_or_default();
        fleet.explain_silences(&mut records.measurements, &announcer.attendance(), now_s);
        drop(fleet);
        records.measurements.cpu_share = Some(share);
        let mut figures = HostFigures::read(&self.folders.out)?;
        for other in announcer.gather(self.layout.host_count() - 1).await {
            figures.add(other);
        }
        figures.enter(&mut records.measurements, validators, &records.verdicts);
        let summary = outcome::save(&records, &self.folders.out)?;
        outcome::print(&records, &summary, self.args.json)?;
        Ok(Ending::Audited { promises_held: summary.promises_held })
    }

    /// Runs this machine's validators until the first host ends the run.
    async fn follow(&self) -> Result<Ending> {
        let follower = Follower::new(&self.layout, &self.plan.scenario, self.folders.out.clone());
        let mut interrupted = self.interrupted_session();
        loop {
            let session = match interrupted.take() {
                Some(session) => session,
                None => self.begin(follower.join().await?)?,
            };
            let clock = self.clock();
            // A host that comes late must know the time before it starts what should be down.
            follower.keep_time(&session, &clock).await?;
            let mut fleet = Fleet::new(self, &session, clock.clone())?;
            tell!("Running validators {:?} at CPU share {}", fleet.validators(), session.cpu_share);
            let followed = tokio::spawn(follower.clone().follow(session, clock, self.limit_s()));
            if let Some(ending) = faults::inject_during(self, &mut fleet, followed).await??? {
                tell!("The run has ended. Its summary is on {}", self.layout.first());
                return Ok(ending);
            }
            tell!("The first host has begun another run");
        }
    }
}
