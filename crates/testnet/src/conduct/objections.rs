//! Who falsely objects to which block.
//!
//! An event's time is cut into periods, one for each objection that its rate allows. In each, the
//! first member drawn to check a good block objects to it. Every member sees the same seats, so
//! the group keeps to its rate without talking.

use crate::{
    plan::{Plan, Truth},
    scenario::Kind,
};
use lattice_ledger::{Ledger, OpenBlock, Phase};
use lattice_protocol::{BlockRef, Finding, ValidatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
};

/// Clones share their choices.
#[derive(Clone)]
pub struct Objections {
    plan: Arc<Plan>,
    campaigns: Vec<Campaign>,
    chosen: Arc<Mutex<Chosen>>,
}

/// At most one for each of the plan's blocks.
#[derive(Default)]
struct Chosen {
    by_place: BTreeMap<(u16, u32), Objection>,
    /// The events and periods that have had their objection.
    periods: BTreeSet<(usize, u64)>,
}

#[derive(Clone, Copy)]
struct Campaign {
    /// Its index among the scenario's events.
    event: usize,
    finding: Finding,
    per_minute: f64,
}

struct Objection {
    event: usize,
    period: u64,
    block: BlockRef,
    objector: ValidatorId,
    finding: Finding,
}

impl Objections {
    /// Follows the events that concern `member`, or all of them.
    pub fn new(plan: Arc<Plan>, member: Option<ValidatorId>) -> Self {
        let campaigns = plan.scenario.events.iter().enumerate().filter_map(|(index, event)| {
            let (finding, per_minute) = match event.kind {
                Kind::FalseTimeouts { per_minute, .. } => (Finding::Timeout, per_minute),
                Kind::FalseInvalid { per_minute, .. } => (Finding::Invalid, per_minute),
                _ => return None,
            };
            let concerns = member.is_none_or(|member| plan.is_member(event, member));
            (concerns && per_minute > 0.0).then_some(Campaign { event: index, finding, per_minute })
        });
        Self { campaigns: campaigns.collect(), plan, chosen: Arc::default() }
    }

    pub fn observe(&self, ledger: &Ledger) {
        for &campaign in &self.campaigns {
            let mut chosen = self.lock();
            let checking = ledger.open_blocks().filter(|open| open.phase == Phase::Checking);
            for new in checking.filter_map(|open| self.chance(campaign, open, ledger)) {
                let place = (new.block.shard, new.block.slot);
                if !chosen.by_place.contains_key(&place)
                    && chosen.periods.insert((new.event, new.period))
                {
                    chosen.by_place.insert(place, new);
                }
            }
        }
    }

    pub(super) fn by(&self, validator: ValidatorId, block: &BlockRef) -> Option<Finding> {
        let chosen = self.lock();
        let objection = chosen.by_place.get(&(block.shard, block.slot))?;
        (objection.objector == validator && objection.block == *block).then_some(objection.finding)
    }

    fn chance(&self, campaign: Campaign, open: &OpenBlock, ledger: &Ledger) -> Option<Objection> {
        let event = &self.plan.scenario.events[campaign.event];
        let planned = self.plan.block(open.block.shard, open.block.slot);
        let due = planned.filter(|b| b.truth == Truth::Good && event.covers(b.due))?.due;
        // Only a fresh seat: an older one may have been answered honestly already.
        let fresh = open.checkers.iter().filter(|seat| seat.drawn_us == ledger.now_us());
        // A spare backer's vouch may be on its way, and would be its one report.
        let may_object = |&v: &ValidatorId| {
            self.plan.is_member(event, v) && open.backers.iter().all(|seat| seat.validator != v)
        };
        let objector = fresh.map(|seat| seat.validator).find(may_object)?;
        let period = ((due - event.at).as_secs_f64() / 60.0 * campaign.per_minute) as u64;
        let Campaign { event, finding, .. } = campaign;
        Some(Objection { event, period, block: open.reference, objector, finding })
    }

    fn lock(&self) -> MutexGuard<'_, Chosen> {
        self.chosen.lock().expect("nothing panics under this lock")
    }
}
