//! An elected newcomer's copy of the history and the log. It keeps them in the data folder, where its
//! node finds them once it has the seat.
//!
//! It casts no vote that a write could hold up, so it does none in the background.

use crate::{
    Fetch, Fetched, NodeError,
    catch_up::{Arrival, CatchUp, Gap},
    chain::{Chain, Lineage, Snapshot, State},
    histories,
    peer::Peer,
    record::Record,
    timers::STUDY_SYNCED_EVERY,
};
use bytes::Bytes;
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Committee, Header, VoteKind};
use lattice_store::{Archive, CANDIDATE, Disk, Journal, Store};
use std::sync::Arc;
use tokio::time::Instant;

pub struct Study {
    genesis: Arc<Committee>,
    chain: Chain,
    journal: Journal,
    /// The height of the snapshot that the journal starts with.
    journal_height: u64,
    sync_due: Instant,
    archive: Archive,
    catch_up: CatchUp,
    /// The newest of each that it knows.
    notarization: Option<CertifiedBallot>,
    finalization: Option<CertifiedBallot>,
    /// That of the settled state.
    settled_by: Option<CertifiedBallot>,
}

impl Study {
    pub fn open(
        genesis: &Arc<Committee>,
        disk: Arc<dyn Disk>,
        seed: [u8; 32],
        now: Instant,
    ) -> Result<Self, NodeError> {
        let Store { journal, records, archive, note, .. } =
            lattice_store::open(disk, genesis.id(), CANDIDATE)?;
        let (mut chain, mut certificates) = (Chain::new(State::genesis(genesis, now)), Vec::new());
        for record in histories::kept(genesis, None, records, &note)? {
            match record {
                Record::Snapshot(snapshot) => chain.install(snapshot, now)?,
                Record::Batch(batch) => _ = chain.hold(batch, now),
                Record::Certified(certified) => certificates.push(certified),
                _ => {}
            }
        }
        archive.resume(chain.settled().verdicts())?;
        let mut study = Self {
            genesis: genesis.clone(),
            journal_height: chain.snapshot_height(),
            sync_due: now + STUDY_SYNCED_EVERY,
            chain,
            journal,
            archive,
            catch_up: CatchUp::new(CANDIDATE, genesis.seats(), seed, now),
            notarization: None,
            finalization: None,
            settled_by: None,
        };
        for certified in certificates {
            study.note(certified);
            study.settle()?;
        }
        Ok(study)
    }

    pub fn is_news(&self, CertifiedBallot { ballot, .. }: &CertifiedBallot) -> bool {
        let known = match ballot.kind {
            VoteKind::Notarize => &self.notarization,
            VoteKind::Finalize => &self.finalization,
            VoteKind::Nullify | VoteKind::Draft => return false,
        };
        known.as_ref().is_none_or(|known| ballot.view > known.ballot.view)
    }

    /// Takes one that is true.
    pub fn note(&mut self, certified: CertifiedBallot) {
        if self.is_news(&certified) {
            self.journal.append(&Record::certificate(certified.clone(), &self.genesis).encode());
            match certified.ballot.kind {
                VoteKind::Finalize => self.finalization = Some(certified),
                _ => self.notarization = Some(certified),
            }
        }
    }

    /// The ledger after the newest notarized batch, once it has come so far.
    pub fn tip(&self) -> Option<Arc<State>> {
        self.chain.state(&self.notarization.as_ref()?.ballot.header).cloned()
    }

    /// The ledger as far as it has come.
    pub fn reached(&self) -> &State {
        self.chain.tip()
    }

    /// The newest that it knows. It may be the only witness of their batches.
    pub fn certificates(&self) -> impl Iterator<Item = &CertifiedBallot> {
        self.finalization.iter().chain(&self.notarization)
    }

    /// Its last final height, and how many of the verdicts up to there it has yet to fetch.
    pub fn held(&self) -> (Header, u64) {
        (self.chain.settled().header, self.archive.missing())
    }

    /// Whether it holds every verdict up to there.
    pub fn is_whole(&self) -> bool {
        self.archive.missing() == 0 && self.archive.damage().is_none()
    }

    /// After this, a restart comes back as far. The journal has the verdicts that the archive has yet to flush.
    pub fn sync(&mut self) -> Result<(), NodeError> {
        Ok(self.journal.sync()?)
    }

    /// Executes what it holds, and returns what to ask for.
    pub fn advance(
        &mut self,
        committee: &Committee,
        now: Instant,
    ) -> Result<Vec<(Peer, Fetch)>, NodeError> {
        let gap = match self.settle()? {
            Some(gap) => Some(gap),
            None => self.execute_notarized()?,
        };
        self.catch_up.set_seats(committee.seats());
        self.catch_up.plan(gap, &self.chain, self.archive.len(), now);
        self.catch_up.drop_stale_goal(self.finalization.as_ref().map_or(0, |it| it.ballot.view));
        if let Some(anchor) = self.catch_up.anchor() {
            self.chain.forget_unrooted_before(anchor.header.view);
        }
        if let Some(bytes) = self.catch_up.take_early_snapshot() {
            self.install(bytes, now)?;
        }
        self.catch_up.plan_history(self.archive.newest_hole(), now);
        let signers = self.notarization.as_ref().map(|it| &it.certificate.signers);
        Ok(self.catch_up.requests(signers, now))
    }

