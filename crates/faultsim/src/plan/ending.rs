//! Draws what the healed machines must put up with, while P5 holds.

use super::{Aftermath, Crash, FOR_GOOD, Fault, Moment, Plan, Reform, Style, faults::Draw};
use crate::{Millis, keys::quorum_of, network::Weather};
use rand::{RngExt, seq::IndexedRandom};

/// The network stays a little lossy, as real ones are.
const MILD: Weather =
    Weather { loss: 0.01, duplication: 0.0, damage: 0.0, delay: 20, jitter: 20, stragglers: 0.0 };

/// P5 holds beside any other fault on heights up to the first, and without one up to the second.
const BRISK_HEIGHT: Millis = 2000;
const SLOW_HEIGHT: Millis = 4800;

impl Plan {
    /// Slow heights with only a quorum up are held to the minute too, unless more is amiss: a
    /// restart, a new operator's machine, or the backlog of earlier faults.
    pub(super) fn is_past_envelope(&self) -> bool {
        let ending = || self.faults.iter().filter(|(at, _)| *at >= self.heal_at).map(|(_, it)| it);
        let height = |fault: &Fault| match *fault {
            Fault::Weather(weather) => 4 * weather.delay,
            Fault::SlowSyncs { machine, each, .. } if self.healed.contains(&machine) => {
                each * 9 / 4
            }
            _ => 0,
        };
        let height = ending().map(height).max().unwrap_or(0);
        let is_upset = ending().any(|fault| matches!(fault, Fault::Crash(..)))
            || self.reforms.iter().any(|(_, reform)| matches!(reform, Reform::Reseat(_)))
            || !matches!(self.style, Style::Hardship | Style::SlowLog);
        height > if is_upset { BRISK_HEIGHT } else { SLOW_HEIGHT }
    }
}

impl Draw<'_> {
    pub fn ending(&mut self, style: Style, heal_at: Millis, healed: &[usize]) {
        self.at = heal_at;
        self.add(Fault::Weather(MILD));
        if style == Style::SlowLog {
            return self.slow_log(healed);
        }
        let spare = healed.len() - quorum_of(self.validators);
        if spare > 0 {
            let freezes = self.rng.random();
            return self.add(Fault::Hunt { leaders: spare, freezes, lasts: FOR_GOOD });
        }
        let (hardship, restarts) = match style {
            Style::Hardship => (1.0, 0.2),
            Style::Brink => (0.0, 1.0),
            Style::Chaos | Style::Amnesia => (0.3, 0.3),
            Style::Calm
            | Style::Outage
            | Style::Rolling
            | Style::Hunt
            | Style::SlowLog
            | Style::Backslide
            | Style::Disaster
            | Style::Series => (0.0, 0.0),
        };
        if style == Style::Brink {
            self.add(Fault::Weather(Weather { delay: self.fair.delay, ..MILD }));
        }
        if self.rng.random_bool(hardship) {
            let first = self.faults.len();
            self.hardship(healed);
            // Half began while more than a quorum was up, and so may have left a machine behind.
            if self.rng.random() {
                let began = heal_at - self.rng.random_range(1000..heal_at.min(40_000));
                let hardship = self.faults[first..].to_vec();
                self.faults.extend(hardship.into_iter().map(|(_, fault)| (began, fault)));
            }
        }
        if self.rng.random_bool(restarts) {
            self.restarts(healed);
        }
    }

    /// A height takes four one-way trips, or two syncs and the waits that save a third.
    fn slow_log(&mut self, machines: &[usize]) {
        if self.rng.random() {
            let delay = self.rng.random_range(300..=1000);
            return self.add(Fault::Weather(Weather { delay, jitter: 100, ..MILD }));
        }
        let each = self.rng.random_range(500..=2000);
        for &machine in machines {
            self.add(Fault::SlowSyncs { machine, each, lasts: FOR_GOOD });
        }
    }

    fn hardship(&mut self, healed: &[usize]) {
        match self.rng.random_range(0..8) {
            0 => self.add(Fault::Weather(Weather { loss: 0.3, ..MILD })),
            1 => {
                let delay = self.pick(&[600, 1200, 1500]);
                self.add(Fault::Weather(Weather { delay, jitter: 100, ..MILD }));
            }
            2 => self.slow_syncs(FOR_GOOD),
            3 | 4 => self.bad_lines(FOR_GOOD),
            _ => {
                let cut = self.bridged(healed);
                self.add(Fault::Partition { cut, lasts: FOR_GOOD });
            }
        }
    }

    /// Each is needed for the quorum, whatever it finds on its drive.
    fn restarts(&mut self, healed: &[usize]) {
        use Aftermath::{EmptyFolder, PowerCut, RestoredFolder};
        let count = self.pick(&[1, 1, 1, 2]);
        for machine in healed.sample(self.rng, count).copied().collect::<Vec<_>>() {
            let backed_up = self.at.saturating_sub(self.length());
            self.faults.push((backed_up, Fault::Backup(machine)));
            let moment = if self.rng.random() { Moment::NewLeader } else { self.moment() };
            let aftermath = self.pick(&[EmptyFolder, EmptyFolder, RestoredFolder, PowerCut]);
            let down_for = self.pick(&[0, 0, 500, 3000]);
            let at = self.at + self.rng.random_range(10..5000);
            self.faults.push((at, Fault::Crash(machine, Crash { moment, aftermath, down_for })));
        }
    }
}
