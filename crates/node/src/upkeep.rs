//! Work on the data folder that can wait, done so that votes do not.
//!
//! A write to the archive is about five syncs in a row. On the node's loop they would outlast a
//! term wherever syncs are slow, and every node writes after the same snapshot.

use crate::{
    NodeError,
    catch_up::{History, Salvage},
    timers::{LONGEST_REST, SCRUBS_APART},
};
use lattice_protocol::Finality;
use lattice_store::{Archive, Lack, Page, StoreError, StoredSuccession};
use std::time::Duration;
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::Instant,
};

/// After writing skipped verdicts, the disk is left to votes for this many times as long. After
/// putting damaged ones back it is left only as long, since clients have been served those.
const REST_AFTER_FILL: u32 = 4;

enum Job {
    Flush,
    /// With what it will leave of the hole that it fills.
    Fill(Lack),
    Repair {
        restores: bool,
    },
    Salvage,
}

/// A write that is under way in the background.
struct Write {
    job: Job,
    began: Instant,
    /// With the verdicts that a repair needs from peers.
    ended: oneshot::Receiver<Result<(Option<Lack>, Instant), StoreError>>,
}

pub struct Upkeep {
    next_verdict: u64,
    next_handover: u64,
    scrub_due: Instant,
    fill_due: Instant,
    repair_due: Instant,
    /// What the last repair needs from peers, until they have sent it.
    lack: Option<Lack>,
    supplied: Option<Page>,
    /// The outcome of the last step of salvage, until that is told.
    salvaged: Option<Option<Lack>>,
    salvage_due: Instant,
    write: Option<Write>,
}

impl Upkeep {
    /// `first` should be random, or a node that restarts often would never scrub to the end.
    pub fn new(first: u64, now: Instant) -> Self {
        Self {
            next_verdict: first,
            next_handover: first,
            scrub_due: now,
            fill_due: now,
            repair_due: now,
            lack: None,
            supplied: None,
            salvaged: None,
            salvage_due: now,
            write: None,
        }
    }

    /// Reads a little of both, to find damage while peers still have sound copies.
    pub fn scrub(&mut self, archive: &Archive, succession: &StoredSuccession, now: Instant) {
        if now >= self.scrub_due && !self.is_writing() {
            self.next_verdict = archive.scrub(self.next_verdict);
            self.next_handover = succession.scrub(self.next_handover);
            self.scrub_due = now + SCRUBS_APART;
        }
    }

    /// While it is, any other write to the archive would wait for it.
    pub fn is_writing(&self) -> bool {
        self.write.is_some()
    }

    /// Takes the outcome of the write, if that has ended.
    pub fn collect(&mut self, archive: &Archive) -> Result<(), NodeError> {
        let Some(write) = &mut self.write else { return Ok(()) };
        let (lack, ended) = match write.ended.try_recv() {
            Ok(outcome) => outcome?,
            Err(TryRecvError::Empty) => return Ok(()),
            Err(TryRecvError::Closed) => return Err(NodeError::TaskDied("archive's writer")),
        };
        let rest = |times: u32| LONGEST_REST.min(times * (ended - write.began));
        match write.job {
            Job::Flush => {}
            // A later hole owes nothing for a job that is done.
            Job::Fill(_) if archive.missing() == 0 => {}
            Job::Fill(_) => self.fill_due = ended + rest(REST_AFTER_FILL),
            Job::Repair { restores } => {
                self.repair_due = ended + rest(restores.into());
                self.lack = lack.filter(|_| self.supplied.is_none());
            }
            Job::Salvage => (self.salvaged, self.salvage_due) = (Some(lack), ended + rest(1)),
        }
        self.write = None;
        Ok(())
    }

    /// The newest, less the pages that are being written.
    pub fn hole(&self, archive: &Archive) -> Option<Lack> {
        match &self.write {
            Some(Write { job: Job::Fill(left), .. }) => Some(left.clone()),
            _ => archive.newest_hole(),
        }
    }

    pub fn lack(&self) -> Option<Lack> {
        self.lack.clone()
    }

    /// `page` is proved to be a start of [`Self::lack`].
    pub fn supply(&mut self, page: Page) {
        (self.lack, self.supplied) = (None, Some(page));
    }

    pub fn flush(&mut self, archive: &Archive, now: Instant) {
        if !self.is_writing() {
            self.begin(archive, Job::Flush, now, |archive| archive.flush().map(|()| None));
        }
    }

    /// Begins a repair or the filling of a hole. They take turns, since either may need the other.
    pub fn mend(&mut self, archive: &Archive, history: &mut History, now: Instant) {
        if self.repair_due <= self.fill_due {
            self.repair(archive, now);
        }
        self.fill(archive, history, now);
        self.repair(archive, now);
    }

    /// Begins its next step. `judge` makes the test of an old certificate.
    pub fn salvage<F: Fn(&Finality) -> bool + Send + 'static>(
        &mut self,
        archive: &Archive,
        salvage: &mut Salvage,
        judge: impl FnOnce() -> F,
        now: Instant,
    ) {
        self.salvaged.take().into_iter().for_each(|lack| salvage.note(lack));
        if now >= self.salvage_due
            && !self.is_writing()
            && let Some(step) = salvage.take_step(now)
        {
            let is_final = judge();
            self.begin(archive, Job::Salvage, now, |archive| step.run(archive, is_final));
        }
    }

    fn repair(&mut self, archive: &Archive, now: Instant) {
        // While peers are silent, other damage may have shown that needs none of them.
        let pause = if self.lack.is_some() { SCRUBS_APART } else { Duration::ZERO };
        let has_work = self.lack.is_some() || self.supplied.is_some() || archive.needs_repair();
        if has_work && now >= self.repair_due + pause && !self.is_writing() {
            let supplied = self.supplied.take();
            self.begin(archive, Job::Repair { restores: supplied.is_some() }, now, |archive| {
                supplied.map_or(Ok(()), |page| archive.restore(page))?;
                archive.repair()
            });
        }
    }

    fn fill(&mut self, archive: &Archive, history: &mut History, now: Instant) {
        // Rests are for a long job. On a slow disk each would hold up a few verdicts for most of a minute.
        let is_due = (now >= self.fill_due || history.has_all_arrived()) && !self.is_writing();
        if let Some(pages) = is_due.then(|| history.take_pages()).filter(|all| !all.is_empty())
            && let Some(mut hole) = archive.newest_hole()
        {
            hole.sequences.start += pages.iter().map(|it| it.verdicts.len() as u64).sum::<u64>();
            self.begin(archive, Job::Fill(hole), now, |archive| archive.fill(pages).map(|()| None));
        }
    }

    fn begin(
        &mut self,
        archive: &Archive,
        job: Job,
        began: Instant,
        write: impl FnOnce(&Archive) -> Result<Option<Lack>, StoreError> + Send + 'static,
    ) {
        let (outcome, ended) = oneshot::channel();
        archive.in_background(|archive| {
            _ = outcome.send(write(archive).map(|lack| (lack, Instant::now())));
        });
        self.write = Some(Write { job, began, ended });
    }
}
