//! All the simulated validators. Each keeps its own virtual time, since batches reach them apart.

use super::{faults::Condition, log::Log, since_start, validator::Validator};
use crate::{
    conduct::Objections,
    machine::{Clock, Executions},
    plan::Plan,
    records::Usage,
};
use lattice_ledger::Ledger;
use lattice_protocol::{Entry, ValidatorId};
use rayon::prelude::*;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

/// Fewer lanes than this are not worth handing to another core.
const LANES_FOR_A_CORE: usize = 1024;

pub(super) struct Crowd<C: Clock, T> {
    members: Vec<Member<C>>,
    /// The fewest that one core takes at a time. They share nothing that they change.
    share: usize,
    /// Rewrites each entry before it is signed.
    tamper: T,
}

struct Member<C: Clock> {
    id: ValidatorId,
    validator: Validator<C>,
    /// What its clock reads.
    time_us: Arc<AtomicU64>,
    /// As of the last view that it was shown.
    condition: Condition,
}

pub(super) fn gather<T>(
    plan: &Arc<Plan>,
    objections: &Objections,
    executions: &Executions,
    tamper: T,
) -> Crowd<impl Clock + use<T>, T> {
    let member = |id| {
        let time_us = Arc::new(AtomicU64::new(0));
        let clock = {
            let time_us = time_us.clone();
            move || since_start(time_us.load(Relaxed))
        };
        let validator =
            Validator::new(id, plan.clone(), clock, objections.clone(), executions.clone());
        Member { id, validator, time_us, condition: Condition::default() }
    };
    let members = (0..plan.rules().validators).map(member).collect();
    Crowd { members, share: LANES_FOR_A_CORE / plan.most_lanes(), tamper }
}

impl<C: Clock, T: Fn(&Ledger, &mut Entry)> Crowd<C, T> {
    /// Each works on until the log's latest view reaches it, and then sees that in its new condition.
    pub fn show(&mut self, log: &mut Log, conditions: &[Condition]) {
        let sights_us = Vec::from_iter(self.members.iter().map(|it| log.network.sight_us(it.id)));
        self.work(log, |id| sights_us[usize::from(id)].0);
        let Log { ledger, planners, .. } = &*log;
        let members = self.members.par_iter_mut().with_min_len(self.share);
        members.for_each(|Member { id, validator, time_us, condition }| {
            let (_, seen_us) = sights_us[usize::from(*id)];
            *condition = conditions[usize::from(*id)];
            time_us.store(seen_us, Relaxed);
            validator.see((ledger, planners.of(*id)), *condition, seen_us);
        });
    }

    /// Each that runs works until its time, and offers the log what it signs.
    pub fn work(&mut self, log: &mut Log, until_us: impl Fn(ValidatorId) -> u64 + Sync) {
        let ledger = &log.ledger;
        let work = |Member { id, validator, time_us, condition }: &mut Member<C>| {
            let (mut signed, set_time) = (Vec::new(), |now_us| time_us.store(now_us, Relaxed));
            if condition.runs() {
                let sign = |at_us, entry| signed.push((at_us, entry, *condition));
                validator.work(ledger, until_us(*id), set_time, sign);
            }
            signed
        };
        let signed: Vec<_> =
            self.members.par_iter_mut().with_min_len(self.share).flat_map_iter(work).collect();
        for (at_us, mut entry, sender) in signed {
            (self.tamper)(&log.ledger, &mut entry);
            log.send(at_us, entry, sender);
        }
    }

    pub fn into_usage(self) -> Vec<Usage> {
        self.members.into_iter().map(|member| member.validator.into_usage()).collect()
    }
}
