//! One try at preparing one code.

use super::{LARGEST_PART, Prepared};
use crate::{
    Confinement, Death, Executor, LocalError, Sealed,
    child::serve_confined,
    confinement::Said,
    isolated::Process,
    panics::caught,
    socket::clipped,
    thread_cpu_time,
    trouble::{Failure, Trouble},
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
    memory_limit: u64,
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
    Panicked(String),
}

/// Why a try gave nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Setback {
    #[error("its code was not prepared within {0:.1?}")]
    TooSlow(Duration),
    #[error("its prepared code has {0} bytes, which is over a sixteenth of `PREPARED_BYTES`")]
    TooLarge(u64),
    #[error("its code could not be prepared: {0}")]
    Other(#[from] Failure),
}

impl Setback {
    pub fn trouble(&self) -> Trouble {
        match self {
            Self::TooSlow(_) | Self::TooLarge(_) => Trouble::Excessive,
            Self::Other(failure) => failure.trouble,
        }
    }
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
        let (limit, most_bytes) = (E::PREPARATION_LIMIT, E::PREPARED_BYTES);
        Self { limit, most_bytes, memory_limit: E::MEMORY_LIMIT, place }
    }

    /// Waits for the outcome, and gives it with the time for which it held a core or a place.
    pub(crate) fn prepare(
        &self,
        code: &Sealed,
        limit: Duration,
    ) -> (Result<Prepared, Setback>, Duration) {
        let mut cost = LEAST_COST;
        (self.try_once(code, limit, &mut cost), cost)
    }

    fn try_once(
        &self,
        code: &Sealed,
        limit: Duration,
        cost: &mut Duration,
    ) -> Result<Prepared, Setback> {
        let unable = |error: io::Error| Trouble::Unserved.because(error);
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
                process.most_bytes = self.memory_limit.saturating_add(code.len() as u64);
                let report = process.ask(&(), [Some(code.file()), Some(&output)], limit.into());
                let (computed, asleep) = (process.cpu_time(), process.spent.asleep);
                *cost = (computed + asleep).max(*cost);
                (report.map_err(|death| setback(death, limit))?, computed)
            }
        };
        match report {
            _ if computed > limit => Err(Setback::TooSlow(limit)),
            Report::Failed(error) => Err(Trouble::in_words(&error).because(error).into()),
            Report::Panicked(text) => {
                Err(Trouble::Crashed.because(format!("it panicked: {text}")).into())
            }
            Report::Invalid => Ok(None),
            // Only a sealed file's length can be believed.
            Report::Written => match Sealed::seal(output).map_err(unable)? {
                prepared if prepared.len() as u64 > self.most_bytes / LARGEST_PART => {
                    Err(Setback::TooLarge(prepared.len() as u64))
                }
                prepared => Ok(Some(prepared)),
            },
        }
    }
}

fn setback(death: Death, limit: Duration) -> Setback {
    match death.trouble {
        Trouble::Excessive => Setback::TooSlow(limit),
        trouble => trouble.because(death).into(),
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
    let done = caught(work).unwrap_or_else(|text| Ok(Report::Panicked(clipped(text))));
    done.unwrap_or_else(|error| Report::Failed(clipped(error)))
}
