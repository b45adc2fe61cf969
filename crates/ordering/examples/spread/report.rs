//! What each view took.

use lattice_protocol::ValidatorId;
use std::{fmt, time::Duration};
use tokio::time::Instant;

/// More than a hop from the farthest continent.
const LATE: Duration = Duration::from_millis(150);

/// One node's part in a view. Bytes include the headers of IP and UDP.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub bytes_out: usize,
    pub bytes_in: usize,
    pub datagrams_in: usize,
    pub messages_in: usize,
    /// Without headers, and without the link's repairs and soundings.
    pub message_bytes_out: usize,
}

/// From one proposal to the next.
pub struct View {
    pub number: u64,
    pub leader: ValidatorId,
    pub proposed: Instant,
    /// By then, so long had passed since its parent was notarized and the pace allowed it.
    pub overdue: Duration,
    pub notarized_after: Option<Duration>,
    /// For each validator that had the proposal within its view, in order.
    pub whole_after: Vec<Duration>,
    pub costs: Vec<Cost>,
}

impl View {
    pub fn of_leader(&self) -> Cost {
        self.costs[usize::from(self.leader)]
    }

    pub fn busiest_relay(&self) -> usize {
        let others = (0..).zip(&self.costs).filter(|&(node, _)| node != self.leader);
        others.map(|(_, cost)| cost.message_bytes_out).max().unwrap_or(0)
    }

    fn of_usual_node(&self, figure: fn(&Cost) -> usize) -> usize {
        median(self.costs.iter().filter(|cost| cost.bytes_in > 0).map(figure))
    }
}

pub struct Report(pub Vec<View>);

impl Report {
    pub fn failed(&self) -> usize {
        self.0.iter().filter(|view| view.notarized_after.is_none()).count()
    }

    pub fn late(&self) -> usize {
        self.0.iter().filter(|view| view.overdue > LATE).count()
    }

    pub fn times(&self) -> impl Iterator<Item = Duration> {
        self.0.iter().filter_map(|view| view.notarized_after)
    }

    /// The mean time until so many hundredths of those that got a proposal had it.
    pub fn spread(&self, percent: usize) -> Duration {
        let of =
            |view: &View| view.whole_after.get(view.whole_after.len() * percent / 100).copied();
        let times = Vec::from_iter(self.0.iter().filter_map(of));
        times.iter().sum::<Duration>() / times.len().max(1) as u32
    }

    pub fn usual(&self, figure: impl Fn(&View) -> usize) -> usize {
        median(self.0.iter().map(figure))
    }
}

pub fn median<T: Ord + Default + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "half have it in {} ms, 99% in {}; notarized in {} ms, at most {}; {} of {} failed, {} began late; leader {} kB out, {} in; \
             busiest relay {} kB of messages; a node {} kB in, {} datagrams, {} messages",
            self.spread(50).as_millis(),
            self.spread(99).as_millis(),
            median(self.times()).as_millis(),
            self.times().max().unwrap_or_default().as_millis(),
            self.failed(),
            self.0.len(),
            self.late(),
            self.usual(|view| view.of_leader().bytes_out) / 1000,
            self.usual(|view| view.of_leader().bytes_in) / 1000,
            self.usual(View::busiest_relay) / 1000,
            self.usual(|view| view.of_usual_node(|cost| cost.bytes_in)) / 1000,
            self.usual(|view| view.of_usual_node(|cost| cost.datagrams_in)),
            self.usual(|view| view.of_usual_node(|cost| cost.messages_in)),
        )
    }
}
