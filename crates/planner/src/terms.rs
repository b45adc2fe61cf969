//! When a leader ends its term after one height (W12).
//!
//! A skip list comes into use once it is 20 terms old, and until then every block walks past the
//! missing. Short terms bring it sooner. But each term is also a try for liars to lead 20 in a row, so
//! they have a budget.

use crate::{forecast::Forecast, lateness::Lateness, settings::Settings};
use lattice_ledger::{Ledger, SkipList};

/// A list of no more saves too few runs.
const FEW_NAMES: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Terms {
    pub are_short: bool,
    /// For so many heights, the short terms of late have yet to be earned back.
    owed_heights: u64,
}

impl Terms {
    pub fn follow(
        &mut self,
        settings: &Settings,
        ledger: &Ledger,
        forecast: &Forecast,
        lateness: &Lateness,
    ) {
        self.owed_heights = self.owed_heights.saturating_sub(1);
        // A change of leader costs the log a round of votes. The longer height that follows has the
        // fuller batch, and that alone must not end short terms.
        let has_log_room = (self.are_short || !lateness.is_log_full)
            && forecast.step_us <= settings.short_terms_height_us;
        self.are_short = self.owed_heights
            < settings.short_terms_max * settings.heights_a_short_term
            && forecast.full_percent > settings.short_terms_from.of(100)
            && has_log_room
            && do_new_orders_lack(ledger, lateness);
        self.owed_heights += if self.are_short { settings.heights_a_short_term } else { 0 };
    }
}

/// The merely late keep changing, so no list would catch up with them.
fn do_new_orders_lack(ledger: &Ledger, lateness: &Lateness) -> bool {
    let silent = lateness.named.iter().filter(|&&id| lateness.is_silent(id));
    let few = FEW_NAMES.max(ledger.seats().faulty() / 4);
    let lacks_many = |list: &SkipList| silent.clone().filter(|&&id| !list.skips(id)).count() > few;
    let newest = ledger.open_blocks().max_by_key(|open| open.logged_us);
    newest.is_some_and(|open| open.order.walks.iter().all(lacks_many))
}
