//! The store's folder of blocks' bytes, as the carrier and the door use it, and its upkeep.

mod restock;
mod retention;

pub use retention::Retention;

use crate::Handle;
use bytes::Bytes;
use lattice_carrier::{Folder, Key, Later};
use lattice_ledger::Ledger;
use lattice_protocol::Manifest;
use lattice_store::{Archive, BlockFolder, Outlook};
use std::{io, sync::Arc, time::Duration};
use tokio::{sync::oneshot, task::JoinSet};

/// In log time. Each round looks at every file's entry.
const ROUNDS_APART_US: u64 = 2_000_000;

/// A leaver's clock runs on in an outage, in which log time does not.
const LEAVERS_SLACK_US: u64 = 60_000_000;
/// A block that is open when its holder leaves may be parked for five minutes, and then has its minute.
const LONGEST_OPEN_US: u64 = 360_000_000;

pub struct Keeping(Arc<BlockFolder>);

impl Keeping {
    pub fn of(archive: &Archive) -> Self {
        Self(archive.blocks().clone())
    }

    /// For a `job` that only reads. `None` only if the process is ending.
    fn later<T: Send + 'static>(
        &self,
        job: impl FnOnce(&BlockFolder) -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send + 'static {
        let (done, outcome) = oneshot::channel();
        self.0.read_in_background(|folder| _ = done.send(job(folder)));
        async { outcome.await.ok() }
    }
}

impl Folder for Keeping {
    fn has(&self, key: &Key) -> bool {
        self.0.has(&(key.shard, key.content))
    }

    fn is_loose(&self, key: &Key) -> bool {
        self.0.is_unkept(&(key.shard, key.content))
    }

    fn loose(&self) -> Vec<Key> {
        self.0.unkept().into_iter().map(|(shard, content)| Key { shard, content }).collect()
    }

    fn read(&self, Key { shard, content }: Key) -> Later<Option<Bytes>> {
        let read = self.later(move |folder| folder.read(&(shard, content)));
        Box::pin(async { read.await.flatten() })
    }

    fn write(&self, Key { shard, content }: Key, bytes: Bytes) -> Later<io::Result<()>> {
        let (done, outcome) = oneshot::channel();
        self.0.write_in_background((shard, content), bytes, |written| _ = done.send(written));
        // No answer comes only if the process is ending.
        Box::pin(async { outcome.await.unwrap_or(Err(io::ErrorKind::Interrupted.into())) })
    }
}

/// For a leaver, whose `ledger` is its last. It reads no more verdicts, so any file may be of the latest.
pub(crate) fn time_to_keep(folder: &BlockFolder, ledger: &Ledger) -> Duration {
    if folder.bytes().files == 0 {
        return Duration::ZERO;
    }
    let is_held = |it: &Manifest| it.contents().any(|content| folder.has(&(it.shard, content)));
    let open_us = if ledger.undecided_blocks().any(is_held) { LONGEST_OPEN_US } else { 0 };
    let now_us = ledger.now_us();
    // What earlier rules have promised may reach further than the present ones.
    let until_us = ledger.kept_until_us(0).max(ledger.kept_until_us(now_us + open_us));
    Duration::from_micros(until_us - now_us + LEAVERS_SLACK_US)
}

/// Frees the bytes that nothing keeps, in the background.
#[derive(Default)]
pub(crate) struct Sweeper {
    swept_us: Option<u64>,
    /// It ends with the node.
    restocking: JoinSet<()>,
}

impl Sweeper {
    /// Call it often. A node that is catching up does not know which blocks are open, and frees nothing.
    pub fn tend(&mut self, node: &Handle) {
        let (archive, ledger) = (node.archive().clone(), node.settled().ledger.clone());
        let now_us = ledger.now_us();
        if self.swept_us.is_some_and(|it| it.abs_diff(now_us) < ROUNDS_APART_US) || !node.is_ready()
        {
            return;
        }
        if self.swept_us.replace(now_us).is_none() {
            let unseen = archive.blocks().first_unseen()..ledger.verdict_count();
            let undecided = restock::lacking_of_the_undecided(node, &ledger);
            let is_due = ledger.may_keep_bytes() && !(unseen.is_empty() && undecided.is_empty());
            archive.blocks().note_owed(is_due.into());
            if is_due {
                self.restocking.spawn(restock::restock(node.clone(), undecided, unseen));
            }
        }
        if archive.blocks().skip_if_empty(ledger.verdict_count()) {
            return;
        }
        node.archive().blocks().tend_in_background(move |folder| {
            let named =
                ledger.undecided_blocks().flat_map(|it| it.contents().map(|c| (it.shard, c)));
            let outlook = Outlook {
                now_us,
                verdict_count: ledger.verdict_count(),
                undecided: named.collect(),
                kept_until_us: &|closed_us| ledger.kept_until_us(closed_us),
                verdict: &|sequence| archive.get(sequence).ok().flatten(),
            };
            if let Err(cause) = folder.tend(&outlook) {
                tracing::error!(%cause, "cannot rename or delete files in the folder `blocks`");
            }
        });
    }
}
