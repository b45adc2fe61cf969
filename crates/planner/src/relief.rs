//! The slow validators whom a leader names to be skipped, so that work follows capacity (W14).
//!
//! An order asks as much of the slowest machine as of the quickest. Once that is more than it can do, its
//! queue holds up every block, and each passing over takes up to four further runs. A list spares it for
//! a sixth of a run. Lists change with each term, so each machine can be spared just a part of its share.

use crate::{forecast::Forecast, lateness::Lateness, settings::Settings};
use lattice_ledger::{Ledger, SkipList, accepting_margin};
use lattice_protocol::{Digest, ValidatorId};

/// A place in every list.
const ALWAYS: u64 = 1 << 16;

/// What honest leaders' lists name: the late, and the slow in the room that those leave.
#[derive(Clone, Debug, Default)]
pub(crate) struct Relief {
    /// In what part of the lists each of them is, by validator.
    parts: Vec<(ValidatorId, u64)>,
}

impl Relief {
    pub fn new(
        settings: &Settings,
        ledger: &Ledger,
        forecast: &Forecast,
        lateness: &Lateness,
    ) -> Self {
        let (seats, last) = (ledger.seats(), ledger.last_in_orders());
        let room = seats.faulty().saturating_sub(lateness.named.len()) as u64;
        let others =
            Vec::from_iter(seats.ids().filter(|&id| !lateness.is_named(id) && !last.skips(id)));
        let runs = u64::from(accepting_margin(ledger.rules())).min(seats.majority() as u64);
        let share_ppm = forecast.demand_ppm * runs / others.len() as u64;
        let loads_ppm = Vec::from_iter(others.iter().map(|&id| forecast.load_us(id, share_ppm)));
        let usual_ppm = *loads_ppm.clone().select_nth_unstable(others.len() / 2).1;
        let times = if forecast.is_busy(settings) { settings.busy_relief } else { 1 };
        let parts_above = |most_ppm: u64| {
            let part = move |ppm: u64| ppm.saturating_sub(most_ppm) * ALWAYS / ppm.max(1);
            loads_ppm.iter().map(move |&ppm| (times * part(ppm)).min(ALWAYS))
        };
        let mut most_ppm = settings.easy_load.of(1_000_000).max(settings.uneven_load.of(usual_ppm));
        // Where the room does not reach, all who are spared are left with the same load.
        let overflows = |ppm| parts_above(ppm).sum::<u64>() > room * ALWAYS;
        if overflows(most_ppm) {
            let mut sorted_ppm = loads_ppm.clone();
            sorted_ppm.sort_unstable();
            most_ppm = sorted_ppm[sorted_ppm.partition_point(|&ppm| overflows(ppm))];
        }
        let slow = others.iter().copied().zip(parts_above(most_ppm)).filter(|&(_, part)| part > 0);
        let mut parts = Vec::from_iter(lateness.named.iter().map(|&id| (id, ALWAYS)).chain(slow));
        parts.sort_unstable();
        Self { parts }
    }

    /// How many the list names whom none would now.
    pub fn needless_names(&self, ledger: &Ledger, list: &SkipList) -> usize {
        let is_unnamed = |id: &_| self.parts.binary_search_by_key(id, |&(id, _)| id).is_err();
        ledger.seats().ids().filter(|&id| list.skips(id)).filter(is_unnamed).count()
    }

    /// For the batch after this log time.
    pub fn list_at(&self, now_us: u64) -> Vec<ValidatorId> {
        let [high, low, ..] = Digest::of(&[&now_us.to_be_bytes()]).0;
        self.list_from(u16::from_be_bytes([high, low]).into())
    }

    /// So many, which together spare each its part.
    pub fn even_lists(&self, count: usize) -> Vec<Vec<ValidatorId>> {
        (0..count as u64).map(|nth| self.list_from(nth * ALWAYS / count as u64)).collect()
    }

    /// Systematic sampling, so that no list overflows. It is sorted.
    fn list_from(&self, mut owed: u64) -> Vec<ValidatorId> {
        let is_due = |&&(_, part): &&(ValidatorId, u64)| {
            owed = owed % ALWAYS + part;
            owed >= ALWAYS
        };
        self.parts.iter().filter(is_due).map(|&(id, _)| id).collect()
    }
}
