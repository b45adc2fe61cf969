//! Does what the [`Stock`] decides, and tells it what came of that.

use super::{
    DataSource, IsolatedSource,
    call::{Call, Cancel, Outcome, start_runtime},
    isolated::Errand,
    stock::{Action, Stock},
};
use crate::{Lanes, Output, Worker};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Block, BlockRef, Digest, LaneCount, PassCause, ValidatorId};
use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::{Arc, Mutex, Weak},
    time::Instant,
};
use tokio::{
    runtime,
    sync::{oneshot, watch},
    time::timeout,
};

type Source = Box<dyn Fn(Errand) -> Pin<Box<dyn Future<Output = Outcome> + Send>> + Send>;

/// Lanes that get each duty once its data has been fetched.
pub struct Fetcher {
    me: ValidatorId,
    lanes: LaneCount,
    depot: Arc<Mutex<Depot>>,
}

/// The threads of the node, the lanes and the runtime take turns at it. None waits meanwhile.
struct Depot {
    this: Weak<Mutex<Self>>,
    stock: Stock,
    lanes: Lanes,
    source: Source,
    /// Dropping one cancels its fetch.
    fetches: BTreeMap<BlockRef, watch::Sender<()>>,
    runtime: runtime::Handle,
    /// Dropping it ends the runtime.
    _running: oneshot::Sender<()>,
}

impl Fetcher {
    /// With the source on threads of the node, which survives only the panics of the calls themselves.
    pub fn start(lanes: Lanes, source: impl DataSource) -> io::Result<Self> {
        let held = source.held().map_err(|error| {
            io::Error::other(format!("cannot list the blocks' data that was fetched: {error}"))
        })?;
        let source = Arc::new(source);
        let source: Source = Box::new(move |Errand { call, cancel, .. }| {
            let (deadline, hang) = (call.deadline(), call.hang());
            let outcome = call.make(source.clone(), cancel);
            Box::pin(async move { timeout(deadline, outcome).await.unwrap_or(Err(hang)) })
        });
        Self::new(lanes, source, |depot| depot.stock.note_held(held))
    }

    pub fn start_isolated(lanes: Lanes, source: IsolatedSource) -> io::Result<Self> {
        let source = Arc::new(source);
        let kept = source.clone();
        let source: Source = Box::new(move |errand| {
            let source = source.clone();
            Box::pin(async move { source.run(errand).await })
        });
        Self::new(lanes, source, |depot| {
            depot.runtime.spawn(async move { kept.keep_open().await });
            depot.list();
        })
    }

    fn new(lanes: Lanes, source: Source, begin: impl FnOnce(&mut Depot)) -> io::Result<Self> {
        let (me, count, (runtime, _running)) = (lanes.me, lanes.lanes(), start_runtime()?);
        let depot = Arc::new_cyclic(|this: &Weak<_>| {
            let (this, shared) = (this.clone(), this.clone());
            let doubt = move |block| update(&shared, |depot| depot.stock.note_doubt(block));
            lanes.place.team().fetch_again = Some(Arc::new(doubt));
            let (stock, fetches) = (Stock::new(me), BTreeMap::new());
            Mutex::new(Depot { this, stock, lanes, source, fetches, runtime, _running })
        });
        update(&Arc::downgrade(&depot), begin);
        Ok(Self { me, lanes: count, depot })
    }
}

impl Worker for Fetcher {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        let agenda = planner.agenda(ledger, self.me);
        update(&Arc::downgrade(&self.depot), |depot| depot.stock.follow(ledger, agenda));
    }

    fn lanes(&self) -> LaneCount {
        self.lanes
    }
}

/// Tells the stock some news, and does what follows from it.
fn update(shared: &Weak<Mutex<Depot>>, news: impl FnOnce(&mut Depot)) {
    let Some(depot) = shared.upgrade() else { return };
    let depot = &mut *depot.lock().expect("nothing panics under this lock");
    news(depot);
    depot.lanes.place.team().being_fetched = depot.stock.doubted();
    depot.lanes.post(depot.stock.ready_agenda());
    for action in depot.stock.actions() {
        match action {
            Action::Fetch { block, holders, doubts_source } => {
                depot.fetch(block, holders, doubts_source);
            }
            Action::Cancel(block) => drop(depot.fetches.remove(&block)),
            Action::Pass(block) => depot.pass(block),
            Action::Release(salt) => depot.release(salt),
        }
    }
    depot.lanes.stats.publish_fetches(depot.stock.figures());
}

impl Depot {
    fn fetch(&mut self, block: Block, holders: Vec<ValidatorId>, doubts_source: bool) {
        let (reference, (wanted, cancel)) = (block.reference(), Cancel::new());
        self.fetches.insert(reference, wanted);
        let (call, shared, began) =
            (Call::Fetch(block, holders), self.this.clone(), Instant::now());
        let tell = Box::new(move |progress| {
            update(&shared, |depot| depot.stock.note_progress(reference, progress));
        });
        self.send(Errand { call, cancel, doubts_source, tell }, move |depot, outcome| {
            depot.fetches.remove(&reference);
            depot.stock.note_fetch(
                reference,
                outcome.map(drop),
                began.elapsed().as_micros() as u64,
            );
        });
    }

    fn pass(&self, block: BlockRef) {
        if let Some(outputs) = self.lanes.outputs.upgrade() {
            let pass = Output::Pass(block, PassCause::Unavailable);
            self.runtime.spawn(async move { outputs.send(pass).await });
        }
    }

    fn release(&self, salt: Digest) {
        self.call(Call::Release(salt), move |depot, outcome| {
            if let Err(error) = outcome {
                tracing::warn!(%salt, %error, "could not release a block's data; a restart tries again");
            }
            depot.stock.note_release();
        });
    }

    fn list(&self) {
        self.call(Call::Held, |depot, outcome| {
            if let Err(error) = &outcome {
                tracing::error!(%error, "cannot list the blocks' data that was fetched, so it stays");
            }
            depot.stock.note_held(outcome.unwrap_or_default());
        });
    }

    /// For those that are never cancelled.
    fn call(&self, call: Call, then: impl FnOnce(&mut Self, Outcome) + Send + 'static) {
        let ((wanted, cancel), tell) = (Cancel::new(), Box::new(drop));
        self.send(Errand { call, cancel, doubts_source: false, tell }, move |depot, outcome| {
            drop(wanted);
            then(depot, outcome);
        });
    }

    fn send(&self, errand: Errand, then: impl FnOnce(&mut Self, Outcome) + Send + 'static) {
        let (outcome, shared) = ((self.source)(errand), self.this.clone());
        self.runtime.spawn(async move {
            let outcome = outcome.await;
            update(&shared, |depot| then(depot, outcome));
        });
    }
}
