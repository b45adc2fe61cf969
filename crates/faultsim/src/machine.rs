//! A machine: its drive, and the process on it as that starts, freezes and dies.

use crate::{
    Millis, Rng,
    drive::{Drive, Slowness},
    keys::Keys,
    liar::Liar,
    load::Load,
    plan::{Aftermath, Crash, Host, Moment},
    process::{Cable, Process, Sent},
    seeker::Seeker,
    witness::Deed,
};
use anyhow::{Result, bail};
use lattice_node::{NodeError, Tap};
use lattice_protocol::Secret;
use lattice_store::{DataFile, MemoryDisk};
use rand::{RngExt, SeedableRng};
use std::{sync::Arc, time::Duration};

/// A crash that waits for a send or a write comes anyway after this long.
const FUSE_BURNS: Millis = 2500;
/// The same for one that waits for another leader.
const TERM_ENDS: Millis = 12_000;

pub struct Machine {
    pub host: Host,
    load: Load,
    pub drive: Drive,
    backup: Drive,
    pub process: Option<Process>,
    /// Whether a new operator has taken the seat over.
    pub is_newcomer: bool,
    seeker: Option<Seeker>,
    /// The machine of the operator who is to have this seat, which shares this one's links.
    successor: Option<(Drive, Option<Seeker>)>,
    /// When it is next started, if it is down.
    pub start_at: Millis,
    /// Until when it is frozen, and whether its clock runs on meanwhile.
    pub pause: Option<(Millis, bool)>,
    /// Until when its syncs are slow, and how long each takes.
    pub slow_syncs: (Millis, Millis),
    /// Whether a bit has ever flipped on its drive.
    pub has_rotted: bool,
    /// Or its handovers: a node cannot rebuild either from its other files.
    pub verdicts_have_rotted: bool,
    /// Whether it has ever taken a snapshot from a peer, and so skipped verdicts.
    pub has_skipped: bool,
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
    pub datagrams: Vec<Sent>,
    pub crashed: Option<Aftermath>,
}

impl Machine {
    pub fn new(host: Host, load: Load, rng: Rng) -> Self {
        let (drive, backup, slow_syncs, missed) = <_>::default();
        Self {
            host,
            load,
            drive,
            backup,
            process: None,
            is_newcomer: false,
            seeker: None,
            successor: None,
            start_at: 0,
            pause: None,
            slow_syncs,
            has_rotted: false,
            verdicts_have_rotted: false,
            has_skipped: false,
            missed,
            doom: None,
            rng,
        }
    }

    pub fn is_honest(&self) -> bool {
        self.host.lies.is_none()
    }

    /// The process, if it can answer a client.
    pub fn serving(&self) -> Option<&Process> {
        self.process.as_ref().filter(|_| self.pause.is_none())
    }

    /// Whether it serves, or seeks its seat, with no crash on its way.
    pub fn is_steady(&self) -> bool {
        (self.serving().is_some() || self.seeker.is_some()) && self.doom.is_none()
    }

    pub fn cables(&self) -> impl Iterator<Item = &Cable> {
        let successor = self.successor.iter().flat_map(|(_, seeker)| seeker);
        let seeking = self.seeker.iter().chain(successor).map(|seeker| &seeker.cable);
        self.process.iter().map(|process| &process.cable).chain(seeking)
    }

    pub fn begin_log(&self, keys: &Keys) -> Result<(), NodeError> {
        lattice_node::begin_log(Arc::new(self.drive.clone()), keys.network(), self.host.validator)
    }

    pub fn trust(&self, keys: &Keys) -> Result<(), NodeError> {
        lattice_node::trust(Arc::new(self.drive.clone()), keys.network(), self.host.validator)
    }

    pub fn secret(&self, keys: &Keys) -> Secret {
        let seat = self.host.validator;
        if self.is_newcomer { keys.newcomer(seat) } else { keys.secret(seat).clone() }
    }

    /// The seat's new operator starts with nothing but its key and the genesis file.
    pub fn start_successor(&mut self, keys: &Keys) {
        // Its record is another file than that of a machine that is wiped later.
        self.successor = Some((Drive::default().restored(), None));
        self.restart_successor(keys);
    }

    pub fn restart_successor(&mut self, keys: &Keys) {
        if let Some((drive, seeker)) = &mut self.successor {
            *seeker = Some(Seeker::start(keys, keys.newcomer(self.host.validator), drive.clone()));
        }
    }

    pub fn swap(&mut self, now: Millis) {
        (self.is_newcomer, self.process, self.start_at) = (true, None, now);
        (self.drive, self.seeker) = self.successor.take().expect("it has arrived");
        self.backup = Drive::default();
    }

    pub fn back_up(&mut self) {
        self.backup = self.drive.copy();
    }

    pub fn rot(&mut self, file: DataFile) {
        let has_rotted = self.drive.rot(file, &mut self.rng);
        self.has_rotted |= has_rotted;
        self.verdicts_have_rotted |=
            has_rotted && matches!(file, DataFile::Verdicts | DataFile::Handovers);
    }

    /// A crash on a write can also hit the next start of a machine that is down.
    pub fn doom(&mut self, crash: Crash, now: Millis) {
        match (crash.moment, &self.process) {
            _ if self.doom.is_some() => return,
            (Moment::Write(operations), _) => self.drive.folder.fail_after(operations),
            (Moment::Send(fuse), Some(process)) => process.notebook.open().fuse = Some(fuse),
            (Moment::Now | Moment::NewLeader, Some(_)) => {}
            (_, None) => return,
        }
        let wait = match crash.moment {
            Moment::Now => 0,
            Moment::Write(_) | Moment::Send(_) => FUSE_BURNS,
            Moment::NewLeader => TERM_ENDS,
        };
        self.doom = Some((now.max(self.start_at).saturating_add(wait), crash));
    }

