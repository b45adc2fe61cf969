//! Which blocks the test machines have begun. A node's status gives only their number.

use crate::records::{BlockCounts, files};
use anyhow::Result;
use lattice_protocol::{ValidatorId, Verdict};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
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

#[derive(Serialize, Deserialize)]
struct Line {
    validator: ValidatorId,
    blocks: Vec<(u16, u32)>,
}

/// One validator's part in `executions.jsonl`, to which all on its host append.
pub struct ExecutionLog {
    pub executions: Executions,
    validator: ValidatorId,
    file: File,
}

impl ExecutionLog {
    /// Its first line is empty, so that a validator which runs nothing counts too.
    pub fn open(folder: &Path, validator: ValidatorId) -> io::Result<Self> {
        let file =
            File::options().create(true).append(true).open(folder.join(files::EXECUTIONS))?;
        let mut log = Self { executions: Executions::default(), validator, file };
        log.append(Vec::new()).map(|()| log)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let blocks = self.executions.take();
        if blocks.is_empty() { Ok(()) } else { self.append(blocks) }
    }

    /// In one write, so that lines do not mix.
    fn append(&mut self, blocks: Vec<(u16, u32)>) -> io::Result<()> {
        let line = serde_json::to_string(&Line { validator: self.validator, blocks })? + "\n";
        self.file.write_all(line.as_bytes())
    }

    /// The executions of an undisputed block, scaled from this host's validators to all.
    pub fn mean<'a>(
        folder: &Path,
        validators: u16,
        verdicts: impl Iterator<Item = &'a Verdict>,
    ) -> Result<Option<f64>> {
        let path = folder.join(files::EXECUTIONS);
        if !path.exists() {
            return Ok(None);
        }
        let (mut counts, mut authors) = (BlockCounts::default(), BTreeSet::new());
        // A validator may be in the middle of the last line, or have lost power in any other.
        for line in fs::read(path)?.split(|&byte| byte == b'\n') {
            if let Ok(Line { validator, blocks }) = serde_json::from_slice(line) {
                authors.insert(validator);
                counts.extend(blocks);
            }
        }
        let mean = counts.undisputed_mean(verdicts).filter(|_| !authors.is_empty());
        Ok(mean.map(|mean| mean * f64::from(validators) / authors.len() as f64))
    }
}
