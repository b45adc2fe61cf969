//! A [`DataSource`](super::DataSource) is someone else's code on hostile input, so it too works outside
//! the node. All calls share one process, which keeps the source's connections. If that ends, each call
//! that was under way is made again in a process of its own, so only the one that is to blame fails.

use super::{
    call::{Call, Cancel, Outcome},
    need::Progress,
    process::{Death, Opened, SourceProcess},
};
use crate::{LocalError, child::START_LIMIT, job::back_off_us};
use std::{
    collections::BTreeMap,
    process::Command,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};
use tokio::{
    sync::{RwLock, watch},
    task::spawn_blocking,
    time::sleep,
};

/// For so long after one of its calls has ended a process, none of a shard's gets into the shared one.
const KEPT_APART_FOR: Duration = Duration::from_secs(600);
/// Opening the source again may take this long, and so many times what it took at first.
const REOPENING: (Duration, u32) = (Duration::from_secs(10), 4);

/// An executor's data source, open in another process.
pub struct IsolatedSource {
    command: Box<dyn Fn() -> Command + Send + Sync>,
    opening_limit: Duration,
    first: Mutex<Option<Opened>>,
    shared: watch::Sender<Option<SourceProcess>>,
    /// Held for writing by a call that must have the shared process to itself.
    company: RwLock<()>,
    /// When each shard's fetches last ended a process. `None` stands for all other calls.
    deaths: Mutex<BTreeMap<Option<u16>, Instant>>,
}

/// A call, and its ties to whoever wants it made.
pub(super) struct Errand {
    pub call: Call,
    pub cancel: Cancel,
    /// It has failed so often that the source itself may be broken.
    pub doubts_source: bool,
    pub tell: Box<dyn Fn(Progress) + Send + Sync>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl IsolatedSource {
    /// Waits until it is open. `command` must lead to [`serve_source`](super::serve_source). `None` if
    /// the executor has no source.
    pub fn open(
        command: impl Fn() -> Command + Send + Sync + 'static,
    ) -> Result<Option<Self>, LocalError> {
        let began = Instant::now();
        Ok(Opened::within(START_LIMIT, command())?.map(|first| Self {
            command: Box::new(command),
            opening_limit: REOPENING.0 + REOPENING.1 * began.elapsed(),
            first: Mutex::new(Some(first)),
            shared: <_>::default(),
            company: <_>::default(),
            deaths: <_>::default(),
        }))
    }

    /// Lets go of the source's locks and ports until its first call.
    pub fn close(&self) {
        lock(&self.first).take();
    }

    pub(super) async fn run(&self, errand: Errand) -> Outcome {
        let shard = if let Call::Fetch(block, _) = &errand.call { Some(block.shard) } else { None };
        let is_apart =
            lock(&self.deaths).get(&shard).is_some_and(|at| at.elapsed() < KEPT_APART_FOR);
        let ended = if is_apart { self.alone(&errand).await } else { self.shared(&errand).await };
        ended.unwrap_or_else(|(Death::Hang(how) | Death::Unexplained(how))| {
            lock(&self.deaths).insert(shard, Instant::now());
            Err(how)
        })
    }

    async fn shared(&self, errand: &Errand) -> Result<Outcome, Death> {
        match self.in_shared_process(errand, self.company.read()).await {
            Err(Death::Unexplained(how)) => {
                tracing::warn!("{how}; making a call again in a process of its own");
                (errand.tell)(Progress::Lost);
                self.alone(errand).await
            }
            Ok(Err(error)) if errand.doubts_source => self.second_opinion(errand, error).await,
            ended => ended,
        }
    }

    /// A source that locks its store opens only once, so there the call waits for the others to end.
    async fn alone(&self, errand: &Errand) -> Result<Outcome, Death> {
        match self.in_own_process(errand).await {
            Some(ended) => ended,
            None => self.in_shared_process(errand, self.company.write()).await,
        }
    }

    /// A process that has run out of memory or files, or has a poisoned lock, fails for ever. That
    /// shows when it fails even on data that a new one has just stored.
    async fn second_opinion(&self, errand: &Errand, error: String) -> Result<Outcome, Death> {
        let Some(opinion) = self.in_own_process(errand).await.transpose()? else {
            // Where no second one opens, a new one can only take its place, if that costs no other call.
            if let Ok(_alone) = self.company.try_write() {
                self.shared.send_replace(None);
            }
            return Ok(Err(error));
        };
        if opinion.is_ok()
            && let Ok(Err(error)) = self.in_shared_process(errand, self.company.read()).await
        {
            tracing::warn!(%error, "replacing the data source's process, since a new one does not fail");
            self.shared.send_replace(None);
        }
        Ok(opinion)
    }

    async fn in_own_process(&self, errand: &Errand) -> Option<Result<Outcome, Death>> {
        (errand.tell)(Progress::HeldUp);
        let process = self.reopen(self.opening_limit).await.ok()?;
        (errand.tell)(Progress::Asked);
        let ended = process.make(&errand.call, &errand.cancel).await;
        process.end().await;
        Some(ended)
    }

    async fn in_shared_process(
        &self,
        errand: &Errand,
        turn: impl Future,
    ) -> Result<Outcome, Death> {
        (errand.tell)(Progress::HeldUp);
        let (_turn, process) = tokio::select! {
            ready = async { (turn.await, self.shared_process().await) } => ready,
            why = errand.cancel.comes() => return Ok(Err(why)),
        };
        (errand.tell)(Progress::Asked);
        let ended = process.make(&errand.call, &errand.cancel).await;
        match (&ended, &errand.call) {
            // It ends once its other calls have, so that none has to begin its time anew.
            (Err(Death::Hang(_)), Call::Fetch(..)) => {
                self.shared
                    .send_if_modified(|shared| shared.take_if(|it| it.is(&process)).is_some());
            }
            // It could yet delete what the next fetch stores.
            (Err(Death::Hang(_)), _) => process.end().await,
            _ => {}
        }
        ended
    }

    async fn shared_process(&self) -> SourceProcess {
        let mut shared = self.shared.subscribe();
        let open = shared.wait_for(|it| it.as_ref().is_some_and(|it| !it.has_ended())).await;
        open.ok().and_then(|it| it.clone()).expect("the sender is here, and has a process")
    }

    /// Replaces the shared process whenever it ends. It never returns.
    pub(super) async fn keep_open(&self) {
        let (mut failures, mut shared) = (0, self.shared.subscribe());
        loop {
            let pause = sleep(Duration::from_micros(back_off_us(failures + 1)));
            match self.reopen((self.opening_limit * (failures + 1)).min(START_LIMIT)).await {
                Ok(process) => {
                    failures = 0;
                    self.shared.send_replace(Some(process.clone()));
                    tokio::select! {
                        () = process.ends() => {}
                        _ = shared.wait_for(Option::is_none) => {}
                    }
                }
                Err(error) => {
                    if failures == 0 {
                        tracing::error!(%error, "cannot open the data source again");
                    }
                    failures += 1;
                }
            }
            pause.await;
        }
    }

    async fn reopen(&self, limit: Duration) -> Result<SourceProcess, LocalError> {
        let (first, command) = (lock(&self.first).take(), (self.command)());
        let opened = match first {
            None => spawn_blocking(move || Opened::within(limit, command)).await??,
            first => first,
        };
        Ok(opened.ok_or("`data_source` no longer gives one")?.connect()?)
    }
}
