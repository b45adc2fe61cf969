//! Which calls go into the source's one process, so that a call that ends it is found at little cost to
//! the others.
//!
//! All calls under way are lost with a process, and none is blamed until it has ended one by itself. So
//! the likeliest goes first into the next process, alone. If several are as likely, half of them wait.
//! Each is cleared once it has outlasted the age at which it was lost.
//!
//! Such a trial holds up all shards. Where it would be long, a call is also blamed if it was twice the
//! only one at work.

use super::call::Subject;
use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

/// Far more blocks than are open.
const REMEMBERED: usize = 4096;
/// A suspect must last for half as long again as it had, and this much more.
const TRIALS_MARGIN: Duration = Duration::from_secs(1);
/// No call that is known to have been at work has a trial if it took longer to end its process.
const LONGEST_TRIAL: Duration = Duration::from_secs(5);
/// Nor if an opening takes longer. No other call should then have to wait for two.
const SLOW_OPENING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Triage {
    pub opening: Duration,
    /// In the order of their coming.
    calls: Vec<Entry>,
    /// It has the process to itself.
    alone: Option<Subject>,
    /// Those that have cost a process, and those that are not made again. The latest come first.
    warned: VecDeque<Subject>,
    banned: VecDeque<Subject>,
    /// Shards that keep ending processes. They wait for the calls that are owed a quiet one, or no long
    /// fetch would ever end. `None` stands for releases.
    resting: BTreeSet<Option<u16>>,
}

struct Entry {
    subject: Subject,
    began: Option<Duration>,
    suspicion: u32,
    /// Its age when it was last lost.
    lost_at: Option<Duration>,
    /// For how long a suspect must last.
    trial: Option<Duration>,
    is_owed: bool,
    /// It alone was at work as a process ended, and has had no trial.
    is_marked: bool,
}

impl Triage {
    pub fn add(&mut self, subject: Subject) {
        self.calls.push(Entry {
            subject,
            began: None,
            suspicion: 0,
            lost_at: None,
            trial: None,
            is_owed: false,
            is_marked: false,
        });
    }

    pub fn remove(&mut self, subject: Subject) {
        self.calls.extract_if(.., |it| it.subject == subject).next();
    }

    pub fn is_banned(&self, subject: Subject) -> bool {
        self.banned.contains(&subject)
    }

    /// The calls that begin now, of those for which the process `is_free`.
    pub fn admit(&mut self, now: Duration, is_free: impl Fn(Subject) -> bool) -> Vec<Subject> {
        for call in &mut self.calls {
            if call.began.zip(call.trial).is_some_and(|(began, trial)| now >= began + trial) {
                (call.trial, call.suspicion) = (None, 0);
            }
        }
        if !self.calls.iter().any(|it| it.is_owed && is_free(it.subject)) {
            self.resting.clear();
        }
        let mut on_trial = self.calls.iter().filter(|it| it.began.is_some() && it.trial.is_some());
        let on_trial = on_trial.next().map(|it| it.subject);
        if on_trial.is_some() && on_trial == self.alone {
            return Vec::new();
        }
        let is_empty = self.calls.iter().all(|it| it.began.is_none());
        let waiting = self.calls.iter_mut().filter(|it| it.began.is_none() && is_free(it.subject));
        let (mut suspects, mut others): (Vec<_>, Vec<_>) = waiting
            .filter(|it| !self.resting.contains(&it.subject.shard()))
            .partition(|it| it.trial.is_some());
        self.alone =
            suspects.first().map(|it| it.subject).filter(|_| is_empty && suspects.len() <= 2);
        let kept_back =
            suspects.split_off(if on_trial.is_some() { 0 } else { suspects.len().div_ceil(2) });
        // Further fatal blocks of a suspect's shard would spoil the others' trials.
        let shards = BTreeSet::from_iter(kept_back.iter().map(|it| it.subject.shard()));
        others.retain(|it| self.alone.is_none() && !shards.contains(&it.subject.shard()));
        let begin = |call: &mut Entry| {
            call.began = Some(now);
            call.subject
        };
        suspects.into_iter().chain(others).map(begin).collect()
    }

    /// The process has ended by itself. A call `was_at_work` unless it was waiting at an `.await`.
    pub fn note_death(&mut self, now: Duration, was_at_work: impl Fn(Subject) -> bool) {
        self.calls.iter_mut().for_each(|call| call.trial = None);
        let at_work =
            self.calls.iter_mut().filter(|it| it.began.is_some() && was_at_work(it.subject));
        if let [only] = &mut Vec::from_iter(at_work)[..]
            && only.suspicion == 0
            && (only.is_marked
                || self.opening > SLOW_OPENING
                || only.began.is_some_and(|it| now > it + LONGEST_TRIAL))
        {
            let (subject, is_final) = (only.subject, std::mem::replace(&mut only.is_marked, true));
            if self.opening > SLOW_OPENING && !is_final {
                self.resting.insert(subject.shard());
            }
            return self.blame(subject, is_final);
        }
        let mut lost = Vec::from_iter(self.calls.iter_mut().filter(|it| it.began.is_some()));
        let is_repeated = lost.iter().any(|it| it.suspicion > 0);
        if let [only] = &lost[..]
            && is_repeated
        {
            let subject = only.subject;
            return self.blame(subject, true);
        }
        for call in &mut lost {
            let has_record = self.warned.iter().any(|it| it.shard() == call.subject.shard());
            // They began at different times, and then all again together. The fatal one takes as long as before.
            let age = now - call.began.unwrap_or(now);
            let is_punctual =
                call.lost_at.replace(age).is_some_and(|it| it.abs_diff(age) <= age / 8);
            call.suspicion += 1
                + u32::from(has_record)
                + u32::from(is_punctual)
                + 3 * u32::from(was_at_work(call.subject));
        }
        let most = lost.iter().map(|it| it.suspicion).max();
        let likeliest = lost.iter().filter(|it| Some(it.suspicion) == most).count();
        for call in lost {
            let is_suspect = Some(call.suspicion) == most && (is_repeated || likeliest == 1);
            call.trial = call.lost_at.filter(|_| is_suspect).map(|age| age * 3 / 2 + TRIALS_MARGIN);
        }
    }

    /// However the process has ended, its calls wait for the next.
    pub fn note_end(&mut self) {
        self.calls.iter_mut().for_each(|call| call.began = None);
    }

    /// Its panic has left a process of no use. It gets one more.
    pub fn strike(&mut self, subject: Subject) {
        self.blame(subject, self.warned.contains(&subject));
    }

    fn blame(&mut self, subject: Subject, is_final: bool) {
        if self.warned.iter().any(|&it| it.shard() == subject.shard() && it != subject) {
            self.resting.insert(subject.shard());
        }
        for list in [&mut self.warned].into_iter().chain(is_final.then_some(&mut self.banned)) {
            list.truncate(REMEMBERED - 1);
            list.push_front(subject);
        }
        for call in &mut self.calls {
            (call.trial, call.suspicion) = (None, 0);
            call.is_owed = !self.resting.contains(&call.subject.shard());
        }
    }
}
