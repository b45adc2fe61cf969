//! Every validator's ratio, on a log axis.

use super::{Mark, Scale, WIDTH, canvas, colour, dots, horizontal, label, legend};
use lattice_api::wire::ValidatorEntry;
use lattice_protocol::ValidatorId;
use lattice_rules::RATIO_RANGE_PPM;
use maud::{Markup, html};

const LEFT: f64 = 48.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 12.0;
const BOTTOM: f64 = 200.0;

const KINDS: [(Mark, &str, &str); 4] = [
    (Mark::Dot, colour::BLUE, "in the draws"),
    (Mark::Dot, colour::AMBER, "absent"),
    (Mark::Cross, colour::RED, "slashed or benched"),
    (Mark::Cross, colour::PURPLE, "otherwise flagged"),
];

/// An index into [`KINDS`].
fn kind(entry: &ValidatorEntry) -> usize {
    match entry {
        _ if entry.benched || entry.slashes > 0 => 2,
        _ if entry.absent => 1,
        _ if entry.flags().next().is_some() => 3,
        _ => 0,
    }
}

pub fn ratios(validators: &[ValidatorEntry], me: ValidatorId) -> Markup {
    let across = Scale::linear(-0.5..=validators.len() as f64 - 0.5, (LEFT + 8.0, RIGHT - 8.0));
    let range = f64::from(*RATIO_RANGE_PPM.start())..=f64::from(*RATIO_RANGE_PPM.end());
    let up = Scale::logarithmic(range, (BOTTOM, TOP));
    let at = |entry: &ValidatorEntry| {
        Some((across.at(entry.validator.into()), up.at(entry.ratio_ppm?.into())))
    };
    let radius = if validators.len() > 100 { 2.2 } else { 4.0 };
    let mut key = vec![(Mark::Ring, colour::INK, "this validator".to_owned())];
    let content = html! {
        @for tick in up.ticks() {
            (horizontal(up.at(tick), (LEFT, RIGHT), colour::GRID))
            (label(LEFT - 8.0, up.at(tick) + 4.0, "end", colour::MUTED, &format!("{}×", tick / 1e6)))
        }
        @for tick in across.ticks().into_iter().filter(|tick| tick.fract() == 0.0) {
            (label(across.at(tick), BOTTOM + 18.0, "middle", colour::MUTED, &tick.to_string()))
        }
        @for (index, (mark, colour, name)) in KINDS.into_iter().enumerate() {
            @let members: Vec<_> = validators.iter().filter(|entry| kind(entry) == index).collect();
            @if !members.is_empty() {
                @let () = key.push((mark, colour, format!("{} {name}", members.len())));
                @let size = if mark == Mark::Cross { 4.0 } else { radius };
                (dots(mark, colour, size, members.into_iter().filter_map(at)))
            }
        }
        (dots(Mark::Ring, colour::INK, 7.0, at(&validators[usize::from(me)])))
        (legend(LEFT, BOTTOM + 44.0, &key))
        (label(RIGHT, BOTTOM + 44.0, "end", colour::MUTED, "validator"))
    };
    canvas("ratios", BOTTOM + 54.0, "Every validator's ratio", content)
}
