//! One try at preparing one code.

use super::{Failure, Prepared};
use crate::{
    Cause, Confinement, Death, Executor, LocalError, Sealed, child::serve_confined,
    confinement::Said, isolated::Process, panics::caught, socket::clipped, thread_cpu_time,
};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, Write},
    process::Command,
    time::Duration,
};

/// What a process costs, however little the kernel's coarse count shows.
const LEAST_COST: Duration = Duration::from_millis(10);

/// Where an executor's code is prepared, and on which terms.
pub struct Preparer {
    /// On the reference machine.
    pub(super) limit: Duration,
    pub(super) most_bytes: u64,
    place: Placement,
}

enum Placement {
    Process(Box<dyn Fn() -> Command + Send + Sync>),
    Thread(fn(&[u8], &File) -> Report),
}

#[derive(Serialize, Deserialize)]
enum Report {
    Written,
    Invalid,
    Failed(String),
}

impl Preparer {
    /// Each try has a new process, so no code can leave anything behind for another. `command` must lead
    /// to [`serve_preparation`].
    pub fn isolated<E: Executor>(command: impl Fn() -> Command + Send + Sync + 'static) -> Self {
        Self::of::<E>(Placement::Process(Box::new(command)))
    }

    /// On a thread of the node, which cannot be ended. A try that took too long is discarded afterwards.
    pub fn trusting<E: Executor>() -> Self {
        Self::of::<E>(Placement::Thread(work::<E>))
    }

    fn of<E: Executor>(place: Placement) -> Self {
        Self { limit: E::PREPARATION_LIMIT, most_bytes: E::PREPARED_BYTES, place }
    }

    /// Waits for the outcome, and gives it with the time for which it held a core or a place.
    pub(crate) fn prepare(
        &self,
        code: &Sealed,
        limit: Duration,
    ) -> (Result<Prepared, Failure>, Duration) {
        let mut cost = LEAST_COST;
        (self.try_once(code, limit, &mut cost), cost)
    }

    fn try_once(
        &self,
        code: &Sealed,
        limit: Duration,
        cost: &mut Duration,
    ) -> Result<Prepared, Failure> {
        let unable = |error: io::Error| Failure::Missing(error.to_string());
        let output = Sealed::blank().map_err(unable)?;
        let (report, computed) = match &self.place {
            Placement::Thread(work) => {
                let began = thread_cpu_time();
                let report = work(code, &output);
                *cost = (thread_cpu_time() - began).max(*cost);
                (report, *cost)
            }
            Placement::Process(command) => {
                let mut process = Process::start(command()).map_err(unable)?;
                let report = process.ask(&(), [Some(code.file()), Some(&output)], limit.into());
                let (computed, asleep) = (process.cpu_time(), process.spent.asleep);
                *cost = (computed + asleep).max(*cost);
                (report.map_err(|death| failure(death, limit, asleep))?, computed)
            }
        };
        match report {
            _ if computed > limit => Err(Failure::TooSlow(limit)),
            Report::Failed(error) => Err(Failure::Crashed(error)),
            Report::Invalid => Ok(None),
            Report::Written => match output.metadata().map_err(unable)?.len() {
                bytes if bytes > self.most_bytes / 16 => Err(Failure::TooLarge(bytes)),
                _ => Sealed::seal(output).map(Some).map_err(|it| Failure::Crashed(it.to_string())),
            },
        }
    }
}

fn failure(death: Death, limit: Duration, asleep: Duration) -> Failure {
    match death.cause {
        // A stalled disk or a stop can strike all validators at once, so only computing says anything of the code.
        _ if asleep > limit && !death.has_computed => Failure::Missing(death.to_string()),
        Cause::Hang => Failure::TooSlow(limit),
        Cause::Panic | Cause::Abort => Failure::Crashed(death.to_string()),
        // As in a worker, that is most likely the executor's own fault, and so on all validators.
        Cause::Trespass | Cause::Unconfinable => Failure::Missing(death.to_string()),
    }
}

/// Makes one try for the [`Preparer`] that started this process. It builds no executor.
pub fn serve_preparation<E: Executor>(confinement: &Confinement) -> io::Result<()> {
    serve_confined::<E>(confinement, E::MEMORY_LIMIT, |line, _| {
        let ((), files) = line.receive_with_files()?;
        let [Some(code), Some(output)] = files? else {
            return Err(io::ErrorKind::InvalidInput.into());
        };
        line.send(&Said::Ok(work::<E>(&Sealed::seal(code)?, &output)))
    })
}

fn work<E: Executor>(code: &[u8], mut output: &File) -> Report {
    let work = || -> Result<Report, LocalError> {
        let Some(prepared) = E::prepare(code)? else { return Ok(Report::Invalid) };
        output.write_all(&prepared)?;
        Ok(Report::Written)
    };
    let done = caught(work).unwrap_or_else(|text| Err(format!("it panicked: {text}").into()));
    done.unwrap_or_else(|error| Report::Failed(clipped(error)))
}
