//! A process in which a [`DataSource`] works: the node's side, and its own.

use super::{
    DataSource,
    call::{Call, Cancel, runtime},
};
use crate::{
    Executor, LocalError,
    child::{Child, serve_as_child},
    panics::caught,
    socket::{AsyncPacketSocket, PacketSocket, clipped},
};
use lattice_protocol::Digest;
use rustix::thread::gettid;
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, io, process::Command, sync::Arc, time::Duration};
use tokio::time::timeout;

/// Even where the executor asks for less, since the stack of each fetch counts.
const LEAST_MEMORY_LIMIT: u64 = 4 << 30;
/// A process that takes no packet or begins no call for this long has been stopped, or lacks threads.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(10);

pub(super) type CallId = u64;
/// The first packet: whether the executor has a source.
type Opening = Result<bool, String>;

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Make(CallId, Call),
    Cancel(CallId),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    /// The call's thread while that is in the source's code, and `None` while it waits at an `.await`.
    AtWork(Option<i32>),
    Lists(Digest),
    Done(Result<(), String>),
}

/// Serves the node whose [`IsolatedSource`](super::IsolatedSource) started this process, until it is gone.
pub fn serve_source<E: Executor>() -> io::Result<()> {
    serve_as_child(c"lattice-source", E::MEMORY_LIMIT.max(LEAST_MEMORY_LIMIT), |line| {
        let source = caught(|| E::data_source().map_err(clipped))
            .unwrap_or_else(|text| Err(clipped(format!("it panicked: {text}"))));
        let opening: Opening = source.as_ref().map(Option::is_some).map_err(String::clone);
        line.send(&opening)?;
        let Ok(Some(source)) = source else { return Ok(()) };
        let (runtime, source) = (runtime().build()?, Arc::new(source));
        // Its destructor could hang, and keep the process beyond its node.
        std::mem::forget(source.clone());
        let served = runtime.block_on(runtime.spawn_blocking(move || answer(&source, line)));
        runtime.shutdown_background();
        served?
    })
}

fn answer(source: &Arc<impl DataSource>, line: PacketSocket) -> io::Result<()> {
    let (line, mut wanted) = (Arc::new(line), HashMap::new());
    loop {
        match line.receive() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
            Ok(Request::Cancel(id)) => drop(wanted.remove(&id)),
            Ok(Request::Make(id, call)) => {
                let ((wish, cancel), line) = (Cancel::new(), line.clone());
                wanted.insert(id, wish);
                wanted.retain(|_, wish| !wish.is_closed());
                let tell = move |reply| _ = line.send(&(id, reply));
                let at_work = tell.clone();
                let outcome = call.make(source.clone(), cancel, move |is_at_work| {
                    at_work(Reply::AtWork(is_at_work.then(|| gettid().as_raw_pid())));
                });
                tokio::spawn(async move {
                    let outcome = outcome.await;
                    outcome.iter().flatten().for_each(|&salt| tell(Reply::Lists(salt)));
                    tell(Reply::Done(outcome.map(drop)));
                });
            }
        }
    }
}

/// A process whose source is open. Dropping it ends the process.
pub(super) struct Opened(Child, PacketSocket);

impl Opened {
    /// It blocks. `None` if the executor has no source.
    pub fn within(limit: Duration, command: Command) -> Result<Option<Self>, LocalError> {
        let (mut child, line) = Child::start(command)?;
        if !line.has_news_within(limit) {
            return Err(format!("`data_source` took over {limit:.0?}").into());
        }
        let opening = line.receive::<Opening>();
        let has_source =
            opening.map_err(|_| format!("its process ended with {}", child.end()))??;
        Ok(has_source.then_some(Self(child, line)))
    }

    /// Call it inside a runtime.
    pub fn connect(self) -> io::Result<SourceProcess> {
        Ok(SourceProcess { child: self.0, line: self.1.into_async()? })
    }
}

/// Dropping it ends the process.
pub(super) struct SourceProcess {
    pub child: Child,
    line: AsyncPacketSocket,
}

impl SourceProcess {
    /// Says whether it takes packets. If it has ended, [`Self::receive`] tells, after its last replies.
    pub async fn send(&self, request: &Request) -> bool {
        timeout(LONGEST_SILENCE, self.line.send(request)).await.is_ok()
    }

    pub async fn receive(&self) -> io::Result<(CallId, Reply)> {
        self.line.receive().await
    }

    /// Its first call. After the outer error, the process is of no use.
    pub async fn list(&self) -> Result<Result<Vec<Digest>, String>, String> {
        let listing = async {
            self.send(&Request::Make(0, Call::Held)).await;
            let mut salts = Vec::new();
            loop {
                match self.receive().await.map_err(|_| "`held` has ended its process")?.1 {
                    Reply::AtWork(_) => {}
                    Reply::Lists(salt) => salts.push(salt),
                    Reply::Done(outcome) => return Ok(outcome.map(|()| salts)),
                }
            }
        };
        timeout(Call::Held.deadline(), listing).await.map_err(|_| Call::Held.hang())?
    }
}
