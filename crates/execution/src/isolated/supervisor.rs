//! Keeps a lane supplied with a worker, and decides which block is to blame for what goes wrong there.

use super::{
    Crash, Fatal, RunLost,
    account::Account,
    process::{CallTime, Death, Process},
    starter::Starter,
    suspects::Suspects,
    wear::Wear,
    wire::{Reply, Request, RunId},
};
use crate::{
    Fault, Input, LaneFigures, LocalError, Loss, Parts, Sealed, Slice, child::START_LIMIT,
    socket::Files, trouble::Trouble,
};
use lattice_protocol::{Block, BlockRef};
use std::{
    collections::BTreeMap,
    fs::File,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

/// Until the lane knows its machine's speed.
const FIRST_CALL_LIMIT: Duration = Duration::from_secs(12);
/// The contract allows a call so much, and one that sleeps for no longer is no loss.
const LONGEST_SOUND_CALL: Duration = Duration::from_millis(200);
/// A block that has computed past the limit gets this part of it in its second try, whose calls are
/// shorter still. Two whole hangs would take longer than a shard has between its blocks.
const SECOND_TRYS_PART: u32 = 8;
/// A block's code could say that its worker is outdated, so only so many are replaced for it at no cost.
const MOST_OUTDATED: u8 = 2;
/// How long `status` warns of a crash.
const WARNING_TIME: Duration = Duration::from_secs(600);
/// A lane that has no worker for this long shows a fault.
const LONGEST_SOUND_START: Duration = Duration::from_secs(60);

/// A run's address.
#[derive(Clone, Copy)]
pub struct Ticket {
    run: RunId,
    block: BlockRef,
    /// Without its test block a lane could find no block invalid, so nothing is laid on that.
    is_test: bool,
    has_long_calls: bool,
}

fn blamed(ticket: Option<Ticket>) -> Option<BlockRef> {
    ticket.filter(|it| !it.is_test).map(|it| it.block)
}

struct Worker {
    process: Process,
    wear: Wear,
    runs: BTreeMap<RunId, Account>,
    /// The run that it served last, even if that has ended, until its threads have come to rest.
    served: Option<Ticket>,
}

impl Worker {
    /// Makes a call, and believes nothing of the reply that the node can see to be false.
    fn call(
        &mut self,
        request: &Request,
        files: Files<&File>,
        about: Option<Ticket>,
        limits: CallTime,
    ) -> Result<Reply, Death> {
        let handed_bytes: u64 = self.runs.values().map(|it| it.handed_bytes).sum();
        self.process.most_bytes = self.wear.memory_limit().saturating_add(handed_bytes);
        let began = Instant::now();
        let reply = self.process.call(request, files, limits)?;
        let claimed_us = match (request, &reply) {
            (Request::Run { .. }, Reply::Ran { slice, .. }) => slice.time_us,
            (Request::Settle, &Reply::Settled { time_us }) => time_us,
            (Request::Begin { .. }, Reply::Done | Reply::Outdated)
            | (Request::Probe, Reply::Done | Reply::Probed(_))
            | (Request::End(_), Reply::Done)
            | (_, Reply::Failed(_)) => 0,
            _ => return Err(Death::by_crash("its worker answered out of turn".into())),
        };
        if let Some(account) = about.and_then(|it| self.runs.get_mut(&it.run)) {
            account.note_claim(claimed_us, Duration::from_nanos(self.process.last_cpu_ns()))?;
            account.note_call(began.elapsed(), self.process.spent, limits)?;
        }
        Ok(reply)
    }

    /// Found only by the next call, its end would be laid on a block that it never saw.
    fn check(&mut self) -> Result<(), Death> {
        if self.process.line.is_closed() {
            Err(self.process.autopsy())
        } else {
            self.process.weigh()
        }
    }
}

pub struct Supervisor {
    starter: Starter,
    worker: Option<Worker>,
    /// Since when it has had its worker, or has had none.
    since: Instant,
    /// The block that has cost it its worker.
    culprit: Option<BlockRef>,
    /// Whether a call waits for a new worker, where it would fail with [`RunLost`].
    pub is_patient: bool,
    pub limits: CallTime,
    pub test_block: Option<Block>,
    pub takes: Parts,
    runs_begun: RunId,
    probe_ns: u32,
    /// A validator's lanes share them, since a lane without a worker leaves its blocks to the others.
    suspects: Arc<Mutex<Suspects>>,
    pub losses: Vec<Loss>,
    deaths: u64,
    pub last_death: Option<Death>,
    last_crash: Option<(Crash, Instant)>,
    /// The CPU time of the workers that have ended.
    past_cpu_ns: u64,
}

impl Supervisor {
    pub fn new(starter: Starter, suspects: Arc<Mutex<Suspects>>) -> Self {
        Self {
            starter,
            worker: None,
            since: Instant::now(),
            culprit: None,
            is_patient: false,
            limits: FIRST_CALL_LIMIT.into(),
            test_block: None,
            takes: Parts::NONE,
            runs_begun: 0,
            probe_ns: 0,
            suspects,
            losses: Vec::new(),
            deaths: 0,
            last_death: None,
            last_crash: None,
            past_cpu_ns: 0,
        }
    }

    /// Starts one if there is none, and says whether it is ready within `patience`.
    pub fn has_worker_within(&mut self, patience: Duration) -> Result<bool, LocalError> {
        if self.worker.is_none()
            && let Some((process, started, time)) =
                self.starter.look(patience).map_err(|it| Trouble::Unserved.because(it))?
        {
            let wear = Wear::new(process.data_bytes(), started.memory_limit, time);
            (self.probe_ns, self.test_block) = (started.probe_ns, started.test_block);
            self.takes = started.takes;
            self.worker = Some(Worker { process, wear, runs: BTreeMap::new(), served: None });
            self.since = Instant::now();
            if let Some(block) = self.culprit.take() {
                self.lose(Some(block), time);
            }
        }
        Ok(self.worker.is_some())
    }

    pub fn is_ready(&mut self) -> bool {
        if let Some(Err(death)) = self.worker.as_mut().map(Worker::check) {
            self.bury(&death, self.under_way());
        }
        self.has_worker_within(Duration::ZERO).unwrap_or_else(|error| {
            if self.starter.failures.is_power_of_two() {
                tracing::error!(%error, "a lane runs no blocks until its worker starts");
            }
            false
        })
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
        let holds = |it: &Worker| !it.runs.is_empty() && it.wear.has_grown(it.process.data_bytes());
        self.worker.as_ref().is_some_and(holds)
    }

    pub fn may_be_worn(&self, block: BlockRef, has_waited: bool) -> bool {
        let is_worn = |Worker { wear, process, runs, .. }: &Worker| {
            (runs.is_empty() && wear.is_filling_up(process.data_bytes()))
                || (has_waited && wear.may_explain_errors(self.since.elapsed()))
        };
        !self.suspects().is_new_for(block, self.since) && self.worker.as_ref().is_some_and(is_worn)
    }

    pub fn renew(&mut self, block: BlockRef) {
        let BlockRef { shard, slot, .. } = block;
        tracing::warn!(shard, slot, "the executor fails on a block; trying it in a new worker");
        self.suspects().note_new_worker(block);
        self.dismiss(Some(block));
    }

    pub fn begin(&mut self, input: &Input) -> Result<Ticket, LocalError> {
        let (manifest, enclosed) = (&input.manifest, input.enclosed());
        let (run, is_test) = (self.runs_begun, Some(*manifest) == self.test_block.map(Into::into));
        let ticket = Ticket { run, block: manifest.reference(), is_test, has_long_calls: false };
        // Another death would cost all runs, and show nothing.
        let has_runs = self.worker.as_ref().is_some_and(|it| !it.runs.is_empty());
        if has_runs && self.suspects().needs_room(ticket.block) {
            return Err(Trouble::Crowded
                .because("other runs hold the memory that it may need")
                .into());
        }
        self.runs_begun += 1;
        self.leave_for(ticket);
        if let Some(finding) = self.suspects().finding_on(ticket.block) {
            return Err(finding);
        }
        let keeps_calls_short = self.suspects().has_hung(ticket.block);
        let request = Request::Begin { run, manifest: Box::new(*manifest), keeps_calls_short };
        let files = Sealed::files(&enclosed);
        let handed_bytes = enclosed.iter().flatten().map(|it| it.len() as u64).sum();
        // One that waits for its workers asks the next at once.
        loop {
            if self.is_patient {
                self.has_worker_within(START_LIMIT)?;
            }
            let Worker { process, runs, .. } = self.worker.as_mut().ok_or(RunLost)?;
            runs.insert(run, Account::new(process.cpu_time(), handed_bytes));
            let reply = self.ask_with(&request, files, Some(ticket));
            if let Ok(Reply::Done) = reply {
                return Ok(ticket);
            }
            self.worker.iter_mut().for_each(|it| _ = it.runs.remove(&run));
            reply?;
            if self.suspects().note_stall(ticket.block) > MOST_OUTDATED {
                self.dismiss(blamed(Some(ticket)));
                return Err(Trouble::Stalled.because("each worker asks for a new one").into());
            }
            tracing::info!("a path that the executor names is new; restarting its worker");
            self.dismiss(None);
        }
    }

    pub fn run(&mut self, ticket: &mut Ticket, budget_us: u64) -> Result<Slice, LocalError> {
        self.leave_for(*ticket);
        self.worker.as_ref().filter(|it| it.runs.contains_key(&ticket.run)).ok_or(RunLost)?;
        let reply = self.ask(&Request::Run { run: ticket.run, budget_us }, Some(*ticket))?;
        let Reply::Ran { mut slice, has_long_calls } = reply else {
            unreachable!("the reply fits its request");
        };
        ticket.has_long_calls = has_long_calls;
        if slice.result.is_some() {
            slice.time_us += self.settle(Some(*ticket))?;
            self.suspects().note_success(ticket.block);
            self.worker.as_mut().ok_or(RunLost)?.wear.note_result();
        }
        Ok(slice)
    }

    /// It waits, so that a hang in an unfinished run's destructor is not laid on the next block.
    pub fn end(&mut self, ticket: &Ticket) {
        if self.worker.as_mut().is_some_and(|it| it.runs.remove(&ticket.run).is_some()) {
            _ = self.ask(&Request::End(ticket.run), Some(*ticket));
        }
    }

    /// One block's threads must not work in another's time, and it is to blame if they never rest.
    fn leave_for(&mut self, next: Ticket) {
        let served = self.worker.as_ref().and_then(|worker| worker.served);
        if served.is_some_and(|served| served.run != next.run) {
            _ = self.settle(served);
        }
    }

    /// Waits for the executor's threads to rest, and gives the time that their run has yet to report.
    fn settle(&mut self, about: Option<Ticket>) -> Result<u64, LocalError> {
        match self.ask(&Request::Settle, about)? {
            Reply::Settled { time_us } => Ok(time_us),
            _ => unreachable!("the reply fits its request"),
        }
    }

    fn under_way(&self) -> Option<Ticket> {
        let worker = self.worker.as_ref()?;
        worker.served.filter(|served| worker.runs.contains_key(&served.run))
    }

    pub fn complete(&self, figures: LaneFigures) -> LaneFigures {
        let recent = self.last_crash.filter(|(_, at)| at.elapsed() < WARNING_TIME);
        let is_stuck = self.worker.is_none() && self.since.elapsed() > LONGEST_SOUND_START;
        let fault = (is_stuck || self.starter.failures > 0).then_some(Fault::Executor);
        LaneFigures {
            cpu_ns: self.past_cpu_ns
                + self.worker.as_ref().map_or(0, |it| it.process.last_cpu_ns()),
            crashes: self.deaths,
            last_crash: recent.map(|(crash, _)| crash),
            fault: figures.fault.or(fault),
            ..figures
        }
    }

    fn suspects(&self) -> MutexGuard<'_, Suspects> {
        self.suspects.lock().expect("nothing panics under this lock")
    }

    fn ask(&mut self, request: &Request, about: Option<Ticket>) -> Result<Reply, LocalError> {
        self.ask_with(request, [None; 2], about)
    }

    /// The one way into a worker that has started.
    fn ask_with(
        &mut self,
        request: &Request,
        files: Files<&File>,
        about: Option<Ticket>,
    ) -> Result<Reply, LocalError> {
        if self.is_patient {
            self.has_worker_within(START_LIMIT)?;
        }
        let mut limits = self.limits;
        if about.is_some_and(|it| self.suspects().has_overrun(it.block)) {
            limits.computing = (limits.computing / SECOND_TRYS_PART).max(LONGEST_SOUND_CALL);
        }
        let (worker, began) = (self.worker.as_mut().ok_or(RunLost)?, Instant::now());
        let is_timed = matches!(request, Request::Begin { .. } | Request::Run { .. });
        let is_settling = matches!(request, Request::Settle);
        if is_timed || is_settling {
            worker.served = about.filter(|_| is_timed);
        }
        let error = match worker.call(request, files, about, limits) {
            Ok(Reply::Failed(error)) => {
                about
                    .inspect(|it| worker.wear.note_failure(it.block, &error, self.since.elapsed()));
                error.into()
            }
            Ok(reply) => {
                let CallTime { computing, asleep } = worker.process.spent;
                let untimed = if is_timed { asleep } else { asleep + computing };
                if untimed > LONGEST_SOUND_CALL {
                    self.lose(blamed(about), untimed);
                }
                return Ok(reply);
            }
            Err(death) => {
                // A run that has ended answers only for threads that it has left at work.
                let has_ended = |it: &Ticket| is_settling && !worker.runs.contains_key(&it.run);
                let under = about.filter(|it| death.has_computed() || !has_ended(it));
                self.bury(&death.during(request), under)
            }
        };
        self.lose(blamed(about), began.elapsed());
        Err(error)
    }

    fn lose(&mut self, block: Option<BlockRef>, time: Duration) {
        self.losses.push(Loss { block, time_us: time.as_micros() as u64 });
    }

    /// Ends the worker, and gives the runs that it had.
    fn dismiss(&mut self, culprit: Option<BlockRef>) -> Vec<RunId> {
        (self.culprit, self.since) = (culprit, Instant::now());
        let Some(Worker { process, runs, .. }) = self.worker.take() else { return <_>::default() };
        self.past_cpu_ns += process.last_cpu_ns();
        runs.into_keys().collect()
    }

    fn bury(&mut self, death: &Death, under: Option<Ticket>) -> LocalError {
        let (since, lost) = (self.since, self.dismiss(blamed(under)));
        (self.deaths, self.last_death) = (self.deaths + 1, Some(death.clone()));
        let (cause, detail) = (death.cause, death.detail.as_str());
        let Some(Ticket { run, block, has_long_calls, is_test: false }) = under else {
            tracing::warn!(detail, "the executor {cause} outside any block; restarting its worker");
            return RunLost.into();
        };
        let BlockRef { shard, slot, .. } = block;
        self.last_crash = Some((Crash { shard, slot, cause }, Instant::now()));
        let was_alone = lost.iter().all(|&other| other == run);
        let error = self.suspects().note_death(block, death, was_alone, has_long_calls, since);
        if error.is::<Fatal>() {
            tracing::error!(shard, slot, detail, "the executor {cause}; giving up on the block");
        } else {
            tracing::warn!(shard, slot, detail, "the executor {cause}; restarting its worker");
        }
        error
    }
}
