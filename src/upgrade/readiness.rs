//! How validators on the previous release say that they have this one, and agree to switch.
//!
//! Each ready validator keeps a motion open that names this release. Once enough are open they approve
//! one, and its handover is the switch.

use anyhow::Context;
use lattice_api::{
    client::Client,
    wire::{MotionEntry, Stage},
};
use lattice_node::THIS_RELEASE;
use lattice_protocol::{
    Approval, Change, Digest, Motion, Petition, Release, Rules, Secret, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap, fmt};

/// Their ledgers refuse a [`Release`], and hold a switch to no threshold.
const UNPREPARED: [&str; 3] = ["0.2.0", "0.3.0", "0.4.0"];

/// In those, a motion that states the same rules this often stands for this release.
const REPEATS: usize = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// With no changes, it withdraws the seat's signal.
    Propose(Vec<Change>),
    Approve(Digest),
}

/// The motion that a node of this `version` takes. Repeating the coming rules can undo nothing, since
/// the ledger drops the motion if others pass, and no node approves one that was stale when it was logged.
fn signal_to(version: &str, coming_rules: &Rules) -> Vec<Change> {
    match UNPREPARED.contains(&version) {
        true => vec![Change::Rules(coming_rules.clone()); REPEATS],
        false => vec![THIS_RELEASE.into()],
    }
}

fn release_named_by(changes: &[Change]) -> Option<Release> {
    let repeats_rules =
        |run: &[Change]| run[0].new_rules().is_some() && run.iter().all(|it| *it == run[0]);
    Release::named_by(changes)
        .or(changes.windows(REPEATS).any(repeats_rules).then_some(THIS_RELEASE))
}

/// Of a motion or a handover.
pub fn names_this_release(changes: &[Change]) -> bool {
    release_named_by(changes) == Some(THIS_RELEASE)
}

/// The validators whose signals are open.
pub fn ready(release: Release, motions: &[MotionEntry]) -> Vec<ValidatorId> {
    let open = motions.iter().filter(|it| !it.has_passed()).map(|it| &it.motion);
    open.filter(|it| release_named_by(&it.changes) == Some(release))
        .map(|it| it.validator)
        .collect()
}

/// How far the network is on its way to another release.
#[derive(Serialize)]
pub struct Switch {
    protocol: u16,
    messages: u16,
    ready: Vec<ValidatorId>,
    needed: usize,
    /// The previous release's last, once that is settled.
    height: Option<u64>,
}

impl Switch {
    /// The one that is settled, or else the one for which most are ready.
    pub fn of(motions: &[MotionEntry], rules: &Rules) -> Option<Self> {
        let mut heights = BTreeMap::<Release, Option<u64>>::new();
        for MotionEntry { motion, stage, .. } in motions {
            let Some(release) = release_named_by(&motion.changes) else { continue };
            let settled = heights.entry(release).or_default();
            if let Stage::Passed { height } = *stage {
                settled.get_or_insert(height);
            }
        }
        let switches = heights.into_iter().map(|(release, height)| {
            let Release { protocol, messages } = release;
            let (ready, needed) = (ready(release, motions), Release::ready_needed(rules));
            Self { protocol, messages, ready, needed, height }
        });
        switches.max_by_key(|it| (it.height.is_some(), it.ready.len()))
    }
}

impl fmt::Display for Switch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, messages, ref ready, needed, height } = *self;
        match (Release { protocol, messages }) {
            THIS_RELEASE => write!(f, "to {}", env!("CARGO_PKG_VERSION"))?,
            _ => write!(f, "to protocol {protocol} with messages of version {messages}")?,
        }
        match height {
            Some(height) => write!(f, " after height {height}"),
            None => {
                write!(f, " needs {needed} validators, and {} are ready: {ready:?}", ready.len())
            }
        }
    }
}

/// `None` once it has passed.
fn approvals(entry: &MotionEntry) -> Option<&[ValidatorId]> {
    if let Stage::Open { approvals, .. } = &entry.stage { Some(approvals) } else { None }
}

