//! Every block's wait against the time that it was due, above the faults and outages.

use crate::{
    records::{BlockRecord, Records},
    scenario::{Event, Kind},
};
use lattice_api::wire::word;
use lattice_pages::plot::{
    ACROSS, Mark, Plot, Scale, axis, band, colour, dots, horizontal, label, vertical,
};
use lattice_pages::view::counted;
use maud::{Markup, html};
use std::{collections::BTreeSet, ops::Range};

const TOP: f64 = 12.0;
const BOTTOM: f64 = 266.0;
const EVENTS_TOP: f64 = BOTTOM + 32.0;
const EVENT_HEIGHT: f64 = 28.0;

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

/// A row below the waits.
struct Bar {
    class: &'static str,
    text: String,
    colour: &'static str,
    spans: Vec<Range<f64>>,
}

pub fn plot(records: &Records) -> Plot {
    let (series, bars) = (series(records), bars(records));
    let waits = series.iter().flat_map(|series| &series.points).map(|&(_, wait_s)| wait_s);
    let up = Scale::linear(0.0..=waits.fold(1.0, f64::max) * 1.06, (BOTTOM, TOP));
    let end_s = records.measurements.end_s.max(records.plan.scenario.duration.as_secs_f64());
    let across = Scale::linear(0.0..=end_s, ACROSS);
    // Narrowing drops the last digits of a tick like 3 × 0.2.
    let seconds = |tick: f64| format!("{} s", tick as f32);
    let ticks: Vec<_> = across.ticks().into_iter().map(|s| (across.at(s), seconds(s))).collect();
    let content = html! {
        @for outage in records.observed_outages() {
            (band((across.at(outage.start), across.at(outage.end)), (TOP, BOTTOM), colour::RED_WASH))
        }
        @for tick in up.ticks() {
            (horizontal(up.at(tick), colour::GRID))
            (label((0.0, -6.0), up.at(tick) + 4.0, "end", colour::MUTED, seconds(tick)))
        }
        @for &(x, _) in &ticks { (vertical(x, (BOTTOM, BOTTOM + 4.0), colour::MUTED)) }
        (axis(BOTTOM + 18.0, &ticks))
        @for (row, bar) in (0..).zip(&bars) {
            (bar.draw(&across, EVENTS_TOP + f64::from(row) * EVENT_HEIGHT))
        }
        @for Series { mark, colour, points, .. } in &series {
            @let radius = if points.len() > 400 { 1.5 } else { 3.2 };
            (dots(*mark, colour, radius, points.iter().map(|&(x, y)| (across.at(x), up.at(y)))))
        }
    };
    Plot {
        class: "waits",
        height: EVENTS_TOP + bars.len() as f64 * EVENT_HEIGHT,
        description: "Each block's wait for its verdict, and the faults".into(),
        content,
        legend: series.iter().map(|s| (s.mark, s.colour, s.name.to_owned())).collect(),
    }
}

fn bars(records: &Records) -> Vec<Bar> {
    let no_quorum = Bar {
        class: "outage",
        text: "no quorum".into(),
        colour: colour::RED,
        spans: records.observed_outages(),
    };
    let planned = records.plan.scenario.events.iter().map(|event| fault(records, event));
    let all = [no_quorum, outside_faults(records)].into_iter().chain(planned);
    all.filter(|bar| !bar.spans.is_empty()).collect()
}

fn fault(records: &Records, event: &Event) -> Bar {
    let members = event
        .group
        .as_ref()
        .map(|name| format!(": {name} ({})", records.plan.groups.get(name).map_or(0, Vec::len)));
    let text = [event.kind.name(), &settings(event.kind), &members.unwrap_or_default()].concat();
    let span = event.at.as_secs_f64()..event.until.map_or(f64::INFINITY, |at| at.as_secs_f64());
    Bar { class: "fault", text, colour: "#aab3c0", spans: vec![span] }
}

/// The times at which any validator was down that the scenario had not stopped.
fn outside_faults(records: &Records) -> Bar {
    let mut silences = records.unplanned_silences();
    silences.sort_by(|a, b| a.from_s.total_cmp(&b.from_s));
    let mut spans: Vec<Range<f64>> = Vec::new();
    for silence in &silences {
        match spans.last_mut() {
            Some(last) if silence.from_s <= last.end => last.end = last.end.max(silence.until_s),
            _ => spans.push(silence.from_s..silence.until_s),
        }
    }
    let validators: BTreeSet<_> = silences.iter().map(|silence| silence.validator).collect();
    let text = format!("silent, not by plan: {}", counted(validators.len(), "validator"));
    Bar { class: "outside-fault", text, colour: colour::AMBER, spans }
}

impl Bar {
    /// Each span has a line up through the waits where it starts and ends.
    fn draw(&self, across: &Scale, top: f64) -> Markup {
        const LEAST_WIDTH: f64 = 0.5;
        html! {
            g class=(self.class) {
                (label((0.0, 0.0), top + 11.0, "start", colour::INK, &self.text))
                (horizontal(top + 18.0, colour::GRID))
                @for span in &self.spans {
                    @let (start, end) = (across.at(span.start), across.at(span.end));
                    @for x in [start, end].into_iter().filter(|&x| ACROSS.0 < x && x < ACROSS.1) {
                        g stroke-dasharray="2 3" { (vertical(x, (TOP, BOTTOM), self.colour)) }
                    }
                    (band((start, end.max(start + LEAST_WIDTH)), (top + 15.0, top + 21.0), self.colour))
                }
            }
        }
    }
}

fn settings(kind: Kind) -> String {
    match kind {
        Kind::SlowBlocks { per_minute, .. }
        | Kind::InvalidBlocks { per_minute }
        | Kind::FalseTimeouts { per_minute, .. }
        | Kind::FalseInvalid { per_minute, .. } => format!(", {per_minute} a minute"),
        Kind::Misreport { factor }
        | Kind::CoScale { factor }
        | Kind::HardwareChange { factor }
        | Kind::Surge { factor } => {
            format!(" ×{factor}")
        }
        Kind::Crash { disk } => format!(", disk {}", word(&disk)),
        Kind::Partition { one_way: true } => ", one way".into(),
        _ => String::new(),
    }
}
