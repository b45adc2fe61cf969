//! Tells the user how the run is going, on standard error.

use super::{Observer, locked};
use crate::{records::BlockRecord, tell};
use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

/// Prints for as long as it is polled.
pub async fn show(observer: Arc<Observer>) -> anyhow::Result<()> {
    tokio::join!(show_events(&observer), show_counts(&observer));
    Ok(())
}

async fn show_events(observer: &Observer) {
    let mut lines: Vec<(Duration, String)> = Vec::new();
    for event in &observer.plan.scenario.events {
        let (kind, count) = (event.kind.name(), observer.plan.members(event).len());
        let whom = event.group.as_ref().map(|group| format!(" for {group:?} ({count})"));
        let what = format!("{kind}{}", whom.unwrap_or_default());
        lines.push((event.at, format!("begins: {what}")));
        lines.extend(event.until.map(|until| (until, format!("ends: {what}"))));
    }
    lines.retain(|(time, _)| Some(*time) >= observer.clock.now());
    lines.sort_by_key(|(time, _)| *time);
    for (time, line) in lines {
        observer.sleep_until(time.as_secs_f64()).await;
        tell!("{:>5} s  {line}", time.as_secs());
    }
}

async fn show_counts(observer: &Observer) {
    let interval_s = (observer.plan.scenario.duration.as_secs() / 30).clamp(5, 60) as f64;
    loop {
        let time_s = ((observer.now_s() / interval_s).floor() + 1.0).max(1.0) * interval_s;
        observer.sleep_until(time_s).await;
        let healthy = observer.nodes.iter().filter(|node| node.is_healthy.load(Relaxed)).count();
        let blocks = &locked(&observer.sightings).blocks;
        let count = |test: &dyn Fn(&BlockRecord) -> bool| blocks.iter().filter(|b| test(b)).count();
        let due = count(&|block| block.submitted_s < time_s);
        let done = count(&|block| block.final_s.is_some());
        let disputed = count(&|block| block.disputed_s.is_some());
        let open = count(&|block| block.disputed_s.is_some() && block.final_s.is_none());
        tell!(
            "{time_s:>5} s  {done} of {due} blocks final, {disputed} disputed ({open} open), \
             {healthy} nodes in step"
        );
    }
}
