//! When the network owes verdicts (P5), and by when.

use crate::Millis;
use std::ops::Range;

pub const PROMISED: Millis = 60_000;
/// A run goes on past a late verdict, for the other checks' sake, but no plan may take this long.
pub const HOPELESS: Millis = 3 * PROMISED;

/// The time in which verdicts have been owed. A lapse stops P5's clock, and does not set it back.
#[derive(Default)]
pub struct Debt {
    spans: Vec<Range<Millis>>,
}

impl Debt {
    pub fn has_begun(&self) -> bool {
        !self.spans.is_empty()
    }

    pub fn run(&mut self, now: Millis, step: Millis) {
        match self.spans.last_mut().filter(|span| span.end + step == now) {
            Some(span) => span.end = now,
            None => self.spans.push(now..now),
        }
    }

    pub fn since(&self, then: Millis) -> Millis {
        self.spans.iter().map(|span| span.end.saturating_sub(span.start.max(then))).sum()
    }
}
