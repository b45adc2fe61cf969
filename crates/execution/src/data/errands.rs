//! The calls that an isolated source has been asked to make. They outlive its processes.

#[cfg(test)]
mod tests;

use super::{
    call::{CANCELLED, Call, Cancel, GRACE, Outcome, Subject},
    health::{Health, JAMMED},
    process::{CallId, LONGEST_SILENCE, Request},
    triage::Triage,
};
use std::{collections::BTreeMap, time::Duration};

/// After a jam, each group of calls has this long to queue for a lock before the next begins.
const HEAD_START: Duration = Duration::from_secs(1);

/// A call, and its ties to whoever wants it made.
pub(super) struct Errand {
    pub subject: Subject,
    pub call: Call,
    pub cancel: Cancel,
    pub then: Box<dyn FnOnce(Outcome) + Send>,
}

impl Errand {
    fn is_cancelled(&self) -> bool {
        self.subject.block.is_some() && self.cancel.has_come()
    }
}

struct Made {
    errand: Errand,
    began: Duration,
    has_begun: bool,
    /// While it is in the source's code.
    thread: Option<i32>,
    cancelled: Option<Duration>,
}

impl Made {
    /// A fetch that is still wanted may be awaiting its turn at a busy store.
    fn is_stuck(&self, now: Duration) -> bool {
        now >= self.began + self.errand.call.deadline()
            && (self.errand.subject.block.is_none()
                || self.cancelled.is_some_and(|at| now >= at + GRACE))
    }
}

#[derive(Default)]
pub(super) struct Errands {
    now: Duration,
    waiting: Vec<Errand>,
    made: BTreeMap<CallId, Made>,
    latest_id: CallId,
    triage: Triage,
    health: Health,
    opened: Duration,
    /// The call that may have jammed the last process to end.
    jammer: Option<Subject>,
}

impl Errands {
    pub fn add(&mut self, errand: Errand) {
        // A release that was put off must not delete what is wanted again.
        let release = Subject { block: None, ..errand.subject };
        self.answer_waiting(|it| (it.subject == release).then_some(Ok(Vec::new())));
        self.triage.add(errand.subject);
        self.waiting.push(errand);
    }

    pub fn let_pass(&mut self, time: Duration) {
        self.now += time;
        self.drop_the_unwanted();
    }

    fn drop_the_unwanted(&mut self) {
        self.answer_waiting(|it| it.is_cancelled().then(|| Err(CANCELLED.into())));
        let subjects = self.waiting.iter().map(|it| it.subject);
        let banned = Vec::from_iter(subjects.filter(|&it| self.triage.is_banned(it)));
        let refusal = || Err("it has cost the data source two processes".into());
        self.answer_waiting(|it| banned.contains(&it.subject).then(refusal));
    }

    fn answer_waiting(&mut self, outcome_of: impl Fn(&Errand) -> Option<Outcome>) {
        for errand in std::mem::take(&mut self.waiting) {
            match outcome_of(&errand) {
                None => self.waiting.push(errand),
                Some(outcome) => self.answer(errand, outcome),
            }
        }
    }

    fn answer(&mut self, errand: Errand, outcome: Outcome) {
        self.triage.remove(errand.subject);
        (errand.then)(outcome);
    }

    pub fn note_opening(&mut self, time: Duration) {
        self.health.renew(time);
        (self.triage.opening, self.opened) = (time, self.now);
    }

    pub fn note_work(&mut self, id: CallId, thread: Option<i32>) {
        self.made.entry(id).and_modify(|it| (it.has_begun, it.thread) = (true, thread));
    }

    pub fn note_outcome(&mut self, id: CallId, outcome: Result<(), String>) {
        let made = self.made.remove(&id);
        let subject = made.as_ref().filter(|it| it.cancelled.is_none()).map(|it| it.errand.subject);
        if let Some(subject) = subject.or(self.health.note_return(id)) {
            self.health.note_outcome(self.now, subject, &outcome);
        }
        if let Some(made) = made {
            self.answer(made.errand, outcome.map(|()| Vec::new()));
        }
    }

    /// What the process is to be asked now, or why it has to be replaced.
    pub fn requests(
        &mut self,
        is_asleep: impl Fn(i32) -> bool,
    ) -> Result<Vec<Request>, &'static str> {
        let now = self.now;
        self.drop_the_unwanted();
        if self.made.values().any(|it| !it.has_begun && now >= it.began + LONGEST_SILENCE) {
            return Err("it begins no call");
        }
        let is_stuck = |_: &_, it: &mut Made| it.is_stuck(now);
        for (id, made) in Vec::from_iter(self.made.extract_if(.., is_stuck)) {
            let (is_asleep, hang) = (made.thread.is_none_or(&is_asleep), made.errand.call.hang());
            self.health.note_stuck(now, id, made.errand.subject, is_asleep);
            self.answer(made.errand, Err(hang));
        }
        let blocked_for = |it: &Made| it.thread.map_or(Duration::ZERO, |_| now - it.began);
        let under_way =
            Vec::from_iter(self.made.values().map(|it| (it.errand.subject, blocked_for(it))));
        let waiting = Vec::from_iter(self.waiting.iter().map(|it| it.subject));
        if let Some(why) = self.health.failure(now, &under_way, &waiting) {
            self.jammer = self.health.first_stuck().filter(|_| why == JAMMED);
            return Err(why);
        }
        // A release is put off until a stuck fetch returns, and the others need not wait for that.
        for errand in self.waiting.iter_mut().filter(|it| !self.health.is_free_for(it.subject)) {
            std::mem::replace(&mut errand.then, Box::new(drop))(Ok(Vec::new()));
        }
        let mut requests = Vec::new();
        for (&id, made) in self.made.iter_mut().filter(|(_, it)| it.errand.is_cancelled()) {
            if made.cancelled.is_none() {
                made.cancelled = Some(now);
                requests.push(Request::Cancel(id));
            }
        }
        let admitted = self.triage.admit(now, |call| {
            let rank = |it: Subject| u32::from(it.shard() == call.shard()) + u32::from(it == call);
            now >= self.opened + HEAD_START * self.jammer.map_or(0, rank)
                && self.health.is_free_for(call)
                && !under_way.iter().any(|it| it.0.clashes_with(call))
        });
        for errand in self.waiting.extract_if(.., |it| admitted.contains(&it.subject)) {
            self.latest_id += 1;
            requests.push(Request::Make(self.latest_id, errand.call.clone()));
            let made = Made { errand, began: now, has_begun: false, thread: None, cancelled: None };
            self.made.insert(self.latest_id, made);
        }
        Ok(requests)
    }

    /// The process has ended by itself, or has been replaced.
    pub fn note_end(&mut self, has_died: bool) {
        let lost = std::mem::take(&mut self.made);
        if has_died {
            self.jammer = None;
            let at_work = || lost.values().filter(|it| it.thread.is_some());
            self.triage.note_death(self.now, |call| at_work().any(|it| it.errand.subject == call));
        } else if let Some(culprit) = self.health.culprit() {
            self.triage.strike(culprit);
        }
        self.triage.note_end();
        self.waiting.extend(lost.into_values().map(|made| made.errand));
    }
}
