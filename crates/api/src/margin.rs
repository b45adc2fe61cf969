//! How far a validator's recent readings lay from the others'.
//!
//! Each closed block is judged by R2 and R3, as if its readers were the whole network. A reading
//! outside those bounds costs no stake, but a dispute would correct it, or it would be outvoted.

use crate::wire::{Margin, Side};
use lattice_ledger::{Class, OpenBlock};
use lattice_protocol::{BlockRef, Finding, Reading, Role, Rules, ValidatorId};
use lattice_rules::{Bounds, Claim};
use std::collections::VecDeque;

/// With fewer readings the quantiles say little.
const LEAST_READINGS: usize = 3;
/// A few minutes of one validator's blocks among 900.
const SAMPLES: usize = 32;

/// Each for one block, oldest first. `None` stands for one on whose result it differed from the others.
#[derive(Clone, Default)]
pub struct Margins(VecDeque<Option<Margin>>);

impl Margins {
    pub fn note_closed(&mut self, rules: &Rules, me: ValidatorId, open: &OpenBlock) {
        // A bad block's backers read first and may all be lying, which would make the rest look wrong.
        let doubted = if open.class == Some(Class::Bad) { &open.backers[..] } else { &[] };
        let Some(own) = open.readings.get(&me) else { return };
        let invalid = open.readings.values().filter(|it| it.finding == Finding::Invalid).count();
        // Another result counts as an endless time, but says nothing of the machine's speed.
        match (own.finding, open.class) {
            (Finding::Invalid, Some(Class::Short)) => self.keep(None),
            (Finding::Valid, Some(Class::Bad)) if 2 * invalid > open.readings.len() => {
                self.keep(None)
            }
            (Finding::Invalid, _) => {}
            _ => {
                let readings = open.readings.iter().map(|(&id, &reading)| (id, reading));
                self.note(rules, me, open.reference, readings, doubted);
            }
        }
    }

    fn note(
        &mut self,
        rules: &Rules,
        me: ValidatorId,
        BlockRef { shard, slot, .. }: BlockRef,
        readings: impl Iterator<Item = (ValidatorId, Reading)>,
        doubted: &[ValidatorId],
    ) {
        let claim = |(validator, it): (_, Reading)| Claim {
            validator,
            role: Role::Checker,
            finding: it.finding,
            estimate_us: it.estimate_us(),
        };
        let telling = readings.filter(|(id, _)| *id == me || !doubted.contains(id));
        let claims: Vec<_> = telling.map(claim).collect();
        let Some((side, headroom)) = nearest_bound(rules, me, &claims) else { return };
        let warning = headroom < f64::from(rules.slash_factor).sqrt();
        self.keep(Some(Margin { samples: 1, shard, slot, side, headroom, warning }));
    }

    fn keep(&mut self, margin: Option<Margin>) {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(margin);
    }

    pub fn other_results(&self) -> usize {
        self.0.iter().filter(|it| it.is_none()).count()
    }

    pub fn worst(&self) -> Option<Margin> {
        let worst = self.0.iter().flatten().min_by(|a, b| a.headroom.total_cmp(&b.headroom))?;
        Some(Margin { samples: self.0.len() - self.other_results(), ..*worst })
    }
}

fn nearest_bound(rules: &Rules, me: ValidatorId, claims: &[Claim]) -> Option<(Side, f64)> {
    if claims.len() < LEAST_READINGS {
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
    use crate::fixtures::{block, valid};

    /// Validator 0's margin, given its estimates on blocks that four others put at 400 ms
    /// and five doubted backers at 1 ms.
    fn margin_of(estimates_ms: &[u64]) -> Option<Margin> {
        let slash_factor = lattice_protocol::Factor::from_thousandths(2000);
        let (rules, mut margins) = (Rules { slash_factor, ..Rules::default() }, Margins::default());
        for (slot, &mine) in (0..).zip(estimates_ms) {
            let readings = [mine, 400, 400, 400, 400, 1, 1, 1, 1, 1]
                .map(|ms| valid(0, Role::Checker, ms * 1000));
            margins.note(
                &rules,
                0,
                block(0, slot),
                (0..).zip(readings.map(|it| it.reading())),
                &[5, 6, 7, 8, 9],
            );
        }
        margins.worst()
    }

    #[test]
    fn the_worst_estimate_sets_the_margin_on_either_side() {
        let view = |m: Margin| (m.samples, m.slot, m.side, m.headroom, m.warning);
        assert_eq!(margin_of(&[400, 500]).map(view), Some((2, 1, Side::High, 1.6, false)));
        assert_eq!(margin_of(&[250, 500]).map(view), Some((2, 0, Side::Low, 1.25, true)));
        assert_eq!(margin_of(&[1000]).map(view), Some((1, 0, Side::High, 0.8, true)));
        assert_eq!(margin_of(&[]), None);
    }

    #[test]
    fn a_mended_machine_loses_its_warning() {
        let warns = |later| margin_of(&[vec![1000], vec![400; later]].concat()).unwrap().warning;
        assert_eq!([SAMPLES - 1, SAMPLES].map(warns), [true, false]);
    }
}
