//! What the lanes, the door and clients ask of the carrier, from any thread.

use crate::Key;
use bytes::Bytes;
use std::{
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll},
};
use tokio::sync::{mpsc, oneshot};

/// The more urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// The bytes are in the folder before the caller gets them, so whoever has run a block has its data.
    Run,
    /// Nothing is added to the folder.
    Client,
    /// See [`Carrier::restock`].
    Restock,
}

/// Why the search for a closed block's bytes has ended without them. The surest sorts last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Miss {
    /// Nothing more came.
    Stalled,
    /// Those who say that they lack them make a quorum with this node.
    LackedByAQuorum,
    /// Every other validator says so, and every leaver that this node knows.
    LackedByAll,
}

pub(crate) type Reply = oneshot::Sender<Result<Bytes, Miss>>;

/// Counts start at zero with each process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Figures {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Those of them that were already here, or no longer wanted.
    pub bytes_wasted: u64,
    pub bytes_in_memory: u64,
    /// Parts that did not match their root, and messages that could not be read.
    pub bad_messages: u64,
}

pub(crate) enum Call {
    Fetch(Key, Purpose, Reply),
    /// One of those for this key has been dropped.
    Dropped(Key),
    Spread(Key, Bytes),
}

#[derive(Clone)]
pub struct Carrier {
    calls: mpsc::UnboundedSender<Call>,
    figures: Arc<Mutex<Figures>>,
}

/// The other end of a [`Carrier`], for its [`crate::Porter`].
pub struct Calls {
    pub(crate) calls: mpsc::UnboundedReceiver<Call>,
    pub(crate) figures: Arc<Mutex<Figures>>,
}

pub fn channel() -> (Carrier, Calls) {
    let ((sender, calls), figures) = (mpsc::unbounded_channel(), Arc::default());
    (Carrier { calls: sender, figures: Arc::clone(&figures) }, Calls { calls, figures })
}

impl Carrier {
    /// Looks in memory and in the folder, and then asks peers until the result is dropped.
    pub fn fetch(&self, key: Key, purpose: Purpose) -> Fetch {
        let (reply, bytes) = oneshot::channel();
        _ = self.calls.send(Call::Fetch(key, purpose, reply));
        Fetch { key, bytes, calls: self.calls.clone() }
    }

    /// Fetches what this node owes, with the room that lanes and clients leave. It takes as long as parts keep
    /// coming, and those that have come stay for the next try. The caller writes the bytes.
    pub fn restock(&self, key: Key) -> impl Future<Output = Result<Bytes, Miss>> + use<> {
        let mut fetch = self.fetch(key, Purpose::Restock);
        async move { fetch.outcome().await }
    }

    /// Sends the bytes to their keepers, and does so again from the folder if their block is logged much later.
    /// The caller has checked that block. Repeats are cheap. These bytes are dropped once the porter has
    /// its own copy, so whatever room they hold bounds what waits for it.
    pub fn spread(&self, key: Key, bytes: Bytes) {
        _ = self.calls.send(Call::Spread(key, bytes));
    }

    pub fn figures(&self) -> Figures {
        *self.figures.lock().expect("no holder panics")
    }
}

/// The bytes, checked against their root. `None` if the node has stopped.
pub struct Fetch {
    key: Key,
    bytes: oneshot::Receiver<Result<Bytes, Miss>>,
    calls: mpsc::UnboundedSender<Call>,
}

impl Fetch {
    async fn outcome(&mut self) -> Result<Bytes, Miss> {
        (&mut self.bytes).await.unwrap_or(Err(Miss::Stalled))
    }
}

impl Future for Fetch {
    type Output = Option<Bytes>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.bytes).poll(context).map(|outcome| outcome.ok()?.ok())
    }
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.bytes.close();
        _ = self.calls.send(Call::Dropped(self.key));
    }
}
