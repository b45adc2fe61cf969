//! A process in which a [`DataSource`] works: the node's side, and its own.

use super::{
    DataSource,
    call::{Call, Cancel, Outcome, runtime},
};
use crate::{
    Executor, LocalError,
    child::{Child, serve_as_child},
    panics::caught,
    socket::{AsyncPacketSocket, PacketSocket, clipped},
};
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::{collections::HashMap, io, pin::pin, process::Command, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

/// Even where the executor asks for less, since the stack of each fetch counts.
const LEAST_MEMORY_LIMIT: u64 = 4 << 30;
/// A process that takes no packet for this long has been stopped.
const LONGEST_SEND: Duration = Duration::from_secs(10);

type CallId = u64;
/// The first packet: whether the executor has a source.
type Opening = Result<bool, String>;

#[derive(Serialize, Deserialize)]
enum Request {
    Make(CallId, Call),
    Cancel(CallId),
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Lists(Digest),
    Done(Result<(), String>),
}

/// Serves the node whose [`IsolatedSource`](super::IsolatedSource) started this process, until it is gone.
pub fn serve_source<E: Executor>() -> io::Result<()> {
    serve_as_child(c"lattice-source", E::MEMORY_LIMIT.max(LEAST_MEMORY_LIMIT), |mut line| {
        let source = caught(|| E::data_source().map_err(clipped))
            .unwrap_or_else(|text| Err(clipped(format!("it panicked: {text}"))));
        let opening: Opening = source.as_ref().map(Option::is_some).map_err(String::clone);
        line.send(&opening)?;
        let Ok(Some(source)) = source else { return Ok(()) };
        // Its destructor could hang, and keep the process beyond its node.
        let (runtime, source) = (runtime().build()?, std::mem::ManuallyDrop::new(Arc::new(source)));
        let served = runtime.block_on(async { answer(&source, line.into_async()?).await });
        runtime.shutdown_background();
        served
    })
}

async fn answer(source: &Arc<impl DataSource>, line: AsyncPacketSocket) -> io::Result<()> {
    let (line, mut wanted) = (Arc::new(line), HashMap::new());
    loop {
        match line.receive().await? {
            Request::Cancel(id) => drop(wanted.remove(&id)),
            Request::Make(id, call) => {
                let ((wish, cancel), line) = (Cancel::new(), line.clone());
                wanted.insert(id, wish);
                wanted.retain(|_, wish| !wish.is_closed());
                let outcome = call.make(source.clone(), cancel);
                tokio::spawn(async move {
                    let outcome = outcome.await;
                    for &salt in outcome.as_deref().unwrap_or_default() {
                        line.send(&(id, Reply::Lists(salt))).await?;
                    }
                    line.send(&(id, Reply::Done(outcome.map(drop)))).await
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
        let (mut child, mut line) = Child::start(command)?;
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
        let (orders, inbox) = mpsc::unbounded_channel();
        tokio::spawn(relay(self.0, self.1.into_async()?, inbox));
        Ok(SourceProcess(orders))
    }
}

/// A call's process is of no more use.
pub(super) enum Death {
    /// This call hangs in it, until it is ended.
    Hang(String),
    /// It has been ended by any of its calls, or from outside.
    Unexplained(String),
}

/// The process ends with the last clone.
#[derive(Clone)]
pub(super) struct SourceProcess(mpsc::UnboundedSender<Order>);

enum Order {
    Make(Call, oneshot::Sender<CallId>, oneshot::Sender<Result<Outcome, Death>>),
    Cancel(CallId),
    End,
}

impl SourceProcess {
    pub fn is(&self, other: &Self) -> bool {
        self.0.same_channel(&other.0)
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_closed()
    }

    pub async fn ends(&self) {
        self.0.closed().await;
    }

    pub async fn end(&self) {
        _ = self.0.send(Order::End);
        self.ends().await;
    }

    pub async fn make(&self, call: &Call, cancel: &Cancel) -> Result<Outcome, Death> {
        let ((named, id), (answered, answer)) = (oneshot::channel(), oneshot::channel());
        _ = self.0.send(Order::Make(call.clone(), named, answered));
        let mut answer = pin!(timeout(call.deadline(), answer));
        let answer = tokio::select! {
            answer = &mut answer => answer,
            (_, Ok(id)) = async { (cancel.comes().await, id.await) } => {
                _ = self.0.send(Order::Cancel(id));
                answer.await
            }
        };
        let answer = answer.map_err(|_| Death::Hang(call.hang()))?;
        answer.unwrap_or_else(|_| Err(Death::Unexplained("its process had ended".into())))
    }
}

async fn relay(
    mut child: Child,
    line: AsyncPacketSocket,
    mut inbox: mpsc::UnboundedReceiver<Order>,
) {
    let (mut open, mut calls_made) = (HashMap::new(), 0);
    loop {
        let request = tokio::select! {
            order = inbox.recv() => match order {
                Some(Order::Make(call, named, answered)) => {
                    calls_made += 1;
                    _ = named.send(calls_made);
                    open.insert(calls_made, (Vec::new(), answered));
                    Request::Make(calls_made, call)
                }
                Some(Order::Cancel(id)) => Request::Cancel(id),
                Some(Order::End) | None => break,
            },
            reply = line.receive::<(CallId, Reply)>() => {
                match reply {
                    Ok((id, Reply::Lists(salt))) => _ = open.entry(id).and_modify(|it| it.0.push(salt)),
                    Ok((id, Reply::Done(outcome))) => {
                        if let Some((salts, answered)) = open.remove(&id) {
                            _ = answered.send(Ok(outcome.map(|()| salts)));
                        }
                    }
                    Err(_) => break,
                }
                continue;
            }
        };
        if !matches!(timeout(LONGEST_SEND, line.send(&request)).await, Ok(Ok(()))) {
            break;
        }
    }
    let how = format!("the data source's process ended with {}", child.end());
    for (_, answered) in open.into_values() {
        _ = answered.send(Err(Death::Unexplained(how.clone())));
    }
}
