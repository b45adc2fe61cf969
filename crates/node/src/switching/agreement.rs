//! How validators say that they have a later release, and agree to switch to it.
//!
//! Each keeps a motion open that names the release: its *signal*. They approve the oldest signal once
//! all who are present have one. Liars who then stay away cannot halt the log, since the honest all
//! have the program. But one operator must not hold up the rest for ever, so after some days the
//! ledger's own threshold is enough.

use super::Switch;
use lattice_ledger::{Ledger, OpenMotion};
use lattice_protocol::{Change, Digest, PROTOCOL_VERSION, Proposal, Release, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const HOUR_US: u64 = 3_600_000_000;
/// From when enough were ready.
pub(super) const STRAGGLERS_AWAITED_US: u64 = 72 * HOUR_US;
/// For how long the ledger keeps a motion open. Its expiry so shows when it was logged.
const OPEN_FOR_US: u64 = 30 * 24 * HOUR_US;
const MOST_SEATS_NAMED: usize = 16;

#[derive(Debug, PartialEq)]
pub enum Step {
    Propose(Box<Proposal>),
    Approve(Digest),
}

/// One validator's view of the way to a switch.
pub struct Agreement<'a> {
    pub ledger: &'a Ledger,
    pub is_absent: &'a dyn Fn(ValidatorId) -> bool,
    pub me: ValidatorId,
    pub staged: Option<Release>,
}

/// Of one release.
struct Count<'a> {
    /// The signals of those who are present, oldest first.
    signals: Vec<&'a OpenMotion>,
    /// The present who have none.
    stragglers: Vec<ValidatorId>,
    needed: usize,
}

impl Count<'_> {
    /// The log time from which stragglers are not waited for. `None` while too few are ready.
    fn due_us(&self) -> Option<u64> {
        let completing = self.signals.get(self.needed - 1)?;
        let logged_us = completing.expires_us.saturating_sub(OPEN_FOR_US);
        Some(logged_us + if self.stragglers.is_empty() { 0 } else { STRAGGLERS_AWAITED_US })
    }
}

fn release_of(open: &OpenMotion) -> Option<Release> {
    Release::named_by(&open.motion.changes)
}

fn is_later(release: &Release) -> bool {
    release.protocol > PROTOCOL_VERSION
}

impl Agreement<'_> {
    fn count(&self, release: Release) -> Count<'_> {
        let mut present =
            BTreeSet::from_iter(self.ledger.seats().ids().filter(|&it| !(self.is_absent)(it)));
        let signals = self.ledger.open_motions().filter(|it| release_of(it) == Some(release));
        let mut signals =
            Vec::from_iter(signals.filter(|it| it.author().is_some_and(|it| present.remove(&it))));
        // A liar who takes its signal back, just before that would pass, goes to the end.
        signals.sort_by_key(|it| (it.expires_us, it.motion.validator));
        let needed = Release::ready_needed(&self.ledger.coming_rules());
        Count { signals, stragglers: present.into_iter().collect(), needed }
    }

    /// The release whose switch has passed, and the last height before it.
    fn passed(&self) -> Option<(Release, u64)> {
        self.ledger.scheduled().iter().find_map(|it| {
            Some((Release::named_by(&it.motion.changes).filter(is_later)?, it.height))
        })
    }

    /// The newcomers have had no chance to signal.
    fn are_seats_changing(&self) -> bool {
        let mut changes = self.ledger.scheduled().iter().flat_map(|it| &it.motion.changes);
        changes.any(|it| it.gives_a_seat() || it.unseats().is_some())
    }

    /// The one in the place that a signal takes. A roster's motions have another.
    fn own_motion(&self) -> Option<&OpenMotion> {
        let mut open = self.ledger.open_motions();
        open.find(|it| it.author() == Some(self.me) && it.motion.expiry().is_none())
    }

    pub fn next_step(&self) -> Option<Step> {
        if self.passed().is_some() {
            return None;
        }
        let own = self.own_motion();
        let signalled = own.and_then(release_of);
        // Its operator's own motion is never replaced.
        if signalled != self.staged && (own.is_none() || signalled.is_some()) {
            let changes = Vec::from_iter(self.staged.map(Change::from));
            let proposal = self.ledger.proposal(self.me, changes);
            return Some(Step::Propose(
                Proposal { replaces: own.map(|it| it.id), ..proposal }.into(),
            ));
        }
        let count = self.count(self.staged?);
        let is_due = count.due_us()? <= self.ledger.now_us() && !self.are_seats_changing();
        let oldest = count.signals[0];
        (is_due && !oldest.approvals.contains(self.me)).then_some(Step::Approve(oldest.id))
    }

    /// The one that has passed, or else the one that this node has staged, or else the one that most have.
    pub fn switch(&self) -> Option<Switch> {
        let mut signals = BTreeMap::<Release, usize>::new();
        for release in self.ledger.open_motions().filter_map(release_of).filter(is_later) {
            *signals.entry(release).or_default() += 1;
        }
        let most_staged = signals.into_iter().max_by_key(|&(_, count)| count).map(|(it, _)| it);
        let (passed, height) = self.passed().unzip();
        let release @ Release { protocol, messages } = passed.or(self.staged).or(most_staged)?;
        let count = self.count(release);
        let mut ready = Vec::from_iter(count.signals.iter().map(|it| it.motion.validator));
        ready.sort_unstable();
        let staged = self.staged.is_some_and(|it| it.protocol == protocol);
        let obstacle = self.obstacle(&count).filter(|_| height.is_none());
        Some(Switch { protocol, messages, staged, ready, needed: count.needed, height, obstacle })
    }

    fn obstacle(&self, count: &Count) -> Option<String> {
        if let Some(own) = self.own_motion().filter(|it| release_of(it).is_none()) {
            return Some(format!(
                "this validator cannot signal while its motion {} is open",
                own.id
            ));
        }
        let hours = count.due_us()?.saturating_sub(self.ledger.now_us()).div_ceil(HOUR_US);
        if hours == 0 {
            return self.are_seats_changing().then(|| "it waits for a change of seats".into());
        }
        let named = &count.stragglers[..count.stragglers.len().min(MOST_SEATS_NAMED)];
        Some(format!(
            "it waits for up to {hours} h for {} more, such as {named:?}, unless a quorum approves \
             motion {} by hand",
            count.stragglers.len(),
            count.signals[0].id
        ))
    }
}
