//! An executor is someone else's code on hostile input, so it runs in a worker process, where its
//! crash or hang cannot hurt the node. The [`Stopwatch`](crate::Stopwatch) goes with it, so a slice
//! costs one round trip, and none of that counts as the block's time.

mod account;
mod once;
mod process;
mod serve;
mod starter;
mod supervisor;
mod suspects;
mod wear;
mod wire;

pub use once::{answer_once, ask_once};
pub use process::Death;
pub(crate) use process::Process;
pub use serve::serve;

use crate::{
    Input, LaneFigures, LocalError, Loss, Meter, Parts, ProbeCheck, Slice, child::START_LIMIT,
};
use lattice_protocol::{Block, BlockRef, LaneCount};
use serde::{Deserialize, Serialize};
use starter::Starter;
use std::{
    process::Command,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};
use supervisor::{Supervisor, Ticket};

/// Wrong settings show within this time. A node that has waited so long votes without its workers.
const FIRST_START_AWAITED: Duration = Duration::from_secs(2);
/// How often an idle lane looks whether its worker has ended, and whether a new one is ready.
const IDLE_WORKERS_LOOK: Duration = Duration::from_millis(500);
const STARTING_WORKERS_LOOK: Duration = Duration::from_millis(10);

/// The block has crashed the executor twice or computed past the limit in a short call, and will not be run here again. That may
/// be this machine's fault, so it is a reason to pass and never to object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the executor {0} on this block")]
pub struct Fatal(pub Cause);

/// The run has ended with its worker. The block can be begun again at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the executor's worker was restarted")]
pub struct RunLost;

/// Why a worker ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    #[error("panicked")]
    Panic,
    /// A signal or an exit. Running out of memory or stack ends this way.
    #[error("crashed")]
    Abort,
    #[error("hung")]
    Hang,
    /// It tried what a confined process may not do.
    #[error("broke its confinement")]
    Trespass,
    #[error("cannot be confined")]
    Unconfinable,
}

/// The block that a worker was running when it ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the executor {cause} on shard {shard}, slot {slot}")]
pub struct Crash {
    pub shard: u16,
    pub slot: u32,
    pub cause: Cause,
}

/// A [`Meter`] whose executor is in a worker process. Clones share the worker.
#[derive(Clone)]
pub struct Isolated {
    supervisor: Arc<Mutex<Supervisor>>,
    check: Option<ProbeCheck>,
}

/// Dropping it frees the run in the worker.
pub struct IsolatedRun {
    meter: Isolated,
    ticket: Ticket,
}

impl Isolated {
    /// Starts a worker, and waits until its executor has run a probe. Its calls wait likewise for any
    /// later one. `command` must lead to [`serve`].
    pub fn start(command: impl Fn() -> Command + Send + 'static) -> Result<Self, LocalError> {
        let mut supervisor = Supervisor::new(Starter::new(Box::new(command)), Arc::default());
        supervisor.has_worker_within(START_LIMIT)?;
        supervisor.is_patient = true;
        Ok(Self::of(supervisor))
    }

    /// Starts a worker for each lane, side by side. It fails only if all of them soon do.
    pub fn for_lanes(
        lanes: LaneCount,
        command: impl Fn() -> Command + Clone + Send + 'static,
    ) -> Result<Vec<Self>, LocalError> {
        let (suspects, began) = (Arc::default(), Instant::now());
        let new =
            |_| Supervisor::new(Starter::new(Box::new(command.clone())), Arc::clone(&suspects));
        let mut all = Vec::from_iter((0..lanes.get()).map(new));
        let begun = Vec::from_iter(all.iter_mut().map(|it| it.has_worker_within(Duration::ZERO)));
        let mut outcome = Ok(true);
        for (supervisor, begun) in all.iter_mut().zip(begun) {
            let patience = FIRST_START_AWAITED.saturating_sub(began.elapsed());
            outcome = begun.and_then(|_| supervisor.has_worker_within(patience));
            if outcome.is_ok() {
                break;
            }
        }
        outcome.map(|_| all.into_iter().map(Self::of).collect())
    }

    fn of(supervisor: Supervisor) -> Self {
        Self { supervisor: Arc::new(Mutex::new(supervisor)), check: None }
    }

    /// It is then ready only once its probe has passed.
    pub fn under(self, check: ProbeCheck) -> Self {
        Self { check: Some(check), ..self }
    }

    fn supervisor(&self) -> MutexGuard<'_, Supervisor> {
        self.supervisor.lock().expect("nothing panics under this lock")
    }
}

impl Meter for Isolated {
    type Run = IsolatedRun;

    fn probe(&mut self) -> u32 {
        self.supervisor().probe()
    }

    fn samples(&self) -> bool {
        true
    }

    fn spends_its_time(&self) -> bool {
        true
    }

    fn takes(&self) -> Parts {
        self.supervisor().takes
    }

    fn test_block(&mut self) -> Option<Block> {
        self.supervisor().test_block
    }

    fn limit_calls(&mut self, time_us: u64) {
        self.supervisor().limits = Duration::from_micros(time_us).into();
    }

    fn allow_sleep(&mut self, time_us: u64) {
        let limit = &mut self.supervisor().limits.asleep;
        *limit = Duration::from_micros(time_us).max(*limit);
    }

    fn is_ready(&mut self) -> bool {
        let Some(check) = &self.check else { return self.supervisor().is_ready() };
        check.admits(&mut Self { supervisor: self.supervisor.clone(), check: None }) == Ok(true)
    }

    fn longest_rest(&self, is_ready: bool) -> Option<Duration> {
        Some(if is_ready { IDLE_WORKERS_LOOK } else { STARTING_WORKERS_LOOK })
    }

    fn complete(&self, figures: LaneFigures) -> LaneFigures {
        self.supervisor().complete(figures)
    }

    fn take_losses(&mut self) -> Vec<Loss> {
        std::mem::take(&mut self.supervisor().losses)
    }

    fn may_be_worn(&mut self, block: BlockRef, has_waited: bool) -> bool {
        self.supervisor().may_be_worn(block, has_waited)
    }

    fn renew(&mut self, block: BlockRef) {
        self.supervisor().renew(block);
    }

    fn holds_memory(&mut self) -> bool {
        self.supervisor().holds_memory()
    }

    fn last_death(&self) -> Option<String> {
        self.supervisor().last_death.as_ref().map(ToString::to_string)
    }

    fn begin(&mut self, input: &Input) -> Result<IsolatedRun, LocalError> {
        let ticket = self.supervisor().begin(input)?;
        Ok(IsolatedRun { meter: self.clone(), ticket })
    }

    fn run(&mut self, run: &mut IsolatedRun, budget_us: u64) -> Result<Slice, LocalError> {
        self.supervisor().run(&mut run.ticket, budget_us)
    }
}

impl Drop for IsolatedRun {
    fn drop(&mut self) {
        self.meter.supervisor().end(&self.ticket);
    }
}
