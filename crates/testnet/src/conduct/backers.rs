//! Who is willing to back a bad block that has no gang of its own.
//!
//! The planner may ask everyone to back a block. If all then lied, they would accept it alone.

use crate::plan::{Plan, PlannedBlock};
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
    /// For one block: no more than may be faulty, and too few for the margin.
    fn most(rules: &Rules) -> usize {
        let spare = rules.faulty();
        spare.min(rules.quorum() - spare - 1).min(usize::from(accepting_margin(rules)) - 1)
    }

    /// A block whose height is abandoned gets another order, which must not bring more liars.
    pub(super) fn observe(&self, plan: &Plan, ledger: &Ledger) {
        for open in ledger.open_blocks() {
            let planned = plan.block(open.block.shard, open.block.slot);
            if let Some(block) = planned.filter(|block| plan.finds_backers(block)) {
                self.lock().entry(open.reference).or_insert_with(|| willing(plan, block, open));
            }
        }
    }

    pub(super) fn allow(&self, validator: ValidatorId, block: &BlockRef) -> bool {
        self.lock().get(block).is_none_or(|willing| willing.contains(&validator))
    }

    /// Such a liar may be benched at any moment, and its objection would then never count.
    pub(super) fn has_lie_open(&self, validator: ValidatorId, ledger: &Ledger) -> bool {
        let lists = self.lock();
        let mut open = ledger.open_blocks().filter_map(|open| lists.get(&open.reference));
        open.any(|willing| willing.contains(&validator))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<BlockRef, Vec<ValidatorId>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Those whom a walk skips are likely down.
fn willing(plan: &Plan, block: &PlannedBlock, open: &OpenBlock) -> Vec<ValidatorId> {
    let (most, order) = (Backers::most(plan.rules()), &open.order);
    let is_up = |&id: &ValidatorId| {
        !order.walks.iter().any(|walk| walk.skips(id))
            && !plan.events_on(id, block).any(|event| event.kind.stops_process())
    };
    order.validators.iter().copied().filter(is_up).take(most).collect()
}
