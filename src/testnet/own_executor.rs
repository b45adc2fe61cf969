//! The program's executor, as a test network uses it: confined, equipped and configured as on a node.

use crate::{
    config, probe,
    worker::{self, Placement, Terms},
};
use lattice_execution::{Executor, Isolated, Lanes, Settings};
use lattice_process::{Level, LogFormat};
use lattice_protocol::LaneCount;
use lattice_testnet::machine::OwnExecutor;
use std::{
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf, absolute},
};

const LOGS: (LogFormat, Level) = (LogFormat::Text, Level::INFO);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    settings: worker::NodeConfig,
    /// With --blocks, run the executor as `node --unconfined` would
    #[arg(long)]
    unconfined: bool,
}

pub struct Own<F> {
    executor: F,
    settings: Option<PathBuf>,
    is_unconfined: bool,
    terms: Terms,
    /// That of the validator which this process is.
    data: PathBuf,
}

impl<E: Executor, F: Fn() -> E> Own<F> {
    /// `data` is empty in the supervisor.
    pub fn new(args: Args, executor: F, data: &Path) -> anyhow::Result<Self> {
        let terms = Terms::new::<E>(Placement::Worker, args.unconfined, Vec::new(), &[])?;
        let settings = args.settings.node_config.map(absolute).transpose()?;
        Ok(Self { executor, settings, is_unconfined: args.unconfined, terms, data: data.into() })
    }

    fn settings(&self) -> anyhow::Result<Settings> {
        config::executor_settings(self.settings.as_deref())
    }
}

impl<E: Executor, F: Fn() -> E> OwnExecutor for Own<F> {
    fn probe_ns(&self) -> anyhow::Result<u32> {
        worker::configure::<E>(&self.settings()?)?;
        Ok(probe::measure((self.executor)())?.0.probe_ns)
    }

    fn arguments(&self) -> Vec<OsString> {
        let file = self.settings.iter().flat_map(|file| ["--node-config".into(), file.into()]);
        file.chain(self.is_unconfined.then(|| "--unconfined".into())).collect()
    }

    fn start_workers(&self, lanes: LaneCount) -> io::Result<Vec<Isolated>> {
        let folder = config::executor_folder(&self.data);
        fs::create_dir_all(&folder)?;
        let configured =
            self.settings().and_then(|it| worker::configure::<E>(&Settings { folder, ..it }));
        configured.map_err(io::Error::other)?;
        Isolated::for_lanes(lanes, worker::lanes_commands(LOGS, &self.terms)?)
            .map_err(io::Error::other)
    }

    fn equip(&self, lanes: Lanes) -> io::Result<Lanes> {
        let command = worker::lanes_commands(LOGS, &self.terms)?;
        worker::equip::<E>(lanes, Placement::Worker, command, &self.data)
    }
}
