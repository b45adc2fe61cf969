//! Who casts no vote in a view unless it is prodded.

use super::wires::Wires;
use lattice_ordering::spares_in;
use lattice_protocol::{Seats, Signers};

/// Spares that were called go on voting until a multiple of so many views, as on nodes.
const SHIFT_VIEWS: u64 = 16;
/// No one rests from this usual round trip on.
const FAR_US: u64 = 60_000;

#[derive(Default)]
pub(super) struct Spares {
    called_until: u64,
}

impl Spares {
    pub fn resting_in(&self, view: u64, round_trip_us: u64, wires: &Wires) -> Signers {
        if view <= self.called_until || round_trip_us >= FAR_US {
            return Signers::default();
        }
        let vacant = wires.everyone().filter(|&it| !wires.has_seat(it));
        let seats = vacant.fold(Seats::full(wires.everyone().end), |seats, it| seats.without(it));
        spares_in(&seats, view).collect()
    }

    pub fn call(&mut self, view: u64) {
        self.called_until = view.next_multiple_of(SHIFT_VIEWS);
    }
}
