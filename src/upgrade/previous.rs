//! The previous release's node, as a child of this process.

use crate::{
    config::Config,
    exit::Unavailable,
    files::{self, STANDARD_INPUT},
};
use anyhow::Context;
use clap::ValueEnum;
use rustix::{
    fs::{MemfdFlags, memfd_create},
    process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal},
};
use std::{
    fs::{File, TryLockError},
    io::{ErrorKind, Write},
    net::{SocketAddr, UdpSocket},
    os::{fd::AsRawFd, unix::process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command},
    time::{Duration, Instant},
};

const THIS_PROGRAM: &str = "/proc/self/exe";
/// Less than this process has after a signal of its own.
const STOP_AWAITED_FOR: Duration = Duration::from_secs(2);
const ORPHAN_AWAITED_FOR: Duration = Duration::from_secs(10);

/// Dropping it stops the node.
pub struct Previous(Child);

impl Previous {
    /// Starts this program again, and that goes on in [`become_it`].
    pub fn start(program: &Path, config: &Config) -> anyhow::Result<Self> {
        let mut command = node_command(THIS_PROGRAM.as_ref(), config, &config.genesis, |_| true);
        command.arg("--previous").arg(program).arg(format!("--child-of={}", std::process::id()));
        Ok(Self(command.spawn().context("cannot start the previous release")?))
    }

    pub fn ensure_running(&mut self) -> anyhow::Result<()> {
        match self.0.try_wait()? {
            Some(status) => {
                Err(Unavailable(format!("the previous release has stopped, with {status}")).into())
            }
            None => Ok(()),
        }
    }
}

impl Drop for Previous {
    fn drop(&mut self) {
        if self.ensure_running().is_err() {
            return;
        }
        _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let asked = Instant::now();
        while self.ensure_running().is_ok() && asked.elapsed() < STOP_AWAITED_FOR {
            std::thread::sleep(Duration::from_millis(10));
        }
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn output_of(program: &Path, arguments: &[&str]) -> anyhow::Result<String> {
    let shown = Command::new(program).args(arguments).output();
    let shown = shown.with_context(|| format!("cannot run {}", program.display()))?;
    Ok(String::from_utf8_lossy(&shown.stdout).into())
}

fn knows(program: &Path, flag: &str) -> bool {
    output_of(program, &["node", "--help"]).is_ok_and(|it| it.contains(flag))
}

/// Whether it is 0.5.0 or later, and so answers a census and listens for witnesses in a cold start.
pub fn is_prepared(program: &Path) -> bool {
    knows(program, "--previous")
}

/// The child of a node that was killed ends a moment after it, or once its sync has returned. If it
/// has not by then, whoever needs the port or the folder next says that it is taken.
pub async fn await_end_of_orphan(listen: SocketAddr, data: &Path) {
    let deadline = Instant::now() + ORPHAN_AWAITED_FOR;
    let has_port = || UdpSocket::bind(listen).is_err_and(|it| it.kind() == ErrorKind::AddrInUse);
    let is_held = |lock: File| matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
    let has_folder = || File::open(data.join("lock")).is_ok_and(is_held);
    while (has_port() || has_folder()) && Instant::now() < deadline {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub fn check(program: &Path, config: &Config) -> anyhow::Result<()> {
    for (flag, path) in [("--key", &config.key), ("--genesis", &config.genesis)] {
        let is_piped = path == STANDARD_INPUT || path.metadata().is_ok_and(|it| !it.is_file());
        anyhow::ensure!(
            !is_piped,
            "with --previous both programs read {flag}, so it must be a file"
        );
    }
    // This release in the previous one's place would take the files over for good, long before the switch.
    let version_of = |program: &Path| output_of(program, &["--version"]);
    anyhow::ensure!(
        version_of(program).context("if the network has switched, leave --previous out")?
            != version_of(THIS_PROGRAM.as_ref())?,
        "{} is of this release, and --previous needs the program that the network runs now",
        program.display()
    );
    Ok(())
}

/// Only a process itself can ask to end with its parent, and that request outlasts `exec`.
pub fn become_it(program: &Path, config: &Config, parent: i32) -> anyhow::Error {
    if set_parent_process_death_signal(Some(Signal::KILL)).is_err()
        || getppid() != Pid::from_raw(parent)
    {
        return anyhow::anyhow!("the node that started this process has gone");
    }
    let copy = match without_moves(&config.genesis) {
        Ok(copy) => copy,
        Err(error) => return error,
    };
    let path = copy.as_ref().map(|it| PathBuf::from(format!("/proc/self/fd/{}", it.as_raw_fd())));
    let genesis = path.as_ref().unwrap_or(&config.genesis);
    // Release 0.4.0 lacks some flags.
    let failure = node_command(program, config, genesis, |flag| knows(program, flag)).exec();
    anyhow::Error::from(failure).context(format!("cannot run {}", program.display()))
}

/// Earlier releases refuse a genesis file with `moved`. The copy is in memory, and outlasts `exec`.
fn without_moves(genesis: &Path) -> anyhow::Result<Option<File>> {
    let mut keys: serde_json::Map<_, _> = files::read_json(genesis, "a genesis file")?;
    if keys.remove("moved").is_none() {
        return Ok(None);
    }
    let mut copy = File::from(memfd_create("genesis.json", MemfdFlags::empty())?);
    copy.write_all(&serde_json::to_vec(&keys)?)?;
    Ok(Some(copy))
}

/// It names no configuration file, which may be a pipe, or have keys that the program refuses.
fn node_command(
    program: &Path,
    config: &Config,
    genesis: &Path,
    knows: impl Fn(&str) -> bool,
) -> Command {
    let mut command = Command::new(program);
    command.arg("node").arg("--key").arg(&config.key).arg("--genesis").arg(genesis);
    command.arg("--data").arg(&config.data);
    if let Some(record) = &config.signing_record {
        command.arg("--signing-record").arg(record);
    }
    let format = config.log_format.to_possible_value().expect("no format is hidden");
    command.args([format!("--api={}", config.api), format!("--lanes={}", config.lanes.get())]);
    command.args(["--log-format", format.get_name(), "--log-level", config.log_level.as_str()]);
    command.args(config.listen.map(|listen| format!("--listen={listen}")));
    command.args(config.join.then_some("--join"));
    command.args((config.adopt && knows("--adopt")).then_some("--adopt"));
    if let Some(roster) = config.roster.as_ref().filter(|_| knows("--roster")) {
        command.arg("--roster").arg(roster);
    }
    command
}
