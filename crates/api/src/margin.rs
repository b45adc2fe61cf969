//! How near a validator's recent estimates came to a slashing bound.
//!
//! Disputes are rare, so routine checks are judged too, as if their reporters were the whole
//! network: that warns an operator before there is a dispute to be slashed in.

use crate::wire::{CountedReport, Margin, Side};
use lattice_protocol::{Role, Rules, ValidatorId};
use lattice_rules::{Bounds, Claim};
use std::collections::BTreeMap;

/// With fewer reports the quantiles say little.
const LEAST_REPORTS: usize = 3;

pub fn margin<'a>(
    rules: &Rules,
    me: ValidatorId,
    reports: impl Iterator<Item = &'a CountedReport> + Clone,
) -> Option<Margin> {
    let mine = reports.clone().filter(|report| report.validator == me);
    let mut blocks: BTreeMap<_, Vec<Claim>> =
        mine.map(|report| ((report.shard, report.slot), Vec::new())).collect();
    // Backers report first and may all be lying, which would make an honest checker look wrong.
    let telling = reports.filter(|report| report.role != Role::Backer || report.validator == me);
    for &CountedReport { shard, slot, validator, role, finding, estimate_us, .. } in telling {
        if let Some(claims) = blocks.get_mut(&(shard, slot)) {
            claims.push(Claim { validator, role, finding, estimate_us });
        }
    }
    let judged: Vec<_> = blocks
        .iter()
        .filter_map(|(&block, claims)| Some((block, nearest_bound(rules, me, claims)?)))
        .collect();
    let &((shard, slot), (side, headroom)) =
        judged.iter().min_by(|(_, (_, a)), (_, (_, b))| a.total_cmp(b))?;
    let warning = headroom < f64::from(rules.slash_factor).sqrt();
    Some(Margin { samples: judged.len(), shard, slot, side, headroom, warning })
}

fn nearest_bound(rules: &Rules, me: ValidatorId, claims: &[Claim]) -> Option<(Side, f64)> {
    if claims.len() < LEAST_REPORTS {
        return None;
    }
    let bounds = Bounds::at_rank(rules, claims, (2 * claims.len()).div_ceil(3))?;
    let span = claims.iter().find(|claim| claim.validator == me)?.span(rules);
    let (side, headroom) = bounds.headroom(span)?;
    Some((if side == lattice_rules::Side::TooLow { Side::Low } else { Side::High }, headroom))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::Finding;

    /// Validator 0's margin, given its estimates on blocks that four other checkers put at 400 ms
    /// and five backers at 1 ms.
    fn margin_of(estimates_ms: &[u64]) -> Option<Margin> {
        let report = |slot, validator, estimate_ms: u64| CountedReport {
            height: 1,
            shard: 0,
            slot,
            validator,
            role: if validator < 5 { Role::Checker } else { Role::Backer },
            finding: Finding::Valid,
            estimate_us: estimate_ms * 1000,
            ratio_ppm: 1_000_000,
        };
        let blocks = (0..).zip(estimates_ms).flat_map(|(slot, &mine)| {
            let estimates = [mine, 400, 400, 400, 400, 1, 1, 1, 1, 1];
            (0..).zip(estimates).map(move |(validator, ms)| report(slot, validator, ms))
        });
        let slash_factor = lattice_protocol::Factor::from_thousandths(2000);
        margin(&Rules { slash_factor, ..Rules::default() }, 0, blocks.collect::<Vec<_>>().iter())
    }

    #[test]
    fn the_worst_estimate_sets_the_margin_on_either_side() {
        let view = |m: Margin| (m.samples, m.slot, m.side, m.headroom, m.warning);
        assert_eq!(margin_of(&[400, 500]).map(view), Some((2, 1, Side::High, 1.6, false)));
        assert_eq!(margin_of(&[250, 500]).map(view), Some((2, 0, Side::Low, 1.25, true)));
        assert_eq!(margin_of(&[1000]).map(view), Some((1, 0, Side::High, 0.8, true)));
        assert_eq!(margin_of(&[]), None);
    }
}
