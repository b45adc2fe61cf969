//! What honest nodes may say and do.

use crate::{
    Millis,
    plan::{Aftermath, Plan},
    witness::Deed,
};
use anyhow::{Result, bail, ensure};
use lattice_ordering::{Ballot, Quorum};
use lattice_protocol::{BlockRef, Entry, Reading, ValidatorId, VoteKind};
use std::collections::{BTreeMap, BTreeSet};

/// What a validator has sent and cannot have forgotten.
#[derive(Default)]
struct Memory {
    /// Since it last lost its signing record.
    votes: BTreeMap<(u64, VoteKind), Ballot>,
    /// Since it last lost its data folder, as are the reports.
    stored: BTreeSet<Ballot>,
    reports: BTreeMap<BlockRef, Reading>,
}

#[derive(Default)]
pub struct Conduct {
    memories: BTreeMap<ValidatorId, Memory>,
    /// Every honest vote, from any disk.
    cast: BTreeSet<(ValidatorId, Ballot)>,
    /// When each view had its first honest vote.
    first_votes: BTreeMap<u64, Millis>,
    last_ran: BTreeMap<ValidatorId, Millis>,
    pub liars_shunned: u64,
}

impl Conduct {
    pub fn ran(&mut self, validator: ValidatorId, now: Millis) {
        self.last_ran.insert(validator, now);
    }

    pub fn crashed(&mut self, validator: ValidatorId, aftermath: Aftermath) {
        let memory = self.memories.entry(validator).or_default();
        if aftermath.loses_folder() {
            memory.stored.clear();
            memory.reports.clear();
        }
        if aftermath.loses_record() {
            memory.votes.clear();
        }
    }

    /// Whether it cast this vote from the data folder that it has now.
    pub fn has_stored(&self, validator: ValidatorId, ballot: &Ballot) -> bool {
        self.memories.get(&validator).is_some_and(|memory| memory.stored.contains(ballot))
    }

    /// Whether it has stored all that may be final: the newest batch that any honest validator has
    /// voted to finalize.
    pub fn holds_history(&self, validator: ValidatorId) -> bool {
        let ballots = self.cast.iter().map(|&(_, ballot)| ballot);
        let newest = ballots.filter(|ballot| ballot.kind == VoteKind::Finalize).max();
        newest.is_none_or(|ballot| self.has_stored(validator, &ballot))
    }

    /// Takes a deed of an honest validator.
    pub fn note(&mut self, plan: &Plan, by: ValidatorId, deed: Deed, now: Millis) -> Result<()> {
        let memory = self.memories.entry(by).or_default();
        match deed {
            Deed::Voted(ballot) => {
                let first = *memory.votes.entry((ballot.view, ballot.kind)).or_insert(ballot);
                ensure!(first == ballot, "conflicting votes: {first:?}, then {ballot:?}");
                let has = |kind| memory.votes.contains_key(&(ballot.view, kind));
                if has(VoteKind::Nullify) && has(VoteKind::Finalize) {
                    bail!("conflicting votes: both nullify and finalize in view {}", ballot.view);
                }
                memory.stored.insert(ballot);
                self.cast.insert((by, ballot));
                self.first_votes.entry(ballot.view).or_insert(now);
            }
            Deed::Signed(Entry::Report(report)) => {
                let (block, reading) = (report.message.block, report.message.reading);
                let first = *memory.reports.entry(block).or_insert(reading);
                ensure!(first == reading, "conflicting reports: {first:?}, then {report:?}");
            }
            Deed::Signed(_) => {}
            Deed::Shunned(peer, how) => {
                ensure!(plan.is_liar(peer), "shunning: honest validator {peer} \"{how}\"");
                self.liars_shunned += 1;
            }
        }
        Ok(())
    }

    /// A finalization rests on votes that were really sent, by a quorum that was really up.
    pub fn check_backing(&self, plan: &Plan, quorum: usize, finalization: &Quorum) -> Result<()> {
        let Quorum { ballot, certificate } = finalization;
        for signer in certificate.signers.iter().filter(|&signer| !plan.is_liar(signer)) {
            let has_voted = self.cast.contains(&(signer, *ballot));
            ensure!(has_voted, "quorum: validator {signer} never sent {ballot:?}");
        }
        let since = self.first_votes.get(&ballot.view).copied().unwrap_or(Millis::MAX);
        let ran =
            |&(&validator, &at): &(&ValidatorId, &Millis)| at >= since || plan.is_liar(validator);
        let up = self.last_ran.iter().filter(ran).count();
        ensure!(up >= quorum, "quorum: view {} became final with {up} up", ballot.view);
        Ok(())
    }
}