    pub fn next_request(&self, now: Instant) -> Option<Instant> {
        self.catch_up.next_request(now)
    }

    /// Call it on every tick. It writes the verdicts that have come, and prunes the journal.
    pub fn tend(&mut self, now: Instant) -> Result<(), NodeError> {
        self.catch_up.plan_history(self.archive.newest_hole(), now);
        let pages = self.catch_up.history().take_pages();
        if !pages.is_empty() {
            self.archive.fill(pages)?;
        }
        if self.archive.needs_repair() || self.archive.damage().is_some() {
            self.catch_up.plan_repair(self.archive.repair()?, now);
        }
        if self.chain.snapshot_height() != self.journal_height {
            self.restart_journal()?;
        }
        if now >= self.sync_due {
            self.sync()?;
            self.sync_due = Instant::now() + STUDY_SYNCED_EVERY;
        }
        Ok(())
    }

    pub fn receive(&mut self, from: Peer, fetched: Fetched, now: Instant) -> Result<(), NodeError> {
        match self.catch_up.receive(from, fetched, now) {
            None | Some(Arrival::History | Arrival::Noted) => {}
            Some(Arrival::Batches(batches)) => {
                for batch in batches {
                    if self.chain.hold(batch.clone(), now) {
                        self.journal.append(&Record::Batch(batch).encode());
                    }
                }
            }
            Some(Arrival::Continuation(before, verdicts)) => {
                if before == self.archive.frontier() {
                    self.archive.append(&verdicts)?;
                }
            }
            Some(Arrival::Snapshot(bytes)) => self.install(bytes, now)?,
            Some(Arrival::Repair(page)) => self.archive.restore(page)?,
        }
        Ok(())
    }

    /// Settles all that its finalizations cover, or says what is missing.
    fn settle(&mut self) -> Result<Option<Gap>, NodeError> {
        let mut unreached: Option<(CertifiedBallot, Gap)> = None;
        let goals = self.catch_up.goal().cloned().into_iter().chain(self.finalization.clone());
        for certified in goals {
            match self.chain.lineage(certified.ballot.header) {
                _ if certified.ballot.view < self.chain.settled().header.view => {}
                Lineage::Broken { missing, anchor } => {
                    let gap = Gap { missing, anchor };
                    let height = |gap: &Gap| gap.anchor.map(|header| header.height);
                    unreached.take_if(|(_, old)| height(&gap) > height(old));
                    unreached.get_or_insert((certified, gap));
                }
                Lineage::Whole(way) => {
                    for digest in &way {
                        let state = self.chain.execute_certified(digest)?;
                        self.archive.append(&state.effects.verdicts)?;
                        self.chain.settle(state);
                    }
                    (self.settled_by, unreached) = (Some(certified), None);
                }
                Lineage::Stale => {}
            }
        }
        let (goal, gap) = unreached.unzip();
        self.catch_up.set_goal(goal);
        Ok(gap)
    }

    fn execute_notarized(&mut self) -> Result<Option<Gap>, NodeError> {
        let settled = self.chain.settled().header.view;
        let newest = self.notarization.as_ref().filter(|it| it.ballot.view > settled);
        // Without a finalization it could not skip to a snapshot.
        match newest
            .filter(|_| self.finalization.is_some())
            .map(|it| self.chain.lineage(it.ballot.header))
        {
            Some(Lineage::Whole(way)) => self.chain.execute_lineage(&way).map(|_| None),
            Some(Lineage::Broken { missing, .. }) => Ok(Some(Gap { missing, anchor: None })),
            Some(Lineage::Stale) | None => Ok(None),
        }
    }

    fn install(&mut self, bytes: Bytes, now: Instant) -> Result<(), NodeError> {
        let Some(anchor) = self.catch_up.anchor() else { return Ok(()) };
        let Some(batch) = self.chain.batch(&anchor.header.digest()).cloned() else { return Ok(()) };
        let count = anchor.header.verdict_count;
        let is_continued = match count > self.archive.len() {
            true if anchor.is_untied => self.archive.is_empty(),
            true => anchor.continues == self.archive.frontier(),
            false => self
                .archive
                .frontier_at(count)
                .is_ok_and(|it| it.root() == anchor.header.verdict_root),
        };
        if !is_continued {
            return Ok(());
        }
        self.archive.keep_hashes(&anchor.onward);
        self.chain.install(Snapshot { batch, bytes }, now)?;
        self.archive.skip_to(self.chain.settled().verdicts())?;
        self.restart_journal()
    }

    fn restart_journal(&mut self) -> Result<(), NodeError> {
        self.archive.flush()?;
        let certificates = [&self.settled_by, &self.finalization, &self.notarization];
        let certificates = certificates.into_iter().flatten().cloned();
        let records = (self.chain.snapshots().take(1).cloned().map(Record::Snapshot))
            .chain(self.chain.batches_since_snapshot().cloned().map(Record::Batch))
            .chain(certificates.map(|certified| Record::certificate(certified, &self.genesis)));
        self.journal_height = self.chain.snapshot_height();
        Ok(self.journal.restart(&Vec::from_iter(records.map(|record| record.encode())))?)
    }
}
