//! One band for each block (N4). A guarded report counts only inside it, and no two reports inside it
//! refute each other. R3 takes `q` refutations, so it takes `q` plain reports to slash a guarded one.

use crate::v7::{OpenBlock, class::has_waited, rejecting_margin, roster::Roster};
use crate::verdict::Span;
use lattice_protocol::{Reading, Rules};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Band {
    /// `valid` between these estimates, which are at most `slash_factor` apart.
    Short { low_us: u64, high_us: u64 },
    /// Any report without an upper end.
    Bad,
}

/// The highest estimate that refutes every objection.
fn decisive_us(rules: &Rules) -> u64 {
    let factor = u64::from(rules.slash_factor.thousandths());
    ((rules.check_depth_us() * 1000 - 1) / factor).max(rules.floor_us)
}

impl Band {
    /// It is moved down to refute every objection if it still holds `centre_us` then, and in any
    /// case to hold only approvals.
    fn around(rules: &Rules, centre_us: u64) -> Self {
        let (factor, decisive_us) =
            (u64::from(rules.slash_factor.thousandths()), decisive_us(rules));
        let most_us = if centre_us <= decisive_us { decisive_us } else { rules.overrun_us };
        let high_us = (centre_us.saturating_mul((factor * 1000).isqrt()) / 1000).min(most_us);
        Self::up_to(rules, high_us)
    }

    fn up_to(rules: &Rules, high_us: u64) -> Self {
        let factor = u64::from(rules.slash_factor.thousandths());
        Self::Short { low_us: (high_us * 1000).div_ceil(factor), high_us }
    }

    pub(crate) fn holds(self, rules: &Rules, reading: Reading) -> bool {
        match (self, Span::of(rules, reading).upper_us) {
            (Self::Short { low_us, high_us }, Some(us)) => (low_us..=high_us).contains(&us),
            (Self::Bad, None) => true,
            _ => false,
        }
    }
}

impl OpenBlock {
    /// The short band that a margin of readings inside it would fix now.
    pub(crate) fn candidate_band(&self, rules: &Rules) -> Option<Band> {
        Some(Band::around(rules, self.median_us(rules)?.min(decisive_us(rules))))
    }

    /// The lower median of its readings' lower ends.
    fn median_us(&self, rules: &Rules) -> Option<u64> {
        let lower_ends = self.readings.values().map(|&reading| Span::of(rules, reading).lower_us);
        let mut lower_ends_us = Vec::from_iter(lower_ends);
        let middle = lower_ends_us.len().checked_sub(1)? / 2;
        Some(*lower_ends_us.select_nth_unstable(middle).1)
    }
}

/// A disputed short block's band if it can be fixed now. Liars can be most of the votes so far, so it
/// takes a margin inside the band, or the certainty that the band reaches honest readings.
pub(crate) fn place(rules: &Rules, roster: &Roster, open: &OpenBlock, now_us: u64) -> Option<Band> {
    let holds = |band: Band, id| open.readings.get(&id).is_some_and(|&it| band.holds(rules, it));
    let inside = |band| open.readings.keys().filter(|&&id| holds(band, id)).count();
    let decisive = open.candidate_band(rules)?;
    let has_margin =
        open.order.with_margin(rejecting_margin(rules), |id| holds(decisive, id)).is_some();
    if has_margin || 2 * inside(decisive) >= usize::from(rules.validators) {
        return Some(decisive);
    }
    has_waited(rules, roster, open, open.measured_us?, now_us).then_some(())?;
    let band = Band::around(rules, open.median_us(rules)?);
    // Where `n = 3f`, half of a quorum can lie, and its median with them.
    if open.readings.len() > 2 * rules.faulty() || inside(band) > rules.faulty() {
        return Some(band);
    }
    // The median can lie at the edge of readings that agree, and the silent may never move it.
    let upper_ends = open.readings.values().filter_map(|&it| Span::of(rules, it).upper_us);
    let high_us = upper_ends
        .filter(|&us| us <= decisive_us(rules) && inside(Band::up_to(rules, us)) > rules.faulty())
        .max()?;
    Some(Band::up_to(rules, high_us))
}
