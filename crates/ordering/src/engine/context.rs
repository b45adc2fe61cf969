//! The runtime that the engine sees: the node's own Tokio tasks, a monotonic clock, seeded
//! randomness and [`Blobs`]. The stock runtime reads the wall clock, syncs eight times a view and
//! starts threads of its own; this one also runs unchanged in paused time, for simulation.

use super::blobs::{Blobs, OpenBlob};
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::{Signal, Stopper},
    telemetry::metrics::{Metric, Registered},
};
use rand::{Rng, SeedableRng, TryCryptoRng, TryRng, rngs::StdRng};
use std::{
    convert::Infallible,
    fmt::Display,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};
use tokio::{task::AbortHandle, time::Instant};

/// Far enough from zero that the engine can subtract its timeouts from the present.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

struct Shared {
    rng: StdRng,
    stopper: Stopper,
    tasks: Vec<AbortHandle>,
}

#[derive(Clone)]
pub struct Context {
    started: Instant,
    blobs: Blobs,
    shared: Arc<Mutex<Shared>>,
}

impl Context {
    pub fn new(blobs: Blobs, seed: [u8; 32]) -> Self {
        let shared =
            Shared { rng: StdRng::from_seed(seed), stopper: Stopper::new(), tasks: vec![] };
        Self { started: Instant::now(), blobs, shared: Arc::new(Mutex::new(shared)) }
    }

    pub fn abort_tasks(&self) {
        let tasks = std::mem::take(&mut self.lock().tasks);
        tasks.iter().for_each(AbortHandle::abort);
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no holder panics")
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _: &'static str) -> Self {
        self.clone()
    }

    fn with_attribute(self, _: &'static str, _: impl Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let task = tokio::spawn(task(self.clone()));
        let tasks = &mut self.lock().tasks;
        tasks.retain(|task| !task.is_finished());
        tasks.push(task.abort_handle());
        Handle::from_future(async { task.await.map_err(|_| Error::Exited) })
    }

    async fn stop(self, _: i32, _: Option<Duration>) -> Result<(), Error> {
        self.abort_tasks();
        Ok(())
    }

    fn stopped(&self) -> Signal {
        self.lock().stopper.stopped()
    }
}

/// The engine's metrics have a series for each peer, and are not exported.
impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + CLOCK_START + self.started.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        tokio::time::sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + use<> {
        tokio::time::sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.lock().rng.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.lock().rng.next_u64())
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.lock().rng.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}

/// The engine uses one partition.
impl Storage for Context {
    type Blob = OpenBlob;

    async fn open_versioned(
        &self,
        _: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenBlob, u64, BlobVersion), Error> {
        let (blob, size) = self.blobs.open(name);
        Ok((blob, size, *versions.end()))
    }

    async fn remove(&self, _: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = name.map_or_else(|| self.blobs.names(), |name| vec![name.to_vec()]);
        names.into_iter().for_each(|name| self.blobs.remove(name));
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, Error> {
        Ok(self.blobs.names())
    }
}
