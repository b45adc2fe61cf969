//! Keeps a block's code from the node's keys, its files, the network and other processes
//! (`docs/confinement.md`).
//!
//! The kernel enforces it: Landlock says what may be read, and seccomp which calls may be made. But an
//! executor that met a mere error could take it for a fact about the block. So a forbidden act ends
//! the process, whose last words say what it was.

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod calls;
mod files;
mod leftovers;
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod trap;

pub(crate) use leftovers::pass_on_no_files;

use crate::{
    LocalError,
    socket::{PacketSocket, clipped},
};
use files::Grants;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// It ends each report of a forbidden act.
pub(crate) const UPGRADE_STEP: &str = "Since 0.7.0 an executor is confined: name what it reads in \
     `Executor::readable`, send a block's data with the block, and write no file, open no socket and \
     start no process in it (docs/confinement.md)";

/// Whether the process in which an executor runs is confined.
#[derive(Clone, Debug)]
pub enum Confinement {
    /// The executor may name no folder that holds one of these files or folders.
    KeepingFrom(Vec<PathBuf>),
    /// It lets an executor run on a kernel without Landlock, or do what a worker may not. It is off by
    /// default, since one hole in a virtual machine then gives a block the keys, and work in another
    /// process goes untimed. Choose it only where no block can be hostile (`journal/confinement.md`).
    Off,
}

impl Default for Confinement {
    fn default() -> Self {
        Self::KeepingFrom(Vec::new())
    }
}

/// Why a confined process ends.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LastWords {
    Unconfinable(String),
    Forbidden(String),
}

/// Every packet of a confined process.
pub(crate) type Said<T> = Result<T, LastWords>;

impl LastWords {
    pub fn unconfinable(cause: LocalError) -> Self {
        Self::Unconfinable(clipped(cause))
    }

    pub fn say(self, line: &PacketSocket) {
        _ = line.send(&Said::<()>::Err(self));
    }
}

/// A process's confinement, once it holds.
pub(crate) struct Confined(Option<Grants>);

impl Confinement {
    /// Confines this process for good. Its last words go to `line`.
    pub(crate) fn enter(
        &self,
        readable: impl FnOnce() -> Vec<PathBuf>,
        line: &PacketSocket,
    ) -> Result<Confined, LocalError> {
        let Self::KeepingFrom(private) = self else { return Ok(Confined(None)) };
        let readable = readable();
        leftovers::check(line)?;
        let grants = Grants::open(readable)?;
        grants.check_apart_from(private)?;
        grants.enforce()?;
        limit_calls(line.try_clone()?)
            .map_err(|error| format!("seccomp cannot be used here: {error}"))?;
        Ok(Confined(Some(grants)))
    }
}

impl Confined {
    /// Whether a named path has been made or replaced since. Only a new process can read it.
    pub fn is_outdated(&self) -> bool {
        self.0.as_ref().is_some_and(Grants::is_outdated)
    }
}

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
fn limit_calls(line: PacketSocket) -> Result<(), LocalError> {
    trap::set(line)?;
    calls::enforce()
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn limit_calls(_: PacketSocket) -> Result<(), LocalError> {
    Err("the allowed calls are listed only for x86-64 and AArch64".into())
}
