//! Shards whose blocks name their parents (H1 to H6).
//!
//! A block is accepted only if its parent is its shard's head, and it then becomes the head. It is judged
//! at once all the same, and only its acceptance waits. A child has a later slot than its parent, so one
//! pass in the order of slots closes a chain of any length.
//!
//! - **H1** A block is accepted only if its parent is its shard's head, in slot, digest and result.
//!   It then becomes the head. In a shard without a head, a block is accepted only if it names no
//!   parent. Of rivals that can be accepted in one height, the earliest slot wins.
//! - **H2** A shard with a head admits only blocks that name a parent in an earlier slot, and a
//!   shard without one admits none that do. A child is admitted once its parent's slot has been
//!   taken, in the same height or before, or is no later than the head's.
//! - **H3** An undisputed block that its votes have accepted waits for its parent's verdict, and
//!   gets its own in the same height. Meanwhile it takes no answers and no place. A shard admits no
//!   block while 512 wait, or while they have 2,048 reports.
//! - **H4** A dispute that would accept its block stays open until the parent's verdict, and no
//!   lane is asked about it. It slashes in the block's verdict, also if that is an orphan's. Its
//!   opener can open no other dispute meanwhile.
//! - **H5** A block that can no longer be next is rejected as an orphan at once, and costs its
//!   producer no place. It stays open only for a dispute, for a bad class that awaits an objection,
//!   or for an objection that may open a dispute, unless it lacks its data. Its descendants do not
//!   wait for that.
//! - **H6** A block lapses with its ancestor, and can be sent again after it. A disputed one gets
//!   its verdict all the same, as an orphan if its ancestor is not back by then. One that lapses
//!   from H3's wait is lost if it had a report. If the ancestor is lost, or the
//!   head has passed its slot, its descendants are orphans.

use crate::{
    Class, Effects, Lapsed, Ledger, OpenBlock, blocks::Blocks, objects, shard::SlotState, steps,
};
use lattice_protocol::{BlockRef, Evidence, HeadChange, Manifest, Parent};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// For each shard. One at 100 ms goes on through a dispute of 50 s, and they take about as many bytes as
/// the blocks in its places.
const MOST_WAITING: usize = 512;
/// Lanes sign no report on an undisputed block, so only liars bring a shard near this.
const MOST_WAITING_REPORTS: usize = 2048;

/// H3: a block that its votes have accepted, and whose parent has no verdict yet. It needs no more
/// answers and its verdict will list none, so it takes no place and no handover concerns it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingBlock {
    pub block: Manifest,
    pub reference: BlockRef,
    pub logged_us: u64,
    /// Those that counted on it.
    pub reports: Vec<Evidence>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain {
    head: Option<Parent>,
    /// By slot.
    waiting: BTreeMap<u32, WaitingBlock>,
}

/// How a block without a verdict stands to its shard's head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Link {
    /// It names the head, or its shard has none and it names none.
    Next,
    /// It is next once its ancestors have been accepted.
    Behind,
    /// An ancestor has lapsed, and may still become the head if it is sent again.
    Lapsed,
    Orphan,
}

fn is_named(block: &Manifest, reference: &BlockRef, parent: &Parent) -> bool {
    (reference.digest, block.result) == (parent.digest, parent.result)
}

impl Blocks {
    pub fn head(&self, shard: u16) -> Option<Parent> {
        self.chains.get(&shard)?.head
    }

    pub fn set_head(&mut self, HeadChange { shard, head }: HeadChange) {
        self.chain_mut(shard).head = head;
    }

    fn chain_mut(&mut self, shard: u16) -> &mut Chain {
        Arc::make_mut(self.chains.entry(shard).or_default())
    }

    pub fn waiting(&self, shard: u16, slot: u32) -> Option<&WaitingBlock> {
        self.chains.get(&shard)?.waiting.get(&slot)
    }

