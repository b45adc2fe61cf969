//! Keeps a lane supplied with a worker, and decides which block is to blame when one ends.

use super::{
    Cause, Crash, RunLost,
    process::{Death, Process},
    suspects::Suspects,
    wire::{Reply, Request, RunId},
};
use crate::{LaneFigures, LocalError, Slice};
use lattice_protocol::{Block, BlockRef};
use std::{
    collections::BTreeSet,
    process::Command,
    time::{Duration, Instant},
};

/// For building the executor, which may load a chain's state, until its threads rest.
const START_LIMIT: Duration = Duration::from_secs(300);
/// Until the lane knows its machine's speed.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(12);
/// Runs that hold under this part of the memory limit are not why another fails.
const NEGLIGIBLE_PART: u64 = 64;
/// How long `status` warns of a crash.
const WARNING_TIME: Duration = Duration::from_secs(600);

/// A run's address.
#[derive(Clone, Copy)]
pub struct Ticket {
    run: RunId,
    block: BlockRef,
    has_long_calls: bool,
}

pub struct Supervisor {
    command: Box<dyn Fn() -> Command + Send>,
    worker: Option<Process>,
    pub call_limit: Duration,
    pub test_block: Option<Block>,
    runs_begun: RunId,
    probe_ns: u32,
    /// Those that the worker has.
    runs: BTreeSet<RunId>,
    /// The run that the worker served last, even if it has ended.
    served: Option<Ticket>,
    /// The most memory that the worker has while its runs hold next to none.
    idle_bytes: u64,
    suspects: Suspects,
    deaths: u64,
    pub last_death: Option<Death>,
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
            runs: BTreeSet::new(),
            served: None,
            idle_bytes: 0,
            suspects: Suspects::default(),
            deaths: 0,
            last_death: None,
            last_crash: None,
            past_cpu_ns: 0,
        };
        supervisor.worker()?;
        Ok(supervisor)
    }

    /// If the worker cannot give one, the last is the best guess. No block is timed meanwhile.
    pub fn probe(&mut self) -> u32 {
        // The run under way may have left the probe no memory.
        match self.ask(&Request::Probe, self.under_way()) {
            Ok(Reply::Probed(probe_ns)) => self.probe_ns = probe_ns,
            answer => tracing::debug!(?answer, "no probe"),
        }
        self.probe_ns
    }

    pub fn holds_memory(&self) -> bool {
        let bytes = self.worker.as_ref().and_then(Process::data_bytes);
        !self.runs.is_empty() && bytes.is_some_and(|bytes| bytes > self.idle_bytes)
    }

    pub fn begin(&mut self, block: &Block) -> Result<Ticket, LocalError> {
        let ticket =
            Ticket { run: self.runs_begun, block: block.reference(), has_long_calls: false };
        if let Some(fatal) = self.suspects.finding_on(ticket.block) {
            return Err(fatal.into());
        }
        // The lane makes room after an error. A death would cost all runs, and count against it.
        if self.suspects.needs_room(ticket.block) && self.holds_memory() {
            return Err("other runs hold the memory that it may need".into());
        }
        self.runs_begun += 1;
        self.leave_for(ticket);
        self.served = Some(ticket);
        let keeps_calls_short = self.suspects.has_hung(ticket.block);
        self.ask(
            &Request::Begin { run: ticket.run, block: *block, keeps_calls_short },
            Some(ticket),
        )?;
        self.runs.insert(ticket.run);
        Ok(ticket)
    }

    pub fn run(&mut self, ticket: &mut Ticket, budget_us: u64) -> Result<Slice, LocalError> {
        self.leave_for(*ticket);
        if !self.runs.contains(&ticket.run) {
            return Err(RunLost.into());
        }
        self.served = Some(*ticket);
        match self.ask(&Request::Run { run: ticket.run, budget_us }, Some(*ticket))? {
            Reply::Ran { slice, has_long_calls } => {
                ticket.has_long_calls = has_long_calls;
                if slice.result.is_some() {
                    self.suspects.note_success(ticket.block);
                }
                Ok(slice)
            }
            other => Err(format!("the worker answered out of turn: {other:?}").into()),
        }
    }

    /// It waits, so that a hang in the run's destructor is not laid on the next block.
    pub fn end(&mut self, ticket: &Ticket) {
        if self.runs.remove(&ticket.run) {
            _ = self.ask(&Request::End(ticket.run), Some(*ticket));
        }
    }

    /// One block's threads must not work in another's time, and it is to blame if they never rest.
    fn leave_for(&mut self, next: Ticket) {
        let under_way = self.under_way();
        if self.served.take_if(|served| served.run != next.run).is_some() {
            _ = self.ask(&Request::Settle, under_way);
        }
    }

    fn under_way(&self) -> Option<Ticket> {
        self.served.filter(|served| self.runs.contains(&served.run))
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
                Reply::Started { probe_ns, test_block, memory_limit } => {
                    Ok((worker, probe_ns, test_block, memory_limit))
                }
                other => Err(format!("it answered out of turn: {other:?}").into()),
            }
        };
        let (worker, probe_ns, test_block, memory_limit) =
            start().map_err(|error| format!("cannot start the executor's worker: {error}"))?;
        (self.probe_ns, self.test_block) = (probe_ns, test_block);
        self.idle_bytes = worker.data_bytes().unwrap_or(0) + memory_limit / NEGLIGIBLE_PART;
        Ok(self.worker.insert(worker))
    }

    fn ask(&mut self, request: &Request, about: Option<Ticket>) -> Result<Reply, LocalError> {
        let limit = self.call_limit;
        match self.worker()?.call(request, limit) {
            Ok(Reply::Failed(error)) => Err(error.into()),
            Ok(reply) => Ok(reply),
            // The threads may have been the executor's own, so this gets a second try.
            Err(Death { cause: Cause::Hang, .. }) if matches!(request, Request::Settle) => {
                let detail = format!("its threads worked on for over {limit:.1?}");
                Err(self.bury(&Death { cause: Cause::Abort, has_computed: false, detail }, about))
            }
            Err(death) => Err(self.bury(&death, about)),
        }
    }

    fn bury(&mut self, death: &Death, under: Option<Ticket>) -> LocalError {
        self.past_cpu_ns += self.worker.take().map_or(0, |worker| worker.cpu_ns);
        (self.deaths, self.served) = (self.deaths + 1, None);
        self.last_death = Some(death.clone());
        let lost = std::mem::take(&mut self.runs);
        let (cause, detail) = (death.cause, death.detail.as_str());
        // Without its test block a lane could find no block invalid, so nothing bans that.
        let test_block = self.test_block.map(|block| block.reference());
        let Some(Ticket { run, block, has_long_calls }) =
            under.filter(|it| Some(it.block) != test_block)
        else {
            tracing::warn!(detail, "the executor {cause} outside any block; restarting its worker");
            return RunLost.into();
        };
        let BlockRef { shard, slot, .. } = block;
        self.last_crash = Some((Crash { shard, slot, cause }, Instant::now()));
        let was_alone = lost.iter().all(|&other| other == run);
        if let Some(fatal) =
            self.suspects.note_death(block, cause, was_alone, has_long_calls && death.has_computed)
        {
            tracing::error!(shard, slot, detail, "the executor {cause}; giving up on the block");
            return fatal.into();
        }
        tracing::warn!(shard, slot, detail, "the executor {cause}; trying once more");
        RunLost.into()
    }
}
