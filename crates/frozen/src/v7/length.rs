//! The one thing that is learned from an accepted block: how long it is (C3).

use crate::calibration::block_length;
use crate::calibration::is_near_length;
use crate::v7::{OpenBlock, accepting_margin, margins::is_borne_out, ratios::Ratios};
use lattice_protocol::{Finding, Rules};
use lattice_rules::Log2;

/// In the reference machine's microseconds. It comes from times, probes and the ledger's trims, and
/// never from the ratios that validators claim.
pub(crate) fn agreed_length(rules: &Rules, ratios: &Ratios, accepted: &OpenBlock) -> Option<Log2> {
    let mut measures = vec![None; accepted.order.seats.id_space()];
    for (&id, it) in accepted.readings.iter().filter(|(_, it)| it.finding == Finding::Valid) {
        let calibration = ratios.calibration(id, accepted.reference_probe);
        let ratio = calibration.map(|calibration| calibration.ratio(Log2::of(it.probe_ns.into())));
        measures[usize::from(id)] = ratio.map(|ratio| Log2::of(it.time_us) - ratio);
    }
    // Anyone may approve, so liars could be most of all who have, but not of those who were needed.
    let (order, margin) = (&accepted.order, accepting_margin(rules));
    let needed = match accepted.dispute() {
        Some(_) => &order.validators[..],
        None => order.with_margin(margin, |id| accepted.vote(id).is_for())?,
    };
    let length = block_length(needed.iter().filter_map(|&id| measures[usize::from(id)]).collect())?;
    let agrees = |id| measures[usize::from(id)].is_some_and(|own| is_near_length(own, length));
    (is_borne_out(rules, accepted, agrees) && length >= Log2::of(rules.floor_us / 2))
        .then_some(length)
}
