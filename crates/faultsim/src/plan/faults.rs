//! Draws the faults of each style.

use super::{Aftermath, Crash, Fault, Host, Moment, Style};
use crate::{
    Millis, Rng,
    network::{Cut, Weather},
    witness::Fuse,
};
use lattice_protocol::VoteKind;
use rand::{RngExt, seq::IndexedRandom};

type Faults = Vec<(Millis, Fault)>;

pub fn draw(style: Style, hosts: &[Host], end: Millis, rng: &mut Rng) -> Faults {
    let fair = Weather { delay: rng.random_range(0..40), jitter: 10, ..Weather::default() };
    let mut draw = Draw { hosts, rng, faults: vec![(0, Fault::Weather(fair))], at: 0 };
    match style {
        Style::Calm => {}
        Style::Outage => draw.outage(),
        Style::Rolling => draw.rolling(end),
        Style::Chaos => draw.chaos(fair, end),
    }
    draw.faults.retain(|&(at, _)| at < end);
    draw.faults
}

struct Draw<'a> {
    hosts: &'a [Host],
    rng: &'a mut Rng,
    faults: Faults,
    at: Millis,
}

impl Draw<'_> {
    fn add(&mut self, fault: Fault) {
        self.faults.push((self.at, fault));
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.rng).expect("choices")
    }

    fn machine(&mut self) -> usize {
        self.rng.random_range(0..self.hosts.len())
    }

    /// Mostly near the protocol's timeouts, and sometimes long enough to fall behind the pruning.
    fn length(&mut self) -> Millis {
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

    fn rolling(&mut self, end: Millis) {
        const REJOINING: Millis = 22_000;
        self.at = 10_000;
        while self.at + 2 * REJOINING < end {
            let machine = self.machine();
            self.add(Fault::Backup(machine));
            self.at += self.rng.random_range(0..3000);
            let aftermath = self.pick(&[Aftermath::Rollback, Aftermath::Wipe]);
            let crash = Crash { moment: self.moment(), aftermath, down_for: 0 };
            self.add(Fault::Crash(machine, crash));
            self.at += REJOINING;
        }
    }

    /// Each run uses only some kinds of fault, so that no kind always masks another.
    fn chaos(&mut self, fair: Weather, end: Millis) {
        let kinds: [fn(&mut Self, Weather); 7] = [
            Self::storm,
            |draw, _| draw.partition(),
            |draw, _| draw.pause(),
            |draw, _| draw.crash(),
            |draw, _| draw.blackout(),
            |draw, _| draw.lose_disk(),
            |draw, _| draw.absence(),
        ];
        let count = self.rng.random_range(1..=kinds.len());
        let kinds: Vec<_> = kinds.sample(self.rng, count).copied().collect();
        let longest_gap = self.pick(&[4000, 12_000, 12_000, 30_000]);
        while self.at < end {
            self.at += self.rng.random_range(0..longest_gap);
            self.pick(&kinds)(self, fair);
        }
    }

    fn storm(&mut self, fair: Weather) {
        let weather = Weather {
            loss: self.pick(&[0.0, 0.02, 0.1, 0.3, 0.6]),
            duplication: self.pick(&[0.0, 0.2]),
            damage: self.pick(&[0.0, 0.02]),
            delay: self.pick(&[0, 40, 40, 300]),
            jitter: self.pick(&[0, 50, 300, 2000]),
            stragglers: self.pick(&[0.0, 0.05]),
        };
        self.add(Fault::Weather(weather));
        let clears = self.at + self.length() + 2000;
        self.faults.push((clears, Fault::Weather(fair)));
    }

    fn partition(&mut self) {
        let (machines, alone) = (0..self.hosts.len(), self.machine());
        let isolates = self.rng.random();
        let side = |machine| if isolates { machine == alone } else { self.rng.random() };
        let sides: Vec<bool> = machines.clone().map(side).collect();
        let pairs = machines.clone().flat_map(|from| machines.clone().map(move |to| (from, to)));
        let cut: Cut = match self.rng.random_range(0..5) {
            0 => pairs.filter(|&(from, to)| sides[from] && !sides[to]).collect(),
            1 => pairs.filter(|&(from, to)| !sides[from] && sides[to]).collect(),
            2 => pairs.filter(|_| self.rng.random_bool(0.3)).collect(),
            _ => pairs.filter(|&(from, to)| sides[from] != sides[to]).collect(),
        };
        let lasts = self.length();
        self.add(Fault::Partition { cut, lasts });
    }

    fn pause(&mut self) {
        let (machine, lasts, clock_runs) = (self.machine(), self.length(), self.rng.random());
        self.add(Fault::Pause { machine, lasts, clock_runs });
    }

    fn moment(&mut self) -> Moment {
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
        self.at += lasts - 5000;
    }

    fn lose_disk(&mut self) {
        let machines = (0..self.hosts.len()).filter(|&machine| self.hosts[machine].may_lose_disk);
        let machine = self.pick(&machines.collect::<Vec<_>>());
        let backed_up = self.at.saturating_sub(self.length());
        self.faults.push((backed_up, Fault::Backup(machine)));
        let aftermath = self.pick(&[Aftermath::Rollback, Aftermath::Wipe]);
        let crash = Crash { moment: self.moment(), aftermath, down_for: self.length() };
        self.add(Fault::Crash(machine, crash));
    }
}
