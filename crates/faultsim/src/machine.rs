//! A machine: its disk, and the process on it as that starts, freezes and dies.

use crate::{
    Millis, Rng,
    keys::Keys,
    liar::Liar,
    plan::{Aftermath, Crash, Host, Moment},
    process::Process,
    witness::Deed,
};
use anyhow::{Result, bail};
use lattice_node::{NodeError, Tap};
use lattice_protocol::ValidatorId;
use lattice_store::{MemoryDisk, MemorySigningDisk};
use rand::{RngExt, SeedableRng};
use std::{sync::Arc, time::Duration};

/// A crash that waits for a send or a write comes anyway after this long.
const FUSE_BURNS: Millis = 2500;

pub struct Machine {
    pub host: Host,
    pub disk: Arc<MemoryDisk>,
    backup: MemoryDisk,
    signing: Arc<MemorySigningDisk>,
    pub process: Option<Process>,
    /// When it is next started, if it is down.
    pub start_at: Millis,
    /// Until when it is frozen, and whether its clock runs on meanwhile.
    pub pause: Option<(Millis, bool)>,
    missed: Duration,
    /// A crash that is on its way, and the time by which it comes.
    doom: Option<(Millis, Crash)>,
    rng: Rng,
}

/// What a machine did in one step.
#[derive(Default)]
pub struct Step {
    pub started: bool,
    pub ran: bool,
    pub deeds: Vec<Deed>,
    pub datagrams: Vec<(ValidatorId, Vec<u8>)>,
    pub lost_disk: bool,
}

impl Machine {
    pub fn new(host: Host, rng: Rng) -> Self {
        let (disk, backup, signing, missed) = <_>::default();
        Self {
            host,
            disk,
            backup,
            signing,
            process: None,
            start_at: 0,
            pause: None,
            missed,
            doom: None,
            rng,
        }
    }

    /// The process, if it can answer a client.
    pub fn serving(&self) -> Option<&Process> {
        self.process.as_ref().filter(|_| self.pause.is_none())
    }

    pub fn back_up(&mut self) {
        self.backup = self.disk.copy();
    }

    /// A crash on a write can also hit the next start of a machine that is down.
    pub fn doom(&mut self, crash: Crash, now: Millis) {
        match (crash.moment, &self.process) {
            _ if self.doom.is_some() => return,
            (Moment::Write(operations), _) => self.disk.fail_after(operations),
            (Moment::Send(fuse), Some(process)) => process.notebook.open().fuse = Some(fuse),
            (Moment::Now, Some(_)) => {}
            (_, None) => return,
        }
        let wait = if crash.moment == Moment::Now { 0 } else { FUSE_BURNS };
        self.doom = Some((now.max(self.start_at) + wait, crash));
    }

    /// From now on it stays up, or stays down.
    pub fn settle(&mut self, stays_up: bool, now: Millis) {
        self.pause = None;
        let down_for = if stays_up { 0 } else { Millis::MAX };
        if let Some((by, crash)) = &mut self.doom {
            (*by, crash.down_for) = (now, down_for);
        } else if !stays_up {
            self.doom(Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for }, now);
        }
        self.start_at = now.saturating_add(down_for);
    }

    pub fn step(&mut self, keys: &Arc<Keys>, now: Millis, length: Millis) -> Result<Step> {
        let mut step = Step::default();
        if self.doom.is_some_and(|(by, _)| now >= by) {
            step.lost_disk = self.crash(self.disk.copy(), now);
            return Ok(step);
        }
        if self.process.is_none() && now >= self.start_at {
            match self.start(keys) {
                Ok(process) => (self.process, step.started) = (Some(process), true),
                Err(error) => step.lost_disk = self.stop_on(error, now)?,
            }
        }
        let Some(process) = &mut self.process else { return Ok(step) };
        let time = Duration::from_micros(length * self.host.clock_permille);
        self.pause = self.pause.filter(|&(until, _)| now < until);
        if let Some((_, clock_runs)) = self.pause {
            self.missed += time * u32::from(clock_runs);
            return Ok(step);
        }
        if !self.missed.is_zero() {
            process.skip(std::mem::take(&mut self.missed));
        }
        process.run_for(time);
        step.ran = true;
        step.datagrams = process.cable.outgoing.try_iter().collect();
        step.deeds = std::mem::take(&mut process.notebook.open().deeds);
        let blown = process.notebook.open().blown.take();
        if let Some(disk) = blown {
            step.lost_disk = self.crash(disk, now);
        } else if let Some(death) = process.death() {
            step.lost_disk = self.stop_on(death?, now)?;
        }
        Ok(step)
    }

    fn start(&mut self, keys: &Arc<Keys>) -> Result<Process, NodeError> {
        let me = self.host.validator;
        let liar = self.host.lies.clone().map(|lies| {
            Box::new(Liar::new(keys.clone(), me, lies, Rng::from_rng(&mut self.rng)))
                as Box<dyn Tap>
        });
        Process::start(keys, me, (self.disk.clone(), self.signing.clone()), liar, self.rng.random())
    }

    /// Only a write that was made to fail may stop a node.
    fn stop_on(&mut self, error: NodeError, now: Millis) -> Result<bool> {
        match (&error, self.doom) {
            (NodeError::Store(_), Some((_, Crash { moment: Moment::Write(_), .. }))) => {
                Ok(self.crash(self.disk.copy(), now))
            }
            _ => bail!("stopped: {error}"),
        }
    }

    /// Returns whether the disk lost what had been synced.
    fn crash(&mut self, disk: MemoryDisk, now: Millis) -> bool {
        let (_, Crash { aftermath, down_for, .. }) = self.doom.take().expect("a crash was due");
        tracing::info!(?aftermath, down_for, "crashed");
        self.disk = Arc::new(match aftermath {
            Aftermath::Kill => disk,
            Aftermath::PowerCut => disk.crash(self.rng.random()),
            Aftermath::Rollback => self.backup.copy(),
            Aftermath::Wipe => MemoryDisk::new(),
        });
        (self.process, self.pause, self.missed) = (None, None, Duration::ZERO);
        self.start_at = now.saturating_add(down_for);
        matches!(aftermath, Aftermath::Rollback | Aftermath::Wipe)
    }
}
