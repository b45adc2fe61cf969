//! What the routes for proved history need from a validator or a follower, so that both serve them
//! with the same code.

use crate::{
    history::Proved,
    limits::{Allowance, Capacity, MEASURE_TIMEOUT},
    server::{Admission, BulkReader, Leases, Peer, Transfers, Weight},
    shards::Shards,
    ticker::{Ticker, ensure_moving},
    wire::{ErrorBody, ErrorCode, ShardEntry},
};
use futures::{future::BoxFuture, stream::BoxStream};
use lattice_protocol::{HeadProof, StakeProof, WorkProof};
use std::{sync::Arc, time::Duration};

pub trait Source: Send + Sync {
    /// All that it has, however old that is.
    fn latest(&self) -> Proved;

    /// Fails while it may lack final verdicts, unless it still serves old ones and `has` the answer.
    fn serving(&self, has: &dyn Fn(&Proved) -> bool) -> Result<Proved, ErrorBody>;

    /// Succeeds once it has all that was final anywhere when this was called.
    fn confirmation(self: Arc<Self>) -> BoxFuture<'static, Result<(), ErrorBody>>;

    /// Yields once [`Self::latest`] is up to date, and again after each change.
    fn heights(&self) -> BoxStream<'static, ()>;

    /// Without its handovers. `None` until a snapshot is final.
    fn stakes(&self) -> BoxFuture<'_, Result<Option<StakeProof>, ErrorBody>>;

    /// Likewise.
    fn work(&self) -> BoxFuture<'_, Result<Option<WorkProof>, ErrorBody>>;

    /// Likewise.
    fn heads(&self) -> BoxFuture<'_, Result<Option<HeadProof>, ErrorBody>>;

    /// Since it last showed a height.
    fn final_age(&self) -> Duration;

    /// Grows only while something holds up its work, such as a disk that hangs.
    fn since_last_turn(&self) -> Duration;

    /// How many followers a submission passes from here to a validator, this one included.
    fn hops(&self) -> u8;
}

/// A [`Source`], and the limits under which its clients read it.
#[derive(Clone)]
pub struct Desk {
    pub(crate) source: Arc<dyn Source>,
    pub(crate) shares: Arc<Shares>,
}

/// Requests that are held for a block's ancestors. An address gets half, which leaves the ancestors most of
/// its connections here, and most of its places at a follower.
const WAITING_CHILDREN: Allowance = Allowance { capacity: 96, reserved_share: 4 };

/// What all clients of one server share.
pub struct Shares {
    pub admission: Arc<Admission>,
    pub event_streams: Leases,
    waiting_reads: Leases,
    pub(crate) waiting_children: Leases,
    pub(crate) transfers: Transfers,
    pub ticker: Ticker,
    pub shards: Shards,
    /// Reads the disk for scrapes, where a hang holds up nothing else.
    measurer: BulkReader,
}

impl Shares {
    pub fn new(capacity: Capacity) -> Arc<Self> {
        Arc::new(Self {
            admission: Arc::new(Admission::new(capacity)),
            event_streams: Leases::new(capacity.event_streams),
            waiting_reads: Leases::new(capacity.waiting_reads()),
            waiting_children: Leases::new(WAITING_CHILDREN),
            transfers: Transfers::default(),
            ticker: Ticker::default(),
            shards: Shards::default(),
            measurer: BulkReader::default(),
        })
    }
}

impl Desk {
    /// [`Source::confirmation`] for a read. In a halt every poller would wait in vain, on a
    /// connection that others need for what is final.
    pub async fn confirmation(&self, peer: Peer) -> Result<(), ErrorBody> {
        self.source.latest().ensure_growing()?;
        ensure_moving(&*self.source)?;
        let _place = self.shares.waiting_reads.lease(peer, 1).ok_or_else(|| {
            ErrorCode::Busy.because("too many reads are waiting to hear how far the log is")
        })?;
        self.source.clone().confirmation().await
    }

    /// For a request that first waits for a height, and only then knows how much it has to read.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        peer: Peer,
        weight: Weight,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.shares.admission.turn(peer, weight).await;
        self.shares.admission.perform(turn, weight, async { read() }).await
    }

    /// `None` if the disk takes too long for a scrape.
    pub(crate) async fn measure<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        tokio::time::timeout(MEASURE_TIMEOUT, self.shares.measurer.run(read)).await.ok()?
    }

    /// For a scrape. There are none while the source is catching up.
    pub async fn measure_shards(&self) -> Vec<ShardEntry> {
        let (history, shares) = (self.source.serving(&|_| false), self.shares.clone());
        let list = self.measure(move || Some(shares.shards.list(&history.ok()?).shards));
        list.await.unwrap_or_default()
    }
}
