//! Who backs each bad block.
//!
//! Honest readings refuse a bad block within a height or two, so its backers cannot wait until the
//! planner asks for more of them. They are seated together, from the order, when it is logged.

use crate::{
    plan::{Plan, PlannedBlock, Truth},
    scenario::{Event, Kind},
};
use lattice_ledger::{Ledger, OpenBlock, accepting_margin};
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
};

/// At most one list for each of the plan's blocks. Clones share them.
#[derive(Clone, Default)]
pub struct Backers(Arc<Mutex<BTreeMap<BlockRef, Vec<ValidatorId>>>>);

impl Backers {
    /// For a block that has no gang of its own: no more than may be faulty, and too few for the margin.
    fn most(rules: &Rules) -> usize {
        let spare = rules.faulty();
        spare.min(rules.quorum() - spare - 1).min(usize::from(accepting_margin(rules)) - 1)
    }

    /// A block whose height is abandoned gets another order, which must not bring more liars.
    pub(super) fn observe(&self, plan: &Plan, ledger: &Ledger) {
        for open in ledger.open_blocks() {
            let planned = plan.block(open.block.shard, open.block.slot);
            if let Some(block) = planned.filter(|block| block.truth != Truth::Good) {
                let seat = || seated(plan, block, ledger, open);
                self.lock().entry(open.reference).or_insert_with(seat);
            }
        }
    }

    pub(super) fn has_seated(&self, validator: ValidatorId, block: &BlockRef) -> bool {
        self.lock().get(block).is_some_and(|seated| seated.contains(&validator))
    }

    /// Such a liar may be benched at any moment, and its objection would then never count.
    pub(super) fn has_lie_open(&self, validator: ValidatorId, ledger: &Ledger) -> bool {
        ledger.open_blocks().any(|open| self.has_seated(validator, &open.reference))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<BlockRef, Vec<ValidatorId>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// The liars in the shortest front in which they meet B2, or else those in the backers' own seats.
fn seated(
    plan: &Plan,
    block: &PlannedBlock,
    ledger: &Ledger,
    open: &OpenBlock,
) -> Vec<ValidatorId> {
    let (rules, order) = (ledger.rules_of(open), &open.order);
    let silences = |event: &Event| {
        event.kind.stops_process() || event.kind.only_objects() || event.kind == Kind::Withhold
    };
    // Those whom a walk skips are likely down.
    let will_vouch = |id: ValidatorId| {
        (plan.backs_falsely(block, id) || plan.covers_up(block, id))
            && ledger.validator(id).may_vouch()
            && !order.walks.iter().any(|walk| walk.skips(id))
            && !plan.events_on(id, block).any(silences)
    };
    let front = order.with_margin(open.backing_margin, will_vouch);
    let front = front.unwrap_or(order.first(rules.backers.into())).iter().copied();
    let most = if plan.finds_backers(block) { Backers::most(plan.rules()) } else { usize::MAX };
    front.filter(|&id| will_vouch(id) && plan.backs_falsely(block, id)).take(most).collect()
}
