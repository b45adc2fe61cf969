//! Keeps redb's repair off the path of a node's start.
//!
//! A node never closes an index, so redb repairs it at every opening, with five syncs. Nothing rests
//! on that work until the next commit. So it waits in memory, and is then played in its own order.

use crate::{page::PAGE, sealed::Sealed};
use parking_lot::RwLock;
use redb::{BackendError, StorageBackend};
use std::sync::Arc;

#[derive(Clone, Debug)]
enum Step {
    Write(u64, Vec<u8>),
    Sync,
}

/// Clones are the same file.
#[derive(Clone, Debug)]
pub struct Deferred {
    file: Sealed,
    /// `None` once they have been played.
    steps: Arc<RwLock<Option<Vec<Step>>>>,
}

impl Deferred {
    pub fn nothing(file: Sealed) -> Self {
        Self { file, steps: Arc::default() }
    }

    /// The first page names the last commit. It is written again, since after a kill or a failed sync it
    /// may be only in the page cache, and the journal is about to be pruned on its word.
    pub fn repair(file: Sealed) -> Result<Self, BackendError> {
        let mut first = [0; PAGE];
        file.read(0, &mut first)?;
        file.write(0, &first)?;
        file.sync_data()?;
        Ok(Self { file, steps: Arc::new(RwLock::new(Some(Vec::new()))) })
    }

    /// From now on nothing waits.
    pub fn play(&self) -> Result<(), BackendError> {
        // Readers must not wait for the syncs. They see the same bytes before and after each step.
        let waiting = self.steps.read().clone();
        for step in waiting.iter().flatten() {
            match step {
                Step::Write(offset, bytes) => {
                    let _alone = self.steps.write();
                    self.file.write(*offset, bytes)?;
                }
                Step::Sync => self.file.sync_data()?,
            }
        }
        *self.steps.write() = None;
        Ok(())
    }

    fn defers(&self, step: impl FnOnce() -> Step) -> bool {
        self.steps.write().as_mut().map(|steps| steps.push(step())).is_some()
    }
}

impl StorageBackend for Deferred {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let waiting = self.steps.read();
        self.file.read(offset, out)?;
        for step in waiting.iter().flatten() {
            let Step::Write(at, bytes) = step else { continue };
            let start = offset.max(*at);
            let written = bytes.iter().skip((start - at) as usize);
            out.iter_mut().skip((start - offset) as usize).zip(written).for_each(|(o, w)| *o = *w);
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.play().and_then(|()| self.file.set_len(len))
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        if self.defers(|| Step::Sync) { Ok(()) } else { self.file.sync_data() }
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        match self.defers(|| Step::Write(offset, data.to_vec())) {
            true => Ok(()),
            false => self.file.write(offset, data),
        }
    }
}
