//! Who is a suspect: absent, or often late as a checker (S5).

use serde::{Deserialize, Serialize};

/// Leaders who know a coming seed could have just the honest checkers that it draws skipped. So a
/// draw goes by who was out this many heights before it, which is 12 terms.
pub(crate) const HEIGHTS_OF_NOTICE: u8 = 48;
/// One late seat makes a suspect, and it takes 15 prompt ones to clear it. A wrong suspicion is
/// cheap, while liars who could go in and out quickly would overload the lanes each time.
const RISE_DIVISOR: u16 = 4;
const FALL_DIVISOR: u16 = 64;
/// A seat that is skipped gains a staller nothing, so its answer says little. If it counted in full,
/// honest lanes that are late under load would take the stallers' places among the suspects.
const FALL_DIVISOR_IF_SKIPPED: u16 = 512;
const HABITUAL: u16 = u16::MAX / 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Punctuality {
    /// A moving share of its seats on which it was late, in 65,535ths.
    lateness: u16,
    /// Bit `i` says whether it was a suspect `i` heights ago.
    suspected: u64,
}

impl Punctuality {
    pub(crate) fn note_late(&mut self) {
        self.lateness += (u16::MAX - self.lateness) / RISE_DIVISOR;
    }

    pub(crate) fn note_prompt(&mut self) {
        let divisor =
            if self.was_suspect_at_notice() { FALL_DIVISOR_IF_SKIPPED } else { FALL_DIVISOR };
        self.lateness -= self.lateness.div_ceil(divisor);
    }

    /// `None` unless it is late often enough to be a suspect.
    pub(crate) fn habitual_lateness(&self) -> Option<u16> {
        Some(self.lateness).filter(|&lateness| lateness > HABITUAL)
    }

    /// Call it once in each height.
    pub(crate) fn note_height(&mut self, is_suspect: bool) {
        let remembered = (2 << HEIGHTS_OF_NOTICE) - 1;
        self.suspected = (self.suspected << 1 | u64::from(is_suspect)) & remembered;
    }

    pub(crate) fn is_suspect(&self) -> bool {
        self.suspected & 1 == 1
    }

    pub(crate) fn was_suspect_at_notice(&self) -> bool {
        self.suspected >> HEIGHTS_OF_NOTICE == 1
    }
}
