//! Every block's wait against the time that it was due, above the scenario's events.

use crate::{
    records::{BlockRecord, Records},
    scenario::{Event, Kind},
};
use lattice_api::wire::word;
use lattice_pages::plot::{
    Mark, Scale, WIDTH, canvas, colour, dots, horizontal, label, legend, vertical,
};
use maud::{Markup, html};

const LEFT: f64 = 48.0;
const RIGHT: f64 = WIDTH - 24.0;
const TOP: f64 = 36.0;
const BOTTOM: f64 = 290.0;
const EVENTS_TOP: f64 = BOTTOM + 32.0;
const EVENT_HEIGHT: f64 = 22.0;

struct Series {
    name: &'static str,
    mark: Mark,
    colour: &'static str,
    /// Due time and wait, in seconds.
    points: Vec<(f64, f64)>,
}

fn series(records: &Records) -> Vec<Series> {
    let of = |name, mark, colour, wait_s: &dyn Fn(&BlockRecord) -> Option<f64>| {
        let points = records.blocks.iter().filter_map(|b| Some((b.submitted_s, wait_s(b)?)));
        Series { name, mark, colour, points: points.collect() }
    };
    let in_all = |block: &BlockRecord, is_disputed: bool| {
        let final_s = block.final_s.filter(|_| block.disputed_s.is_some() == is_disputed);
        Some(final_s? - block.submitted_s)
    };
    let unanswered = |block: &BlockRecord| {
        block.final_s.is_none().then_some(records.measurements.end_s - block.submitted_s)
    };
    let all = [
        of("undisputed, from submission", Mark::Dot, colour::BLUE, &|b| in_all(b, false)),
        of("disputed, from submission", Mark::Dot, colour::AMBER, &|b| in_all(b, true)),
        of("from the dispute's opening", Mark::Ring, colour::PURPLE, &|b| {
            Some(b.final_s? - b.disputed_s?)
        }),
        of("no verdict by the end", Mark::Cross, colour::RED, &unanswered),
    ];
    all.into_iter().filter(|series| !series.points.is_empty()).collect()
}

pub fn plot(records: &Records) -> Markup {
    let (scenario, series) = (&records.plan.scenario, series(records));
    let waits = series.iter().flat_map(|series| &series.points).map(|&(_, wait_s)| wait_s);
    let up = Scale::linear(0.0..=waits.fold(1.0, f64::max) * 1.06, (BOTTOM, TOP));
    let across = Scale::linear(0.0..=scenario.duration.as_secs_f64(), (LEFT, RIGHT));
    // Narrowing drops the last digits of a tick like 3 × 0.2.
    let seconds = |tick: f64| format!("{} s", tick as f32);
    let key: Vec<_> = series.iter().map(|s| (s.mark, s.colour, s.name.to_owned())).collect();
    let content = html! {
        (legend(LEFT, 16.0, &key))
        @for tick in up.ticks() {
            (horizontal(up.at(tick), (LEFT, RIGHT), colour::GRID))
            (label(LEFT - 6.0, up.at(tick) + 4.0, "end", colour::MUTED, &seconds(tick)))
        }
        @for tick in across.ticks() {
            (vertical(across.at(tick), (BOTTOM, BOTTOM + 4.0), colour::MUTED))
            (label(across.at(tick), BOTTOM + 18.0, "middle", colour::MUTED, &seconds(tick)))
        }
        @for (row, event) in (0..).zip(&scenario.events) {
            (fault(records, event, &across, EVENTS_TOP + f64::from(row) * EVENT_HEIGHT))
        }
        @for Series { mark, colour, points, .. } in &series {
            @let radius = if points.len() > 400 { 1.5 } else { 3.2 };
            (dots(*mark, colour, radius, points.iter().map(|&(x, y)| (across.at(x), up.at(y)))))
        }
    };
    let height = EVENTS_TOP + scenario.events.len() as f64 * EVENT_HEIGHT;
    canvas("waits", height, "Each block's wait for its verdict, and the faults", content)
}

/// A bar for the event's span, with a line up through the waits where it starts and ends.
fn fault(records: &Records, event: &Event, across: &Scale, top: f64) -> Markup {
    const FILL: &str = "#d9e0ea";
    const EDGE: &str = "#aab3c0";
    const TEXT_WIDTH: f64 = 280.0;
    let start = across.at(event.at.as_secs_f64());
    let end = event.until.map_or(RIGHT, |until| across.at(until.as_secs_f64()));
    let members = event
        .group
        .as_ref()
        .map(|name| format!(": {name} ({})", records.plan.groups.get(name).map_or(0, Vec::len)));
    let text = [event.kind.name(), &settings(event.kind), &members.unwrap_or_default()].concat();
    let (x, anchor) =
        if start + TEXT_WIDTH < RIGHT { (start + 6.0, "start") } else { (end - 6.0, "end") };
    html! {
        g.fault {
            @for x in [start, end].into_iter().filter(|&x| LEFT < x && x < RIGHT) {
                g stroke-dasharray="2 3" { (vertical(x, (TOP, BOTTOM), EDGE)) }
            }
            rect x=(start) y=(top) width=((end - start).max(2.0).round()) height=(EVENT_HEIGHT - 4.0)
                rx="3" fill=(FILL) {}
            (label(x, top + 13.0, anchor, colour::INK, &text))
        }
    }
}

fn settings(kind: Kind) -> String {
    match kind {
        Kind::SlowBlocks { per_minute, .. }
        | Kind::InvalidBlocks { per_minute }
        | Kind::FalseTimeouts { per_minute, .. }
        | Kind::FalseInvalid { per_minute, .. } => format!(", {per_minute} a minute"),
        Kind::Misreport { factor } | Kind::CoScale { factor } | Kind::HardwareChange { factor } => {
            format!(" ×{factor}")
        }
        Kind::Crash { disk } => format!(", disk {}", word(&disk)),
        Kind::Partition { one_way: true } => ", one way".into(),
        _ => String::new(),
    }
}
