//! What a follower says about itself. It has a validator's form, so that the same clients read it.

use crate::{follower::Follower, upstream::Upstream};
use lattice_api::{
    Source,
    following::UpstreamState,
    wire::{DiskSpace, ErrorCode, ProcessStatus, Status},
};
use lattice_node::Stats;
use lattice_store::NO_SEAT;

impl Follower {
    pub fn status(&self) -> Status {
        let held = self.held();
        let (genesis, committee) = (held.succession.first(), held.succession.current());
        let (header, doubt) = (held.header(), self.doubt(&held));
        let mut status = Status {
            ready: doubt.is_none(),
            damage: Self::lost_handovers(&held).or_else(|| self.archive.damage()),
            disk: self.space.latest(),
            fork: self.fork(&held),
            height: header.height,
            time_us: header.time_us,
            final_age_ms: self.shown_at().map(|at| at.elapsed().as_millis() as u64),
            verdict_count: header.verdict_count,
            missing_verdicts: held.newest_header().verdict_count.saturating_sub(self.archive.len())
                + self.archive.missing(),
            node: Stats {
                height: header.height,
                view: header.view,
                final_age_us: self.final_age().as_micros() as u64,
                damage_found: self.archive.damage_found(),
                ..Stats::default()
            },
            process: ProcessStatus::now(
                self.started,
                self.since_last_turn(),
                (self.dropped_log_lines)(),
            ),
            upstreams: self.upstreams.iter().map(Upstream::status).collect(),
            ..Status::bare(NO_SEAT, genesis, committee)
        };
        let lag = doubt.filter(|doubt| doubt.code == ErrorCode::CatchingUp);
        let gap = Some(self.archive.missing()).filter(|&it| it > 0).map(|missing| {
            format!("no upstream has supplied {missing} old verdicts; the follower keeps asking")
        });
        status.warnings = warnings(&status, lag.map(|lag| lag.error).or(gap));
        status
    }
}

/// The gravest first.
fn warnings(status: &Status, lag: Option<String>) -> Vec<String> {
    let own = [
        status.is_frozen().then(|| "a write has not ended: look for a hung disk, and restart the follower".into()),
        status.fork.as_ref().map(|fork| {
            format!("{fork}; save `lattice status --json` as evidence, and tell the validators' operators")
        }),
        status.damage.as_ref().map(|damage| format!("{damage}; the follower is repairing it, but its disk may be failing")),
        lag,
        status.disk.and_then(DiskSpace::warning),
    ];
    let upstreams = status.upstreams.iter().enumerate().map(|(index, upstream)| {
        let trouble = match upstream.state {
            UpstreamState::Current => return None,
            UpstreamState::Lagging => "is behind",
            UpstreamState::Down => "does not answer",
            UpstreamState::Lying => "has sent what no honest node would",
            UpstreamState::Foreign => "has another genesis file, which may be a newer one",
            UpstreamState::Rival => "follows a rival history",
        };
        Some(format!(
            "upstream {index} {trouble}; the follower's log has its address and the cause"
        ))
    });
    own.into_iter().chain(upstreams).flatten().collect()
}
