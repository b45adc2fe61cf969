//! What a follower's tasks and routes share, and when it may answer.

use crate::{
    forwarding::{Among, out_of_reach},
    horizon::{self, Rounds},
    lengths::Lengths,
    places::Places,
    polling,
    repeats::Repeats,
    snapshot::Openings,
    timers::{CONFIRMATION, STALLED_AFTER},
    upkeep,
    upstream::Upstream,
    vault::{Held, OpenError, Vault},
    witness::{self, Hearsay},
};
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream, FuturesUnordered},
};
use lattice_api::{
    Proved, Source, SpaceWatch,
    following::UpstreamState,
    wire::{ErrorBody, ErrorCode},
};
use lattice_node::Fork;
use lattice_protocol::{Committee, HeadProof, StakeProof, WorkProof, era_of};
use lattice_store::{Archive, Disk, StoreError};
use parking_lot::Mutex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::timeout};

pub struct Follower {
    /// Names this process in the requests that it forwards.
    pub(crate) id: u64,
    pub(crate) upstreams: Vec<Upstream>,
    pub(crate) archive: Archive,
    pub(crate) space: SpaceWatch,
    pub(crate) started: Instant,
    pub(crate) places: Places,
    pub(crate) repeats: Repeats,
    pub(crate) lengths: Lengths,
    pub(crate) rounds: Rounds,
    /// It has had all that was final at some moment since it started, or last stalled.
    pub(crate) has_caught_up: AtomicBool,
    pub(crate) dropped_log_lines: fn() -> u64,
    pub(crate) hearsay: Hearsay,
    openings: Openings,
    vault: Mutex<Vault>,
    /// While the vault is in use.
    writing_since: Mutex<Option<Instant>>,
    published: watch::Sender<Published>,
}

#[derive(Clone)]
struct Published {
    held: Arc<Held>,
    /// When this process last showed a new height.
    shown_at: Option<Instant>,
}

impl Follower {
    /// `upstreams` are URLs like `http://127.0.0.1:7700`. There is at least one.
    pub fn open(
        genesis: Arc<Committee>,
        disk: Arc<dyn Disk>,
        upstreams: &[String],
        dropped_log_lines: fn() -> u64,
    ) -> Result<Arc<Self>, OpenError> {
        let vault = Vault::open(genesis, disk)?;
        Ok(Arc::new(Self {
            id: rand::random(),
            upstreams: upstreams.iter().map(|url| Upstream::new(url)).collect::<Result<_, _>>()?,
            archive: vault.archive.clone(),
            space: SpaceWatch::default(),
            started: Instant::now(),
            places: Places::default(),
            repeats: Repeats::default(),
            lengths: Lengths::default(),
            rounds: Rounds::default(),
            has_caught_up: AtomicBool::new(false),
            dropped_log_lines,
            hearsay: Hearsay::default(),
            openings: Openings::default(),
            published: watch::Sender::new(Published {
                held: vault.held.clone().into(),
                shown_at: None,
            }),
            writing_since: Mutex::default(),
            vault: Mutex::new(vault),
        }))
    }

    /// Follows until the disk fails.
    pub async fn run(self: Arc<Self>) -> StoreError {
        self.space.start(self.archive.clone());
        let polls = self.upstreams.iter().map(|upstream| polling::poll(&self, upstream).boxed());
        let upkeep = [upkeep::keep_up(&self).boxed(), upkeep::fill_gaps(&self).boxed()];
        let tasks = polls.chain(upkeep).chain([horizon::watch(&self).map(Ok).boxed()]);
        let witnesses = self.upstreams.iter().map(|it| witness::testify(&self, it).map(Ok).boxed());
        let mut tasks = FuturesUnordered::from_iter(tasks.chain(witnesses));
        loop {
            match tasks.next().await.expect("one of them never ends") {
                // The task whose write failed first has the cause.
                Err(StoreError::Poisoned) => {}
                Err(failure) => return failure,
            }
        }
    }

