//! Logs the steward's motions and approvals, and notes the handovers that follow.

use super::validator::unsigned;
use crate::{
    records::EraEnd,
    steward::{Outlook, Steward},
};
use lattice_api::wire::MotionEntry;
use lattice_ledger::Ledger;
use lattice_protocol::{Custody, Entry, Petition};
use std::time::Duration;

/// As many as a node's batch holds.
const APPROVALS_PER_HEIGHT: usize = 128;

pub(super) struct Council {
    steward: Steward,
    height: u64,
    pub eras: Vec<EraEnd>,
}

impl Council {
    pub fn new(steward: Steward) -> Self {
        Self { steward, height: 0, eras: Vec::new() }
    }

    /// Ends the height that has just been applied.
    pub fn govern(&mut self, ledger: &mut Ledger, now: Duration) {
        self.height += 1;
        let motions: Vec<_> = MotionEntry::all(ledger).collect();
        let slashed = (0..).zip(ledger.validators()).filter(|(_, each)| each.slashes > 0);
        let slashed = slashed.map(|(validator, _)| validator).collect();
        let is_logged = &|planned: &_, plan: &_| {
            !ledger.standing(&Entry::Block(unsigned(super::block(planned, plan)))).may_count()
        };
        let coming_rules = &ledger.coming_rules();
        let outlook = Outlook { motions: &motions, coming_rules, slashed, is_logged };
        let propose =
            |(validator, changes)| Petition::from(unsigned(ledger.proposal(validator, changes)));
        let approvals = self.steward.approvals(&motions).into_iter().take(APPROVALS_PER_HEIGHT);
        let approvals = approvals.map(|approval| Petition::Approval(unsigned(approval)));
        let proposals = self.steward.motions(now, &outlook).into_iter().map(propose);
        let arrivals = self.steward.arrivals(&motions).into_iter();
        let arrivals = arrivals.map(|(arrival, _)| Petition::Arrival(unsigned(arrival)));
        // A simulated newcomer has no history to fetch.
        let custodies =
            ledger.novices().map(|it| Petition::Custody(unsigned(Custody { validator: it })));
        let petitions: Vec<_> =
            approvals.chain(arrivals).chain(custodies).chain(proposals).collect();
        ledger.govern(self.height, &petitions);
        if let Some(changes) = ledger.handover() {
            self.steward.note(changes);
            self.eras.push(EraEnd::new(self.height, ledger.now_us(), changes));
        }
    }
}
