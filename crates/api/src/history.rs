//! What is final, as of one height. The archive may run ahead of the certificate, and nothing
//! that the certificate does not prove may be served (P2), so all reading of verdicts goes through here.

use crate::{
    feed::{self, Tip},
    following::Testimony,
    limits::{LATEST_HOLDERS, PAGE_BYTES, PROOF_PARTS},
    wire::{ErrorBody, ErrorCode, Holder, STALLED_MS, VerdictSummary},
};
use lattice_ledger::{Admissibility, Ledger, Refusal};
use lattice_node::{Handle, Outdated, Stats};
use lattice_protocol::{
    Block, Entry, Evidence, Finality, Handover, Header, PROTOCOL_VERSION, Proof, Report, Signed,
    Statement, Tenure, ValidatorId, Verdict, era_of, is_signed_by,
    merkle::{Frontier, root_from_path},
};
use lattice_store::{
    Archive, Latest, ProvedLeaf, ProvedPage, Remnant, StoreError, StoredSuccession,
};
use serde::Serialize;
use std::{
    ops::{Deref, Range, RangeInclusive},
    sync::{Arc, OnceLock},
};

/// An answer's own keys, which may have the rules or a certificate among them.
const ENVELOPE_BYTES: usize = 2048;

/// What a client can check: the verdicts and handovers under one certificate.
#[derive(Clone)]
pub struct Proved {
    finality: Option<Finality>,
    succession: Arc<StoredSuccession>,
    archive: Archive,
    /// Set once the archive is known to begin with the verdicts of `finality`.
    is_certified: OnceLock<()>,
    /// Why later verdicts may exist that will not be added to it.
    ending: Option<ErrorBody>,
    /// A follower has none.
    ledger: Option<Arc<Ledger>>,
}

/// A validator's, which has the ledger too.
pub struct History(Proved);

fn uncertified() -> ErrorBody {
    ErrorCode::Damaged.because(
        "the data folder's verdicts are not those that the node's certificate proves, so its files \
         are of different histories. Restore a whole folder, or start the node on an empty one",
    )
}

/// As many as fit an answer of `most_bytes` in JSON, and at least one.
pub(crate) fn fill_page<T: Serialize>(items: impl Iterator<Item = T>, most_bytes: usize) -> Vec<T> {
    let mut bytes = ENVELOPE_BYTES;
    let fitting = items.enumerate().take_while(|(index, item)| {
        bytes += serde_json::to_vec(item).expect("it is plain data").len() + ",".len();
        bytes <= most_bytes || *index == 0
    });
    fitting.map(|(_, item)| item).collect()
}

/// All of them, unless they are too many for one answer.
fn within_limit<E>(
    handovers: impl Iterator<Item = Result<Handover, E>>,
) -> Result<Option<Vec<Handover>>, E> {
    let (mut all, mut parts) = (Vec::new(), 0);
    for handover in handovers {
        let handover = handover?;
        parts += 1 + handover.changes.len();
        if parts > PROOF_PARTS {
            return Ok(None);
        }
        all.push(handover);
    }
    Ok(Some(all))
}

/// Whether the others may have gone on under a release or a genesis file that this node lacks. It
/// cannot read their certificates. Anyone can forge a mismatch, so that counts only during a stall.
pub fn may_be_left_behind(stats: &Stats, mismatch: Option<&str>) -> bool {
    mismatch.is_some() && stats.final_age_us > STALLED_MS * 1000
}

/// By a later protocol's certificate, by the handover of a switch, or, if the node has missed that,
/// by a stall among peers of a later release.
pub(crate) fn outdated(node: &Handle) -> Option<Outdated> {
    let view = node.settled().finality.as_ref().map_or(0, |it| it.header.view);
    let by_peers = || {
        let later = node.mismatch().filter(|it| it.release().is_gt())?;
        may_be_left_behind(&node.stats(), Some(&later.to_string()))
            .then_some(Outdated { protocol: PROTOCOL_VERSION, view })
    };
    node.outdated().or_else(by_peers)
}

impl History {
    pub fn of(node: &Handle) -> Self {
        let outrun_by = node.fork().filter(|fork| fork.is_outrun);
        let mismatch = node.refusal().filter(|it| may_be_left_behind(&node.stats(), Some(it)));
        let left_behind = mismatch.map(|mismatch| {
            ErrorCode::CatchingUp
                .because(format!("the network may have gone on without this node: {mismatch}"))
        });
        let outdated = outdated(node).map(|it| ErrorCode::CatchingUp.because(it));
        let settled = node.settled();
        Self(Proved {
            finality: settled.finality.clone(),
            succession: node.succession().into(),
            archive: node.archive().clone(),
            is_certified: OnceLock::new(),
            ending: outrun_by
                .map(|fork| ErrorCode::Forked.because(fork))
                .or(left_behind)
                .or(outdated),
            ledger: Some(settled.ledger.clone()),
        })
    }

