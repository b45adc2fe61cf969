//! Whom a dispute slashes and whom it benches (V1, V2).
//!
//! P1 lets R3 slash only those whom a quorum contradicts. The bench costs no stake, so it asks for
//! less, and no dispute ends without a cost to one of its parties.

use super::BenchCause;
use crate::verdict::{Bounds, Claim, judge, refutes};
use lattice_protocol::{Evidence, Factor, Role, Rules, Side, ValidatorId};

/// By default a block is under 2 s, and its accuser wrong by this factor, or over 1.5 s, and its
/// backers are.
const BENCH_FACTOR: Factor = Factor::from_thousandths(1500);

pub struct Sanction {
    pub validator: ValidatorId,
    pub slash: Option<Side>,
    pub cause: BenchCause,
}

/// By validator. `slashing` is `None` without a quorum.
pub(crate) fn sanctions(
    rules: &Rules,
    claims: &[Claim],
    slashing: Option<Bounds>,
    opener: Option<ValidatorId>,
) -> Vec<Sanction> {
    let majority = Bounds::at_rank(rules, claims, rules.majority());
    let sanction = |claim: &Claim| {
        let slash = slashing.and_then(|bounds| bounds.excludes(claim.span(rules)));
        let is_contradicted = majority.is_some_and(|bounds| contradicts(rules, bounds, claim));
        let cause = match claim.role {
            _ if slash.is_none() && !is_contradicted => {
                let is_unconfirmed =
                    opener == Some(claim.validator) && !is_borne_out(rules, claims);
                is_unconfirmed.then_some(BenchCause::Unconfirmed)?
            }
            Role::Backer => BenchCause::Backer,
            _ if claim.is_objection(rules) => BenchCause::Objector,
            _ => BenchCause::Witness,
        };
        Some(Sanction { validator: claim.validator, slash, cause })
    };
    let mut sanctions: Vec<Sanction> = claims.iter().filter_map(sanction).collect();
    sanctions.sort_by_key(|sanction| sanction.validator);
    sanctions
}

/// A backer of a block that may be backed is held only to the slashing factor: honest estimates can
/// differ by the smaller one.
fn contradicts(rules: &Rules, majority: Bounds, claim: &Claim) -> bool {
    let is_rightly_backed = claim.role == Role::Backer && majority.low_us <= rules.back_limit_us;
    let factor =
        if is_rightly_backed { majority.factor } else { majority.factor.min(BENCH_FACTOR) };
    claim.is_party(rules) && Bounds { factor, ..majority }.excludes(claim.span(rules)).is_some()
}

/// Whether more than can lie found that the block should not have been backed. Any smaller number
/// could be a false opener's fellows, who could then force one rejection after another (P7).
fn is_borne_out(rules: &Rules, claims: &[Claim]) -> bool {
    let is_too_long = |lower_us| refutes(lower_us, rules.back_limit_us, BENCH_FACTOR);
    let is_against =
        |claim: &&Claim| claim.is_objection(rules) || is_too_long(claim.span(rules).lower_us);
    claims.iter().filter(is_against).count() > rules.faulty()
}

/// Whom a verdict of protocol 3 or 4 with these reports benched, with the side of each slash.
pub fn benchings(
    rules: &Rules,
    reports: &[Evidence],
    opener: Option<ValidatorId>,
) -> impl Iterator<Item = (ValidatorId, Option<Side>, BenchCause)> + use<> {
    let claims: Vec<_> = reports.iter().map(Claim::from).collect();
    let all = sanctions(rules, &claims, judge(rules, reports).bounds, opener);
    all.into_iter().map(|it| (it.validator, it.slash, it.cause))
}
