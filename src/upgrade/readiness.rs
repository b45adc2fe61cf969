//! How validators on the previous release say that they have this one, and agree to switch.
//!
//! That release knows nothing of this one, so the signal is a motion that any release takes. It gives
//! shard 0 a key that names this release, and gives the present key back in the same step. Each ready
//! validator keeps one open. Once enough are open they approve one, and its handover is the switch.

use anyhow::Context;
use lattice_api::{
    client::Client,
    wire::{MotionEntry, Stage},
};
use lattice_link::MESSAGES_VERSION;
use lattice_protocol::{
    Approval, Change, Committee, Digest, HexBytes, Motion, PROTOCOL_VERSION, Petition, Rules,
    Secret, ValidatorId,
};
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, fmt, sync::LazyLock};

/// Releases that can work together have the same.
static MARK: LazyLock<Change> = LazyLock::new(|| {
    let versions = [PROTOCOL_VERSION, MESSAGES_VERSION].map(u16::to_be_bytes);
    let seed = Digest::of(&[b"lattice-release", versions.as_flattened()]);
    Change::Producer { shard: 0, key: Secret::from_seed(seed).signing_key() }
});

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    /// With no changes, it withdraws the seat's signal.
    Propose(Vec<Change>),
    Approve(Digest),
}

fn signal(present_key: HexBytes<32>) -> Vec<Change> {
    vec![MARK.clone(), Change::Producer { shard: 0, key: present_key }]
}

/// Of a motion or a handover.
pub fn names_this_release(changes: &[Change]) -> bool {
    changes.contains(&MARK)
}

/// A quorum, and half of those that it can spare. The rest drop out at the switch.
fn needed(rules: &Rules) -> usize {
    rules.quorum() + rules.faulty() / 2
}

/// The validators whose signals are open.
pub fn ready(motions: &[MotionEntry]) -> Vec<ValidatorId> {
    let signals = motions
        .iter()
        .filter(|it| approvals(it).is_some() && names_this_release(&it.motion.changes));
    signals.map(|it| it.motion.validator).collect()
}

/// How far the network is on its way to this release.
#[derive(Serialize)]
pub struct Switch {
    ready: Vec<ValidatorId>,
    needed: usize,
    /// The previous release's last, once that is settled.
    height: Option<u64>,
}

impl Switch {
    /// `None` if there is no signal.
    pub fn of(motions: &[MotionEntry], rules: &Rules) -> Option<Self> {
        // Those that have passed are listed first.
        let first = motions.iter().find(|it| names_this_release(&it.motion.changes))?;
        let height = if let Stage::Passed { height } = first.stage { Some(height) } else { None };
        Some(Self { ready: ready(motions), needed: needed(rules), height })
    }
}

impl fmt::Display for Switch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (release, Self { ready, needed, height }) = (env!("CARGO_PKG_VERSION"), self);
        match height {
            Some(height) => write!(f, "to {release} after height {height}"),
            None => write!(
                f,
                "to {release} needs {needed} validators, and {} are ready: {ready:?}",
                ready.len()
            ),
        }
    }
}

/// `None` once it has passed.
fn approvals(entry: &MotionEntry) -> Option<&[ValidatorId]> {
    if let Stage::Open { approvals, .. } = &entry.stage { Some(approvals) } else { None }
}

pub fn next_step(me: ValidatorId, committee: &Committee, motions: &[MotionEntry]) -> Option<Step> {
    let (open, passed): (Vec<_>, Vec<_>) = motions.iter().partition(|it| approvals(it).is_some());
    // The switch is settled, or a signal would undo a change of the key.
    if passed.iter().flat_map(|it| &it.motion.changes).any(|change| change.shard() == Some(0)) {
        return None;
    }
    let signal = signal(committee.genesis().producers[0]);
    // A seat has one open motion, and its operator's own is never replaced.
    let own = open.iter().map(|it| &it.motion).find(|motion| motion.validator == me);
    if own.is_none_or(|own| names_this_release(&own.changes) && own.changes != signal) {
        return Some(Step::Propose(signal));
    }
    let signals = Vec::from_iter(open.into_iter().filter(|it| it.motion.changes == signal));
    let best = signals
        .iter()
        .max_by_key(|it| (approvals(it).map(<[_]>::len), Reverse(it.motion.validator)))?;
    let is_due = signals.len() >= needed(committee.rules()) && !approvals(best)?.contains(&me);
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
    use lattice_protocol::Genesis;

    fn committee() -> Committee {
        let rules = Rules { validators: 7, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        Committee::new(Genesis::for_test(1, rules, |seat| format!("127.0.0.1:{}", 7600 + seat)))
            .unwrap()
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
            },
        }
    }

    #[test]
    fn no_one_approves_until_more_than_a_bare_quorum_is_ready() {
        let committee = committee();
        let signal = signal(committee.genesis().producers[0]);
        let signals = Vec::from_iter((1..7).rev().map(|seat| open(seat, signal.clone())));
        assert_eq!(next_step(6, &committee, &[]), Some(Step::Propose(signal)));
        assert_eq!(next_step(6, &committee, &signals[..5]), None);
        assert_eq!(next_step(6, &committee, &signals), Some(Step::Approve(signals[5].id)));
    }

    #[test]
    fn a_signal_neither_changes_the_producer_nor_replaces_an_operator_s_motion() {
        let (committee, other_key) = (committee(), Secret::test_producer(2, 0).signing_key());
        let true_signal = signal(committee.genesis().producers[0]);
        let mut motions = Vec::from_iter((1..7).map(|seat| open(seat, true_signal.clone())));
        motions.push(open(0, signal(other_key)));
        assert_eq!(next_step(6, &committee, &motions), Some(Step::Approve(motions[0].id)));
        assert_eq!(next_step(0, &committee, &motions), Some(Step::Propose(true_signal)));

        motions[6] = open(0, vec![Change::Producer { shard: 0, key: other_key }]);
        assert_eq!(next_step(0, &committee, &motions), Some(Step::Approve(motions[0].id)));
        motions[6].stage = Stage::Passed { height: 64 };
        assert_eq!(next_step(6, &committee, &motions), None);
    }
}
