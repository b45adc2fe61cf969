//! Turns final history into events, from a cursor that means the same on every node.
//!
//! Verdicts are numbered and kept for ever, and each says when its dispute opened and which alarm
//! it raised. So a cursor needs only its place among the verdicts, and a mark on the ledger's
//! *notices*: open disputes, and alarms that no verdict raised. A dispute that closed before the
//! client heard of it is announced just before its verdict. A follower has no ledger, and so no notices.

use crate::{
    position::HistoryTag,
    wire::{AlarmRaised, DisputeOpened, ErrorBody, Event, VerdictSummary},
};
use lattice_ledger::Ledger;
use lattice_protocol::{BlockRef, Committee, Header};
use std::{fmt, ops::Range, str::FromStr, sync::Arc};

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
    /// `None` in the id `0`, and in those of releases up to 0.5.0.
    history: Option<HistoryTag>,
}

/// Where the history ends at one height.
pub struct Tip {
    pub verdict_count: u64,
    time_us: u64,
    /// In order. `None` on a follower.
    notices: Option<Vec<(Mark, Event)>>,
}

/// The verdicts before a [`Tip`].
pub trait Archive {
    fn summary(&self, sequence: u64) -> Result<Arc<VerdictSummary>, ErrorBody>;
    fn next_of(&self, shard: u16, among: Range<u64>) -> Result<Option<u64>, ErrorBody>;

    /// The first of `among` that passes the filter.
    fn next(&self, shard: Option<u16>, mut among: Range<u64>) -> Result<Option<u64>, ErrorBody> {
        match shard {
            Some(shard) => self.next_of(shard, among),
            None => Ok(among.next()),
        }
    }
}

fn dispute_notice(block: BlockRef, disputed_us: u64) -> (Mark, Event) {
    let BlockRef { shard, slot, digest } = block;
    let key = u64::from(shard) << 32 | u64::from(slot);
    ((disputed_us, key), Event::Dispute(DisputeOpened { shard, slot, digest, disputed_us }))
}

fn notices(ledger: &Ledger) -> impl Iterator<Item = (Mark, Event)> {
    let disputes = ledger
        .open_blocks()
        .chain(ledger.waiting_disputes())
        .filter_map(|open| Some(dispute_notice(open.reference, open.dispute()?.opened_us)));
    let alarms = ledger.alarms().iter().filter(|alarm| alarm.block.is_none()).map(|alarm| {
        let raised =
            AlarmRaised { kind: alarm.kind, at_us: alarm.at_us, block: None, shard: alarm.shard };
        ((alarm.at_us, FIRST_ALARM_KEY + alarm.sequence), Event::Alarm(raised))
    });
    disputes.chain(alarms)
}

/// An alarm about the whole network concerns every shard.
fn concerns(notice: &Event, shard: u16) -> bool {
    match notice {
        Event::Dispute(dispute) => dispute.shard == shard,
        Event::Alarm(alarm) => alarm.shard.is_none_or(|its| its == shard),
        Event::Verdict(_) | Event::Opened => false,
    }
}

impl Tip {
    pub fn new(header: &Header, ledger: Option<&Ledger>) -> Self {
        let mut notices = ledger.map(|ledger| Vec::from_iter(notices(ledger)));
        notices.iter_mut().for_each(|notices| notices.sort_by_key(|(mark, _)| *mark));
        Self { verdict_count: header.verdict_count, time_us: header.time_us, notices }
    }

    /// For a stretch that is not the history's last, after which no notice is due.
    pub fn on_the_way(verdict_count: u64) -> Self {
        Self { verdict_count, time_us: 0, notices: None }
    }
}

impl Cursor {
    /// Past everything at `tip`.
    pub fn at_end_of(tip: &Tip, genesis: &Committee) -> Self {
        let mark = match &tip.notices {
            Some(notices) => notices.last().map_or((0, 0), |(mark, _)| *mark).max((tip.time_us, 0)),
            None => (tip.time_us, u64::MAX),
        };
        Self {
            place: tip.verdict_count * PLACES,
            mark,
            history: Some(HistoryTag::of(genesis.history())),
        }
    }

    /// Just before this verdict, with every notice still to come.
    pub fn before(sequence: u64, genesis: &Committee) -> Self {
        let history = Some(HistoryTag::of(genesis.history()));
        Self { place: sequence * PLACES, mark: (0, 0), history }
    }

