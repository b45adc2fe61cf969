//! The file in which a node keeps how much work its executor's probe is.

use crate::files;
use lattice_execution::ProbeRecord;
use lattice_protocol::Weighing;
use std::path::{Path, PathBuf};

/// It lies beside the signing record, and so outlives the data folder where that does.
pub struct ProbeFile {
    path: PathBuf,
    may_write: bool,
}

impl ProbeFile {
    pub fn beside(signing_record: &Path, may_write: bool) -> Self {
        Self { path: signing_record.with_added_extension("probe"), may_write }
    }
}

impl ProbeRecord for ProbeFile {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn read(&self) -> Option<Weighing> {
        let read =
            self.path.exists().then(|| files::read_json(&self.path, "a record of the probe"))?;
        read.inspect_err(|error| {
            tracing::warn!("cannot tell whether the probe has changed: {error:#}")
        })
        .ok()
    }

    fn write(&mut self, weighing: &Weighing) {
        if !self.may_write {
            return;
        }
        let written = match self.path.exists() {
            true => files::replace_json(&self.path, weighing),
            false => files::create_json(&self.path, 0o644, weighing),
        };
        if let Err(error) = written {
            tracing::warn!("a later change of the probe may go unnoticed: {error:#}");
        }
    }
}
