//! Why a block was rejected or an alarm raised, each in one sentence.

use lattice_ledger::AlarmKind;
use lattice_protocol::{Alarm, Decision, Reason, Verdict};

pub fn alarm_cause(kind: AlarmKind) -> &'static str {
    match kind {
        AlarmKind::NoQuorum => "Fewer than two-thirds of the validators reported in the dispute.",
        AlarmKind::Inconclusive => {
            "The dispute rejected the block, but its reports were too few or too close to slash anyone."
        }
        AlarmKind::ReferenceAdrift => {
            "The median machine is now more than a quarter faster or slower than the reference."
        }
        AlarmKind::BenchFull => "More than a third deserved the bench, so some were let off it.",
        AlarmKind::Overloaded => {
            "Blocks were waiting for room on the lanes or in their shard, or one was over 55 s old."
        }
        AlarmKind::BadBlockFlood => "Backers were refusing the blocks of several shards at once.",
        AlarmKind::BadProducer => {
            "The shard's producer sent a block that validators would not back or could not run, or whose data did not come."
        }
        AlarmKind::Unchecked => "A block had no new answer for five minutes.",
    }
}

pub fn verdict_cause(verdict: &Verdict) -> &'static str {
    match (verdict.decision, verdict.reason, verdict.alarm) {
        (Decision::Accept, ..) if verdict.disputed => {
            "It was accepted, since its dispute refuted every objection and no backer."
        }
        (Decision::Accept, ..) => {
            "It was accepted, since its checkers voted for it and no one staked an objection."
        }
        _ if verdict.is_orphan() => {
            "It was rejected as an orphan, since it could not be the next block of its shard's chain."
        }
        (_, Some(Reason::Refused), _) => {
            "It was rejected, since the validators who ran it would not vouch for it."
        }
        (_, Some(Reason::Unavailable), _) => {
            "It was rejected, since too many validators could not run it."
        }
        (_, Some(Reason::Unchecked), _) => {
            "It was rejected, since it had no new answer for five minutes."
        }
        (.., Some(Alarm::NoQuorum)) => "It was rejected, since too few reported in its dispute.",
        _ if verdict.disputed => "It was rejected by its dispute.",
        _ => "It was rejected under an earlier protocol, which did not record why.",
    }
}
