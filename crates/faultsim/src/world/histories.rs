//! Histories that are given up: by operators who say so, or by disks that go back unseen.
//!
//! The checks then follow a new history, which begins where its machines stand. Those that are left
//! out are *strays*, and are still held to the old one.

use super::{Outcome, World};
use crate::{
    checks::{History, Losses, check_verdicts},
    keys::Keys,
    plan::{Aftermath, Relapse},
};
use anyhow::{Result, ensure};
use lattice_protocol::{Anchor, Header};
use rand::RngExt;
use std::{cmp::Reverse, sync::Arc};

impl World<'_> {
    /// The operators of these machines go on from the newest final height that any of them holds,
    /// as `lattice genesis --continue` says. They cannot if none holds any.
    pub(super) fn give_up(&mut self, members: &[usize]) -> Result<()> {
        members.iter().for_each(|&index| self.stop(index));
        let newest = self.newest_anchor(members)?;
        let branch = newest.as_ref().map(|&(holder, _)| self.machines[holder].keys.branch);
        let kept = newest.as_ref().map(|(_, anchor)| anchor.last_header().height);
        for machine in members.iter().map(|&index| &self.machines[index]) {
            if branch.is_none_or(|branch| machine.keys.branch == branch) && machine.can_start() {
                let shown = machine.newest_shown()?;
                ensure!(shown <= kept, "disappearance: the anchor is below height {shown:?}");
            }
        }
        let Some((holder, anchor)) = newest else { return Ok(()) };
        let (header, last) = (anchor.header, *anchor.last_header());
        let from = self.machines[holder].keys.clone();
        // The notarized batches beyond it may be the old line's or a holder's, so they are read anew.
        self.branch(from.continued(anchor)?, Some(header))?;
        self.conduct.forget_votes();
        self.losses = Losses::among(self.plan, &self.set);
        for &index in members {
            if self.machines[index].anchor([0; 32])?.is_none_or(|own| *own.last_header() != last) {
                self.losses.lags(index);
            }
            self.take_new_genesis(index)?;
            self.machines[index].begin_log()?;
        }
        Ok(())
    }

    /// A stray's operator follows the others. It is too late to be needed for their first start.
    pub(super) fn adopt(&mut self, index: usize) -> Result<()> {
        if self.machines[index].keys.branch != self.keys.branch {
            self.stop(index);
            self.take_new_genesis(index)?;
            self.note_crash(index, Aftermath::LostRecord);
        }
        Ok(())
    }

    /// No node can tell that from a power cut, so the quorum must go on.
    pub(super) fn relapse(&mut self, Relapse { gone_back, witnesses, .. }: &Relapse) -> Result<()> {
        let members = Vec::from_iter((0..self.machines.len()).filter(|it| !witnesses.contains(it)));
        let anchor = self.newest_anchor(&members)?.map(|(_, anchor)| anchor.header);
        self.history.is_contested = true;
        self.branch(Keys::clone(&self.keys), anchor)?;
        self.history.is_contested = true;
        gone_back.iter().for_each(|&index| self.losses.excuse(index));
        members.into_iter().for_each(|index| self.enter(index));
        Ok(())
    }

    /// At the run's end, when all that was kept has been read again.
    pub(super) fn count_losses(&mut self) -> Result<()> {
        let lost = |old: &History| {
            old.verdicts.iter().filter(|it| !self.history.verdicts.contains(it)).count() as u64
        };
        let last = self.given_up.last().map_or(0, lost);
        let was_held = self.summary.outcome == Outcome::Continued;
        ensure!(
            !was_held || last == 0,
            "disappearance: continuing cost {last} verdicts that a machine held"
        );
        self.summary.verdicts_given_up = self.given_up.iter().map(lost).max().unwrap_or(0);
        let mut under_other_ids = self.given_up.iter().filter(|_| self.relapse.is_none());
        under_other_ids.try_for_each(|old| self.history.check_refuses(old))
    }

    /// With its holder. A later history goes before a longer one. Operators see only final heights, and
    /// whether the command finds a batch lacking. Among equals they take the worst.
    fn newest_anchor(&mut self, machines: &[usize]) -> Result<Option<(usize, Anchor)>> {
        let (salt, mut ranked) = (self.rng.random(), Vec::new());
        for &index in machines {
            let machine = &self.machines[index];
            let Some(anchor) = machine.anchor(salt)? else { continue };
            let seen =
                (machine.keys.branch, anchor.header.height, !machine.lacks_a_batch(&anchor)?);
            ranked.push((
                (seen, Reverse((anchor.last_header().verdict_count, index))),
                (index, anchor),
            ));
        }
        Ok(ranked.into_iter().max_by_key(|&(rank, _)| rank).map(|(_, best)| best))
    }

    /// `keys` still name the branch that it comes from.
    fn branch(&mut self, mut keys: Keys, anchor: Option<Header>) -> Result<()> {
        check_verdicts(self.plan, &self.load.script, &self.clients.made, &self.history)?;
        let shared = self.given_up.get(keys.branch).unwrap_or(&self.history);
        let next = History::sharing(shared, anchor, &keys, self.now)?;
        keys.branch = self.keys.branch + 1;
        self.keys = Arc::new(keys);
        tracing::info!(ms = self.now, ?anchor, "another history begins");
        self.given_up.push(std::mem::replace(&mut self.history, next));
        self.follow_seats();
        self.conduct.forget_batches();
        let is_lost = |block: &_| !self.history.decided.contains_key(block);
        self.clients.send_again(&self.keys, is_lost, self.now);
        Ok(())
    }

    fn take_new_genesis(&mut self, index: usize) -> Result<()> {
        self.enter(index);
        if self.machines[index].make_room_for_history()? {
            self.note_crash(index, Aftermath::EmptyFolder);
        }
        Ok(())
    }

    fn enter(&mut self, index: usize) {
        self.machines[index].enter(self.keys.clone(), self.history.eras.succession.current());
    }
}
