//! Plays a plan, step by step, under the eyes of the checks.

mod carrying;
mod deadlines;
mod histories;
mod rejoining;
mod seats;

use crate::{
    Millis, Rng,
    address::{Site, seat_at},
    ambush::Ambush,
    checks::{Conduct, History, Losses, Reach, Reader, check_durable, check_verdicts},
    clients::Clients,
    keys::Keys,
    load::Load,
    machine::Machine,
    network::Network,
    operators::Operators,
    plan::{Aftermath, Crash, FOR_GOOD, Fault, Host, KeyFiles, Moment, Plan, Relapse, Set},
    process::Process,
    witness::Deed,
};
use anyhow::{Context, Result, ensure};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{BlockRef, Finality, Handover, Secret, ValidatorId, VoteKind, era_of};
use lattice_store::DataFile;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use std::{collections::BTreeMap, sync::Arc};

/// Machines take turns of this length, so it is also the least delay of a datagram.
const STEP: Millis = 5;
/// The share of finalizations whose signers' disks are put to the test.
const DURABILITY_CHANCE: f64 = 0.03;

/// How a run that passed came to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    /// The healed machines gave every block its verdict.
    #[default]
    Recovered,
    /// Too many of them had lost their data. They did so once all honest machines were back.
    Waited,
    /// Too few were intact even then. They did so once operators had trusted whole records.
    Trusted,
    /// Too few records had all their votes. They did so once operators had continued the history
    /// under a new id.
    Continued,
    /// No honest machine held the history any more, and none made one up.
    WaitsForEver,
}

/// What a run that passed went through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every datagram, with its time and its ends.
    pub trace: u64,
    pub outcome: Outcome,
    pub heights: u64,
    pub verdicts: u64,
    pub disputes: u64,
    pub rejections: u64,
    pub starts: u64,
    pub folders_lost: u64,
    pub handovers: u64,
    /// Those that added or vacated seats.
    pub resizings: u64,
    /// How many were occupied at the end.
    pub seats: u64,
    /// Leavers that were told that they might delete their folders.
    pub departures: u64,
    /// Histories that operators gave up, or that were lost in a way that no node can see.
    pub histories_given_up: u64,
    /// The most that any one of them had, and the last history lacks.
    pub verdicts_given_up: u64,
    /// Starts in which a stray said that a rival history had left it behind.
    pub strays_outrun: u64,
    /// The longest that the log stood still while a stray ran.
    pub longest_pause_beside_strays_ms: u64,
    /// Those whose last batch had to be proposed again.
    pub repeated_handovers: u64,
    pub snapshots_installed: u64,
    pub disks_tested: u64,
    pub kept_copies_fetched: u64,
    pub liars_shunned: u64,
    /// One for each hold, and one more whenever a draft was dropped.
    pub bases_of_drafts: u64,
    pub longest_term_ms: u64,
    /// The most log time that one height counted.
    pub longest_step_ms: u64,
    /// The most heights that one finalization made final.
    pub longest_leap: u64,
    /// While P5 applied.
    pub longest_standstill_ms: u64,
    /// It missed the minute, outside P5's envelope.
    pub was_late: bool,
    /// For a verdict, or for a machine to take part again, while P5 applied.
    pub longest_wait_ms: u64,
    /// From one healed machine's serving a verdict until they all did, while P5 applied.
    pub longest_lag_ms: u64,
    /// When P5 began to apply, the work that waited for the slowest lane that a quorum needed.
    pub backlog_ms: u64,
    /// From when P5 applied until all healed machines served a verdict on every block.
    pub recovery_ms: u64,
    /// The longest that one of the last blocks waited for that while P5 applied, by its kind.
    pub longest_waits_ms: [u64; 4],
}

