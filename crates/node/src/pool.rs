//! Entries that peers have sent a leader, and which of them go into its next batch.

use crate::body::MAX_ENTRIES;
use lattice_ledger::{Ledger, ROUTINE_BLOCKS_MAX};
use lattice_protocol::{Committee, Entry, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// A validator has a few entries of its own waiting, but may pass on many of its clients'.
const FAIR_SHARE: usize = 16;
const MAX_PER_PEER: usize = 1024;
/// Past this, a peer gets only its fair share.
const ROOMY: usize = 8 * MAX_ENTRIES;
/// Stragglers only fill a batch up to this size. Every validator checks every entry, and they are
/// a third of a dispute's reports.
const CALM_ENTRIES: usize = 500;
/// How often a selection is made again without the forgers found in it.
const MAX_RETRIES: usize = 2;

#[derive(Default)]
pub struct Pool {
    queues: BTreeMap<ValidatorId, Vec<Entry>>,
    size: usize,
}

pub struct Selection {
    pub entries: Vec<Entry>,
    /// Peers that sent an entry with a false signature.
    pub forgers: Vec<ValidatorId>,
}

/// What goes first when a batch cannot take everything.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    /// A good block that waits ages into a dispute, which costs thirty times as many reports. If
    /// those came first, an overload would feed itself for ever.
    Routine,
    /// By the dispute's number, since half a quorum on each of two disputes settles neither.
    Dispute(u64),
    /// The outcome does not need it. It may still show up a lying witness.
    Straggler,
}

/// `ahead` counts, by dispute, the reports that have been ranked before this one.
fn urgency(entry: &Entry, ledger: &Ledger, ahead: &mut BTreeMap<u64, usize>) -> Urgency {
    let Entry::Report(report) = entry else { return Urgency::Routine };
    let open = ledger.open_block(report.message.block.shard, report.message.block.slot);
    let Some((open, dispute)) = open.and_then(|open| Some((open, open.dispute()?))) else {
        return Urgency::Routine;
    };
    // A quorum of witnesses settles it, unless some lie. Then the next batch takes all the rest.
    let (quorum, counted) = (ledger.rules().quorum(), open.evidence.len());
    let enough = quorum + usize::from(ledger.rules().backers) + quorum / 40;
    let ahead = ahead.entry(dispute.number).and_modify(|ahead| *ahead += 1).or_default();
    if dispute.settled_us.is_some() || (counted < enough && counted + *ahead >= enough) {
        Urgency::Straggler
    } else {
        Urgency::Dispute(dispute.number)
    }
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

/// While a shard has room for one block, the ledger wants each of any number. A batch takes no more
/// than could open, or one producer's flood would go ahead of every dispute's reports.
fn fits_its_shard(entry: &Entry, blocks: &mut BTreeMap<u16, usize>) -> bool {
    let Entry::Block(block) = entry else { return true };
    let count = blocks.entry(block.message.shard).or_default();
    *count += 1;
    *count <= ROUTINE_BLOCKS_MAX
}

impl Pool {
    pub fn add(&mut self, from: ValidatorId, entries: Vec<Entry>) {
        let limit = if self.size < ROOMY { MAX_PER_PEER } else { FAIR_SHARE };
        let queue = self.queues.entry(from).or_default();
        for entry in entries.into_iter().take(limit) {
            if queue.len() < limit && !queue.contains(&entry) {
                queue.push(entry);
                self.size += 1;
            }
        }
    }

    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Takes up to `limit` rightly signed entries that `ledger` wants. It drops the unwanted:
    /// senders repeat an entry until they see it in the log.
    pub fn select(&mut self, ledger: &Ledger, committee: &Committee, limit: usize) -> Selection {
        self.queues.values_mut().for_each(|queue| queue.retain(|entry| ledger.wants(entry)));
        let mut forgers = Vec::new();
        let mut chosen = self.choose(ledger, limit);
        for retries_left in (0..=MAX_RETRIES).rev() {
            if committee.verify_entries(&chosen.values().flatten().copied().collect::<Vec<_>>()) {
                break;
            }
            let forged = chosen.extract_if(.., |_, entries| !committee.verify_entries(entries));
            forgers.extend(forged.map(|(peer, _)| peer));
            self.queues.retain(|peer, _| !forgers.contains(peer));
            // A forgery may have taken the place of the true entry.
            if retries_left > 0 {
                chosen = self.choose(ledger, limit);
            }
        }
        for (peer, queue) in &mut self.queues {
            queue.retain(|entry| chosen.get(peer).is_none_or(|taken| !taken.contains(entry)));
        }
        self.size = self.queues.values().map(Vec::len).sum();
        Selection { entries: chosen.into_values().flatten().collect(), forgers }
    }

    /// The most urgent entries, by sender. Among equals, each peer's first comes before anyone's
    /// second, and a validator's own before those that it passes on.
    fn choose(&self, ledger: &Ledger, limit: usize) -> BTreeMap<ValidatorId, Vec<Entry>> {
        let (mut ranked, mut ahead) = (Vec::new(), BTreeMap::new());
        for (&peer, queue) in &self.queues {
            let mut turns: BTreeMap<Urgency, usize> = BTreeMap::new();
            for entry in queue {
                let urgency = urgency(entry, ledger, &mut ahead);
                let turn = turns.entry(urgency).and_modify(|turn| *turn += 1).or_default();
                let is_passed_on = entry.validator().is_some_and(|signer| signer != peer);
                ranked.push(((urgency, is_passed_on, *turn), peer, entry));
            }
        }
        ranked.sort_by_key(|&(rank, ..)| rank);
        let (mut subjects, mut chosen) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let distinct = ranked.into_iter().filter(|(.., entry)| subjects.insert(subject(entry)));
        let mut blocks = BTreeMap::new();
        let fitting = distinct.filter(|(.., entry)| fits_its_shard(entry, &mut blocks));
        for (taken, ((urgency, ..), peer, entry)) in fitting.take(limit).enumerate() {
            if urgency < Urgency::Straggler || taken < CALM_ENTRIES {
                chosen.entry(peer).or_default().push(*entry);
            }
        }
        chosen
    }
}
