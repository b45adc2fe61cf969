//! Each verdict against the truth about its block, by the audit of `lattice run`.

use super::History;
use crate::{clients::Made, liar::Trick, plan::Plan};
use anyhow::{Result, bail};
use lattice_testnet::{
    audit,
    plan::Plan as Script,
    records::{Approvals, BlockRecord, Measurements, Records},
    scenario::{Event, Kind},
};
use std::time::Duration;

/// The audit is told of no machine that was down, so that none excuses a rejection.
pub fn check_verdicts(
    plan: &Plan,
    script: &Script,
    made: &[Made],
    history: &History,
) -> Result<()> {
    let record = |made: &Made| {
        let planned = script.block(made.block.shard, made.block.slot).expect("a planned block");
        let final_s = history.decided.get(&made.block).map(|decided| decided.at as f64 / 1e3);
        BlockRecord { submitted_s: made.at as f64 / 1e3, final_s, ..planned.into() }
    };
    let handovers = history.eras.succession.handovers();
    let records = Records {
        plan: with_double_reporters(plan, script.clone()),
        blocks: made.iter().map(record).collect(),
        verdicts: history.verdicts.clone(),
        measurements: Measurements {
            end_s: history.grew_at as f64 / 1e3,
            eras: handovers.iter().map(Into::into).collect(),
            approvals: history
                .accepted
                .values()
                .filter_map(|it| Approvals::of(script, it))
                .collect(),
            ..Measurements::default()
        },
        served: None,
    };
    match audit::wrong_verdicts(&records).first() {
        Some((promise, breach)) => bail!("wrong verdict: {promise:?}, {breach}"),
        None => Ok(()),
    }
}

/// They lie behind their lanes' backs, in the way of a scenario's equivocators.
fn with_double_reporters(plan: &Plan, mut script: Script) -> Script {
    let doubles = |&seat: &u16| {
        let lies = plan.hosts[usize::from(seat)].lies.as_ref();
        lies.is_some_and(|lies| lies.tricks.contains(&Trick::DoubleReport))
    };
    let (name, kind) = (String::from("doubles"), Kind::Equivocate);
    script.groups.insert(name.clone(), (0..plan.validators).filter(doubles).collect());
    let (at, group) = (Duration::ZERO, Some(name));
    script.scenario.events.push(Event {
        lanes: None,
        at,
        until: None,
        group,
        from: None,
        data_for: None,
        unstaked: false,
        kind,
    });
    script
}