    pub fn ledger(&self) -> &Ledger {
        self.0.ledger.as_ref().expect("it was made from a validator")
    }
}

impl Deref for History {
    type Target = Proved;

    fn deref(&self) -> &Proved {
        &self.0
    }
}

impl From<History> for Proved {
    fn from(history: History) -> Self {
        history.0
    }
}

impl feed::Archive for Proved {
    fn summary(&self, sequence: u64) -> Result<Arc<VerdictSummary>, ErrorBody> {
        Ok(Arc::new((&self.verdict(sequence)?).into()))
    }

    fn next_of(&self, shard: u16, among: Range<u64>) -> Result<Option<u64>, ErrorBody> {
        Ok(self.certified()?.next_of_shard(shard, among)?)
    }
}

impl Proved {
    /// `archive` and `succession` reach all that `finality` covers. `ending` is the answer to a
    /// request for anything later, if that cannot be called absent.
    pub fn new(
        finality: Option<Finality>,
        succession: Arc<StoredSuccession>,
        archive: Archive,
        ending: Option<ErrorBody>,
    ) -> Self {
        Self { finality, succession, archive, is_certified: OnceLock::new(), ending, ledger: None }
    }

    #[cfg(test)]
    pub(crate) fn with_ledger(self, ledger: Ledger) -> History {
        History(Self { ledger: Some(ledger.into()), ..self })
    }

    /// Fails if the log may have gone on without this, as when a rival history has left it behind.
    pub fn ensure_growing(&self) -> Result<(), ErrorBody> {
        self.ending.clone().map_or(Ok(()), Err)
    }

    /// A handover may add shards, so only a history that grows can deny one.
    pub fn ensure_shard(&self, shard: u16) -> Result<(), ErrorBody> {
        if shard < self.succession.current().rules().shards {
            return Ok(());
        }
        self.ensure_growing()?;
        Err(ErrorCode::NotFound.because(format!("there is no shard {shard}")))
    }

    /// As of [`Self::header`] on a validator. A follower may know of new shards a height sooner.
    pub(crate) fn shard_count(&self) -> u16 {
        self.any_ledger().map_or(self.succession.current().rules(), Ledger::rules).shards
    }

    pub(crate) fn any_ledger(&self) -> Option<&Ledger> {
        self.ledger.as_deref()
    }

    /// The shard's last `most` verdicts `among` these, newest first. With them comes false if there
    /// may be older ones that belong there, and cannot be found yet.
    pub fn latest_of_shard<T: From<Verdict>>(
        &self,
        shard: u16,
        among: Range<u64>,
        most: usize,
    ) -> Result<(Vec<T>, bool), ErrorBody> {
        let among = among.start..among.end.min(self.verdict_count());
        let Latest { sequences, is_complete } =
            self.certified()?.latest_of_shard(shard, among, most)?;
        let verdicts = sequences.into_iter().map(|sequence| self.verdict(sequence).map(T::from));
        Ok((verdicts.collect::<Result<_, _>>()?, is_complete))
    }

    /// `None` until a height is final.
    pub fn finality(&self) -> Option<&Finality> {
        self.finality.as_ref()
    }

    pub(crate) fn tip(&self) -> Tip {
        Tip::new(&self.header(), self.any_ledger())
    }

    /// Verdicts from `from`, in the tree of `size`, which is at most [`Self::verdict_count`].
    pub(crate) fn page(&self, from: u64, size: u64) -> Result<ProvedPage, ErrorBody> {
        Ok(self.certified()?.proved_page(from..size, size, PAGE_BYTES)?)
    }

    /// The same for the first run `among` these that it can prove.
    pub(crate) fn first_page(&self, among: Range<u64>, size: u64) -> Option<ProvedPage> {
        self.certified().ok()?.first_proved_page(among, size, PAGE_BYTES)
    }

    /// The handovers after the first `known`, and the certificate too if they all fit `most_bytes`.
    pub fn testimony(&self, known: u64, most_bytes: usize) -> Result<Testimony, ErrorBody> {
        let era = era_of(self.header().view);
        let handovers = self.handover_page(known..era, most_bytes)?;
        let is_reached = known.saturating_add(handovers.len() as u64) >= era;
        Ok(Testimony {
            handovers,
            finality: self.finality.clone().filter(|_| is_reached),
            ..Testimony::default()
        })
    }

    pub(crate) fn handover_page(
        &self,
        eras: Range<u64>,
        most_bytes: usize,
    ) -> Result<Vec<Handover>, ErrorBody> {
        let mut read = self.succession.handovers(eras);
        // Damage further on only ends the page.
        let first = read.next().transpose()?;
        Ok(fill_page(first.into_iter().chain(read.map_while(Result::ok)), most_bytes))
    }

