//! What other threads leave for the node's next tick, or for each other.

use super::Handle;
use crate::{PastCommittees, RosterState, Staging, Testimony, timers::ROLL_CALL_LASTS};
use lattice_link::{Attendance, Link};
use lattice_protocol::{Seats, ValidatorId};
use std::{
    collections::BTreeSet,
    sync::{Arc, MutexGuard},
};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Inbox {
    pub testimony: Option<Testimony>,
    pub past_committees: Arc<PastCommittees>,
    /// `None` until someone has looked. A restart must not withdraw the node's signal.
    pub staging: Option<Staging>,
    roster: Option<RosterState>,
    roll_call_until: Option<Instant>,
    pub(super) attendance: Option<Attendance>,
    /// `None` from when it is taken until the node's next tick.
    lost_peers: Option<(Instant, BTreeSet<ValidatorId>)>,
}

impl Handle {
    pub(crate) fn inbox(&self) -> MutexGuard<'_, Inbox> {
        self.inbox.lock().expect("no holder panics")
    }

    /// `None` unless the node follows a roster file.
    pub fn roster(&self) -> Option<RosterState> {
        self.inbox().roster.clone()
    }

    pub fn show_roster(&self, state: RosterState) {
        self.inbox().roster = Some(state);
    }

    /// Has the node find out who is up, for the next few seconds. `None` until it has begun.
    pub fn attendance(&self) -> Option<Attendance> {
        let mut inbox = self.inbox();
        inbox.roll_call_until = Some(Instant::now() + ROLL_CALL_LASTS);
        inbox.attendance.clone()
    }

    /// Those that the node has tried in vain, as of just after the previous call, if that was lately.
    /// It sends nothing. With them comes whether a roll call has just covered all the others.
    pub fn lost_peers(&self) -> (BTreeSet<ValidatorId>, bool) {
        let mut inbox = self.inbox();
        let lost = inbox.lost_peers.take().filter(|(at, _)| at.elapsed() < ROLL_CALL_LASTS);
        match &inbox.attendance {
            Some(roll) => (roll.unreached.clone(), roll.unchecked.is_empty()),
            None => (lost.map(|(_, peers)| peers).unwrap_or_default(), false),
        }
    }

    pub(crate) fn call_roll_if_asked(&self, link: &mut Link, seats: &Seats, now: Instant) {
        let mut inbox = self.inbox();
        let is_asked = inbox.roll_call_until.is_some_and(|until| now < until);
        inbox.attendance = is_asked.then(|| link.call_roll(now));
        if inbox.lost_peers.is_none() {
            let lost = seats.ids().filter(|&peer| link.is_lost(peer)).collect();
            inbox.lost_peers = Some((now, lost));
        }
    }
}
