//! The engine's files, held in memory. Its syncs do nothing: each write is copied to the node's
//! journal, which the node syncs before any vote leaves. That is two syncs a view, not eight.

use bytes::Bytes;
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

/// One change to the engine's files. Any prefix of them is a state that it can recover from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlobWrite {
    name: Vec<u8>,
    change: Change,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Change {
    Write { offset: usize, bytes: Bytes },
    Resize(usize),
    Remove,
}

#[derive(Default)]
struct Files {
    contents: BTreeMap<Vec<u8>, Vec<u8>>,
    unjournaled: Vec<BlobWrite>,
}

impl Files {
    fn apply(&mut self, write: &BlobWrite) {
        let file = self.contents.entry(write.name.clone()).or_default();
        match &write.change {
            Change::Write { offset, bytes } => {
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[*offset..end].copy_from_slice(bytes);
            }
            Change::Resize(size) => file.resize(*size, 0),
            Change::Remove => _ = self.contents.remove(&write.name),
        }
    }
}

#[derive(Clone)]
pub struct Blobs(Arc<Mutex<Files>>);

impl Blobs {
    pub fn recover(writes: &[BlobWrite]) -> Self {
        let mut files = Files::default();
        writes.iter().for_each(|write| files.apply(write));
        Self(Arc::new(Mutex::new(files)))
    }

    pub fn take_writes(&self) -> Vec<BlobWrite> {
        std::mem::take(&mut self.files().unjournaled)
    }

    /// Writes that rebuild every file, in place of all earlier ones.
    pub fn take_all(&self) -> Vec<BlobWrite> {
        let mut files = self.files();
        files.unjournaled.clear();
        let whole = |(name, bytes): (&Vec<u8>, &Vec<u8>)| BlobWrite {
            name: name.clone(),
            change: Change::Write { offset: 0, bytes: bytes.clone().into() },
        };
        files.contents.iter().map(whole).collect()
    }

    pub fn open(&self, name: &[u8]) -> (OpenBlob, u64) {
        let size = self.files().contents.entry(name.to_vec()).or_default().len();
        (OpenBlob { blobs: self.clone(), name: name.to_vec() }, size as u64)
    }

    pub fn names(&self) -> Vec<Vec<u8>> {
        self.files().contents.keys().cloned().collect()
    }

    pub fn remove(&self, name: Vec<u8>) {
        self.change(name, Change::Remove);
    }

    fn change(&self, name: Vec<u8>, change: Change) {
        let (write, mut files) = (BlobWrite { name, change }, self.files());
        files.apply(&write);
        files.unjournaled.push(write);
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("no holder panics")
    }
}

pub struct OpenBlob {
    blobs: Blobs,
    name: Vec<u8>,
}

impl Blob for OpenBlob {
    /// Returns a fresh buffer: only the runtime's own crate can set the length of the caller's.
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        let (files, start) = (self.blobs.files(), offset as usize);
        let bytes = files.contents.get(&self.name).and_then(|file| file.get(start..start + len));
        Ok(bytes.ok_or(Error::BlobInsufficientLength)?.to_vec().into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        _: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = Bytes::copy_from_slice(bytes.into().coalesce().as_ref());
        self.blobs.change(self.name.clone(), Change::Write { offset: offset as usize, bytes });
        Ok(())
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.blobs.change(self.name.clone(), Change::Resize(len as usize));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(Ok(()))
    }
}