struct World<'a> {
    plan: &'a Plan,
    keys: Arc<Keys>,
    load: Load,
    now: Millis,
    rng: Rng,
    machines: Vec<Machine>,
    readers: Vec<Reader>,
    network: Network,
    clients: Clients,
    operators: Operators,
    ambush: Ambush,
    /// When a seat's machine was last swapped.
    swapped_at: Millis,
    /// Since when each withheld block has been open, and not waiting for its data.
    unparked: BTreeMap<BlockRef, Millis>,
    history: History,
    /// The earlier ones, by their `Keys::branch`.
    given_up: Vec<History>,
    relapse: Option<Relapse>,
    reach: Reach,
    conduct: Conduct,
    losses: Losses,
    /// Those that are still to come.
    faults: &'a [(Millis, Fault)],
    /// The occupied seats, as of the latest era that any node has shown.
    set: Set,
    /// Those that the last growth brought.
    added: Set,
    /// The honest machines that are left up after the healing.
    kept_up: Vec<usize>,
    /// Those of them that have seats.
    healed: Vec<usize>,
    /// A hunt, with the leaders that it has yet to strike.
    hunt: Option<Fault>,
    backs_up_era_end: bool,
    crashes_at_era_end: Option<Crash>,
    crashes_after_handover: Vec<(usize, Crash)>,
    is_patient: bool,
    summary: Summary,
}

/// The error names the time, the machine and the check that failed.
pub fn run(plan: &Plan) -> Result<Summary> {
    play_and_check(World::new(plan))
}

/// As [`run`], but a minute without any verdict is only late if all come after it. So a test that
/// expects lateness still fails on a halt.
#[cfg(test)]
pub(crate) fn run_patiently(plan: &Plan) -> Result<Summary> {
    play_and_check(World { is_patient: true, ..World::new(plan) })
}

fn play_and_check(mut world: World) -> Result<Summary> {
    Secret::share_work_on_this_thread();
    let plan = world.plan;
    let played = world.play().with_context(|| format!("at {} ms", world.now));
    check_verdicts(plan, &world.load.script, &world.clients.made, &world.history)?;
    let summary = played?;
    crate::checks::check_calm_waits(plan, &world.clients.made, &world.history)?;
    world.check_lateness().map(|()| summary)
}

impl<'a> World<'a> {
    fn new(plan: &'a Plan) -> Self {
        let mut rng = Rng::seed_from_u64(!plan.seed);
        let mut fork = || Rng::from_rng(&mut rng);
        let keys = Arc::new(Keys::of(plan));
        let load = Load::new(plan, &keys);
        let machine = |host: &Host| Machine::new(host.clone(), keys.clone(), load.clone(), fork());
        Self {
            plan,
            keys: keys.clone(),
            now: 0,
            machines: plan.hosts.iter().map(machine).collect(),
            readers: plan.hosts.iter().map(|_| Reader::default()).collect(),
            network: Network::new(plan.hosts.len(), fork()),
            clients: Clients::new(load.script.clone(), plan.cargo),
            load,
            rng,
            operators: Operators::new(&keys, plan),
            ambush: Ambush::default(),
            swapped_at: 0,
            unparked: BTreeMap::new(),
            history: History::new(&keys),
            given_up: Vec::new(),
            relapse: plan.relapse(),
            reach: Reach::default(),
            conduct: Conduct::default(),
            losses: Losses::new(plan),
            faults: &plan.faults,
            set: plan.course.0[0].clone(),
            added: Set::new(),
            kept_up: Vec::new(),
            healed: Vec::new(),
            hunt: None,
            backs_up_era_end: false,
            crashes_at_era_end: None,
            crashes_after_handover: Vec::new(),
            is_patient: false,
            summary: Summary::default(),
        }
    }

