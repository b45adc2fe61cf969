//! Entries, our own and our clients', that are offered to leader after leader until they are final.
//! Blocks go by [`WaitingBlocks`], and are here only while a client waits for its answer.

use crate::{
    author::Ledgers,
    timers::{ENTRY_KEPT_US, LEAST_SHEET_PAUSE, RESEND_RETRY, SHEET_PAUSE_PER_VALIDATOR},
    waiting_blocks::WaitingBlocks,
};
use lattice_ledger::{Admissibility, Effects, Ledger, Refusal};
use lattice_protocol::{
    BlockReading, BlockRef, Entry, MAX_SHEET_LINES, Manifest, Reading, Signed, ValidatorId,
};
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::oneshot, time::Instant};

const MAX_FROM_CLIENTS: usize = 1024;
/// A block of an abandoned branch may be logged again at any time, and the lane that has answered it
/// may not do so again. Only a producer that gives up leaves any behind.
const MAX_KEPT_FOR_LOST_BLOCKS: usize = 256;
/// Of one shard's blocks whose parents are not in the log. Further ones only keep their places in line, so
/// that a producer whose parents never come leaves room for the others.
const MAX_AHEAD_OF_PARENTS: usize = 32;
/// A leader keeps no more from one peer, and four times as many would not fit a message. The rest stay due.
const MAX_PER_MESSAGE: usize = 1024;
/// So many lines of a sheet fit a datagram.
const LINES_A_DATAGRAM: usize = 64;

/// From a sheet of so many lines to the next for the same leader.
pub fn sheet_pause(validators: usize, lines: usize) -> Duration {
    let pause = (SHEET_PAUSE_PER_VALIDATOR * validators as u32).max(LEAST_SHEET_PAUSE);
    pause * lines.div_ceil(LINES_A_DATAGRAM) as u32
}

struct Pending {
    entry: Entry,
    is_own: bool,
    /// A client that waits for the entry's final standing.
    reply: Option<oneshot::Sender<Admissibility>>,
    added_us: u64,
    /// To whom it last went, when, and how many times in a row.
    sent: Option<(ValidatorId, Instant, u32)>,
    is_reviewed: bool,
    /// For a block: the log lacked it when it came.
    was_new: bool,
}

impl Pending {
    fn new(entry: Entry, added_us: u64) -> Self {
        let (is_own, reply, sent, is_reviewed, was_new) = <_>::default();
        Self { entry, is_own, reply, added_us, sent, is_reviewed, was_new }
    }

    fn is_due(&self, leader: ValidatorId, now: Instant) -> bool {
        let earlier = self.sent.filter(|&(to, ..)| to == leader);
        earlier
            .is_none_or(|(_, at, times)| now - at >= RESEND_RETRY.bound(RESEND_RETRY.first * times))
    }

    fn note_sent(&mut self, leader: ValidatorId, now: Instant) {
        let earlier = self.sent.filter(|&(to, ..)| to == leader);
        self.sent = Some((leader, now, earlier.map_or(1, |(.., times)| times + 1)));
    }

    fn is_own_reading_of(&self, block: BlockRef) -> bool {
        self.is_own && self.entry.as_reading().is_some_and(|read| read.block == block)
    }

    fn is_vouch_for(&self, ledger: &Ledger) -> bool {
        self.entry.is_in_a_sheet() && ledger.wants(&self.entry)
    }
}

#[derive(Default)]
pub struct Outbox {
    pending: Vec<Pending>,
    pub line: WaitingBlocks,
    /// See [`Self::answer_clients`].
    answers: Vec<(oneshot::Sender<Admissibility>, Admissibility)>,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn has_new(&self) -> bool {
        self.pending.last().is_some_and(|pending| !pending.is_reviewed)
    }

    /// Those with signatures of their own.
    pub fn own(&self) -> impl Iterator<Item = &Entry> {
        let own = self.pending.iter().filter(|pending| pending.is_own);
        own.map(|pending| &pending.entry).filter(|entry| !entry.is_in_a_sheet())
    }

    pub fn has_own_reading_of(&self, block: BlockRef) -> bool {
        self.pending.iter().any(|pending| pending.is_own_reading_of(block))
    }

    /// Each vouch that `sign` signs goes on as an entry by itself. Returns those.
    pub fn sign_vouches(
        &mut self,
        sign: impl Fn(&BlockReading) -> Option<Signed<BlockReading>>,
    ) -> Vec<Entry> {
        let signed = self.pending.iter_mut().filter_map(|pending| {
            let Entry::Vouch(read) = &pending.entry else { return None };
            (pending.entry, pending.sent) = (Entry::Reading(sign(read)?), None);
            Some(pending.entry)
        });
        signed.collect()
    }

