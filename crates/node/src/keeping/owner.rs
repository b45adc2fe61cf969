//! The one task that answers for the bytes that a node keeps. In each round it compares the log with the
//! folder, checks a few files, and sets the fetching to what is lacking.

use super::{
    Keeping,
    comeback::Comeback,
    debts::{Debts, Promises},
    restock::Restock,
    share::{Gap, Lookout, Sight},
};
use crate::{Handle, Settled};
use lattice_ledger::Ledger;
use lattice_protocol::era_of;
use lattice_store::{BlockFolder, Part, Scrub};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

/// Each round looks at every file's entry.
const ROUNDS_APART: Duration = Duration::from_secs(2);
/// A mark that is behind costs only some more fetching after a start.
const MARKS_APART: Duration = Duration::from_secs(10);

/// What a node owes of blocks' bytes, as of its last round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Arrears {
    /// At least 1 until they are counted.
    pub files: u64,
    /// Those of them that its peers say they lack too.
    pub lost_files: u64,
    /// Its folder was wiped or may have been restored, and still lacks a file that may yet be had.
    pub is_refilling: bool,
    /// What is wrong with the files that it has.
    pub fault: Option<String>,
    /// In this era, nothing was owed for any block that was logged before this log time.
    paid: (u64, u64),
}

impl Arrears {
    /// Before the first round.
    pub(crate) fn uncounted(node: &Handle) -> Self {
        let may_owe = node.is_ready() && node.settled().ledger.may_keep_bytes();
        Self { files: may_owe.into(), is_refilling: may_owe, ..Self::default() }
    }

    /// Whether the node needs nothing more of a leaver that knows this era, and has seen the log up to this time.
    pub(crate) fn spare(&self, era: u64, time_us: u64) -> bool {
        self.paid.0 >= era && self.paid.1 > time_us
    }
}

/// The owner's end in the node's loop. The task ends with it.
#[derive(Default)]
pub(crate) struct Owner {
    lookout: Option<Lookout>,
    /// Those that are found before the node is ready wait here.
    gaps: Vec<Gap>,
    task: Option<(mpsc::UnboundedSender<Gap>, JoinSet<()>)>,
}

impl Owner {
    /// Call it on every tick.
    pub fn tend(&mut self, node: &Handle, now: Instant) {
        let ledger = node.settled().ledger.clone();
        let sight = Sight::of(&ledger);
        let lookout = self.lookout.get_or_insert_with(|| Lookout::new(sight, now));
        self.gaps.extend(lookout.look(sight, now));
        if self.task.is_none() && node.is_ready() {
            let (sender, gaps) = mpsc::unbounded_channel();
            let mut task = JoinSet::new();
            task.spawn(own(node.clone(), ledger, gaps));
            self.task = Some((sender, task));
        }
        if let Some((sender, _)) = &self.task {
            self.gaps.drain(..).for_each(|gap| _ = sender.send(gap));
        }
    }
}

/// `first` is the state at which the node has caught up.
async fn own(node: Handle, first: Arc<Ledger>, mut gaps: mpsc::UnboundedReceiver<Gap>) {
    let (keeping, folder) = (Keeping::of(node.archive()), node.archive().blocks());
    let mut books = Books::open(&node, first);
    let mut restock = Restock::new(node.clone());
    loop {
        while let Ok(gap) = gaps.try_recv() {
            books.debts.note(gap);
        }
        let (settled, now) = (node.settled(), Instant::now());
        let is_idle = !settled.ledger.may_keep_bytes() && folder.bytes().files == 0;
        if is_idle && !books.is_refilling() {
            books.debts.skip(&settled.ledger);
            node.show_arrears(books.arrears(folder, &settled, &BTreeSet::new()));
        } else {
            let (node, lost) = (node.clone(), restock.lost(now));
            let round = keeping.tend(move |folder| {
                match is_idle {
                    true => books.debts.skip(&settled.ledger),
                    false => books.review(folder, &node, &settled.ledger),
                }
                books.comeback.take_if(|it| it.is_over(&books.debts, folder, &lost));
                books.mark(folder, &settled.ledger, &lost, now);
                node.show_arrears(books.arrears(folder, &settled, &lost));
                books
            });
            let Some(reviewed) = restock.run_beside(round).await else { return };
            books = reviewed;
        }
        for (part, is_owed) in std::mem::take(&mut books.debts.changes) {
            restock.set_owed(part, is_owed, now);
        }
        restock.run_beside(sleep(ROUNDS_APART)).await;
        // A node that is catching up does not know which blocks are open, and frees nothing.
        while !node.is_ready() {
            restock.run_beside(sleep(ROUNDS_APART)).await;
        }
    }
}