    pub fn all_waiting(&self) -> impl Iterator<Item = &WaitingBlock> {
        self.chains.values().flat_map(|chain| chain.waiting.values()).inspect(steps::note)
    }

    /// H3
    pub fn has_room_to_wait(&self, shard: u16) -> bool {
        self.chains.get(&shard).is_none_or(|chain| {
            let reports = chain.waiting.values().map(|it| it.reports.len());
            chain.waiting.len() < MOST_WAITING && reports.sum::<usize>() < MOST_WAITING_REPORTS
        })
    }

    /// H2. No block in the head's slot or an earlier one can become the head.
    pub fn lacks_parent(&self, block: &Manifest) -> bool {
        let Some((parent, head)) = block.parent.zip(self.head(block.shard)) else { return false };
        parent.slot > head.slot
            && (self.has_lapsed(block.shard, &parent)
                || matches!(self.slot_state(block.shard, parent.slot), Ok(SlotState::Free)))
    }

    fn has_lapsed(&self, shard: u16, parent: &Parent) -> bool {
        self.lapsed.get(shard, parent.slot).is_some_and(|it| it.digest == parent.digest)
    }

    /// Whether it is in the log, and has no verdict.
    fn is_undecided(&self, shard: u16, parent: &Parent) -> bool {
        self.get(shard, parent.slot).is_some_and(|it| is_named(&it.block, &it.reference, parent))
            || self
                .waiting(shard, parent.slot)
                .is_some_and(|it| is_named(&it.block, &it.reference, parent))
    }

    /// `cut_off` has its ancestors that stay open for a dispute, though they are not [`Link::Behind`].
    fn link(&self, block: &Manifest, cut_off: &BTreeMap<(u16, u32), Link>) -> Link {
        let head = self.head(block.shard);
        match block.parent {
            parent if parent == head => Link::Next,
            Some(parent) if head.is_some() && self.is_undecided(block.shard, &parent) => {
                cut_off.get(&(block.shard, parent.slot)).copied().unwrap_or(Link::Behind)
            }
            Some(parent) if self.has_lapsed(block.shard, &parent) && self.lacks_parent(block) => {
                Link::Lapsed
            }
            _ => Link::Orphan,
        }
    }
}

impl Ledger {
    /// For a new ledger: the heads that the genesis lists.
    pub fn with_heads(mut self, heads: &BTreeMap<u16, Parent>) -> Self {
        for (&shard, &head) in heads {
            self.blocks.set_head(HeadChange { shard, head: Some(head) });
        }
        self
    }

    /// What the shard's next block must name as its parent.
    pub fn head(&self, shard: u16) -> Option<Parent> {
        self.blocks.head(shard)
    }

    /// By shard.
    pub fn heads(&self) -> impl Iterator<Item = Option<Parent>> {
        (0..self.rules.shards).map(|shard| self.head(shard))
    }

    /// H2: whether it can be logged only with its parent, or after that.
    pub fn lacks_parent(&self, block: &Manifest) -> bool {
        self.blocks.lacks_parent(block)
    }

    /// H3: whether so many of its blocks wait that the shard takes no more.
    pub fn is_chain_held_up(&self, shard: u16) -> bool {
        !self.blocks.has_room_to_wait(shard)
    }

    /// By shard and slot.
    pub fn waiting_blocks(&self) -> impl Iterator<Item = &WaitingBlock> {
        self.blocks.all_waiting()
    }

    pub fn waiting_block(&self, shard: u16, slot: u32) -> Option<&WaitingBlock> {
        self.blocks.waiting(shard, slot)
    }

    /// H4: the disputes that are over, and would have accepted their blocks but for the parents. They
    /// are not among [`Self::open_blocks`], since no lane is needed.
    pub fn waiting_disputes(&self) -> impl Iterator<Item = &OpenBlock> + Clone {
        self.blocks.iter().filter(|open| open.awaits_parent)
    }

