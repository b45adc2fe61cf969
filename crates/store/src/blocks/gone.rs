//! The names of the files that were found gone, so that a start misses them too.
//!
//! In a large network the log does not say which files a node had.

use super::BlockFolder;
use std::io;

pub(super) const LIST: &str = "gone";
/// Those of 800,000 files.
const MOST_BYTES: usize = 64 << 20;

/// What the list on the disk says.
#[derive(Default)]
pub(super) struct Listed {
    exists: bool,
    /// It lacks none of the first so many that were found damaged.
    damage_found: u64,
}

impl BlockFolder {
    /// At a start, after all files are found. A name of one that is there again means nothing.
    pub(super) fn recall_the_gone(&self) {
        self.listed.lock().exists = true;
        match self.files.read(LIST, MOST_BYTES) {
            Ok(list) => {
                String::from_utf8_lossy(&list).lines().for_each(|it| self.holdings.lock().miss(it));
            }
            Err(cause) => tracing::warn!(%cause, "cannot read the file `blocks/gone`"),
        }
    }

    /// It writes only when more is found, or all is mended. After a failure the next call tries again.
    pub(super) fn list_the_gone(&self) -> io::Result<()> {
        let mut listed = self.listed.lock();
        let holdings = self.holdings.lock();
        let damage_found = holdings.damage_found;
        if damage_found != listed.damage_found {
            let list = String::from_iter(holdings.damaged_names().map(|name| name + "\n"));
            drop(holdings);
            let draft = self.holdings.lock().draft_name();
            let written = self.files.write(&draft, &list.into());
            let placed = written.and_then(|()| self.files.rename(&draft, LIST));
            placed.inspect_err(|_| _ = self.files.remove(&draft))?;
            self.files.sync_names()?;
            *listed = Listed { exists: true, damage_found };
        } else if listed.exists && holdings.damaged_names().next().is_none() {
            drop(holdings);
            self.files.remove(LIST)?;
            listed.exists = false;
        }
        Ok(())
    }
}
