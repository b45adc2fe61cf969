//! Fetches the files that the node owes, a few at a time, until each is there or owed no more.

use super::Keeping;
use crate::Handle;
use lattice_carrier::{Folder, Key, Miss};
use lattice_link::{
    Retry,
    timers::{ms, secs},
};
use lattice_store::Part;
use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

const FETCHES_AT_ONCE: usize = 32;
/// No further fetch begins while these have so much to bring. They share the line, and the carrier's memory.
const BYTES_AT_ONCE: usize = 16 << 20;
/// Between tries for one file.
const TRIES_APART: Retry = Retry::between(secs(1), secs(30)).growing(200, 1);
/// The next round usually ends the debt sooner, unless the new file is damaged too.
const LOOKED_AT_AGAIN_AFTER: Duration = secs(30);
/// Of all fetching, while bytes that have come cannot be written.
const REST: Retry = Retry::between(ms(250), secs(60)).growing(200, 1);
/// For the word of those who give none, once a quorum has said that it lacks a file.
const SILENCE_BORNE_FOR: Duration = secs(120);

enum Failure {
    /// Nothing was fetched.
    NoRoom,
    Unwritten,
    Missed(Miss),
}

struct Tries {
    failed: u32,
    due: Instant,
}

pub struct Restock {
    node: Handle,
    tries: BTreeMap<Part, Tries>,
    /// All of those that are not under way, by when each is due.
    queue: BTreeSet<(Instant, Part)>,
    fetches: JoinSet<(Part, Result<(), Failure>)>,
    under_way: BTreeMap<Part, tokio::task::AbortHandle>,
    /// From when each counts as lost, unless a peer says otherwise.
    lost: BTreeMap<Part, Instant>,
    /// How many writes have failed in a row, and when the last did.
    unwritten: Option<(u32, Instant)>,
}

impl Restock {
    pub fn new(node: Handle) -> Self {
        let (tries, queue, fetches, under_way, lost, unwritten) = <_>::default();
        Self { node, tries, queue, fetches, under_way, lost, unwritten }
    }

    pub fn set_owed(&mut self, part: Part, is_owed: bool, now: Instant) {
        self.tries.remove(&part).inspect(|tries| _ = self.queue.remove(&(tries.due, part)));
        self.under_way.remove(&part).inspect(|fetch| fetch.abort());
        self.lost.remove(&part);
        if is_owed {
            self.tries.insert(part, Tries { failed: 0, due: now });
            self.queue.insert((now, part));
        }
    }

    /// By the peers' word. They are asked for all the same.
    pub fn lost(&self, now: Instant) -> BTreeSet<Part> {
        self.lost.iter().filter(|&(_, &from)| now >= from).map(|(part, _)| *part).collect()
    }

    /// Fetches until `work` ends.
    pub async fn run_beside<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        loop {
            let due = self.begin_fetches(Instant::now());
            let next = async {
                if let Some(due) = due { sleep_until(due).await } else { pending().await }
            };
            tokio::select! {
                biased;
                outcome = &mut work => return outcome,
                Some(ended) = self.fetches.join_next() => {
                    ended.into_iter().for_each(|(part, outcome)| self.note(part, outcome, Instant::now()));
                }
                () = next => {}
            }
        }
    }

    /// Returns when the next is due, unless it waits for one to end.
    fn begin_fetches(&mut self, now: Instant) -> Option<Instant> {
        loop {
            let bytes: usize = self.under_way.keys().map(|(_, content)| content.bytes()).sum();
            let most = if self.unwritten.is_some() { 1 } else { FETCHES_AT_ONCE };
            let has_room = self.under_way.len() < most && bytes < BYTES_AT_ONCE;
            let &(due, part) = self.queue.first().filter(|_| has_room)?;
            let due = self.unwritten.map_or(due, |(count, at)| due.max(at + REST.after(count)));
            if now < due {
                return Some(due);
            }
            self.queue.pop_first();
            let node = self.node.clone();
            let fetch = self.fetches.spawn(async move { (part, fetch(&node, part).await) });
            self.under_way.insert(part, fetch);
        }
    }

    fn note(&mut self, part: Part, outcome: Result<(), Failure>, now: Instant) {
        let Some(tries) = self.under_way.remove(&part).and(self.tries.get_mut(&part)) else {
            return;
        };
        tries.due = now
            + if outcome.is_ok() { LOOKED_AT_AGAIN_AFTER } else { TRIES_APART.after(tries.failed) };
        tries.failed += 1;
        self.queue.insert((tries.due, part));
        match outcome {
            Err(Failure::Missed(Miss::LackedByAll)) => _ = self.lost.insert(part, now),
            Err(Failure::Missed(Miss::LackedByAQuorum)) => {
                self.lost.entry(part).or_insert(now + SILENCE_BORNE_FOR);
            }
            _ => _ = self.lost.remove(&part),
        }
        self.unwritten = match outcome {
            Ok(()) => None,
            Err(Failure::Unwritten) => {
                Some((self.unwritten.map_or(0, |(count, _)| count + 1), now))
            }
            Err(_) => self.unwritten,
        };
    }
}

async fn fetch(node: &Handle, part @ (shard, content): Part) -> Result<(), Failure> {
    let (keeping, key) = (Keeping::of(node.archive()), Key { shard, content });
    // The trouble with its own copy may have passed.
    let look =
        keeping.later(move |folder| (folder.read(&part).is_some(), folder.has_room_for(&part)));
    match look.await {
        Some((true, _)) => return Ok(()),
        Some((_, true)) => {}
        _ => return Err(Failure::NoRoom),
    }
    let bytes = node.carrier().restock(key).await.map_err(Failure::Missed)?;
    keeping.write(key, bytes).await.map_err(|cause| {
        tracing::warn!(shard, root = %content.root, %cause, "cannot write a file that this node owes");
        Failure::Unwritten
    })
}