/// `version` is the node's. The coming `rules` and the `motions` are of one height.
pub fn next_step(
    me: ValidatorId,
    version: &str,
    rules: &Rules,
    motions: &[MotionEntry],
) -> Option<Step> {
    let (open, passed): (Vec<_>, Vec<_>) = motions.iter().partition(|it| approvals(it).is_some());
    if passed.iter().any(|it| names_this_release(&it.motion.changes)) {
        return None;
    }
    let signal = signal_to(version, rules);
    // A seat has one open motion, and its operator's own is never replaced.
    let own = open.iter().map(|it| &it.motion).find(|motion| motion.validator == me);
    if own.is_none_or(|own| names_this_release(&own.changes) && own.changes != signal) {
        return Some(Step::Propose(signal));
    }
    let signals = Vec::from_iter(open.into_iter().filter(|it| it.motion.changes == signal));
    let best = signals
        .iter()
        .max_by_key(|it| (approvals(it).map(<[_]>::len), Reverse(it.motion.validator)))?;
    let is_due = signals.len() >= Release::ready_needed(rules) && !approvals(best)?.contains(&me);
    is_due.then_some(Step::Approve(best.id))
}

impl Step {
    pub async fn take(
        self,
        (me, secret): (ValidatorId, &Secret),
        network: &Digest,
        node: &Client,
    ) -> anyhow::Result<()> {
        /// All that every release says of a validator in the same way.
        #[derive(Deserialize)]
        struct Detail {
            next_serial: u32,
        }
        let petition = match self {
            Self::Approve(motion) => {
                Petition::Approval(secret.sign(network, Approval { validator: me, motion }))
            }
            Self::Propose(changes) => {
                let Detail { next_serial: serial } =
                    node.read(&format!("/v1/validators/{me}")).await?;
                Petition::Motion(secret.sign(network, Motion { validator: me, serial, changes }))
            }
        };
        node.petition(&petition)
            .await
            .map(drop)
            .context("the log has not taken this validator's signal")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rules() -> Rules {
        Rules { validators: 7, shards: 1, backers: 1, checkers: 1, ..Rules::default() }
    }

    fn open(validator: ValidatorId, changes: Vec<Change>) -> MotionEntry {
        let (motion, (expires_us, awaited, novices)) =
            (Motion { validator, serial: 0, changes }, <_>::default());
        MotionEntry {
            id: motion.id(),
            motion,
            stage: Stage::Open {
                approvals: vec![validator],
                expires_us,
                awaited,
                novices,
                vacates_after: None,
                obstacle: None,
                rotated: Vec::new(),
            },
        }
    }

    #[test]
    fn no_one_approves_until_more_than_a_bare_quorum_is_ready() {
        for version in ["0.4.0", "0.5.0"] {
            let signal = signal_to(version, &rules());
            let step = |motions: &[_]| next_step(6, version, &rules(), motions);
            let mut signals = Vec::from_iter((1..7).rev().map(|seat| open(seat, signal.clone())));
            assert_eq!(step(&[]), Some(Step::Propose(signal.clone())));
            assert_eq!(step(&signals[..5]), None);
            assert_eq!(step(&signals), Some(Step::Approve(signals[5].id)));
            signals[5].stage = Stage::Passed { height: 64 };
            assert_eq!(step(&signals[5..]), None);
        }
    }

    #[test]
    fn a_signal_neither_undoes_a_change_nor_replaces_an_operator_s_motion() {
        let coming = Rules { checkers: 2, ..rules() };
        let [stale, signal] = [&rules(), &coming].map(|rules| signal_to("0.4.0", rules));
        assert!(signal.iter().all(|change| change.new_rules() == Some(&coming)));
        let step = |me, motions: &[_]| next_step(me, "0.4.0", &coming, motions);
        let mut motions = Vec::from_iter((0..6).map(|seat| open(seat, stale.clone())));
        motions.push(open(6, vec![Change::Rules(rules())]));
        assert_eq!(
            (step(0, &motions), step(6, &motions)),
            (Some(Step::Propose(signal.clone())), None)
        );

        motions.splice(..6, (0..6).map(|seat| open(seat, signal.clone())));
        assert_eq!(step(6, &motions), Some(Step::Approve(motions[0].id)));
    }

    #[test]
    fn this_release_shows_who_is_ready_for_one_that_it_does_not_know() {
        let signal = |seat, protocol| open(seat, vec![Release { protocol, messages: 7 }.into()]);
        let switch = Switch::of(&[signal(0, 99), signal(2, 8), signal(5, 8)], &rules());
        assert_eq!(
            switch.unwrap().to_string(),
            "to protocol 8 with messages of version 7 needs 6 validators, and 2 are ready: [2, 5]"
        );
    }
}