    fn play(&mut self) -> Result<Summary> {
        self.machines.iter().filter(|it| it.is_seated).try_for_each(Machine::begin_log)?;
        while self.now < self.plan.heal_at {
            self.step()?;
        }
        self.check_windows()?;
        self.heal()?;
        self.clients.finish(self.plan.traffic.lasts, &self.plan.last_blocks, self.now);
        if !self.await_recovery(false)? {
            self.recall()?;
            let is_held = self.is_newest_held(VoteKind::Notarize);
            let mut outcome =
                if is_held { self.help_if_too_few_are_intact()? } else { Outcome::Waited };
            let can_go_on = outcome != Outcome::WaitsForEver;
            let mut has_recovered = self.await_recovery(is_held && can_go_on)?;
            // Nodes may wait for a batch that was never final. Giving that up costs no verdict.
            if !has_recovered && can_go_on && self.is_newest_held(VoteKind::Finalize) {
                outcome = self.continue_history()?;
                has_recovered = self.await_recovery(outcome == Outcome::Continued)?;
            }
            self.summary.outcome = if has_recovered { outcome } else { Outcome::WaitsForEver };
        }
        if self.summary.outcome != Outcome::WaitsForEver {
            self.await_elections()?;
            self.await_first_resizing()?;
            self.check_bytes_are_kept()?;
        }
        self.await_first_handover()?;
        self.count_losses()?;
        let (verdicts, handovers) =
            (&self.history.verdicts, self.history.eras.succession.handovers());
        let resizes = |end: &&Handover| end.changes.iter().any(|it| it.occupancy().is_some());
        Ok(Summary {
            handovers: handovers.len() as u64,
            repeated_handovers: handovers.iter().filter(|end| end.view > end.header.view).count()
                as u64,
            resizings: handovers.iter().filter(resizes).count() as u64,
            seats: self.set.len() as u64,
            histories_given_up: self.given_up.len() as u64,
            trace: self.network.trace(),
            heights: self.history.height(),
            verdicts: verdicts.len() as u64,
            disputes: verdicts.iter().filter(|verdict| verdict.disputed).count() as u64,
            rejections: verdicts
                .iter()
                .filter(|verdict| verdict.reason.is_some() || verdict.is_orphan())
                .count() as u64,
            bases_of_drafts: self.conduct.bases_of_drafts.len() as u64,
            liars_shunned: self.conduct.liars_shunned,
            longest_term_ms: self.history.longest_term_us() / 1000,
            longest_step_ms: self.history.longest_step_us() / 1000,
            longest_leap: self.history.longest_leap(),
            ..self.summary
        })
    }

    fn is_newest_held(&self, kind: VoteKind) -> bool {
        let run = (self.plan, &self.history.eras);
        // The last copy of a verdict can rot too.
        self.healed.iter().any(|&machine| {
            !self.machines[machine].verdicts_have_rotted
                && !self.readers[machine].has_holes
                && self.conduct.holds_newest(kind, run, machine as ValidatorId)
        })
    }

    fn inflict(&mut self, fault: &Fault) -> Result<()> {
        let now = self.now;
        tracing::info!(ms = now, ?fault);
        match *fault {
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::SharedQueue { packets_a_second } => {
                self.network.share_queue(packets_a_second, now)
            }
            Fault::Partition { ref cut, lasts } => {
                self.network.cuts.push((now + lasts, cut.clone()))
            }
            Fault::Pause { machine, lasts, clock_runs } => {
                self.machines[machine].pause = Some((now + lasts, clock_runs));
            }
            Fault::Line { machine, line, lasts } => {
                self.network.ports[machine].line = Some((now + lasts, line));
            }
            Fault::SlowSyncs { machine, each, lasts } => {
                let heal_at = self.plan.heal_at;
                let until = if now < heal_at { heal_at.min(now + lasts) } else { now + lasts };
                self.machines[machine].slow_syncs = (until, each);
            }
            Fault::Rot(machine, file) => {
                self.machines[machine].rot(file);
                self.readers[machine].verdicts = 0;
            }
            Fault::RotBesideRecord(machine) => {
                self.machines[machine]
                    .drive
                    .beside_record()
                    .rot(DataFile::Handovers, &mut self.rng);
            }
            Fault::EmptyBesideRecord(machine) => {
                lattice_store::forget_kept_handovers(&self.machines[machine].drive)?;
            }
            Fault::SlowFetching { machine, lasts } => {
                self.machines[machine].slow_fetching_until = now + lasts
            }
            Fault::Keys(machine, files) => self.machines[machine].key_files = files,
            Fault::Truncate(machine, file) => self.machines[machine].truncate(file),
            Fault::Relocate(machine) => self.machines[machine].site = Site::Moved,
            Fault::Trust(machine) => self.machines[machine].trust()?,
            Fault::Testify(machine) => {
                let process =
                    self.machines[machine].serving().context("no node takes the proof")?;
                process.handle.witness(Vec::new(), self.history.newest_proof())?;
            }
            Fault::BackupsAsEraEnds => self.backs_up_era_end = true,
            Fault::CrashesAsEraEnds(crash) => self.crashes_at_era_end = Some(crash),
            Fault::CrashAfterHandover(it, crash) => self.crashes_after_handover.push((it, crash)),
            Fault::GiveUp(ref members) => return self.give_up(members),
            Fault::Adopt(machine) => return self.adopt(machine),
            Fault::Hunt { .. } => self.hunt = Some(fault.clone()),
            Fault::Crash(machine, crash) => self.machines[machine].doom(crash, now),
            Fault::Backup(machine) => self.machines[machine].back_up(),
            Fault::BackupAtSync(machine, nth) => self.machines[machine].drive.copy_at_sync(nth),
            Fault::RestartSuccessor(machine) => self.machines[machine].restart_successor(),
        }
        Ok(())
    }

