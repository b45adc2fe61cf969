//! Keeps a lane supplied with a worker, and decides which block is to blame when one ends.

use super::{
    Cause, Crash, Fatal, RunLost,
    process::{Death, Process},
    wire::{Reply, Request, RunId},
};
use crate::{LaneFigures, LocalError, Slice};
use lattice_protocol::{Block, BlockRef};
use std::{
    collections::VecDeque,
    process::Command,
    time::{Duration, Instant},
};

/// For building the executor, which may load a chain's state.
const START_LIMIT: Duration = Duration::from_secs(300);
/// Until the lane knows its machine's speed.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(12);
/// Far more blocks than a lane has open.
const SUSPECTS: usize = 1024;
/// How long `status` warns of a crash.
const WARNING_TIME: Duration = Duration::from_secs(600);

/// A run's address.
pub struct Ticket {
    run: RunId,
    block: BlockRef,
    /// How many workers had ended when it began.
    generation: u64,
}

pub struct Supervisor {
    command: Box<dyn Fn() -> Command + Send>,
    worker: Option<Process>,
    pub call_limit: Duration,
    pub test_block: Option<Block>,
    runs_begun: RunId,
    probe_ns: u32,
    /// Blocks under which a worker has ended, the latest first, and whether they are to blame.
    suspects: VecDeque<(BlockRef, Option<Fatal>)>,
    deaths: u64,
    last_crash: Option<(Crash, Instant)>,
    /// The CPU time of the workers that have ended.
    past_cpu_ns: u64,
}

impl Supervisor {
    pub fn start(command: Box<dyn Fn() -> Command + Send>) -> Result<Self, LocalError> {
        let mut supervisor = Self {
            command,
            worker: None,
            call_limit: FIRST_CALL_LIMIT,
            test_block: None,
            runs_begun: 0,
            probe_ns: 0,
            suspects: VecDeque::new(),
            deaths: 0,
            last_crash: None,
            past_cpu_ns: 0,
        };
        supervisor.worker()?;
        Ok(supervisor)
    }

    /// If the worker cannot give one, the last is the best guess. No block is timed meanwhile.
    pub fn probe(&mut self) -> u32 {
        match self.ask(&Request::Probe, None) {
            Ok(Reply::Probed(probe_ns)) => self.probe_ns = probe_ns,
            answer => tracing::debug!(?answer, "no probe"),
        }
        self.probe_ns
    }

    pub fn begin(&mut self, block: &Block) -> Result<Ticket, LocalError> {
        let (run, reference) = (self.runs_begun, block.reference());
        if let Some(Some(fatal)) = self.finding_on(reference) {
            return Err(fatal.into());
        }
        self.runs_begun += 1;
        self.ask(&Request::Begin(run, *block), Some(reference))?;
        Ok(Ticket { run, block: reference, generation: self.deaths })
    }

    pub fn run(
        &mut self,
        ticket: &Ticket,
        budget_us: u64,
        crowding: f64,
    ) -> Result<Slice, LocalError> {
        match self.ask_about(ticket, &Request::Run { run: ticket.run, budget_us, crowding })? {
            Reply::Ran(slice) => Ok(slice),
            other => Err(format!("the worker answered out of turn: {other:?}").into()),
        }
    }

    /// It waits, so that a hang in the run's destructor is not laid on the next block.
    pub fn end(&mut self, ticket: &Ticket) {
        _ = self.ask_about(ticket, &Request::End(ticket.run));
    }

    pub fn complete(&self, figures: LaneFigures) -> LaneFigures {
        let recent = self.last_crash.filter(|(_, at)| at.elapsed() < WARNING_TIME);
        LaneFigures {
            cpu_ns: self.past_cpu_ns + self.worker.as_ref().map_or(0, |worker| worker.cpu_ns),
            crashes: self.deaths,
            last_crash: recent.map(|(crash, _)| crash),
            ..figures
        }
    }

    /// Starts one if there is none.
    fn worker(&mut self) -> Result<&mut Process, LocalError> {
        if let Some(worker) = self.worker.take() {
            return Ok(self.worker.insert(worker));
        }
        let start = || -> Result<_, LocalError> {
            let mut worker = Process::start((self.command)())?;
            worker.await_reply(START_LIMIT)?;
            match worker.await_reply(START_LIMIT)? {
                Reply::Started { probe_ns, test_block } => Ok((worker, probe_ns, test_block)),
                other => Err(format!("it answered out of turn: {other:?}").into()),
            }
        };
        let (worker, probe_ns, test_block) =
            start().map_err(|error| format!("cannot start the executor's worker: {error}"))?;
        (self.probe_ns, self.test_block) = (probe_ns, test_block);
        Ok(self.worker.insert(worker))
    }

    fn ask_about(&mut self, ticket: &Ticket, request: &Request) -> Result<Reply, LocalError> {
        if ticket.generation != self.deaths {
            return Err(RunLost.into());
        }
        self.ask(request, Some(ticket.block))
    }

    fn ask(&mut self, request: &Request, block: Option<BlockRef>) -> Result<Reply, LocalError> {
        let limit = self.call_limit;
        match self.worker()?.call(request, limit) {
            Ok(Reply::Failed(error)) => Err(error.into()),
            Ok(reply) => Ok(reply),
            Err(death) => Err(self.bury(&death, block)),
        }
    }

    /// A block gets a second try in a fresh worker, since the memory may have gone to other runs,
    /// or the signal have come from outside. A hang costs too much to see twice.
    fn bury(&mut self, death: &Death, block: Option<BlockRef>) -> LocalError {
        self.past_cpu_ns += self.worker.take().map_or(0, |worker| worker.cpu_ns);
        self.deaths += 1;
        let (cause, detail) = (death.cause, death.detail.as_str());
        let Some(block @ BlockRef { shard, slot, .. }) = block else {
            tracing::warn!(detail, "the executor {cause} outside any block; restarting its worker");
            return RunLost.into();
        };
        self.last_crash = Some((Crash { shard, slot, cause }, Instant::now()));
        let is_to_blame = cause == Cause::Hang || self.finding_on(block).is_some();
        self.suspects.truncate(SUSPECTS - 1);
        self.suspects.push_front((block, is_to_blame.then_some(Fatal(cause))));
        if is_to_blame {
            tracing::error!(shard, slot, detail, "the executor {cause}; giving up on the block");
            return Fatal(cause).into();
        }
        tracing::warn!(shard, slot, detail, "the executor {cause}; trying once more");
        RunLost.into()
    }

    fn finding_on(&self, block: BlockRef) -> Option<Option<Fatal>> {
        self.suspects.iter().find(|(suspect, _)| *suspect == block).map(|&(_, fatal)| fatal)
    }
}
