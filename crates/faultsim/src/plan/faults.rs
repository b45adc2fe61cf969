//! Draws the faults of each style, up to the healing.

use super::{Aftermath, Crash, Fault, Host, Moment, Style};
use crate::{
    Millis, Rng,
    keys::quorum_of,
    network::{Cut, LineFault, Weather},
    witness::Fuse,
};
use lattice_protocol::VoteKind;
use lattice_store::DataFile;
use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};

pub struct Draw<'a> {
    pub(super) hosts: &'a [Host],
    pub(super) validators: u16,
    pub(super) rng: &'a mut Rng,
    pub(super) faults: Vec<(Millis, Fault)>,
    pub(super) at: Millis,
    /// The weather between storms.
    pub(super) fair: Weather,
    /// The only machine whose bits rot, so that others hold what it loses.
    rotting: usize,
}

impl<'a> Draw<'a> {
    pub fn new(hosts: &'a [Host], validators: u16, rng: &'a mut Rng) -> Self {
        let fair = Weather { delay: rng.random_range(0..40), jitter: 10, ..Weather::default() };
        let rotting = rng.random_range(0..hosts.len());
        Self { hosts, validators, rng, faults: Vec::new(), at: 0, fair, rotting }
    }

    pub fn before_healing(&mut self, style: Style, end: Millis) {
        if style == Style::Brink {
            self.fair.delay = self.rng.random_range(100..350);
        }
        self.add(Fault::Weather(self.fair));
        match style {
            Style::Calm
            | Style::Hunt
            | Style::Brink
            | Style::Hardship
            | Style::SlowLog
            | Style::Disaster
            | Style::Series => {}
            Style::Outage => self.outage(),
            Style::Rolling => self.rolling(end),
            Style::Amnesia => {
                self.at = self.rng.random_range(5000..end - 50_000);
                self.amnesia();
            }
            Style::Backslide => self.leave_less_than_a_quorum_honest(end),
            Style::Chaos => self.chaos(end),
        }
        self.faults.retain(|&(at, _)| at < end);
    }

    pub fn in_order(mut self) -> Vec<(Millis, Fault)> {
        self.faults.sort_by_key(|&(at, _)| at);
        self.faults
    }

    pub(super) fn add(&mut self, fault: Fault) {
        self.faults.push((self.at, fault));
    }

