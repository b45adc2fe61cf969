//! What honest nodes may say and do.

use crate::{Millis, plan::Plan, witness::Deed};
use anyhow::{Result, bail, ensure};
use lattice_ordering::{Ballot, Quorum};
use lattice_protocol::{BlockRef, Entry, Reading, ValidatorId, VoteKind};
use std::collections::{BTreeMap, BTreeSet};

/// What a validator has sent from the disk that it has now.
#[derive(Default)]
struct Memory {
    votes: BTreeMap<(u64, VoteKind), Ballot>,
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

    pub fn excuse_votes(&mut self, validator: ValidatorId) {
        self.memories.entry(validator).or_default().votes.clear();
    }

    pub fn excuse_reports(&mut self, validator: ValidatorId) {
        self.memories.entry(validator).or_default().reports.clear();
    }

    /// Whether it cast this vote and has not been excused since.
    pub fn remembers(&self, validator: ValidatorId, ballot: &Ballot) -> bool {
        let memory = self.memories.get(&validator);
        memory.and_then(|memory| memory.votes.get(&(ballot.view, ballot.kind))) == Some(ballot)
    }

    /// Takes a deed of an honest validator.
    pub fn note(&mut self, plan: &Plan, by: ValidatorId, deed: Deed, now: Millis) -> Result<()> {
        let memory = self.memories.entry(by).or_default();
        match deed {
            Deed::Voted(ballot) => {
                let first = *memory.votes.entry((ballot.view, ballot.kind)).or_insert(ballot);
                ensure!(first == ballot, "conflicting votes: {first:?}, then {ballot:?}");
                // A finalize vote for a view, and a notarize vote that passes that view over.
                let clash = |a: &Ballot, b: &Ballot| {
                    (a.kind, b.kind) == (VoteKind::Finalize, VoteKind::Notarize)
                        && (b.parent_view + 1..b.view).contains(&a.view)
                };
                let mut votes = memory.votes.values();
                if let Some(other) = votes.find(|v| clash(v, &ballot) || clash(&ballot, v)) {
                    bail!("conflicting votes: {other:?}, then {ballot:?}");
                }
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
