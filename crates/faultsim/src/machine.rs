//! A machine: its drive, and the process on it as that starts, freezes and dies.

use crate::{
    Millis, Rng,
    address::{Datagram, Site},
    drive::{Drive, Slowness},
    keys::Keys,
    liar::Liar,
    load::Load,
    plan::{Aftermath, Crash, Host, KeyFiles, Moment},
    process::{Cable, Operator, Process, Sent},
    seeker::Seeker,
    witness::Deed,
};
use anyhow::{Result, bail};
use lattice_node::{FoundSeat, NodeError, Tap};
use lattice_protocol::{Anchor, Committee, Seats};
use lattice_store::{DataFile, Disk, MemoryDisk};
use rand::{RngExt, SeedableRng};
use std::{net::SocketAddr, sync::Arc, time::Duration};
use tokio::sync::watch;

/// A crash that waits for a send or a write comes anyway after this long.
const FUSE_BURNS: Millis = 2500;
/// The same for one that waits for another leader.
const TERM_ENDS: Millis = 12_000;

pub struct Machine {
    pub host: Host,
    load: Load,
    /// With the genesis file that it has.
    pub keys: Arc<Keys>,
    pub key_files: KeyFiles,
    pub site: Site,
    pub drive: Drive,
    backup: (Drive, Arc<Keys>),
    /// Whether its seat is occupied in the latest era that any node has shown.
    pub is_seated: bool,
    /// A leaver's, before it has lost its seat.
    is_vacant: bool,
    /// A leaver's, once it has deleted its folder. Only a fault brings it back.
    has_departed: bool,
    pub process: Option<Process>,
    /// Whether a new operator has taken the seat over.
    pub is_newcomer: bool,
    seeker: Option<Seeker>,
    /// The machine of the operator who is to have this seat, which shares this one's links.
    successor: Option<(Drive, Option<Seeker>)>,
    /// How the search for a seat has ended in a process that has yet to start its node, and its successor's.
    found: Option<FoundSeat>,
    successor_found: Option<FoundSeat>,
    /// When it is next started, if it is down.
    pub start_at: Millis,
    /// Until when it is frozen, and whether its clock runs on meanwhile.
    pub pause: Option<(Millis, bool)>,
    /// Until when its syncs are slow, and how long each takes.
    pub slow_syncs: (Millis, Millis),
    pub slow_fetching_until: Millis,
    pub has_lost_folder: bool,
    /// As it was just before the last such loss.
    pub lost_drive: Option<Drive>,
    /// Whether it has gone back to an image from before its first vote.
    has_begun_again: bool,
    /// Whether a bit has ever flipped on its drive.
    pub has_rotted: bool,
    /// Or its handovers: a node cannot rebuild either from its other files.
    pub verdicts_have_rotted: bool,
    /// Whether it has ever taken a snapshot from a peer, and so skipped verdicts.
    pub has_skipped: bool,
    /// Tells its tap, if it lies, which seats its node knows of.
    liars_seats: watch::Sender<Seats>,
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
    /// Each with how long after this step it leaves.
    pub datagrams: Vec<(Datagram, Millis)>,
    pub crashed: Option<Aftermath>,
}

impl Step {
    fn send(&mut self, from: SocketAddr, sent: Vec<Sent>) {
        let addressed =
            |Sent { to, datagram, late }| (Datagram { from, to, bytes: datagram }, late);
        self.datagrams.extend(sent.into_iter().map(addressed));
    }
}

