//! The node's part in carrying blocks' data: it shows the carrier the log, and lends it the link.

use super::Node;
use crate::{NodeError, keeping::Owner};
use lattice_carrier::{Carrier, Folder, Key, Log, Porter, Purpose};
use lattice_execution::{Fetch, Supply, Want};
use lattice_ledger::Ledger;
use lattice_planner::Planner;
use lattice_protocol::{Content, Digest, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock, OnceLock},
};
use tokio::time::Instant;

pub struct Carrying {
    /// Until it runs.
    porter: Option<Porter>,
    /// The last state that it was shown.
    shown: Digest,
    owner: Owner,
}

impl Carrying {
    pub fn new(porter: Porter) -> Self {
        Self { porter: Some(porter), shown: Digest::default(), owner: Owner::default() }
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

struct OpenBlocks {
    ledger: Arc<Ledger>,
    short_of_lines: BTreeSet<u16>,
    /// The slots of the blocks that name each key. The porter makes it, on its own thread.
    slots: OnceLock<BTreeMap<Key, Vec<u32>>>,
}

impl OpenBlocks {
    fn slots(&self) -> &BTreeMap<Key, Vec<u32>> {
        self.slots.get_or_init(|| {
            let mut slots = BTreeMap::<_, Vec<_>>::new();
            for block in self.ledger.open_blocks().map(|open| &open.block) {
                Key::all_of(block).for_each(|key| slots.entry(key).or_default().push(block.slot));
            }
            slots
        })
    }
}

impl Log for OpenBlocks {
    fn keys(&self) -> BTreeSet<Key> {
        self.slots().keys().copied().collect()
    }

    fn holders(&self, key: &Key) -> Vec<ValidatorId> {
        let slots = self.slots().get(key).into_iter().flatten();
        let blocks = Vec::from_iter(slots.filter_map(|&it| self.ledger.open_block(key.shard, it)));
        let has_run_one = |id: &ValidatorId| blocks.iter().any(|open| open.was_run_by(*id));
        self.ledger.seats().ids().filter(has_run_one).collect()
    }

    fn is_short_of_lines(&self, shard: u16) -> bool {
        self.short_of_lines.contains(&shard)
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
                let short_of_lines =
                    planner.map(Planner::shards_short_of_lines).unwrap_or_default();
                let (ledger, slots) = (tip.ledger.clone(), OnceLock::new());
                Arc::new(OpenBlocks { ledger, short_of_lines, slots }) as Arc<dyn Log>
            };
            self.network.dock.show_log(has_bytes.then(log));
        }
    }

    pub(super) fn tend_carrier(&mut self, now: Instant) -> Result<(), NodeError> {
        self.carrying.owner.tend(&self.clients.handle, now);
        let network = &mut self.network;
        let leavers = || network.guests.set_leavers(self.leavers.senders(now));
        network.dock.show_lines(&network.link, &self.seat.committee, leavers, now);
        match network.dock.has_lost_its_porter() {
            true => Err(NodeError::TaskDied("carrier")),
            false => Ok(()),
        }
    }
}
