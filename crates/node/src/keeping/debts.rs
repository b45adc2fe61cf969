//! Compares what the log promises with what the folder holds.
//!
//! Nothing of this is stored. Each start reads the verdicts whose time is not over, from the latest back.

use super::{
    Retention,
    share::{Gap, Place, Share},
};
use lattice_ledger::Ledger;
use lattice_protocol::{Decision, Manifest, ValidatorId, Verdict};
use lattice_store::{BlockFolder, Outlook, Part};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

const VERDICTS_A_ROUND: usize = 20_000;
/// A gap's blocks may have been open for so long after it.
const GAPS_OUTLIVED_US: u64 = 3_600_000_000;
/// In log time, for the ordinary fetch of a block that others have just run.
const GRACE_US: u64 = 20_000_000;

/// A file that the folder should have, and lacks.
#[derive(Clone, Copy)]
pub struct Debt {
    /// Of the first block that names it.
    pub place: Place,
    /// What verdicts have promised. 0 if only blocks without one name it.
    until_us: u64,
    /// From then on the status shows it.
    pub overdue_us: u64,
}

/// Verdicts that have yet to be read.
struct Unread {
    sequences: Range<u64>,
    /// None of them is later.
    closed_us: u64,
}

/// The final state, as far as it decides what is kept.
pub struct Promises<'a> {
    pub ledger: &'a Ledger,
    pub retention: &'a Retention,
    /// `None` if it cannot be read now.
    pub verdict: &'a dyn Fn(u64) -> Option<Verdict>,
}

pub struct Debts {
    pub owed: BTreeMap<Part, Debt>,
    /// In order, each part that has entered `owed` or left it, with whether it has entered.
    pub changes: Vec<(Part, bool)>,
    share: Share,
    /// The latest is last.
    unread: Vec<Unread>,
    /// The first verdict that is neither read nor among those.
    next: u64,
}

fn parts_of(block: &Manifest) -> impl Iterator<Item = Part> {
    block.contents().map(|content| (block.shard, content))
}

impl Debts {
    pub fn new(me: ValidatorId) -> Self {
        let (owed, changes, gaps, unread, next) = <_>::default();
        Self { owed, changes, share: Share { me, gaps }, unread, next }
    }

    /// Its verdicts are read again.
    pub fn note(&mut self, gap: Gap) {
        self.share.gaps.push(gap);
        self.next = self.next.min(gap.first_verdict);
        self.unread.retain(|it| it.sequences.start < self.next);
        self.unread.iter_mut().for_each(|it| it.sequences.end = it.sequences.end.min(self.next));
    }

