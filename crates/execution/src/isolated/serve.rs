//! The worker's side: it confines itself, and then times its executor for one lane.

use super::wire::{Line, Reply, Request, RunId, clipped};
use crate::{Clock, CpuShare, Executor, Meter, Stopwatch, thread::NICENESS};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::fd::AsFd,
    panic::{AssertUnwindSafe, catch_unwind},
};

/// Serves the lane whose [`Isolated`](super::Isolated) started this process, until it is gone.
pub fn serve<E: Executor>(executor: impl FnOnce() -> E) -> io::Result<()> {
    let mut line = Line(io::stdin().as_fd().try_clone_to_owned()?.into());
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    confine(E::MEMORY_LIMIT)?;
    // This fails if the node died too early for the kernel to be told to end the worker with it.
    answer(&mut line, Reply::Done)?;
    let work = || Desk::new(executor()).work(&mut line);
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        answer(&mut line, Reply::Panicked(clipped(text)))
    })
}

fn confine(memory_limit: u64) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::thread::set_name(c"lattice-worker")?;
    // Unlike a limit on address space, this lets a virtual machine reserve guard regions.
    lower(Resource::Data, memory_limit)?;
    // Hostile blocks could otherwise fill the disk.
    lower(Resource::Core, 0)?;
    let nodes_niceness = process::getpriority_process(process::getppid())?;
    let niceness = process::getpriority_process(None)?.max(nodes_niceness + NICENESS);
    process::setpriority_process(None, niceness)?;
    if let Err(error) = fs::write("/proc/self/oom_score_adj", "1000") {
        tracing::warn!(%error, "if memory runs out, the kernel may end the node before its worker");
    }
    Ok(())
}

fn lower(resource: Resource, limit: u64) -> io::Result<()> {
    let limit = Some(process::getrlimit(resource).current.map_or(limit, |old| old.min(limit)));
    Ok(process::setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}

fn answer(line: &mut Line, reply: Reply) -> io::Result<()> {
    line.send(&(reply, Clock::Process.now().as_nanos() as u64))
}

struct Desk<E: Executor> {
    runs: HashMap<RunId, <Stopwatch<E> as Meter>::Run>,
    stopwatch: Stopwatch<E>,
}

impl<E: Executor> Desk<E> {
    fn new(executor: E) -> Self {
        let stopwatch = Stopwatch::on(Clock::Process, executor, CpuShare::FULL);
        Self { runs: HashMap::new(), stopwatch }
    }

    fn work(mut self, line: &mut Line) -> io::Result<()> {
        let (probe_ns, test_block) = (self.stopwatch.probe(), self.stopwatch.test_block());
        answer(line, Reply::Started { probe_ns, test_block })?;
        loop {
            match line.receive() {
                Ok(request) => answer(line, self.fulfil(request))?,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn fulfil(&mut self, request: Request) -> Reply {
        let reply = match request {
            Request::Probe => Ok(Reply::Probed(self.stopwatch.probe())),
            Request::Begin(id, block) => self.stopwatch.begin(&block).map(|run| {
                self.runs.insert(id, run);
                Reply::Done
            }),
            Request::Run { run, budget_us, crowding } => {
                let run = self.runs.get_mut(&run).expect("the lane knows which runs are here");
                self.stopwatch.expect_crowding(crowding);
                self.stopwatch.run(run, budget_us).map(Reply::Ran)
            }
            Request::End(id) => {
                self.runs.remove(&id);
                Ok(Reply::Done)
            }
        };
        reply.unwrap_or_else(|error| Reply::Failed(clipped(error)))
    }
}
