//! A follower's data folder. It is a validator's, with other records in the journal.
//!
//! Each addition is synced to the journal before it is shown, so no crash takes back an answer.

use crate::{
    certified::Certified,
    judge::{Addition, Gap, fits_archive},
};
use lattice_node::Fork;
use lattice_protocol::{
    Anchor, Committee, Digest, Finality, Header, Verdict, era_of, merkle::Frontier,
};
use lattice_store::{Archive, Disk, Journal, NO_SEAT, Store, StoreError, StoredSuccession};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, sync::Arc};

/// Past this, the journal begins anew once a flush has made that worth while.
const JOURNAL_BYTES: u64 = 1 << 20;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Tls(#[from] lattice_api::client::TlsError),
    #[error("the data folder's journal was written by a later release")]
    Record(#[from] postcard::Error),
    #[error(
        "the data folder follows history {0}, which the genesis file lacks. The network has given \
         up history, and this file is an old one or of another attempt: ask the operators for theirs"
    )]
    OtherHistory(Digest),
    #[error(
        "the data folder holds {held} verdicts, and the genesis file gives up all but the first \
         {kept}. Move the folder aside, as the evidence of what was served, and start again"
    )]
    GivenUp { held: u64, kept: u64 },
    #[error(
        "the data folder's verdicts are not those that its journal certifies, so its files come from \
         different folders. Move it aside, and start again"
    )]
    Mixed,
    #[error(
        "the data folder holds a history that forked before the genesis file's anchor. Move it aside, \
         as the evidence of what was served, and start again"
    )]
    OffAnchor,
}

/// What is durable, apart from the verdicts.
#[derive(Clone)]
pub struct Held {
    pub succession: Arc<StoredSuccession>,
    /// The archive may still lack some of its verdicts.
    pub newest: Option<Certified>,
    /// The newest under which the archive can prove every verdict.
    pub shown: Option<Finality>,
    /// The first conflict. Its `is_outrun` is not kept up.
    pub fork: Option<Fork>,
}

#[derive(Serialize, Deserialize)]
enum Record<'a> {
    Flushed(Frontier),
    Verdicts(Cow<'a, [Verdict]>),
    Certificates(Box<Certificates>),
}

#[derive(Serialize, Deserialize)]
struct Certificates {
    history: Digest,
    newest: Option<Certified>,
    shown: Option<Finality>,
    fork: Option<Fork>,
}

pub struct Vault {
    journal: Journal,
    /// How many verdicts were flushed when the journal began anew.
    flushed: u64,
    /// `held` may then have more than the disk.
    has_failed: bool,
    pub archive: Archive,
    pub held: Held,
}

impl Held {
    pub fn header(&self) -> Header {
        self.shown.as_ref().map(|shown| shown.header).unwrap_or_default()
    }

    pub fn newest_header(&self) -> Header {
        self.newest.as_ref().map(|newest| *newest.header()).unwrap_or_default()
    }

    fn record(&self) -> Vec<u8> {
        let Self { succession, newest, shown, fork } = self.clone();
        let history = *succession.first().history();
        Record::Certificates(Certificates { history, newest, shown, fork }.into()).encode()
    }
}

impl Record<'_> {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a record is plain data")
    }
}

impl Certificates {
    /// Without those that the genesis file has given up since (`docs/recovery.md`, rules A3 and A4).
    fn kept_by(mut self, genesis: &Committee, held: u64) -> Result<Self, OpenError> {
        let passed = genesis.histories().iter().position(|id| *id == self.history);
        for anchor in
            &genesis.genesis().anchors[passed.ok_or(OpenError::OtherHistory(self.history))?..]
        {
            let kept = anchor.last_header().verdict_count;
            if held > kept {
                return Err(OpenError::GivenUp { held, kept });
            }
            // After a fork, only a new certificate can show that these verdicts are of the kept side.
            let is_void = |header: &Header| anchor.forked || header.view > anchor.view;
            self.newest.take_if(|it| is_void(it.header()));
            self.shown.take_if(|it| is_void(&it.header));
            self.fork = None;
        }
        Ok(self)
    }
}

/// Whether the folder shows by itself that it had forked before the anchor.
fn is_off(anchor: &Anchor, succession: &StoredSuccession, archive: &Archive) -> bool {
    // Each header names the one before, so the last handovers speak for all.
    let era = succession.current().era().min(era_of(anchor.view));
    let mut last = succession.handovers(era.saturating_sub(1)..era + 1).flatten();
    last.any(|it| anchor.rules_out(&it))
        || matches!(fits_archive(archive, &anchor.header), Ok(false))
}

