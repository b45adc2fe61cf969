//! The faults that a supervisor inflicts on its own processes: crashes, lost disks and pauses.

use super::{
    Site,
    fleet::{Fleet, State},
};
use crate::{
    plan::Plan,
    scenario::{Disk, Event, Kind},
    tell,
};
use anyhow::Result;
use lattice_protocol::ValidatorId;
use lattice_store::DataFile;
use std::{collections::BTreeMap, time::Duration};

const TICK: Duration = Duration::from_millis(500);
/// While nodes are to be killed at handovers.
const QUICK_TICK: Duration = Duration::from_millis(50);

fn wanted_state(plan: &Plan, validator: ValidatorId, now: Option<Duration>) -> State {
    let active = plan.events_of(validator).filter(|event| now.is_some_and(|now| event.covers(now)));
    active.fold(State::Running, |state, event| match (event.kind, state) {
        (Kind::Crash { .. }, _) => State::Down,
        (Kind::Pause, State::Running) => State::Paused,
        _ => state,
    })
}

fn backup_time(event: &Event) -> Option<Duration> {
    (event.kind == Kind::Crash { disk: Disk::Old }).then_some(event.at / 2)
}

/// Notices handovers as they reach the validators' folders.
#[derive(Default)]
struct HandoverWatch(BTreeMap<ValidatorId, u64>);

impl HandoverWatch {
    fn has_stored_another(&mut self, site: &Site, validator: ValidatorId) -> bool {
        let file = site.folders.data(validator).join(DataFile::Handovers.name());
        let bytes = file.metadata().map_or(0, |file| file.len());
        let most = self.0.entry(validator).or_insert(bytes);
        std::mem::replace(most, bytes.max(*most)) < bytes
    }
}

/// Keeps the processes in the states that the scenario calls for, until `work` is done.
pub(super) async fn inject_during<T>(
    site: &Site,
    fleet: &mut Fleet<'_>,
    work: impl Future<Output = T>,
) -> Result<T> {
    let events = &site.plan.scenario.events;
    let edges = events.iter().flat_map(|event| [backup_time(event), Some(event.at), event.until]);
    let edges: Vec<Duration> = edges.flatten().collect();
    // A supervisor that rejoins leaves the disks as the past has left them.
    let mut before = fleet.clock.now();
    let mut watch = HandoverWatch::default();
    let restarts = || events.iter().filter(|event| event.kind == Kind::RestartAtHandovers);
    let tick = if restarts().next().is_some() { QUICK_TICK } else { TICK };
    tokio::pin!(work);
    loop {
        fleet.reap()?.iter().for_each(|ended| tell!("warning: {ended}"));
        let now = fleet.clock.now();
        let has_come = |moment: Duration| before < Some(moment) && Some(moment) <= now;
        let mut pids_changed = false;
        for (index, event) in events.iter().enumerate() {
            let Kind::Crash { disk } = event.kind else { continue };
            let is_member = |validator| site.plan.is_member(event, validator);
            let members = fleet.validators().into_iter().filter(|&validator| is_member(validator));
            if backup_time(event).is_some_and(has_come) {
                members.clone().try_for_each(|validator| fleet.back_up(validator, index))?;
            }
            if has_come(event.at) {
                pids_changed |= fleet.steer(|validator| match is_member(validator) {
                    true => State::Down,
                    false => wanted_state(&site.plan, validator, now),
                })?;
                for validator in members.filter(|_| disk != Disk::Kept) {
                    site.folders.replace_disk(validator, index)?;
                }
            }
        }
        let mut killed = fleet.validators();
        killed.retain(|&validator| {
            let mut own =
                restarts().filter(|event| site.plan.is_member(event, validator)).peekable();
            own.peek().is_some()
                && watch.has_stored_another(site, validator)
                && own.any(|event| now.is_some_and(|now| event.covers(now)))
        });
        if !killed.is_empty() {
            tell!("Killing validators {killed:?} at a handover");
            pids_changed |= fleet.steer(|validator| match killed.contains(&validator) {
                true => State::Down,
                false => wanted_state(&site.plan, validator, now),
            })?;
        }
        if fleet.steer(|validator| wanted_state(&site.plan, validator, now))? || pids_changed {
            site.write_cluster(fleet)?;
        }
        before = now;
        let next = edges.iter().filter(|&&edge| Some(edge) > now).min();
        let until_next =
            next.zip(fleet.clock.seconds()).map(|(edge, now_s)| edge.as_secs_f64() - now_s);
        let pause = until_next.map_or(tick, |s| Duration::from_secs_f64(s.max(0.0)).min(tick));
        if let Ok(done) = tokio::time::timeout(pause, &mut work).await {
            return Ok(done);
        }
    }
}
