//! What the rest make of it when over a third have strayed (`docs/recovery.md`, rule H7).
//!
//! Only a stray can tell that its batches may replace verdicts, and it forgets that if it is wiped or
//! goes back once more. Laggards and witnesses would then make those batches final. So strays say so,
//! and whoever has heard that from an honest one remembers it too.

use super::super::{Claim, Credence, Replica};
use crate::Message;
use lattice_link::timers::secs;
use lattice_protocol::ValidatorId;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::Instant;

/// The pause between a stray's words to all doubles from the first of these to the second.
const TOLD_APART: [Duration; 2] = [secs(1), secs(64)];

#[derive(Default)]
pub struct Strays {
    /// Those that have said so since this view became final.
    peers: (u64, BTreeSet<ValidatorId>),
    /// When this node last said so, and the pause after that.
    told: Option<(Instant, Duration)>,
}

impl Replica {
    /// A peer that has joined asks only one at a time, so this answers a question that no one has put.
    pub(super) fn tell_of_straying_if_due(&mut self, now: Instant) {
        let told = self.hold.strays.told;
        if !self.has_strayed() || told.is_some_and(|(at, pause)| now < at + pause) {
            return;
        }
        let pause = told.map_or(TOLD_APART[0], |(_, pause)| TOLD_APART[1].min(2 * pause));
        self.hold.strays.told = Some((now, pause));
        let (progress, credence) = (self.progress(), Credence::Strayed);
        let word =
            Message::Answer { nonce: 0, progress, certificates: Vec::new(), credence, mark: None };
        self.send(self.others().collect(), word);
    }

    pub(in crate::replica) fn note_whether_strayed(&mut self, peer: ValidatorId, has: bool) {
        let (finalized, (since, peers)) = (self.progress().finalized, &mut self.hold.strays.peers);
        if std::mem::replace(since, finalized) != finalized {
            peers.clear();
        }
        _ = if has { peers.insert(peer) } else { peers.remove(&peer) };
        let is_known = self.claim.awaits_finalization();
        if peers.len() <= self.committee.seats().faulty() || (is_known && self.joined().is_none()) {
            return;
        }
        tracing::warn!(
            "over a third of the validators have voted from disks that had gone back in time, so \
             the newest batches may replace verdicts. This node makes none of them final"
        );
        self.leave_as(if self.is_holding() { Claim::Strayed } else { Claim::BesideStrays });
    }
}
