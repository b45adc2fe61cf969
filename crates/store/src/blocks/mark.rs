//! An empty file whose name says how far the folder has its share.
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

    /// Returns whether the old mark was gone. The folder has then been erased, and is left without one.
    ///
    /// A failure costs only more fetching after the next start, so it is just logged.
    pub fn set_mark(&self, next: Option<u64>) -> bool {
        let (old, new) = (*self.mark.lock(), next.map(Mark));
        let replaced = self.replace_mark(old, new);
        let is_erased = old.is_some() && replaced.as_ref().is_err_and(|it| it.kind() == NotFound);
        if is_erased || replaced.is_ok() || new.is_none() {
            *self.mark.lock() = new.filter(|_| !is_erased);
        }
        let synced =
            replaced.and_then(|()| if old == new { Ok(()) } else { self.files.sync_names() });
        if is_erased {
            tracing::error!("the folder `blocks` has been erased, so this node refills it");
        } else if let Err(cause) = synced {
            tracing::warn!(%cause, "cannot note in the folder `blocks` how far it has its share");
        }
        is_erased
    }

    fn replace_mark(&self, old: Option<Mark>, new: Option<Mark>) -> io::Result<()> {
        match (old.map(Mark::name), new.map(Mark::name)) {
            // Even to the same name, which shows whether it is still there.
            (Some(old), Some(new)) => self.files.rename(&old, &new),
            (None, Some(new)) => self.files.write(&new, &Bytes::new()),
            (Some(old), None) => self.files.remove(&old),
            (None, None) => Ok(()),
        }
    }
}
