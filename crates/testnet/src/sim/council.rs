//! Logs the steward's motions and approvals, and notes the handovers that follow.

use super::{faults::Condition, validator::unsigned};
use crate::{
    plan::Chains,
    plan::Plan,
    records::EraEnd,
    scenario::{Disk, Kind},
    steward::{Outlook, Steward},
};
use lattice_api::wire::MotionEntry;
use lattice_ledger::Ledger;
use lattice_protocol::{Custody, Entry, Petition};
use std::time::Duration;

/// As many as a node's batch holds.
const APPROVALS_PER_HEIGHT: usize = 128;
/// From a kill until the node votes again, if it is started at once.
const RESTART: Duration = Duration::from_secs(2);

pub(super) struct Council {
    steward: Steward,
    height: u64,
    pub eras: Vec<EraEnd>,
    /// The scenario's time of each.
    pub handovers: Vec<Duration>,
}

impl Council {
    pub fn new(steward: Steward) -> Self {
        Self { steward, height: 0, eras: Vec::new(), handovers: Vec::new() }
    }

    /// Stops those who hold no seat, and those who are killed at each handover.
    pub fn stop_some(&self, plan: &Plan, ledger: &Ledger, now: Duration, all: &mut [Condition]) {
        for (_, each) in (0..).zip(&mut *all).filter(|&(id, _)| !ledger.seats().contains(id)) {
            (each.has_no_seat, each.crashed) = (true, Some(Disk::Empty));
        }
        let Some(&latest) = self.handovers.last().filter(|&&at| now < at + RESTART) else { return };
        let events = plan.scenario.events.iter();
        let killing = events.filter(|it| it.kind == Kind::RestartAtHandovers && it.covers(latest));
        for &member in killing.flat_map(|event| plan.members(event)) {
            all[usize::from(member)].crashed.get_or_insert(Disk::Kept);
        }
    }

    /// Ends the height that has just been applied.
    pub fn govern(&mut self, ledger: &mut Ledger, now: Duration) {
        self.height += 1;
        let motions: Vec<_> = MotionEntry::all(ledger).collect();
        let slashed = (0..).zip(ledger.validators()).filter(|(_, each)| each.slashes > 0);
        let slashed = slashed.map(|(validator, _)| validator).collect();
        let is_logged = &|planned: &_, plan: &_| {
            // Which parent it names does not matter to its slot.
            let block = Chains::default().link(plan, super::block(planned, plan));
            !ledger.admissibility(&Entry::Block(unsigned(block))).may_count()
        };
        let coming_rules = &ledger.coming_rules();
        let outlook = Outlook { motions: &motions, coming_rules, slashed, is_logged };
        let propose =
            |(validator, changes)| Petition::from(unsigned(ledger.proposal(validator, changes)));
        let approvals = self.steward.approvals(&motions).into_iter().take(APPROVALS_PER_HEIGHT);
        let approvals = approvals.map(|approval| Petition::Approval(unsigned(approval)));
        let proposals = self.steward.motions(now, &outlook).into_iter().map(propose);
        let arrivals = self.steward.arrivals(&motions).into_iter();
        let arrivals = arrivals.map(|arrival| Petition::Arrival(unsigned(arrival)));
        // A simulated newcomer has no history to fetch.
        let custodies =
            ledger.novices().map(|it| Petition::Custody(unsigned(Custody { validator: it })));
        let petitions: Vec<_> =
            approvals.chain(arrivals).chain(custodies).chain(proposals).collect();
        ledger.govern(self.height, &petitions);
        if let Some(changes) = ledger.handover() {
            self.steward.note(changes);
            self.handovers.push(now);
            self.eras.push(EraEnd::new(self.height, ledger.now_us(), changes));
        }
    }
}
