//! A node's supply of blocks' bytes, which a test steers.

use bytes::Bytes;
use lattice_execution::{Fetch, Supply, Want};
use lattice_protocol::Content;
use std::{collections::BTreeMap, sync::Mutex};
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Steered(Mutex<State>);

#[derive(Default)]
struct State {
    stored: BTreeMap<Content, Bytes>,
    waiting: Vec<(Want, oneshot::Sender<Bytes>)>,
    fetches: usize,
    unreadable: Vec<(u16, Content)>,
}

impl Steered {
    /// To all who wait for them, and from now on to whoever asks.
    pub fn give(&self, bytes: impl Into<Bytes>) {
        let (bytes, mut state) = (bytes.into(), self.0.lock().unwrap());
        let content = Content::of(&bytes).unwrap();
        for (_, waiter) in state.waiting.extract_if(.., |(want, _)| want.content == content) {
            _ = waiter.send(bytes.clone());
        }
        state.stored.insert(content, bytes);
    }

    pub fn lose(&self, bytes: &[u8]) {
        self.0.lock().unwrap().stored.remove(&Content::of(bytes).unwrap());
    }

    /// It says that it keeps them for this shard, and no fetch gives them. So only a prepared copy can serve.
    pub fn lock_away(&self, shard: u16, bytes: &[u8]) {
        self.lose(bytes);
        self.0.lock().unwrap().unreadable.push((shard, Content::of(bytes).unwrap()));
    }

    /// The fetches that have neither ended nor been cancelled.
    pub fn under_way(&self) -> Vec<Want> {
        let state = self.0.lock().unwrap();
        state.waiting.iter().filter(|(_, it)| !it.is_closed()).map(|(want, _)| *want).collect()
    }

    pub fn fetches(&self) -> usize {
        self.0.lock().unwrap().fetches
    }
}

impl Supply for Steered {
    fn keeps(&self, shard: u16, content: &Content) -> bool {
        let state = self.0.lock().unwrap();
        state.stored.contains_key(content) || state.unreadable.contains(&(shard, *content))
    }

    fn fetch(&self, want: &Want) -> Fetch {
        let ((waiter, bytes), mut state) = (oneshot::channel(), self.0.lock().unwrap());
        state.fetches += 1;
        match state.stored.get(&want.content) {
            Some(stored) => _ = waiter.send(stored.clone()),
            None => state.waiting.push((*want, waiter)),
        }
        Box::pin(async { bytes.await.ok() })
    }
}
