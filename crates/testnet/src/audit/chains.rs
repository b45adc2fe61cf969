//! P7 where blocks name their parents: a shard's accepted blocks are one chain, and no block that could
//! have been next is rejected as an orphan.

use super::about;
use crate::records::Records;
use lattice_protocol::{Decision, Manifest, Parent, Verdict};
use std::collections::HashSet;

pub fn broken_chains(records: &Records) -> Vec<String> {
    let mut heads = records.plan.scenario.first_heads();
    let mut verdicts = Vec::from_iter(records.verdicts.iter().filter_map(with_statement));
    verdicts.sort_by_key(|(verdict, _)| verdict.sequence);
    let is_accepted = |verdict: &Verdict| verdict.decision == Decision::Accept;
    let accepted = verdicts.iter().filter(|(it, block)| is_accepted(it) && block.parent.is_some());
    let name = |block: &Manifest, it: Parent| (block.shard, it.slot, it.digest, it.result);
    let mut coming: HashSet<_> = accepted.map(|(_, it)| name(it, it.as_parent())).collect();
    let mut breaches = Vec::new();
    for (verdict, block) in verdicts {
        let is_next = block.parent == heads.get(&block.shard).copied();
        let is_behind = block.parent.is_some_and(|parent| coming.contains(&name(&block, parent)));
        let flaw = if is_accepted(verdict) && !is_next {
            Some("accepted, though it does not name its shard's head")
        } else if verdict.is_orphan() && (is_next || is_behind) {
            Some("rejected as an orphan, though its parent is the head or becomes it")
        } else if verdict.is_orphan() && verdict.alarm.is_some() {
            Some("rejected as an orphan, and with an alarm")
        } else {
            None
        };
        breaches.extend(flaw.map(|flaw| about(block.shard, block.slot, flaw)));
        if is_accepted(verdict) && block.parent.is_some() {
            coming.remove(&name(&block, block.as_parent()));
            heads.insert(block.shard, block.as_parent());
        }
    }
    let is_bare = |it: &&Verdict| heads.contains_key(&it.shard) && it.statement().is_none();
    let bare = records.verdicts.iter().filter(is_bare);
    breaches.extend(bare.map(|it| about(it.shard, it.slot, "it does not say what was judged")));
    breaches
}

fn with_statement(verdict: &Verdict) -> Option<(&Verdict, Manifest)> {
    Some((verdict, verdict.statement()?))
}
