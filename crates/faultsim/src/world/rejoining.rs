//! What operators do when a network waits for nodes that are intact, as `docs/recovery.md` says.

use super::{Outcome, World};
use crate::{
    Millis,
    plan::{quorum_in, spare_in},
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
            self.losses.pass_time(&unhindered, self.now);
            let runs = |&&seat: &&u16| self.machines[usize::from(seat)].serving().is_some();
            if self.set.iter().filter(runs).count() >= quorum_in(&self.set) {
                self.losses.note_laggards(&unhindered);
            }
        }
    }

    /// Some honest machine holds all history. They do nothing if the network must go on without them.
    pub(super) fn help_if_too_few_are_intact(&mut self) -> Result<Outcome> {
        let serving = self.healed.iter().filter(|&&index| self.is_ready(index)).count();
        if !self.losses.needs_trust(&self.healed, serving) {
            return Ok(Outcome::Waited);
        }
        self.pass(WATCHED_FOR)?;
        let mut whole = self.healed.clone();
        whole.retain(|&index| self.losses.has_all_its_votes(index));
        if whole.len() <= spare_in(&self.set) {
            return self.continue_history();
        }
        for index in whole {
            if !self.is_ready(index) && self.machines[index].serving().is_some() {
                tracing::info!(ms = self.now, machine = index, "trusted");
                self.stop(index);
                self.machines[index].trust()?;
                self.pass(TRUSTED_APART)?;
            }
        }
        Ok(Outcome::Trusted)
    }

    pub(super) fn continue_history(&mut self) -> Result<Outcome> {
        // Those who wait for their seats need the new file too.
        self.give_up(&self.kept_up.clone())?;
        // If nothing was ever final, the command tells them to make a new network.
        let is_void = self.given_up.is_empty() && self.history.height() == 0;
        Ok(if is_void { Outcome::WaitsForEver } else { Outcome::Continued })
    }

    fn is_ready(&self, index: usize) -> bool {
        self.machines[index].serving().is_some_and(|process| process.handle.is_ready())
    }

    fn pass(&mut self, time: Millis) -> Result<()> {
        let until = self.now + time;
        while self.now < until {
            self.step()?;
        }
        Ok(())
    }
}
