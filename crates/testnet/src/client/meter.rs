//! Polls every node's status, for what it uses and for whether it can be reached.

use super::{CONCURRENCY, Node, Observer, locked};
use crate::records::{Silence, Usage, files};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use lattice_api::wire::Status;
use lattice_protocol::ValidatorId;
use serde::{Deserialize, Serialize};
use std::{
    ops::Range,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// Between polls of one node: as often as this many polls a second allow, within these bounds.
const POLLS_A_SECOND: f64 = 225.0;
const LEAST_INTERVAL_S: f64 = 1.0;
const MOST_INTERVAL_S: f64 = 4.0;
/// Misses that lie closer together show no more than a lost packet or a busy moment.
const LEAST_SILENCE_S: f64 = 2.5;
const TIMEOUT: Duration = Duration::from_secs(3);
/// A node that has seen nothing become final for this long is cut off, or the network is stuck.
const STALE_MS: u64 = 5000;
/// How long a restarted process may take to answer.
const RESTART_S: f64 = 10.0;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The counters of the node's current process, and its uptime.
    latest: (Usage, u64),
    total: Usage,
    heard_s: Option<f64>,
    /// From the first to the last of the requests that it has left unanswered since.
    unanswered: Option<Range<f64>>,
    silences: Vec<Gap>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    /// Only this can excuse a wait.
    certain: Range<f64>,
    /// From midway between its last answer and its first miss, until its next answer.
    likely: Range<f64>,
}

/// The tallies that this run's client saved before it died. Without them, its usage and
/// the nodes' earlier silences would be lost.
pub fn recall(file: &Path) -> impl Iterator<Item = Tally> + use<> {
    files::read_json::<Vec<Tally>>(file).unwrap_or_default().into_iter()
}

fn counters(status: &Status) -> Usage {
    let (lane, process) = (&status.lane, &status.process);
    Usage {
        executions: lane.executions,
        repeated: lane.repeated,
        withheld: lane.withheld,
        busy_us: lane.busy_us,
        check_us: lane.check_us,
        cpu_us: process.cpu_us,
        lane_cpu_us: lane.cpu_ns / 1000,
        sync_us: status.node.sync_us,
        sent_bytes: status.node.bytes_sent,
        received_bytes: status.node.bytes_received,
        peak_rss_bytes: process.peak_rss_bytes,
    }
}

impl Tally {
    fn hear(&mut self, new: Usage, uptime_ms: u64, now_s: f64) {
        let has_restarted = uptime_ms < self.latest.1 || new.cpu_us < self.latest.0.cpu_us;
        let (old, total) =
            (if has_restarted { Usage::default() } else { self.latest.0 }, self.total);
        let sum =
            |field: fn(&Usage) -> u64| field(&total) + field(&new).saturating_sub(field(&old));
        self.total = Usage {
            executions: sum(|usage| usage.executions),
            repeated: sum(|usage| usage.repeated),
            withheld: sum(|usage| usage.withheld),
            busy_us: sum(|usage| usage.busy_us),
            check_us: sum(|usage| usage.check_us),
            cpu_us: sum(|usage| usage.cpu_us),
            lane_cpu_us: sum(|usage| usage.lane_cpu_us),
            sync_us: sum(|usage| usage.sync_us),
            sent_bytes: sum(|usage| usage.sent_bytes),
            received_bytes: sum(|usage| usage.received_bytes),
            peak_rss_bytes: total.peak_rss_bytes.max(new.peak_rss_bytes),
        };
        self.silences.extend(self.open_gap(now_s));
        (self.latest, self.heard_s, self.unanswered) = ((new, uptime_ms), Some(now_s), None);
    }

    fn open_gap(&self, now_s: f64) -> Option<Gap> {
        let certain = self.unanswered.clone().filter(|it| it.end - it.start >= LEAST_SILENCE_S)?;
        // It was not asked in a planned stop, or while this client was down.
        let heard_s = self.heard_s.filter(|at_s| certain.start - at_s <= MOST_INTERVAL_S);
        let from_s = heard_s.map_or(certain.start, |at_s| at_s.midpoint(certain.start));
        Some(Gap { certain, likely: from_s..now_s })
    }

    fn miss(&mut self, asked_s: f64) {
        self.unanswered.get_or_insert(asked_s..asked_s).end = asked_s;
    }

    /// Leaves out what was used before the scenario's start.
    pub fn restart_count(&mut self) {
        *self = Self { latest: self.latest, ..Self::default() };
    }

    pub fn usage(&self) -> Usage {
        self.total
    }

    /// Each as far as it is certain, and at its likely length.
    pub fn silences(&self, validator: ValidatorId, end_s: f64) -> Vec<(Silence, Silence)> {
        let lasting = self.open_gap(end_s).map(|it| Gap { certain: it.certain.start..end_s, ..it });
        let silence =
            |span: Range<f64>| Silence { validator, from_s: span.start, until_s: span.end };
        let gaps = self.silences.iter().cloned().chain(lasting);
        gaps.map(|gap| (silence(gap.certain), silence(gap.likely))).collect()
    }
}

