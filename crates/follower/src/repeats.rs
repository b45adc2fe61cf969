//! Answers the repeats of blocks that wait for their parents, so that they leave the places to the others.
//!
//! Such a block is in its validators' line, and is logged from there. A chain's backlog moves only once the
//! one block that they lack gets through. They may lose their line, so each is still forwarded in its turn.

use crate::{
    agreement::Reply,
    timers::{LONGEST_REMEMBERED, REPEATS_APART},
};
use lattice_api::wire::WaitsFor;
use lattice_protocol::BlockRef;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    time::Instant,
};

type Answers = BTreeMap<BlockRef, (Reply, Instant)>;

/// Only rightly signed blocks come here, and no faster than the places allow.
#[derive(Default)]
pub struct Repeats {
    answers: Mutex<HashMap<u16, Answers>>,
    swept_at: Mutex<Option<Instant>>,
}

impl Repeats {
    /// The last answer, unless it is the block's turn. Each shard has an equal share of the turns.
    pub fn answer(&self, block: BlockRef) -> Option<Reply> {
        let answers = self.answers.lock();
        let of_shard = answers.get(&block.shard)?;
        let &(reply, at) = of_shard.get(&block)?;
        let round = REPEATS_APART * (of_shard.len() * answers.len()) as u32;
        (at.elapsed() < round.min(LONGEST_REMEMBERED)).then_some(reply)
    }

    pub fn note(&self, block: BlockRef, reply: Reply) {
        if reply.waits_for != Some(WaitsFor::Parent) || reply.lacks_bytes {
            return self.forget(block);
        }
        let (mut answers, mut swept_at) = (self.answers.lock(), self.swept_at.lock());
        if swept_at.is_none_or(|at| at.elapsed() > LONGEST_REMEMBERED) {
            *swept_at = Some(Instant::now());
            answers.retain(|_, of_shard| {
                of_shard.retain(|_, (_, at)| at.elapsed() < LONGEST_REMEMBERED);
                !of_shard.is_empty()
            });
        }
        answers.entry(block.shard).or_default().insert(block, (reply, Instant::now()));
    }

    pub fn forget(&self, block: BlockRef) {
        let mut answers = self.answers.lock();
        let Some(of_shard) = answers.get_mut(&block.shard) else { return };
        of_shard.remove(&block);
        if of_shard.is_empty() {
            answers.remove(&block.shard);
        }
    }
}
