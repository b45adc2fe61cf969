//! This machine's validator processes. Dropping the fleet ends them.

use super::{Site, StartError, attendance::Attendance, session::Session};
use crate::{
    clock::ScenarioClock,
    records::{Measurements, NodeRecord, Silence},
    tell, validator,
};
use anyhow::{Context, Result, bail};
use lattice_protocol::ValidatorId;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::Duration,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Running,
    Paused,
    Down,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    /// Someone else sent it SIGKILL or SIGTERM.
    Killed,
    Failed,
}

#[derive(Default)]
struct Process {
    child: Option<Child>,
    is_paused: bool,
    /// How it ended, if the scenario did not end it. It then stays down, since whoever killed it
    /// may start it again from its recorded command.
    loss: Option<Loss>,
}

pub struct Fleet<'a> {
    site: &'a Site,
    pub clock: ScenarioClock,
    program: PathBuf,
    cpu_share: f64,
    processes: BTreeMap<ValidatorId, Process>,
}

fn signal(child: &Child, signal: Signal) -> io::Result<()> {
    Ok(kill_process(Pid::from_child(child), signal)?)
}

impl<'a> Fleet<'a> {
    /// Starts nothing yet.
    pub(super) fn new(site: &'a Site, session: &Session, clock: ScenarioClock) -> Result<Self> {
        let processes = site.layout.local_validators().map(|id| (id, Process::default())).collect();
        let (program, cpu_share) = (std::env::current_exe()?, session.cpu_share);
        Ok(Self { site, clock, program, cpu_share, processes })
    }

    pub fn validators(&self) -> Vec<ValidatorId> {
        self.processes.keys().copied().collect()
    }

    fn arguments(&self, validator: ValidatorId) -> Vec<OsString> {
        let args = validator::Args {
            run: self.site.folders.out.clone(),
            validator,
            data: self.site.folders.data(validator),
            listen: self.site.layout.listen_address(validator),
            cpu_share: self.cpu_share,
        };
        [args.words(), self.site.own_arguments.clone()].concat()
    }

    pub fn record(&self, validator: ValidatorId) -> NodeRecord {
        let child = self.processes.get(&validator).and_then(|process| process.child.as_ref());
        let words = [self.program.clone().into()].into_iter().chain(self.arguments(validator));
        NodeRecord {
            validator,
            pid: child.map(Child::id),
            api: self.site.layout.api(validator),
            data: self.site.folders.data(validator),
            command: words.map(|word| word.to_string_lossy().into_owned()).collect(),
        }
    }

    /// Must run on the main thread: a validator dies with the thread that started it.
    fn spawn(&self, validator: ValidatorId) -> io::Result<Child> {
        let log =
            File::options().create(true).append(true).open(self.site.folders.log(validator))?;
        // This name still works after a build has replaced the program's file.
        Command::new("/proc/self/exe")
            .arg0(&self.program)
            .args(self.arguments(validator))
            .env(validator::SUPERVISOR, std::process::id().to_string())
            // Ctrl-C then reaches only the supervisor, which does not mistake it for failures.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()
    }

    /// Returns whether a process was started or ended. All signals go out before any slow step.
    pub fn steer(&mut self, wanted: impl Fn(ValidatorId) -> State) -> Result<bool> {
        let (mut killed, mut missing) = (Vec::new(), Vec::new());
        for (&validator, process) in self.processes.iter_mut().filter(|(_, p)| p.loss.is_none()) {
            match (&process.child, wanted(validator)) {
                (None, State::Running) => missing.push(validator),
                (None, _) => {}
                (Some(child), State::Down) => {
                    signal(child, Signal::KILL)?;
                    killed.extend(std::mem::take(process).child);
                }
                (Some(child), state) if process.is_paused != (state == State::Paused) => {
                    process.is_paused = state == State::Paused;
                    signal(child, if process.is_paused { Signal::STOP } else { Signal::CONT })?;
                }
                (Some(_), _) => {}
            }
        }
        killed.iter_mut().try_for_each(|child| child.wait().map(drop))?;
        for &validator in &missing {
            let child = self.spawn(validator);
            let child = child.context(StartError(format!("cannot start validator {validator}")))?;
            self.processes.insert(validator, Process { child: Some(child), ..Process::default() });
        }
        Ok(!killed.is_empty() || !missing.is_empty())
    }

    /// Describes each process that has ended without the scenario's doing.
    pub fn reap(&mut self) -> Result<Vec<String>> {
        let mut ended = Vec::new();
        for (&validator, process) in &mut self.processes {
            if let Some(status) = process.child.as_mut().map_or(Ok(None), Child::try_wait)? {
                let was_killed = status.success() || status.signal() == Some(Signal::KILL.as_raw());
                let loss = Some(if was_killed { Loss::Killed } else { Loss::Failed });
                *process = Process { loss, ..Process::default() };
                ended.push((validator, status));
            }
        }
        let describe = |(validator, status)| {
            let (path, log) = (
                self.site.folders.log(validator),
                fs::read_to_string(self.site.folders.log(validator)),
            );
            let last = log.as_deref().unwrap_or_default().lines().last().unwrap_or_default();
            format!("validator {validator} ended ({status}); {} ends: {last}", path.display())
        };
        Ok(ended.into_iter().map(describe).collect())
    }

    /// Starts every process and awaits `ready`, unless one of them ends first.
    pub async fn while_starting<T>(&mut self, ready: impl Future<Output = T>) -> Result<T> {
        self.steer(|_| State::Running)?;
        tokio::pin!(ready);
        loop {
            if let Ok(ready) = tokio::time::timeout(Duration::from_millis(500), &mut ready).await {
                return Ok(ready);
            }
            if let Some(ended) = self.reap()?.into_iter().next() {
                bail!(StartError(ended));
            }
        }
    }

    /// Copies a validator's data. Its process is stopped meanwhile, or the copy would be torn.
    pub fn back_up(&self, validator: ValidatorId, event: usize) -> Result<()> {
        let process = &self.processes[&validator];
        let running = process.child.as_ref().filter(|_| !process.is_paused);
        if let Some(child) = running {
            signal(child, Signal::STOP)?;
            let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(child)), halted)?;
        }
        self.site.folders.back_up(validator, event)?;
        Ok(running.map_or(Ok(()), |child| signal(child, Signal::CONT))?)
    }

    /// Only a kill from outside excuses a silent node, or the absence of its whole machine.
    pub fn explain_silences(
        &self,
        measurements: &mut Measurements,
        attendance: &Attendance,
        now_s: f64,
    ) {
        let loss = |validator| self.processes.get(&validator).and_then(|process| process.loss);
        let excused = |&silence: &Silence| match loss(silence.validator) {
            Some(Loss::Killed) => vec![silence],
            Some(_) => Vec::new(),
            None => attendance.excused(self.site.layout.host_of(silence.validator), silence, now_s),
        };
        let certain = std::mem::take(&mut measurements.silences);
        measurements.silences = certain.iter().flat_map(excused).collect();
        measurements.unanswered.extend(certain);
        measurements.failed = self.validators();
        measurements.failed.retain(|&validator| loss(validator) == Some(Loss::Failed));
    }
}

impl Drop for Fleet<'_> {
    fn drop(&mut self) {
        if let Err(error) = self.steer(|_| State::Down) {
            tell!("warning: cannot stop the validators: {error:#}");
        }
    }
}
