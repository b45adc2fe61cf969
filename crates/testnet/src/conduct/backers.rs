//! Who backs each bad block.
//!
//! Honest readings refuse a bad block within a height or two, so its backers cannot wait until the
//! planner asks for more of them. They are seated together, from the order, when it is logged.
//! The planner may go on to ask everyone. If all then lied, they would accept it alone.

use super::roll::Roll;
use crate::{
    plan::{Plan, PlannedBlock, Truth},
    scenario::{Event, Kind},
};
use lattice_ledger::{Ledger, OpenBlock, accepting_margin};
use lattice_protocol::{BlockRef, Rules, ValidatorId};
use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Mutex, RwLock},
};

const UNPOISONED: &str = "nothing panics under this lock";

/// At most one list for each of the plan's blocks. Clones share them.
#[derive(Clone, Default)]
pub struct Backers {
    gangs: Arc<RwLock<BTreeMap<BlockRef, Gang>>>,
    /// A simulation needs none, since all its validators share the gangs.
    roll: Option<Arc<Mutex<Roll>>>,
}

/// The liars for one block, along its order.
struct Gang {
    willing: Vec<ValidatorId>,
    /// So many vouch whatever their duty. The rest stand in for them if they are asked to back it.
    seated: usize,
}

impl Backers {
    /// For one of the processes that have this run folder.
    pub fn sharing(folder: &Path) -> io::Result<Self> {
        Ok(Self { roll: Some(Arc::new(Roll::open(folder)?.into())), ..Self::default() })
    }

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
                let seat = || gang(plan, block, ledger, open);
                self.gangs.write().expect(UNPOISONED).entry(open.reference).or_insert_with(seat);
            }
        }
    }

    pub(super) fn vouches(&self, validator: ValidatorId, block: &BlockRef, is_asked: bool) -> bool {
        self.gangs.read().expect(UNPOISONED).get(block).is_some_and(|Gang { willing, seated }| {
            willing[..if is_asked { willing.len() } else { *seated }].contains(&validator)
        })
    }

    /// Whether the liars whom other processes chose leave room for this one.
    pub(super) fn admit(&self, validator: ValidatorId, block: &BlockRef) -> bool {
        let room = self.gangs.read().expect(UNPOISONED).get(block).map_or(0, |it| it.willing.len());
        (self.roll.as_ref())
            .is_none_or(|roll| roll.lock().expect(UNPOISONED).rank(validator, block) < room)
    }

    /// Such a liar may be benched at any moment, and its objection would then never count.
    pub(super) fn has_lie_open(&self, validator: ValidatorId, ledger: &Ledger) -> bool {
        ledger.open_blocks().any(|open| self.vouches(validator, &open.reference, false))
    }
}

/// They must stay at most `f` of every set that judges the block. A node that first sees it after a
/// change of size cannot know whom its first order drew.
fn within_budget(
    willing: impl Iterator<Item = ValidatorId>,
    ledger: &Ledger,
    open: &OpenBlock,
) -> Vec<ValidatorId> {
    let rules = ledger.rules_of(open);
    if rules.validators != ledger.rulebook().at(open.logged_us).validators {
        return Vec::new();
    }
    let asked = ledger.open_motions().flat_map(|open| &open.motion.changes);
    let staying = ledger.coming_seats().after(asked.filter(|change| change.vacated().is_some()));
    let mut places = 0..staying.faulty().max(1);
    let fits = |&id: &ValidatorId| !staying.contains(id) || places.next().is_some();
    willing.filter(fits).take(Backers::most(rules)).collect()
}

/// Those in the shortest front in which they meet B2 are seated, if possible without counting on
/// any whose vouch would come late.
fn gang(plan: &Plan, block: &PlannedBlock, ledger: &Ledger, open: &OpenBlock) -> Gang {
    let order = &open.order;
    let silences = |event: &Event| {
        event.kind.stops_process() || event.kind.only_objects() || event.kind == Kind::Withhold
    };
    let will_vouch = |id: ValidatorId| {
        (plan.backs_falsely(block, id) || plan.covers_up(block, id))
            && ledger.validator(id).may_vouch()
            && !ledger.is_absent(id)
            && !plan.events_on(id, block).any(silences)
    };
    let is_willing = |&id: &ValidatorId| will_vouch(id) && plan.backs_falsely(block, id);
    let willing = order.validators.iter().copied().filter(is_willing);
    let willing = match plan.finds_backers(block) {
        true => within_budget(willing.take(plan.most_liars_for_a_block()), ledger, open),
        false => willing.collect(),
    };
    let hinders = |event: &Event| matches!(event.kind, Kind::Lag { .. } | Kind::Partition { .. });
    let is_prompt = |id| will_vouch(id) && !plan.events_on(id, block).any(hinders);
    let front = (order.with_margin(open.backing_margin, is_prompt))
        .or_else(|| order.with_margin(open.backing_margin, will_vouch))
        .unwrap_or_default();
    Gang { seated: front.iter().filter(|id| willing.contains(id)).count(), willing }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Digest;

    /// Validator 7 vouches and is then benched, so a process that starts later chooses 1 instead.
    #[test]
    fn processes_that_choose_different_gangs_lie_no_more_than_one_gang() {
        let folder = tempfile::tempdir().unwrap();
        let lies = |validator, slot, willing: [ValidatorId; 4]| {
            let block = BlockRef { shard: 0, slot, digest: Digest::default() };
            let process = Backers::sharing(folder.path()).unwrap();
            let gang = Gang { willing: willing.into(), seated: 4 };
            process.gangs.write().unwrap().insert(block, gang);
            process.vouches(validator, &block, false) && process.admit(validator, &block)
        };
        let (before, after) = ([4, 7, 3, 2], [4, 3, 2, 1]);
        assert!(
            [4, 4, 7, 3, 2].into_iter().all(|id| lies(id, 9, before)),
            "a restart takes no room"
        );
        assert_eq!(after.map(|id| lies(id, 9, after)), [true, true, true, false]);
        assert_eq!(after.map(|id| lies(id, 10, after)), [true; 4]);
    }
}
