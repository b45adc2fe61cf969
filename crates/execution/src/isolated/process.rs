//! One worker process, as its lane sees it: it answers in time, or it is ended.

use super::{
    Cause,
    wire::{Answer, Reply, Request, WorkerSocket},
};
use crate::procfs;
use rustix::{
    net::sockopt::{Timeout, set_socket_timeout},
    process::{Pid, Signal, kill_process_group},
};
use std::{
    io::{self, ErrorKind},
    os::unix::process::CommandExt,
    process::{Child, Command},
    time::Duration,
};

/// How often a worker that has not answered is looked at. Ordinary calls end sooner.
const LOOK: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, thiserror::Error)]
#[error("the executor {cause}: {detail}")]
pub struct Death {
    /// Whether it hung by computing. That says something of the block, and a sleep does not.
    pub has_computed: bool,
    pub cause: Cause,
    pub detail: String,
}

/// Dropping it ends the worker, and all that the worker has started.
pub struct Process {
    child: Child,
    line: WorkerSocket,
    is_ended: bool,
    pub cpu_ns: u64,
}

impl Process {
    pub fn start(mut command: Command) -> io::Result<Self> {
        let (line, theirs) = WorkerSocket::pair()?;
        set_socket_timeout(&line.0, Timeout::Recv, Some(LOOK))?;
        // In a group of its own, it does not get the Ctrl-C that is meant for the node.
        let child = command.stdin(theirs).process_group(0).spawn()?;
        Ok(Self { child, line, is_ended: false, cpu_ns: 0 })
    }

    pub fn call(&mut self, request: &Request, limit: Duration) -> Result<Reply, Death> {
        self.line.send(request).map_err(|_| self.autopsy())?;
        self.await_reply(limit)
    }

    /// The worker may compute for `limit`, and sleep for as long. Time in which it waits for a
    /// core, or in which the whole machine is paused, is neither.
    pub fn await_reply(&mut self, limit: Duration) -> Result<Reply, Death> {
        let (mut first_look, mut slept) = (None, Duration::ZERO);
        loop {
            match self.line.receive::<Answer>() {
                Ok((Reply::Panicked(detail), _)) => {
                    return Err(Death { cause: Cause::Panic, has_computed: false, detail });
                }
                Ok((reply, cpu_ns)) => {
                    self.cpu_ns = cpu_ns;
                    return Ok(reply);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) => return Err(self.autopsy()),
            }
            let pid = self.child.id();
            let is_runnable = procfs::runnable_threads(pid).is_ok_and(|threads| threads > 0);
            let cpu = procfs::cpu_time(pid).unwrap_or_default();
            self.cpu_ns = self.cpu_ns.max(cpu.as_nanos() as u64);
            slept += if is_runnable { Duration::ZERO } else { LOOK };
            let computed = cpu.saturating_sub(*first_look.get_or_insert(cpu));
            let spent = [("computed", computed), ("slept", slept)];
            if let Some((how, _)) = spent.into_iter().find(|&(_, time)| time > limit) {
                if procfs::is_stopped(pid) {
                    let detail = format!("its worker was stopped for over {limit:.1?}");
                    return Err(Death { cause: Cause::Abort, has_computed: false, detail });
                }
                let detail = format!("one call {how} for over {limit:.1?}");
                return Err(Death { cause: Cause::Hang, detail, has_computed: computed > limit });
            }
        }
    }

    pub fn data_bytes(&self) -> Option<u64> {
        procfs::data_bytes(self.child.id())
    }

    fn autopsy(&mut self) -> Death {
        let ended = self.end();
        Death {
            cause: Cause::Abort,
            has_computed: false,
            detail: format!("its worker ended with {ended}"),
        }
    }

    /// A worker that is already dying keeps its own exit status.
    fn end(&mut self) -> String {
        // The group's number cannot pass to another while its leader has not been waited for.
        if !std::mem::replace(&mut self.is_ended, true) {
            _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        }
        self.child.wait().map_or_else(|error| error.to_string(), |status| status.to_string())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end();
    }
}
