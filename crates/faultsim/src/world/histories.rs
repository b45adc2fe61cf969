//! Histories that are given up: by operators who say so, or by disks that go back unseen.
//!
//! The checks then follow a new history, which begins where its machines stand. Those that are left
//! out are *strays*, and are still held to the old one.

use super::World;
use crate::{
    checks::{History, check_verdicts},
    plan::Relapse,
};
use anyhow::{Context, Result};
use lattice_protocol::Header;
use std::sync::Arc;

impl World<'_> {
    /// The operators of these machines go on from the newest height that any of them holds.
    pub(super) fn give_up(&mut self, members: &[usize]) -> Result<()> {
        members.iter().for_each(|&index| self.stop(index));
        let from = members.iter().map(|&index| self.machines[index].keys.branch).max();
        let from = from.context("plan: no one gives the history up")?;
        let anchor = self.newest_held(members, from);
        self.branch(from, anchor)?;
        self.history.is_contested = true;
        self.given_up.iter_mut().for_each(|history| history.is_contested = true);
        self.conduct.forget_votes();
        self.losses = <_>::default();
        for &index in members {
            if self.machines[index].newest_held() != anchor {
                self.losses.lags(index);
            }
            self.enter(index);
            self.machines[index].trust()?;
        }
        Ok(())
    }

    /// A stray's operator follows the others.
    pub(super) fn adopt(&mut self, index: usize) -> Result<()> {
        self.stop(index);
        self.enter(index);
        self.machines[index].reset()?;
        self.note_crash(index, crate::plan::Aftermath::EmptyMachine);
        Ok(())
    }

    /// No node can tell that from a power cut, so the quorum must go on.
    pub(super) fn relapse(&mut self, Relapse { gone_back, witnesses, .. }: &Relapse) -> Result<()> {
        let members = Vec::from_iter((0..self.machines.len()).filter(|it| !witnesses.contains(it)));
        let from = self.keys.branch;
        self.branch(from, self.newest_held(&members, from))?;
        (self.history.is_contested, self.given_up[from].is_contested) = (true, true);
        gone_back.iter().for_each(|&index| self.losses.excuse(index));
        members.into_iter().for_each(|index| self.enter(index));
        Ok(())
    }

    fn newest_held(&self, machines: &[usize], branch: usize) -> Option<Header> {
        let machines = machines.iter().map(|&index| &self.machines[index]);
        let held = machines.filter(|it| it.keys.branch == branch).filter_map(|it| it.newest_held());
        held.max_by_key(|header| header.height)
    }

    fn branch(&mut self, from: usize, anchor: Option<Header>) -> Result<()> {
        check_verdicts(self.plan, &self.load.script, &self.clients.made, &self.history)?;
        self.keys = Arc::new(self.keys.next_branch());
        let shared = self.given_up.get(from).unwrap_or(&self.history);
        let next = History::sharing(shared, anchor, &self.keys, self.now)?;
        let lost = self.history.verdicts.iter().filter(|it| !next.verdicts.contains(it)).count();
        tracing::info!(ms = self.now, ?anchor, lost, "another history begins");
        self.summary.verdicts_given_up += lost as u64;
        self.given_up.push(std::mem::replace(&mut self.history, next));
        self.conduct.forget_batches();
        self.clients.send_again(
            &self.keys,
            |block| !self.history.decided.contains_key(block),
            self.now,
        );
        Ok(())
    }

    fn enter(&mut self, index: usize) {
        self.machines[index].enter(self.keys.clone(), self.history.eras.succession.current());
    }
}
