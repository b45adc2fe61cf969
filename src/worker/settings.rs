//! Brings an executor its [`Settings`], in each process that calls it.

use crate::config;
use anyhow::{Context, anyhow};
use lattice_execution::{Executor, Settings};
use std::{env, path::PathBuf, process::Command, sync::OnceLock};

/// Any user can read a process's arguments, and the table may hold a password.
const VARIABLE: &str = "LATTICE_WORKERS_SETTINGS";

/// As this process's executor has them. The file may have changed by the time a worker restarts.
static IN_FORCE: OnceLock<Settings> = OnceLock::new();

/// For the commands other than `node` that call an executor.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct NodeConfig {
    /// Give a chain's executor the settings and the folder that it has in this node's --config file
    #[arg(long, value_name = "FILE")]
    pub node_config: Option<PathBuf>,
}

impl NodeConfig {
    pub fn configure<E: Executor>(&self) -> anyhow::Result<()> {
        configure::<E>(&config::executor_settings(self.node_config.as_deref())?)
    }
}

pub fn configure<E: Executor>(settings: &Settings) -> anyhow::Result<()> {
    toml::to_string(settings).context("cannot pass on the executor's settings")?;
    IN_FORCE.set(settings.clone()).expect("a process has one executor");
    E::configure(settings).map_err(|cause| {
        anyhow!("the settings' `[executor]` table: {}", cause.to_string().trim_end())
    })
}

pub(super) fn in_force() -> &'static Settings {
    IN_FORCE.get().expect("an executor is configured before it is used")
}

pub(super) fn pass_on(command: &mut Command) {
    command.env(VARIABLE, toml::to_string(in_force()).expect("`configure` has tried that"));
}

pub(super) fn take_over<E: Executor>() -> anyhow::Result<()> {
    configure::<E>(&toml::from_str(&env::var(VARIABLE).context("only a node starts a worker")?)?)
}
