//! Each shard's figures, for the API, the pages and the metrics. They are read from the archive
//! when someone asks, so a node that no one watches does no work for them, and a restart loses none.

use crate::{
    history::Proved,
    limits::LATEST_OF_SHARD,
    overload::held_shards,
    wire::{ErrorBody, ShardDetail, ShardEntry, ShardList, ShardState},
};
use lattice_ledger::{AlarmRecord, Ledger};
use lattice_protocol::{Decision, Verdict};
use std::{cmp::Reverse, collections::BTreeMap, sync::Mutex};

/// A shard with no verdict for this long ranks last, or one old wait would keep it first for ever.
const IDLE_AFTER_US: u64 = 600_000_000;

/// What is kept of a verdict.
#[derive(Clone, Copy)]
pub struct Outline {
    sequence: u64,
    pub slot: u32,
    pub decision: Decision,
    pub disputed: bool,
    /// In log time, from its logging.
    pub wait_us: u64,
    pub closed_us: u64,
}

impl From<Verdict> for Outline {
    fn from(verdict: Verdict) -> Self {
        let Verdict { sequence, slot, decision, disputed, logged_us, closed_us, .. } = verdict;
        Self { sequence, slot, decision, disputed, wait_us: closed_us - logged_us, closed_us }
    }
}

/// A shard's latest verdicts.
#[derive(Default)]
pub struct Window {
    /// Newest first.
    pub verdicts: Vec<Outline>,
    pub is_complete: bool,
}

/// By shard: its latest verdicts among so many of all shards. Only newer ones need to be read.
#[derive(Default)]
pub struct Shards(Mutex<BTreeMap<u16, (Vec<Outline>, u64)>>);

impl Shards {
    pub fn list(&self, history: &Proved) -> ShardList {
        self.list_timed(history, |_, verdict| verdict.wait_us, |_, state| state)
    }

    /// With waits by another clock than the log's. `wait_us` gives that of a shard's verdict, and
    /// `retime` amends what a shard's state says of its open blocks.
    pub fn list_timed(
        &self,
        history: &Proved,
        wait_us: impl Fn(u16, &Outline) -> u64,
        retime: impl Fn(u16, ShardState) -> ShardState,
    ) -> ShardList {
        let (header, states) = (history.header(), history.any_ledger().map(states));
        let entry = |shard: u16| {
            let state = states.as_ref().map(|all| retime(shard, all[usize::from(shard)]));
            let mut window = self.window(history, shard);
            for it in &mut window.verdicts {
                it.wait_us = wait_us(shard, it);
            }
            window.entry(shard, state)
        };
        let mut shards = Vec::from_iter((0..history.shard_count()).map(entry));
        shards.sort_by_key(|entry| Reverse(rank(entry, header.time_us)));
        ShardList { height: header.height, time_us: header.time_us, shards }
    }

    pub fn detail(&self, history: &Proved, shard: u16) -> Result<ShardDetail, ErrorBody> {
        history.ensure_shard(shard)?;
        let (header, ledger) = (history.header(), history.any_ledger());
        let window = self.window(history, shard);
        let summary = |it: &Outline| history.verdict(it.sequence).map(|verdict| (&verdict).into());
        // A handover that adds the shard comes a height before the ledger has it.
        let state = |ledger| states(ledger).get(usize::from(shard)).copied().unwrap_or_default();
        let blocks = |ledger: &Ledger| {
            let mut open = crate::wire::OpenBlock::all(ledger, |it| it == shard);
            open.sort_by_key(|open| open.logged_us);
            open
        };
        let alarms = |ledger: &Ledger| {
            ledger.alarms().iter().rev().copied().filter(|it| shard_of(it) == Some(shard)).collect()
        };
        Ok(ShardDetail {
            entry: window.entry(shard, ledger.map(state)),
            height: header.height,
            time_us: header.time_us,
            verdicts: window.verdicts.iter().map(summary).collect::<Result<_, _>>()?,
            blocks: ledger.map(blocks),
            alarms: ledger.map(alarms),
        })
    }

