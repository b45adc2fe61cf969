//! The threads on which a [`DataSource`] works.

use super::{
    DataSource,
    stock::{Action, Stock},
};
use crate::{Lanes, LocalError, Output, Worker, panics::caught, thread::NICENESS};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Block, BlockRef, Digest, LaneCount, PassCause, ValidatorId};
use rustix::process::{getpriority_process, setpriority_process};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{Arc, Mutex, Weak},
    thread,
    time::{Duration, Instant},
};
use tokio::{runtime, sync::oneshot, time::sleep};

/// For one try. By then the validator has passed on the block, unless the log stands still.
pub const LONGEST_FETCH: Duration = Duration::from_secs(30);
const THREAD_NAME: &str = "lattice-data";
/// The stock bounds the fetches. A pool that made one wait for another would let shards delay each other.
const MOST_THREADS: usize = 1 << 20;

/// Whether this thread works for a [`DataSource`], whose panic need not end the process.
pub fn is_data_thread() -> bool {
    thread::current().name() == Some(THREAD_NAME)
}

/// Lanes that get each duty once its data has been fetched.
pub struct Fetcher<S> {
    me: ValidatorId,
    lanes: LaneCount,
    depot: Arc<Mutex<Depot<S>>>,
}

/// The node's thread and the source's take turns at it. None waits or calls the source meanwhile.
struct Depot<S> {
    stock: Stock,
    lanes: Lanes,
    source: Arc<S>,
    /// Dropping one cancels its fetch.
    fetches: BTreeMap<BlockRef, oneshot::Sender<()>>,
    runtime: runtime::Handle,
    /// Dropping it ends the runtime.
    _running: oneshot::Sender<()>,
}

impl<S: DataSource> Fetcher<S> {
    pub fn start(lanes: Lanes, source: S) -> io::Result<Self> {
        let held = source.held().map_err(|error| {
            io::Error::other(format!("cannot list the blocks' data that was fetched: {error}"))
        })?;
        let (me, count, (runtime, _running)) = (lanes.me, lanes.lanes(), start_runtime()?);
        let (stock, source, fetches) = (Stock::new(me, held), Arc::new(source), BTreeMap::new());
        let depot = Depot { stock, lanes, source, fetches, runtime, _running };
        Ok(Self { me, lanes: count, depot: Arc::new(Mutex::new(depot)) })
    }
}

impl<S: DataSource> Worker for Fetcher<S> {
    fn observe(&mut self, ledger: &Ledger, planner: &Planner) {
        let agenda = planner.agenda(ledger, self.me);
        update(&Arc::downgrade(&self.depot), |depot| depot.stock.follow(ledger, agenda));
    }

    fn lanes(&self) -> LaneCount {
        self.lanes
    }
}

/// One thread drives the sockets and timers of all fetches.
fn start_runtime() -> io::Result<(runtime::Handle, oneshot::Sender<()>)> {
    let niceness = getpriority_process(None)? + NICENESS;
    // It fails only if the thread has a lower priority already.
    let make_way = move || _ = setpriority_process(None, niceness);
    let runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MOST_THREADS)
        .thread_name(THREAD_NAME)
        .on_thread_start(make_way)
        .build()?;
    let (handle, (running, ended)) = (runtime.handle().clone(), oneshot::channel());
    thread::Builder::new().name(THREAD_NAME.into()).spawn(move || {
        make_way();
        _ = runtime.block_on(ended);
        runtime.shutdown_background();
    })?;
    Ok((handle, running))
}

/// Tells the stock some news, and does what follows from it.
fn update<S: DataSource>(shared: &Weak<Mutex<Depot<S>>>, news: impl FnOnce(&mut Depot<S>)) {
    let Some(depot) = shared.upgrade() else { return };
    let depot = &mut *depot.lock().expect("nothing panics under this lock");
    news(depot);
    depot.lanes.post(depot.stock.ready_agenda());
    for action in depot.stock.actions() {
        match action {
            Action::Fetch(block, holders) => depot.fetch(shared.clone(), block, holders),
            Action::Cancel(block) => drop(depot.fetches.remove(&block)),
            Action::Pass(block) => depot.pass(block),
            Action::Release(salts) => depot.release(shared.clone(), salts),
        }
    }
    depot.lanes.stats.publish_fetches(depot.stock.figures());
}

impl<S: DataSource> Depot<S> {
    fn fetch(&mut self, shared: Weak<Mutex<Self>>, block: Block, holders: Vec<ValidatorId>) {
        let (reference, (wanted, cancelled)) = (block.reference(), oneshot::channel());
        self.fetches.insert(reference, wanted);
        let (source, runtime, began) = (self.source.clone(), self.runtime.clone(), Instant::now());
        self.runtime.spawn_blocking(move || {
            let fetch = async {
                tokio::select! {
                    biased;
                    _ = cancelled => Err("it is no longer needed".into()),
                    outcome = source.fetch(&block, &holders) => outcome,
                    () = sleep(LONGEST_FETCH) => Err(format!("it took over {LONGEST_FETCH:?}").into()),
                }
            };
            let outcome = guarded(|| runtime.block_on(fetch));
            update(&shared, |depot| {
                depot.fetches.remove(&reference);
                depot.stock.note_fetch(reference, outcome, began.elapsed().as_micros() as u64);
            });
        });
    }

    fn pass(&self, block: BlockRef) {
        if let Some(outputs) = self.lanes.outputs.upgrade() {
            let pass = Output::Pass(block, PassCause::Unavailable);
            self.runtime.spawn(async move { outputs.send(pass).await });
        }
    }

    fn release(&self, shared: Weak<Mutex<Self>>, salts: BTreeSet<Digest>) {
        let source = self.source.clone();
        self.runtime.spawn_blocking(move || {
            for salt in salts {
                if let Err(error) = guarded(|| source.release(&salt)) {
                    tracing::warn!(%salt, %error, "could not release a block's data; a restart tries again");
                }
            }
            update(&shared, |depot| depot.stock.note_release());
        });
    }
}

fn guarded(call: impl FnOnce() -> Result<(), LocalError>) -> Result<(), LocalError> {
    caught(call).map_err(|text| format!("the data source panicked: {text}"))?
}
