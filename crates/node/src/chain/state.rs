//! What executing one batch gives: the ledger, and the header that commits to it.

use super::{SNAPSHOT_HEIGHTS, stakes_in};
use crate::{body::Body, log_time::Drift};
use bytes::Bytes;
use lattice_frozen::{FrozenLedger, LAST_FROZEN_PROTOCOL};
use lattice_ledger::{Chance, Effects, Ledger};
use lattice_ordering::{starts_term, term_of};
use lattice_planner::Planner;
use lattice_protocol::{
    Change, Checkpoint, Committee, Digest, Entry, Header, PROTOCOL_VERSION, SnapshotParts, Work,
    merkle::Frontier,
};
use std::sync::{Arc, LazyLock};
use tokio::time::Instant;

/// The ledger after one batch.
#[derive(Debug)]
pub struct State {
    pub header: Header,
    pub digest: Digest,
    /// At a height of an earlier protocol, the ledger that this one would take over.
    pub ledger: Arc<Ledger>,
    /// At a height of an earlier protocol, the ledger that its header commits to.
    frozen: Option<FrozenLedger>,
    pub entries: Arc<Vec<Entry>>,
    pub effects: Arc<Effects>,
    pub drift: Drift,
    /// Like the drift, it is no part of the agreed state. So no proposal or vote waits for it.
    pub planner: LazyLock<Planner, Box<dyn FnOnce() -> Planner + Send>>,
    verdicts: Frontier,
    /// At a snapshot height.
    pub(super) encoded: Option<Bytes>,
}

/// The ledger as a header commits to it.
enum Hashed {
    Frozen(FrozenLedger),
    Current(Arc<Ledger>),
}

impl Hashed {
    fn snapshot(&self, height: u64, verdicts: &Frontier) -> Bytes {
        match self {
            Self::Frozen(ledger) => ledger.snapshot(height, verdicts).into(),
            Self::Current(ledger) => {
                let stakes = Checkpoint::digest_of_stakes(stakes_in(ledger));
                let changes = Change::digest_of(ledger.handover().unwrap_or_default());
                let mut head = Checkpoint::head(height, &stakes, &changes);
                head.extend(Checkpoint::work_head(&Work::digest_of(ledger.all_work())));
                head.extend(Checkpoint::heads_head(&Checkpoint::root_of_heads(ledger.heads())));
                postcard::to_extend(&(ledger, verdicts), head)
                    .expect("a ledger is plain data")
                    .into()
            }
        }
    }
}

/// Whether today's ledger runs this protocol. One that leaves the ledger as it is need not freeze it.
fn is_todays(protocol: u16) -> bool {
    LAST_FROZEN_PROTOCOL < protocol && protocol <= PROTOCOL_VERSION
}

fn chance_of(view: u64, beacon: Digest) -> Chance {
    Chance { beacon, term: term_of(view), starts_term: starts_term(view) }
}

impl State {
    pub fn genesis(committee: &Committee, now: Instant) -> Self {
        let verdicts = Frontier::default();
        let genesis = committee.genesis();
        let header = Header {
            version: genesis.version,
            parent: *committee.id(),
            verdict_root: verdicts.root(),
            ..<_>::default()
        };
        let ledger = FrozenLedger::genesis(genesis).map(Hashed::Frozen).unwrap_or_else(|| {
            let ledger = Ledger::new(&genesis.rules).with_reference(genesis.reference_probe_ns);
            Hashed::Current(Arc::new(
                ledger
                    .with_stakes(&genesis.stakes)
                    .with_heads(&genesis.heads)
                    .with_data_rules(genesis.data),
            ))
        });
        Self::at(header, ledger, verdicts, now)
    }

    /// From the bytes that `header.snapshot` names.
    pub(super) fn decode(header: Header, bytes: &[u8], now: Instant) -> Option<Self> {
        let bytes = SnapshotParts::read(bytes).map_or(bytes, |parts| parts.encoded);
        if is_todays(header.version) {
            let (ledger, verdicts) = postcard::from_bytes(bytes).ok()?;
            return Some(Self::at(header, Hashed::Current(ledger), verdicts, now));
        }
        let (ledger, verdicts) = FrozenLedger::decode(header.version, bytes)?;
        Some(Self::at(header, Hashed::Frozen(ledger), verdicts, now))
    }

