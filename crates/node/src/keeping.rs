//! The store's folder of blocks' bytes, as the carrier and the door use it, and what the node owes it (P8).

mod comeback;
mod debts;
mod owner;
mod restock;
mod retention;
mod share;

pub use owner::Arrears;
pub use retention::Retention;

pub(crate) use owner::Owner;

use bytes::Bytes;
use lattice_carrier::{Folder, Key, Later};
use lattice_ledger::Ledger;
use lattice_protocol::Manifest;
use lattice_store::{Archive, BlockFolder};
use std::{io, sync::Arc, time::Duration};
use tokio::sync::oneshot;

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

    /// The same for one that tends the folder.
    async fn tend<T: Send + 'static>(
        &self,
        job: impl FnOnce(&BlockFolder) -> T + Send + 'static,
    ) -> Option<T> {
        let (done, outcome) = oneshot::channel();
        self.0.tend_in_background(|folder| _ = done.send(job(folder)));
        outcome.await.ok()
    }
}

impl Folder for Keeping {
    fn has(&self, key: &Key) -> bool {
        self.0.has(&(key.shard, key.content))
    }

    fn is_loose(&self, key: &Key) -> bool {
        self.0.is_unkept(&(key.shard, key.content))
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
