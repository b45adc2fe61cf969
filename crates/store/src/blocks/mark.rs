//! The one thing that the folder notes: an empty file whose name says how far it has its share.
//!
//! A folder without one is new, wiped or restored.

use super::BlockFolder;
use bytes::Bytes;
use std::io::{self, ErrorKind::NotFound};

const PREFIX: &str = "read-";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark(u64);

impl Mark {
    pub fn named(name: &str) -> Option<Self> {
        Some(Self(name.strip_prefix(PREFIX)?.parse().ok()?))
    }

    fn name(self) -> String {
        format!("{PREFIX}{}", self.0)
    }
}

impl BlockFolder {
    /// Returns the name of one that is of no use. A backup that was copied while the node ran may have two,
    /// and the earlier is safe.
    pub(super) fn find_mark(&self, found: Mark) -> Option<String> {
        let mut mark = self.mark.lock();
        let other = *mark;
        *mark = Some(other.map_or(found, |other| other.min(found)));
        other.map(|other| other.max(found).name())
    }

    /// The node owed nothing for the verdicts before this one.
    pub fn mark(&self) -> Option<u64> {
        self.mark.lock().map(|it| it.0)
    }

    /// A failure costs only more fetching after the next start, so it is just logged.
    pub fn set_mark(&self, next: Option<u64>) {
        let new = next.map(Mark);
        let old = std::mem::replace(&mut *self.mark.lock(), new);
        if old != new
            && let Err(cause) = self.replace_mark(old, new)
        {
            tracing::warn!(%cause, "cannot note in the folder `blocks` how far it has its share");
        }
    }

    fn replace_mark(&self, old: Option<Mark>, new: Option<Mark>) -> io::Result<()> {
        let make = |name: &str| self.files.write(name, &Bytes::new());
        match (old.map(Mark::name), new.map(Mark::name)) {
            (Some(old), Some(new)) => match self.files.rename(&old, &new) {
                Err(cause) if cause.kind() == NotFound => make(&new)?,
                renamed => renamed?,
            },
            (None, Some(new)) => make(&new)?,
            (Some(old), None) => self.files.remove(&old)?,
            (None, None) => {}
        }
        self.files.sync_names()
    }
}
