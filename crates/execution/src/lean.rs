//! How a lane corrects its ratio where the voices fall into camps (L5 in `docs/calibration.md`).
//!
//! It cannot tell which camp is honest: a front can be nearly half liars, and they copy outliers.
//! But an estimate between two camps is safe from both. Times here are natural logarithms.

use crate::aim::aimed_factor;
use lattice_ledger::near_limit_us;
use lattice_planner::{Duty, Stakes};
use lattice_protocol::{Reading, Rules};
use lattice_rules::{RATIO_RANGE_PPM, Span};

/// Distances are powers of the [aimed factor](aimed_factor). It wants both camps within this one:
/// 1.6× by default.
const COMFORT: f64 = 0.68;
/// Beyond this a camp is about to slash it: 1.8×.
const DANGER: f64 = 0.85;
/// It leans by at most this: 1.3×.
const LEAN_MAX: f64 = 0.38;
/// Where a few voices are all that there will be, each may be this far away: 1.93×.
pub(crate) const BRINK: f64 = 0.95;
/// A camp has a fifth of the voices. So the honest median lies between the outermost two, unless
/// the honest are under two-fifths of those heard.
const CAMP_PART: usize = 5;

pub(crate) struct Camps<'a> {
    rules: &'a Rules,
    reading: Reading,
    /// The other voices' lower ends and their upper ends, each sorted.
    lowers: Vec<f64>,
    uppers: Vec<f64>,
    stakes: Stakes,
}

impl<'a> Camps<'a> {
    /// `reading` is an approval.
    pub fn around(rules: &'a Rules, duty: &Duty, reading: Reading) -> Self {
        let ln = |us: u64| (us as f64).ln();
        let (mut lowers, mut uppers): (Vec<_>, Vec<_>) = (duty.peers.front.spans(duty.position))
            .map(|span| (ln(span.lower_us), span.upper_us.map_or(f64::INFINITY, ln)))
            .unzip();
        lowers.sort_by(f64::total_cmp);
        uppers.sort_by(f64::total_cmp);
        Self { rules, reading, lowers, uppers, stakes: duty.peers.stakes }
    }

    /// Neither of the outermost camps is anywhere near slashing it. One with no upper end may be.
    pub fn are_harmless(&self) -> bool {
        let high = self.uppers.iter().nth_back(self.uppers.len() / CAMP_PART);
        self.outermost().zip(high).is_some_and(|([low, _], high)| {
            (high - self.own()).max(self.own() - low) <= self.power(COMFORT)
        })
    }

    /// The reading, moved a little toward a camp that is too far for comfort, and never so as to
    /// make the other one so. Its estimate may `fall` and `rise` by so much with no strike (C6).
    pub fn lean(&self, [fall, rise]: [f64; 2]) -> Reading {
        let Some([low, _]) = self.outermost() else { return self.reading };
        let own = self.own();
        let above: Vec<f64> = self.lowers.iter().rev().map(|lower| lower - own).collect();
        let below: Vec<f64> = self.uppers.iter().map(|upper| own - upper).collect();
        let leaned =
            own + self.step(&above, &below).min(rise) - self.step(&below, &above).min(fall);
        let [least, most] = self.sparing();
        self.moved_to(leaned.clamp(least, most).min(self.ceiling(low))).unwrap_or(self.reading)
    }

    /// The lean to one side, given how far each voice lies `ahead` and `behind`, furthest first.
    fn step(&self, ahead: &[f64], behind: &[f64]) -> f64 {
        let (camp, comfort) = (ahead.len() / CAMP_PART, self.power(COMFORT));
        // Liars who are out of reach must not hide the honest camp that lies before them.
        let hiding = match self.is_within_reach(ahead[camp]) {
            true => 0,
            false => ahead.partition_point(|&away| !self.is_within_reach(away)),
        };
        let Some(&away) = ahead.get(hiding + camp) else { return 0.0 };
        // If that camp lies, the rest are the honest, and censors can make them too few for a camp.
        let rest = behind.partition_point(|&back| -back < away / 2.0);
        let back = behind[camp.min(rest / 2)];
        (away - comfort).min(comfort - back).clamp(0.0, self.power(LEAN_MAX))
    }

    /// How far it can move and count against no staked approval that its own reading would spare.
    /// Witnesses are most of a dispute, so liars could else draw them away from one who has signed.
    fn sparing(&self) -> [f64; 2] {
        let (own, factor) = (self.own(), self.slashing_distance());
        let stakes = || self.stakes.ends_us().map(|ends| ends.map(|us| (us as f64).ln()));
        let lowest = stakes().find(|[_, upper]| upper + factor >= own);
        let highest = stakes().rfind(|[lower, _]| lower - factor <= own);
        [
            highest.map_or(f64::MIN, |[_, upper]| own.min(upper - factor)),
            lowest.map_or(f64::MAX, |[lower, _]| own.max(lower + factor)),
        ]
    }

    /// Whether a report this low would count against a staked approval that its own reading spares.
    pub fn is_too_low(&self, estimate_us: u64) -> bool {
        (estimate_us as f64).ln() < self.sparing()[0]
    }

