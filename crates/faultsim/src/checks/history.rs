//! One history, whichever node shows it and whenever.

use super::{
    eras::Eras,
    log_time::{Step, check_steps},
    reports::check_guard,
};
use crate::{Millis, keys::Keys, plan::quorum_in, process::Process};
use anyhow::{Context, Result, bail, ensure};
use lattice_ledger::OpenBlock;
use lattice_node::{Applied, Handle};
use lattice_ordering::TERM_VIEWS;
use lattice_protocol::{
    BlockRef, Digest, Evidence, Finality, Header, SNAPSHOT_HEIGHTS, ValidatorId, Verdict, era_of,
    merkle,
};
use lattice_store::StoreError;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const MAX_STEP_US: u64 = 10_000_000;

pub struct History {
    pub eras: Eras,
    /// Whether another history has its id, so that nodes may hold evidence of a fork.
    pub is_contested: bool,
    /// When each header got its first vote.
    pub voted_at: BTreeMap<Digest, Millis>,
    headers: BTreeMap<u64, Header>,
    /// When the highest of them was first shown.
    pub grew_at: Millis,
    pub verdicts: Vec<Verdict>,
    pub decided: BTreeMap<BlockRef, Decided>,
    /// The blocks that were accepted, as they ended.
    pub accepted: BTreeMap<BlockRef, Arc<OpenBlock>>,
    /// The height at which each report was counted.
    counted: BTreeMap<(BlockRef, ValidatorId), u64>,
    /// Proofs are costly to check, and most nodes show the same ones.
    checked: BTreeMap<u64, Finality>,
}

#[derive(Clone, Copy)]
pub struct Decided {
    pub sequence: u64,
    /// About when a node first served it.
    pub at: Millis,
}

/// What a client has read from one process.
#[derive(Default)]
pub struct Reader {
    /// The highest height that any node had shown when this process started.
    owed: u64,
    height: u64,
    /// Of that height.
    pub verdict_count: u64,
    /// How many verdicts it has served, from the first on.
    pub verdicts: u64,
    /// Its drive has rotted, so it may say that it cannot read a verdict, until it is repaired.
    pub excuses_damage: bool,
    /// It has skipped verdicts that it has yet to fetch.
    pub has_holes: bool,
    /// Only a machine that has taken a snapshot may have.
    pub excuses_holes: bool,
    pub snapshots_installed: u64,
    /// It has said that a rival history has left its own behind.
    pub is_outrun: bool,
}

impl Reader {
    /// Whether it has served every verdict up to a height that was final before its start.
    pub fn has_all(&self) -> bool {
        self.height >= self.owed && self.verdicts == self.verdict_count
    }
}

impl History {
    pub fn new(keys: &Keys) -> Self {
        let eras = Eras::new(keys.committee.clone());
        let (headers, grew_at, verdicts, decided, accepted, counted, checked) = <_>::default();
        let (is_contested, voted_at) = <_>::default();
        Self {
            eras,
            is_contested,
            voted_at,
            headers,
            grew_at,
            verdicts,
            decided,
            accepted,
            counted,
            checked,
        }
    }

    /// One that is the same as `old` up to `anchor`, and no further.
    pub fn sharing(old: &Self, anchor: Option<Header>, keys: &Keys, now: Millis) -> Result<Self> {
        let mut new = Self { grew_at: now, ..Self::new(keys) };
        let Some(Header { height, verdict_count, .. }) = anchor else { return Ok(new) };
        let handovers = old.eras.succession.handovers();
        let shared = handovers.partition_point(|handover| handover.header.height <= height);
        new.eras.succession.extend(&handovers[..shared]).context("proof: a shared handover")?;
        new.headers.extend(old.headers.range(..=height));
        new.checked.extend(old.checked.range(..=height).map(|(&at, it)| (at, it.clone())));
        new.verdicts.extend(old.verdicts.iter().take(verdict_count as usize).cloned());
        new.decided.extend(old.decided.iter().filter(|(_, it)| it.sequence < verdict_count));
        new.accepted.clone_from(&old.accepted);
        new.accepted.retain(|block, _| new.decided.contains_key(block));
        new.counted.extend(old.counted.iter().filter(|&(_, &at)| at <= height));
        Ok(new)
    }

