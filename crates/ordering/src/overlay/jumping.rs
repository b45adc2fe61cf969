//! Gathering the votes for a [jump](crate::jump), which a trusted node needs before it counts.

use super::{Claim, Overlay};
use crate::{Ballot, Message, timers::JUMPS_AFTER};
use lattice_protocol::{ValidatorId, VoteKind};
use tokio::time::Instant;

impl Overlay {
    pub(super) fn call_for_jump_if_due(&mut self, now: Instant) {
        let is_waiting = self.claim == Claim::Trusted
            && self.rejoin.is_in_first_round()
            && self.rejoin.has_heard_enough(self.outlook());
        if let Some(view) = self.certificates.jump().filter(|_| is_waiting) {
            self.collect((view, VoteKind::Nullify), now);
            self.prod_the_silent(now);
        }
    }

    /// The vote promises nothing. But jumps are few, so a liar gets none while a quorum is at work.
    pub(super) fn on_call_for_jump(&mut self, from: ValidatorId, view: u64, now: Instant) {
        if self.joined().is_none() || self.has_given_up_for(JUMPS_AFTER, now) {
            let ballot = Ballot::nullify(view);
            self.jump_vote.take_if(|vote| vote.ballot != ballot);
            let sign = || ballot.sign(self.committee.history_at(ballot.view), &self.secret);
            let vote = *self.jump_vote.get_or_insert_with(sign);
            self.send(vec![from], Message::Vote(vote));
        }
    }
}
