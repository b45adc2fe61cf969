//! Plays a plan, step by step, under the eyes of the checks.

use crate::{
    Millis, Rng,
    checks::{Conduct, History, Reader, check_durable},
    clients::Clients,
    keys::Keys,
    machine::Machine,
    network::{Network, Weather},
    plan::{Fault, Plan, Style},
};
use anyhow::{Context, Result, ensure};
use lattice_node::Handle;
use lattice_ordering::{Ballot, Quorum};
use lattice_protocol::{Alarm, Finality, VoteKind};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use std::sync::Arc;

/// Machines take turns of this length, so it is also the least delay of a datagram.
const STEP: Millis = 5;
/// P5.
const PROGRESS_WITHIN: Millis = 60_000;
/// The share of finalizations whose signers' disks are put to the test.
const DURABILITY_CHANCE: f64 = 0.03;

/// What a run that passed went through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// A hash of every datagram, with its time and its ends.
    pub trace: u64,
    pub heights: u64,
    pub verdicts: u64,
    pub disputes: u64,
    pub starts: u64,
    pub snapshots_installed: u64,
    pub disks_tested: u64,
    pub liars_shunned: u64,
    pub longest_term_ms: u64,
    /// The most heights that one finalization made final.
    pub longest_leap: u64,
    /// From the healing until the whole quorum served a verdict on every block.
    pub recovery_ms: u64,
}

struct World<'a> {
    plan: &'a Plan,
    keys: Arc<Keys>,
    now: Millis,
    rng: Rng,
    machines: Vec<Machine>,
    readers: Vec<Reader>,
    network: Network,
    clients: Clients,
    history: History,
    conduct: Conduct,
    summary: Summary,
}

/// The error names the time, the machine and the check that failed.
pub fn run(plan: &Plan) -> Result<Summary> {
    let mut world = World::new(plan);
    world.play().with_context(|| format!("at {} ms", world.now))
}

impl<'a> World<'a> {
    fn new(plan: &'a Plan) -> Self {
        let mut rng = Rng::seed_from_u64(!plan.seed);
        let mut fork = || Rng::from_rng(&mut rng);
        Self {
            plan,
            keys: Arc::new(Keys::new(plan.seed, plan.validators)),
            now: 0,
            machines: plan.hosts.iter().map(|host| Machine::new(host.clone(), fork())).collect(),
            readers: plan.hosts.iter().map(|_| Reader::default()).collect(),
            network: Network::new(plan.hosts.len(), fork()),
            clients: Clients::new(fork()),
            rng,
            history: History::default(),
            conduct: Conduct::default(),
            summary: Summary::default(),
        }
    }

    fn play(&mut self) -> Result<Summary> {
        let mut faults = self.plan.faults.iter().peekable();
        while self.now < self.plan.heal_at {
            while let Some((_, fault)) = faults.next_if(|&&(at, _)| at <= self.now) {
                self.inflict(fault);
            }
            self.step()?;
        }
        self.check_windows()?;
        self.heal();
        let healed_at = self.now;
        while !self.has_recovered() {
            ensure!(self.now < healed_at + PROGRESS_WITHIN, "no progress: {}", self.describe());
            self.step()?;
        }
        let honest = self.machines.iter().filter(|machine| machine.host.lies.is_none());
        assert_eq!(honest.filter_map(Machine::serving).count(), self.keys.quorum());
        let verdicts = &self.history.verdicts;
        Ok(Summary {
            trace: self.network.trace(),
            heights: self.history.height(),
            verdicts: verdicts.len() as u64,
            disputes: verdicts.iter().filter(|verdict| verdict.disputed).count() as u64,
            liars_shunned: self.conduct.liars_shunned,
            longest_term_ms: self.history.longest_term_us() / 1000,
            longest_leap: self.history.longest_leap(),
            recovery_ms: self.now - healed_at,
            ..self.summary
        })
    }

    fn inflict(&mut self, fault: &Fault) {
        let now = self.now;
        tracing::info!(ms = now, ?fault);
        match *fault {
            Fault::Weather(weather) => self.network.weather = weather,
            Fault::Partition { ref cut, lasts } => {
                self.network.cuts.push((now + lasts, cut.clone()))
            }
            Fault::Pause { machine, lasts, clock_runs } => {
                self.machines[machine].pause = Some((now + lasts, clock_runs));
            }
            Fault::Crash(machine, crash) => self.machines[machine].doom(crash, now),
            Fault::Backup(machine) => self.machines[machine].back_up(),
        }
    }

