//! The token bucket behind every limit on a rate.

use std::time::Duration;
use tokio::time::Instant;

/// How much may be spent in a second, and how much of it at once.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    pub per_second: f64,
    pub at_once: f64,
}

impl Limit {
    /// A whole second's worth may be spent at once.
    pub const fn per_second(amount: u32) -> Self {
        Self { per_second: amount as f64, at_once: amount as f64 }
    }
}

/// What has been spent against a [`Limit`], and not yet earned back. The limit is passed to each
/// call, so that thousands of limiters can share one, and so that it can change.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limiter(Option<(Instant, f64)>);

impl Limiter {
    /// What may be spent now. It is negative after an overdraft.
    pub fn room(&self, limit: Limit, now: Instant) -> f64 {
        limit.at_once - self.owed(limit, now)
    }

    /// Whether or not there is room.
    pub fn spend(&mut self, amount: f64, limit: Limit, now: Instant) {
        let latest = self.0.map_or(now, |(at, _)| at.max(now));
        self.0 = Some((latest, self.owed(limit, now) + amount));
    }

    /// Spends all of `count` if there is room for one, so that no request is too large to be served.
    pub fn admit(&mut self, count: u32, limit: Limit, now: Instant) -> bool {
        let has_room = self.room(limit, now) >= 1.0;
        if has_room {
            self.spend(count.into(), limit, now);
        }
        has_room
    }

    /// How long it takes until there is room for `amount`.
    pub fn wait_for(&self, amount: f64, limit: Limit, now: Instant) -> Duration {
        Duration::from_secs_f64((amount - self.room(limit, now)).max(0.0) / limit.per_second)
    }

    fn owed(&self, limit: Limit, now: Instant) -> f64 {
        let left = |(at, owed): (Instant, f64)| owed - limit.per_second * (now - at).as_secs_f64();
        self.0.map_or(0.0, left).max(0.0)
    }
}

#[test]
fn room_comes_back_at_the_rate_and_never_exceeds_the_burst() {
    let (limit, start) = (Limit { per_second: 10.0, at_once: 4.0 }, Instant::now());
    let (mut limiter, at) = (Limiter::default(), |ms| start + Duration::from_millis(ms));
    let mut admitted = |ms| (0..100).filter(|_| limiter.admit(1, limit, at(ms))).count();
    assert_eq!([0, 50, 250, 60_000].map(&mut admitted), [4, 0, 2, 4]);
    assert!(limiter.admit(24, limit, at(70_000)), "a large request overdraws it");
    assert_eq!(limiter.wait_for(0.0, limit, at(70_000)), Duration::from_secs(2));
}
