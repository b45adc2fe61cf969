//! Every validator's ratio, on a log axis.

use super::{Mark, Plot, Scale, axis, colour, dots, horizontal, label};
use lattice_api::wire::ValidatorEntry;
use lattice_protocol::ValidatorId;
use lattice_rules::RATIO_RANGE_PPM;
use maud::html;

const TOP: f64 = 12.0;
const BOTTOM: f64 = 200.0;

type Test = fn(&ValidatorEntry) -> bool;

/// A validator has every mark that fits it, so each count is the API's.
const KINDS: [(Mark, &str, &str, Test); 6] = [
    (Mark::Dot, colour::BLUE, "in good standing", |entry| {
        entry.stake > 0 && !entry.benched && !entry.absent
    }),
    (Mark::Dot, colour::AMBER, "absent", |entry| entry.absent),
    (Mark::Cross, colour::RED, "benched", |entry| entry.benched),
    (Mark::Ring, colour::RED, "slashed", |entry| entry.slashes > 0),
    (Mark::Dot, colour::RED, "without stake", |entry| entry.stake == 0),
    (Mark::Ring, colour::PURPLE, "with another flag", |entry| {
        entry.refused_ratio || entry.double_report || entry.suspected_co_scaler
    }),
];

pub fn ratios(validators: &[ValidatorEntry], me: ValidatorId) -> Plot {
    let across = Scale::linear(-0.5..=validators.len() as f64 - 0.5, (1.0, 99.0));
    let range = f64::from(*RATIO_RANGE_PPM.start())..=f64::from(*RATIO_RANGE_PPM.end());
    let up = Scale::logarithmic(range, (BOTTOM, TOP));
    let at = |entry: &ValidatorEntry| {
        Some((across.at(entry.validator.into()), up.at(entry.ratio_ppm?.into())))
    };
    let ticks = across.ticks().into_iter().filter(|tick| tick.fract() == 0.0);
    let ticks: Vec<_> = ticks.map(|tick| (across.at(tick), tick.to_string())).collect();
    let radius = if validators.len() > 100 { 2.0 } else { 3.5 };
    let mut legend = Vec::new();
    let content = html! {
        @for tick in up.ticks() {
            (horizontal(up.at(tick), colour::GRID))
            (label((0.0, -8.0), up.at(tick) + 4.0, "end", colour::MUTED, format!("{}×", tick / 1e6)))
        }
        (axis(BOTTOM + 18.0, &ticks))
        @for (mark, colour, name, fits) in KINDS {
            @let members: Vec<_> = validators.iter().filter(|entry| !entry.vacant && fits(entry)).collect();
            @if !members.is_empty() {
                @let () = legend.push((mark, colour, format!("{} {name}", members.len())));
                @let size = if mark == Mark::Ring { radius + 2.5 } else { radius };
                (dots(mark, colour, size, members.into_iter().filter_map(at)))
            }
        }
        (dots(Mark::Ring, colour::INK, 9.0, at(&ValidatorEntry::among(validators, me))))
    };
    legend.push((Mark::Ring, colour::INK, "this validator".into()));
    let description = "Every validator's ratio".into();
    Plot { class: "ratios", height: BOTTOM + 24.0, description, content, legend }
}
