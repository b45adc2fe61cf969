//! The scenario's time, which all processes on a machine read alike from its monotonic clock.

use crate::{machine::Clock, records::files};
use rustix::time::{ClockId, clock_gettime};
use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

const START_SOUGHT_EVERY: Duration = Duration::from_millis(50);

/// Validators start before the scenario does, so they learn its start from a file. Clones share it.
#[derive(Clone, Debug)]
pub struct ScenarioClock {
    file: Arc<PathBuf>,
    start_s: Arc<OnceLock<f64>>,
}

fn monotonic_s() -> f64 {
    let now = clock_gettime(ClockId::Monotonic);
    now.tv_sec as f64 + now.tv_nsec as f64 / 1e9
}

impl ScenarioClock {
    pub fn new(file: PathBuf) -> Self {
        Self { file: Arc::new(file), start_s: Arc::default() }
    }

    /// Tells every process that the scenario's time is now `time_s`, which may be negative.
    pub fn set(&self, time_s: f64) -> anyhow::Result<()> {
        files::write_json(&self.file, self.start_s.get_or_init(|| monotonic_s() - time_s))
    }

    /// Seconds since the start, negative before it. `None` until the start is set.
    pub fn seconds(&self) -> Option<f64> {
        if self.start_s.get().is_none() {
            let start_s = files::read_json(&self.file).ok()?;
            self.start_s.get_or_init(|| start_s);
        }
        self.start_s.get().map(|start_s| monotonic_s() - start_s)
    }

    /// The time since the start. `None` before it.
    pub fn now(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.seconds()?).ok()
    }

    /// Like [`Self::now`], but zero before the start, and at the same small cost throughout. A test
    /// machine reads it inside the work that its lane times, where a look for the file would count.
    pub fn without_io(&self) -> impl Clock + use<> {
        if self.seconds().is_none() {
            let clock = self.clone();
            thread::spawn(move || {
                while !clock.file.exists() || clock.seconds().is_none() {
                    thread::sleep(START_SOUGHT_EVERY);
                }
            });
        }
        let start_s = self.start_s.clone();
        move || {
            let now_s = monotonic_s();
            Duration::from_secs_f64(start_s.get().map_or(0.0, |start_s| (now_s - start_s).max(0.0)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_process_learns_the_start_once_it_is_set() {
        let folder = tempfile::tempdir().unwrap();
        let [supervisor, validator] = [(); 2].map(|()| ScenarioClock::new(folder.path().join("s")));
        assert_eq!(validator.now(), None);
        supervisor.set(1e6).unwrap();
        assert!(validator.now().unwrap() >= Duration::from_secs(1_000_000));
    }
}