    /// Uses the vault on a thread that may block, and then shows what it holds.
    pub(crate) async fn write<T: Send + 'static>(
        self: &Arc<Self>,
        write: impl FnOnce(&mut Vault) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let this = self.clone();
        blocking(move || {
            let mut vault = this.vault.lock();
            *this.writing_since.lock() = Some(Instant::now());
            let outcome = vault.unless_failed(write).inspect(|_| this.publish(&vault.held));
            *this.writing_since.lock() = None;
            outcome
        })
        .await
    }

    fn publish(&self, held: &Held) {
        self.published.send_if_modified(|published| {
            let is_news = published.held.shown != held.shown;
            published.held = held.clone().into();
            if is_news {
                published.shown_at = Some(Instant::now());
            }
            is_news
        });
    }

    pub(crate) fn held(&self) -> Arc<Held> {
        self.published.borrow().held.clone()
    }

    pub(crate) fn shown_at(&self) -> Option<Instant> {
        self.published.borrow().shown_at
    }

    /// Resolves once it serves this height.
    pub(crate) async fn reach(&self, height: u64) {
        _ = self.published.subscribe().wait_for(|it| it.held.header().height >= height).await;
    }

    pub(crate) fn is_stalled(&self) -> bool {
        self.shown_at().is_none_or(|at| at.elapsed() > STALLED_AFTER)
    }

    pub(crate) fn fork(&self, held: &Held) -> Option<Fork> {
        let has_rival =
            || self.upstreams.iter().any(|it| it.status().state == UpstreamState::Rival);
        held.fork.clone().map(|fork| Fork { is_outrun: self.is_stalled() && has_rival(), ..fork })
    }

    /// Why verdicts may be final that `held` lacks.
    pub(crate) fn doubt(&self, held: &Held) -> Option<ErrorBody> {
        let cause = match self.fork(held) {
            Some(fork) if fork.is_outrun => return Some(ErrorCode::Forked.because(fork)),
            _ if self.has_caught_up.load(Relaxed) && !self.is_stalled() => return None,
            _ if held.newest_header().verdict_count > self.archive.len() => {
                "the follower is fetching the history"
            }
            _ if self.is_stalled() => "no upstream of this follower has shown a new height lately",
            _ => match out_of_reach(self) {
                Some(cause) => return Some(cause),
                None => "the follower has yet to make sure that it has the newest height",
            },
        };
        Some(ErrorCode::CatchingUp.because(cause))
    }

    /// No proof can be made without them.
    pub(crate) fn lost_handovers(held: &Held) -> Option<String> {
        let (known, needed) = (held.succession.current().era(), era_of(held.header().view));
        (known < needed)
            .then(|| format!("the data folder has lost all but {known} of its {needed} handovers"))
    }

    fn proved(&self, held: &Held) -> Proved {
        Proved::new(
            held.shown.clone(),
            held.succession.clone(),
            self.archive.clone(),
            self.doubt(held),
        )
    }
}

pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("a panic ends the process")
}

impl Source for Follower {
    fn latest(&self) -> Proved {
        self.proved(&self.held())
    }

    fn serving(&self, has: &dyn Fn(&Proved) -> bool) -> Result<Proved, ErrorBody> {
        let held = self.held();
        if let Some(loss) = Self::lost_handovers(&held) {
            return Err(ErrorCode::Damaged.because(loss));
        }
        let proved = self.proved(&held);
        match proved.ensure_growing() {
            Err(doubt) if !has(&proved) => Err(doubt),
            _ => Ok(proved),
        }
    }

    /// Only a certificate that comes after the request shows that the follower is not cut off, and
    /// only a validator's word that the certificate is not an old one.
    fn confirmation(self: Arc<Self>) -> BoxFuture<'static, Result<(), ErrorBody>> {
        let next = self.held().newest_header().height + 1;
        let confirmed = async move {
            horizon::reach(&self, Among::Any).await?;
            self.reach(next).await;
            Ok(())
        };
        timeout(CONFIRMATION, confirmed)
            .map(|it| it.unwrap_or_else(|_| Err(horizon::unsure())))
            .boxed()
    }

    fn heights(&self) -> BoxStream<'static, ()> {
        let mut published = self.published.subscribe();
        published.mark_changed();
        stream::unfold(published, async |mut it| it.changed().await.ok().map(|()| ((), it))).boxed()
    }

    fn stakes(&self) -> BoxFuture<'_, Result<Option<StakeProof>, ErrorBody>> {
        self.openings.stakes.get(self).boxed()
    }

    fn work(&self) -> BoxFuture<'_, Result<Option<WorkProof>, ErrorBody>> {
        self.openings.work.get(self).boxed()
    }

    fn heads(&self) -> BoxFuture<'_, Result<Option<HeadProof>, ErrorBody>> {
        self.openings.heads.get(self).boxed()
    }

    fn final_age(&self) -> Duration {
        self.shown_at().unwrap_or(self.started).elapsed()
    }

    fn since_last_turn(&self) -> Duration {
        self.writing_since.lock().map(|since| since.elapsed()).unwrap_or_default()
    }

    fn hops(&self) -> u8 {
        let nearest = self.upstreams.iter().filter_map(Upstream::distance).min();
        nearest.map_or(u8::MAX, |hops| hops.saturating_add(1))
    }
}
