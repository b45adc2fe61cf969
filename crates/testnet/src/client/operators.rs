//! Plays every operator: signs the steward's motions and approvals, and sends them to nodes.

use super::{Observer, locked, watcher::COLLECT_INTERVAL};
use crate::{
    plan::PlannedBlock,
    records::EraEnd,
    steward::{Outlook, Steward},
    validator::members,
};
use anyhow::Result;
use futures::{StreamExt, future::join_all, stream};
use lattice_api::client::ClientError;
use lattice_protocol::{Arrival, Committee, Motion, Petition, Proposal, Succession};
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// Whatever is left undone then is offered to another node.
const ROUND_LIMIT: Duration = Duration::from_secs(10);
/// Each waits a few heights for its receipt, and a height takes 128.
const APPROVALS_UNDER_WAY: usize = 512;

struct Operators {
    steward: Steward,
    succession: Succession,
}

impl Observer {
    pub(super) async fn govern(self: Arc<Self>) -> Result<()> {
        let members = members(&self.plan, &self.genesis, &self.out)?;
        let address = |validator| members[usize::from(validator)].address.clone();
        let Some(steward) = Steward::new(&self.plan, address) else { return Ok(()) };
        let succession = Succession::new(Committee::new(self.genesis.clone())?.into());
        let mut operators = Operators { steward, succession };
        loop {
            sleep(COLLECT_INTERVAL).await;
            if let Some(now) = self.clock.now() {
                _ = timeout(ROUND_LIMIT, operators.act(&self, now)).await;
            }
        }
    }
}

impl Operators {
    /// A refusal means that the ledger has moved on, which the next round sees.
    async fn act(&mut self, observer: &Observer, now: Duration) -> Result<(), ClientError> {
        let node = &observer.some_node().api;
        let (pending, roster) = (node.motions().await?, node.validators().await?);
        node.follow(&mut self.succession).await?;
        let handovers = self.succession.handovers();
        let noted = locked(&observer.handovers).len();
        for handover in &handovers[noted..] {
            self.steward.note(&handover.changes);
            locked(&observer.handovers).push((observer.stamp_s(), EraEnd::from(handover)));
        }
        // Slashes from before a handover must not be held against those whom it seated.
        if handovers.last().is_some_and(|last| last.header.height > pending.height) {
            return Ok(());
        }

        let (steward, network) = (&self.steward, self.succession.first().id());
        let slashed = roster.validators.iter().filter(|entry| entry.slashes > 0);
        let slashed = slashed.map(|entry| entry.validator).collect();
        let coming_rules = &pending.coming_rules;
        let is_logged =
            &|it: &PlannedBlock, _: &_| locked(&observer.sightings).has_seen(it.shard, it.slot);
        let outlook = Outlook { motions: &pending.motions, coming_rules, slashed, is_logged };
        let propose = |(validator, changes)| async move {
            let serial = node.validator(validator).await?.next_serial;
            let proposal = Proposal::new(Motion { validator, serial, changes }, None, coming_rules);
            let signed = steward.secret(validator).sign(network, steward.prove(network, proposal));
            node.petition(&signed.into()).await
        };
        join_all(steward.motions(now, &outlook).into_iter().map(propose)).await;
        let arrive = async |arrival: Arrival| {
            let signed = steward.successor(arrival.validator)?.sign(network, arrival);
            node.petition(&Petition::Arrival(signed)).await.ok()
        };
        join_all(steward.arrivals(&pending.motions).into_iter().map(arrive)).await;
        let approvals = stream::iter(steward.approvals(&pending.motions));
        approvals
            .for_each_concurrent(APPROVALS_UNDER_WAY, |approval| async move {
                let signed = steward.secret(approval.validator).sign(network, approval);
                _ = observer.some_node().api.petition(&Petition::Approval(signed)).await;
            })
            .await;
        Ok(())
    }
}