/// A round takes these to the disk's thread, since a wiped node may owe a million files.
struct Books {
    debts: Debts,
    scrub: Scrub,
    mark_due: Instant,
    /// While the node refills a folder that has no mark, the log time at which that began.
    refill_us: Option<u64>,
    comeback: Option<Comeback>,
}

impl Books {
    fn open(node: &Handle, ledger: Arc<Ledger>) -> Self {
        let folder = node.archive().blocks();
        // One that is ahead is another history's.
        let mark = folder.mark().filter(|&it| it <= ledger.verdict_count());
        let mut debts = Debts::new(node.validator());
        debts.note(Gap::absence(mark.unwrap_or(0), &ledger));
        let refill_us = mark.is_none().then(|| ledger.now_us());
        let comeback = mark.map(|mark| Comeback::new(mark, ledger.now_us()));
        Self { debts, scrub: Scrub::default(), mark_due: Instant::now(), refill_us, comeback }
    }

    fn is_refilling(&self) -> bool {
        self.refill_us.is_some() || self.comeback.is_some()
    }

    fn review(&mut self, folder: &BlockFolder, node: &Handle, ledger: &Ledger) {
        self.scrub.go_on(folder, ledger.now_us());
        let verdict = &|sequence| node.archive().get(sequence).ok().flatten();
        self.debts.review(folder, &Promises { ledger, retention: &node.retention(), verdict });
    }

    /// There is no mark until a wiped folder is refilled, so that a restart goes on with that.
    fn mark(&mut self, folder: &BlockFolder, ledger: &Ledger, lost: &BTreeSet<Part>, now: Instant) {
        if !self.debts.are_counted() {
            return;
        }
        let mut sought = self.debts.owed.iter().filter(|(part, _)| !lost.contains(part));
        self.refill_us.take_if(|back_us| sought.all(|(_, debt)| debt.place.logged_us > *back_us));
        if self.refill_us.is_none() && now >= self.mark_due {
            let is_erased = folder.set_mark(Some(self.debts.first_unpaid()));
            if is_erased {
                self.debts.note(Gap::absence(0, ledger));
                // A new scrub begins with a listing, before the verdicts are read again.
                (self.scrub, self.refill_us) = (Scrub::default(), Some(ledger.now_us()));
            } else {
                self.mark_due = now + MARKS_APART;
            }
        }
    }

    fn arrears(&self, folder: &BlockFolder, settled: &Settled, lost: &BTreeSet<Part>) -> Arrears {
        let (owed, now_us) = (&self.debts.owed, settled.ledger.now_us());
        let overdue = owed.iter().filter(|(_, debt)| debt.overdue_us <= now_us);
        let known_us = if self.debts.are_counted() { now_us } else { 0 };
        let paid_us = owed.values().map(|debt| debt.place.logged_us).fold(known_us, u64::min);
        let era = settled.finality.as_ref().map_or(0, |it| era_of(it.header.view));
        Arrears {
            files: overdue.clone().count().max((!self.debts.are_counted()).into()) as u64,
            lost_files: overdue.filter(|(part, _)| lost.contains(part)).count() as u64,
            is_refilling: self.is_refilling(),
            fault: folder.fault(),
            paid: (era, paid_us),
        }
    }
}