impl Vault {
    pub fn open(genesis: Arc<Committee>, disk: Arc<dyn Disk>) -> Result<Self, OpenError> {
        let Store { journal, records, archive, .. } =
            lattice_store::open(disk.clone(), genesis.id(), NO_SEAT)?;
        let records = records.iter().map(|record| postcard::from_bytes(record));
        let records: Vec<Record> = records.collect::<Result<_, _>>()?;
        let promised = match records.first() {
            Some(Record::Flushed(tree)) => tree.clone(),
            _ => Frontier::default(),
        };
        archive.resume(&promised)?;
        let mut last = None;
        for record in records {
            match record {
                Record::Flushed(_) => {}
                Record::Verdicts(verdicts) => archive.append(&verdicts)?,
                Record::Certificates(certificates) => last = Some(certificates),
            }
        }
        let last = last.map(|last| last.kept_by(&genesis, archive.len())).transpose()?;
        let (newest, shown, fork) =
            last.map(|it| (it.newest, it.shown, it.fork)).unwrap_or_default();
        if shown.as_ref().is_some_and(|it| matches!(fits_archive(&archive, &it.header), Ok(false)))
        {
            return Err(OpenError::Mixed);
        }
        let succession = Arc::new(StoredSuccession::open(genesis, disk)?);
        let anchors = &succession.first().genesis().anchors;
        if anchors.iter().any(|anchor| is_off(anchor, &succession, &archive)) {
            return Err(OpenError::OffAnchor);
        }
        Ok(Self {
            journal,
            flushed: promised.size(),
            has_failed: false,
            archive,
            held: Held { succession, newest, shown, fork },
        })
    }

    pub fn unless_failed<T>(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        if self.has_failed {
            return Err(StoreError::Poisoned);
        }
        write(self).inspect_err(|_| self.has_failed = true)
    }

    /// Returns whether it brought verdicts or handovers.
    pub fn add(
        &mut self,
        Addition { handovers, gap, verdicts, tip }: Addition,
    ) -> Result<bool, StoreError> {
        if let Some(Gap { hashes, end }) = gap {
            match hashes {
                Some(hashes) => self.archive.keep_hashes(&hashes),
                None => self.held.shown.iter().for_each(|it| self.archive.keep_voucher(it.clone())),
            }
            self.archive.skip_to(&end)?;
            // Its records could not be replayed across the gap, were the index lost.
            self.restart_journal(end.size())?;
        }
        let (header, count) = (*tip.header(), self.archive.len() + verdicts.len() as u64);
        let has_more = !handovers.is_empty() || !verdicts.is_empty();
        let mut has_changed = has_more;
        if !handovers.is_empty() {
            let succession = Arc::make_mut(&mut self.held.succession);
            for handover in handovers {
                succession.push_checked(handover).expect("a copy of the committee has followed it");
            }
            succession.save()?;
        }
        if let Certified::Final(finality) = &tip
            && header.verdict_count == count
            && header.height > self.held.header().height
        {
            (self.held.shown, has_changed) = (Some(finality.clone()), true);
        }
        if header.height > self.held.newest_header().height {
            (self.held.newest, has_changed) = (Some(tip), true);
        }
        if has_changed {
            self.journal.append(&Record::Verdicts((&verdicts).into()).encode());
            self.sync()?;
            self.archive.append(&verdicts)?;
        }
        Ok(has_more)
    }

    pub fn note_rival(&mut self, rival: Certified) -> Result<(), StoreError> {
        if self.held.fork.is_some() {
            return Ok(());
        }
        let fork = Fork { ours: self.held.shown.clone(), rival: rival.into(), is_outrun: false };
        tracing::error!("{fork}");
        self.held.fork = Some(fork);
        self.sync()
    }

    fn sync(&mut self) -> Result<(), StoreError> {
        self.journal.append(&self.held.record());
        self.journal.sync()
    }

    pub fn tidy(&mut self) -> Result<(), StoreError> {
        Arc::make_mut(&mut self.held.succession).repair()?;
        match self.prune() {
            // It can wait for the repair.
            Err(StoreError::Corrupt { .. }) => Ok(()),
            pruned => pruned,
        }
    }

    /// Drops the records that the archive has flushed.
    fn prune(&mut self) -> Result<(), StoreError> {
        let flushed = self.archive.flushed_len();
        let would_shrink = flushed > self.flushed || flushed == self.archive.len();
        if self.journal.synced_bytes() < JOURNAL_BYTES || !would_shrink {
            return Ok(());
        }
        self.restart_journal(flushed)
    }

    fn restart_journal(&mut self, flushed: u64) -> Result<(), StoreError> {
        let tree = Record::Flushed(self.archive.frontier_at(flushed)?);
        let later = Record::Verdicts(self.archive.page(flushed, usize::MAX, usize::MAX)?.into());
        self.flushed = flushed;
        self.journal.restart(&[tree.encode(), later.encode(), self.held.record()])
    }
}
