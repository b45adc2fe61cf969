//! A client as a witness: its proof shows how far the log had come (`docs/recovery.md`, rule T6).

use super::Courier;
use crate::{Busy, Handle};
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{Finality, Handover, VoteKind};

pub struct Testimony {
    pub(crate) handovers: Vec<Handover>,
    pub(crate) finality: Option<Finality>,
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
        let (new, mut published) = (Testimony { handovers, finality }, self.published());
        if published.testimony.as_ref().is_some_and(|waiting| waiting.view() >= new.view()) {
            return Err(Busy);
        }
        published.testimony = Some(new);
        Ok(())
    }
}

impl Courier {
    /// Peers then get it with the answers to their calls and questions, as they would a validator's.
    pub fn hear(&mut self, Testimony { mut handovers, finality }: Testimony) {
        // Peers may have given it the first ones since the check.
        handovers.retain(|it| it.era() >= self.era());
        self.intake.take_checked(handovers);
        if let Some(Finality { header, parent_view, certificate }) = finality {
            let ballot =
                Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(&header, parent_view) };
            self.take_checked_lock(CertifiedBallot { ballot, certificate });
        }
    }
}
