//! After the drain, asks nodes for the bytes of accepted blocks.

use super::{CONCURRENCY, Node, Observer, locked};
use crate::{
    records::{Download, Got},
    scenario::VERDICT_LIMIT,
};
use futures::{StreamExt, stream};
use lattice_api::BlockPart;
use lattice_protocol::{Content, Decision, Manifest};
use rand::seq::{IndexedRandom, IteratorRandom};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A full-size run has tens of gigabytes.
const SAMPLE_BLOCKS: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Observer {
    /// Each is asked of one of `nodes`, which are up and connected, for up to a minute.
    pub(super) async fn download(&self, nodes: &[&Node]) -> Vec<Download> {
        let blocks = (locked(&self.history).iter())
            .filter(|it| it.verdict.decision == Decision::Accept)
            .filter_map(|it| it.verdict.statement())
            .filter(|block| block.data.or(block.code).is_some())
            .sample(&mut rand::rng(), SAMPLE_BLOCKS);
        let parts = blocks.iter().flat_map(|block| {
            let named = [(BlockPart::Data, block.data), (BlockPart::Code, block.code)];
            named.into_iter().filter_map(move |(part, content)| Some((block, part, content?)))
        });
        let end = Instant::now() + VERDICT_LIMIT;
        let ask = |wanted| Some(self.download_from(nodes.choose(&mut rand::rng())?, wanted, end));
        let downloads = Vec::from_iter(parts.filter_map(ask));
        stream::iter(downloads).buffered(CONCURRENCY / 4).collect().await
    }

    async fn download_from(
        &self,
        node: &Node,
        (&Manifest { shard, slot, .. }, part, content): (&Manifest, BlockPart, Content),
        end: Instant,
    ) -> Download {
        let got = loop {
            match node.api.block_bytes(shard, slot, part).await {
                Ok(bytes) if Content::of(&bytes) == Some(content) => break Got::Its,
                Ok(_) => break Got::Others,
                Err(error) if error.is_transient() && Instant::now() < end => {
                    sleep(RETRY_PAUSE).await
                }
                Err(error) => break Got::Nothing(error.to_string()),
            }
        };
        Download {
            shard,
            slot,
            part: part.name().into(),
            validator: node.id,
            at_s: self.now_s(),
            got,
        }
    }
}
