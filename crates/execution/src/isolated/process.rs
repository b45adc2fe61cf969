//! One worker process, as its lane sees it: it answers in time, or it is ended.

use super::{
    Cause,
    wire::{Answer, Reply, Request},
};
use crate::{
    child::Child,
    confinement::{LastWords, Said, UPGRADE_STEP, pass_on_no_files},
    procfs,
    socket::{Files, PacketSocket},
};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::process::ExitStatusExt,
    process::Command,
    time::Duration,
};

/// How often a worker that has not answered is looked at. Ordinary calls end sooner.
pub const LOOK: Duration = Duration::from_millis(100);

/// Time in which a worker waits for a core, or in which the whole machine is paused, is neither.
#[derive(Clone, Copy, Default)]
pub struct CallTime {
    pub computing: Duration,
    pub asleep: Duration,
}

impl From<Duration> for CallTime {
    fn from(each: Duration) -> Self {
        Self { computing: each, asleep: each }
    }
}

/// How a worker ended.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the executor {cause}: {detail}")]
pub struct Death {
    /// Whether it hung by computing. That says something of the block, and a sleep does not.
    pub has_computed: bool,
    pub cause: Cause,
    pub detail: String,
}

impl Death {
    /// A hang outside a run's own calls may be the executor's doing, so it gets a crash's second try.
    pub(super) fn during(self, request: &Request) -> Self {
        let detail = match (self.cause, request) {
            (Cause::Hang, Request::Settle) => "its threads worked on and on".into(),
            (Cause::Hang, Request::Probe) => format!("in a probe, {}", self.detail),
            _ => return self,
        };
        Self { cause: Cause::Abort, detail, ..self }
    }
}

impl From<LastWords> for Death {
    fn from(words: LastWords) -> Self {
        let (cause, detail) = match words {
            LastWords::Unconfinable(detail) => (Cause::Unconfinable, detail),
            LastWords::Forbidden(detail) => (Cause::Trespass, detail),
        };
        Self { cause, has_computed: false, detail }
    }
}

/// Dropping it ends the worker, and all that the worker has started.
pub struct Process {
    child: Child,
    pub line: PacketSocket,
    pub cpu_ns: u64,
    /// What the looks at the latest call have seen.
    pub spent: CallTime,
}

impl Process {
    pub fn start(mut command: Command) -> io::Result<Self> {
        pass_on_no_files(&mut command);
        let (child, line) = Child::start(command)?;
        set_socket_timeout(&line.0, Timeout::Recv, Some(LOOK))?;
        Ok(Self { child, line, cpu_ns: 0, spent: CallTime::default() })
    }

    pub fn call(
        &mut self,
        request: &Request,
        files: Files<&File>,
        limits: CallTime,
    ) -> Result<Reply, Death> {
        self.ask(request, files, limits).and_then(|answer| self.reply_in(answer))
    }

    pub fn ask<T: DeserializeOwned>(
        &mut self,
        question: &impl Serialize,
        files: Files<&File>,
        limits: CallTime,
    ) -> Result<T, Death> {
        self.line.send_with_files(question, files).map_err(|_| self.autopsy())?;
        self.await_packet(limits)
    }

    /// `None` after a [`LOOK`] without a packet.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Death> {
        loop {
            match self.line.receive::<Said<T>>() {
                Ok(said) => return Ok(Some(said?)),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(_) => return Err(self.autopsy()),
            }
        }
    }

    pub fn await_reply(&mut self, limits: CallTime) -> Result<Reply, Death> {
        self.await_packet(limits).and_then(|answer| self.reply_in(answer))
    }

    fn reply_in(&mut self, (reply, cpu_ns): Answer) -> Result<Reply, Death> {
        if let Reply::Panicked(detail) = reply {
            return Err(Death { cause: Cause::Panic, has_computed: false, detail });
        }
        self.cpu_ns = cpu_ns;
        Ok(reply)
    }

    fn await_packet<T: DeserializeOwned>(&mut self, limits: CallTime) -> Result<T, Death> {
        let mut first_look = None;
        self.spent = CallTime::default();
        loop {
            if let Some(packet) = self.receive()? {
                return Ok(packet);
            }
            let (pid, spent) = (self.child.id, &mut self.spent);
            let is_runnable = procfs::runnable_threads(pid).is_ok_and(|threads| threads > 0);
            let cpu = procfs::cpu_time(pid).unwrap_or_default();
            self.cpu_ns = self.cpu_ns.max(cpu.as_nanos() as u64);
            spent.asleep += if is_runnable { Duration::ZERO } else { LOOK };
            spent.computing = cpu.saturating_sub(*first_look.get_or_insert(cpu));
            let has_computed = spent.computing > limits.computing;
            let (cause, detail) = if has_computed {
                (Cause::Hang, format!("one call computed for over {:.1?}", limits.computing))
            } else if spent.asleep <= limits.asleep {
                continue;
            } else if procfs::is_stopped(pid) {
                (Cause::Abort, format!("its worker was stopped for over {:.1?}", limits.asleep))
            } else {
                (Cause::Hang, format!("one call slept for over {:.1?}", limits.asleep))
            };
            return Err(Death { cause, detail, has_computed });
        }
    }

    /// As the kernel counts it, or as the last look found it if the process is gone.
    pub fn cpu_time(&self) -> Duration {
        procfs::cpu_time(self.child.id).unwrap_or(Duration::from_nanos(self.cpu_ns))
    }

    pub fn data_bytes(&self) -> u64 {
        procfs::data_bytes(self.child.id).unwrap_or(0)
    }

    pub fn autopsy(&mut self) -> Death {
        let status = self.child.reap();
        // If it has left a request unread, an error comes before its last packet.
        if let Some(words) = (0..2).find_map(|_| self.line.receive::<Said<()>>().ok()?.err()) {
            return words.into();
        }
        // The C library blocks all signals as it starts a process, so the trap can say nothing.
        if status.as_ref().is_ok_and(|status| status.signal() == Some(libc::SIGSYS)) {
            let act = "it made a system call that is forbidden here, as to start a process";
            return LastWords::Forbidden(format!("{act}. {UPGRADE_STEP}")).into();
        }
        let status = status.map_or_else(|lack| lack, |status| status.to_string());
        let detail = format!("its worker ended with {status}");
        Death { cause: Cause::Abort, has_computed: false, detail }
    }
}