    /// Damage among one shard's verdicts must not hide all shards, so it only empties that window.
    pub fn window(&self, history: &Proved, shard: u16) -> Window {
        let (count, kept) = (history.verdict_count(), || self.0.lock().expect("no holder panics"));
        // Another request may have been given a later height.
        let known = kept().get(&shard).filter(|(_, among)| *among <= count).cloned();
        let (older, among) = known.unwrap_or_default();
        let Ok((mut verdicts, is_complete)) =
            history.latest_of_shard(shard, among..count, LATEST_OF_SHARD)
        else {
            return Window::default();
        };
        if is_complete {
            verdicts.extend(older.into_iter().take(LATEST_OF_SHARD - verdicts.len()));
            kept().insert(shard, (verdicts.clone(), count));
        }
        Window { verdicts, is_complete }
    }
}

impl Window {
    fn entry(&self, shard: u16, state: Option<ShardState>) -> ShardEntry {
        let mut waits = Vec::from_iter(self.verdicts.iter().map(|it| it.wait_us));
        waits.sort_unstable();
        let rejections = self.verdicts.iter().filter(|it| it.decision == Decision::Reject);
        ShardEntry {
            shard,
            recent_verdicts: waits.len(),
            recent_rejections: rejections.count(),
            complete: self.is_complete,
            median_wait_us: waits.get(waits.len() / 2).copied(),
            longest_wait_us: waits.last().copied(),
            last_closed_us: self.verdicts.first().map(|it| it.closed_us),
            state,
        }
    }
}

fn rank(entry: &ShardEntry, now_us: u64) -> (bool, Option<u64>) {
    let open_wait_us = entry.state.and_then(|state| state.open_wait_us);
    let has_closed_lately = entry.last_closed_us.is_some_and(|at| now_us < at + IDLE_AFTER_US);
    let is_retired = entry.state.is_some_and(|state| state.retired);
    (
        open_wait_us.is_some() || (has_closed_lately && !is_retired),
        entry.longest_wait_us.max(open_wait_us),
    )
}

fn shard_of(alarm: &AlarmRecord) -> Option<u16> {
    alarm.block.map(|block| block.shard).or(alarm.shard)
}

/// By shard.
fn states(ledger: &Ledger) -> Vec<ShardState> {
    let bare = |shard| ShardState {
        retired: ledger.retired_shards().contains(&shard),
        head: ledger.head(shard),
        ..ShardState::default()
    };
    let mut states = Vec::from_iter((0..ledger.rules().shards).map(bare));
    held_shards(ledger).for_each(|shard| states[usize::from(shard)].held = true);
    let open = ledger.open_blocks().chain(ledger.waiting_disputes());
    let waiting = ledger.waiting_blocks().map(|it| (it.block.shard, it.logged_us));
    for (shard, logged_us) in open.map(|it| (it.block.shard, it.logged_us)).chain(waiting) {
        let state = &mut states[usize::from(shard)];
        state.open_blocks += 1;
        state.open_wait_us = state.open_wait_us.max(Some(ledger.now_us() - logged_us));
    }
    for shard in ledger.alarms().iter().filter_map(shard_of) {
        states[usize::from(shard)].recent_alarms += 1;
    }
    states
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::verdict;

    fn entry(waits_us: &[u64], closed_us: u64, open_wait_us: Option<u64>) -> ShardEntry {
        let outline =
            |wait_us| Verdict { logged_us: closed_us - wait_us, closed_us, ..verdict(0, 0) }.into();
        let window = Window { verdicts: waits_us.iter().map(outline).collect(), is_complete: true };
        window.entry(0, Some(ShardState { open_wait_us, ..ShardState::default() }))
    }

    #[test]
    fn a_stuck_block_ranks_its_shard_first_and_an_old_wait_does_not() {
        let now_us = 2 * IDLE_AFTER_US;
        let ranked = [
            entry(&[], now_us, Some(90)),
            entry(&[1, 50, 2], now_us, Some(3)),
            entry(&[9, 9], now_us, None),
            entry(&[900], IDLE_AFTER_US, None),
            entry(&[], now_us, None),
        ];
        assert!(ranked.is_sorted_by(|a, b| rank(a, now_us) > rank(b, now_us)));
        assert_eq!((ranked[1].median_wait_us, ranked[1].longest_wait_us), (Some(2), Some(50)));
    }
}
