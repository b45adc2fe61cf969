//! One test of the uplink: a train of full datagrams to random *witnesses*, who are then asked
//! which of them have come.
//!
//! The questions are small and far apart, so their own fate shows what chance alone loses. Only
//! witnesses that answer are counted, so the dead, the busy and the way back change nothing.

use crate::{admission::WINDOW, timers::WITNESSES_AWAITED_FOR};
use lattice_protocol::{Signers, ValidatorId};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// So many questions leave on a tick, too. The shortest queue takes them.
pub const WITNESSES: usize = 16;
/// In a small network. It keeps well within a witness's allowance.
const MOST_QUESTIONS_TO_ONE: usize = 4;
/// With more for each witness, chance leaves under one in fifty with none.
const MANY_ARRIVALS: usize = 4;
/// One a tick.
const ROUNDS: u8 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// The first third, which fills the line's queue.
    Front,
    Tail,
    Question {
        round: u8,
    },
}

#[derive(Default)]
struct Witness {
    /// By serial.
    sent: BTreeMap<u64, Part>,
    /// The latest round that it has answered, and what had come by then, counted from the first serial.
    answer: Option<(u8, Signers)>,
}

impl Witness {
    fn first_serial(&self) -> Option<u64> {
        self.sent.keys().next().copied()
    }

    /// How many of the train have come.
    fn arrivals(&self) -> usize {
        self.fates().filter(|fate| matches!(fate, (Part::Front | Part::Tail, true))).count()
    }

    /// What left before the round that it has answered, and whether that came.
    fn fates(&self) -> impl Iterator<Item = (Part, bool)> {
        self.sent.iter().filter_map(|(&serial, &part)| {
            let (answered, arrived) = self.answer.as_ref()?;
            let offset = serial - self.first_serial()?;
            let is_later = matches!(part, Part::Question { round } if round >= *answered);
            (offset < WINDOW && !is_later).then(|| (part, arrived.contains(offset as u16)))
        })
    }
}

pub struct Outcome {
    /// The share of the tail that came, over the share that chance lets through.
    pub passed: f64,
    pub tail_arrived: usize,
    /// The share of the whole train and its questions that did not come.
    pub lost: f64,
    /// The answers were held up, by a long queue or by busy hosts.
    pub was_late: bool,
    /// The sender's own loop stood still while the train was leaving.
    pub was_held_up: bool,
}

#[derive(Default)]
pub struct Train {
    witnesses: BTreeMap<ValidatorId, Witness>,
    /// Questions that waited behind the train would leave together, into a full queue.
    left: Option<Instant>,
    rounds_asked: u8,
    /// When the answers to the first round are due, and those to the latest.
    due: Option<(Instant, Instant)>,
    was_late: bool,
    pub was_held_up: bool,
}

impl Train {
    pub fn sent(&mut self, peer: ValidatorId, serial: u64, part: Part) {
        self.witnesses.entry(peer).or_default().sent.insert(serial, part);
    }

    pub fn leaves_by(&mut self, time: Instant) {
        self.left = Some(time);
    }

    /// Whom to ask on this tick, and from which serial on. An answer may take `patience`.
    pub fn questions(&mut self, patience: Duration, now: Instant) -> Vec<(ValidatorId, u64, Part)> {
        if self.rounds_asked == ROUNDS || Some(now) < self.left {
            return Vec::new();
        }
        let (part, due) = (Part::Question { round: self.rounds_asked }, now + patience);
        self.rounds_asked += 1;
        self.due = Some((self.due.map_or(due, |(first, _)| first), due));
        let count = WITNESSES.min(MOST_QUESTIONS_TO_ONE * self.witnesses.len());
        let asked = self.witnesses.iter().cycle().take(count);
        asked.filter_map(|(&peer, witness)| Some((peer, witness.first_serial()?, part))).collect()
    }

    pub fn on_answer(&mut self, peer: ValidatorId, question: u64, arrived: Signers, now: Instant) {
        self.was_late |= !self.has_heard_half() && self.due.is_some_and(|(first, _)| now > first);
        if let Some(witness) = self.witnesses.get_mut(&peer)
            && let Some(&Part::Question { round }) = witness.sent.get(&question)
            && witness.answer.as_ref().is_none_or(|(answered, _)| round > *answered)
        {
            witness.answer = Some((round, arrived));
        }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        let Some((_, due)) = self.due.filter(|_| self.rounds_asked == ROUNDS) else { return false };
        self.answered_from(ROUNDS - 1) == self.witnesses.len()
            || (now >= due && 2 * self.answered_from(1) >= self.witnesses.len())
            || now >= due + WITNESSES_AWAITED_FOR
    }

    /// `None` if too few have answered, or if the line was down or passes no full datagram.
    pub fn outcome(&self) -> Option<Outcome> {
        let count = |is_counted: fn(Part) -> bool| {
            let fates = self.counted_witnesses().flat_map(Witness::fates);
            let fates = fates.filter(|&(part, _)| is_counted(part));
            fates.fold((0, 0), |(arrived, sent), (_, came)| (arrived + usize::from(came), sent + 1))
        };
        let (arrived, sent) = count(|_| true);
        let (front_arrived, _) = count(|part| part == Part::Front);
        let (tail_arrived, tail) = count(|part| part == Part::Tail);
        let (questions_arrived, questions) = count(|part| matches!(part, Part::Question { .. }));
        let is_telling = self.has_heard_half() && front_arrived * questions_arrived * tail > 0;
        is_telling.then(|| {
            let passed = (tail_arrived * questions) as f64 / (tail * questions_arrived) as f64;
            let lost = 1.0 - arrived as f64 / sent as f64;
            let Self { was_late, was_held_up, .. } = *self;
            Outcome { passed: passed.min(1.0), tail_arrived, lost, was_late, was_held_up }
        })
    }

    /// The uplink drops for all alike. So one that got none of the train, where others got many, is
    /// behind a path that passes no full datagram, or lies.
    fn counted_witnesses(&self) -> impl Iterator<Item = &Witness> {
        let arrivals = || self.witnesses.values().map(Witness::arrivals).filter(|&count| count > 0);
        let got_many = arrivals().sum::<usize>() > MANY_ARRIVALS * arrivals().count();
        self.witnesses.values().filter(move |witness| !got_many || witness.arrivals() > 0)
    }

    fn has_heard_half(&self) -> bool {
        2 * self.answered_from(0) >= self.witnesses.len()
    }

    fn answered_from(&self, round: u8) -> usize {
        let answers = self.witnesses.values().filter_map(|witness| witness.answer.as_ref());
        answers.filter(|(answered, _)| *answered >= round).count()
    }
}