impl Observer {
    /// Polls each node in turn, spread evenly so that the nodes never feel it all at once.
    pub(super) async fn meter(self: Arc<Self>) -> anyhow::Result<()> {
        join_all(self.nodes.iter().map(|node| self.meter_node(node))).await;
        Ok(())
    }

    pub(super) async fn save_tallies(self: Arc<Self>) -> anyhow::Result<()> {
        loop {
            sleep(Duration::from_secs_f64(MOST_INTERVAL_S)).await;
            let tallies: Vec<_> =
                self.nodes.iter().map(|node| locked(&node.tally).clone()).collect();
            files::write_json(&self.out.join(files::TALLIES), &tallies)?;
        }
    }

    async fn meter_node(&self, node: &Node) {
        let count = self.nodes.len() as f64;
        let usual_s = (count / POLLS_A_SECOND).clamp(LEAST_INTERVAL_S, MOST_INTERVAL_S);
        let phase_s = usual_s * f64::from(node.id) / count;
        loop {
            let round = ((self.now_s() - phase_s) / usual_s).floor() + 1.0;
            self.sleep_until(round * usual_s + phase_s).await;
            // A silent node is asked without a break, so that its return is timed too.
            loop {
                let asked_s = self.now_s();
                if !self.poll_node(node).await {
                    break;
                }
                self.sleep_until(asked_s + LEAST_INTERVAL_S).await;
            }
        }
    }

    pub(super) async fn poll_all(&self) {
        let all: Vec<_> = (0..self.nodes.len()).collect();
        self.poll(&all).await;
    }

    pub(super) async fn poll(&self, indexes: &[usize]) {
        let poll = |&index: &usize| self.poll_node(&self.nodes[index]).map(drop);
        stream::iter(indexes).for_each_concurrent(8 * CONCURRENCY, poll).await;
    }

    /// Says whether it is silent without a cause in the plan.
    async fn poll_node(&self, node: &Node) -> bool {
        let asked_s = self.now_s();
        let status = timeout(TIMEOUT, node.api.status()).await.ok().and_then(Result::ok);
        let is_current = |status: &Status| status.final_age_ms.is_some_and(|age| age < STALE_MS);
        node.is_healthy.store(status.as_ref().is_some_and(|s| s.ready && is_current(s)), Relaxed);
        let (mut tally, now_s) = (locked(&node.tally), self.now_s());
        match status {
            Some(status) => tally.hear(counters(&status), status.process.uptime_ms, now_s),
            None if self.was_stopped(node.id, asked_s..now_s) => {}
            None => {
                tally.miss(asked_s);
                return true;
            }
        }
        false
    }

    fn was_stopped(&self, validator: ValidatorId, span: Range<f64>) -> bool {
        self.plan.events_of(validator).filter(|event| event.kind.stops_process()).any(|event| {
            event.at.as_secs_f64() <= span.end
                && event.until.is_none_or(|until| span.start <= until.as_secs_f64() + RESTART_S)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_client_keeps_old_silences_and_excuses_no_more() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join(files::TALLIES);
        assert_eq!(recall(&file).count(), 0);
        let silences = [10.0..30.0, 50.0..60.0].map(|it| Gap { certain: it.clone(), likely: it });
        let tally = Tally { silences: silences.into(), ..Tally::default() };
        files::write_json(&file, &[tally]).unwrap();
        let mut recalled = recall(&file).next().unwrap();
        recalled.miss(290.0);
        recalled.miss(294.0);
        let spans: Vec<_> =
            recalled.silences(0, 310.0).iter().map(|(s, _)| s.from_s..s.until_s).collect();
        assert_eq!(spans, [10.0..30.0, 50.0..60.0, 290.0..310.0]);
    }

    #[test]
    fn usage_adds_up_over_a_restart_and_leaves_out_the_start_up() {
        let cpu = |cpu_us| Usage { cpu_us, ..Usage::default() };
        let mut tally = Tally::default();
        tally.hear(cpu(100), 1000, 0.0);
        tally.restart_count();
        tally.hear(cpu(130), 6000, 5.0);
        tally.hear(cpu(140), 2000, 9.0);
        assert_eq!(tally.usage(), cpu(170));
    }

    #[test]
    fn a_node_is_certainly_down_only_between_requests_that_it_left_unanswered() {
        let mut tally = Tally::default();
        for (missed, heard_s) in [(&[4.0][..], 9.0), (&[12.0, 16.0, 20.0], 23.5)] {
            missed.iter().for_each(|&asked_s| tally.miss(asked_s));
            tally.hear(Usage::default(), 0, heard_s);
        }
        tally.miss(28.0);
        let silence = |from_s, until_s| Silence { validator: 7, from_s, until_s };
        assert_eq!(tally.silences(7, 30.0), [(silence(12.0, 20.0), silence(10.5, 23.5))]);
    }
}
