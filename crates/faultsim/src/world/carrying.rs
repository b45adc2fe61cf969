//! Gives blocks' bytes to nodes, and checks at the end that they are kept and can be had.

use super::World;
use crate::{Millis, checks::PROMISED, machine::Machine};
use anyhow::{Result, ensure};
use lattice_carrier::Key;
use lattice_protocol::{BlockRef, ValidatorId};
use rand::seq::IteratorRandom;
use std::{collections::BTreeMap, sync::Arc};

const ASKED_AGAIN_AFTER: Millis = 10_000;

impl World<'_> {
    /// Until a block has its verdict, since the node that took its bytes may be lost with them.
    pub(super) fn send_bytes(&mut self) {
        let Some(cargo) = self.plan.cargo else { return };
        let is_decided = |block: &_| self.history.decided.contains_key(block);
        for block in self.clients.due_bytes(is_decided, self.now) {
            let doors = cargo.only_holder.map_or(&self.machines[..], |it| &self.machines[it..=it]);
            let honest = doors.iter().filter(|machine| machine.is_member(&self.keys));
            if let Some(process) = honest.filter_map(Machine::serving).choose(&mut self.rng) {
                process.take_bytes(cargo.of(block.shard, block.slot), cargo.only_holder.is_none());
            }
        }
    }

    /// Each honest backer of an accepted block has its bytes after a power cut, and a client of any node
    /// gets them from those that are up, with or without their seats.
    pub(super) fn check_bytes_are_kept(&mut self) -> Result<()> {
        let Some(cargo) = self.plan.cargo else { return Ok(()) };
        let mut wanted = BTreeMap::new();
        for (index, machine) in self.machines.iter().enumerate().take(self.plan.validators.into()) {
            let seat = index as ValidatorId;
            let is_intact = !machine.has_lost_folder && !machine.is_newcomer && !machine.has_rotted;
            if !is_intact
                || !machine.may_be_member(&self.keys)
                || self.plan.traffic.liars.contains(&seat)
            {
                continue;
            }
            let is_leaver =
                !machine.is_seated && machine.is_steady() && machine.serving().is_some();
            let is_up = is_leaver || self.healed.contains(&index);
            let drive = Arc::new(machine.drive.after_power_cut(self.plan.seed));
            let archive = lattice_store::open(drive, self.keys.network(), seat)?.archive;
            let carried = self.history.accepted.values().filter(|open| open.block.data.is_some());
            for open in carried.filter(|open| open.backers.contains(&seat)) {
                let (key @ Key { shard, content }, bytes) =
                    cargo.of(open.block.shard, open.block.slot);
                let is_kept = archive.blocks().read(&(shard, content)).as_ref() == Some(&bytes);
                ensure!(is_kept, "data: machine {index} backed {:?}, and lacks it", open.reference);
                if is_up {
                    wanted.insert(open.reference, (key, bytes));
                }
            }
        }
        self.summary.kept_copies_fetched = wanted.len() as u64;
        let mut wanted = Vec::from_iter(wanted);
        let deadline = self.now + PROMISED;
        // The node that a client asks may lose its seat or its machine meanwhile, so it asks again.
        while let Some((block, _)) = wanted.first() {
            ensure!(self.now < deadline, "data: a client cannot get {block:?}");
            let ask = |(block, (key, _)): &(BlockRef, (Key, _))| {
                let asked = self.healed[block.slot as usize % self.healed.len()];
                self.machines[asked]
                    .serving()
                    .map(|it| it.fetch_for_client(*key))
                    .unwrap_or_default()
            };
            let (fetches, until) =
                (Vec::from_iter(wanted.iter().map(ask)), self.now + ASKED_AGAIN_AFTER);
            while self.now < until && fetches.iter().any(|it| it.get().is_none()) {
                self.step()?;
            }
            for ((block, (key, bytes)), fetch) in
                std::mem::take(&mut wanted).into_iter().zip(fetches)
            {
                match fetch.get().cloned().flatten() {
                    Some(got) => {
                        ensure!(got == bytes, "data: a client got wrong bytes for {block:?}")
                    }
                    None => wanted.push((block, (key, bytes))),
                }
            }
        }
        Ok(())
    }
}
