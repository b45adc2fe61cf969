//! The windows that a leader chooses for its height's blocks, so that they miss the longest queues (W15).
//!
//! A block needs nearly everyone at the front of its order, and waits for the longest of their queues. Passing over
//! one costs up to four further runs. But some windows have fewer such validators than others, and the bound
//! already grants liars every window, so choosing among them costs nothing.

use crate::planner::Planner;
use lattice_ledger::{Chance, Ledger, Order, accepting_margin};

/// Any longer one is as bad.
const LONGEST_QUEUE_MS: u64 = 60_000;

/// A validator that a block in some window would need, and what that adds to its queue.
#[derive(Clone, Copy)]
struct Seat {
    index: usize,
    load_ms: u64,
}

/// What the seats add to the sum of the queues' cubes, which weighs the longest most.
fn cost(seats: &[Seat], queues_ms: &[u64]) -> u64 {
    let queue_ms = |seat: &Seat| (queues_ms[seat.index] + seat.load_ms).min(LONGEST_QUEUE_MS);
    seats.iter().map(|seat| seat.load_ms * queue_ms(seat).pow(2)).fold(0, u64::saturating_add)
}

impl Planner {
    /// One for each of so many `blocks`, in the height after `ledger` that has this `chance`.
    pub fn choose_windows(&self, ledger: &Ledger, chance: Chance, blocks: usize) -> Vec<u8> {
        // The forecast must be of the present seats.
        if blocks == 0 || !self.forecast.is_busy(&self.settings) || ledger.handover().is_some() {
            return Vec::new();
        }
        let ids = (0..).take(ledger.seats().id_space());
        let mut queues_ms = Vec::from_iter(ids.map(|id| self.forecast.free_us(id) / 1000));
        let mut windows = ledger.windows_after(chance);
        let cheapest_walk = |window| {
            let order = windows.at(window);
            let walks = order.distinct_walks().map(|walk| self.seats(ledger, &order, walk));
            walks.min_by_key(|seats| cost(seats, &queues_ms)).unwrap_or_default()
        };
        let seats = Vec::from_iter((0..windows.count()).map(cheapest_walk));
        let choose = |_| {
            let open = (0..seats.len()).filter(|&window| windows.has_room(window));
            let window = open.min_by_key(|&window| cost(&seats[window], &queues_ms));
            let window = windows.take(window);
            seats[window].iter().for_each(|seat| queues_ms[seat.index] += seat.load_ms);
            window as u8
        };
        (0..blocks).map(choose).collect()
    }

    fn seats(&self, ledger: &Ledger, order: &Order, walk: usize) -> Vec<Seat> {
        let is_seated = |id| !self.lateness.is_written_off(id) && !order.walks[walk].skips(id);
        let length = order.prefix(walk, accepting_margin(ledger.rules()), is_seated);
        let seat = |&id: &_| {
            let load_ms = self.forecast.load_us(id, self.forecast.usual_us) / 1000 + 1;
            is_seated(id).then_some(Seat { index: usize::from(id), load_ms })
        };
        order.first(length.unwrap_or(usize::MAX)).iter().filter_map(seat).collect()
    }
}
