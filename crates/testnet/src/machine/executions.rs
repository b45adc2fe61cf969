//! Which blocks the test machines have begun. A node's status gives only their number.

use crate::records::{ExecutionsLine, SharedLog, files};
use lattice_protocol::ValidatorId;
use std::{
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

/// The shard and slot of each execution that has not been taken yet. Clones share them.
#[derive(Clone, Default)]
pub struct Executions(Arc<Mutex<Vec<(u16, u32)>>>);

impl Executions {
    pub(super) fn note(&self, block: (u16, u32)) {
        self.lock().push(block);
    }

    pub fn take(&self) -> Vec<(u16, u32)> {
        std::mem::take(&mut self.lock())
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(u16, u32)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// One validator's part in `executions.jsonl`.
pub struct ExecutionLog {
    pub executions: Executions,
    validator: ValidatorId,
    log: SharedLog,
}

impl ExecutionLog {
    /// Its first line is empty, so that a validator which runs nothing counts too.
    pub fn open(folder: &Path, validator: ValidatorId) -> io::Result<Self> {
        let mut log = SharedLog::open(&folder.join(files::EXECUTIONS))?;
        log.append(&ExecutionsLine { validator, blocks: Vec::new() });
        Ok(Self { executions: Executions::default(), validator, log })
    }

    pub fn flush(&mut self) {
        let blocks = self.executions.take();
        if !blocks.is_empty() {
            self.log.append(&ExecutionsLine { validator: self.validator, blocks });
        }
    }
}
