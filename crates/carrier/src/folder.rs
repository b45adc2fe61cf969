//! Where a validator keeps the bytes of the blocks that it has run.

use crate::Key;
use bytes::Bytes;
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

    /// All such copies.
    fn loose(&self) -> Vec<Key>;

    /// The caller checks the bytes.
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

    fn loose(&self) -> Vec<Key> {
        self.copies().keys().copied().collect()
    }

    fn read(&self, key: Key) -> Later<Option<Bytes>> {
        Box::pin(ready(self.copies().get(&key).cloned()))
    }

    fn write(&self, key: Key, bytes: Bytes) -> Later<io::Result<()>> {
        self.copies().insert(key, bytes);
        Box::pin(ready(Ok(())))
    }
}
