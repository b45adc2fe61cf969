//! The one thing that is learned from an accepted block: how long it is (C3).

use super::{OpenBlock, accepting_margin, ratios::Ratios};
use crate::calibration::{block_length, is_near_length};
use lattice_protocol::{Evidence, Finding, Rules};
use lattice_rules::Log2;

/// Less would let liars forge a length, and more would leave a noisy network too few.
const AGREEING_MARGIN: u16 = 20;

/// In the reference machine's microseconds. It comes from times, probes and the ledger's trims, and
/// never from the ratios that lanes have corrected.
pub(crate) fn agreed_length(rules: &Rules, ratios: &Ratios, accepted: &OpenBlock) -> Option<Log2> {
    let measure = |report: &Evidence| {
        let calibration = ratios.calibration(report.validator, accepted.reference_probe)?;
        Some(Log2::of(report.time_us) - calibration.ratio(Log2::of(report.probe_ns.into())))
    };
    let mut measures = vec![None; rules.validators.into()];
    for report in accepted.evidence.iter().filter(|report| report.finding == Finding::Valid) {
        measures[usize::from(report.validator)] = measure(report);
    }
    // Anyone may approve, so liars could be most of all who have, but not of those who were needed.
    let (order, margin) = (&accepted.order, accepting_margin(rules));
    let needed = match accepted.dispute() {
        Some(_) => &order.validators[..],
        None => order.with_margin(margin, |id| accepted.has_reported(id))?,
    };
    let length = block_length(needed.iter().filter_map(|&id| measures[usize::from(id)]).collect())?;
    let agrees = |id| measures[usize::from(id)].is_some_and(|own| is_near_length(own, length));
    // More than can lie are as good, and leave a small network room for one that disagrees.
    let beyond_liars = rules.faulty() as u16 + 1;
    order.with_margin(margin.min(AGREEING_MARGIN).min(beyond_liars), agrees)?;
    (length >= Log2::of(rules.floor_us / 2)).then_some(length)
}
