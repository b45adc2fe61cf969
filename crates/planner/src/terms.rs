//! How leaders bring a skip list into use when many validators have just failed (W12).
//!
//! Until then every block walks past the missing. A toss takes a few heights, but any validator that is asked
//! can spoil it. The list must then become 20 terms old, and leaders end their terms after one height. Each
//! term is also a try for liars to lead 20 in a row, so short ones have a budget.

use crate::{
    forecast::Forecast,
    lateness::Lateness,
    relief::Relief,
    settings::{Fraction, Settings},
};
use lattice_ledger::{Ledger, SkipList};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Terms {
    pub wants_a_toss: bool,
    /// Of the open toss.
    missing_coins: usize,
    last_coin_us: u64,
    pub are_short: bool,
    /// Since when the lists in use have lacked many.
    lacking_since_us: Option<u64>,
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
        relief: &Relief,
    ) {
        let (now_us, unskipped) = (ledger.now_us(), unskipped(ledger, lateness));
        let lacks =
            |part: Fraction| unskipped as u64 > Settings::few_names(part, ledger.seats().faulty());
        let has_run_out = |since_us| now_us > since_us + forecast.span_us(settings.toss_lasts);
        let missing = ledger.open_toss().map_or(0, |toss| toss.awaited.len());
        if std::mem::replace(&mut self.missing_coins, missing) != missing {
            self.last_coin_us = now_us;
            // One toss has worked, so the next gets its time too.
            self.lacking_since_us.take_if(|_| missing == 0);
        }
        // With no coin at all, its call is not final yet, and another would fare no better.
        let is_spoilt = missing <= ledger.seats().faulty()
            && now_us > self.last_coin_us + forecast.span_us(settings.last_coins);
        let in_force = ledger.toss_in_force();
        // Those who have returned could take work off the slow, but the lists still name them.
        let are_outdated = || {
            let [_, lists @ ..] = ledger.lists_in_use();
            let most = Settings::few_names(settings.toss_from, ledger.seats().faulty());
            forecast.is_busy(settings)
                && lists.iter().all(|it| relief.needless_names(ledger, it) as u64 > most)
        };
        self.wants_a_toss =
            (lacks(in_force.map_or(settings.toss_from, |_| settings.next_toss_from))
                || are_outdated())
                && ledger.may_call_toss()
                && (missing == 0 || is_spoilt);
        let since_us = self.lacking_since_us.unwrap_or(now_us);
        self.lacking_since_us = lacks(settings.toss_from).then_some(since_us);

        self.owed_heights = self.owed_heights.saturating_sub(1);
        // A change of leader costs the log a round of votes. The longer height that follows has the
        // fuller batch, and that alone must not end short terms.
        let has_log_room = (self.are_short || !lateness.is_log_full)
            && forecast.step_us <= settings.short_terms_height_us;
        self.are_short = self.owed_heights
            < settings.short_terms_max * settings.heights_a_short_term
            && forecast.full_percent > settings.short_terms_from.of(100)
            && has_log_room
            && self.lacking_since_us.is_some_and(has_run_out);
        self.owed_heights += if self.are_short { settings.heights_a_short_term } else { 0 };
    }
}

/// How many of the silent the best list in use fails to skip. The merely late keep changing, so no list would
/// catch up with them.
fn unskipped(ledger: &Ledger, lateness: &Lateness) -> usize {
    let silent = lateness.named.iter().filter(|&&id| lateness.has_failed(id));
    let lacking = |list: SkipList| silent.clone().filter(|&&id| !list.skips(id)).count();
    ledger.lists_in_use().into_iter().map(lacking).min().unwrap_or(0)
}