    /// The journal can hold a reading under each of two keys, and the new key must not sign both.
    pub fn add_own(&mut self, entry: Entry, now_us: u64) {
        if let Some(read) = entry.as_reading() {
            self.pending.retain(|it| !it.is_own_reading_of(read.block));
        }
        self.pending.push(Pending { is_own: true, ..Pending::new(entry, now_us) });
    }

    pub fn add_from_peer(&mut self, entry: Entry, now_us: u64) {
        if self.pending.iter().all(|pending| pending.entry != entry) {
            self.pending.push(Pending::new(entry, now_us));
        }
    }

    /// When full, it drops `reply`, which tells the client that the node is busy.
    pub fn add_from_client(
        &mut self,
        entry: Entry,
        reply: oneshot::Sender<Admissibility>,
        now_us: u64,
    ) {
        if self.pending.len() < MAX_FROM_CLIENTS {
            self.pending.push(Pending { reply: Some(reply), ..Pending::new(entry, now_us) });
        }
    }

    /// Signs our own anew, and drops those of clients that are no longer rightly signed. Such a
    /// client hears that the node is busy, and is told why when it tries again.
    pub fn renew(
        &mut self,
        sign_again: impl Fn(Entry) -> Entry,
        is_signed: impl Fn(&Entry) -> bool,
    ) {
        self.pending.retain(|pending| pending.is_own || is_signed(&pending.entry));
        self.line.retain(&is_signed);
        for pending in self.pending.iter_mut().filter(|pending| pending.is_own) {
            pending.entry = sign_again(pending.entry);
        }
    }

    /// Tells a client whose entry this final height counted. Others with a copy hear "repeat", as
    /// does one whose copy never left here: the log had it from elsewhere.
    pub fn note_final(&mut self, entries: &[Entry], effects: &Effects) {
        self.line.note_logged(&effects.logged);
        let mut awaited = Vec::from_iter(self.pending.iter_mut().filter(|it| it.reply.is_some()));
        if awaited.is_empty() {
            return;
        }
        let taken = entries.iter().zip(&effects.admissions);
        let taken =
            taken.filter(|(_, it)| **it == Admissibility::Admissible).map(|(entry, _)| *entry);
        // A held objection counts at the class, in a height that need not hold it.
        let reports = effects.counted.iter().map(|(block, it)| Entry::Report(it.report(*block)));
        for entry in
            taken.filter(|it| !matches!(it, Entry::Report(_) | Entry::Vouch(_))).chain(reports)
        {
            let mut is_told = false;
            for pending in awaited.iter_mut().filter(|pending| pending.entry == entry) {
                let Some(reply) = pending.reply.take() else { continue };
                // A request that has timed out leaves the word to its client's next.
                let has_left = pending.sent.is_some() || pending.was_new;
                let is_first = !is_told && has_left && !reply.is_closed();
                is_told |= is_first;
                let answer =
                    if is_first { Admissibility::Admissible } else { Admissibility::Repeat };
                self.answers.push((reply, answer));
            }
        }
    }

    /// A client looks for whatever it is told is in the log. So answers wait until the settled state
    /// `is_shown`, which at an era's end takes a further height.
    pub fn answer_clients(&mut self, is_shown: bool) {
        match is_shown {
            true => self.answers.drain(..).for_each(|(reply, answer)| _ = reply.send(answer)),
            false => self.answers.retain(|(reply, _)| !reply.is_closed()),
        }
    }

    /// Answers and drops what the log will not take. `tip` is ahead of `settled` but not final.
    pub fn review(&mut self, ledgers: Ledgers) {
        self.pending.iter_mut().for_each(|pending| pending.is_reviewed = false);
        self.review_new(ledgers);
    }

    /// The same for what has come since the last review, which is enough while the ledgers stay.
    pub fn review_new(&mut self, ledgers @ Ledgers { settled, tip, .. }: Ledgers) {
        let has_room =
            self.pending.iter().filter(|it| it.is_own).count() <= MAX_KEPT_FOR_LOST_BLOCKS;
        let mut ahead = BTreeMap::<u16, usize>::new();
        self.pending.retain_mut(|pending| {
            let early = pending.entry.block().filter(|block| tip.lacks_parent(block));
            let ahead = early.map(|it| *ahead.entry(it.shard).and_modify(|n| *n += 1).or_default());
            if std::mem::replace(&mut pending.is_reviewed, true) {
                return true;
            }
            if let Entry::Block(block) = pending.entry {
                pending.was_new = pending.was_new || tip.admissibility(&pending.entry).may_count();
                let answer = standing_of(&block, pending.added_us, ahead, ledgers);
                self.answers.extend(pending.reply.take_if(|_| answer.is_some()).zip(answer));
                return pending.reply.as_ref().is_some_and(|reply| !reply.is_closed())
                    && settled.now_us() < pending.added_us + ENTRY_KEPT_US;
            }
            let admissibility = settled.admissibility(&pending.entry);
            let is_over = admissibility.is_over();
            let is_refused = admissibility != Admissibility::Admissible
                && admissibility == tip.admissibility(&pending.entry);
            // A client that is told of a refusal may rely on its report never counting, and any
            // node may hold an earlier copy.
            let is_under_way =
                matches!(pending.entry, Entry::Report(_)) && admissibility.may_count();
            if let Some(reply) = pending.reply.take_if(|_| is_over || (is_refused && !is_under_way))
            {
                self.answers.push((reply, admissibility));
            }
            // Our own report may be refused now, and wanted once its block has a band or a dispute.
            let may_count = pending.reply.is_some() || (pending.is_own && !is_over);
            let is_young = settled.now_us() < pending.added_us + ENTRY_KEPT_US;
            // A reading promises the block's bytes, which stay for two minutes once it has left the log.
            let is_stale = !is_young
                && pending.entry.as_reading().is_some()
                && tip.admissibility(&pending.entry) == Admissibility::UnknownBlock;
            let may_return = has_room && admissibility == Admissibility::UnknownBlock && !is_stale;
            (pending.is_own && (admissibility.may_count() || may_return))
                || (is_young && (may_count || settled.wants(&pending.entry)))
        });
    }

