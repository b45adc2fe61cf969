//! A round of votes at its collector, who prods the silent until a quorum has answered.

use super::{
    costs::{CERTIFICATE_US, REQUEST_BYTES, SIGN_VOTE_US, SYNC_US, VOTE_BYTES, certificate_bytes},
    keep_sooner, nth_soonest,
    wires::Wires,
};
use lattice_protocol::ValidatorId;

pub(super) struct Collection {
    collector: ValidatorId,
    /// By validator: when it cast its vote, and when the collector has that.
    cast_us: Vec<Option<u64>>,
    heard_us: Vec<Option<u64>>,
}

impl Collection {
    pub fn new(wires: &Wires, collector: ValidatorId) -> Self {
        let none = vec![None; wires.everyone().len()];
        Self { collector, cast_us: none.clone(), heard_us: none }
    }

    /// Each validator that has not voted does so once it is ready.
    pub fn vote(&mut self, wires: &mut Wires, ready_us: &[Option<u64>]) {
        for (voter, &ready_us) in (0..).zip(ready_us) {
            let index = usize::from(voter);
            if let (Some(ready_us), None) = (ready_us, self.cast_us[index]) {
                let cast_us = ready_us + SIGN_VOTE_US + SYNC_US;
                self.cast_us[index] = Some(cast_us);
                self.heard_us[index] = wires.send(voter, self.collector, VOTE_BYTES, cast_us);
            }
        }
    }

    /// When the votes that are under way make a certificate, if they do.
    pub fn quorum_us(&self, wires: &Wires) -> Option<u64> {
        let mut heard_us = Vec::from_iter(self.heard_us.iter().flatten().copied());
        Some(nth_soonest(&mut heard_us, wires.plan.rules().quorum())? + CERTIFICATE_US)
    }

    fn has_heard(&self, voter: ValidatorId, now_us: u64) -> bool {
        self.heard_us[usize::from(voter)].is_some_and(|heard_us| heard_us <= now_us)
    }

    pub fn voters(&self, wires: &Wires, now_us: u64) -> Vec<ValidatorId> {
        wires.everyone().filter(|&voter| self.has_heard(voter, now_us)).collect()
    }

    /// Those who have voted send their votes again. Returns the others, and when each is prodded.
    pub fn prod(
        &mut self,
        wires: &mut Wires,
        copies: usize,
        now_us: u64,
    ) -> Vec<(ValidatorId, u64)> {
        let silent = Vec::from_iter(wires.everyone().filter(|&it| !self.has_heard(it, now_us)));
        // While most are silent they are more likely busy, and each gets one prod.
        let is_few = 3 * silent.len() <= 2 * wires.everyone().len();
        let silent = silent.repeat(if is_few { copies } else { 1 });
        let prods = wires.broadcast(self.collector, silent.iter().copied(), REQUEST_BYTES, now_us);
        let mut unready = Vec::new();
        for (voter, prodded_us) in silent.into_iter().zip(prods) {
            let (index, Some(prodded_us)) = (usize::from(voter), prodded_us) else { continue };
            if self.cast_us[index].is_some_and(|cast_us| cast_us <= prodded_us) {
                let again_us = wires.send(voter, self.collector, VOTE_BYTES, prodded_us);
                keep_sooner(&mut self.heard_us[index], again_us);
            } else {
                unready.push((voter, prodded_us));
            }
        }
        unready
    }

    /// Sends the certificate to all. Returns when each has checked it.
    pub fn announce(&self, wires: &mut Wires, now_us: u64) -> Vec<Option<u64>> {
        wires.meter.note_certificate(self.collector, now_us);
        let bytes = certificate_bytes(wires.plan.rules());
        let arrivals = wires.broadcast(self.collector, wires.everyone(), bytes, now_us);
        arrivals.into_iter().map(|arrives_us| Some(arrives_us? + CERTIFICATE_US)).collect()
    }
}