    /// It lies between two camps, too far apart for a lean to make it safe from both.
    pub fn leave_no_room(&self) -> bool {
        self.outermost().is_some_and(|[low, high]| {
            let away = (high - self.own()).max(self.own() - low);
            high - low > self.power(COMFORT + DANGER)
                && away > self.power(DANGER)
                && self.is_within_reach(away)
        })
    }

    /// The nearest reading that a quorum of voices, with its own, cannot slash, if there is one.
    pub fn common_ground(&self) -> Option<Reading> {
        let others = self.rules.quorum() - 1;
        let low = self.uppers[self.uppers.len().checked_sub(others)?];
        // A voice with no upper end may be any distance above.
        self.ground_between([low, self.uppers[others - 1]], &[COMFORT, DANGER, BRINK])
    }

    /// The same for all the voices that give a time, if with its own they are over half of a quorum,
    /// and more than those that give none. Each of them could have copied its hint anyway.
    pub fn ground_beside_refusals(&self) -> Option<Reading> {
        let timed = self.uppers.iter().filter(|upper| upper.is_finite()).count();
        let is_larger = 2 * timed >= self.uppers.len() && 2 * timed + 1 >= self.rules.quorum();
        (is_larger && (1..self.uppers.len()).contains(&timed)).then_some(())?;
        self.ground_between([self.uppers[0], self.uppers[timed - 1]], &[COMFORT])
    }

    /// The nearest reading that is within the first possible of these distances of both ends.
    fn ground_between(&self, [low, high]: [f64; 2], powers: &[f64]) -> Option<Reading> {
        // Liars must not draw it away from someone whom it would have spared.
        let (own, brink) = (self.own(), self.slashing_distance() * BRINK);
        let is_spared = |time: &&f64| (*time - own).abs() <= brink;
        let floor = self.lowers.iter().rfind(is_spared).map_or(0.0, |highest| highest - brink);
        let ceiling = self.uppers.iter().find(is_spared).map_or(f64::MAX, |lowest| lowest + brink);
        let within = |power| {
            let least = floor.max(high - self.power(power));
            let most = ceiling.min(low + self.power(power)).min(self.ceiling(low));
            (least <= most).then(|| own.clamp(least, most))
        };
        self.moved_to(powers.iter().copied().find_map(within)?)
    }

    /// Whether most voices lie at or beyond this estimate, seen from its own.
    pub fn are_mostly_beyond(&self, estimate_us: u64) -> bool {
        let estimate = (estimate_us as f64).ln();
        let beyond = match estimate > self.own() {
            true => self.lowers.iter().filter(|&&lower| lower >= estimate).count(),
            false => self.uppers.iter().filter(|&&upper| upper <= estimate).count(),
        };
        2 * beyond >= self.lowers.len()
    }

    fn outermost(&self) -> Option<[f64; 2]> {
        let skipped = self.lowers.len() / CAMP_PART;
        Some([*self.uppers.get(skipped)?, *self.lowers.iter().nth_back(skipped)?])
    }

    /// Liars must not cost a good block a vouch or its support, unless even the `low` camp denies it.
    fn ceiling(&self, low: f64) -> f64 {
        let limits = [self.rules.back_limit_us, near_limit_us(self.rules)];
        let ln = |us: u64| (us as f64).ln();
        let kept = limits.into_iter().find(|&us| ln(us) >= self.own().max(low));
        ln(kept.unwrap_or(self.rules.overrun_us)).max(self.own())
    }

    /// Lanes are hardly ever further off than this, so a further camp is the liars'.
    fn is_within_reach(&self, away: f64) -> bool {
        away <= self.power(1.0 + LEAN_MAX)
    }

    fn own(&self) -> f64 {
        (self.reading.estimate_us().max(self.rules.floor_us) as f64).ln()
    }

    fn power(&self, power: f64) -> f64 {
        aimed_factor(self.rules).ln() * power
    }

    fn slashing_distance(&self) -> f64 {
        f64::from(self.rules.slash_factor).ln()
    }

    fn moved_to(&self, estimate: f64) -> Option<Reading> {
        if estimate == self.own() {
            return Some(self.reading);
        }
        let [_, at_most] = corrected(self.reading, estimate.exp() as u64);
        at_most
    }
}

/// The highest estimate that counts against none of the stakes, if this report is over that.
/// Liars who open a dispute count as high, so it is the low approvals that they can get slashed.
pub(crate) fn limit_to_spare(rules: &Rules, duty: &Duty, span: Span) -> Option<u64> {
    let [lowest_us, _] = duty.peers.stakes.ends_us().next()?;
    let limit_us = (lowest_us as f64 * f64::from(rules.slash_factor)) as u64;
    (span.lower_us > limit_us).then_some(limit_us)
}

/// With the two ratios that come nearest to this estimate, from above and from below, where the
/// ledger would take them. Its time and probe stay as measured.
pub(crate) fn corrected(reading: Reading, estimate_us: u64) -> [Option<Reading>; 2] {
    [0, 1].map(|more| {
        let ratio_ppm = u32::try_from(reading.time_us * 1_000_000 / estimate_us + more).ok()?;
        RATIO_RANGE_PPM.contains(&ratio_ppm).then_some(Reading { ratio_ppm, ..reading })
    })
}
