//! Each stake, followed through the verdicts and the handovers.

use super::{
    about,
    tenure::{Step, steps},
};
use crate::records::Records;
use lattice_protocol::{INITIAL_STAKE, Penalty, Side};

/// P6: a slash takes its share of what the operator has then, and no more.
pub fn miscounted_losses(records: &Records) -> Vec<String> {
    let mut stakes = Vec::from_iter(records.plan.first_stakes().into_iter().map(Some));
    stakes.resize(records.plan.machines.len(), Some(INITIAL_STAKE));
    let mut breaches = Vec::new();
    for step in steps(records) {
        let verdict = match step {
            Step::Verdict(verdict) => verdict,
            Step::Handover(era) => {
                for &(validator, amount) in &era.stakes {
                    let stake = &mut stakes[usize::from(validator)];
                    *stake = stake.map(|stake| stake.saturating_add_signed(amount));
                }
                era.newcomers().for_each(|id| stakes[usize::from(id)] = Some(INITIAL_STAKE));
                continue;
            }
        };
        let rules = records.rules_of(verdict);
        for &Penalty { validator, side, lost } in verdict.penalties.iter().flatten() {
            let Some(stake) = stakes.get_mut(usize::from(validator)) else { continue };
            // The records do not say which of two operators made the report.
            let [first, last] =
                [verdict.logged_us, verdict.closed_us].map(|us| records.operator_at(validator, us));
            let before = stake.filter(|_| first == last);
            *stake = before.map(|before| before.saturating_sub(lost));
            let percent = match side {
                Side::TooLow => rules.low_penalty_percent,
                Side::TooHigh => rules.high_penalty_percent,
            };
            let is_wrong =
                |&before: &u64| u128::from(before) * u128::from(percent) / 100 != lost.into();
            breaches.extend(before.filter(is_wrong).map(|before| {
                about(verdict.shard, verdict.slot, format!("{validator} loses {lost} of {before}"))
            }));
        }
    }
    breaches
}

/// P6: no stake changes but as the scenario asks, and each change is made once.
pub fn unasked_changes(records: &Records) -> Vec<String> {
    let made = records.measurements.eras.iter().flat_map(|era| &era.stakes);
    let breach = |validator| {
        let amounts = Vec::from_iter(made.clone().filter(|it| it.0 == validator).map(|it| it.1));
        let asked = records.plan.stake_changes(validator, records.plan.scenario.duration);
        (!asked.starts_with(&amounts))
            .then(|| format!("{validator}'s stake changes by {amounts:?}"))
    };
    (0..records.plan.rules().validators).filter_map(breach).collect()
}
