//! The node's part in carrying blocks' data: it shows the carrier the log, and lends it the link.

use super::Node;
use crate::{NodeError, keeping::Sweeper};
use lattice_carrier::{Carrier, Folder, Key, Log, Porter, Purpose};
use lattice_execution::{Fetch, Supply, Want};
use lattice_ledger::{Ledger, OpenBlock};
use lattice_planner::Planner;
use lattice_protocol::{Content, Digest, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};
use tokio::time::Instant;

pub struct Carrying {
    /// Until it runs.
    porter: Option<Porter>,
    /// The last state that it was shown.
    shown: Digest,
    sweeper: Sweeper,
}

impl Carrying {
    pub fn new(porter: Porter) -> Self {
        Self { porter: Some(porter), shown: Digest::default(), sweeper: Sweeper::default() }
    }
}

pub struct LanesSupply(pub Carrier, pub Arc<dyn Folder>);

impl Supply for LanesSupply {
    fn keeps(&self, shard: u16, &content: &Content) -> bool {
        self.1.has(&Key { shard, content })
    }

    fn fetch(&self, want: &Want) -> Fetch {
        Box::pin(self.0.fetch(Key { shard: want.block.shard, content: want.content }, Purpose::Run))
    }
}

/// With the shards that are short of lines.
struct OpenBlocks(Arc<Ledger>, BTreeSet<u16>);

impl Log for OpenBlocks {
    fn keys(&self) -> BTreeSet<Key> {
        self.0.open_blocks().flat_map(|open| Key::all_of(&open.block)).collect()
    }

    fn holders(&self, key: &Key) -> Vec<ValidatorId> {
        let names_it = |open: &&OpenBlock| Key::all_of(&open.block).any(|it| it == *key);
        let blocks = Vec::from_iter(self.0.open_blocks().filter(names_it));
        self.0.seats().ids().filter(|&id| blocks.iter().any(|open| open.was_run_by(id))).collect()
    }

    fn is_short_of_lines(&self, shard: u16) -> bool {
        self.1.contains(&shard)
    }
}

impl Node {
    /// For the caller to run on a thread of its own. Otherwise it shares the node's.
    pub fn take_porter(&mut self) -> Option<Porter> {
        self.carrying.porter.take()
    }

    pub(super) fn start_carrying(&mut self) {
        self.take_porter().into_iter().for_each(|porter| drop(tokio::spawn(porter.run())));
    }

    pub(super) fn show_carrier(&mut self) {
        let tip = self.chain.tip();
        if std::mem::replace(&mut self.carrying.shown, tip.digest) != tip.digest {
            let has_bytes = tip.ledger.open_blocks().any(|it| it.block.contents().next().is_some());
            // Planning is put off while a vote waits, so this goes by a plan that is made already.
            let log = || {
                let planner = LazyLock::get(&self.chain.settled().planner);
                let short = planner.map(Planner::shards_short_of_lines).unwrap_or_default();
                Arc::new(OpenBlocks(tip.ledger.clone(), short)) as Arc<dyn Log>
            };
            self.network.dock.show_log(has_bytes.then(log));
        }
    }

    pub(super) fn tend_carrier(&mut self, now: Instant) -> Result<(), NodeError> {
        self.carrying.sweeper.tend(&self.clients.handle);
        let network = &mut self.network;
        let leavers = || network.guests.set_leavers(self.leavers.senders(now));
        network.dock.show_lines(&network.link, &self.seat.committee, leavers, now);
        match network.dock.has_lost_its_porter() {
            true => Err(NodeError::TaskDied("carrier")),
            false => Ok(()),
        }
    }
}
