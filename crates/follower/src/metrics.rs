//! Prometheus metrics. Those that a validator has too keep their names.

use lattice_api::{
    following::UpstreamState,
    metrics::{Scrape, common_readings},
    wire::{Status, word},
};

#[rustfmt::skip]
fn readings(status: &Status) -> [(&'static str, &'static str, f64); 7] {
    let Status { node, process, .. } = status;
    [
        ("lattice_ready", "1 while the follower has the newest height.", status.ready.into()),
        ("lattice_height", "The last height that it serves.", status.height as f64),
        ("lattice_finality_lag_seconds", "Time since it showed a new height, or since the start.", node.final_age_us as f64 / 1e6),
        ("lattice_served_verdicts", "Verdicts that it serves.", status.verdict_count as f64),
        ("lattice_missing_verdicts", "Verdicts that it has yet to fetch.", status.missing_verdicts as f64),
        ("lattice_last_turn_seconds", "How long the write under way has taken.", process.last_turn_ms as f64 / 1e3),
        ("process_cpu_seconds_total", "The process's CPU time.", process.cpu_us as f64 / 1e6),
    ]
}

pub fn of_follower(status: &Status) -> Scrape {
    let own = readings(status).map(|(name, help, value)| (name, help, Some(value)));
    let scrape = Scrape::of(own.into_iter().chain(common_readings(status)));
    let states = scrape.gauges(
        "lattice_upstream_state",
        "1 for each upstream's state.",
        &["upstream", "state"],
    );
    let heights = scrape.gauges(
        "lattice_upstream_height",
        "The last height that it has shown.",
        &["upstream"],
    );
    let lies = scrape.counters(
        "lattice_upstream_lies_total",
        "Its answers that no honest node would send.",
        &["upstream"],
    );
    for (index, upstream) in status.upstreams.iter().enumerate() {
        let index = index.to_string();
        for state in UpstreamState::ALL {
            states
                .with_label_values(&[&index, &word(&state)])
                .set((upstream.state == state).into());
        }
        heights.with_label_values(&[&index]).set(upstream.height as f64);
        lies.with_label_values(&[&index]).inc_by(upstream.lies as f64);
    }
    scrape
}