    /// The block in this slot, and then its ancestors, as far as they have no verdicts.
    pub fn undecided_line(&self, shard: u16, slot: u32) -> impl Iterator<Item = &Manifest> {
        let at = move |slot| {
            let waiting = || self.waiting_block(shard, slot).map(|it| &it.block);
            self.open_block(shard, slot).map(|open| &open.block).or_else(waiting)
        };
        std::iter::successors(at(slot), move |block| {
            at(block.parent.filter(|parent| self.blocks.is_undecided(shard, parent))?.slot)
        })
    }

    /// B9, H6: whether the block in this slot may yet lapse. `None` unless it awaits its verdict.
    pub fn may_lapse(&self, shard: u16, slot: u32) -> Option<bool> {
        let open = |block: &Manifest| self.open_block(shard, block.slot);
        let mut line = self.undecided_line(shard, slot).peekable();
        let is_sure = open(line.peek()?).is_some_and(|own| !own.may_lapse());
        let is_in_doubt = |block: &Manifest| {
            open(block).is_some_and(OpenBlock::may_lapse) || self.lacks_parent(block)
        };
        Some(!is_sure && line.any(is_in_doubt))
    }

    /// Ends every block that can end now, parents first.
    pub(crate) fn advance_blocks(&mut self, effects: &mut Effects) {
        let mut blocks = self.open_references();
        blocks.extend(self.waiting_blocks().map(|it| it.reference));
        blocks.sort();
        let mut cut_off = BTreeMap::new();
        for block @ BlockRef { shard, slot, .. } in &blocks {
            if let Some(waiting) = self.blocks.waiting(*shard, *slot) {
                self.release(block, self.blocks.link(&waiting.block, &cut_off), effects);
                continue;
            }
            let link = self.blocks.link(&self.blocks[block].block, &cut_off);
            if matches!(link, Link::Lapsed | Link::Orphan) {
                cut_off.insert((*shard, *slot), link);
            }
            self.advance(block, link, effects);
        }
        // Only now, or a child whose parent had just been forgotten would be taken for an orphan.
        if !effects.lapsed.is_empty() {
            Arc::make_mut(&mut self.blocks.lapsed).trim();
        }
        self.waive_arrears(effects);
    }

    /// H3
    pub(crate) fn keep_waiting(&mut self, open: &OpenBlock) {
        let OpenBlock { block, reference, logged_us, .. } = *open;
        let waiting = WaitingBlock { block, reference, logged_us, reports: open.evidence.clone() };
        self.blocks.tallies.note_room(block.shard, waiting.room());
        self.blocks.chain_mut(block.shard).waiting.insert(block.slot, waiting);
    }

    fn release(&mut self, block: &BlockRef, link: Link, effects: &mut Effects) {
        if link == Link::Behind {
            return;
        }
        self.blocks.tallies.note_change();
        let waiting = self.blocks.chain_mut(block.shard).waiting.remove(&block.slot);
        let waiting = waiting.expect("the caller has just found it");
        if link == Link::Lapsed {
            // A handover may have retired the key of a report, which can then neither count nor be erased.
            let kept = waiting.reports.is_empty().then(|| Lapsed::bare(&waiting, self.now_us));
            return self.note_lapse(block, kept, effects);
        }
        effects.unlisted.extend(waiting.reports.iter().map(|it| it.report(*block).message));
        let verdict = self.plain_verdict(&waiting.block, block, waiting.logged_us);
        self.pronounce(&waiting.block, verdict, link, effects);
    }

    /// H5: whether an orphan stays open, since someone has staked against it or is about to.
    pub(crate) fn is_contested(&self, open: &OpenBlock) -> bool {
        let rules = self.rules_of(open);
        let is_objected = open.held.keys().any(|&id| self.may_open(id))
            || open.early.values().any(|it| objects(rules, it.message.reading));
        open.dispute().is_some()
            || open.class == Some(Class::Bad)
            || (is_objected && !open.waits_for_data())
    }
}
