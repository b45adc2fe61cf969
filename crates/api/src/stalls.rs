//! Logs when finality stalls, who is silent meanwhile, and when it resumes.

use crate::wire::STALLED_MS;
use lattice_node::Handle;
use lattice_protocol::ValidatorId;
use std::{collections::BTreeSet, pin::pin, time::Duration};
use tokio::time::{Instant, timeout};

const STALLED_AFTER: Duration = Duration::from_millis(STALLED_MS);
/// Before that, so that the first line already has the names.
const ASKED_AFTER: Duration = Duration::from_secs(6);
const LOOKS_APART: Duration = Duration::from_secs(1);
/// Every node stalls at once, and roll calls by all of 900 would be 160,000 pings a second, just as
/// they try to recover. Among more than this, a node names only those whom it has tried anyway.
const MOST_FOR_A_ROLL_CALL: u16 = 64;

/// Waits for the next height.
pub async fn logging<T>(node: &Handle, height: impl Future<Output = T>) -> T {
    let (mut height, began, mut stall) = (pin!(height), Instant::now(), Stall::default());
    let mut patience = ASKED_AFTER;
    loop {
        if let Ok(next) = timeout(patience, &mut height).await {
            stall.end(began.elapsed(), || node.stats().height);
            return next;
        }
        patience = LOOKS_APART;
        // The network does not wait for one that has left, or that fetches what is final elsewhere.
        let is_fetching = node.stats().final_age_us < (ASKED_AFTER / 2).as_micros() as u64;
        if node.departure().is_none() && (node.is_ready() || !is_fetching) {
            stall.look(node, began.elapsed());
        }
    }
}

#[derive(Default)]
struct Stall {
    /// Its age at the last line, and whom that named.
    told: Option<(Duration, BTreeSet<ValidatorId>)>,
    ever_silent: BTreeSet<ValidatorId>,
}

impl Stall {
    fn look(&mut self, node: &Handle, age: Duration) {
        let rules = node.settled().ledger.rules().clone();
        if rules.validators <= MOST_FOR_A_ROLL_CALL {
            node.attendance();
        }
        let (silent, all_asked) = node.lost_peers();
        self.ever_silent.extend(&silent);
        if let Some(news) = self.news(age, &silent) {
            let (height, seconds, quorum) = (node.stats().height, age.as_secs(), rules.quorum());
            let (count, silent) = (silent.len(), ranges(&silent));
            tracing::warn!(
                height,
                seconds,
                quorum,
                silent_count = count,
                silent,
                all_asked,
                "{news}"
            );
        }
    }

    /// A new name gets a line once the stall is twice as old, so a long one fills no log. Peers that
    /// return get none, since they do that a moment before every stall ends.
    fn news(&mut self, age: Duration, silent: &BTreeSet<ValidatorId>) -> Option<&'static str> {
        let news = match &self.told {
            None if age >= STALLED_AFTER => "finality stalled",
            Some((at, named)) if !silent.is_subset(named) && age >= *at * 2 => {
                "finality is still stalled"
            }
            _ => return None,
        };
        self.told = Some((age, silent.clone()));
        Some(news)
    }

    fn end(self, age: Duration, height: impl FnOnce() -> u64) {
        if self.told.is_some() {
            let (height, seconds, silent) = (height(), age.as_secs(), ranges(&self.ever_silent));
            tracing::warn!(height, seconds, silent, "finality resumed");
        }
    }
}

/// Like `2,6-9`.
pub fn ranges(validators: &BTreeSet<ValidatorId>) -> String {
    let all = Vec::from_iter(validators.iter().copied());
    let runs = all.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    Vec::from_iter(runs).join(",")
}

#[test]
fn a_day_of_peers_that_come_and_go_takes_a_few_lines() {
    let mut stall = Stall::default();
    let is_news = |&seconds: &u64| {
        stall.news(Duration::from_secs(seconds), &[(seconds % 7) as u16].into()).is_some()
    };
    let lines = Vec::from_iter((0..86_400).filter(is_news));
    assert_eq!((&lines[..3], lines.len()), (&[10, 20, 40][..], 14));
    assert_eq!(ranges(&[2, 6, 7, 8, 9, 11].into()), "2,6-9,11");
}

#[test]
fn peers_that_return_are_no_news() {
    let mut stall = Stall::default();
    assert!(stall.news(STALLED_AFTER, &[2, 3].into()).is_some());
    assert_eq!(stall.news(STALLED_AFTER * 4, &[].into()), None);
}
