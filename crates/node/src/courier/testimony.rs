//! A client as a witness: its proof shows how far the log had come (`docs/recovery.md`, rule T6).
//!
//! - **T6** A client, such as a follower, can be a witness too, by giving a node its newest proof.
//!   A node that lacks its seat or its key takes that too, and passes it on. A node of 0.6.0 passes
//!   a later release's proof on only once it has joined, so a follower waits for that. Behind a
//!   follower of 0.6.0 it cannot tell, and also writes to each validator's UDP port. A handover
//!   that does not get through is shown without its changes.

use super::{Continuation, Courier};
use crate::{Busy, Handle, node::finalization_of};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Finality, Handover, VoteKind};

#[derive(Default)]
pub struct Testimony {
    pub handovers: Vec<Handover>,
    pub finality: Option<Finality>,
    /// A true handover without its changes, of the era that the others lead to.
    pub ending: Option<Handover>,
    pub continued: Option<Continuation>,
}

impl Testimony {
    fn view(&self) -> Option<u64> {
        let ended = self.handovers.last().map(|last| last.view);
        ended.max(self.finality.as_ref().map(|finality| finality.header.view))
    }
}

impl Handle {
    /// The caller has checked `handovers` under [`Self::succession`], and `finality` under the era that
    /// they lead to. It is `Busy` while one that reaches as far waits for the node's next tick, so
    /// replays of old proofs keep no newer one out.
    pub fn witness(
        &self,
        handovers: Vec<Handover>,
        finality: Option<Finality>,
    ) -> Result<(), Busy> {
        let (new, mut inbox) = (Testimony { handovers, finality, ..<_>::default() }, self.inbox());
        let waiting = inbox.testimony.get_or_insert_default();
        if new.view().is_some() && waiting.view() >= new.view() {
            return Err(Busy);
        }
        *waiting =
            Testimony { continued: waiting.continued.take(), ending: waiting.ending.take(), ..new };
        Ok(())
    }

    /// The caller has checked this handover's certificate, and lacks its changes.
    pub fn witness_ending(&self, head: Handover) {
        let mut inbox = self.inbox();
        let waiting = &mut inbox.testimony.get_or_insert_default().ending;
        *waiting = waiting.take().into_iter().chain([head]).max_by_key(|it| it.view);
    }

    /// Returns whether it is true. That takes a pairing check, and may read every handover.
    pub fn witness_continuation(&self, shown: Continuation) -> bool {
        let past = self.inbox().past_committees.clone();
        let is_true = shown.is_true(&self.succession(), &past);
        if is_true {
            self.inbox().testimony.get_or_insert_default().continued = Some(shown);
        }
        is_true
    }
}

impl Courier {
    /// Peers then get it with the answers to their calls and questions, as they would a validator's.
    pub fn hear(&mut self, Testimony { mut handovers, finality, ending, continued }: Testimony) {
        // Peers may have given it the first ones since the check.
        handovers.retain(|it| it.era() >= self.era());
        self.intake.take_checked(handovers);
        finality.into_iter().for_each(|it| self.take_checked_lock(finalization_in(it)));
        ending.iter().for_each(|it| self.take_checked_lock(finalization_of(it)));
        continued.into_iter().for_each(|it| _ = self.check_continuation(it));
    }
}

pub fn finalization_in(Finality { header, parent_view, certificate }: Finality) -> CertifiedBallot {
    let ballot = Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(&header, parent_view) };
    CertifiedBallot { ballot, certificate }
}
