//! P2: one history of verdicts, which a quorum signed and every node serves.

use super::about;
use crate::{
    availability::Availability,
    records::{Answer, EraEnd, Records, Seen, Served},
};
use lattice_api::wire::VerdictSummary;
use lattice_protocol::{Digest, Finality, Proof, Succession, ValidatorId, Verdict, merkle};
use std::collections::{BTreeMap, BTreeSet, HashMap};

pub fn disagreements(records: &Records) -> Vec<String> {
    let mut breaches = gaps_and_repeats(records);
    let connected = records.availability().quorum_at(records.measurements.end_s);
    // Without a quorum at the end, there may be no node left to serve the last verdicts.
    if !connected.is_empty() {
        breaches.extend(vanished(records));
    }
    let Some(served) = &records.served else { return breaches };
    breaches.extend(changed_since_sighted(&records.verdicts, served));
    breaches.extend(nobody_left(records, served));
    breaches.extend(nodes_behind(records, served, connected));
    match History::new(records, served) {
        Err(cause) => breaches.push(format!("the genesis is unusable: {cause}")),
        Ok(mut history) => {
            let proved = history.succession.handovers().iter().map(EraEnd::from);
            if !proved.eq(records.measurements.eras.iter().cloned()) {
                breaches.push("the recorded changes are not those that the proofs hold".into());
            }
            for (index, verdict) in records.verdicts.iter().enumerate() {
                let proof = served.proofs.get(index).ok_or("it has no proof".into());
                let checked = proof.and_then(|proof| history.check_proof(index as u64, proof));
                breaches.extend(checked.err().map(|why| about(verdict.shard, verdict.slot, why)));
            }
            for answer in &served.answers {
                let Answer { validator, at_s, .. } = answer;
                let describe = |why| format!("validator {validator} at {at_s:.1} s: {why}");
                breaches.extend(history.check_answer(answer).err().map(describe));
            }
        }
    }
    breaches
}

fn gaps_and_repeats(records: &Records) -> Vec<String> {
    let (mut breaches, mut judged, mut next) = (Vec::new(), BTreeSet::new(), 0);
    for &Verdict { sequence, shard, slot, .. } in &records.verdicts {
        if sequence != next {
            breaches.push(format!("verdict {sequence} stands where {next} should"));
        }
        if !judged.insert((shard, slot)) {
            breaches.push(about(shard, slot, "it has two verdicts"));
        }
        next = sequence.saturating_add(1);
    }
    breaches
}

fn changed_since_sighted(verdicts: &[Verdict], served: &Served) -> Vec<String> {
    let changed = served.sightings.iter().filter_map(|sighting| {
        let Seen::Verdict(seen) = &sighting.seen else { return None };
        let kept = VerdictSummary::from(verdicts.get(seen.sequence as usize)?);
        let (validator, at_s) = (sighting.validator, sighting.at_s);
        let what = format!("validator {validator} announced another verdict at {at_s:.1} s");
        (kept != *seen).then(|| about(seen.shard, seen.slot, what))
    });
    changed.collect()
}

fn vanished(records: &Records) -> Vec<String> {
    let gone = records.outcomes().into_iter().filter(|(b, v)| b.final_s.is_some() && v.is_none());
    gone.map(|(block, _)| about(block.shard, block.slot, "its verdict is gone")).collect()
}

/// Silence excuses a node, but a network that never came back from a fault must not pass for it.
fn nobody_left(records: &Records, served: &Served) -> Option<String> {
    let end_s = records.measurements.end_s;
    let planned = Availability::promised(&records.plan, &[]).reseated(records.reseatings());
    let is_expected = !planned.quorum_at(end_s).is_empty();
    let has_answered = served.answers.iter().any(|answer| answer.at_s >= end_s);
    (is_expected && !has_answered)
        .then(|| "no validator answered after the drain, so the verdicts may be lost".into())
}

/// A node that is stopped or cut off owes nothing. Every other must have all verdicts.
fn nodes_behind(records: &Records, served: &Served, connected: Vec<ValidatorId>) -> Vec<String> {
    let end_s = records.measurements.end_s;
    let last_answers = served.answers.iter().filter(|answer| answer.at_s >= end_s);
    let totals: BTreeMap<_, _> = last_answers.map(|a| (a.validator, a.total)).collect();
    let owed = records.verdicts.len() as u64;
    let behind = |validator| match totals.get(&validator) {
        Some(&total) if total >= owed => None,
        Some(total) => Some(format!("validator {validator} ends with {total} of {owed} verdicts")),
        None => Some(format!("validator {validator} served nothing after the drain")),
    };
    connected.into_iter().filter_map(behind).collect()
}

/// The recorded verdicts as a Merkle tree.
struct History {
    succession: Succession,
    leaves: Vec<Digest>,
    /// The root of the first `n` verdicts, at index `n`.
    roots: Vec<Digest>,
    /// Most proofs share a certificate, and checking one takes over a millisecond.
    verified: HashMap<Digest, Finality>,
}

impl History {
    fn new(records: &Records, served: &Served) -> anyhow::Result<Self> {
        let (plan, genesis) = (&records.plan, &served.genesis);
        anyhow::ensure!(genesis.rules == plan.scenario.first_rules(), "it has other rules");
        anyhow::ensure!(genesis.stakes == plan.first_stakes(), "it has other stakes");
        anyhow::ensure!(genesis.heads == plan.scenario.first_heads(), "it has other heads");
        served.genesis.check_keys()?;
        let leaves: Vec<_> = records.verdicts.iter().map(Verdict::leaf).collect();
        let mut frontier = merkle::Frontier::default();
        let mut roots = vec![frontier.root()];
        for &leaf in &leaves {
            frontier.push(leaf, |_, _| ());
            roots.push(frontier.root());
        }
        Ok(Self { succession: served.succession()?, leaves, roots, verified: HashMap::new() })
    }

    fn check_proof(&mut self, sequence: u64, proof: &Proof) -> Result<(), String> {
        let (finality, header) = (&proof.finality, proof.finality.header);
        self.succession.extend(&proof.handovers).map_err(|cause| cause.to_string())?;
        if self.verified.get(&header.digest()) != Some(finality) {
            self.succession.verify_finality(finality).map_err(|cause| cause.to_string())?;
            self.verified.insert(header.digest(), finality.clone());
        }
        let leaf = *self.leaves.get(sequence as usize).ok_or("the verdict is not recorded")?;
        let root = merkle::root_from_path(leaf, sequence, header.verdict_count, &proof.path);
        if root != Some(header.verdict_root) {
            return Err(format!("the proof of verdict {sequence} does not cover it"));
        }
        // A header from after the records were taken may count more verdicts than they hold.
        match self.roots.get(header.verdict_count as usize) {
            Some(&root) if root != header.verdict_root => {
                Err(format!("height {} commits to other verdicts than these", header.height))
            }
            _ => Ok(()),
        }
    }

    fn check_answer(&mut self, answer: &Answer) -> Result<(), String> {
        for (sequence, leaf) in &answer.leaves {
            if self.leaves.get(*sequence as usize) != Some(leaf) {
                return Err(format!("it served another verdict {sequence}"));
            }
        }
        let last = answer.leaves.last().zip(answer.proof.as_ref());
        last.map_or(Ok(()), |(&(sequence, _), proof)| self.check_proof(sequence, proof))
    }
}
