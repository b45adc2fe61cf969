//! Whether others bear a reading out (L3 to L5 in `docs/calibration.md`).
//!
//! A machine cannot know all of its own error: a block may suit its processor as no probe and no
//! earlier block did. So however sure it is, and however long it has waited, it needs company.

use crate::{aim::aimed_factor, lean::BRINK};
use lattice_ledger::{accepting_margin, near_limit_us};
use lattice_planner::{Duty, FRONT, Front, Voice};
use lattice_protocol::Rules;
use lattice_rules::Span;

/// Voices are near within this power of the [aimed factor](aimed_factor): 1.5× by default.
const NEAR: f64 = 0.585;
/// And they cannot slash it within this power, which leaves room for their second runs: 1.8×.
const HARMLESS: f64 = 0.85;
/// A machine whose reading is borne out within this power, 1.23×, has no stale bias to speak of.
const CLOSE: f64 = 0.3;
/// More would take the honest too long, beside a third that lies.
pub(crate) const MOST_NEED: f64 = 14.0;
/// No wait makes do with company that is further short of its doubt.
const SHORTFALL_MAX: f64 = 8.0;
/// Liars speak first. Until twice as many have spoken as they can be, the need holds for so long.
const MANY_VOICES: usize = 2 * FRONT / 3;
const HOLD_S: f64 = 6.0;
/// Or so long, if half are yet to answer: censors may be keeping out all but the liars' voices.
const CENSORED_S: f64 = 20.0;
/// With so much more company than it needs, the other camp is 64 times less likely to be right.
const SPARE_COMPANY: f64 = 6.0;
/// Where the front is at most this part of all, those who lean are too few to move R2's quantiles.
const LEANING_PART: usize = 4;
/// When a lane that is sure of itself stops hoping for a margin. An unsure one hopes for longer.
const SPLIT_S: (f64, f64) = (12.0, 20.0);
/// By then most of an honest camp that is half of a sample have signed, though they began later.
const BLUFF_S: f64 = 30.0;
/// In a small network a quorum soon has answered, and B4 then leaves 12 s for a wait and a second run.
const SMALL_SPLIT_S: f64 = 4.0;
/// Beyond the company that it needs, so many more positions have hinted after a second, and four
/// times as many after two.
const FURTHER_HINTS: f64 = 8.0;
/// The first hints on a tiny block are overdue after so many heights, within these bounds. They may
/// only be waiting in a backlog, which further hints would feed. While none has come that is the
/// likelier cause, and they get twice as long.
const HINTS_DUE_HEIGHTS: f64 = 10.0;
const HINTS_DUE_S: (f64, f64) = (2.0, 20.0);