    /// The network stays a little lossy, as real ones are.
    fn heal(&mut self) {
        let Plan { healed, liars_stay, .. } = self.plan;
        tracing::info!(ms = self.now, ?healed, liars_stay, "healing");
        self.network.cuts.clear();
        self.network.weather = Weather { loss: 0.01, delay: 20, jitter: 20, ..Weather::default() };
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let stays_up = healed.contains(&index) || (*liars_stay && machine.host.lies.is_some());
            machine.settle(stays_up, self.now);
        }
        self.clients.finish(&self.keys);
    }

    fn step(&mut self) -> Result<()> {
        while let Some((to, datagram)) = self.network.next_arrival(self.now) {
            if let Some(process) = &self.machines[to].process {
                _ = process.cable.incoming.try_send(datagram);
            }
        }
        for entry in self.clients.due(&self.keys, self.now) {
            let honest = self.machines.iter().filter(|machine| machine.host.lies.is_none());
            if let Some(process) = honest.filter_map(Machine::serving).choose(&mut self.rng) {
                process.submit(entry);
            }
        }
        for index in 0..self.machines.len() {
            let _span = tracing::error_span!("at", ms = self.now, machine = index).entered();
            self.step_machine(index).with_context(|| format!("machine {index}"))?;
        }
        self.now += STEP;
        Ok(())
    }

    fn step_machine(&mut self, index: usize) -> Result<()> {
        let (plan, now) = (self.plan, self.now);
        let validator = plan.hosts[index].validator;
        let step = self.machines[index].step(&self.keys, now, STEP)?;
        for (to, datagram) in &step.datagrams {
            for (to, _) in plan.hosts.iter().enumerate().filter(|(_, host)| host.validator == *to) {
                self.network.send(index, to, datagram, now);
            }
        }
        if step.ran {
            self.conduct.ran(validator, now);
        }
        if let Some(lies) = &plan.hosts[index].lies {
            let leader = self.machines[index].serving().map(|p| p.handle.stats().leader);
            self.network.lags[index] =
                if leader == Some(validator.into()) { lies.lag() } else { 0 };
            return Ok(());
        }
        for deed in step.deeds {
            tracing::debug!(?deed);
            self.conduct.note(plan, validator, deed, now)?;
        }
        if step.lost_disk {
            self.conduct.excuse_reports(validator);
            if plan.style != Style::Rolling {
                self.conduct.excuse_votes(validator);
            }
        }
        if step.started {
            self.summary.starts += 1;
            self.readers[index] = self.history.new_reader();
        }
        self.read(index)
    }

    fn read(&mut self, index: usize) -> Result<()> {
        let Some(process) = &mut self.machines[index].process else { return Ok(()) };
        let reader = &mut self.readers[index];
        for (entry, standing) in process.receipts.try_iter() {
            self.clients.hear(entry, standing, self.now)?;
        }
        let installed = process.handle.stats().snapshots_installed;
        self.summary.snapshots_installed += installed - reader.snapshots_installed;
        reader.snapshots_installed = installed;
        let finality = self.history.read(&self.keys, process, reader, self.now)?;
        finality.map_or(Ok(()), |finality| self.check_signers(finality))
    }

    fn check_signers(&mut self, finality: Finality) -> Result<()> {
        let Finality { header, parent_view, certificate } = finality;
        let kind = VoteKind::Finalize;
        let ballot = Ballot { kind, ..Ballot::notarize(&header, parent_view) };
        let finalization = Quorum { ballot, certificate };
        self.conduct.check_backing(self.plan, self.keys.quorum(), &finalization)?;
        if self.plan.style == Style::Rolling || !self.rng.random_bool(DURABILITY_CHANCE) {
            return Ok(());
        }
        let verdicts = &self.history.verdicts[..header.verdict_count as usize];
        let signers = finalization.certificate.signers.iter();
        for signer in signers.filter(|&signer| self.conduct.remembers(signer, &ballot)) {
            let disk = self.machines[usize::from(signer)].disk.crash(self.rng.random());
            let _span = tracing::error_span!("copy", signer).entered();
            check_durable(&self.keys, signer, disk, &finalization, verdicts)?;
            self.summary.disks_tested += 1;
        }
        Ok(())
    }

    /// Where every validator is there whenever the log moves, every dispute gets its quorum.
    fn check_windows(&self) -> Result<()> {
        let starved = self.history.verdicts.iter().find(|v| v.alarm == Some(Alarm::NoQuorum));
        let is_excused = self.plan.style == Style::Chaos;
        ensure!(is_excused || starved.is_none(), "window: it ran out for {starved:?}");
        Ok(())
    }

    fn has_recovered(&self) -> bool {
        let blocks = self.clients.blocks.len() as u64;
        self.plan.healed.iter().all(|&index| {
            let takes_part = |node: &Handle| {
                node.is_ready() && !node.settled().ledger.awaits_hello(node.validator())
            };
            self.readers[index].verdicts == blocks
                && self.machines[index].serving().is_some_and(|p| takes_part(&p.handle))
        })
    }

    fn describe(&self) -> String {
        let undecided =
            self.clients.blocks.iter().filter(|b| !self.history.decided.contains_key(b));
        let undecided: Vec<_> = undecided.map(|block| (block.shard, block.slot)).collect();
        let nodes = self.plan.healed.iter().filter_map(|&index| {
            let handle = &self.machines[index].process.as_ref()?.handle;
            let (stats, is_ready) = (handle.stats(), handle.is_ready());
            let (height, view, voting) = (stats.height, stats.view, stats.voting == 1);
            Some(format!(
                "\n  {index}: height {height}, view {view}, {voting} voting, {is_ready} ready"
            ))
        });
        format!("undecided shards and slots {undecided:?}{}", nodes.collect::<String>())
    }
}
