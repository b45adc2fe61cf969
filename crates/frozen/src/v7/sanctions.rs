//! Whom a dispute slashes and whom it benches (V1, V2).

use crate::v7::{BenchCause, Class};
use crate::verdict::Bounds;
use crate::verdict::Claim;
use lattice_protocol::{Role, Rules, Side, ValidatorId};

pub struct Sanction {
    pub validator: ValidatorId,
    pub slash: Option<Side>,
    pub cause: BenchCause,
}

/// By validator: the slashed, a bad block's backers, and a short one's opener.
/// `slashing` is `None` without a quorum, and `class` if missing data excuses the parties.
pub(crate) fn sanctions(
    rules: &Rules,
    class: Option<Class>,
    claims: &[Claim],
    slashing: Option<Bounds>,
    opener: Option<ValidatorId>,
) -> Vec<Sanction> {
    let sanction = |claim: &Claim| {
        let slash = slashing.and_then(|bounds| bounds.excludes(claim.span(rules)));
        let is_outvoted = class.is_some_and(|class| match class {
            Class::Bad => claim.role == Role::Backer,
            Class::Short => opener == Some(claim.validator),
        });
        let cause = match claim.role {
            Role::Backer => BenchCause::Backer,
            _ if claim.is_objection(rules) => BenchCause::Objector,
            _ => BenchCause::Witness,
        };
        (slash.is_some() || is_outvoted).then_some(Sanction {
            validator: claim.validator,
            slash,
            cause,
        })
    };
    let mut sanctions: Vec<Sanction> = claims.iter().filter_map(sanction).collect();
    sanctions.sort_by_key(|sanction| sanction.validator);
    sanctions
}