    /// A client with this history's genesis file must take no proof of what was given up.
    pub fn check_refuses(&mut self, given_up: &Self) -> Result<()> {
        let is_lost = |Finality { header, .. }: &&Finality| {
            self.headers.get(&header.height).is_some_and(|kept| kept != header)
        };
        let mut lost = given_up.checked.values().filter(is_lost).take(8);
        let taken = lost.find(|it| self.eras.succession.verify_finality(it).is_ok());
        ensure!(taken.is_none(), "fork: {taken:?} was given up, and still verifies");
        Ok(())
    }

    pub fn height(&self) -> u64 {
        self.headers.last_key_value().map_or(0, |(&height, _)| height)
    }

    pub fn newest_proof(&self) -> Option<Finality> {
        self.checked.values().next_back().cloned()
    }

    /// The most log time from the first to the last height of one leader's term.
    pub fn longest_term_us(&self) -> u64 {
        let headers: Vec<_> = self.headers.values().collect();
        let terms =
            headers.chunk_by(|a, b| a.view.div_ceil(TERM_VIEWS) == b.view.div_ceil(TERM_VIEWS));
        terms.map(|term| term[term.len() - 1].time_us - term[0].time_us).max().unwrap_or(0)
    }

    fn steps(&self) -> impl Iterator<Item = (&Header, &Header)> {
        let pairs = self.headers.values().zip(self.headers.values().skip(1));
        pairs.filter(|(parent, child)| parent.height + 1 == child.height)
    }

    pub fn longest_step_us(&self) -> u64 {
        self.steps().map(|(parent, child)| child.time_us - parent.time_us).max().unwrap_or(0)
    }

    pub fn check_log_time(&self, outage_end: Millis) -> Result<()> {
        let voted_at = |it: &Header| {
            self.voted_at.get(&it.digest()).with_context(|| format!("log time: no vote for {it:?}"))
        };
        let step = |(parent, child): (&Header, &Header)| {
            let (from, to) = (*voted_at(parent)?, *voted_at(child)?);
            Ok(Step { height: child.height, counts_us: child.time_us - parent.time_us, from, to })
        };
        check_steps(&self.steps().map(step).collect::<Result<Vec<_>>>()?, outage_end)
    }

    /// The most heights that one finalization made final.
    pub fn longest_leap(&self) -> u64 {
        let earlier = [&0].into_iter().chain(self.checked.keys());
        self.checked.keys().zip(earlier).map(|(height, before)| height - before).max().unwrap_or(0)
    }

    /// How many verdicts finalizations below this height have made final.
    pub fn final_before(&self, height: u64) -> u64 {
        let latest = self.checked.range(..height).next_back();
        latest.map_or(0, |(_, finality)| finality.header.verdict_count)
    }

    pub fn new_reader(&self) -> Reader {
        Reader { owed: self.height(), ..Reader::default() }
    }

    /// Checks all that a process shows. Returns its finality, if no node has shown that before.
    pub fn read(
        &mut self,
        process: &mut Process,
        reader: &mut Reader,
        now: Millis,
    ) -> Result<Option<Finality>> {
        for last in self.eras.read(&process.handle)? {
            self.note_header(last, now)?;
        }
        while let Ok(applied) = process.applied.try_recv() {
            self.note_height(&applied, now)?;
        }
        if let Some(fork) = process.handle.fork().filter(|_| !self.is_contested) {
            bail!("fork: it holds the evidence: {fork:?}");
        }
        let (is_ready, settled) = (process.handle.is_ready(), process.handle.settled());
        let height = settled.finality.as_ref().map_or(0, |finality| finality.header.height);
        let owed = reader.height.max(if is_ready { reader.owed } else { 0 });
        ensure!(height >= owed, "disappearance: it shows height {height}, but {owed} was final");
        // Holes are also filled while no height becomes final, as in a hold.
        let has_holes = process.handle.archive().missing() > 0;
        let has_filled_holes = std::mem::replace(&mut reader.has_holes, has_holes) && !has_holes;
        let is_higher = height > reader.height;
        let Some(finality) = settled.finality.as_ref().filter(|_| is_higher || has_filled_holes)
        else {
            return Ok(None);
        };
        self.note_header(finality.header, now)?;
        while reader.verdicts < finality.header.verdict_count {
            match self.read_verdict(&process.handle, finality, reader.verdicts) {
                Err(error) if reader.excuses_damage && error.is::<StoreError>() => break,
                Err(error)
                    if reader.excuses_holes
                        && matches!(error.downcast_ref(), Some(StoreError::Missing)) =>
                {
                    break;
                }
                read => read?,
            }
            reader.verdicts += 1;
        }
        (reader.height, reader.verdict_count) = (height, finality.header.verdict_count);
        if !is_higher || self.checked.insert(height, finality.clone()).as_ref() == Some(finality) {
            return Ok(None);
        }
        let set = self.eras.set_in(era_of(finality.header.view));
        let signers = BTreeSet::from_iter(finality.certificate.signers.iter());
        let is_quorum = signers.is_subset(&set) && signers.len() >= quorum_in(&set);
        ensure!(is_quorum, "quorum: height {height} is signed by {signers:?} of {set:?}");
        self.eras.succession.verify_finality(finality).context("proof")?;
        if height % SNAPSHOT_HEIGHTS < 2 {
            self.eras.check_stakes(&process.handle)?;
        }
        Ok(Some(finality.clone()))
    }

