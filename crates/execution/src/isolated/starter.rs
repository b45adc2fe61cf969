//! Starts a lane's workers, without making the lane wait while an executor is built.

use super::{
    process::{LOOK, Process},
    wire::{Reply, Started},
};
use crate::{LocalError, child::START_LIMIT, job::back_off_us};
use std::{
    process::Command,
    time::{Duration, Instant},
};

pub struct Starter {
    command: Box<dyn Fn() -> Command + Send>,
    starting: Option<Process>,
    /// When the present start began, or the last one failed.
    since: Instant,
    /// Since a start last succeeded.
    pub failures: u32,
}

impl Starter {
    pub fn new(command: Box<dyn Fn() -> Command + Send>) -> Self {
        Self { command, starting: None, since: Instant::now(), failures: 0 }
    }

    /// Gives a worker and the time that it took, if one is ready within `patience`.
    pub fn look(
        &mut self,
        patience: Duration,
    ) -> Result<Option<(Process, Started, Duration)>, LocalError> {
        let started = self.go_on(patience).map_err(|error| {
            (self.failures, self.since) = (self.failures + 1, Instant::now());
            format!("cannot start the executor's worker: {error}")
        })?;
        Ok(started.inspect(|_| self.failures = 0))
    }

    fn go_on(
        &mut self,
        patience: Duration,
    ) -> Result<Option<(Process, Started, Duration)>, LocalError> {
        let mut process = match self.starting.take() {
            Some(process) => process,
            None if self.since.elapsed() < Duration::from_micros(back_off_us(self.failures)) => {
                return Ok(None);
            }
            None => {
                self.since = Instant::now();
                Process::start((self.command)())?
            }
        };
        if !process.line.has_news_within(patience) {
            if self.since.elapsed() >= START_LIMIT {
                return Err(format!("it took over {START_LIMIT:?}").into());
            }
            self.starting = Some(process);
            return Ok(None);
        }
        match process.await_reply(LOOK.into())? {
            Reply::Started(started) => Ok(Some((process, started, self.since.elapsed()))),
            other => Err(format!("it answered out of turn: {other:?}").into()),
        }
    }
}
