//! What a data folder holds of the history in the genesis file (`docs/recovery.md`, rules A1, A3 and A4).
//!
//! Each stored certificate names the id that it was signed under. So a folder needs no conversion
//! when history is given up, and no crash can leave one half converted.
//!
//! - **A1** `lattice genesis --continue` appends an *anchor* to the genesis file. It names a data
//!   folder's newest final header, the newest notarized one after that, and the end of each earlier
//!   era. With a random salt, that makes a new id.
//! - **A2** Later votes, links and signing records use the new id. Blocks, reports and motions keep
//!   the network's. So the new file accepts every old proof up to the final header, and no later
//!   one. Nodes prove each kept verdict anew.
//! - **A3** Every validator starts locked on the anchor, and ignores what it has of the history
//!   that was given up.
//! - **A4** A node whose folder has final heights or handovers beyond the anchor refuses to start
//!   until they are set aside. One whose folder had forked earlier stops as soon as it sees that,
//!   and before it votes. If a folder has final or notarized verdicts beyond the anchor, `init` and
//!   `reset` need their number in `--give-up`, and `init` also counts those that are set aside.
//!   They need `--give-up unknown` if the node has served heights beyond it that its journal has
//!   lost. A quorum has stored each served verdict, and the rest are too few to begin the new
//!   history, so some operator must name every loss. On the anchor's own folder, `init` cuts from
//!   the archive what the journal has lost.
//! - **A5** The anchor says `forked` if a fork is known. A proof does not show which side it is
//!   from. So the file then refuses all earlier proofs, except those with the anchor's own verdict
//!   root, and clients fetch theirs again. It also keeps the roots of any backups' certificates
//!   that its folder serves as proofs.
//!
//! From 0.6.0 on, a new anchor's `salt` begins with `"tagged"` and the `u16` seat whose folder it
//! was made from.

mod anchoring;
mod giving_up;

pub use anchoring::anchor_in;
pub use giving_up::GivenUp;

use crate::{NodeError, record::Record};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Committee, Digest, Handover, Header, ValidatorId, VoteKind};
use lattice_store::{
    Disk, Journaled, Known, Note, SigningDisk, SigningStore, StoreError, StoredSuccession,
    forget_kept_handovers,
};
use std::{collections::BTreeMap, sync::Arc};

/// Fails if the folder has final heights that the genesis file gives up. It writes nothing.
pub fn check_history(genesis: &Committee, disk: Arc<dyn Disk>) -> Result<(), NodeError> {
    // This reads every handover, so it is done only until the new history has begun.
    if !has_batch_past_anchor(genesis, disk.clone())? && genesis.anchored_view() > 0 {
        check_last_handover(genesis, last_handover(genesis, disk).as_ref())?;
    }
    Ok(())
}

/// Empties a stopped node's record of an `earlier` history. The handovers beside it may be the last
/// whole ones, so they stay unless they are a rival's. Readers skip those that were given up.
pub fn leave_history(
    signing: Arc<dyn SigningDisk>,
    (earlier, me): (&Digest, ValidatorId),
    genesis: &Committee,
) -> Result<(), NodeError> {
    let last =
        signing.handovers().map_err(StoreError::Signing)?.and_then(|it| last_handover(genesis, it));
    if last.is_some_and(|last| is_ruled_out(genesis, &last)) {
        forget_kept_handovers(&*signing)?;
    }
    Ok(SigningStore::open(signing, earlier, me)?.0.save_for_node(Vec::new())?)
}

fn last_handover(genesis: &Committee, disk: Arc<dyn Disk>) -> Option<Handover> {
    let mut last = None;
    Known::read_each(genesis.clone().into(), disk, |handover| last = Some(handover));
    last
}

/// It covers all before it. A node with a rival's keys would link with no one who could show it the conflict.
fn check_last_handover(genesis: &Committee, last: Option<&Handover>) -> Result<(), NodeError> {
    match last.is_some_and(|last| is_ruled_out(genesis, last)) {
        true => Err(NodeError::OffAnchor),
        false => Ok(()),
    }
}

pub(crate) fn is_ruled_out(genesis: &Committee, handover: &Handover) -> bool {
    genesis.genesis().anchors.last().is_some_and(|anchor| anchor.rules_out(handover))
}

/// Whether the folder has a certificate of any batch after the file's last anchor, in the file's history.
pub fn has_batch_past_anchor(genesis: &Committee, disk: Arc<dyn Disk>) -> Result<bool, NodeError> {
    let is_past = |CertifiedBallot { ballot, .. }: &CertifiedBallot| {
        ballot.kind != VoteKind::Nullify && ballot.view > genesis.anchored_view()
    };
    Ok(read(genesis, disk)?.iter().any(|it| matches!(it, Record::Certified(it) if is_past(it))))
}

/// Whether a conflict between `rival` and the node's `settled` header shows that it will never reach
/// the anchor. Only fetching can tell that, since a rival's views may all be below the anchor's.
pub(crate) fn is_off_anchor(genesis: &Committee, settled: &Header, rival: &Ballot) -> bool {
    genesis.genesis().anchors.last().is_some_and(|anchor| {
        let has_reached = settled.view > anchor.view || *settled == anchor.header;
        !has_reached && (rival.view > anchor.view || rival.header == anchor.header.digest())
    })
}

/// Fails if they are a rival's.
pub(crate) fn check_handovers(known: &StoredSuccession) -> Result<(), NodeError> {
    check_last_handover(known.first(), known.last())
}

