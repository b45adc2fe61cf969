//! Whether others bear a reading out (L3 to L5 in `docs/calibration.md`).
//!
//! A machine cannot know all of its own error: a block may suit its processor as no probe and no
//! earlier block did. So however sure it is, and however long it has waited, it needs company.

use lattice_ledger::accepting_margin;
use lattice_planner::{Duty, FRONT};
use lattice_protocol::Rules;
use lattice_rules::Span;

/// Voices are near within this power of `slash_factor`: 1.5× by default.
const NEAR: f64 = 0.585;
/// And they cannot slash it within this power, which leaves room for their second runs: 1.8×.
const HARMLESS: f64 = 0.85;
/// What even a sure lane asks for at first.
const LEAST_NEED: f64 = 6.0;
/// More would take the honest too long, beside a third that lies.
const MOST_NEED: f64 = 14.0;
/// No wait makes do with company that is further short of its doubt.
const SHORTFALL_MAX: f64 = 8.0;
/// Liars speak first. Until twice as many have spoken as they can be, the need holds for so long.
const MANY_VOICES: usize = 2 * FRONT / 3;
const HOLD_S: f64 = 6.0;
/// When a lane that is sure of itself stops hoping for a margin. An unsure one hopes for longer.
const SPLIT_S: (f64, f64) = (12.0, 20.0);
/// In a small network a quorum soon has answered, and B4 then leaves 12 s for a wait and a second run.
const SMALL_SPLIT_S: f64 = 4.0;
/// Beyond the company that it needs, so many more positions have hinted after a second, and four
/// times as many after two.
const FURTHER_HINTS: f64 = 8.0;

/// How the front's voices stand to a reading.
pub(crate) struct Heard {
    pub near: usize,
    pub far: usize,
    /// The margin of the near ones, less that of the far ones.
    pub company: i32,
}

pub(crate) struct Company<'a> {
    pub rules: &'a Rules,
    pub duty: &'a Duty,
    /// What its reading stands for.
    pub span: Span,
    /// The company that the errors which it knows of call for.
    pub doubt: f64,
    pub waited_s: f64,
}

impl Company<'_> {
    pub fn heard(&self) -> Heard {
        self.within(NEAR)
    }

    /// L3. A wait lets more voices come, and lowers the need. It never makes up for having none.
    pub fn suffices(&self) -> bool {
        let (Heard { near, far, company }, need) = (self.heard(), self.need());
        let hold_s = if near + far < MANY_VOICES { HOLD_S } else { 0.0 };
        let least = (self.doubt - SHORTFALL_MAX).clamp(1.0, need);
        f64::from(company) >= (need - (self.waited_s - hold_s)).clamp(least, need)
            || (near > self.rules.faulty() && near >= far)
            || (self.is_front_everyone() && self.within(HARMLESS).near + 1 >= self.rules.quorum())
    }

    /// Whether it is in more doubt than it may ask company for.
    pub fn is_exposed(&self) -> bool {
        let Heard { far, company, .. } = self.heard();
        self.doubt > MOST_NEED && f64::from(company) < MOST_NEED && far > 0
    }

    /// L5: most of the front has spoken, and its camp is about half of that or more. Liars can be
    /// nearly half of a front, and honest machines can be of two kinds. Neither may stop a block.
    pub fn is_enough_in_a_split(&self) -> bool {
        // Where the front is everyone, it can tell who could slash it. A sample needs room for chance.
        let (power, due_s) = if self.is_front_everyone() {
            (1.0, SMALL_SPLIT_S)
        } else {
            let (sure_s, unsure_s) = SPLIT_S;
            (NEAR, (sure_s + self.doubt - SHORTFALL_MAX).clamp(sure_s, unsure_s))
        };
        let Heard { near, far, .. } = self.within(power);
        self.waited_s >= due_s && self.have_most_spoken() && 9 * (near + 1) >= 4 * (near + far + 1)
    }

    /// With its own voice, a quorum or half of the front.
    pub fn have_most_spoken(&self) -> bool {
        let Heard { near, far, .. } = self.heard();
        near + far + 1 >= self.rules.quorum().min(FRONT / 2)
    }

    /// L4. Hints take room in the log, which only a large network lacks. On a slow log a further
    /// round of them would cost too much time.
    pub fn is_its_turn_to_hint(&self) -> bool {
        let Duty { position, peers, .. } = self.duty;
        let next_height_s = self.waited_s + peers.step_us as f64 / 1e6;
        let called = self.need() + 1.0 + FURTHER_HINTS * next_height_s.powi(2);
        *position < FRONT && (self.is_front_everyone() || *position as f64 <= called)
    }

    /// Only the block's seats are sure to run it, and some of those may be down or far off. More
    /// than can lie would add nothing.
    fn need(&self) -> f64 {
        let seats = usize::from(accepting_margin(self.rules));
        let most = (seats - 1).min((2 * seats).div_ceil(3)).min(self.rules.faulty() + 1);
        self.doubt.clamp(LEAST_NEED, MOST_NEED).min(most as f64)
    }

    fn is_front_everyone(&self) -> bool {
        usize::from(self.rules.validators) <= FRONT
    }

    fn within(&self, power: f64) -> Heard {
        let factor = f64::from(self.rules.slash_factor).powf(power);
        let low_us = (self.span.lower_us as f64 / factor) as u64;
        let high_us = self.span.upper_us.map_or(u64::MAX, |us| (us as f64 * factor) as u64);
        let (front, own) = (&self.duty.peers.front, self.duty.position);
        let [near, far] = front.count(own, [low_us, high_us]);
        Heard { near, far, company: front.company(own, [low_us, high_us]) }
    }
}
