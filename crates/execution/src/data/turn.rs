//! A fetch's turn at the store. The time that went to the node's other fetches is not its own.
//!
//! The node cannot see how a store divides its time, so it allows for both ways. The store may serve
//! requests in turn: then a fetch's time begins when the last one ahead of it has been served. Or they may
//! share a line: then each of `k` gets a `k`-th of the time, and needs as much as the served ones did.
//! Only a success excuses anything, so a store that hangs earns no time.

use crate::job::DATA_DUE_US;

/// What a fetch may need of a line, where a served one needed 100.
const PERCENT: u64 = 200;
/// The same where more would cost a missing block its minute, since fetches take [`SLOW_US`] anyway.
const TIGHT_PERCENT: u64 = 110;
const SLOW_US: u64 = 12_000_000;

/// One for each line that may be the narrow one: its shard's, and the node's.
pub(super) type ByLine<T> = [T; 2];

#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    /// Since when it has been wanted.
    pub wanted_us: Option<u64>,
    /// When its first try began.
    pub begun_us: Option<u64>,
    /// For how much longer the source has to be tried, for what other fetches have taken of it.
    pub owed_us: u64,
    /// One that came later has been served, so it stands in no queue that all shards have in common.
    pub is_overtaken: bool,
    /// Nor in one at its own shard's store.
    pub is_overtaken_in_its_shard: bool,
    shares_us: ByLine<u64>,
    yardsticks: ByLine<Yardstick>,
}

/// A fetch that was served while this one was wanted.
#[derive(Clone, Copy, Default)]
struct Yardstick {
    took_us: u64,
    share_us: u64,
}

impl Turn {
    pub fn since(wanted_us: u64) -> Self {
        Self { wanted_us: Some(wanted_us), ..Self::default() }
    }

    /// It has been one of so many fetches under way.
    pub fn share(&mut self, time_us: u64, among: ByLine<usize>) {
        for (share_us, among) in self.shares_us.iter_mut().zip(among) {
            *share_us += time_us / among.max(1) as u64;
        }
    }

    /// What its try had got is lost.
    pub fn lose_shares(&mut self) {
        self.shares_us = ByLine::default();
    }

    /// Says whether the `served` one was ahead of it.
    pub fn note_served(&mut self, served: &Self, took_us: u64, is_of_its_shard: bool) -> bool {
        let lines = self.yardsticks.iter_mut().zip(served.shares_us);
        for (yardstick, share_us) in lines.skip(usize::from(!is_of_its_shard)) {
            // A much quicker one may only have been smaller.
            if took_us >= yardstick.took_us * 3 / 4 {
                *yardstick = Yardstick { took_us, share_us };
            }
        }
        let was_ahead = self.begun_us.is_none_or(|begun_us| served.wanted_us <= Some(begun_us));
        self.owed_us =
            if was_ahead && self.begun_us.is_some() { DATA_DUE_US } else { self.owed_us };
        self.is_overtaken |= !was_ahead;
        self.is_overtaken_in_its_shard |= !was_ahead && is_of_its_shard;
        was_ahead
    }

    /// The node's line serves later fetches, and its shard's store serves none.
    pub fn is_left_behind(&self) -> bool {
        self.is_overtaken && self.yardsticks[0].took_us == 0
    }

    pub fn forget_yardsticks(&mut self) {
        self.yardsticks = ByLine::default();
    }

    pub fn has_yardstick(&self) -> bool {
        self.yardsticks.iter().any(|it| it.share_us > 0)
    }

    pub fn lacks_its_share(&self, is_due: bool) -> ByLine<bool> {
        std::array::from_fn(|line| {
            let Yardstick { took_us, share_us } = self.yardsticks[line];
            let is_tight = self.is_left_behind() || (is_due && took_us >= SLOW_US);
            let percent = if is_tight { TIGHT_PERCENT } else { PERCENT };
            self.shares_us[line] < DATA_DUE_US.min(share_us * percent / 100)
        })
    }
}