    /// Whether it has read every verdict that keeps anything.
    pub fn are_counted(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn are_counted_from(&self, first_verdict: u64) -> bool {
        self.unread.iter().all(|it| it.sequences.end <= first_verdict)
    }

    /// In place of [`Self::review`], while no verdict keeps anything and the folder is empty.
    pub fn skip(&mut self, ledger: &Ledger) {
        let changes = self.owed.keys().map(|&part| (part, false)).collect();
        *self = Self { changes, next: ledger.verdict_count(), ..Self::new(self.share.me) };
    }

    /// Tells the folder what is kept, lets it free the rest, and notes what it lacks.
    pub fn review(&mut self, folder: &BlockFolder, promises: &Promises) {
        let (ledger, now_us) = (promises.ledger, promises.ledger.now_us());
        let sequences = std::mem::replace(&mut self.next, ledger.verdict_count())..self.next;
        self.unread.push(Unread { sequences, closed_us: now_us });
        self.read_verdicts(folder, promises);
        self.read_undecided(folder, ledger);
        let undecided = BTreeSet::from_iter(ledger.undecided_blocks().flat_map(parts_of));
        let unread_us = self.unread.iter().map(|it| it.closed_us).max();
        folder.tend(&Outlook { now_us, undecided: &undecided, unread_us });

        let place = Place { sequence: self.next, logged_us: now_us };
        for (part, until_us) in folder.unsound() {
            self.owe(part, Debt { place, until_us, overdue_us: 0 });
        }
        let ended = self.owed.extract_if(.., |part, debt| {
            folder.keep(part, debt.until_us);
            folder.is_sound(part) || (now_us >= debt.until_us && !undecided.contains(part))
        });
        self.changes.extend(ended.map(|(part, _)| (part, false)));
        let is_over = |us: u64| promises.retention.is_all_over(ledger, us + GAPS_OUTLIVED_US);
        self.share.gaps.retain(|gap| !is_over(gap.until_us));
    }

    fn read_verdicts(&mut self, folder: &BlockFolder, promises: &Promises) {
        let (mut unread, mut left) = (std::mem::take(&mut self.unread), VERDICTS_A_ROUND);
        let is_over = |it: &Unread| {
            it.sequences.is_empty() || promises.retention.is_all_over(promises.ledger, it.closed_us)
        };
        for stretch in unread.iter_mut().rev() {
            while left > 0
                && !is_over(stretch)
                && let Some(verdict) = (promises.verdict)(stretch.sequences.end - 1)
            {
                (stretch.sequences.end, stretch.closed_us) = (verdict.sequence, verdict.closed_us);
                left -= 1;
                self.read(&verdict, folder, promises);
            }
        }
        unread.retain(|it| !is_over(it));
        self.unread = unread;
    }

    fn read(&mut self, verdict: &Verdict, folder: &BlockFolder, promises: &Promises) {
        let Verdict { sequence, logged_us, closed_us, decision, .. } = *verdict;
        let (place, ledger) = (Place { sequence, logged_us }, promises.ledger);
        let until_us = promises.retention.until_us(ledger, closed_us);
        let overdue_us = if self.share.is_in_a_gap(place) { 0 } else { closed_us + GRACE_US };
        let block = verdict.statement().filter(|_| decision == Decision::Accept);
        for part in block.iter().flat_map(parts_of) {
            folder.keep(&part, until_us);
            let is_ours = || self.share.has(&part, place, ledger.rules().validators);
            if !folder.is_sound(&part) && (self.owed.contains_key(&part) || is_ours()) {
                self.owe(part, Debt { place, until_us, overdue_us });
            }
        }
    }

    /// No lane will fetch these again. An open block shows who has run it, and one that waits for its
    /// parent does not.
    fn read_undecided(&mut self, folder: &BlockFolder, ledger: &Ledger) {
        let (me, validators, sequence) = (self.share.me, ledger.rules().validators, self.next);
        let open = ledger.open_blocks().chain(ledger.waiting_disputes());
        let run = open.filter(|it| it.was_run_by(me)).map(|it| (&it.block, it.logged_us, true));
        let waiting = ledger.waiting_blocks().map(|it| (&it.block, it.logged_us, false));
        for (block, logged_us, has_run_it) in run.chain(waiting) {
            let place = Place { sequence, logged_us };
            let overdue_us = if self.share.is_in_a_gap(place) { 0 } else { logged_us + GRACE_US };
            for part in parts_of(block).filter(|part| !folder.is_sound(part)) {
                if has_run_it || self.share.has(&part, place, validators) {
                    self.owe(part, Debt { place, until_us: 0, overdue_us });
                }
            }
        }
    }

    fn owe(&mut self, part: Part, new: Debt) {
        self.changes.extend((!self.owed.contains_key(&part)).then_some((part, true)));
        let Debt { place, until_us, overdue_us } = self.owed.entry(part).or_insert(new);
        place.sequence = new.place.sequence.min(place.sequence);
        place.logged_us = new.place.logged_us.min(place.logged_us);
        (*until_us, *overdue_us) = (new.until_us.max(*until_us), new.overdue_us.min(*overdue_us));
    }

    /// Nothing is owed for any verdict before it, if they [`Self::are_counted`].
    pub fn first_unpaid(&self) -> u64 {
        self.owed.values().map(|debt| debt.place.sequence).fold(self.next, u64::min)
    }
}