    fn note_header(&mut self, header: Header, now: Millis) -> Result<()> {
        let height = header.height;
        if height > self.height() {
            self.grew_at = now;
        }
        let first = *self.headers.entry(height).or_insert(header);
        ensure!(first == header, "fork: {first:?} was final, and now {header:?}");
        let near: Vec<_> = self.headers.range(height - 1..=height + 1).map(|(_, h)| h).collect();
        for (parent, child) in near.iter().zip(&near[1..]) {
            ensure!(child.parent == parent.digest(), "fork: {child:?} is not on {parent:?}");
            self.eras.check_step(parent, child)?;
            let step_us = child.time_us.saturating_sub(parent.time_us);
            let is_fair = (1..=MAX_STEP_US).contains(&step_us);
            ensure!(is_fair, "log time: it moved {step_us} µs at height {}", child.height);
        }
        // Voters allow a twentieth, on clocks that are a hundredth off.
        let most_us = now * 1070 + 1_000_000;
        ensure!(header.time_us <= most_us, "log time: {} µs is in the future", header.time_us);
        Ok(())
    }

    fn note_height(&mut self, Applied { header, effects }: &Applied, now: Millis) -> Result<()> {
        self.note_header(*header, now)?;
        self.accepted
            .extend(effects.accepted.iter().map(|it| (it.open.reference, it.open.clone())));
        let mut here = BTreeSet::new();
        for (block, evidence) in &effects.counted {
            let report = (*block, evidence.validator);
            let first = *self.counted.entry(report).or_insert(header.height);
            let is_once = first == header.height && here.insert(report);
            ensure!(is_once, "counted twice: {report:?} at heights {first} and {}", header.height);
        }
        Ok(())
    }

    fn read_verdict(&mut self, node: &Handle, finality: &Finality, sequence: u64) -> Result<()> {
        let verdict = node.archive().get(sequence)?;
        let verdict = verdict.with_context(|| format!("disappearance: verdict {sequence}"))?;
        let found = node.archive().find(verdict.shard, verdict.slot)?;
        ensure!(found.as_ref() == Some(&verdict), "disappearance: {verdict:?} is not found");
        let Header { verdict_count, verdict_root, .. } = finality.header;
        let path = node.archive().path(sequence, verdict_count)?;
        let root = merkle::root_from_path(verdict.leaf(), sequence, verdict_count, &path);
        ensure!(root == Some(verdict_root), "proof: verdict {sequence} is not in the tree");
        if let Some(first) = self.verdicts.get(sequence as usize) {
            ensure!(*first == verdict, "fork: {first:?} was final, and now {verdict:?}");
            return Ok(());
        }
        self.eras.check_verdict(node, finality, path, &verdict)?;
        check_guard(&verdict)?;
        let reporters: BTreeSet<_> = verdict.reports.iter().map(|r| r.validator).collect();
        ensure!(reporters.len() == verdict.reports.len(), "counted twice: in {verdict:?}");
        let earlier = self.decided.insert(verdict.block(), Decided { sequence, at: self.grew_at });
        ensure!(earlier.is_none(), "fork: a second verdict on {:?}", verdict.block());
        let Verdict { shard, slot, reason, alarm, logged_us, closed_us, ref slashed, .. } = verdict;
        tracing::info!(shard, slot, ?reason, ?alarm, logged_us, closed_us, ?slashed, "verdict");
        for report in &verdict.reports {
            let Evidence { validator, role, finding, estimate_us, .. } = report;
            tracing::info!(validator, ?role, ?finding, estimate_us, "report");
        }
        self.verdicts.push(verdict);
        Ok(())
    }
}