impl Machine {
    pub fn new(host: Host, keys: Arc<Keys>, load: Load, rng: Rng) -> Self {
        let (drive, slow_syncs, missed) = <_>::default();
        Self {
            is_seated: keys.is_founder(host.validator),
            is_vacant: host.is_leaver,
            has_departed: false,
            host,
            load,
            backup: (Drive::default(), keys.clone()),
            liars_seats: watch::Sender::new(keys.committee.seats().clone()),
            keys,
            key_files: KeyFiles::All,
            site: Site::First,
            drive,
            process: None,
            is_newcomer: false,
            seeker: None,
            successor: None,
            found: None,
            successor_found: None,
            start_at: 0,
            pause: None,
            slow_syncs,
            slow_fetching_until: 0,
            has_lost_folder: false,
            lost_drive: None,
            has_begun_again: false,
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

    /// Whether it is honest, has a seat, and is in the history of these keys.
    pub fn is_member(&self, keys: &Keys) -> bool {
        self.is_seated && self.may_be_member(keys)
    }

    /// The same, but its seat may be vacant.
    pub fn may_be_member(&self, keys: &Keys) -> bool {
        self.is_honest() && !self.host.is_leaver && self.keys.branch == keys.branch
    }

    /// The process, if it can answer a client.
    pub fn serving(&self) -> Option<&Process> {
        self.process.as_ref().filter(|_| self.pause.is_none())
    }

    /// Whether it serves, or seeks its seat, with no crash on its way.
    pub fn is_steady(&self) -> bool {
        (self.serving().is_some() || self.seeker.is_some()) && self.doom.is_none()
    }

    fn address(&self) -> SocketAddr {
        self.site.of(self.host.validator)
    }

    /// Those that listen at this address, or at any if it is `None`.
    pub fn cables(&self, at: Option<SocketAddr>) -> impl Iterator<Item = &Cable> {
        let is_at = |address| at.is_none_or(|at| at == address);
        let own =
            self.process.iter().map(|it| &it.cable).chain(self.seeker.iter().map(|it| &it.cable));
        let successor = self.successor.iter().flat_map(|(_, seeker)| seeker).map(|it| &it.cable);
        let (is_own, is_successors) =
            (is_at(self.address()), is_at(Site::Newcomer.of(self.host.validator)));
        own.filter(move |_| is_own).chain(successor.filter(move |_| is_successors))
    }

    pub fn begin_log(&self) -> Result<(), NodeError> {
        lattice_node::begin_log(
            Arc::new(self.drive.clone()),
            self.keys.history(),
            self.host.validator,
        )
    }

    pub fn trust(&self) -> Result<(), NodeError> {
        lattice_node::trust(Arc::new(self.drive.clone()), self.keys.history(), self.host.validator)
    }

    pub fn reset(&mut self) -> Result<(), NodeError> {
        self.drive = self.drive.with_folder(MemoryDisk::new());
        lattice_node::reset(Arc::new(self.drive.clone()), self.keys.history(), self.host.validator)
    }

    /// Puts it in another history, and where that history's committee looks for it.
    pub fn enter(&mut self, keys: Arc<Keys>, committee: &Committee) {
        let seat = self.host.validator;
        let logged = committee.addresses(seat).last();
        if self.site == Site::Moved && logged != Some(&self.address().to_string()) {
            self.site = Site::First;
        }
        self.keys = keys;
    }

    /// It has just got a new genesis file. Returns whether its node refused the data folder, which
    /// is then emptied.
    pub fn make_room_for_history(&mut self) -> Result<bool, NodeError> {
        self.drive = self.drive.without_record();
        if let Some((drive, _)) = &mut self.successor {
            *drive = drive.without_record().restored();
            self.restart_successor();
        }
        match lattice_node::check_history(&self.keys.committee, Arc::new(self.drive.clone())) {
            Err(NodeError::BeyondAnchor { .. } | NodeError::OffAnchor) => {
                self.drive = Drive::default()
            }
            checked => return checked.map(|()| false),
        }
        Ok(true)
    }

    pub fn anchor(&self, salt: [u8; 32]) -> Result<Option<Anchor>, NodeError> {
        lattice_node::anchor_in(&self.keys.committee, Arc::new(self.drive.clone()), salt)
    }

    pub fn lacks_a_batch(&self, anchor: &Anchor) -> Result<bool, NodeError> {
        let folder = Arc::new(self.drive.clone());
        Ok(lattice_node::Node::batch_lacking(&self.keys.committee, folder, anchor)?.is_some())
    }

    /// Not while its folder names no seat for its key.
    pub fn can_start(&self) -> bool {
        let known =
            lattice_node::stored_succession(&self.keys.committee, Arc::new(self.drive.copy()));
        known.is_ok_and(|known| known.seat_of(&self.operator().secret.signing_key()).is_some())
    }

    /// The last height that its stopped node would show as final.
    pub fn newest_shown(&self) -> Result<Option<u64>, NodeError> {
        let _span = tracing::error_span!("copy").entered();
        let copy = Process::start(
            &self.keys,
            &self.load,
            self.operator(),
            self.drive.copy(),
            None,
            [0; 32],
        );
        Ok(copy?.handle.settled().finality.as_ref().map(|finality| finality.header.height))
    }

    pub fn operator(&self) -> Operator {
        let (seat, first) = (self.host.validator, Operator::first(&self.keys, self.host.validator));
        match self.key_files {
            _ if self.is_newcomer => Operator { secret: self.keys.newcomer(seat), ..first },
            KeyFiles::All => first,
            KeyFiles::OnlyFirst => Operator { keyring: Vec::new(), ..first },
            KeyFiles::OnlyRotated => Operator { secret: self.keys.spare(seat, 0), ..first },
        }
    }

    /// The seat's new operator starts with nothing but its key and the genesis file.
    pub fn start_successor(&mut self) {
        // Its record is another file than that of a machine that is wiped later.
        self.successor = Some((Drive::default().restored(), None));
        self.restart_successor();
    }

    pub fn restart_successor(&mut self) {
        if let Some((drive, seeker)) = &mut self.successor {
            let secret = self.keys.newcomer(self.host.validator);
            *seeker = Some(Seeker::start(&self.keys, secret, drive.clone(), self.rng.random()));
        }
    }

    pub fn has_successor(&self) -> bool {
        self.successor.is_some()
    }

    pub fn successors_drive(&self) -> Option<&Drive> {
        self.successor.as_ref().map(|(drive, _)| drive)
    }

    pub fn is_successor_seated(&self) -> bool {
        matches!(self.successor, Some((_, None)))
    }

    /// This becomes the machine of `old`'s operator, with all that ails it.
    pub fn take_over_from(&mut self, old: &mut Self) {
        (self.process, self.drive) = (old.process.take(), old.drive.clone());
        (self.start_at, self.pause, self.doom) = (old.start_at, old.pause.take(), old.doom.take());
        (self.keys, self.backup) = (old.keys.clone(), old.backup.clone());
        (self.site, self.has_skipped, self.is_vacant) = (old.site, old.has_skipped, false);
        (self.has_rotted, self.has_departed) =
            (old.has_rotted, std::mem::take(&mut old.has_departed));
    }

    pub fn depart(&mut self) {
        (self.process, self.drive, self.has_departed) = (None, Drive::default(), true);
    }

    pub fn swap(&mut self, now: Millis) {
        (self.is_newcomer, self.process, self.start_at) = (true, None, now);
        (self.drive, self.seeker) = self.successor.take().expect("it has arrived");
        self.found = self.successor_found.take().filter(|_| self.seeker.is_none());
        (self.site, self.backup) = (Site::Newcomer, (Drive::default(), self.keys.clone()));
    }

    pub fn back_up(&mut self) {
        self.backup = (self.drive.copy(), self.keys.clone());
    }

    pub fn truncate(&mut self, file: DataFile) {
        self.drive.folder.set_len(file, 0).expect("its drive is sound");
        (self.has_rotted, self.verdicts_have_rotted) = (true, true);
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
            _ if self.doom.is_some() || self.is_vacant => return,
            (Moment::EvenIfDown, _) => {
                (self.doom, self.has_departed) = (Some((now, crash)), false);
                return;
            }
            (Moment::RecordWrite, _) => self.drive.tear_record(),
            (Moment::Write(operations), _) => self.drive.folder.fail_after(operations),
            (Moment::Send(fuse), Some(process)) => process.notebook.open().fuse = Some(fuse),
            (Moment::Now | Moment::NewLeader, Some(_)) => {}
            (_, None) if !self.is_seated && self.seeker.is_some() => {}
            (_, None) => return,
        }
        let wait = match crash.moment {
            Moment::Now | Moment::EvenIfDown => 0,
            Moment::Write(_) | Moment::RecordWrite | Moment::Send(_) => FUSE_BURNS,
            Moment::NewLeader => TERM_ENDS,
        };
        self.doom = Some((now.max(self.start_at).saturating_add(wait), crash));
    }

    /// Its operator stops it at once, and starts it again in the next step.
    pub fn stop(&mut self, now: Millis) -> Aftermath {
        let kill = Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for: 0 };
        self.doom.get_or_insert((now, kill)).1.down_for = 0;
        self.crash(self.drive.copy(), now)
    }

