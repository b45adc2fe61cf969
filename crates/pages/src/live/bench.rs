//! What the ledger still shows of those who have left the bench.

use lattice_ledger::{AlarmKind, Bench, BenchCause, Ledger, Validator};
use lattice_protocol::ValidatorId;

/// Whether its last stay would still go on, had it begun at `since_us`.
fn would_still_sit(ledger: &Ledger, validator: &Validator, since_us: u64) -> bool {
    let benched = Some(Bench { cause: BenchCause::Backer, since_us, is_for_slash: false });
    let until_us = Validator { benched, stake: 1, ..*validator }.benched_until_us();
    until_us.is_some_and(|until_us| until_us > ledger.now_us())
}

fn has_left(validator: &Validator) -> bool {
    validator.benchings > 0 && validator.benched.is_none()
}

/// The ledger keeps only the latest alarms.
fn may_have_been_full(ledger: &Ledger, since_us: u64) -> bool {
    let alarms = ledger.alarms();
    alarms.first().is_some_and(|first| first.sequence > 0 && first.at_us > since_us)
        || alarms.iter().any(|alarm| alarm.kind == AlarmKind::BenchFull)
}

/// Why it is no longer on the bench, if it ever was. Its last stay began at `since_us` or later.
pub fn release(ledger: &Ledger, id: ValidatorId, since_us: u64) -> Option<&'static str> {
    let validator = ledger.validator(id);
    let reason = if would_still_sit(ledger, validator, since_us) {
        "It was released early, because the bench was full."
    } else if may_have_been_full(ledger, since_us) {
        "It has left the bench, when its term ended or when the bench was full."
    } else {
        "It has served its term on the bench."
    };
    (has_left(validator) && ledger.seats().contains(id)).then_some(reason)
}

/// A warning while someone who belongs on the bench is off it for lack of room.
pub fn overflow(ledger: &Ledger) -> Option<String> {
    let seated = || ledger.seats().ids().map(|id| ledger.validator(id));
    let is_full = seated().filter(|it| it.benched.is_some()).count() >= ledger.rules().faulty();
    let alarm = ledger.alarms().iter().rfind(|alarm| alarm.kind == AlarmKind::BenchFull);
    let belongs_there = |it: &Validator| {
        it.stake == 0 || alarm.is_some_and(|alarm| would_still_sit(ledger, it, alarm.at_us))
    };
    (is_full && seated().any(|it| has_left(it) && belongs_there(it))).then(|| {
        "the bench is full: over a third have lied or measured wrongly, so the promises may not hold"
            .into()
    })
}
