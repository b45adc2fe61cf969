//! Blocks that wait for their data, or for answers (B7 to B9).
//!
//! Slow data and missing data look the same, so neither may lead to a verdict. A block that more
//! validators lack than can lie is *parked*. One that has waited for long enough *lapses*.
//!
//! - **B7** A block without a class or a dispute lapses after 5 minutes with no new answer. That
//!   raises the alarm `unchecked`, and says nothing of its producer.
//! - **B8** A block without a class or a dispute is *parked* while over `f` lack its data, or while
//!   that answer has B3's margin. So liars alone park nothing. It keeps its order and its votes,
//!   and only a margin can give it a class. The time for which it was parked is no part of its age
//!   in any rule. A block also counts as waiting for its data if some lack that, and its tie has
//!   had no vote for 28 s.

use crate::{
    AlarmKind, Effects, Lapsed, Ledger, OpenBlock, SECOND_US, Vote, margins::is_said_by_the_honest,
    waits::long_silence_us,
};
use lattice_protocol::{BlockRef, Rules};

const LAPSES_AFTER_US: u64 = 300 * SECOND_US;

impl OpenBlock {
    /// How many have said that they wait for its data, and have not voted since.
    pub fn count_lacking(&self) -> usize {
        self.count_votes(|vote| vote == Vote::Lacking)
    }

    /// Any other open block will get a verdict, unless it comes to wait for its parent.
    pub fn may_lapse(&self) -> bool {
        self.class.is_none() && self.dispute().is_none()
    }

    pub fn is_parked(&self) -> bool {
        self.parked_us.is_some()
    }

    /// Its age then says nothing of the lanes, and it takes no other shard's place.
    pub fn waits_for_data(&self) -> bool {
        self.may_lapse() && (self.is_parked() || self.is_stranded)
    }

    pub(crate) fn unpark(&mut self, now_us: u64) {
        self.parked_for_us += self.parked_us.take().map_or(0, |since_us| now_us - since_us);
    }

    /// From when its minute counts (P5). The time for which it was parked is no part of that.
    pub fn submitted_us(&self) -> u64 {
        self.logged_us + self.parked_for_us
    }

    /// B7, B9: when it lapses, as things stand. Answers do not put that off while it is parked, or liars who
    /// give them one by one could keep its place for a day.
    pub fn lapses_us(&self) -> Option<u64> {
        match self.parked_us {
            Some(since_us) => Some(since_us + LAPSES_AFTER_US.saturating_sub(self.parked_for_us)),
            None => self.may_lapse().then_some(self.answered_us + LAPSES_AFTER_US),
        }
    }
}

impl Ledger {
    /// The open blocks that do not wait for their data, and so tell how the network keeps up.
    pub fn moving_blocks(&self) -> impl Iterator<Item = &OpenBlock> + Clone {
        self.open_blocks().filter(|open| !open.waits_for_data())
    }

    /// The block that has lapsed in this slot, if it can be sent again.
    pub fn lapsed_block(&self, shard: u16, slot: u32) -> Option<&Lapsed> {
        self.blocks.lapsed.get(shard, slot)
    }

    /// B8
    pub(crate) fn review_parking(&mut self, rules: &Rules, block: &BlockRef) {
        let (open, now_us) = (&self.blocks[block], self.now_us);
        let is_parked =
            open.may_lapse() && is_said_by_the_honest(rules, open, |vote| vote == Vote::Lacking);
        let is_stranded = open.polled_us.is_some()
            && now_us >= open.answered_us + long_silence_us(rules)
            && open.count_lacking() > 0;
        if is_stranded != open.is_stranded {
            self.blocks.get_mut(block).is_stranded = is_stranded;
        }
        match (is_parked, self.blocks[block].parked_us) {
            (true, None) => {
                let open = self.blocks.get_mut(block);
                // No one more is asked, so a tie's wait must begin anew.
                (open.parked_us, open.polled_us) = (Some(now_us), None);
            }
            (false, Some(_)) => self.blocks.get_mut(block).unpark(now_us),
            _ => {}
        }
    }

    /// B7, B9. Only more validators than can lie put the blame on a producer.
    pub(crate) fn lapse_if_due(&mut self, block: &BlockRef, effects: &mut Effects) {
        let open = &self.blocks[block];
        if open.lapses_us().is_some_and(|at_us| self.now_us >= at_us) {
            let alarm =
                if open.is_parked() { AlarmKind::BadProducer } else { AlarmKind::Unchecked };
            effects.deserted.extend((open.count_lacking() == 0).then_some(*block));
            self.raise(alarm, Some(block.shard), effects);
            self.lapse(block, effects);
        }
    }

    /// A handover that waits for one of its reporters (G6) would wait anew each time that it came back.
    pub(crate) fn lapse(&mut self, block: &BlockRef, effects: &mut Effects) {
        let open = self.blocks.remove(block);
        let lapsed = Lapsed::of(&open, self.now_us);
        let is_leaving = |id| self.governance.is_leaving(id, self.now_us);
        let may_return = !lapsed.reporters().any(is_leaving);
        self.note_lapse(block, Some(lapsed).filter(|_| may_return), effects);
    }

    pub(crate) fn note_lapse(
        &mut self,
        block: &BlockRef,
        kept: Option<Lapsed>,
        effects: &mut Effects,
    ) {
        self.blocks.note_lapse(block, kept);
        effects.lapsed.push(*block);
    }
}
