//! What executing one batch gives: the ledger, and the header that commits to it.

use super::SNAPSHOT_HEIGHTS;
use crate::{
    body::{Body, MAX_ENTRIES, next_entry_limit},
    log_time::Drift,
};
use bytes::Bytes;
use lattice_ledger::{Effects, Ledger};
use lattice_ordering::TERM_VIEWS;
use lattice_protocol::{Committee, Digest, Entry, Header, merkle::Frontier};
use std::sync::Arc;
use tokio::time::Instant;

/// Or a censor could stretch all eight views to their timeouts. Honest heights of 1.5 s fit.
const LONGEST_TERM_US: u64 = 9_000_000;

/// The ledger after one batch.
#[derive(Debug)]
pub struct State {
    pub header: Header,
    pub digest: Digest,
    pub ledger: Arc<Ledger>,
    pub entries: Vec<Entry>,
    pub effects: Arc<Effects>,
    pub drift: Drift,
    /// For this node's own proposals. Like the drift, it is no part of the agreed state.
    pub entry_limit: usize,
    /// The log time of the first height of this leader's term, or of a snapshot within it.
    term_began_us: u64,
    verdicts: Frontier,
    /// At a snapshot height.
    pub(super) encoded: Option<Bytes>,
}

impl State {
    pub fn genesis(committee: &Committee, now: Instant) -> Self {
        let verdicts = Frontier::default();
        let header =
            Header { parent: *committee.id(), verdict_root: verdicts.root(), ..<_>::default() };
        Self::at(header, Ledger::new(committee.rules()), verdicts, now)
    }

    pub(super) fn at(header: Header, ledger: Ledger, verdicts: Frontier, now: Instant) -> Self {
        Self {
            header,
            digest: header.digest(),
            ledger: Arc::new(ledger),
            entries: Vec::new(),
            effects: Arc::default(),
            drift: Drift::none(now),
            entry_limit: MAX_ENTRIES,
            term_began_us: header.time_us,
            verdicts,
            encoded: None,
        }
    }

    fn shares_term(&self, view: u64) -> bool {
        self.header.view.div_ceil(TERM_VIEWS) == view.div_ceil(TERM_VIEWS)
    }

    /// Whether this height's leader has had its time, and may not go on to `view`.
    pub fn ends_term_before(&self, view: u64) -> bool {
        self.shares_term(view) && self.header.time_us - self.term_began_us >= LONGEST_TERM_US
    }

    /// Applies `body`, whose digest is `body_digest`, and works out the header that follows.
    pub fn child(
        &self,
        view: u64,
        time_us: u64,
        body_digest: Digest,
        body: Body,
        drift: Drift,
    ) -> Self {
        let (mut ledger, mut verdicts) = (Ledger::clone(&self.ledger), self.verdicts.clone());
        let effects = ledger.apply(time_us, &body.seed(), &body.entries);
        effects.verdicts.iter().for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
        let height = self.header.height + 1;
        let encoded = height.is_multiple_of(SNAPSHOT_HEIGHTS).then(|| {
            Bytes::from(postcard::to_stdvec(&(&ledger, &verdicts)).expect("a ledger is plain data"))
        });
        let header = Header {
            height,
            view,
            time_us,
            parent: self.digest,
            body: body_digest,
            snapshot: encoded.as_ref().map_or(self.header.snapshot, |bytes| Digest::of(&[bytes])),
            verdict_count: verdicts.size(),
            verdict_root: verdicts.root(),
        };
        let (entries, effects) = (body.entries, Arc::new(effects));
        let entry_limit =
            next_entry_limit(self.entry_limit, time_us.saturating_sub(self.header.time_us));
        Self {
            entries,
            effects,
            drift,
            entry_limit,
            term_began_us: if self.shares_term(view) { self.term_began_us } else { time_us },
            encoded,
            ..Self::at(header, ledger, verdicts, drift.seen)
        }
    }
}
