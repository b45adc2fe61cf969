//! The three certificates that say where the log stands.

use crate::{Ballot, CertifiedBallot, Progress};
use lattice_protocol::VoteKind;
use std::collections::BTreeMap;

/// A rival history without a quorum has a notarization and a finalization to show.
const DISOWNED_BALLOTS: usize = 16;
/// As many as a stall can pile up. The oldest are the ones that matter.
const MOST_EVIDENCE: usize = 512;

#[derive(Default)]
pub struct Certificates {
    /// The view before the first of the era.
    floor: u64,
    /// The view in which the era opened. Any certificate below it is of a history that was given up.
    start: u64,
    /// Opens the current view.
    opening: Option<CertifiedBallot>,
    /// Of the highest view that has a notarization or a finalization.
    notarization: Option<CertifiedBallot>,
    finalization: Option<CertifiedBallot>,
    /// By view, those of batches since the finalization. One that was passed over may be all that is
    /// left of a final batch (`docs/recovery.md`, rule T2).
    evidence: BTreeMap<u64, CertifiedBallot>,
    disowned: Vec<Ballot>,
}

impl Certificates {
    pub fn before(first_view: u64) -> Self {
        Self { floor: first_view - 1, start: first_view, ..Self::default() }
    }

    pub fn start_at(&mut self, view: u64) {
        self.start = view;
        self.evidence = self.evidence.split_off(&view);
        for held in [&mut self.opening, &mut self.notarization, &mut self.finalization] {
            held.take_if(|certified| certified.ballot.view < view);
        }
    }

    pub fn progress(&self) -> Progress {
        let view_of =
            |held: &Option<CertifiedBallot>| held.as_ref().map_or(self.floor, |q| q.ballot.view);
        Progress {
            view: self.opening.as_ref().map_or(self.start, |certified| certified.ballot.opens()),
            notarized: view_of(&self.notarization),
            finalized: view_of(&self.finalization),
        }
    }

    pub fn opening(&self) -> Option<&CertifiedBallot> {
        self.opening.as_ref()
    }

    /// If it is what opened the current view.
    pub fn nullification(&self) -> Option<&CertifiedBallot> {
        self.opening().filter(|opening| opening.ballot.kind == VoteKind::Nullify)
    }

    pub fn notarization(&self) -> Option<&CertifiedBallot> {
        self.notarization.as_ref()
    }

    pub fn finalization(&self) -> Option<&CertifiedBallot> {
        self.finalization.as_ref()
    }

    /// Those that would take a node further from `theirs`.
    pub fn beyond(&self, theirs: Progress) -> Vec<&CertifiedBallot> {
        let all = [&self.opening, &self.finalization, &self.notarization].into_iter().flatten();
        let mut beyond: Vec<&CertifiedBallot> = Vec::new();
        for certified in all.filter(|certified| advances(&certified.ballot, theirs)) {
            beyond.retain(|listed| *listed != certified);
            beyond.push(certified);
        }
        beyond
    }

    /// The same, and the first that shows a batch beyond `theirs`.
    pub fn answer_to(&self, theirs: Progress) -> Vec<&CertifiedBallot> {
        let mut answer = self.beyond(theirs);
        let first = self.evidence.range(theirs.notarized.saturating_add(1)..).next();
        answer
            .extend(first.map(|(_, certified)| certified).filter(|first| !answer.contains(first)));
        answer
    }

    pub fn evidence(&self) -> impl Iterator<Item = &CertifiedBallot> {
        self.evidence.values()
    }

    pub fn keep_as_evidence(&mut self, certified: &CertifiedBallot) {
        if self.evidence.len() < MOST_EVIDENCE {
            self.evidence.entry(certified.ballot.view).or_insert_with(|| certified.clone());
        }
    }

    pub fn is_news(&self, ballot: &Ballot) -> bool {
        // A rival that was only notarized is no fork, so its finalization must still get through.
        let covers = |rival: &Ballot| rival.header == ballot.header && rival.kind >= ballot.kind;
        ballot.view >= self.start
            && advances(ballot, self.progress())
            && !self.disowned.iter().any(covers)
    }

    /// The certificate of this ballot's batch, if one is held.
    pub fn of_batch(&self, ballot: &Ballot) -> Option<&CertifiedBallot> {
        let mut known = self.notarization.iter().chain(&self.finalization);
        known.find(|known| (known.ballot.view, known.ballot.header) == (ballot.view, ballot.header))
    }

    pub fn add(&mut self, certified: &CertifiedBallot) {
        let (ballot, before) = (certified.ballot, self.progress());
        if ballot.opens() > before.view {
            self.opening = Some(certified.clone());
        }
        if ballot.kind != VoteKind::Nullify && ballot.view > before.notarized {
            self.notarization = Some(certified.clone());
            self.keep_as_evidence(certified);
        }
        if ballot.kind == VoteKind::Finalize && ballot.view > before.finalized {
            self.finalization = Some(certified.clone());
            // A quorum whose disks had gone back may have notarized a rival in this very view.
            if ballot.view == before.notarized
                && self.notarization.as_ref().is_some_and(|it| it.ballot.header != ballot.header)
            {
                self.notarization = Some(certified.clone());
            }
            self.evidence = self.evidence.split_off(&ballot.opens());
        }
    }

    /// Drops the certificates of a batch. The view stays, since skipping views does no harm.
    pub fn disown(&mut self, rival: Ballot) {
        let header = rival.header;
        self.disowned.insert(0, rival);
        self.disowned.truncate(DISOWNED_BALLOTS);
        self.evidence.retain(|_, certified| certified.ballot.header != header);
        for held in [&mut self.notarization, &mut self.finalization] {
            held.take_if(|certified| certified.ballot.header == header);
        }
    }
}

fn advances(ballot: &Ballot, progress: Progress) -> bool {
    match ballot.kind {
        VoteKind::Nullify => ballot.opens() > progress.view,
        VoteKind::Notarize => ballot.view > progress.notarized,
        VoteKind::Finalize => ballot.view > progress.finalized,
    }
}