/// Those that the folder holds of batches in the file's history.
pub(crate) fn certificates_in(
    genesis: &Committee,
    disk: Arc<dyn Disk>,
) -> Result<Vec<CertifiedBallot>, NodeError> {
    let records = read(genesis, disk)?;
    let kinds = [VoteKind::Notarize, VoteKind::Finalize].into_iter();
    Ok(kinds.flat_map(|kind| certificates(&records, kind)).cloned().collect())
}

fn read(genesis: &Committee, disk: Arc<dyn Disk>) -> Result<Vec<Record>, NodeError> {
    let journal = Journaled::read(&*disk, genesis.id())?;
    let (me, records) = journal.map(|it| (it.validator, it.records)).unzip();
    kept(genesis, me, records.unwrap_or_default(), &Note::last_final(disk))
}

/// The journal's records without what was given up. Every certificate comes as a [`Record::Certified`].
/// That of the note comes first, since nothing that the journal holds may replace what was served.
pub(crate) fn kept(
    genesis: &Committee,
    me: Option<ValidatorId>,
    journal: Vec<Vec<u8>>,
    note: &Note,
) -> Result<Vec<Record>, NodeError> {
    let is_kept =
        |history: &Digest, it: &CertifiedBallot| history == genesis.history_at(it.ballot.view);
    let (mut records, mut given_up, mut once_shown) = (Vec::new(), Vec::new(), None);
    let own_anchor =
        genesis.genesis().anchors.last().filter(|it| me.is_some_and(|me| it.is_made_from(me)));
    if let Some((history, shown)) = note.read().and_then(|bytes| read_note(genesis, &bytes)) {
        match is_kept(&history, &shown) {
            true => records.push(Record::Certified(shown)),
            false => once_shown = Some((history, shown.ballot)),
        }
    }
    let is_continued = !genesis.genesis().anchors.is_empty();
    for bytes in journal {
        let (history, certified) = match postcard::from_bytes(&bytes)? {
            Record::Certified(certified) => (*genesis.id(), certified),
            Record::ReleasedCertificate(certified) => (*genesis.id(), certified.into()),
            Record::Continued(history, certified) => (history, certified),
            // These are votes and a conflict of an earlier history.
            Record::ReleasedEngine(_) if is_continued => continue,
            Record::Fork(fork) if is_continued && fork.our_view() <= genesis.anchored_view() => {
                continue;
            }
            other => {
                records.push(other);
                continue;
            }
        };
        match is_kept(&history, &certified) {
            true => records.push(Record::Certified(certified)),
            false => given_up.push(certified.ballot),
        }
    }
    if let Some((history, shown)) = once_shown {
        // The anchor's source may have served what its journal then lost. Its operator has given that
        // up, and a reset would remove the only ledger at the anchor.
        let batches = Batches::of(&records);
        let has_ledger = own_anchor
            .is_some_and(|it| batches.headers.values().any(|held| held.height >= it.header.height));
        if !has_ledger || batches.lead_to(&shown) || !genesis.histories().contains(&history) {
            return Err(NodeError::BeyondAnchor { view: shown.view });
        }
    }
    if given_up.is_empty() {
        return Ok(records);
    }
    // A finalization that the node had only heard of is no loss to it.
    let batches = Batches::of(&records);
    let settled = given_up.iter().filter(|it| it.kind == VoteKind::Finalize && batches.lead_to(it));
    let snapshot = batches.snapshot.filter(|it| is_continued && it.view > genesis.anchored_view());
    match settled.map(|ballot| ballot.view).chain(snapshot.map(|header| header.view)).max() {
        Some(view) => Err(NodeError::BeyondAnchor { view }),
        None => Ok(records),
    }
}

/// What the folder's note holds once clients have been shown `finalization`.
pub(crate) fn note_of(genesis: &Committee, finalization: &CertifiedBallot) -> Vec<u8> {
    let note = (genesis.id(), finalization, genesis.history_at(finalization.ballot.view));
    postcard::to_stdvec(&note).expect("a quorum is plain data")
}

/// Up to release 0.4.0 no history followed.
fn read_note(genesis: &Committee, bytes: &[u8]) -> Option<(Digest, CertifiedBallot)> {
    let ((network, certified), rest) =
        postcard::take_from_bytes::<(Digest, CertifiedBallot)>(bytes).ok()?;
    (network == *genesis.id()).then(|| (postcard::from_bytes(rest).unwrap_or(network), certified))
}

fn certificates(records: &[Record], kind: VoteKind) -> impl Iterator<Item = &CertifiedBallot> {
    records.iter().filter_map(move |record| match record {
        Record::Certified(certified) if certified.ballot.kind == kind => Some(certified),
        _ => None,
    })
}

/// The headers of a journal's batches.
struct Batches {
    headers: BTreeMap<Digest, Header>,
    snapshot: Option<Header>,
}

impl Batches {
    fn of(records: &[Record]) -> Self {
        let mut batches = Self { headers: BTreeMap::new(), snapshot: None };
        for record in records {
            let header = match record {
                Record::Snapshot(snapshot) => *batches.snapshot.insert(snapshot.batch.header),
                Record::Batch(batch) => batch.header,
                _ => continue,
            };
            batches.headers.insert(header.digest(), header);
        }
        batches
    }

    /// Newest first, as far as they are held.
    fn lineage(&self, digest: Digest) -> impl Iterator<Item = (Digest, &Header)> {
        let held = |digest: Digest| Some((digest, self.headers.get(&digest)?));
        std::iter::successors(held(digest), move |(_, header)| held(header.parent))
    }

    /// Whether the ledger after this ballot's batch can be worked out.
    fn lead_to(&self, ballot: &Ballot) -> bool {
        let is_root =
            |header: &Header| self.snapshot.map_or(header.height == 1, |it| it == *header);
        self.lineage(ballot.header).any(|(_, header)| is_root(header))
    }
}
