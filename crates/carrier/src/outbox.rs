//! Parts that wait for the uplink, with a turn for each class and each party.

use crate::{Key, Reason};
use lattice_protocol::ValidatorId;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::{
        Bound::{Excluded, Unbounded},
        RangeInclusive,
    },
};
use tokio::time::Instant;

const MOST_FOR_A_PARTY: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Many others will get it from the receiver, so this is how one holder feeds a dispute.
    ForKeeper,
    Open,
    Closed,
}

/// No class can starve another, since a liar can pick its class.
const TURNS: [Class; 8] = {
    use Class::{Closed, ForKeeper, Open};
    [ForKeeper, Open, ForKeeper, ForKeeper, Open, ForKeeper, Open, Closed]
};

/// Who has caused the sending.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Peer(ValidatorId),
    Shard(u16),
}

#[derive(Clone, Copy)]
pub struct Job {
    pub to: ValidatorId,
    pub key: Key,
    pub index: u32,
    pub reason: Reason,
    pub expires: Instant,
}

#[derive(Default)]
struct Queue {
    /// None is empty.
    parties: BTreeMap<Party, VecDeque<Job>>,
    last_served: Option<Party>,
}

impl Queue {
    fn pop(&mut self, may_go: &mut impl FnMut(&Job) -> bool) -> Option<Job> {
        let later = self.parties.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let (&party, _) = later.chain(&self.parties).find(|(_, jobs)| may_go(&jobs[0]))?;
        self.last_served = Some(party);
        let jobs = self.parties.get_mut(&party)?;
        let job = jobs.pop_front();
        if jobs.is_empty() {
            self.parties.remove(&party);
        }
        job
    }

    fn retain(&mut self, keeps: impl Fn(&Job) -> bool) {
        self.parties.retain(|_, jobs| {
            jobs.retain(&keeps);
            !jobs.is_empty()
        });
    }
}

#[derive(Default)]
pub struct Outbox {
    queues: [Queue; 3],
    turn: usize,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.parties.is_empty())
    }

    pub fn push(&mut self, class: Class, party: Party, job: Job) {
        let jobs = self.queues[class as usize].parties.entry(party).or_default();
        let is_same = |it: &Job| (it.index, it.to, it.key) == (job.index, job.to, job.key);
        if jobs.len() < MOST_FOR_A_PARTY && !jobs.iter().any(is_same) {
            jobs.push_back(job);
        }
    }

    /// The first that `may_go` agrees to.
    pub fn pop(&mut self, mut may_go: impl FnMut(&Job) -> bool) -> Option<Job> {
        (0..TURNS.len()).find_map(|_| {
            self.turn = (self.turn + 1) % TURNS.len();
            self.queues[TURNS[self.turn] as usize].pop(&mut may_go)
        })
    }

    pub fn withdraw(&mut self, peer: ValidatorId, key: &Key, parts: &RangeInclusive<u32>) {
        let party = Party::Peer(peer);
        for Queue { parties, .. } in &mut self.queues {
            let Some(jobs) = parties.get_mut(&party) else { continue };
            jobs.retain(|job| job.to != peer || job.key != *key || !parts.contains(&job.index));
            if jobs.is_empty() {
                parties.remove(&party);
            }
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.queues.iter_mut().for_each(|queue| queue.retain(|job| now < job.expires));
    }
}