    pub(super) fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.rng).expect("choices")
    }

    fn machine(&mut self) -> usize {
        self.rng.random_range(0..self.hosts.len())
    }

    /// One, about half, or all.
    fn some_machines(&mut self) -> Vec<usize> {
        let (one, share) = (self.machine(), self.pick(&[0.0, 0.5, 1.0]));
        let machines = 0..self.hosts.len();
        machines.filter(|&machine| machine == one || self.rng.random_bool(share)).collect()
    }

    /// Mostly near the protocol's timeouts, and sometimes long enough to fall behind the pruning.
    pub(super) fn length(&mut self) -> Millis {
        let longest = self.pick(&[300, 2000, 2000, 6000, 6000, 15_000, 80_000]);
        self.rng.random_range(0..longest)
    }

    fn outage(&mut self) {
        self.at = self.rng.random_range(15_000..30_000);
        let (lasts, is_pause) = (self.rng.random_range(40_000..70_000), self.rng.random());
        for machine in 0..self.hosts.len() {
            let crash =
                Crash { moment: Moment::Now, aftermath: Aftermath::PowerCut, down_for: lasts };
            let pause = Fault::Pause { machine, lasts, clock_runs: true };
            self.add(if is_pause { pause } else { Fault::Crash(machine, crash) });
        }
    }

    /// Locks are then all that keeps a batch from being passed over.
    fn leave_less_than_a_quorum_honest(&mut self, end: Millis) {
        self.at = self.rng.random_range(5000..20_000);
        let (hosts, kept) = (self.hosts, quorum_of(self.validators) - 1);
        for machine in (0..hosts.len()).filter(|&machine| hosts[machine].lies.is_none()).skip(kept)
        {
            self.keep_away(machine, end - self.at);
        }
    }

    fn rolling(&mut self, end: Millis) {
        const REJOINING: Millis = 22_000;
        self.at = 10_000;
        while self.at + 2 * REJOINING < end {
            let machine = self.machine();
            self.add(Fault::Backup(machine));
            self.at += self.rng.random_range(0..3000);
            let aftermath = self.pick(&[Aftermath::RestoredFolder, Aftermath::EmptyFolder]);
            let crash = Crash { moment: self.moment(), aftermath, down_for: 0 };
            self.add(Fault::Crash(machine, crash));
            self.at += REJOINING;
        }
    }

    /// Each run uses only some kinds of fault, so that no kind always masks another.
    fn chaos(&mut self, end: Millis) {
        let kinds: [fn(&mut Self); 14] = [
            Self::storm,
            Self::partition,
            Self::pause,
            Self::crash,
            Self::blackout,
            Self::lose_folder,
            Self::lose_machine,
            Self::amnesia,
            Self::absence,
            Self::hunt,
            Self::rot,
            Self::failed_sync,
            |draw| {
                let lasts = draw.length() + 2000;
                draw.slow_syncs(lasts);
            },
            |draw| {
                let lasts = draw.length() + 2000;
                draw.bad_lines(lasts);
            },
        ];
        let count = self.rng.random_range(1..=8);
        let kinds: Vec<_> = kinds.sample(self.rng, count).copied().collect();
        let longest_gap = self.pick(&[4000, 12_000, 12_000, 30_000]);
        while self.at < end {
            self.at += self.rng.random_range(0..longest_gap);
            self.pick(&kinds)(self);
        }
    }

    fn storm(&mut self) {
        let weather = Weather {
            loss: self.pick(&[0.0, 0.02, 0.1, 0.3, 0.6]),
            duplication: self.pick(&[0.0, 0.2]),
            damage: self.pick(&[0.0, 0.02]),
            delay: self.pick(&[0, 40, 40, 300, 1200, 2500]),
            jitter: self.pick(&[0, 50, 300, 2000]),
            stragglers: self.pick(&[0.0, 0.05]),
        };
        self.add(Fault::Weather(weather));
        let clears = self.at + self.length() + 2000;
        self.faults.push((clears, Fault::Weather(self.fair)));
    }

    fn partition(&mut self) {
        let (machines, alone) = (0..self.hosts.len(), self.machine());
        let isolates = self.rng.random();
        let side = |machine| if isolates { machine == alone } else { self.rng.random() };
        let sides: Vec<bool> = machines.clone().map(side).collect();
        let pairs = machines.clone().flat_map(|from| machines.clone().map(move |to| (from, to)));
        let cut: Cut = match self.rng.random_range(0..6) {
            0 => pairs.filter(|&(from, to)| sides[from] && !sides[to]).collect(),
            1 => pairs.filter(|&(from, to)| !sides[from] && sides[to]).collect(),
            2 => pairs.filter(|_| self.rng.random_bool(0.3)).collect(),
            3 => self.bridged(&machines.clone().collect::<Vec<_>>()),
            _ => pairs.filter(|&(from, to)| sides[from] != sides[to]).collect(),
        };
        let lasts = self.length();
        self.add(Fault::Partition { cut, lasts });
    }

    /// Cuts links among `machines` so that each still reaches all, but some only through others.
    pub(super) fn bridged(&mut self, machines: &[usize]) -> Cut {
        let mut ring = machines.to_vec();
        ring.shuffle(self.rng);
        let (size, shape) = (ring.len(), self.rng.random_range(0..5));
        let bridge = self.rng.random_range(1..size - 1);
        let second_bridge = self.rng.random_range(bridge..size - 1);
        let mut is_cut = |from: usize, to: usize| {
            let (low, high) = (from.min(to), from.max(to));
            let crosses = |bridge| low < bridge && bridge < high;
            match shape {
                0 | 1 => crosses(bridge),
                2 => crosses(bridge) && from < to,
                3 => crosses(bridge) || crosses(second_bridge),
                _ => high - low > 1 && self.rng.random_bool(0.4),
            }
        };
        let pairs = (0..size).flat_map(|from| (0..size).map(move |to| (from, to)));
        pairs.filter(|&(from, to)| is_cut(from, to)).map(|(a, b)| (ring[a], ring[b])).collect()
    }

    pub(super) fn bad_lines(&mut self, lasts: Millis) {
        let (kbit_s, mtu) = (self.pick(&[512, 512, 2000]), self.pick(&[1280, 1420]));
        let (line, machines) = match self.rng.random_range(0..5) {
            0 | 1 => (LineFault::Thin { kbit_s, queue: 200 }, self.some_machines()),
            2 | 3 => (LineFault::Narrow { mtu }, self.some_machines()),
            _ => (LineFault::Replayed { per_ms: self.pick(&[1, 20]) }, vec![self.machine()]),
        };
        machines.into_iter().for_each(|machine| self.add(Fault::Line { machine, line, lasts }));
    }

    pub(super) fn slow_syncs(&mut self, lasts: Millis) {
        let each = self.pick(&[100, 400, 1000, 1600, 2000]);
        for machine in self.some_machines() {
            self.add(Fault::SlowSyncs { machine, each, lasts });
        }
    }

    fn hunt(&mut self) {
        let leaders = self.rng.random_range(1..=self.spare());
        let (freezes, lasts) = (self.rng.random(), self.length() + 4000);
        self.add(Fault::Hunt { leaders, freezes, lasts });
    }

    /// How many a quorum can do without.
    fn spare(&self) -> usize {
        usize::from(self.validators) - quorum_of(self.validators)
    }

    fn rot(&mut self) {
        let file = self.pick(&[DataFile::Verdicts, DataFile::Tree, DataFile::Index]);
        self.add(Fault::Rot(self.rotting, file));
    }

    /// A write or sync fails, the process starts again on what the cache shows, and soon the power
    /// goes.
    fn failed_sync(&mut self) {
        let (machine, moment) = (self.machine(), Moment::Write(self.rng.random_range(0..6)));
        self.add(Fault::Crash(machine, Crash { moment, aftermath: Aftermath::Kill, down_for: 0 }));
        let crash = Crash { moment: self.moment(), aftermath: Aftermath::PowerCut, down_for: 0 };
        let later = self.at + self.rng.random_range(2600..12_000);
        self.faults.push((later, Fault::Crash(machine, crash)));
    }

    fn pause(&mut self) {
        let (machine, lasts, clock_runs) = (self.machine(), self.length(), self.rng.random());
        self.add(Fault::Pause { machine, lasts, clock_runs });
    }

    pub(super) fn moment(&mut self) -> Moment {
        let operations = self.rng.random_range(0..12);
        let vote = |kind| Moment::Send(Fuse::Vote(kind));
        self.pick(&[
            Moment::Now,
            Moment::Write(operations),
            Moment::Write(operations),
            Moment::Send(Fuse::Entry),
            Moment::Send(Fuse::Proposal),
            vote(VoteKind::Notarize),
            vote(VoteKind::Finalize),
            vote(VoteKind::Nullify),
        ])
    }

    fn crash(&mut self) {
        let aftermath = self.pick(&[Aftermath::Kill, Aftermath::PowerCut, Aftermath::PowerCut]);
        let crash = Crash { moment: self.moment(), aftermath, down_for: self.length() };
        let machine = self.machine();
        self.add(Fault::Crash(machine, crash));
    }

    /// All machines, or most, lose power at the same kind of moment.
    fn blackout(&mut self) {
        let (moment, share, together) = (self.moment(), self.pick(&[0.7, 1.0]), self.rng.random());
        let down_for = self.rng.random_range(0..3000);
        for machine in 0..self.hosts.len() {
            let down_for = if together { down_for } else { self.rng.random_range(0..6000) };
            if self.rng.random_bool(share) {
                let crash = Crash { moment, aftermath: Aftermath::PowerCut, down_for };
                self.add(Fault::Crash(machine, crash));
            }
        }
        self.at += 6000;
    }

    /// One machine misses so much, while the others are left in peace, that it needs a snapshot.
    fn absence(&mut self) {
        let (machine, lasts) = (self.machine(), self.rng.random_range(25_000..90_000));
        self.keep_away(machine, lasts);
        self.at += lasts - 5000;
    }

    fn keep_away(&mut self, machine: usize, lasts: Millis) {
        let others = (0..self.hosts.len()).filter(|&other| other != machine);
        let cut = others.flat_map(|other| [(machine, other), (other, machine)]).collect();
        let crash =
            Crash { moment: self.moment(), aftermath: Aftermath::PowerCut, down_for: lasts };
        let faults = [
            Fault::Crash(machine, crash),
            Fault::Pause { machine, lasts, clock_runs: true },
            Fault::Partition { cut, lasts },
        ];
        let fault = faults.choose(self.rng).expect("faults").clone();
        self.add(fault);
    }

    fn lose_folder(&mut self) {
        let (machine, down_for) = (self.machine(), self.length());
        let older = self.pick(&[Aftermath::RestoredFolder, Aftermath::DamagedJournal]);
        self.lose(machine, [older, Aftermath::EmptyFolder], down_for);
    }

    fn lose_machine(&mut self) {
        let machines = (0..self.hosts.len()).filter(|&machine| self.hosts[machine].may_forget);
        let (machine, down_for) = (self.pick(&machines.collect::<Vec<_>>()), self.length());
        self.lose(machine, [Aftermath::RestoredMachine, Aftermath::EmptyMachine], down_for);
    }

    /// Some freeze for a while as they rejoin, which can look to them like a network that is stuck.
    fn lose(&mut self, machine: usize, aftermaths: [Aftermath; 2], down_for: Millis) {
        let backed_up = self.at.saturating_sub(self.length());
        self.faults.push((backed_up, Fault::Backup(machine)));
        let crash = Crash { moment: self.moment(), aftermath: self.pick(&aftermaths), down_for };
        self.add(Fault::Crash(machine, crash));
        if self.rng.random_bool(0.3) {
            let at = self.at + down_for + self.rng.random_range(0..2000);
            let lasts = self.rng.random_range(4000..8000);
            self.faults.push((at, Fault::Pause { machine, lasts, clock_runs: true }));
        }
    }

    /// Some lag. Then any number of the rest lose their folders, and the others go away for a while.
    fn amnesia(&mut self) {
        let mut machines: Vec<usize> = (0..self.hosts.len()).collect();
        machines.shuffle(self.rng);
        let laggard_count = self.rng.random_range(0..=2 * self.spare()).min(self.spare());
        let (laggards, rest) = machines.split_at(laggard_count);
        let keeper_count = self.rng.random_range(0..=2 * self.spare() + 1).min(self.spare());
        let (keepers, losers) = rest.split_at(keeper_count);
        let (lag, away) =
            (self.rng.random_range(3000..20_000), self.rng.random_range(5000..40_000));
        laggards.iter().for_each(|&machine| self.keep_away(machine, lag + 3000));
        self.at += lag;
        keepers.iter().for_each(|&machine| self.keep_away(machine, away));
        for &machine in losers {
            self.lose(machine, [Aftermath::RestoredFolder, Aftermath::EmptyFolder], 3000);
        }
        self.at += away;
    }
}
