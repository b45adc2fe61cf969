//! Where a validator keeps the bytes of the blocks that it has run.

use crate::Key;
use bytes::Bytes;
use lattice_protocol::Content;
use std::{
    collections::BTreeMap,
    future::ready,
    io,
    pin::Pin,
    sync::{Mutex, MutexGuard},
};

pub type Later<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// It decides by itself what to delete. No call may wait for a disk on the caller's thread.
pub trait Folder: Send + Sync + 'static {
    /// Whether a copy is there, and durable.
    fn has(&self, key: &Key) -> bool;

    /// Whether a copy is there that no verdict keeps. It may be the only one of a block that is yet to be run.
    fn is_loose(&self, key: &Key) -> bool;

    /// Gives only the key's bytes. A copy that turns out to have others is no longer there.
    fn read(&self, key: Key) -> Later<Option<Bytes>>;

    /// Resolves once the bytes are durable. They replace any damaged copy.
    fn write(&self, key: Key, bytes: Bytes) -> Later<io::Result<()>>;
}

/// For tests. It deletes nothing.
#[derive(Default)]
pub struct MemoryFolder(Mutex<BTreeMap<Key, Bytes>>);

impl MemoryFolder {
    pub fn copies(&self) -> MutexGuard<'_, BTreeMap<Key, Bytes>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Folder for MemoryFolder {
    fn has(&self, key: &Key) -> bool {
        self.copies().contains_key(key)
    }

    fn is_loose(&self, key: &Key) -> bool {
        self.has(key)
    }

    fn read(&self, key: Key) -> Later<Option<Bytes>> {
        let mut copies = self.copies();
        if copies.get(&key).is_some_and(|bytes| Content::of(bytes) != Some(key.content)) {
            copies.remove(&key);
        }
        Box::pin(ready(copies.get(&key).cloned()))
    }

    fn write(&self, key: Key, bytes: Bytes) -> Later<io::Result<()>> {
        self.copies().insert(key, bytes);
        Box::pin(ready(Ok(())))
    }
}
