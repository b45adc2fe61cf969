//! Turns final history into events, from a cursor that means the same on every node.
//!
//! Verdicts are numbered and kept for ever, and each says when its dispute opened and which alarm
//! it raised. So a cursor needs only its place among the verdicts, and a mark on the ledger's
//! *notices*: open disputes, and alarms that no verdict raised. A dispute that closed before the
//! client heard of it is announced just before its verdict.

use crate::wire::{AlarmRaised, DisputeOpened, Event};
use lattice_ledger::Ledger;
use lattice_protocol::{BlockRef, Verdict};
use std::{fmt, str::FromStr};

/// Each verdict has three places: its dispute, itself and its alarm.
const PLACES: u64 = 3;
/// Alarms sort after all disputes of their height.
const FIRST_ALARM_KEY: u64 = 1 << 48;

/// Orders notices: by log time, which grows with every height, and then by a key.
type Mark = (u64, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The next place to send.
    place: u64,
    /// The last notice sent.
    mark: Mark,
}

fn dispute_notice(block: BlockRef, disputed_us: u64) -> (Mark, Event) {
    let BlockRef { shard, slot, digest } = block;
    let key = u64::from(shard) << 32 | u64::from(slot);
    ((disputed_us, key), Event::Dispute(DisputeOpened { shard, slot, digest, disputed_us }))
}

fn notices(ledger: &Ledger) -> impl Iterator<Item = (Mark, Event)> {
    let disputes = ledger
        .open_blocks()
        .filter_map(|open| Some(dispute_notice(open.reference, open.dispute()?.opened_us)));
    let alarms = ledger.alarms().iter().filter(|alarm| alarm.block.is_none()).map(|alarm| {
        let raised =
            AlarmRaised { kind: alarm.kind, at_us: alarm.at_us, block: None, shard: alarm.shard };
        ((alarm.at_us, FIRST_ALARM_KEY + alarm.sequence), Event::Alarm(raised))
    });
    disputes.chain(alarms)
}

impl Cursor {
    /// Past everything in `ledger`.
    pub fn at_end_of(ledger: &Ledger) -> Self {
        let last = notices(ledger).map(|(mark, _)| mark).max().unwrap_or_default();
        Self { place: ledger.verdict_count() * PLACES, mark: last.max((ledger.now_us(), 0)) }
    }

    pub fn verdicts_behind(&self, verdict_count: u64) -> u64 {
        verdict_count.saturating_sub(self.place / PLACES)
    }

    /// A verdict's own id stands before its alarm's place, so it is still one behind.
    pub fn has_passed(&self, verdict_count: u64) -> bool {
        self.place.saturating_add(1) / PLACES >= verdict_count
    }

    /// The next few events, each with the cursor that resumes after it. Empty when the cursor has
    /// reached `ledger`, or is ahead of it.
    pub fn advance<E>(
        &mut self,
        ledger: &Ledger,
        read_verdict: impl Fn(u64) -> Result<Verdict, E>,
    ) -> Result<Vec<(Self, Event)>, E> {
        let (end, mut events) = (ledger.verdict_count() * PLACES, Vec::new());
        while self.place < end && events.is_empty() {
            events = self.pass_verdict(&read_verdict(self.place / PLACES)?);
        }
        if self.place == end && events.is_empty() {
            let mut fresh: Vec<_> = notices(ledger).filter(|(mark, _)| *mark > self.mark).collect();
            fresh.sort_by_key(|(mark, _)| *mark);
            for (mark, event) in fresh {
                self.mark = mark;
                events.push((*self, event));
            }
        }
        Ok(events)
    }

    fn pass_verdict(&mut self, verdict: &Verdict) -> Vec<(Self, Event)> {
        let dispute = verdict.disputed_us.map(|at_us| dispute_notice(verdict.block(), at_us));
        let dispute = dispute.filter(|(mark, _)| *mark > self.mark).map(|(_, event)| event);
        let alarm = verdict.alarm.map(|alarm| {
            let (at_us, block) = (verdict.closed_us, Some(verdict.block()));
            Event::Alarm(AlarmRaised { kind: alarm.into(), at_us, block, shard: None })
        });
        let places = [dispute, Some(Event::Verdict(verdict.into())), alarm];
        let remaining = places.into_iter().skip((self.place % PLACES) as usize);
        let send = |event: Option<Event>| {
            self.place += 1;
            Some((*self, event?))
        };
        remaining.filter_map(send).collect()
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.place, self.mark.0, self.mark.1)
    }
}

impl FromStr for Cursor {
    type Err = String;

    fn from_str(id: &str) -> Result<Self, String> {
        let numbers: Result<Vec<u64>, _> = id.split('-').map(str::parse).collect();
        match numbers.as_deref() {
            Ok([0]) => Ok(Self::default()),
            Ok(&[place, time_us, key]) => Ok(Self { place, mark: (time_us, key) }),
            _ => Err(format!("{id:?} is not an event's id, or 0 for the network's start")),
        }
    }
}
