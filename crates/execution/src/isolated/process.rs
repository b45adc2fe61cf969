//! One worker process, as its lane sees it: it answers in time, or it is ended.

use super::{
    Cause,
    wire::{Reply, Request},
};
use crate::{
    child::Child,
    confinement::{LastWords, Said, UPGRADE_STEP, pass_on_no_files},
    procfs,
    socket::{Files, PacketSocket},
    trouble::Trouble,
};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::File,
    io::{self, ErrorKind},
    os::unix::process::ExitStatusExt,
    process::Command,
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

/// How often a worker that has not answered is looked at. Ordinary calls end sooner.
pub const LOOK: Duration = Duration::from_millis(100);
/// Room for a few pools with a thread for each core.
static MOST_THREADS: LazyLock<u64> =
    LazyLock::new(|| 256 + 4 * thread::available_parallelism().map_or(1, |it| it.get() as u64));
/// Beyond `MEMORY_LIMIT`, for the first stack and for what is handed to it beside its runs.
const SPARE_BYTES: u64 = 64 << 20;
/// No program's fault raises these.
const FROM_OUTSIDE: [i32; 5] =
    [libc::SIGKILL, libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGQUIT];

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
    pub(crate) trouble: Trouble,
    pub cause: Cause,
    pub detail: String,
}

impl Death {
    pub(super) fn by_crash(detail: String) -> Self {
        Self { trouble: Trouble::Crashed, cause: Cause::Abort, detail }
    }

    pub(super) fn by_stall(cause: Cause, detail: String) -> Self {
        Self { trouble: Trouble::Stalled, cause, detail }
    }

    /// Whether it hung by computing.
    pub(super) fn has_computed(&self) -> bool {
        self.trouble == Trouble::Excessive
    }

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
        Self { trouble: Trouble::Forbidden, cause, detail }
    }
}

/// Dropping it ends the worker, and all that the worker has started.
pub struct Process {
    child: Child,
    pub line: PacketSocket,
    /// As the latest look found it.
    cpu_time: Duration,
    /// The memory that it may use. `RLIMIT_DATA` counts neither shared memory nor stacks.
    pub most_bytes: u64,
    weighed: Instant,
    /// What the looks at the latest call have seen.
    pub spent: CallTime,
}

impl Process {
    pub fn start(mut command: Command) -> io::Result<Self> {
        pass_on_no_files(&mut command);
        let (child, line) = Child::start(command)?;
        set_socket_timeout(&line.0, Timeout::Recv, Some(LOOK))?;
        let (cpu_time, spent) = Default::default();
        Ok(Self { child, line, cpu_time, most_bytes: u64::MAX, weighed: Instant::now(), spent })
    }

    pub fn call(
        &mut self,
        request: &Request,
        files: Files<&File>,
        limits: CallTime,
    ) -> Result<Reply, Death> {
        self.ask(request, files, limits).and_then(unless_panicked)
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
        self.await_packet(limits).and_then(unless_panicked)
    }

    fn await_packet<T: DeserializeOwned>(&mut self, limits: CallTime) -> Result<T, Death> {
        let mut first_look = None;
        self.spent = CallTime::default();
        loop {
            let (packet, cpu) = (self.receive()?, self.cpu_time());
            self.weigh()?;
            if let Some(packet) = packet {
                return Ok(packet);
            }
            let (pid, spent) = (self.child.id, &mut self.spent);
            let is_runnable = procfs::runnable_threads(pid).is_ok_and(|threads| threads > 0);
            spent.asleep += if is_runnable { Duration::ZERO } else { LOOK };
            spent.computing = cpu.saturating_sub(*first_look.get_or_insert(cpu));
            if spent.computing > limits.computing {
                let detail = format!("one call computed for over {:.1?}", limits.computing);
                return Err(Death { trouble: Trouble::Excessive, cause: Cause::Hang, detail });
            }
            if spent.asleep > limits.asleep {
                let (cause, what) = match procfs::is_stopped(pid) {
                    true => (Cause::Abort, "its worker was stopped"),
                    false => (Cause::Hang, "one call slept"),
                };
                return Err(Death::by_stall(
                    cause,
                    format!("{what} for over {:.1?}", limits.asleep),
                ));
            }
        }
    }

    /// Fails if it takes too much from the machine. It looks only once in a [`LOOK`].
    pub fn weigh(&mut self) -> Result<(), Death> {
        if self.weighed.elapsed() < LOOK {
            return Ok(());
        }
        self.weighed = Instant::now();
        let excess = match procfs::footprint(self.child.id) {
            Some(it) if it.threads > *MOST_THREADS => format!("over {} threads", *MOST_THREADS),
            Some(it) if it.bytes > self.most_bytes.saturating_add(SPARE_BYTES) => {
                "more memory than `MEMORY_LIMIT`".into()
            }
            _ => return Ok(()),
        };
        Err(Death::by_crash(format!("its worker had {excess}")))
    }

    /// As the kernel counts it, or as the last look found it if the process is gone.
    pub fn cpu_time(&mut self) -> Duration {
        self.cpu_time = procfs::cpu_time(self.child.id).unwrap_or(self.cpu_time);
        self.cpu_time
    }

    pub fn last_cpu_ns(&self) -> u64 {
        self.cpu_time.as_nanos() as u64
    }

    pub fn data_bytes(&self) -> u64 {
        procfs::data_bytes(self.child.id).unwrap_or(0)
    }

    pub fn autopsy(&mut self) -> Death {
        self.cpu_time();
        // Its line closes as it dies. Otherwise the signal that ends it is this node's own.
        let has_ended = self.line.is_closed();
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
        let signal = status.as_ref().ok().and_then(|status| status.signal());
        let status = status.map_or_else(|lack| lack, |status| status.to_string());
        let detail = format!("its worker ended with {status}");
        match signal {
            _ if !has_ended => Death::by_crash("its worker garbled its line".into()),
            Some(signal) if FROM_OUTSIDE.contains(&signal) => Death::by_stall(Cause::Abort, detail),
            _ => Death::by_crash(detail),
        }
    }
}

fn unless_panicked(reply: Reply) -> Result<Reply, Death> {
    match reply {
        Reply::Panicked(detail) => Err(Death { cause: Cause::Panic, ..Death::by_crash(detail) }),
        reply => Ok(reply),
    }
}