    /// From now on it stays up, or stays down.
    pub fn settle(&mut self, stays_up: bool, now: Millis) {
        self.pause = None;
        self.seeker.take_if(|_| !stays_up);
        let down_for = if stays_up { 0 } else { Millis::MAX };
        if let Some((by, crash)) = &mut self.doom {
            (*by, crash.down_for) = (now, down_for);
        } else if !stays_up {
            self.doom(Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for }, now);
        }
        self.start_at = now.saturating_add(down_for);
    }

    pub fn step(&mut self, keys: &Arc<Keys>, now: Millis, length: Millis) -> Result<Step> {
        let mut step = self.step_own(keys, now, length)?;
        if let Some((_, seeking)) = &mut self.successor
            && let Some(seeker) = seeking
        {
            let (sent, ended) = seeker.run_for(Duration::from_millis(length));
            step.datagrams.extend(sent);
            if ended.transpose()?.is_some() {
                *seeking = None;
            }
        }
        Ok(step)
    }

    fn step_own(&mut self, keys: &Arc<Keys>, now: Millis, length: Millis) -> Result<Step> {
        let mut step = Step::default();
        if self.doom.is_some_and(|(by, _)| now >= by) {
            step.crashed = Some(self.crash(self.drive.copy(), now));
            return Ok(step);
        }
        let (until, each_sync) = self.slow_syncs;
        *self.drive.slowness() = Slowness { each_sync, left: until.saturating_sub(now) };
        if self.process.is_none() && now >= self.start_at {
            match self
                .seek(keys, length, &mut step)
                .map(|found| found.and_then(|()| self.start(keys)))
            {
                Some(Ok(process)) => (self.process, step.started) = (Some(process), true),
                Some(Err(error)) => step.crashed = Some(self.stop_on(error, now)?),
                None => {}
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
        let leader = process.leader();
        process.run_for(time);
        step.ran = true;
        // Here, since it may crash in the very step in which it takes a snapshot.
        self.has_skipped |= process.handle.stats().snapshots_installed > 0;
        step.datagrams = process.take_sent();
        step.deeds = std::mem::take(&mut process.notebook.open().deeds);
        let awaits_leader = self.doom.is_some_and(|(_, crash)| crash.moment == Moment::NewLeader);
        let blown = process.notebook.open().blown.take();
        if let Some(drive) = blown {
            step.crashed = Some(self.crash(drive, now));
        } else if let Some(death) = process.death() {
            step.crashed = Some(self.stop_on(death?, now)?);
        } else if awaits_leader && process.leader() != leader {
            step.crashed = Some(self.crash(self.drive.copy(), now));
        }
        Ok(step)
    }

    /// `None` while the machine does not know its seat.
    fn seek(
        &mut self,
        keys: &Keys,
        length: Millis,
        step: &mut Step,
    ) -> Option<Result<(), NodeError>> {
        if !self.is_newcomer {
            return Some(Ok(()));
        }
        let start = || Seeker::start(keys, self.secret(keys), self.drive.clone());
        let mut seeker = self.seeker.is_none().then(start).or(self.seeker.take())?;
        let ended;
        (step.datagrams, ended) = seeker.run_for(Duration::from_millis(length));
        self.seeker = ended.is_none().then_some(seeker);
        ended
    }

    fn start(&mut self, keys: &Arc<Keys>) -> Result<Process, NodeError> {
        let me = self.host.validator;
        let liar = self.host.lies.clone().map(|lies| {
            Box::new(Liar::new(keys.clone(), me, lies, Rng::from_rng(&mut self.rng)))
                as Box<dyn Tap>
        });
        Process::start(
            keys,
            &self.load,
            (me, self.secret(keys)),
            self.drive.clone(),
            liar,
            self.rng.random(),
        )
    }

    /// Only a write that was made to fail may stop a node.
    fn stop_on(&mut self, error: NodeError, now: Millis) -> Result<Aftermath> {
        match (&error, self.doom) {
            (NodeError::Store(_), Some((_, Crash { moment: Moment::Write(_), .. }))) => {
                Ok(self.crash(self.drive.copy(), now))
            }
            _ => bail!("stopped: {error}"),
        }
    }

    fn crash(&mut self, drive: Drive, now: Millis) -> Aftermath {
        let (_, Crash { aftermath, down_for, .. }) = self.doom.take().expect("a crash was due");
        tracing::info!(?aftermath, down_for, "crashed");
        self.drive = match aftermath {
            Aftermath::Kill => drive,
            Aftermath::PowerCut => drive.after_power_cut(self.rng.random()),
            Aftermath::DamagedJournal => {
                drive.rot(DataFile::JournalEven, &mut self.rng);
                drive.rot(DataFile::JournalOdd, &mut self.rng);
                drive
            }
            Aftermath::RestoredFolder => drive.with_folder(self.backup.folder.copy()),
            Aftermath::EmptyFolder => drive.with_folder(MemoryDisk::new()),
            Aftermath::RestoredMachine => self.backup.copy(),
            Aftermath::CopiedMachine => self.backup.restored(),
            Aftermath::MovedMachine => drive.restored(),
            Aftermath::LostRecord => Drive::default().with_folder(drive.folder.copy()),
            Aftermath::EmptyMachine => Drive::default(),
        };
        (self.process, self.pause, self.missed) = (None, None, Duration::ZERO);
        (self.seeker, self.start_at) = (None, now.saturating_add(down_for));
        aftermath
    }
}