    /// What to send `leader` now, given the ledger that it will build on.
    pub fn due(&mut self, leader: ValidatorId, ledger: &Ledger, now: Instant) -> Vec<Entry> {
        let due = self.pending.iter_mut().filter(|it| {
            let goes_alone = !it.entry.is_in_a_sheet() && it.entry.block().is_none();
            goes_alone && it.is_due(leader, now) && ledger.may_want(&it.entry)
        });
        let send = |pending: &mut Pending| {
            pending.note_sent(leader, now);
            pending.entry
        };
        due.take(MAX_PER_MESSAGE).map(send).collect()
    }

    pub fn has_vouch_due(&self, leader: ValidatorId, ledger: &Ledger, now: Instant) -> bool {
        if self.pending.len() <= MAX_SHEET_LINES {
            // Mostly it is the newest, and no other need be looked up.
            let mut newest_first = self.pending.iter().rev();
            return newest_first.any(|it| it.is_due(leader, now) && it.is_vouch_for(ledger));
        }
        let lines = self.pending.iter().filter(|it| it.is_vouch_for(ledger));
        lines.take(MAX_SHEET_LINES).any(|it| it.is_due(leader, now))
    }

    /// The lines of the next sheet for `leader`.
    pub fn send_vouches(
        &mut self,
        leader: ValidatorId,
        ledger: &Ledger,
        now: Instant,
    ) -> Vec<(BlockRef, Reading)> {
        let lines = self.pending.iter_mut().filter(|it| it.is_vouch_for(ledger));
        let send = |pending: &mut Pending| {
            if pending.is_due(leader, now) {
                pending.note_sent(leader, now);
            }
            pending.entry.as_reading().map(|read| (read.block, read.reading))
        };
        lines.take(MAX_SHEET_LINES).filter_map(send).collect()
    }
}

/// What to tell the client of a block that came at `added_us`, if it is not to wait. `ahead` counts
/// the earlier ones of its shard that lack their parents, if this one does.
fn standing_of(
    block: &Signed<Manifest>,
    added_us: u64,
    ahead: Option<usize>,
    Ledgers { settled, tip, planner, .. }: Ledgers,
) -> Option<Admissibility> {
    let (entry, turned_away_us) =
        (Entry::Block(*block), added_us + planner.settings.turned_away_after_us);
    // A client comes back soon after it is turned away, so holding it bounds what a backlog costs.
    let has_waited = tip.now_us() >= turned_away_us;
    match tip.admissibility(&entry) {
        // Its parent may be at the leader already.
        newest @ Admissibility::Refused(Refusal::ParentUnknown) => {
            (has_waited || ahead >= Some(MAX_AHEAD_OF_PARENTS)).then_some(newest)
        }
        newest if newest.may_count() && !has_waited => None,
        Admissibility::Admissible if !planner.has_room_for(tip, &block.message) => {
            Some(Refusal::ShardBusy.into())
        }
        newest => Some(settled.admissibility(&entry))
            .filter(|&it| it.is_over() || (it == newest && it != Admissibility::Admissible)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Finding;

    #[test]
    fn only_the_later_of_two_own_readings_of_a_block_is_kept() {
        let read = |slot, time_us| {
            let block = BlockRef { shard: 0, slot, digest: <_>::default() };
            let reading = Reading { finding: Finding::Valid, time_us, ratio_ppm: 1, probe_ns: 1 };
            let message = BlockReading { validator: 0, block, reading };
            Entry::Reading(Signed { message, signature: <_>::default() })
        };
        let (mut outbox, journal) = (Outbox::default(), [read(0, 5), read(1, 5), read(0, 6)]);
        journal.into_iter().for_each(|entry| outbox.add_own(entry, 0));
        assert!(outbox.own().eq(&journal[1..]));
    }
}