    /// It reaches the era of [`Self::header`], and may run ahead of it.
    pub fn succession(&self) -> &StoredSuccession {
        &self.succession
    }

    pub fn header(&self) -> Header {
        self.finality.as_ref().map(|finality| finality.header).unwrap_or_default()
    }

    pub fn verdict_count(&self) -> u64 {
        self.header().verdict_count
    }

    /// `sequence` is below [`Self::verdict_count`].
    pub fn verdict(&self, sequence: u64) -> Result<Verdict, ErrorBody> {
        let verdict = self.certified()?.get(sequence)?.filter(|verdict| self.covers(verdict));
        verdict.ok_or_else(|| ErrorBody::internal(format!("verdict {sequence} is missing")))
    }

    pub fn find(&self, shard: u16, slot: u32) -> Result<Option<Verdict>, ErrorBody> {
        let found = match self.certified()?.find(shard, slot) {
            Err(StoreError::Missing) if self.is_undecided(shard, slot) => None,
            found => found?.filter(|verdict| self.covers(verdict)),
        };
        if found.is_none() {
            self.ensure_growing()?;
        }
        Ok(found)
    }

    /// A verdict's proved hash, which can outlast the verdict.
    pub fn leaf(&self, sequence: u64, size: u64) -> Option<ProvedLeaf> {
        (size <= self.verdict_count())
            .then(|| self.certified().ok()?.proved_leaf(sequence, size).ok())?
    }

    pub(crate) fn tree(&self, size: u64) -> Option<Frontier> {
        (size <= self.verdict_count()).then(|| self.certified().ok()?.frontier_at(size).ok())?
    }

    /// The first run that it has `among` these, for a follower whose tree has `size`.
    pub(crate) fn remnant(&self, among: Range<u64>, size: u64) -> Option<Remnant> {
        let size = size.min(self.verdict_count());
        let remnant = self.certified().ok()?.remnant(among, size, None, PAGE_BYTES)?;
        remnant.page.verdicts.iter().all(|it| self.verdict(it.sequence).is_ok()).then_some(remnant)
    }

    /// For a report that its block's verdict does not list. `None` if this node cannot tell.
    pub fn has_counted(&self, report: &Report) -> Result<Option<bool>, ErrorBody> {
        match self.find(report.block.shard, report.block.slot)? {
            Some(verdict) if verdict.disputed => Ok(Some(false)),
            Some(verdict) => Ok(self.archive.has_counted(&verdict, report)?),
            None => Ok(None),
        }
    }

    /// For a block that is not open, and so has a verdict if it was ever logged.
    pub fn verdict_of_logged(&self, shard: u16, slot: u32) -> Result<Verdict, ErrorBody> {
        self.find(shard, slot)?.ok_or_else(|| {
            ErrorCode::NotFound.because(format!(
                "the log has no block for shard {shard}, slot {slot}; one that was sent and got no 200 \
                 is still waiting for a leader, for room, or for its parent"
            ))
        })
    }

    /// `verdict` came from this history, and `handovers` from [`Self::carried`].
    pub fn proof(
        &self,
        verdict: &Verdict,
        mut handovers: Vec<Handover>,
    ) -> Result<Proof, ErrorBody> {
        let under = |finality: Finality| {
            let Header { verdict_count: size, verdict_root, .. } = finality.header;
            let path = self.archive.path(verdict.sequence, size)?;
            let root = root_from_path(verdict.leaf(), verdict.sequence, size, &path);
            (root == Some(verdict_root)).then_some((finality, path)).ok_or_else(uncertified)
        };
        let latest = under(self.finality.clone().expect("a verdict is final, so a height is"));
        let vouched = || self.archive.vouchers().into_iter().rev().find_map(|it| under(it).ok());
        let (finality, path) = latest.or_else(|error| vouched().ok_or(error))?;
        handovers.retain(|handover| handover.era() < era_of(finality.header.view));
        Ok(Proof { finality, path, handovers })
    }

    /// What a proof of `header` carries. A client that says how many handovers it has gets all the
    /// others, or an error. One that does not say gets all, or none if they are too many.
    pub fn carried(&self, header: &Header, known: Option<u64>) -> Result<Vec<Handover>, ErrorBody> {
        let eras = known.unwrap_or(0)..era_of(header.view);
        // Each has a change, so a long line need not be read at all.
        let may_fit = eras.end.saturating_sub(eras.start) <= PROOF_PARTS as u64 / 2;
        let fitting = may_fit.then(|| within_limit(self.succession.handovers(eras))).transpose()?;
        fitting.flatten().or(known.is_none().then(Vec::new)).ok_or_else(|| {
            ErrorCode::TooLarge.because("this proof needs too many handovers for one answer: read them from /v1/handovers, and give a larger known_handovers")
        })
    }

