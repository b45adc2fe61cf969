//! How much a leader puts into one batch (W11).

use crate::settings::Settings;
use lattice_ledger::{Effects, Ledger, max_signatures, max_vouches};
use lattice_protocol::Rules;

/// A signed report, about. The head of a sheet is shorter.
const SIGNED_BYTES: usize = 120;
/// A line of a sheet, with its share of the table of blocks.
const VOUCH_BYTES: usize = 15;
/// What a leader may log however thin its line is.
const FEWEST_BYTES: usize = 32 * SIGNED_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchRoom {
    /// One for each sheet, and for each entry outside them.
    pub signatures: usize,
    pub vouches: usize,
    pub bytes: usize,
}

impl Default for BatchRoom {
    fn default() -> Self {
        Self::of(usize::MAX)
    }
}

impl BatchRoom {
    /// For so many signatures, and as many vouches.
    pub fn of(entries: usize) -> Self {
        Self { signatures: entries, vouches: entries, bytes: usize::MAX }
    }

    /// On lines that carry only so many bytes in time.
    pub fn within(self, bytes: usize) -> Self {
        Self { bytes: self.bytes.min(bytes.max(FEWEST_BYTES)), ..self }
    }

    pub(crate) fn under(self, rules: &Rules) -> Self {
        let signatures = self.signatures.min(max_signatures(rules));
        Self { signatures, vouches: self.vouches.min(max_vouches(rules)), ..self }
    }

    /// After a height that had this room and took `step_us`. A batch that the voters cannot check in
    /// time is abandoned, and all their work on it is lost.
    pub(crate) fn after(self, settings: &Settings, rules: &Rules, step_us: u64) -> Self {
        let next = |limit: usize| {
            let affordable = limit as u64 * settings.slowest_height_us / step_us.max(1);
            (affordable as usize).min(limit + limit / 4).max(settings.least_entry_limit(rules))
        };
        let Self { signatures, vouches, bytes } = self.under(rules);
        Self { signatures: next(signatures), vouches: next(vouches), bytes }.under(rules)
    }

    /// The vouches that the plan counts on for each height. As with signatures, that is not all.
    pub(crate) fn sure_vouches(self, settings: &Settings, rules: &Rules) -> usize {
        let share = settings.least_batch.of(self.under(rules).vouches as u64) as usize;
        share.max(settings.least_entry_limit(rules))
    }

    /// Whether answers may have had to wait for the batch that had this room and these `effects`.
    pub(crate) fn was_filled(
        self,
        settings: &Settings,
        ledger: &Ledger,
        effects: &Effects,
    ) -> bool {
        let (rules, vouches) = (ledger.rules(), effects.vouches);
        let most_sheets = vouches.min(ledger.seats().count());
        effects.admissions.len() - vouches + most_sheets >= settings.least_entry_limit(rules)
            || vouches + vouches / 8 >= self.sure_vouches(settings, rules)
    }

    /// Takes room for so much, if there is any. The last sheet may exceed the bytes, or a long one could
    /// never cross a thin line.
    pub(crate) fn take(&mut self, signatures: usize, vouches: usize) -> bool {
        let bytes = signatures * SIGNED_BYTES + vouches * VOUCH_BYTES;
        let needed_bytes = if signatures == 1 { SIGNED_BYTES } else { bytes };
        let fits =
            signatures <= self.signatures && vouches <= self.vouches && needed_bytes <= self.bytes;
        if fits {
            self.signatures -= signatures;
            self.vouches -= vouches;
            self.bytes = self.bytes.saturating_sub(bytes);
        }
        fits
    }
}