    /// The same place in the history that `genesis` is of, if that has all verdicts before it.
    pub fn carried_into(self, genesis: &Committee) -> Result<Self, ErrorBody> {
        let history = self.history.unwrap_or_else(|| HistoryTag::unnamed(genesis));
        let mut carried = Self { history: Some(HistoryTag::of(genesis.history())), ..self };
        for anchor in history.anchors_since(genesis, self.place.saturating_add(1) / PLACES)? {
            // The disputes that it has announced since were given up, and log time has gone back.
            let end = anchor.last_header();
            carried.place = carried.place.min(end.verdict_count * PLACES);
            carried.mark = carried.mark.min((end.time_us, u64::MAX));
        }
        Ok(carried)
    }

    /// The first verdict of which anything is left to send.
    pub fn sequence(&self) -> u64 {
        self.place / PLACES
    }

    /// A verdict's own id stands before its alarm's place, so it is still one behind.
    pub fn has_passed(&self, verdict_count: u64) -> bool {
        self.place.saturating_add(1) / PLACES >= verdict_count
    }

    /// The next few events of `shard`, or of any, each with the cursor that resumes after it. Empty
    /// when the cursor has reached `tip`, or is ahead of it.
    pub fn advance(
        &mut self,
        (tip, archive): (&Tip, &impl Archive),
        shard: Option<u16>,
    ) -> Result<Vec<(Self, Event)>, ErrorBody> {
        let (end, mut events) = (tip.verdict_count * PLACES, Vec::new());
        while self.place < end && events.is_empty() {
            match archive.next(shard, self.sequence()..tip.verdict_count)? {
                Some(next) => {
                    self.place = self.place.max(next * PLACES);
                    events = self.pass_verdict(&*archive.summary(next)?);
                }
                None => self.place = end,
            }
        }
        if self.place == end && events.is_empty() {
            let notices = tip.notices.as_deref().unwrap_or_default();
            for (mark, notice) in
                &notices[notices.partition_point(|(mark, _)| *mark <= self.mark)..]
            {
                self.mark = *mark;
                if shard.is_none_or(|shard| concerns(notice, shard)) {
                    events.push((*self, notice.clone()));
                }
            }
        }
        Ok(events)
    }

    fn pass_verdict(&mut self, verdict: &VerdictSummary) -> Vec<(Self, Event)> {
        let block = BlockRef { shard: verdict.shard, slot: verdict.slot, digest: verdict.digest };
        let dispute = verdict.disputed_us.map(|at_us| dispute_notice(block, at_us));
        let dispute = dispute.filter(|(mark, _)| *mark > self.mark).map(|(_, event)| event);
        let alarm = verdict.alarm.map(|alarm| {
            let (at_us, block) = (verdict.closed_us, Some(block));
            Event::Alarm(AlarmRaised { kind: alarm.into(), at_us, block, shard: None })
        });
        let places = [dispute, Some(Event::Verdict(verdict.clone())), alarm];
        let remaining = places.into_iter().skip((self.place % PLACES) as usize);
        let send = |event: Option<Event>| {
            self.place += 1;
            Some((*self, event?))
        };
        remaining.filter_map(send).collect()
    }
}

impl Cursor {
    /// Every stream writes one for each event, and `write!` would take most of that time.
    pub fn write_id(&self, text: &mut String) {
        let mut digits = itoa::Buffer::new();
        text.push_str(digits.format(self.place));
        for number in [self.mark.0, self.mark.1].into_iter().chain(self.history.map(|tag| tag.0)) {
            text.push('-');
            text.push_str(digits.format(number));
        }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut id = String::new();
        self.write_id(&mut id);
        f.write_str(&id)
    }
}

impl FromStr for Cursor {
    type Err = String;

    fn from_str(id: &str) -> Result<Self, String> {
        let numbers: Result<Vec<u64>, _> = id.split('-').map(str::parse).collect();
        match numbers.as_deref() {
            Ok([0]) => Ok(Self::default()),
            Ok(&[place, time_us, key, ref tag @ ..]) if tag.len() <= 1 => Ok(Self {
                place,
                mark: (time_us, key),
                history: tag.first().copied().map(HistoryTag),
            }),
            _ => Err(format!("{id:?} is not an event's id, or 0 for the network's start")),
        }
    }
}