    /// The latest who have held the seat, oldest first.
    pub fn holders(&self, validator: ValidatorId) -> Result<Vec<Holder>, ErrorBody> {
        let handovers = self.succession.new_keys(validator, LATEST_HOLDERS)?;
        let tenures = Tenure::all(self.succession.first().genesis(), validator, &handovers);
        let earlier = tenures.len().saturating_sub(LATEST_HOLDERS);
        Ok(tenures.into_iter().skip(earlier).map(Holder::from).collect())
    }

    /// Whether a key signed this that held the seat at some time in this span of log time.
    pub fn is_by_a_holder<T: Statement>(
        &self,
        validator: ValidatorId,
        signed: &Signed<T>,
        span_us: &RangeInclusive<u64>,
    ) -> Result<bool, ErrorBody> {
        let handovers = self.succession.new_keys(validator, LATEST_HOLDERS)?;
        let first = self.succession.first();
        Ok(Tenure::all(first.genesis(), validator, &handovers).iter().any(|tenure| {
            tenure.after.is_none_or(|after| after.time_us < *span_us.end())
                && tenure.until.is_none_or(|until| until.time_us >= *span_us.start())
                && is_signed_by(&tenure.identity.signing_key, first.id(), signed)
        }))
    }

    /// Whether the seat has gone to a new operator since this report in this verdict was signed.
    pub fn has_left(&self, verdict: &Verdict, report: &Evidence) -> Result<bool, ErrorBody> {
        let seated_us = self.succession.seated_us(report.validator);
        let Some(seated_us) = seated_us.filter(|&at| at >= verdict.logged_us) else {
            return Ok(false);
        };
        if seated_us >= verdict.closed_us {
            return Ok(true);
        }
        let handovers = self.succession.new_keys(report.validator, LATEST_HOLDERS)?;
        let first = self.succession.first();
        let tenures = Tenure::all(first.genesis(), report.validator, &handovers);
        let is_present = |it: &&Tenure| it.after.is_some_and(|after| after.time_us >= seated_us);
        Ok(!tenures.iter().filter(is_present).any(|it| it.has_signed(first.id(), verdict, report)))
    }

    /// Whether the ledger alone shows that the slot has no verdict: it is open, or would take a block.
    fn is_undecided(&self, shard: u16, slot: u32) -> bool {
        let Some(ledger) = &self.ledger else { return false };
        let (units, salt, result, signature) = <_>::default();
        let message = Block { shard, slot, units, salt, result }.into();
        let admissibility = ledger.admissibility(&Entry::Block(Signed { message, signature }));
        let is_used = matches!(
            admissibility,
            Admissibility::Repeat
                | Admissibility::Refused(
                    Refusal::OtherBlock | Refusal::SlotTooOld(_) | Refusal::SlotsUsedUp
                )
        );
        !is_used || ledger.undecided_line(shard, slot).next().is_some()
    }

    /// The archive ties all that it gives or denies to its own tree. This ties that to the certificate.
    fn certified(&self) -> Result<&Archive, ErrorBody> {
        let Header { verdict_count, verdict_root, .. } = self.header();
        if verdict_count > 0 && self.is_certified.get().is_none() {
            if self.archive.frontier_at(verdict_count)?.root() != verdict_root {
                return Err(uncertified());
            }
            _ = self.is_certified.set(());
        }
        Ok(&self.archive)
    }

    fn covers(&self, verdict: &Verdict) -> bool {
        verdict.sequence < self.verdict_count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Certificate, Change, Digest};

    #[test]
    fn a_page_is_bounded_in_bytes_but_never_empty() {
        let count =
            |bytes| fill_page(std::iter::repeat_n("x".repeat(bytes), 100), PAGE_BYTES).len();
        assert_eq!([count(10), count(PAGE_BYTES / 4), count(2 * PAGE_BYTES)], [100, 3, 1]);
    }

    #[test]
    fn a_long_succession_is_neither_carried_nor_read_to_its_end() {
        let handover = Handover {
            header: Header::default(),
            view: 0,
            parent_view: 0,
            certificate: Certificate { signers: <_>::default(), signature: <_>::default() },
            stakes: Digest::default(),
            state: Digest::default(),
            changes: vec![Change::Producer { shard: 0, key: Digest::default() }],
        };
        let count = |count| {
            let all = std::iter::repeat_n(Ok::<_, ()>(handover.clone()), count);
            within_limit(all).unwrap().map(|fitting| fitting.len())
        };
        let most = PROOF_PARTS / 2;
        assert_eq!([0, most, most + 1, usize::MAX].map(count), [Some(0), Some(most), None, None]);
    }
}
