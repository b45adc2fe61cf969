//! What operators do when a network waits for nodes that are intact, as `lattice trust --help` says.

use super::World;
use crate::{
    Millis,
    plan::{Aftermath, Crash, Moment},
};
use anyhow::Result;

/// For nodes that have been started to compare their histories.
const WATCHED_FOR: Millis = 15_000;
const TRUSTED_APART: Millis = 6000;
const LOOKED_AT_EVERY: Millis = 100;

impl World<'_> {
    pub(super) fn note_who_can_join(&mut self) {
        if self.now.is_multiple_of(LOOKED_AT_EVERY) {
            let is_good = self.network.is_good(self.now);
            let is_unhindered = |&index: &usize| {
                let machine = &self.machines[index];
                let is_quick = self.now >= machine.slow_syncs.0;
                is_good && is_quick && machine.is_member(&self.keys) && machine.serving().is_some()
            };
            let unhindered = Vec::from_iter((0..self.machines.len()).filter(is_unhindered));
            self.losses.pass_time(self.plan, &unhindered, self.now);
        }
    }

    /// Does nothing, and returns false, if the network must go on without it.
    pub(super) fn trust_if_too_few_are_intact(&mut self) -> Result<bool> {
        let is_ready = |&&index: &&usize| {
            self.machines[index].serving().is_some_and(|process| process.handle.is_ready())
        };
        let serving = self.healed.iter().filter(is_ready).count();
        if !self.losses.needs_trust(self.plan, &self.healed, serving) {
            return Ok(false);
        }
        self.pass(WATCHED_FOR)?;
        for index in self.losses.in_doubt().clone() {
            if self.losses.in_doubt().contains(&index) && self.machines[index].serving().is_some() {
                tracing::info!(ms = self.now, machine = index, "trusted");
                let stop = Crash { moment: Moment::Now, aftermath: Aftermath::Kill, down_for: 100 };
                self.machines[index].doom(stop, self.now);
                self.step()?;
                self.machines[index].trust()?;
                self.pass(TRUSTED_APART)?;
            }
        }
        Ok(true)
    }

    fn pass(&mut self, time: Millis) -> Result<()> {
        let until = self.now + time;
        while self.now < until {
            self.step()?;
        }
        Ok(())
    }
}
