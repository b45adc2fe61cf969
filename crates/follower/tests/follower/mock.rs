//! An upstream that holds every validator's key, and so can certify any history. It serves that
//! through a validator's own routes and limits.

use axum::{Json, Router, routing::get};
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use lattice_api::{
    Proved, Source, limits,
    wire::{ErrorBody, Status},
};
use lattice_protocol::{
    Certificate, Change, Checkpoint, Committee, Digest, Finality, Genesis, Handover, HeadProof,
    Header, Rules, Secret, StakeProof, Verdict, VoteKind, WorkProof,
};
use lattice_store::{Archive, Disk, StoredSuccession};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::watch;

pub const SEED: u64 = 5;
pub const STAKES: [u64; 4] = [1, 2, 3, 4];

pub struct Mock {
    pub archive: Archive,
    state: watch::Sender<State>,
}

#[derive(Clone)]
struct State {
    succession: Arc<StoredSuccession>,
    finality: Option<Finality>,
    /// By seat.
    keys: Arc<Vec<Secret>>,
}

pub fn genesis(validators: u16, shards: u16) -> Arc<Committee> {
    let rules = Rules { validators, shards, backers: 1, checkers: 1, ..Rules::default() };
    let genesis = Genesis::for_test(SEED, rules, |seat| format!("127.0.0.1:{}", 7600 + seat));
    Committee::new(genesis).unwrap().into()
}

/// That of every height which ends no era. It holds [`STAKES`].
fn usual_snapshot() -> Digest {
    let (stakes, (height, changes, state)) = (Checkpoint::digest_of_stakes(STAKES), <_>::default());
    Checkpoint { height, stakes, changes, state }.digest()
}

impl State {
    fn header(&self) -> Header {
        self.finality.as_ref().map(|finality| finality.header).unwrap_or_default()
    }

    fn certify(&mut self, archive: &Archive, snapshot: Digest) -> Finality {
        let (last, committee, tree) =
            (self.header(), self.succession.current(), archive.frontier());
        let header = Header {
            height: last.height + 1,
            view: committee.first_view().max(last.view) + 1,
            time_us: last.time_us + 1,
            parent: last.digest(),
            snapshot,
            verdict_count: tree.size(),
            verdict_root: tree.root(),
            ..last
        };
        let history = committee.history_at(header.view);
        let vote = VoteKind::Finalize.message(
            header.version,
            history,
            header.view,
            last.view,
            &header.digest(),
        );
        let quorum = committee.seats().ids().take(committee.seats().quorum());
        let votes = Vec::from_iter(quorum.map(|it| (it, self.keys[usize::from(it)].vote(&vote))));
        let certificate = Certificate::aggregate(&votes).unwrap();
        self.finality.insert(Finality { header, parent_view: last.view, certificate }).clone()
    }
}

impl Mock {
    pub fn new(genesis: &Arc<Committee>, disk: Arc<dyn Disk>) -> Arc<Self> {
        let archive = lattice_store::open(disk.clone(), genesis.id(), 0).unwrap().archive;
        let succession = StoredSuccession::open(genesis.clone(), disk).unwrap().into();
        let keys = genesis.seats().ids().map(|seat| Secret::test_validator(SEED, seat));
        let state = State { succession, finality: None, keys: Arc::new(keys.collect()) };
        Arc::new(Self { archive, state: watch::Sender::new(state) })
    }

    /// Makes a height final under this protocol, as the later ones are then too.
    #[allow(dead_code, reason = "the load tool shares this file")]
    pub fn switch_to(&self, version: u16) {
        self.state.send_modify(|it| it.finality.as_mut().unwrap().header.version = version);
        self.grow(&[]);
    }

    /// Makes a height with these verdicts final.
    pub fn grow(&self, verdicts: &[Verdict]) {
        self.grow_at(verdicts);
    }

    /// Returns the moment just before any client could see the height.
    pub fn grow_at(&self, verdicts: &[Verdict]) -> Instant {
        self.archive.append(verdicts).unwrap();
        let mut state = self.state.borrow().clone();
        state.certify(&self.archive, usual_snapshot());
        let shown = Instant::now();
        self.state.send_replace(state);
        shown
    }

    /// Ends the era by giving seat 0 a newcomer's keys.
    pub fn rotate(&self, newcomer: u16) {
        let secret = Secret::test_newcomer(SEED, newcomer);
        let changes = vec![Change::Keys { validator: 0, identity: secret.identity() }];
        self.end_era(changes, |keys| keys[0] = secret);
    }

    /// `rekey` gives the seats the keys that they have afterwards.
    pub fn end_era(&self, changes: Vec<Change>, rekey: impl FnOnce(&mut Vec<Secret>)) {
        let mut state = self.state.borrow().clone();
        let (height, zeros) = (state.header().height + 1, Digest::default());
        let checkpoint = Checkpoint {
            height,
            stakes: zeros,
            changes: Change::digest_of(&changes),
            state: zeros,
        };
        let Finality { header, parent_view, certificate } =
            state.certify(&self.archive, checkpoint.digest());
        let handover = Handover {
            header,
            view: header.view,
            parent_view,
            certificate,
            stakes: zeros,
            state: zeros,
            changes,
        };
        Arc::make_mut(&mut state.succession).push_checked(handover).unwrap();
        rekey(Arc::make_mut(&mut state.keys));
        state.certify(&self.archive, zeros);
        self.state.send_replace(state);
    }

    pub fn router(self: &Arc<Self>, others: Router) -> Router {
        let state = self.state.subscribe();
        let status = async move || {
            let (state, ready) = (state.borrow().clone(), true);
            let (network, era) = (*state.succession.first().id(), state.succession.current().era());
            Json(Status { network, era, ready, height: state.header().height, ..Status::default() })
        };
        lattice_api::proved_router(
            self.clone(),
            limits::VALIDATOR,
            others.route("/v1/status", get(status)),
        )
    }
}

impl Source for Mock {
    fn latest(&self) -> Proved {
        let State { finality, succession, .. } = self.state.borrow().clone();
        Proved::new(finality, succession, self.archive.clone(), None)
    }

    fn serving(&self, _: &dyn Fn(&Proved) -> bool) -> Result<Proved, ErrorBody> {
        Ok(self.latest())
    }

    fn confirmation(self: Arc<Self>) -> BoxFuture<'static, Result<(), ErrorBody>> {
        async { Ok(()) }.boxed()
    }

    fn heights(&self) -> BoxStream<'static, ()> {
        let mut state = self.state.subscribe();
        state.mark_changed();
        stream::unfold(state, async |mut it| it.changed().await.ok().map(|()| ((), it))).boxed()
    }

    fn stakes(&self) -> BoxFuture<'_, Result<Option<StakeProof>, ErrorBody>> {
        let (stakes, (height, changes, state, handovers)) = (STAKES.to_vec(), <_>::default());
        let finality = self.state.borrow().finality.clone();
        let proof = finality.map(|finality| StakeProof {
            height,
            stakes,
            changes,
            state,
            finality,
            handovers,
        });
        async { Ok(proof) }.boxed()
    }

    fn work(&self) -> BoxFuture<'_, Result<Option<WorkProof>, ErrorBody>> {
        async { Ok(None) }.boxed()
    }

    fn heads(&self) -> BoxFuture<'_, Result<Option<HeadProof>, ErrorBody>> {
        async { Ok(None) }.boxed()
    }

    fn final_age(&self) -> Duration {
        Duration::ZERO
    }

    fn since_last_turn(&self) -> Duration {
        Duration::ZERO
    }

    fn hops(&self) -> u8 {
        0
    }
}
