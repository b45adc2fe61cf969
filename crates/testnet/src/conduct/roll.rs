//! The order in which a machine's validators offered to back each bad block.
//!
//! Each process chooses a block's gang from the first ledger in which it sees the block. After a restart
//! that may have another bench, and the gangs together would be more liars than P7 allows.

use crate::records::{SharedLog, files, whole_lines};
use lattice_protocol::{BlockRef, ValidatorId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
};

/// A line of `backers.jsonl`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Offer {
    block: (u16, u32),
    validator: ValidatorId,
}

pub(super) struct Roll {
    path: PathBuf,
    log: SharedLog,
    /// At most one for each of the plan's blocks.
    ranks: BTreeMap<Offer, usize>,
}

impl Roll {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = folder.join(files::BACKERS);
        Ok(Self { log: SharedLog::open(&path)?, path, ranks: BTreeMap::new() })
    }

    /// How many others offered before this one first did. It writes before it reads, so no two tie.
    pub fn rank(&mut self, validator: ValidatorId, block: &BlockRef) -> usize {
        let offer = Offer { block: (block.shard, block.slot), validator };
        *self.ranks.entry(offer).or_insert_with(|| {
            self.log.append(&offer);
            let offers: Vec<Offer> = whole_lines(&self.path)
                .inspect_err(|error| tracing::warn!(%error, "cannot read the run's records"))
                .unwrap_or_default();
            let earlier = offers.iter().take_while(|&&other| other != offer);
            BTreeSet::from_iter(earlier.filter(|other| other.block == offer.block)).len()
        })
    }
}
