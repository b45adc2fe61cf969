//! An executor is someone else's code on hostile input, so it runs in a worker process, where its
//! crash or hang cannot hurt the node. The [`Stopwatch`](crate::Stopwatch) goes with it, so a slice
//! costs one round trip, and none of that counts as the block's time.

mod process;
mod serve;
mod supervisor;
mod suspects;
mod wire;

pub use serve::serve;

use crate::{LaneFigures, LocalError, Meter, Slice};
use lattice_protocol::Block;
use serde::{Deserialize, Serialize};
use std::{
    process::Command,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use supervisor::{Supervisor, Ticket};

/// The block has crashed the executor twice or hung it in a short call, and will not be run here again. That may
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
}

/// Dropping it frees the run in the worker.
pub struct IsolatedRun {
    meter: Isolated,
    ticket: Ticket,
}

impl Isolated {
    /// Starts a worker, and waits until its executor has run a probe. `command` must lead to
    /// [`serve`]. The kernel ends a worker with the thread that started it.
    pub fn start(command: impl Fn() -> Command + Send + 'static) -> Result<Self, LocalError> {
        let supervisor = Supervisor::start(Box::new(command))?;
        Ok(Self { supervisor: Arc::new(Mutex::new(supervisor)) })
    }

    /// A lane's figures, with what only its workers can tell.
    pub fn complete(&self, figures: LaneFigures) -> LaneFigures {
        self.supervisor().complete(figures)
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

    fn test_block(&mut self) -> Option<Block> {
        self.supervisor().test_block
    }

    fn limit_calls(&mut self, time_us: u64) {
        self.supervisor().call_limit = Duration::from_micros(time_us);
    }

    fn holds_memory(&mut self) -> bool {
        self.supervisor().holds_memory()
    }

    fn last_death(&self) -> Option<String> {
        self.supervisor().last_death.as_ref().map(ToString::to_string)
    }

    fn begin(&mut self, block: &Block) -> Result<IsolatedRun, LocalError> {
        let ticket = self.supervisor().begin(block)?;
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
