//! Whether a source's process that still runs has failed. Replacing it loses all fetches under way, and
//! stops every shard while the source opens. So errors alone never count: missing data gives the same.

use super::{
    call::{LONGEST_FETCH, PANICKED, Subject},
    process::CallId,
};
use crate::child::tells_of_a_shortage;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(super) const JAMMED: &str = "its calls block their threads";
/// The standard library's word for a lock whose holder has panicked.
const POISON: &str = "poison";
/// For how long no fetch must have succeeded after such an error.
const SHORT_PATIENCE: Duration = Duration::from_secs(3);
/// The same after signs that a silent producer or malformed data can give too.
const LONG_PATIENCE: Duration = Duration::from_secs(60);
/// A source that opens so soon is replaced on such signs whenever it is idle.
const QUICK_OPENING: Duration = Duration::from_secs(2);
/// A call that has blocked its thread for so long may wait for a stuck one. Its block is not due yet.
const JAMMED_AFTER: Duration = Duration::from_secs(25);
/// Each keeps a stack, and mostly a socket.
const MOST_STUCK: usize = 512;

#[derive(Default)]
pub(super) struct Health {
    opening: Duration,
    fetched_at: Option<Duration>,
    /// The latest call to panic, other than at a poisoned lock.
    panicked: Option<Subject>,
    /// Calls that have blocked their threads past their deadlines, and have not returned yet.
    stuck: BTreeMap<CallId, Stuck>,
    signs: Signs,
    /// A call has ended without telling of a shortage, so a new process would not be born with one.
    has_had_enough: bool,
    /// Those that told of a shortage as the last process ended, until each has been made in this one.
    were_short: BTreeSet<Subject>,
    /// Shards for whose data a new process has had no room either.
    greedy: BTreeSet<Option<u16>>,
}

struct Stuck {
    subject: Subject,
    since: Duration,
    is_asleep: bool,
}

/// When each was first seen, since a fetch last succeeded.
#[derive(Default)]
struct Signs {
    has_panicked: bool,
    failure_after_a_panic: Option<Duration>,
    poison: Option<Duration>,
    shortage: Option<Duration>,
    greed: Option<Duration>,
    short: BTreeSet<Subject>,
}

impl Health {
    /// For the next process.
    pub fn renew(&mut self, opening: Duration) {
        let Self { signs, greedy, .. } = std::mem::take(self);
        *self = Self { opening, were_short: signs.short, greedy, ..Self::default() };
    }

    pub fn note_outcome(&mut self, now: Duration, subject: Subject, outcome: &Result<(), String>) {
        let is_short = outcome.as_ref().is_err_and(|it| tells_of_a_shortage(&it.to_lowercase()));
        self.has_had_enough |= !is_short && subject.block.is_some();
        if self.were_short.remove(&subject) && is_short {
            self.greedy.insert(subject.shard());
        }
        let error = match outcome {
            Err(error) => error.to_lowercase(),
            Ok(()) if subject.block.is_none() => return,
            Ok(()) => return (self.fetched_at, self.signs) = (Some(now), Signs::default()),
        };
        let is_panic = error.starts_with(PANICKED);
        if self.signs.has_panicked && self.panicked != Some(subject) {
            self.signs.failure_after_a_panic.get_or_insert(now);
        }
        if error.contains(POISON) && (is_panic || self.panicked.is_some()) {
            self.signs.poison.get_or_insert(now);
        } else if is_panic {
            (self.panicked, self.signs.has_panicked) = (Some(subject), true);
        }
        if is_short && self.greedy.contains(&subject.shard()) {
            self.signs.greed.get_or_insert(now);
        } else if is_short && self.has_had_enough {
            self.signs.short.insert(subject);
            self.signs.shortage.get_or_insert(now);
        }
    }

    pub fn note_stuck(&mut self, now: Duration, id: CallId, subject: Subject, is_asleep: bool) {
        self.stuck.insert(id, Stuck { subject, since: now, is_asleep });
    }

    pub fn note_return(&mut self, id: CallId) -> Option<Subject> {
        self.stuck.remove(&id).map(|it| it.subject)
    }

    pub fn is_free_for(&self, call: Subject) -> bool {
        !self.stuck.values().any(|it| it.subject.clashes_with(call))
    }

    /// The call whose panic has poisoned a lock.
    pub fn culprit(&self) -> Option<Subject> {
        self.signs.poison.and(self.panicked)
    }

    /// The first call to get stuck since a fetch succeeded, which may hold a lock that the others wait for.
    pub fn first_stuck(&self) -> Option<Subject> {
        self.stuck.values().find(|it| Some(it.since) > self.fetched_at).map(|it| it.subject)
    }

    /// Why the process is to be replaced now. Each call `under_way` comes with the time for which it
    /// has blocked its thread.
    pub fn failure(
        &self,
        now: Duration,
        under_way: &[(Subject, Duration)],
        waiting: &[Subject],
    ) -> Option<&'static str> {
        let is_free = under_way.is_empty() && self.opening <= QUICK_OPENING;
        let lasts = |since: Option<Duration>, time| since.is_some_and(|since| now >= since + time);
        let patience = if is_free { Duration::ZERO } else { LONG_PATIENCE };
        let stuck = self.stuck.values();
        let spin = stuck.clone().filter(|it| !it.is_asleep).map(|it| it.since).min();
        // A stuck call may hold a lock, if nothing has come since it began.
        let drought = self.fetched_at.map(|at| at + LONGEST_FETCH).unwrap_or_default();
        let jam = stuck.clone().map(|it| it.since.max(drought)).min();
        let jammed = under_way.iter().filter(|it| it.1 >= JAMMED_AFTER).map(|it| it.0);
        let calls = stuck.map(|it| it.subject).chain(jammed);
        let is_widespread = (self.opening <= QUICK_OPENING
            && BTreeSet::from_iter(calls.clone()).len() > 1)
            || BTreeSet::from_iter(calls.map(|it| it.shard())).len() > 1;
        let has_worked = self.fetched_at.is_some();
        let failures = [
            (lasts(self.signs.poison, SHORT_PATIENCE), "a panic has poisoned one of its locks"),
            (
                lasts(self.signs.shortage, SHORT_PATIENCE)
                    || (self.has_had_enough
                        && lasts(self.signs.greed, patience.max(SHORT_PATIENCE))),
                "it lacks memory or files",
            ),
            (lasts(self.signs.failure_after_a_panic, patience), "it has failed since a panic"),
            (self.stuck.len() > MOST_STUCK, "too many of its calls have never returned"),
            (lasts(spin, patience), "a call computes on and on"),
            (
                lasts(jam, if has_worked && is_widespread { Duration::ZERO } else { patience }),
                JAMMED,
            ),
            (
                waiting.iter().any(|&it| it.block.is_some() && !self.is_free_for(it)),
                "a release hangs, and its data is needed again",
            ),
        ];
        failures.into_iter().find_map(|(is_so, why)| is_so.then_some(why))
    }
}