/// How the front's voices stand to a reading.
#[derive(Clone, Copy)]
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
        let (heard @ Heard { near, far, company }, need) = (self.heard(), self.need());
        // A sample may be heavy with liars. Among few, all can be asked, and most are honest.
        let floor = if self.is_front_everyone() { Front::least_company(self.rules) } else { 1 };
        let least = (self.doubt - SHORTFALL_MAX).clamp(floor as f64, need);
        f64::from(company) >= (need - (self.waited_s - self.hold_s(heard))).clamp(least, need)
            || (near > self.rules.faulty() && near >= far)
            || (self.is_front_everyone() && self.within(HARMLESS).near + 1 >= self.rules.quorum())
    }

    /// L5. If most checkers leaned, liars could draw them away from one who has already signed.
    /// Witnesses are most, but they know who has.
    pub fn may_lean(&self) -> bool {
        usize::from(self.rules.validators) >= LEANING_PART * FRONT
            && f64::from(self.heard().company) < self.need() + SPARE_COMPANY
    }

    /// Two-fifths of a sample's voices are far, which a lying third seldom is by itself.
    pub fn is_contested(&self) -> bool {
        let Heard { near, far, .. } = self.heard();
        !self.is_front_everyone() && 5 * far >= 2 * (near + far)
    }

    /// L7. An honest backer waits for company, so a backed block whose objection is not gainsaid has
    /// liars for backers. Its seconders need only make up what those lack of the least company.
    pub fn is_seconded_against_liars(&self) -> bool {
        let (Heard { near, company, .. }, margin) =
            (self.heard(), self.duty.peers.seconding_margin);
        let is_seconded = match Front::are_very_few(self.rules) {
            true => near >= self.rules.faulty(),
            false => near > 0 && (margin == 0 || company >= margin as i32),
        };
        is_seconded && !self.duty.peers.is_unbacked && !self.is_gainsaid()
    }

    /// More are far below it than can lie, or than backers need who have no honest company.
    fn is_gainsaid(&self) -> bool {
        let below_us = (self.span.lower_us as f64 / self.factor(NEAR)) as u64;
        let [below, _] = self.duty.peers.front.count(self.duty.position, [0, below_us]);
        below > self.rules.faulty().min(Front::least_company(self.rules))
    }

    /// It has a position in the front, and the log has no voice for that yet.
    pub fn is_unheard(&self) -> bool {
        let own = self.duty.peers.front.0.get(self.duty.position);
        !self.is_front_everyone() && matches!(own, Some(Voice::Silent | Voice::Gone))
    }

    /// Liars speak first, and can be most of the first 64 voices.
    pub fn are_the_honest_heard(&self) -> bool {
        self.have_many_spoken() && self.waited_s >= HOLD_S
    }

    fn have_many_spoken(&self) -> bool {
        let Heard { near, far, .. } = self.heard();
        near + far >= MANY_VOICES
    }

    /// Whether its approval would be the only honest one, if all lie who can. Where the front is a
    /// sample, the block's margin sees to that.
    pub fn may_be_alone_in_time(&self) -> bool {
        let spans = self.duty.peers.front.spans(self.duty.position);
        // A voice is rounded down.
        let late_us = self.rules.overrun_us - self.rules.overrun_us / 500;
        let in_time = spans.filter(|span| span.upper_us.is_some_and(|us| us < late_us));
        self.is_front_everyone() && in_time.count() <= self.rules.faulty()
    }

    fn hold_s(&self, Heard { near, far, .. }: Heard) -> f64 {
        let silent = self.duty.peers.front.how_many(self.duty.position, Voice::Silent);
        let may_all_lie = near + far < FRONT / 2 && near + far < 2 * silent;
        match near + far {
            MANY_VOICES.. => 0.0,
            _ if may_all_lie && !self.is_front_everyone() => CENSORED_S,
            _ => HOLD_S,
        }
    }

    /// L2: the most company that any lane needs agrees with it closely.
    pub fn is_close(&self) -> bool {
        f64::from(self.within(CLOSE).company) >= MOST_NEED
    }

    /// Its company is all that it needed before any wait.
    pub fn is_full(&self) -> bool {
        f64::from(self.heard().company) >= self.need()
    }

    /// Whether it is in more doubt than it may ask company for.
    pub fn is_exposed(&self) -> bool {
        let Heard { far, company, .. } = self.heard();
        self.doubt > MOST_NEED && f64::from(company) < MOST_NEED && far > 0
    }

    /// L5: it has waited in vain for a margin, and most have spoken. Liars can be nearly half of a
    /// front, and honest machines can be of two kinds. Neither may stop a block.
    pub fn is_split(&self) -> bool {
        let (sure_s, unsure_s) = SPLIT_S;
        let silent = self.duty.peers.front.how_many(self.duty.position, Voice::Silent);
        // Half of a front holds some honest voices, so if hardly any object there is no camp to wait for.
        let Heard { near, far, .. } = self.heard();
        let is_all_said = self.have_many_spoken() || 6 * silent <= FRONT || 8 * far <= near;
        let due_s = match (sure_s + self.doubt - SHORTFALL_MAX).clamp(sure_s, unsure_s) {
            _ if self.is_front_everyone() && self.may_yet_be_outvoted() => sure_s,
            _ if self.is_front_everyone() => SMALL_SPLIT_S,
            due_s if is_all_said => due_s,
            due_s => due_s + CENSORED_S,
        };
        self.waited_s >= due_s && self.have_most_spoken()
    }

    /// A quick processor may read an overlong block so. Its company may all be liars, and a slow machine
    /// has yet to speak.
    fn may_yet_be_outvoted(&self) -> bool {
        let (front, own) = (&self.duty.peers.front, self.duty.position);
        5 * self.span.lower_us > self.rules.overrun_us
            && self.heard().near <= self.rules.faulty()
            && front.spans(own).any(|span| span.upper_us.is_none())
            && front.how_many(own, Voice::Silent) > 0
    }

    /// Its camp is about half of a sample or more, which leaves room for chance.
    pub fn has_half_a_sample(&self) -> bool {
        let Heard { near, far, .. } = self.heard();
        !self.is_front_everyone()
            && (9 * (near + 1) >= 4 * (near + far + 1)
                || self.leads_a_camp_across_overrun()
                || self.is_outvoted_by_a_bluff())
    }

    /// `overrun` cuts a camp in two, whose parts are no company for each other. The larger part may
    /// go first if together they are half of a sample.
    fn leads_a_camp_across_overrun(&self) -> bool {
        let (front, own) = (&self.duty.peers.front, self.duty.position);
        let (own_us, overrun_us) = (self.span.lower_us, self.rules.overrun_us);
        let reach_us = (overrun_us as f64 / self.factor(NEAR)) as u64;
        let stopped = Span { lower_us: overrun_us, upper_us: None };
        let beyond = front.how_many(own, stopped.into());
        let other_part = match self.span.upper_us {
            Some(_) if (reach_us..=overrun_us).contains(&own_us) => beyond,
            None if (overrun_us..self.rules.check_limit_us).contains(&own_us) => {
                let low_us = (own_us as f64 / self.factor(NEAR)) as u64;
                let is_in_time = |us| (low_us..overrun_us).contains(&us);
                front.spans(own).filter(|span| span.upper_us.is_some_and(is_in_time)).count()
            }
            _ => return false,
        };
        let part = self.heard().near + 1;
        part >= other_part && 9 * (part + other_part) >= 4 * (front.spans(own).count() + 1)
    }

    /// Those who outvote its approval would have signed long ago if they were honest, yet hardly any
    /// has done more than hint. Its own camp must still be more than liars usually are.
    fn is_outvoted_by_a_bluff(&self) -> bool {
        let (Heard { near, far, .. }, peers) = (self.heard(), &self.duty.peers);
        let answered = peers.front.only(peers.answered);
        self.span.upper_us.is_some()
            && self.waited_s >= BLUFF_S
            && 8 * (near + 1) >= 3 * FRONT
            && 8 * answered.count(self.duty.position, self.ends_us(NEAR))[1] <= far
    }

    /// L6: whether those who outvote it are more than liars. They can be over half of a sample, but
    /// not four-fifths.
    pub fn is_truly_outvoted(&self) -> bool {
        let Heard { near, far, .. } = self.heard();
        self.is_front_everyone() || 4 * near < far || self.duty.peers.refusals > self.rules.faulty()
    }

    /// Those who cannot slash it are the larger camp, and with its own voice over half of those that
    /// it waits for. Asking them to be nearer would stop no liar, who can copy its hint.
    pub fn has_larger_camp(&self) -> bool {
        let Heard { near, far, .. } = self.within(HARMLESS);
        near >= far && 2 * near + 1 >= self.most()
    }

    /// Two kinds of processor tie, and it is of the quicker. Its camp is more than can lie, so the honest
    /// will spare it (L9). The other must have seen the block end, but for as many as can lie.
    pub fn is_lower_half_of_a_tie(&self) -> bool {
        let (front, own, rules) = (&self.duty.peers.front, self.duty.position, self.rules);
        let Heard { near, far, .. } = self.within(BRINK);
        let reach_us = (self.span.lower_us as f64 * self.factor(BRINK)) as u64;
        let [_, above] = front.count(own, [0, reach_us]);
        let below = far - above;
        // Of four, both may be too busy to run on. Only a fivefold error reads a bad block as short.
        let is_short = 5 * self.span.lower_us <= 4 * rules.back_limit_us;
        let front = match rules.faulty() == 1 && is_short && self.waited_s >= SPLIT_S.0 {
            true => &front.silent_within([rules.overrun_us; 2]),
            false => front,
        };
        let [_, endless] = front.count(own, [0, rules.overrun_us]);
        self.span.lower_us <= near_limit_us(rules)
            && near >= rules.faulty()
            && (below + 1..=near + below + 1).contains(&above)
            && endless <= rules.faulty()
    }

    /// Among few, every answer counts, though it be no company: there may be no others to wait for.
    pub fn have_most_spoken(&self) -> bool {
        let (front, own) = (&self.duty.peers.front, self.duty.position);
        let Heard { near, far, .. } = self.heard();
        let spoken = match self.is_front_everyone() {
            true => front.spans(own).count() + front.how_many(own, Voice::Unable),
            false => near + far,
        };
        spoken + 1 >= self.most()
    }

    /// A quorum or half of the front, counting its own voice.
    fn most(&self) -> usize {
        self.rules.quorum().min(FRONT / 2)
    }

    /// L4. Hints take room in the log, which only a large network lacks. On a slow log a further
    /// round of them would cost too much time.
    pub fn is_its_turn_to_hint(&self) -> bool {
        let Duty { position, peers, .. } = self.duty;
        let next_height_s = self.waited_s + peers.step_us as f64 / 1e6;
        let called = self.need() + 1.0 + FURTHER_HINTS * next_height_s.powi(2);
        *position < FRONT && (self.is_front_everyone() || *position as f64 <= called)
    }

    /// L4. Tiny blocks can come as fast as the log carries them. So while no one disagrees, only those
    /// hint who are company for each other, and the rest once their hints are overdue.
    pub fn may_do_without_its_hint(&self) -> bool {
        let Duty { position, peers, .. } = self.duty;
        let ahead = peers.front.0.iter().take(*position).filter(|&&voice| voice != Voice::Gone);
        let (Heard { near, far, .. }, (least_s, most_s)) = (self.heard(), HINTS_DUE_S);
        let due_s = (HINTS_DUE_HEIGHTS * peers.step_us as f64 / 1e6).clamp(least_s, most_s);
        !Front::are_very_few(self.rules)
            && ahead.count() as f64 > self.need().ceil()
            && far == 0
            && self.waited_s < if near == 0 { 2.0 * due_s } else { due_s }
    }

    /// Only the block's seats are sure to run it, and some of those may be down or far off. More
    /// than can lie would add nothing.
    fn need(&self) -> f64 {
        let seats = usize::from(accepting_margin(self.rules));
        let most = (2 * seats).div_ceil(3).min(self.rules.faulty() + 1);
        self.doubt.min(MOST_NEED).min(most as f64).max(Front::least_company(self.rules) as f64)
    }

    pub fn is_front_everyone(&self) -> bool {
        usize::from(self.rules.validators) <= FRONT
    }

    fn factor(&self, power: f64) -> f64 {
        aimed_factor(self.rules).powf(power)
    }

    fn ends_us(&self, power: f64) -> [u64; 2] {
        let factor = self.factor(power);
        let low_us = (self.span.lower_us as f64 / factor) as u64;
        let high_us = self.span.upper_us.map_or(u64::MAX, |us| (us as f64 * factor) as u64);
        [low_us, high_us]
    }

    fn within(&self, power: f64) -> Heard {
        let (front, own) = (&self.duty.peers.front, self.duty.position);
        let ends_us @ [low_us, _] = self.ends_us(power);
        // A refuser's run may end in time. Whoever's does can still join a camp that would slash it (L6).
        let Rules { overrun_us, check_limit_us, .. } = *self.rules;
        let front = match (overrun_us..check_limit_us).contains(&self.span.lower_us) {
            true if self.is_gainsaid() => &front.silent_within([low_us, overrun_us]),
            true => &front.silent_within([overrun_us; 2]),
            false => front,
        };
        let [near, far] = front.count(own, ends_us);
        // Lying backers lead the order of any bad block, so an objection's margin begins behind them.
        let is_objection = self.span.upper_us.is_none();
        let front = if is_objection { &front.without_leaders(own, ends_us) } else { front };
        Heard { near, far, company: front.company(own, ends_us) }
    }
}
