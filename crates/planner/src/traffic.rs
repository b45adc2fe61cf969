//! Whether the log's answers cost a validator more than its heights do (W12). Fewer heights would then
//! save little CPU, and make many blocks wait. But each height is also a try for liars at the sampling bound.

use crate::settings::Settings;
use lattice_ledger::{Effects, Ledger, accepting_margin};
use lattice_rules::sampling::affords_the_quick_pace;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Traffic {
    /// In a height. It is a moving average, as the forecast's `step_us` is.
    answers: u64,
    /// It outlasts a censor's term, and the lull in which the lanes start on the blocks that waited.
    heavy_until_us: u64,
}

impl Traffic {
    pub fn is_heavy(&self, now_us: u64) -> bool {
        now_us < self.heavy_until_us
    }

    pub fn follow(
        &mut self,
        settings: &Settings,
        ledger: &Ledger,
        effects: &Effects,
        step_us: u64,
    ) {
        self.answers = (2 * self.answers + (effects.read.len() + effects.counted.len()) as u64) / 3;
        let step_us = step_us.max(settings.least_pace_us);
        if self.answers * settings.least_pace_us >= settings.heavy_answers * step_us
            && affords_the_quick_pace(ledger.seats(), accepting_margin(ledger.rules()))
        {
            self.heavy_until_us = ledger.now_us() + settings.heavy_for_us;
        }
    }
}
