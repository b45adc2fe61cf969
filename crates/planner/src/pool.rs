//! Entries that peers have sent a leader, and which of them go into its next batch.

use crate::{Settings, demand::reports_lacking};
use lattice_ledger::{Ledger, MAX_ENTRIES, NEWEST_SLOTS, ROUTINE_BLOCKS_MAX, Standing};
use lattice_protocol::{Entry, Finding, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// A validator has a few entries of its own waiting, but may pass on many of its clients'.
const FAIR_SHARE: usize = 16;
const MAX_PER_PEER: usize = 1024;
/// Past this, a peer gets only its fair share.
const ROOMY: usize = 8 * MAX_ENTRIES;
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
enum Need {
    /// A good block that waits draws more checkers. If disputes came first, an overload would feed
    /// itself for ever.
    Routine,
    /// By the dispute's number, since half a quorum on each of two disputes decides neither.
    Dispute(u64),
    /// No outcome depends on it. It may still show up a lying witness.
    Optional,
}

fn need(entry: &Entry, ledger: &Ledger) -> Need {
    let Entry::Report(report) = entry else { return Need::Routine };
    let open = ledger.open_block(report.message.block.shard, report.message.block.slot);
    match open.and_then(|open| open.dispute()) {
        _ if ledger.standing(entry) != Standing::Admissible => Need::Optional,
        None => Need::Routine,
        Some(dispute) if dispute.decided_us.is_some() => Need::Optional,
        Some(dispute) => Need::Dispute(dispute.number),
    }
}

/// A batch takes one entry for each: so copies and versions of one report cannot fill it.
fn subject(entry: &Entry) -> (u8, ValidatorId, u16, u32) {
    match entry {
        Entry::Block(block) => (0, 0, block.message.shard, block.message.slot),
        Entry::Hello(hello) => (1, hello.message.validator, 0, 0),
        Entry::Lanes(lanes) => (4, lanes.message.validator, 0, 0),
        Entry::Outage(outage) => (5, outage.message.validator, 0, 0),
        Entry::Pass(pass) => {
            (2, pass.message.validator, pass.message.block.shard, pass.message.block.slot)
        }
        Entry::Report(report) => {
            (3, report.message.validator, report.message.block.shard, report.message.block.slot)
        }
    }
}

/// While a shard has room for one block, the ledger wants each of any number. A batch takes only a
/// few, or one producer's flood would go ahead of every dispute's reports. They are the lowest
/// slots and the very highest, so that new blocks do not wait for an outage's backlog to be logged.
fn drop_surplus_blocks(candidates: &mut Vec<Candidate>) {
    let place = |candidate: &Candidate| match candidate.entry {
        Entry::Block(block) => Some((block.message.shard, block.message.slot)),
        _ => None,
    };
    let mut places: Vec<_> = candidates.iter().filter_map(place).collect();
    places.sort_unstable();
    let crowded = places.chunk_by(|a, b| a.0 == b.0).filter(|all| all.len() > ROUTINE_BLOCKS_MAX);
    let surplus: BTreeSet<_> = crowded
        .flat_map(|all| &all[ROUTINE_BLOCKS_MAX - NEWEST_SLOTS..all.len() - NEWEST_SLOTS])
        .collect();
    candidates.retain(|candidate| place(candidate).is_none_or(|place| !surplus.contains(&place)));
}

/// How many more reports each dispute needs, by its number, if it needs any.
fn lacking_by_dispute(ledger: &Ledger, settings: &Settings) -> BTreeMap<u64, usize> {
    let lacking = |open| Some(reports_lacking(settings, ledger, open)).filter(|&n| n > 0);
    ledger.disputes().filter_map(|(open, dispute)| Some((dispute.number, lacking(open)?))).collect()
}

struct Candidate<'a> {
    need: Need,
    peer: ValidatorId,
    entry: &'a Entry,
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

    /// Whether the next batch would open a dispute, or bring one a quorum of like reports.
    pub(crate) fn moves_a_dispute(&self, ledger: &Ledger, settings: &Settings) -> bool {
        let mut lacking = lacking_by_dispute(ledger, settings);
        let spares = settings.spare_reports(ledger);
        self.queues.values().flatten().any(|entry| match (entry, need(entry, ledger)) {
            // Outside a dispute, only an objection is admissible without being `valid`.
            (Entry::Report(report), Need::Routine) => {
                report.message.reading.finding != Finding::Valid
            }
            (_, Need::Dispute(number)) => lacking.get_mut(&number).is_some_and(|lacking| {
                *lacking = lacking.saturating_sub(1);
                *lacking == spares
            }),
            _ => false,
        })
    }

    /// Takes up to `limit` entries that `ledger` wants and that `are_signed`. It drops the unwanted:
    /// senders repeat an entry until they see it in the log.
    pub fn select(
        &mut self,
        ledger: &Ledger,
        settings: &Settings,
        limit: usize,
        are_signed: impl Fn(&[Entry]) -> bool,
    ) -> Selection {
        self.queues.values_mut().for_each(|queue| queue.retain(|entry| ledger.wants(entry)));
        let mut forgers = Vec::new();
        let mut chosen = self.choose(ledger, settings, limit);
        for retries_left in (0..=MAX_RETRIES).rev() {
            if are_signed(&chosen.values().flatten().copied().collect::<Vec<_>>()) {
                break;
            }
            let forged = chosen.extract_if(.., |_, entries| !are_signed(entries));
            forgers.extend(forged.map(|(peer, _)| peer));
            self.queues.retain(|peer, _| !forgers.contains(peer));
            // A forgery may have taken the place of the true entry.
            if retries_left > 0 {
                chosen = self.choose(ledger, settings, limit);
            }
        }
        for (peer, queue) in &mut self.queues {
            queue.retain(|entry| chosen.get(peer).is_none_or(|taken| !taken.contains(entry)));
        }
        self.size = self.queues.values().map(Vec::len).sum();
        Selection { entries: chosen.into_values().flatten().collect(), forgers }
    }

    /// The entries that are most needed, by sender.
    fn choose(
        &self,
        ledger: &Ledger,
        settings: &Settings,
        limit: usize,
    ) -> BTreeMap<ValidatorId, Vec<Entry>> {
        let mut candidates = self.candidates(ledger);
        // Enough reports decide a dispute, unless some lie. Then the next batch takes all the rest.
        let mut lacking = lacking_by_dispute(ledger, settings);
        for Candidate { need, .. } in &mut candidates {
            let Need::Dispute(number) = need else { continue };
            match lacking.get_mut(number) {
                Some(0) => *need = Need::Optional,
                Some(lacking) => *lacking -= 1,
                None => {}
            }
        }
        candidates.sort_by_key(|candidate| candidate.need);
        let mut chosen = BTreeMap::<_, Vec<_>>::new();
        for (taken, Candidate { need, peer, entry }) in candidates.iter().take(limit).enumerate() {
            if *need < Need::Optional || taken < settings.calm_batch_entries {
                chosen.entry(*peer).or_default().push(**entry);
            }
        }
        chosen
    }

    /// One entry for each subject, the most needed first. Among equals, a validator's own come
    /// before those that are passed on, and each peer's first before anyone's second.
    fn candidates(&self, ledger: &Ledger) -> Vec<Candidate<'_>> {
        let mut ranked = Vec::new();
        for (&peer, queue) in &self.queues {
            let mut turns: BTreeMap<Need, usize> = BTreeMap::new();
            for entry in queue {
                let need = need(entry, ledger);
                let turn = turns.entry(need).and_modify(|turn| *turn += 1).or_default();
                let is_passed_on = entry.validator().is_some_and(|signer| signer != peer);
                ranked.push(((need, is_passed_on, *turn), Candidate { need, peer, entry }));
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        let mut subjects = BTreeSet::new();
        let mut candidates: Vec<_> = ranked.into_iter().map(|(_, candidate)| candidate).collect();
        candidates.retain(|candidate| subjects.insert(subject(candidate.entry)));
        drop_surplus_blocks(&mut candidates);
        candidates
    }
}