    /// From now on it stays up, or stays down.
    pub fn settle(&mut self, stays_up: bool, now: Millis) {
        self.pause = None;
        self.seeker.take_if(|_| !stays_up);
        self.found.take_if(|_| !stays_up);
        let down_for = if stays_up { 0 } else { Millis::MAX };
        if let Some((by, crash)) = &mut self.doom {
            (*by, crash.down_for) = (now, down_for);
        } else if !stays_up {
            self.doom(Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for }, now);
        }
        self.start_at = now.saturating_add(down_for);
    }

    pub fn step(&mut self, now: Millis, length: Millis) -> Result<Step> {
        let is_empty = self.is_vacant || self.has_departed;
        let mut step = if is_empty { Step::default() } else { self.step_own(now, length)? };
        if let Some((_, seeking)) = &mut self.successor
            && let Some(seeker) = seeking
        {
            let (sent, ended) = seeker.run_for(Duration::from_millis(length));
            step.send(Site::Newcomer.of(self.host.validator), sent);
            if let Some(found) = ended.transpose()? {
                (*seeking, self.successor_found) = (None, Some(found));
            }
        }
        Ok(step)
    }

    fn step_own(&mut self, now: Millis, length: Millis) -> Result<Step> {
        let mut step = Step::default();
        if self.doom.is_some_and(|(by, _)| now >= by) {
            step.crashed = Some(self.crash(self.drive.copy(), now));
            return Ok(step);
        }
        let (until, each_sync) = self.slow_syncs;
        *self.drive.slowness() = Slowness { each_sync, left: until.saturating_sub(now) };
        if self.process.is_none() && now >= self.start_at {
            match self.seek(length, &mut step).map(|found| found.and_then(|()| self.start())) {
                Some(Ok(process)) => (self.process, step.started) = (Some(process), true),
                Some(Err(error)) => step.crashed = Some(self.stop_on(error, now)?),
                None => {}
            }
        }
        let (address, is_late) = (self.address(), self.has_come_late());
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
        process.notebook.open().is_fetching_slow = is_late && now < self.slow_fetching_until;
        if self.host.lies.is_some() {
            self.liars_seats.send_replace(process.handle.succession().current().seats().clone());
        }
        process.run_for(time);
        step.ran = true;
        if let Some(snapshot) = self.drive.take_snapshot() {
            self.backup = (snapshot, self.keys.clone());
        }
        // Here, since it may crash in the very step in which it takes a snapshot.
        self.has_skipped |= process.handle.stats().snapshots_installed > 0;
        step.send(address, process.take_sent());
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

    /// Whether the genesis file lacks its operator.
    pub fn has_come_late(&self) -> bool {
        self.is_newcomer || !self.keys.is_founder(self.host.validator)
    }

    /// `None` while the machine does not know its seat.
    fn seek(&mut self, length: Millis, step: &mut Step) -> Option<Result<(), NodeError>> {
        let must_seek = self.has_come_late() || self.key_files == KeyFiles::OnlyRotated;
        if !must_seek || self.found.is_some() {
            return Some(Ok(()));
        }
        let secret = self.seeker.is_none().then(|| self.operator().secret);
        let start =
            |secret| Seeker::start(&self.keys, secret, self.drive.clone(), self.rng.random());
        let mut seeker = secret.map(start).or(self.seeker.take())?;
        let (sent, ended) = seeker.run_for(Duration::from_millis(length));
        step.send(self.address(), sent);
        self.seeker = ended.is_none().then_some(seeker);
        Some(ended?.map(|found| self.found = Some(found)))
    }

    fn start(&mut self) -> Result<Process, NodeError> {
        let me = self.host.validator;
        let liar = self.host.lies.clone().map(|lies| {
            let liar = Liar::new(self.keys.clone(), me, lies, Rng::from_rng(&mut self.rng));
            Box::new(liar.following(self.liars_seats.subscribe())) as Box<dyn Tap>
        });
        Process::start(
            &self.keys,
            &self.load,
            Operator {
                found: self.found.take(),
                claims_first_start: self.host.claims_first_start && !self.has_begun_again,
                ..self.operator()
            },
            self.drive.clone(),
            liar,
            self.rng.random(),
        )
    }

    /// Only a write that was made to fail may stop a node.
    fn stop_on(&mut self, error: NodeError, now: Millis) -> Result<Aftermath> {
        match (&error, self.doom) {
            (
                NodeError::Store(_),
                Some((_, Crash { moment: Moment::Write(_) | Moment::RecordWrite, .. })),
            ) => Ok(self.crash(self.drive.copy(), now)),
            _ => bail!("stopped: {error}"),
        }
    }

    fn crash(&mut self, drive: Drive, now: Millis) -> Aftermath {
        let (_, Crash { aftermath, down_for, .. }) = self.doom.take().expect("a crash was due");
        tracing::info!(?aftermath, down_for, "crashed");
        if aftermath.loses_folder() {
            self.lost_drive = Some(drive.copy());
        }
        self.drive = match aftermath {
            Aftermath::Kill => drive,
            Aftermath::PowerCut => drive.after_power_cut(self.rng.random()),
            Aftermath::DamagedJournal => {
                drive.rot(DataFile::JournalEven, &mut self.rng);
                drive.rot(DataFile::JournalOdd, &mut self.rng);
                drive
            }
            Aftermath::RestoredFolder => drive.with_folder(self.backup.0.folder.copy()),
            Aftermath::EmptyFolder | Aftermath::Reset => drive.with_folder(MemoryDisk::new()),
            Aftermath::RestoredMachine => self.backup.0.copy(),
            Aftermath::CopiedMachine => self.backup.0.restored(),
            Aftermath::MovedMachine => drive.restored(),
            Aftermath::LostRecord => drive.without_record(),
            Aftermath::EmptyMachine | Aftermath::BegunAgain => Drive::default(),
        };
        self.has_lost_folder |= aftermath.loses_folder();
        self.has_begun_again |= matches!(aftermath, Aftermath::BegunAgain);
        match aftermath {
            Aftermath::RestoredMachine | Aftermath::CopiedMachine => {
                self.keys = self.backup.1.clone()
            }
            Aftermath::Reset => self.reset().expect("its drive is sound"),
            Aftermath::BegunAgain => self.begin_log().expect("its drive is empty"),
            _ => {}
        }
        (self.process, self.pause, self.missed) = (None, None, Duration::ZERO);
        (self.seeker, self.found, self.start_at) = (None, None, now.saturating_add(down_for));
        aftermath
    }
}