    /// Strikes the leader that the node with the highest view names.
    fn hunt(&mut self) -> Result<()> {
        let Some(Fault::Hunt { leaders: leaders @ 1.., freezes, lasts }) = self.hunt else {
            return Ok(());
        };
        let honest = self.machines.iter().filter(|machine| machine.is_honest());
        let first = honest.filter_map(Machine::serving).max_by_key(|p| p.handle.stats().view);
        let Some(machine) = first.and_then(Process::leader).map(usize::from) else { return Ok(()) };
        // One that is still looking for its seat has no process to strike.
        let target = &self.machines[machine];
        if target.is_honest() && target.is_steady() && target.serving().is_some() {
            let crash = Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for: lasts };
            let pause = Fault::Pause { machine, lasts, clock_runs: true };
            self.inflict(&if freezes { pause } else { Fault::Crash(machine, crash) })?;
            self.hunt = Some(Fault::Hunt { leaders: leaders - 1, freezes, lasts });
            self.kept_up.retain(|&kept| kept != machine || lasts < FOR_GOOD);
            self.follow_seats();
        }
        Ok(())
    }

    /// Ends all faults so far, and plays the last ones.
    fn heal(&mut self) -> Result<()> {
        let Plan { healed, liars_stay, .. } = self.plan;
        tracing::info!(ms = self.now, ?healed, liars_stay, "healing");
        self.network.mend();
        (self.kept_up, self.hunt) = (healed.clone(), None);
        self.follow_seats();
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_other = !machine.may_be_member(&self.keys);
            let stays_up =
                healed.contains(&index) || machine.host.is_leaver || (*liars_stay && is_other);
            machine.settle(stays_up, self.now);
        }
        loop {
            self.step()?;
            if self.faults.is_empty() && self.healed.iter().all(|&i| self.machines[i].is_steady()) {
                let members = self.machines.iter().filter(|it| it.is_member(&self.keys));
                assert_eq!(
                    members.filter(|machine| machine.is_steady()).count(),
                    self.healed.len()
                );
                return Ok(());
            }
        }
    }

    /// Brings back every honest machine that has a seat, but for the witnesses of a relapse.
    fn recall(&mut self) -> Result<()> {
        tracing::info!(ms = self.now, behind = ?self.losses.behind(), "recalling all");
        self.hunt = None;
        for index in 0..usize::from(self.plan.validators) {
            let machine = &mut self.machines[index];
            if machine.is_honest() && !machine.may_be_member(&self.keys) && self.relapse.is_none() {
                self.adopt(index)?;
            } else if std::mem::replace(&mut machine.key_files, KeyFiles::All) != KeyFiles::All {
                self.stop(index);
            }
        }
        let may_be_member = |&index: &usize| self.machines[index].may_be_member(&self.keys);
        self.kept_up = (0..self.machines.len()).filter(may_be_member).collect();
        self.kept_up.iter().for_each(|&index| self.machines[index].settle(true, self.now));
        self.follow_seats();
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        while let Some(((_, fault), later)) =
            self.faults.split_first().filter(|((at, _), _)| *at <= self.now)
        {
            self.faults = later;
            self.inflict(fault)?;
        }
        // By now its crashes have struck.
        if let Some(relapse) =
            self.relapse.clone().filter(|it| it.at.next_multiple_of(STEP) + STEP == self.now)
        {
            self.relapse(&relapse)?;
        }
        self.load.set_time(self.now);
        self.hunt()?;
        self.network.replay(self.now, STEP);
        while let Some((to, datagram)) = self.network.next_arrival(self.now) {
            for cable in self.machines[to].cables(self.plan.has_sites.then_some(datagram.to)) {
                _ = cable.incoming.try_send((datagram.from, datagram.bytes.clone()));
            }
        }
        let shards = self.history.eras.succession.current().rules().shards;
        for entry in self.clients.due(&self.keys, shards, self.now) {
            let far = self.network.far_machine(self.now);
            let doors = far.map_or(&self.machines[..], |far| &self.machines[far..=far]);
            let honest = doors.iter().filter(|machine| machine.is_member(&self.keys));
            if let Some(process) = honest.filter_map(Machine::serving).choose(&mut self.rng) {
                process.submit(&self.keys, entry);
            }
        }
        self.send_bytes();
        self.reform()?;
        self.note_who_can_join();
        for index in 0..self.machines.len() {
            let _span = tracing::error_span!("at", ms = self.now, machine = index).entered();
            self.step_machine(index).with_context(|| format!("machine {index}"))?;
        }
        self.now += STEP;
        Ok(())
    }

    fn stop(&mut self, index: usize) {
        let aftermath = self.machines[index].stop(self.now);
        self.note_crash(index, aftermath);
    }

    fn note_crash(&mut self, index: usize, aftermath: Aftermath) {
        self.conduct.crashed(index, aftermath);
        if !self.plan.hosts[index].is_leaver {
            self.losses.crashed(index, aftermath);
        }
        self.summary.folders_lost += u64::from(aftermath.loses_folder());
    }

    fn step_machine(&mut self, index: usize) -> Result<()> {
        let (plan, now) = (self.plan, self.now);
        let validator = plan.hosts[index].validator;
        let step = self.machines[index].step(now, STEP)?;
        for (datagram, late) in &step.datagrams {
            let seat = seat_at(datagram.to);
            for (to, _) in plan.hosts.iter().enumerate().filter(|(_, host)| host.validator == seat)
            {
                self.network.send(index, to, datagram, now + late);
            }
        }
        if step.ran {
            self.conduct.ran(validator, now);
        }
        if let Some(lies) = &plan.hosts[index].lies {
            let leader = self.machines[index].serving().and_then(Process::leader);
            self.network.ports[index].lag = if leader == Some(validator) { lies.lag() } else { 0 };
            // It may confirm a leaver's history. Only what it sends is false, and not what it holds.
            let archive = self.machines[index].serving().map(|it| it.handle.archive());
            if let Some(archive) = archive.filter(|it| it.missing() == 0) {
                self.reach.has_held(validator, archive.len());
            }
            return Ok(());
        }
        for deed in step.deeds {
            tracing::debug!(?deed);
            if let Deed::Voted(ballot) = deed {
                self.history.voted_at.entry(ballot.header).or_insert(now);
            }
            // Past the limit, two histories share an id, and each one's tickets look forged in the other.
            let branch = |it: usize| self.machines[it].keys.branch;
            let shuns_rival =
                matches!(deed, Deed::Shunned(peer, _) if branch(peer.into()) != branch(index));
            if !(self.history.is_contested && shuns_rival) {
                self.conduct.note(
                    (plan, &self.load, &self.keys, &self.history.eras),
                    index,
                    deed,
                    now,
                )?;
            }
        }
        if let Some(aftermath) = step.crashed {
            self.note_crash(index, aftermath);
        }
        let old = self.given_up.get(self.machines[index].keys.branch);
        if step.started {
            self.summary.starts += 1;
            self.readers[index] = old.unwrap_or(&self.history).new_reader();
        }
        if old.is_some() { self.read_stray(index) } else { self.read(index) }
    }

    fn read(&mut self, index: usize) -> Result<()> {
        let (machine, reader) = (&mut self.machines[index], &mut self.readers[index]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        reader.excuses_damage = machine.has_rotted;
        if process.handle.is_ready() && process.handle.archive().missing() == 0 {
            self.losses.caught_up(index);
        }
        for (entry, standing) in process.receipts.try_iter() {
            self.clients.hear(entry, standing)?;
        }
        let installed = process.handle.stats().snapshots_installed;
        self.summary.snapshots_installed += installed - reader.snapshots_installed;
        reader.snapshots_installed = installed;
        reader.excuses_holes = machine.has_skipped;
        let era = self.history.eras.succession.current().era();
        let finality = self.history.read(process, reader, self.now)?;
        if !machine.host.is_leaver && !reader.has_holes {
            self.reach.has_held(machine.host.validator, reader.verdict_count);
        }
        if machine.has_come_late() && reader.has_all() {
            self.reach.has_fetched(machine.host.validator);
        }
        let seated = self.history.eras.succession.current().clone();
        if seated.era() > era {
            for (machine, crash) in self.crashes_after_handover.drain(..) {
                self.machines[machine].doom(crash, self.now);
                self.kept_up.retain(|&kept| kept != machine || crash.down_for < FOR_GOOD);
            }
            self.follow_seats();
            self.check_election()?;
            self.reach.check((self.plan, &self.keys), &seated, &self.set)?;
        }
        finality.map_or(Ok(()), |finality| self.check_signers(finality))
    }

    /// It must keep what it has served, and may show nothing of another history.
    fn read_stray(&mut self, index: usize) -> Result<()> {
        let (machine, reader) = (&mut self.machines[index], &mut self.readers[index]);
        let Some(process) = &mut machine.process else { return Ok(()) };
        let is_outrun = process.handle.fork().is_some_and(|fork| fork.is_outrun);
        ensure!(!is_outrun || !process.handle.is_ready(), "fork: it is outrun, and still ready");
        self.summary.strays_outrun += u64::from(is_outrun && !reader.is_outrun);
        reader.is_outrun |= is_outrun;
        let pause = &mut self.summary.longest_pause_beside_strays_ms;
        *pause = (self.now - self.history.grew_at).max(*pause);
        (reader.excuses_damage, reader.excuses_holes) = (machine.has_rotted, machine.has_skipped);
        let history = &mut self.given_up[machine.keys.branch];
        // Under one id, a node that holds nothing cannot tell which of two histories is its own.
        if history.is_contested && machine.has_lost_folder {
            return Ok(());
        }
        history.read(process, reader, self.now).map(drop)
    }

    fn check_signers(&mut self, finality: Finality) -> Result<()> {
        let Finality { header, parent_view, certificate } = finality;
        let kind = VoteKind::Finalize;
        let ballot = Ballot { kind, ..Ballot::notarize(&header, parent_view) };
        let finalization = CertifiedBallot { ballot, certificate };
        let set = self.history.eras.set_in(era_of(ballot.view));
        self.conduct.check_backing(self.plan, &set, &finalization)?;
        if !self.rng.random_bool(DURABILITY_CHANCE) {
            return Ok(());
        }
        // A node with a damaged archive can show a height before any node shows its verdicts.
        let Some(verdicts) = self.history.verdicts.get(..header.verdict_count as usize) else {
            return Ok(());
        };
        let verdicts = (verdicts, self.history.final_before(header.height));
        let signers = finalization.certificate.signers.iter();
        for signer in signers.filter(|&signer| self.conduct.has_stored(signer, &ballot)) {
            let machine = &self.machines[usize::from(signer)];
            if machine.has_rotted || machine.keys.branch != self.keys.branch {
                continue;
            }
            let drive = machine.drive.after_power_cut(self.rng.random());
            let _span = tracing::error_span!("copy", signer).entered();
            let committee = self.history.eras.succession.committee(era_of(ballot.view));
            let committee = committee.expect("its proof was checked").clone();
            check_durable(
                (&self.keys, &self.load),
                machine.operator(),
                committee,
                drive,
                &finalization,
                verdicts,
            )?;
            self.summary.disks_tested += 1;
        }
        Ok(())
    }
}
