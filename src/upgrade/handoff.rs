//! What a node gives the next release's program besides its own command line. Two releases meet here,
//! so later ones may only add keys.

use crate::files;
use anyhow::Context;
use lattice_protocol::{Committee, Digest};
use rustix::{
    fs::{MemfdFlags, ftruncate, memfd_create},
    process::{Pid, WaitOptions, getpgid, getpid, waitpid},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::{self, Seek, Write},
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, Instant},
};

/// It says that standard input is a [`Handoff`].
const VARIABLE: &str = "LATTICE_HANDOFF";
/// A worker ends as soon as its node's socket closes, unless it is stuck in the kernel.
const WORKERS_AWAITED_FOR: Duration = Duration::from_secs(2);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Handoff {
    /// See [`lattice_node::Fence::ready_at`].
    pub ready_at: Option<u64>,
    /// The one whose genesis keys the node has checked.
    pub checked_network: Option<Digest>,
    /// The key, genesis or settings that came through pipes, which the next program would find empty.
    piped: BTreeMap<PathBuf, String>,
}

/// Starts `program` as this process was started, once it is given that file as its standard input.
pub fn command(
    program: &Path,
    network: Digest,
    ready_at: Option<u64>,
) -> anyhow::Result<(Command, File)> {
    let mut input = File::from(memfd_create("handoff", MemfdFlags::CLOEXEC)?);
    let (checked_network, piped) = (Some(network), files::piped().clone());
    input.write_all(&serde_json::to_vec(&Handoff { ready_at, checked_network, piped })?)?;
    input.rewind()?;
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1).filter(|word| word != "--"));
    command.env(VARIABLE, "1");
    Ok((command, input))
}

/// Call it before any file is read or child started. It is empty unless a node has started this program.
pub fn receive() -> anyhow::Result<Handoff> {
    if env::var_os(VARIABLE).is_none() {
        return Ok(Handoff::default());
    }
    let mut handoff: Handoff = serde_json::from_reader(io::stdin().lock())
        .with_context(|| format!("{VARIABLE} is set, and only a node may set it"))?;
    // It may hold the key.
    ftruncate(io::stdin(), 0)?;
    files::piped().append(&mut handoff.piped);
    bury_workers();
    Ok(handoff)
}

/// The genesis file, if it is of the network that was `checked`, whose id covers all its keys. Among 900,
/// checking those again would be most of a switch's pause.
pub fn genesis_of(checked: Digest, file: &Path) -> Option<Committee> {
    let committee = Committee::new(files::read_json(file, "a genesis file").ok()?).ok()?;
    (*committee.id() == checked).then_some(committee)
}

/// The earlier program's are this one's children, and may still hold their memory.
/// They lead process groups, unlike what a start script has left running.
fn bury_workers() {
    let children = fs::read_to_string(format!("/proc/self/task/{}/children", getpid()));
    let children = children.unwrap_or_default();
    let children = children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?));
    let deadline = Instant::now() + WORKERS_AWAITED_FOR;
    for worker in children.filter(|&child| getpgid(Some(child)) == Ok(child)) {
        while matches!(waitpid(Some(worker), WaitOptions::NOHANG), Ok(None))
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(1));
        }
    }
}
