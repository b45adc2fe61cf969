//! Motions and approvals: from clients, to a leader, and into its batch.

use super::{Node, entries::ledgers};
use crate::{Message, chain::State, handle::Plea, petitions};
use lattice_protocol::{Custody, Petition, ValidatorId};
use tokio::time::Instant;

impl Node {
    pub(super) fn on_plea(&mut self, Plea { petition, era, reply }: Plea) {
        let is_checked = era == self.seat.committee.era();
        match if is_checked { Ok(()) } else { petitions::check(&self.seat.committee, &petition) } {
            Ok(()) => self.petitions.add(petition, reply),
            Err(denial) => _ = reply.send(Err(denial)),
        }
    }

    pub(super) fn on_petitions(&mut self, from: ValidatorId, petitions: Vec<Petition>) {
        if self.leads_soon() {
            self.leading.offers.add(from, petitions);
        }
    }

    pub(super) fn tend_petitions(&mut self, now: Instant) {
        if !self.leads_soon() {
            self.leading.offers.clear();
        }
        let ledgers = ledgers(&self.chain, &self.replica);
        if self.may_welcome() {
            for arrival in self.network.welcome(ledgers.tip) {
                self.petitions.add_unasked(arrival, &self.seat.committee);
            }
        }
        let validator = self.seat.me;
        if self.chain.settled().ledger.is_novice(validator) && self.holds_all_history() {
            let custody = self.seat.secret.sign(self.seat.committee.id(), Custody { validator });
            self.petitions.add_unasked(Petition::Custody(custody), &self.seat.committee);
        }
        // A client who is told that its petition counts must find it in its next read.
        self.petitions.review(&self.clients.shown.settled.ledger, ledgers.tip);
        let Some(leader) = self.replica.leader(self.replica.next_proposal()) else { return };
        let due = self.petitions.due(leader, ledgers.parent, now);
        if !due.is_empty() {
            self.network.send(vec![leader], Message::Petitions(due));
        }
    }

    pub(super) fn select_petitions(
        &mut self,
        view: u64,
        parent: &State,
        now: Instant,
    ) -> Vec<Petition> {
        let (chosen, forgers) =
            self.leading.offers.select(&parent.ledger, &self.seat.committee, view);
        forgers.into_iter().for_each(|peer| self.network.shun(peer, "forged a petition", now));
        chosen
    }
}
