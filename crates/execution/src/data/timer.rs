//! When a try is ended. It goes by the real clock, since the stock's stands still with the log.

use super::{LONGEST_FETCH, stock::Stock};
use lattice_protocol::BlockRef;
use std::time::Duration;

/// How often a fetch's timer looks at the stock.
pub(super) const LOOK: Duration = Duration::from_millis(250);

/// A log that stands still for so long shows an outage, which may have broken the source's connections too.
const OUTAGE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Timer {
    age: Duration,
    log_us: u64,
    moved: Duration,
    has_met_an_outage: bool,
}

impl Timer {
    /// Says whether the try is to be ended.
    pub fn look(&mut self, stock: &mut Stock, block: BlockRef) -> bool {
        self.age += LOOK;
        if std::mem::replace(&mut self.log_us, stock.now_us()) != self.log_us {
            self.moved = self.age;
        }
        self.has_met_an_outage |= self.age >= self.moved + OUTAGE;
        if self.age < LONGEST_FETCH {
            return false;
        }
        if self.has_met_an_outage {
            stock.note_outage(block);
        }
        self.has_met_an_outage || stock.times_out(block)
    }
}
