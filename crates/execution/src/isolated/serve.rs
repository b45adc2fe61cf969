//! The worker's side: it confines itself, and then times its executor for one lane.

use super::wire::{Reply, Request, RunId, WorkerSocket, clipped};
use crate::{
    Clock, CpuShare, Executor, LocalError, Meter, Stopwatch, panics::caught, procfs,
    thread::NICENESS,
};
use rustix::process::{self, Resource, Rlimit, Signal};
use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::fd::AsFd,
    thread,
    time::Duration,
};

/// How often a worker looks whether its other threads have come to rest.
const SETTLING_LOOK: Duration = Duration::from_micros(200);
/// Before a probe. The threads of a pool spin for less than that after their work.
const LOOKS_BEFORE_A_PROBE: usize = 25;

/// Serves the lane whose [`Isolated`](super::Isolated) started this process, until it is gone.
pub fn serve<E: Executor>(executor: impl FnOnce() -> E) -> io::Result<()> {
    let mut line = WorkerSocket(io::stdin().as_fd().try_clone_to_owned()?.into());
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    confine(E::MEMORY_LIMIT)?;
    // This fails if the node died too early for the kernel to be told to end the worker with it.
    answer(&mut line, Reply::Done)?;
    let work = || Desk::new(executor())?.work(&mut line);
    caught(work).unwrap_or_else(|text| answer(&mut line, Reply::Panicked(clipped(text))))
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

fn answer(line: &mut WorkerSocket, reply: Reply) -> io::Result<()> {
    line.send(&(reply, Clock::Process.now().as_nanos() as u64))
}

/// The CPU time of all threads but this one, ended ones included.
fn helpers_time() -> Duration {
    Clock::Process.now().saturating_sub(Clock::Thread.now())
}

/// Whether all other threads have come to rest within so many looks.
fn settle(looks: usize) -> io::Result<bool> {
    for _ in 0..looks {
        if procfs::runnable_threads(std::process::id())? <= 1 {
            return Ok(true);
        }
        thread::sleep(SETTLING_LOOK);
    }
    Ok(false)
}

struct Desk<E: Executor> {
    runs: HashMap<RunId, <Stopwatch<E> as Meter>::Run>,
    stopwatch: Stopwatch<E>,
    /// The run that was served last. It pays for what other threads do until the next is served.
    served: Option<RunId>,
    /// How much of [`helpers_time`] has been counted, by the stopwatch or here.
    counted: Duration,
}

impl<E: Executor> Desk<E> {
    fn new(executor: E) -> io::Result<Self> {
        let stopwatch = Stopwatch::on(Clock::Process, executor, CpuShare::FULL).watching_sleep()?;
        Ok(Self { runs: HashMap::new(), stopwatch, served: None, counted: Duration::ZERO })
    }

    fn work(mut self, line: &mut WorkerSocket) -> io::Result<()> {
        // What the executor does in the background as it starts is no block's work.
        settle(usize::MAX)?;
        let (probe_ns, test_block) = (self.stopwatch.probe(), self.stopwatch.test_block());
        answer(line, Reply::Started { probe_ns, test_block, memory_limit: E::MEMORY_LIMIT })?;
        loop {
            match line.receive() {
                Ok(request) => {
                    let reply = self.fulfil(request);
                    answer(line, reply.unwrap_or_else(|error| Reply::Failed(clipped(error))))?;
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    fn fulfil(&mut self, request: Request) -> Result<Reply, LocalError> {
        match request {
            // Their time would count as the probe's, and so divide itself out of the block's.
            Request::Probe if !settle(LOOKS_BEFORE_A_PROBE)? => {}
            Request::Probe => {
                let before = helpers_time();
                let probe_ns = self.stopwatch.probe();
                let meanwhile = helpers_time().saturating_sub(before);
                self.counted += meanwhile.min(Duration::from_nanos(probe_ns.into()));
                return Ok(Reply::Probed(probe_ns));
            }
            Request::Begin { run: id, block, keeps_calls_short } => {
                let mut run = self.timed(id, |desk| desk.stopwatch.begin(&block))?;
                if keeps_calls_short {
                    run.keep_calls_short();
                }
                self.runs.insert(id, run);
            }
            Request::Run { run: id, budget_us } => {
                return self.timed(id, |Self { runs, stopwatch, .. }| {
                    let run = runs.get_mut(&id).expect("the lane knows which runs are here");
                    let slice = stopwatch.run(run, budget_us)?;
                    Ok(Reply::Ran { slice, has_long_calls: stopwatch.has_long_calls(run) })
                });
            }
            Request::End(id) => _ = self.runs.remove(&id),
            Request::Settle => _ = settle(usize::MAX)?,
        }
        Ok(Reply::Done)
    }

    /// Makes a call that the stopwatch times, once the time since the last one has been charged.
    fn timed<T>(&mut self, id: RunId, call: impl FnOnce(&mut Self) -> T) -> T {
        let payer = self.served.replace(id).and_then(|served| self.runs.get_mut(&served));
        if let Some(run) = payer {
            run.charge(helpers_time().saturating_sub(self.counted));
        }
        let done = call(self);
        self.counted = helpers_time();
        done
    }
}
