//! Signs that a validator is steadily slower than it claims (C6).

use lattice_protocol::{Finding, Reading, Rules, ValidatorId};
use serde::{Deserialize, Serialize};

/// A long block that lagged adds 1, and any other takes off this much. Noise makes at most half lag,
/// so it holds a level of `k` with a chance of under 0.62^k.
const EASING: u8 = 2;
const FLAGGING_LEVEL: u8 = 32;
const HIGHEST_LEVEL: u8 = 48;
/// Low enough for a cause that many share to show in most before it flags the first. Quick machines
/// hardly show it, so the slowest can be at 32 while a third has yet to pass 8.
const COMMON_LEVEL: u8 = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Tempo {
    /// Of its last short block, until a long one has been compared with it.
    short_delay_us: Option<u64>,
    level: u8,
}

/// By validator, up to the last that has given a reading.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tempos(Vec<Tempo>);

impl Tempos {
    /// The reading was logged at this age of its block.
    pub(crate) fn note(
        &mut self,
        rules: &Rules,
        validator: ValidatorId,
        reading: Reading,
        age_us: u64,
    ) {
        if reading.finding != Finding::Valid {
            return;
        }
        let index = usize::from(validator);
        self.0.resize(self.0.len().max(index + 1), Tempo::default());
        let Tempo { short_delay_us, level } = &mut self.0[index];
        let (delay_us, length_us) = (age_us.saturating_sub(reading.time_us), reading.estimate_us());
        if length_us <= rules.back_limit_us / 4 {
            *short_delay_us = Some(delay_us);
        } else if length_us >= rules.back_limit_us / 2
            && let Some(usual_us) = short_delay_us.take()
        {
            // A quick machine's whole run is less than a height, so its own time is too fine a measure.
            *level = match delay_us.saturating_sub(usual_us) > reading.time_us.max(length_us / 4) {
                true => (*level + 1).min(HIGHEST_LEVEL),
                false => level.saturating_sub(EASING),
            };
        }
    }

    pub(crate) fn forget(&mut self, validator: ValidatorId) {
        self.0.get_mut(usize::from(validator)).map(std::mem::take);
    }

    /// If more lag than can lie, the cause is another: shared cores, or long blocks with much data.
    pub(crate) fn lags(&self, rules: &Rules, validator: ValidatorId) -> bool {
        self.0.get(usize::from(validator)).is_some_and(|it| it.level >= FLAGGING_LEVEL)
            && self.0.iter().filter(|it| it.level >= COMMON_LEVEL).count() <= rules.faulty()
    }
}
