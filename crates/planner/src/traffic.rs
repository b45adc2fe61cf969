//! Whether the log's answers cost a validator more than its heights do (W12). Fewer heights would then
//! save little CPU, and make many blocks wait. But each height is also a try for liars at the sampling bound.

use crate::settings::Settings;
use lattice_ledger::{Effects, Ledger, accepting_margin};
use lattice_rules::sampling::affords_the_quick_pace;

/// More than a change of leader leaves out of one step of log time, and adds to the next.
const MOST_HASTE_OWED_US: i64 = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    /// In a height. It is a moving average, as the forecast's `step_us` is.
    answers: u64,
    /// It outlasts a censor's term, and the lull in which the lanes start on the blocks that waited.
    heavy_until_us: u64,
    /// How much longer recent heights have taken than the quick pace, or if negative how much less.
    saved_us: i64,
}

impl Traffic {
    pub fn is_heavy(&self, now_us: u64) -> bool {
        now_us < self.heavy_until_us
    }

    /// The bound counts heights a day, so the next may use what the last ones have left. A new leader can
    /// only guess when its parent was made, and would wait on long paths (`journal/shorter-heights.md`).
    pub fn quick_pace_us(&self, settings: &Settings) -> u64 {
        settings.least_pace_us.saturating_sub(self.saved_us.max(0) as u64)
    }

    pub fn follow(
        &mut self,
        settings: &Settings,
        ledger: &Ledger,
        effects: &Effects,
        step_us: u64,
    ) {
        // A surge shows in its blocks three heights before it does in their answers.
        let margin = accepting_margin(ledger.rules());
        let coming = effects.logged.len() * usize::from(margin);
        let answers = coming.max(effects.read.len() + effects.counted.len());
        self.answers = (2 * self.answers + answers as u64) / 3;
        // Lying leaders can make log time run a twentieth fast.
        let (took_us, pace_us) = (ledger.last_step_us() * 20 / 21, settings.least_pace_us as i64);
        self.saved_us =
            (self.saved_us + took_us as i64 - pace_us).clamp(-MOST_HASTE_OWED_US, pace_us);
        let step_us = step_us.max(settings.least_pace_us);
        if self.answers * settings.least_pace_us >= settings.heavy_answers * step_us
            && affords_the_quick_pace(ledger.seats(), margin)
        {
            self.heavy_until_us = ledger.now_us() + settings.heavy_for_us;
        }
    }
}
