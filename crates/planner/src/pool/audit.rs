//! What a leader checks once its pool has shown a forgery.
//!
//! Liars can fill the pool with entries that are rightly signed, so it cannot check all. Shards share
//! the checks of blocks, and peers those of the rest. What is not reached waits for the next batch.

use super::{Choice, Pool};
use crate::planner::Planner;
use lattice_ledger::Ledger;
use lattice_protocol::{Entry, Sheet, Signed, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// More than a batch takes. Each shard's first is checked in any case.
const MOST_BLOCKS: usize = 512;
/// Of other entries and sheets. Among 1,023 validators each has four at least.
const MOST_ANSWERS: usize = 4096;

type AreSigned<'a> = &'a dyn Fn(&[Entry], &[Signed<Sheet>]) -> bool;

/// The most that each may have, so that all together stay within `total`.
fn even_share(mut wants: Vec<usize>, mut total: usize) -> usize {
    wants.sort_unstable();
    for (nth, &want) in wants.iter().enumerate() {
        let share = total / (wants.len() - nth);
        if want > share {
            return share.max(1);
        }
        total -= want;
    }
    usize::MAX
}

impl Pool {
    /// Gives a pool of the entries that it has found true, and the forgers. Those of `chosen` are among them.
    pub(super) fn audit(
        &self,
        ledger: &Ledger,
        planner: &Planner,
        chosen: &Choice,
        are_signed: AreSigned,
    ) -> (Pool, Vec<ValidatorId>) {
        let mut checked = self.share_of_answers(ledger, planner);
        let mut forgers = BTreeSet::new();
        for peer in BTreeSet::from_iter(checked.queues.keys().chain(chosen.keys()).copied()) {
            let mut entries = checked.queues.get(&peer).cloned().unwrap_or_default();
            let mut sheets = Vec::from_iter(checked.sheets.of(peer).map(|it| it.sheet.clone()));
            if let Some(taken) = chosen.get(&peer) {
                let others =
                    Vec::from_iter(taken.entries.iter().filter(|it| !entries.contains(it)));
                entries.extend(others);
                let is_new = |it: &&Signed<Sheet>| {
                    sheets.iter().all(|old| old.message.validator != it.message.validator)
                };
                sheets.extend(Vec::from_iter(taken.sheets.iter().filter(is_new).cloned()));
            }
            if !are_signed(&entries, &sheets) {
                forgers.insert(peer);
            }
        }
        let true_blocks = self.check_blocks(ledger, &mut forgers, are_signed);
        let is_true = |entry: &Entry| {
            let versions = entry.block().and_then(|it| true_blocks.get(&(it.shard, it.slot)));
            versions.is_some_and(|all| all.contains(&entry))
        };
        for (&peer, queue) in &self.queues {
            checked.queues.entry(peer).or_default().extend(queue.iter().filter(|it| is_true(it)));
        }
        for (&peer, line) in self.lines.iter().filter(|(peer, _)| !forgers.contains(peer)) {
            let line = line.iter().filter(|(_, it)| is_true(&it.entry));
            checked.lines.insert(peer, line.map(|(&place, it)| (place, it.clone())).collect());
        }
        checked.queues.retain(|peer, _| !forgers.contains(peer));
        let forgers = Vec::from_iter(forgers);
        checked.sheets.drop_those_from(&forgers);
        (checked, forgers)
    }

    /// Each peer's share of all but blocks: its own sheet, its entries by their need, and then others'
    /// sheets. Every peer that has any has a queue in it.
    fn share_of_answers(&self, ledger: &Ledger, planner: &Planner) -> Pool {
        let mut wants = BTreeMap::<_, usize>::new();
        let answers = |peer| {
            let queue = self.queues.get(&peer).into_iter().flatten();
            queue.filter(|entry| entry.block().is_none()).copied()
        };
        self.queues.keys().for_each(|&peer| _ = wants.insert(peer, answers(peer).count()));
        self.sheets.iter().for_each(|((peer, _), _)| *wants.entry(peer).or_default() += 1);
        let share = even_share(wants.values().copied().collect(), MOST_ANSWERS);
        let mut shares = Pool::default();
        for peer in wants.into_keys() {
            let (own, others): (Vec<_>, Vec<_>) =
                self.sheets.of(peer).partition(|it| it.sheet.message.validator == peer);
            let mut queue = Vec::from_iter(answers(peer));
            queue.sort_by_cached_key(|it| (planner.need(ledger, it), it.validator() != Some(peer)));
            queue.truncate(share - own.len());
            let sheets = own.into_iter().chain(others).take(share - queue.len());
            sheets.for_each(|it| shares.sheets.add(peer, it.sheet.clone()));
            shares.queues.insert(peer, queue);
        }
        shares
    }

    /// Each shard's lowest slots, in turns. A false block costs nothing of that share, since it ends
    /// all that its sender has offered. Gives the true ones by place.
    fn check_blocks(
        &self,
        ledger: &Ledger,
        forgers: &mut BTreeSet<ValidatorId>,
        are_signed: AreSigned,
    ) -> BTreeMap<(u16, u32), Vec<&Entry>> {
        let queued =
            self.queues.iter().flat_map(|(&peer, all)| all.iter().map(move |it| (peer, it)));
        let all = queued.chain(self.waiting().filter(|(_, entry)| ledger.may_want(entry)));
        let mut all = Vec::from_iter(all.filter_map(|(peer, entry)| {
            entry.block().map(|block| ((block.shard, block.slot), peer, entry))
        }));
        all.sort_by_key(|&(place, ..)| place);
        let mut shards = Vec::from_iter(all.chunk_by(|a, b| a.0.0 == b.0.0).map(<[_]>::iter));
        let (mut true_blocks, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        while count < MOST_BLOCKS && !shards.is_empty() {
            shards.retain_mut(|offers| {
                offers.any(|&(place, peer, entry)| {
                    let is_known = true_blocks.get(&place).is_some_and(|all| all.contains(&entry));
                    if is_known || forgers.contains(&peer) {
                        return false;
                    }
                    let is_true = are_signed(&[*entry], &[]);
                    match is_true {
                        true => true_blocks.entry(place).or_default().push(entry),
                        false => _ = forgers.insert(peer),
                    }
                    count += usize::from(is_true);
                    is_true
                })
            });
        }
        true_blocks
    }
}
