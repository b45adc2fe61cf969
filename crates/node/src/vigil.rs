//! Whether this node has been without the log for long enough to tell the ledger (A8).

use lattice_ledger::{Ledger, SHORTEST_OUTAGE_US};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub struct Vigil {
    /// The latest log time, and when it was first seen.
    latest: Option<(u64, Instant)>,
    has_news: bool,
}

impl Vigil {
    /// A node cannot know how long it was down, so every start counts, except a new network's.
    pub fn has_news(&mut self, ledger: &Ledger, now: Instant) -> bool {
        match self.latest {
            Some((seen_us, _)) if seen_us == ledger.now_us() => return self.has_news,
            Some((_, at)) => self.has_news |= now - at >= Duration::from_micros(SHORTEST_OUTAGE_US),
            None => self.has_news = ledger.verdict_count() > 0,
        }
        self.latest = Some((ledger.now_us(), now));
        self.has_news
    }

    /// The ledger has heard it.
    pub fn rest(&mut self) {
        self.has_news = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Block, Digest, Entry, Rules, Signed};

    #[test]
    fn a_long_gap_between_heights_is_news_until_the_ledger_has_heard_it() {
        let (mut ledger, mut vigil) = (Ledger::new(&Rules::default()), Vigil::default());
        let mut now = Instant::now();
        let mut height_after = |vigil: &mut Vigil, seconds| {
            now += Duration::from_secs(seconds);
            ledger.apply(ledger.now_us() + 1, &Digest::default(), &[]);
            vigil.has_news(&ledger, now)
        };
        let news = [0, 9, 9, 10, 1].map(|seconds| height_after(&mut vigil, seconds));
        assert_eq!(news, [false, false, false, true, true]);
        vigil.rest();
        assert!(!height_after(&mut vigil, 1));
    }

    #[test]
    fn a_restart_is_news() {
        let (mut ledger, zero) = (Ledger::new(&Rules::default()), Digest::default());
        let message = Block { shard: 0, slot: 0, units: 1, salt: zero, result: zero };
        ledger.apply(1, &zero, &[Entry::Block(Signed { message, signature: Default::default() })]);
        ledger.apply(60_000_000, &zero, &[]);
        assert!(Vigil::default().has_news(&ledger, Instant::now()));
    }
}
