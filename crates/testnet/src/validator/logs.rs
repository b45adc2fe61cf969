//! A test validator's log. Its timestamps are a node's only use of the wall clock, so they are all
//! that `clock-skew` can move.

use crate::{clock::ScenarioClock, plan::Plan, scenario::Kind};
use lattice_protocol::ValidatorId;
use std::{
    fmt,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tracing::Level;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

/// The variable that sets the level, such as `debug`.
const LEVEL: &str = "LATTICE_LOG";
/// The year 9000, near the end of what a timestamp can show.
const LATEST_S: f64 = 2.2e11;

struct Timestamps {
    plan: Arc<Plan>,
    me: ValidatorId,
    clock: ScenarioClock,
}

impl FormatTime for Timestamps {
    #[expect(clippy::disallowed_methods, reason = "a log's timestamp affects nothing")]
    fn format_time(&self, line: &mut Writer<'_>) -> fmt::Result {
        let mut wall_s =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let now = self.clock.now();
        for event in self.plan.events_of(self.me).filter(|e| now.is_some_and(|now| e.covers(now))) {
            if let Kind::ClockSkew { offset_s } = event.kind {
                wall_s += offset_s;
            }
        }
        let wall = UNIX_EPOCH + Duration::from_secs_f64(wall_s.clamp(0.0, LATEST_S));
        write!(line, "{}", humantime::format_rfc3339_millis(wall))?;
        now.map_or(Ok(()), |now| write!(line, " at={:.3}", now.as_secs_f64()))
    }
}

pub fn init(plan: Arc<Plan>, me: ValidatorId, clock: ScenarioClock) {
    let level = std::env::var(LEVEL).ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .with_writer(|| lattice_process::LogWriter)
        .with_ansi(false)
        .with_max_level(level.unwrap_or(Level::INFO))
        .with_timer(Timestamps { plan, me, clock })
        .init();
}
