//! Judges whether verdicts come in time (P5).

use super::{STEP, Summary, World};
use crate::{
    Millis,
    checks::{Debt, HOPELESS, PROMISED},
    clients::Made,
    plan::{Fault, Style, quorum_in},
    process::Process,
};
use anyhow::{Result, ensure};
use lattice_ledger::OpenBlock;
use lattice_node::Handle;
use lattice_protocol::{Alarm, BlockRef, Reason, Role, Verdict};
use std::collections::BTreeMap;

/// How long a network that owes no verdicts is watched. One that wrongly goes on must outlast its hold.
const WATCHED_FOR: Millis = 60_000;

impl World<'_> {
    /// Returns false if the network owes no verdicts, and has given none for a while. It owes them
    /// from the start if `is_owed`, and otherwise once a quorum counts as up.
    pub(super) fn await_recovery(&mut self, is_owed: bool) -> Result<bool> {
        let (start, mut debt) = (self.now, Debt::default());
        while !self.has_recovered() || !self.note_unparked().is_empty() {
            let serves = |&&index: &&usize| {
                self.machines[index].serving().is_some_and(|process| process.handle.is_ready())
            };
            let serving = self.healed.iter().filter(serves).count();
            let is_up = self.losses.is_quorum_up(&self.healed, serving);
            // Once they are owed they stay so, whichever seats go to new operators.
            if is_owed || debt.has_begun() || is_up {
                if !debt.has_begun() {
                    self.summary.backlog_ms = self.backlog();
                }
                debt.run(self.now, STEP);
                self.check_progress(&debt)?;
            } else if self.now >= start + WATCHED_FOR {
                return Ok(false);
            }
            self.step()?;
        }
        self.summary.recovery_ms = debt.since(start);
        Ok(true)
    }

    /// It comes last, so that lateness hides no other breach.
    pub(super) fn check_lateness(&self) -> Result<()> {
        let Summary { was_late, longest_wait_ms, backlog_ms, .. } = self.summary;
        ensure!(
            !was_late || self.plan.may_be_late,
            "late: a wait of {longest_wait_ms} ms, behind {backlog_ms} ms of work for the slowest lane"
        );
        Ok(())
    }

    fn backlog(&self) -> Millis {
        let lane_ms = self.load.lane_time(self.undecided(), &self.healed, quorum_in(&self.set));
        tracing::info!(ms = self.now, lane_ms, "verdicts are owed");
        lane_ms
    }

    fn undecided(&self) -> impl Iterator<Item = BlockRef> {
        let made = self.clients.made.iter().filter(|made| !made.is_withheld).map(|made| made.block);
        made.filter(|block| !self.history.decided.contains_key(block))
    }

    /// A withheld block is owed no verdict. But within the minute it must get one, or wait visibly, or lapse.
    fn note_unparked(&mut self) -> &BTreeMap<BlockRef, Millis> {
        let serving = self.healed.iter().filter_map(|&index| self.machines[index].serving());
        let newest =
            serving.map(|it| it.handle.settled().ledger.clone()).max_by_key(|it| it.now_us());
        let is_unparked = |block: &BlockRef| {
            let open = newest.as_ref().and_then(|it| it.open_block(block.shard, block.slot));
            open.is_some_and(|open| {
                open.reference == *block && !open.waits_for_data() && !open.awaits_parent()
            })
        };
        let withheld = self.clients.made.iter().filter(|made| made.is_withheld).map(|it| it.block);
        let since = |block| (block, self.unparked.get(&block).copied().unwrap_or(self.now));
        self.unparked = withheld.filter(is_unparked).map(since).collect();
        &self.unparked
    }

    fn check_progress(&mut self, debt: &Debt) -> Result<()> {
        let waited = self.longest_wait(debt);
        self.summary.longest_wait_ms = waited.max(self.summary.longest_wait_ms);
        if waited >= PROMISED {
            let last_verdict = self.history.decided.values().map(|decided| decided.at).max();
            let is_moving = debt.since(last_verdict.unwrap_or(0).max(self.swapped_at)) < PROMISED;
            let has_hope = (is_moving || self.is_patient) && waited < HOPELESS;
            ensure!(has_hope, "no progress: {}", self.describe());
            if !std::mem::replace(&mut self.summary.was_late, true) {
                tracing::info!(ms = self.now, "late: {}", self.describe());
            }
        }
        let still_for = debt.since(self.history.grew_at);
        ensure!(still_for < PROMISED, "standstill: {}", self.describe());
        self.summary.longest_standstill_ms = still_for.max(self.summary.longest_standstill_ms);
        Ok(())
    }

    /// How long the oldest block that not all healed machines serve has waited while P5 applied.
    /// Machines have as long to take part again as the newest block has, and a new operator's
    /// machine a minute to serve the verdicts.
    fn longest_wait(&mut self, debt: &Debt) -> Millis {
        let unparked = self.note_unparked().values().map(|&since| debt.since(since)).max();
        let is_new = |index: usize| {
            let was_added = self.added.contains(&self.plan.hosts[index].validator);
            (self.machines[index].is_newcomer || was_added)
                && debt.since(self.swapped_at) < PROMISED
        };
        let servers = self.healed.iter().filter(|&&index| !is_new(index));
        let served_by = |&index: &usize| self.readers[index].verdicts;
        // If elections have made every machine a new one, none is excused.
        let served = servers.map(served_by).min().or(self.healed.iter().map(served_by).min());
        let is_awaited = |made: &&Made| {
            let decided = self.history.decided.get(&made.block);
            decided.map_or(!made.is_withheld, |decided| Some(decided.sequence) >= served)
        };
        let newest = self.clients.made.last().map_or(0, |made| made.at);
        let mut longest = debt.since(newest.max(self.swapped_at)).max(unparked.unwrap_or(0));
        for made in self.clients.made.iter().filter(is_awaited) {
            longest = longest.max(debt.since(made.minute_from));
            if let Some(decided) = self.history.decided.get(&made.block) {
                self.summary.longest_lag_ms =
                    debt.since(decided.at).max(self.summary.longest_lag_ms);
            }
            if let Some(kind) = made.kind {
                let of_kind = &mut self.summary.longest_waits_ms[kind as usize];
                *of_kind = debt.since(made.at).max(*of_kind);
            }
        }
        longest
    }

    /// Where every validator is there whenever the log moves, every dispute gets its quorum.
    pub(super) fn check_windows(&self) -> Result<()> {
        // Backers here vouch for anything. Where most validators have, the rest rightly keep silent.
        let is_outvoted = |verdict: &Verdict| {
            let vouches = verdict.reports.iter().filter(|report| report.role == Role::Backer);
            2 * vouches.count() > self.history.eras.judges_of(verdict).len()
        };
        let mut verdicts =
            self.history.verdicts.iter().filter(|v| v.reason == Some(Reason::Disputed));
        let starved = verdicts.find(|v| v.alarm == Some(Alarm::NoQuorum) && !is_outvoted(v));
        let is_excused = !matches!(self.plan.style, Style::Calm | Style::Outage | Style::Rolling);
        ensure!(is_excused || starved.is_none(), "window: it ran out for {starved:?}");
        if self.plan.style == Style::Outage {
            let outage_end = self.plan.faults.iter().find_map(|(at, fault)| match *fault {
                Fault::Pause { lasts, .. } => Some(at + lasts),
                Fault::Crash(_, crash) => Some(at + crash.down_for),
                _ => None,
            });
            self.history.check_log_time(outage_end.unwrap_or_default())?;
        }
        Ok(())
    }

    fn has_recovered(&self) -> bool {
        let blocks = self.history.decided.len() as u64;
        self.clients.is_finished()
            && self.undecided().next().is_none()
            && self.healed.iter().all(|&index| self.readers[index].verdicts == blocks)
            && self.all_take_part()
    }

    fn all_take_part(&self) -> bool {
        let takes_part = |Process { handle: node, .. }: &Process| {
            node.is_ready() && !node.settled().ledger.awaits_hello(node.validator())
        };
        self.healed.iter().all(|&index| self.machines[index].serving().is_some_and(takes_part))
    }

    fn describe(&self) -> String {
        let undecided: Vec<_> = self.undecided().map(|block| (block.shard, block.slot)).collect();
        let nodes = self.healed.iter().filter_map(|&index| {
            let handle = &self.machines[index].process.as_ref()?.handle;
            let (stats, is_ready) = (handle.stats(), handle.is_ready());
            let (height, view, voting) = (stats.height, stats.view, stats.voting == 1);
            let verdicts = self.readers[index].verdicts;
            Some(format!(
                "\n  {index}: height {height}, view {view}, {verdicts} verdicts, {voting} voting, {is_ready} ready"
            ))
        });
        let (behind, nodes) = (self.losses.behind(), nodes.collect::<String>());
        let witness = self.healed.iter().find_map(|&index| self.machines[index].serving());
        let open = witness.map(|process| describe_open(&process.handle)).unwrap_or_default();
        format!("undecided shards and slots {undecided:?}; data lost on {behind:?}{nodes}{open}")
    }
}

fn describe_open(node: &Handle) -> String {
    let ledger = node.settled().ledger.clone();
    let describe = |open: &OpenBlock| {
        let (place, age_ms) =
            ((open.block.shard, open.block.slot), (ledger.now_us() - open.logged_us) / 1000);
        let answers: Vec<_> = open
            .order
            .validators
            .iter()
            .map(|&id| (id, open.vote(id), open.has_reported(id)))
            .collect();
        format!(
            "\n  {place:?} is {age_ms} ms old, {:?}: {answers:?}",
            (open.phase, open.class, open.band)
        )
    };
    ledger.open_blocks().map(describe).collect()
}
