//! Entries that peers have sent a leader.

use crate::body::MAX_ENTRIES;
use lattice_ledger::Ledger;
use lattice_protocol::{Committee, Entry, ValidatorId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A validator has a few entries of its own waiting, but may pass on many of its clients'.
const FAIR_SHARE: usize = 16;
const MAX_PER_PEER: usize = 1024;
/// Past this, a peer gets only its fair share.
const ROOMY: usize = 8 * MAX_ENTRIES;

#[derive(Default)]
pub struct Pool {
    queues: BTreeMap<ValidatorId, VecDeque<Entry>>,
    size: usize,
    /// The peer to start from, so that a backlog does not always favour low numbers.
    turn: ValidatorId,
}

pub struct Selection {
    pub entries: Vec<Entry>,
    /// Peers that sent an entry with a false signature.
    pub forgers: Vec<ValidatorId>,
}

/// A batch takes one entry for each: so many versions of one report cannot fill it.
fn subject(entry: &Entry) -> (u8, ValidatorId, u16, u32) {
    match entry {
        Entry::Block(block) => (0, 0, block.message.shard, block.message.slot),
        Entry::Hello(hello) => (1, hello.message.validator, 0, 0),
        Entry::Pass(pass) => {
            (2, pass.message.validator, pass.message.block.shard, pass.message.block.slot)
        }
        Entry::Report(report) => {
            (3, report.message.validator, report.message.block.shard, report.message.block.slot)
        }
    }
}

impl Pool {
    pub fn add(&mut self, from: ValidatorId, entries: Vec<Entry>) {
        let limit = if self.size < ROOMY { MAX_PER_PEER } else { FAIR_SHARE };
        let queue = self.queues.entry(from).or_default();
        let room = limit.saturating_sub(queue.len()).min(entries.len());
        queue.extend(entries.into_iter().take(room));
        self.size += room;
    }

    pub fn clear(&mut self) {
        (self.queues, self.size) = (BTreeMap::new(), 0);
    }

    /// Takes rightly signed entries that `ledger` wants, from each peer in turn. The rest of what
    /// it looks at is dropped: senders repeat an entry until they see it in the log.
    pub fn select(&mut self, ledger: &Ledger, committee: &Committee) -> Selection {
        let mut by_peer: BTreeMap<ValidatorId, Vec<Entry>> = BTreeMap::new();
        let mut taken = 0;
        while taken < MAX_ENTRIES {
            let next = self.queues.range(self.turn..).chain(&self.queues).next();
            let Some((&peer, _)) = next else { break };
            self.turn = peer.wrapping_add(1);
            let Some(entry) = self.queues.get_mut(&peer).and_then(VecDeque::pop_front) else {
                self.queues.remove(&peer);
                continue;
            };
            self.size -= 1;
            if ledger.wants(&entry) {
                by_peer.entry(peer).or_default().push(entry);
                taken += 1;
            }
        }
        let mut forgers = Vec::new();
        if !committee.verify_entries(&by_peer.values().flatten().copied().collect::<Vec<_>>()) {
            let forged = by_peer.extract_if(.., |_, entries| !committee.verify_entries(entries));
            forgers.extend(forged.map(|(peer, _)| peer));
        }
        // After the check, or a forgery could crowd out the true entry.
        let mut subjects = BTreeSet::new();
        let entries =
            by_peer.into_values().flatten().filter(|entry| subjects.insert(subject(entry)));
        Selection { entries: entries.collect(), forgers }
    }
}
