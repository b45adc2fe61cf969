//! On which terms a command runs blocks (`docs/confinement.md`).

use super::{Logs, Placement};
use crate::{config::Config, exit::Unavailable, keyring::KeyFiles};
use anyhow::{bail, ensure};
use lattice_execution::{Cause, Confinement, Death, Executor, Workload, ask_once};
use lattice_protocol::Secret;
use std::{
    any::TypeId,
    env,
    ffi::{OsStr, OsString},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

const WAY_OUT: &str = "If no block can be hostile, --unconfined runs it all the same";

#[derive(Clone)]
pub struct Terms {
    confinement: Confinement,
    /// Executors take settings from the environment, so the rest of that is passed on.
    secret_variables: Vec<OsString>,
}

/// Its blocks hold no code, so it may run anywhere.
pub fn is_built_in<E: Executor>() -> bool {
    TypeId::of::<E>() == TypeId::of::<Workload>()
}

impl Terms {
    pub fn new<E: Executor>(
        placement: Placement,
        is_unconfined: bool,
        private: Vec<PathBuf>,
        secrets: &[Secret],
    ) -> anyhow::Result<Self> {
        ensure!(
            is_unconfined || is_built_in::<E>() || matches!(placement, Placement::Worker),
            "`main_with_trusted` would run this chain's executor unconfined, in the process that \
             holds the keys. Since 0.7.0 a chain's program calls `main_with` (docs/confinement.md). \
             {WAY_OUT}"
        );
        let holds_a_secret = |value: &OsStr| {
            let value = value.to_string_lossy().to_ascii_lowercase();
            secrets.iter().any(|secret| value.contains(&secret.seed().to_string()))
        };
        let variables = env::vars_os().filter(|(_, value)| holds_a_secret(value));
        Ok(Self {
            confinement: match is_unconfined {
                true => Confinement::Off,
                false => Confinement::KeepingFrom(private),
            },
            secret_variables: variables.map(|(name, _)| name).collect(),
        })
    }

    /// Those of a node, once they are known to work.
    pub fn of_node<E: Executor>(
        placement: Placement,
        (config, record): (&Config, &Path),
        secrets: &[Secret],
    ) -> anyhow::Result<Self> {
        let mut private = KeyFiles::beside(&config.key).real_paths();
        private.extend([config.data.clone(), record.into()]);
        let terms = Self::new::<E>(placement, config.unconfined, private, secrets)?;
        if config.unconfined {
            tracing::warn!("the executor is not confined, so a block's code may reach the keys");
        } else if let Placement::Worker = placement {
            terms.try_out((config.log_format, config.log_level))?;
        }
        Ok(terms)
    }

    /// Makes a worker's command keep to them.
    pub fn impose(&self, mut command: Command) -> Command {
        match &self.confinement {
            Confinement::Off => command.arg("--worker-unconfined"),
            Confinement::KeepingFrom(private) => command.args(private.iter().map(|path| {
                OsString::from_iter([OsStr::new("--worker-private="), path.as_os_str()])
            })),
        };
        self.secret_variables.iter().for_each(|name| _ = command.env_remove(name));
        command
    }

    /// That of a process which answers one question. See [`super::Args::serve`].
    pub fn once(&self, logs: Logs) -> Command {
        let mut command = self.impose(super::command(logs));
        command.arg("--worker-once");
        command
    }

    /// In a process that builds no executor, since the answer must not wait for a chain's state.
    fn try_out(&self, logs: Logs) -> anyhow::Result<()> {
        let mut command = self.once(logs);
        command.stdout(Stdio::null());
        let Err(error) = ask_once::<bool>(command, &true, &[None, None]) else { return Ok(()) };
        match error.downcast_ref().map(|death: &Death| death.cause) {
            Some(Cause::Unconfinable) => bail!("{error}. {WAY_OUT}"),
            Some(Cause::Trespass) => bail!(
                "the executor cannot be confined: a filter of this service or container forbids \
                 that. Since 0.7.0 it must allow the calls of Landlock and seccomp, as \
                 deploy/lattice.service does. {WAY_OUT}"
            ),
            _ => Err(Unavailable(format!("cannot start the executor's worker: {error}")).into()),
        }
    }
}
