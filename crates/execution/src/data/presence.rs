//! Which of the log's time a node has witnessed. One that was paused, cut off or down catches up on the rest
//! at once, and its source has had none of that time.

use std::time::Duration;

/// No height stands for so much of the log's time.
const LONGEST_HEIGHT_US: u64 = 12_000_000;
/// By so much a height may reach a node later than the next.
const SLACK_US: u64 = 3_000_000;

#[derive(Default)]
pub(super) struct Presence {
    /// Real time since the log last moved.
    waited_us: u64,
    /// How far the log may run ahead of real time.
    slack_us: Option<u64>,
}

impl Presence {
    /// The log has moved by `log_us` since the last call, which was `real` ago. If the node has been away, gives
    /// the part of that which it has missed.
    pub fn missed_us(&mut self, real: Duration, log_us: u64) -> Option<u64> {
        self.waited_us += real.as_micros() as u64;
        if log_us == 0 {
            return None;
        }
        let waited_us = std::mem::take(&mut self.waited_us);
        let Some(slack_us) = self.slack_us.filter(|_| waited_us < LONGEST_HEIGHT_US) else {
            self.slack_us = Some(SLACK_US);
            return Some(log_us);
        };
        // The log's clock may be a little quicker than this machine's.
        let most_us = slack_us + waited_us + waited_us / 10;
        self.slack_us = Some(most_us.saturating_sub(log_us).min(SLACK_US));
        (log_us > most_us).then(|| log_us - most_us)
    }
}

#[test]
fn slow_heights_and_jitter_are_no_absence() {
    let mut presence = Presence::default();
    assert_eq!(presence.missed_us(Duration::ZERO, 7), Some(7));
    let heights_ms = [(200, 201), (9000, 10_000), (2700, 200), (0, 0), (0, 2500), (4500, 4500)];
    for (real_ms, log_ms) in heights_ms.repeat(100) {
        assert_eq!(presence.missed_us(Duration::from_millis(real_ms), log_ms * 1000), None);
    }
}
