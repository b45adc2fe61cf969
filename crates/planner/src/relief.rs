//! The slow validators whom a leader names to be skipped, so that work follows capacity (W14).
//!
//! An order asks as much of the slowest machine as of the quickest. Once that is more than it can do, its
//! queue holds up every block, and each passing over takes up to four further runs. A list spares it for
//! a sixth of a run. Lists change with each term, so each machine can be spared just a part of its share.

use crate::{forecast::Forecast, lateness::Lateness, settings::Settings};
use lattice_ledger::{Ledger, accepting_margin};
use lattice_protocol::{Digest, ValidatorId};

/// A place in every list.
const ALWAYS: u64 = 1 << 16;

/// The skip list that an honest leader names, sorted: the late, and the slow in the room that those leave.
pub(crate) fn skip_list(
    settings: &Settings,
    ledger: &Ledger,
    forecast: &Forecast,
    lateness: &Lateness,
) -> Vec<ValidatorId> {
    let (seats, mut named) = (ledger.seats(), lateness.named.clone());
    let room = seats.faulty().saturating_sub(named.len()) as u64;
    let last = ledger.last_in_orders();
    let others =
        Vec::from_iter(seats.ids().filter(|&id| !lateness.is_named(id) && !last.skips(id)));
    let runs = u64::from(accepting_margin(ledger.rules())).min(seats.majority() as u64);
    let share_ppm = forecast.demand_ppm * runs / others.len() as u64;
    let loads_ppm = Vec::from_iter(others.iter().map(|&id| forecast.load_us(id, share_ppm)));
    let usual_ppm = *loads_ppm.clone().select_nth_unstable(others.len() / 2).1;
    let parts_above = |most_ppm: u64| {
        loads_ppm.iter().map(move |&ppm| ppm.saturating_sub(most_ppm) * ALWAYS / ppm.max(1))
    };
    let mut most_ppm = settings.easy_load.of(1_000_000).max(settings.uneven_load.of(usual_ppm));
    // Where the room does not reach, all who are spared are left with the same load.
    while parts_above(most_ppm).sum::<u64>() > room * ALWAYS {
        most_ppm += 1 + most_ppm / 32;
    }
    // Systematic sampling from a random start, so that no list overflows.
    let [high, low, ..] = Digest::of(&[&ledger.now_us().to_be_bytes()]).0;
    let mut owed = u64::from(u16::from_be_bytes([high, low]));
    for (&id, part) in others.iter().zip(parts_above(most_ppm)) {
        owed += part;
        named.extend((owed >= ALWAYS).then_some(id));
        owed %= ALWAYS;
    }
    named.sort_unstable();
    named
}
