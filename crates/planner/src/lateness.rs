//! Whom the planner no longer counts on, and whom leaders name to be skipped (W3).
//!
//! Lateness cannot feed itself. It is measured against the `n − q + 1`-th latest validator, and at most
//! `n − q` are written off, so no block is asked of more lanes than a silent third calls for.

use crate::{
    DutyKind, Priority, Settings,
    forecast::{Forecast, blocks_of},
    plan::Plan,
};
use lattice_ledger::{Effects, Ledger};
use lattice_protocol::{Role, ValidatorId};
use std::cmp::Reverse;

/// A habit of always being late.
const WHOLE: u64 = 1 << 20;
const BAD_HABIT: u64 = WHOLE / 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Lateness {
    /// By validator.
    records: Vec<Record>,
    /// Sorted.
    pub named: Vec<ValidatorId>,
    /// Most validators owe nothing for long, so no censor is keeping their answers out.
    pub is_log_fair: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Record {
    /// What it owed when it was last late. That outlasts the block, until it is heard again.
    debt: Option<Debt>,
    is_late: bool,
    /// It was late in a dispute, and has reported in none since.
    shirks: bool,
    /// For so much longer it counts as one lane, whatever it claims.
    doubted_for_us: u64,
    /// Rises while it is late with seats, and falls with each answer in good time.
    habit: u64,
    is_written_off: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Debt {
    owed_us: u64,
    is_to_dispute: bool,
}

impl Lateness {
    pub fn is_written_off(&self, validator: ValidatorId) -> bool {
        self.records[usize::from(validator)].is_written_off
    }

    /// It is late, and has long been.
    pub fn is_silent(&self, validator: ValidatorId) -> bool {
        let record = &self.records[usize::from(validator)];
        record.is_late && record.habit > BAD_HABIT
    }

    /// Whether a dispute can count on its report.
    pub fn is_reliable(&self, validator: ValidatorId) -> bool {
        let record = &self.records[usize::from(validator)];
        !record.is_late && !record.shirks
    }

    pub fn is_doubted(&self, validator: ValidatorId) -> bool {
        self.records[usize::from(validator)].doubted_for_us > 0
    }

    /// `forecast` and `plans` are the last height's, with the time since then credited.
    pub fn judge(
        &mut self,
        settings: &Settings,
        (ledger, effects): (&Ledger, &Effects),
        forecast: &Forecast,
        plans: &[Plan],
    ) {
        self.records.resize(ledger.validators().len(), Record::default());
        for (_, report) in &effects.counted {
            let record = &mut self.records[usize::from(report.validator)];
            if report.role == Role::Escalation {
                record.shirks = false;
            } else if !record.is_late {
                record.habit -= record.habit / settings.clearing_answers;
            }
        }
        let debts = self.debts(settings, ledger, forecast, plans);
        let faulty = debts.len() - ledger.rules().quorum();
        let common = *debts.clone().select_nth_unstable_by_key(faulty, |&debt| Reverse(debt)).1;
        // An answer may be waiting for room in a batch.
        let was_full = effects.standings.len() >= settings.least_entry_limit(ledger.rules());
        let grace_us = settings.grace_us + forecast.step_us * if was_full { 3 } else { 1 };
        let step_us = forecast.last_step_us;
        for (record, debt) in self.records.iter_mut().zip(debts) {
            record.is_late = debt.owed_us > common.owed_us + grace_us;
            let is_kept = record.is_late || (record.debt.is_some() && debt.owed_us > grace_us);
            record.debt = is_kept.then_some(debt);
            record.doubted_for_us = record.doubted_for_us.saturating_sub(step_us);
            if record.is_late {
                record.doubted_for_us = settings.lanes_doubted_for_us;
                record.shirks |= debt.is_to_dispute;
            }
            if record.is_late && !debt.is_to_dispute {
                record.habit += (WHOLE - record.habit) * step_us / (settings.habit_us + step_us);
            }
        }
        self.name(faulty);
    }

    /// By validator: the answer that it has owed for longest, of those that others could give.
    fn debts(
        &mut self,
        settings: &Settings,
        ledger: &Ledger,
        forecast: &Forecast,
        plans: &[Plan],
    ) -> Vec<Debt> {
        let mut debts = Vec::new();
        for (record, validator) in self.records.iter_mut().zip(ledger.validators()) {
            record.debt.take_if(|_| validator.heard_us == Some(ledger.now_us()));
            let aged = |it: Debt| Debt { owed_us: it.owed_us + forecast.last_step_us, ..it };
            debts.push(record.debt.map(aged).unwrap_or_default());
        }
        let (blocks, mut are_far_behind) = (blocks_of(ledger, plans), vec![false; debts.len()]);
        let needed = forecast.tasks.iter().filter(|task| task.priority <= Priority::Booked);
        for task in needed.filter(|task| task.unanswered(&blocks).is_some()) {
            let (plan, id) = (&plans[task.plan as usize], usize::from(task.validator));
            // A longer run is forecast less exactly.
            let leeway_us = forecast.load_us(task.validator, plan.work_us) / 4;
            let owed_us = forecast.overdue_us(plan, task.validator).saturating_sub(leeway_us);
            are_far_behind[id] |= owed_us > settings.lost_after_us / 2;
            if plan.is_answerable {
                let is_to_dispute = task.kind == DutyKind::Dispute;
                debts[id] = debts[id].max(Debt { owed_us, is_to_dispute });
            }
        }
        self.is_log_fair = 2 * are_far_behind.iter().filter(|&&is| is).count() < debts.len();
        debts
    }

    fn name(&mut self, faulty: usize) {
        let records = &mut self.records;
        let suspects = (0..).zip(&*records).filter(|(_, it)| it.is_late || it.habit > BAD_HABIT);
        let mut suspects: Vec<(ValidatorId, Record)> = suspects.map(|(id, it)| (id, *it)).collect();
        suspects.sort_by_key(|(_, record)| Reverse(record.habit));
        let habitual = suspects.iter().take(faulty).filter(|(_, record)| record.habit > BAD_HABIT);
        self.named = habitual.map(|&(id, _)| id).collect();
        self.named.sort_unstable();
        suspects.sort_by_key(|(_, record)| !record.is_late);
        records.iter_mut().for_each(|record| record.is_written_off = false);
        for &(id, _) in suspects.iter().take(faulty) {
            records[usize::from(id)].is_written_off = true;
        }
    }
}