    fn at(header: Header, ledger: Hashed, verdicts: Frontier, now: Instant) -> Self {
        let (ledger, frozen) = match ledger {
            Hashed::Frozen(old) => (Arc::new(old.inheritance().into()), Some(old)),
            Hashed::Current(ledger) => (ledger, None),
        };
        Self {
            header,
            digest: header.digest(),
            ledger,
            frozen,
            planner: LazyLock::new(Box::new(Planner::default)),
            entries: Arc::default(),
            effects: Arc::default(),
            drift: if header.height == 0 { Drift::none(now) } else { Drift::unknown(now) },
            verdicts,
            encoded: None,
        }
    }

    pub fn verdicts(&self) -> &Frontier {
        &self.verdicts
    }

    /// See [`Ledger::has_motion_outdated_by`].
    pub fn may_keep_outdated_motions(&self) -> bool {
        self.header.version < 6
    }

    /// Whether this height's leader should not go on to `view`. Skip lists age in terms, so while one
    /// is awaited a term has a single height.
    pub fn ends_term_before(&self, view: u64) -> bool {
        term_of(self.header.view) == term_of(view) && self.planner.wants_short_terms()
    }

    /// Those that this validator would give so many `blocks` in a child, where its beacon for `view` has this `seed`.
    pub fn choose_windows(&self, view: u64, seed: Digest, blocks: usize) -> Vec<u8> {
        self.planner.choose_windows(&self.ledger, chance_of(view, seed), blocks)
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
        let version = PROTOCOL_VERSION;
        self.apply(Header { version, view, time_us, body: body_digest, ..self.header }, body, drift)
    }

    fn apply(&self, proposed: Header, body: Body, drift: Drift) -> Self {
        let (mut ledger, Header { view, time_us, .. }) = (Ledger::clone(&self.ledger), proposed);
        let chance = chance_of(view, body.seed());
        let mut effects =
            ledger.apply_choosing(&body.windows, time_us, chance, &body.entries, &body.skipped);
        if body.is_crowded {
            effects.alarms.extend(ledger.note_crowding());
        }
        ledger.call_toss(&body.toss);
        if body.puts_off_changes {
            ledger.put_off_changes(self.header.height + 1);
        }
        if body.drops_doubtful_motions && self.may_keep_outdated_motions() {
            ledger.drop_doubtful_motions();
        }
        effects.petitions = ledger.govern(self.header.height + 1, &body.petitions);
        self.followed_by(proposed, Hashed::Current(Arc::new(ledger)), effects, body.entries, drift)
    }

    /// The child that a quorum approved, by the protocol that its header names. `None` if that
    /// protocol cannot follow this height's.
    pub(super) fn certified_child(
        &self,
        header: &Header,
        body: &[u8],
        drift: Drift,
    ) -> Option<Self> {
        if is_todays(header.version) {
            return Some(self.apply(*header, Body::decode(body)?, drift));
        }
        let (ledger, replayed) = self.frozen.as_ref()?.replay(header, body)?;
        // Entries are kept for the clients that wait on them, and those of an earlier build are gone.
        Some(self.followed_by(*header, Hashed::Frozen(ledger), replayed.into(), Vec::new(), drift))
    }

    /// Takes from `proposed` only what a leader chooses: the version, view, time and body.
    fn followed_by(
        &self,
        proposed: Header,
        ledger: Hashed,
        effects: Effects,
        entries: Vec<Entry>,
        drift: Drift,
    ) -> Self {
        let (Header { version, view, time_us, .. }, mut verdicts) =
            (proposed, self.verdicts.clone());
        effects.verdicts.iter().for_each(|verdict| verdicts.push(verdict.leaf(), |_, _| {}));
        let height = self.header.height + 1;
        let encoded =
            height.is_multiple_of(SNAPSHOT_HEIGHTS).then(|| ledger.snapshot(height, &verdicts));
        let header = Header {
            version,
            height,
            view,
            time_us,
            parent: self.digest,
            body: proposed.body,
            snapshot: encoded
                .as_ref()
                .map_or(self.header.snapshot, |bytes| Checkpoint::digest_of_snapshot(bytes)),
            verdict_count: verdicts.size(),
            verdict_root: verdicts.root(),
        };
        let state = Self::at(header, ledger, verdicts, drift.seen);
        let (entries, effects) = (Arc::new(entries), Arc::new(effects));
        let (mut planner, ledger, news) =
            (Planner::clone(&self.planner), state.ledger.clone(), effects.clone());
        let plan = move || {
            planner.follow(&ledger, &news);
            planner
        };
        Self { entries, effects, drift, encoded, planner: LazyLock::new(Box::new(plan)), ..state }
    }
}
