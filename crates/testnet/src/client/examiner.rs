//! After the drain, asks every node for its verdicts.
//!
//! A dispute's verdict is 240 KB with 900 validators, so each node is asked only for a sample and
//! for the proof of its last verdict, which binds its whole history. A few are asked for everything.

use super::{CONCURRENCY, Node, Observer, locked, watcher::PAGE_VERDICTS};
use crate::{
    availability::Availability,
    records::{Answer, Seated, Silence},
    scenario::{Event, Kind, VERDICT_LIMIT},
};
use futures::{StreamExt, stream};
use lattice_api::client::ClientError;
use lattice_protocol::ValidatorId;
use std::{ops::Range, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const NODES_READ_WHOLE: usize = 3;
const SAMPLE_VERDICTS: u64 = 8;
const REACH_LIMIT: Duration = Duration::from_secs(3);
/// A node that has not answered at all in this time is taken to be down.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);
const ROUND_PAUSE: Duration = Duration::from_millis(500);

impl Observer {
    /// Also returns the nodes that should have been up and could not be reached.
    pub(super) async fn examine(&self, end_s: f64) -> (Vec<Answer>, Vec<Silence>) {
        let (began, owed) = (Instant::now(), locked(&self.history).len() as u64);
        let (connected, end) = (self.connected(end_s), Duration::from_secs_f64(end_s));
        let is_stopped = |node: &Node| {
            self.plan
                .events_of(node.id)
                .any(|event| event.kind.stops_process() && event.covers(end))
        };
        let mut waiting: Vec<&Node> = self.nodes.iter().filter(|node| !is_stopped(node)).collect();
        let whole: Vec<_> = (0..NODES_READ_WHOLE).map(|_| self.some_node().id).collect();
        let (mut answers, mut silences) = (Vec::new(), Vec::new());
        while !waiting.is_empty() && began.elapsed() < VERDICT_LIMIT {
            let questions: Vec<_> = waiting
                .iter()
                .map(|node| self.question(node, owed, whole.contains(&node.id)))
                .collect();
            let replies: Vec<_> = stream::iter(questions).buffered(8 * CONCURRENCY).collect().await;
            for (node, reply) in std::mem::take(&mut waiting).into_iter().zip(replies) {
                let is_done = match reply {
                    Reply::Served(answer) => answers.push_mut(*answer).total >= owed,
                    Reply::None if began.elapsed() > SILENCE_LIMIT => {
                        silences.push(Silence {
                            validator: node.id,
                            from_s: end_s,
                            until_s: end_s,
                        });
                        true
                    }
                    Reply::None | Reply::NotYet => false,
                };
                if !is_done && connected.binary_search(&node.id).is_ok() {
                    waiting.push(node);
                }
            }
            if !waiting.is_empty() {
                sleep(ROUND_PAUSE).await;
            }
        }
        (answers, silences)
    }

    fn connected(&self, end_s: f64) -> Vec<ValidatorId> {
        let planned = Availability::promised(&self.plan, &[]);
        planned.reseated(vec![(end_s, self.last_proved_seats())]).quorum_at(end_s)
    }

    /// Those of the connected that the scenario no longer keeps from the data, and never had lie.
    pub(super) fn untroubled_nodes(&self, end_s: f64) -> Vec<&Node> {
        let end = Duration::from_secs_f64(end_s);
        let troubles =
            |it: &Event| it.kind.is_dishonest() || (it.kind == Kind::NoData && it.covers(end));
        let connected = self.connected(end_s).into_iter();
        let untroubled = connected.filter(|&id| !self.plan.events_of(id).any(troubles));
        untroubled.map(|id| &self.nodes[usize::from(id)]).collect()
    }

    fn last_proved_seats(&self) -> Seated {
        let history = locked(&self.history);
        let handovers = history.iter().flat_map(|proved| &proved.proof.handovers);
        handovers.fold(Seated::at_first(&self.plan), |seated, it| seated.after(&it.into()))
    }

    async fn question(&self, node: &Node, owed: u64, whole: bool) -> Reply {
        let Ok(Ok(status)) = timeout(REACH_LIMIT, node.api.status()).await else {
            return Reply::None;
        };
        let held = status.verdict_count.min(owed);
        let first = rand::random_range(0..=held.saturating_sub(SAMPLE_VERDICTS));
        let sample = if whole { 0..held } else { first..held.min(first + SAMPLE_VERDICTS) };
        let answer = self.read(node, sample, held).await;
        answer.map_or(Reply::NotYet, |answer| Reply::Served(Box::new(answer)))
    }

    async fn read(
        &self,
        node: &Node,
        mut sample: Range<u64>,
        held: u64,
    ) -> Result<Answer, ClientError> {
        let mut leaves = Vec::new();
        while !sample.is_empty() {
            let limit = PAGE_VERDICTS.min((sample.end - sample.start) as usize);
            let page = node.api.verdicts(sample.start, limit).await?;
            if page.verdicts.is_empty() {
                return Err(ClientError::Unexpected("it lacks verdicts that it counts".into()));
            }
            leaves.extend((sample.start..).zip(page.verdicts.iter().map(|verdict| verdict.leaf())));
            sample.start += page.verdicts.len() as u64;
        }
        let mut proof = None;
        if let Some(last) = held.checked_sub(1) {
            let served = node
                .api
                .proved_verdicts_beyond(self.known_handovers(), last, 1)
                .await?
                .verdicts
                .pop();
            let served =
                served.ok_or(ClientError::Unexpected("it lacks its last verdict".into()))?;
            leaves.push((last, served.verdict.leaf()));
            proof = Some(served.proof);
        }
        Ok(Answer { at_s: self.now_s(), validator: node.id, total: held, leaves, proof })
    }
}

enum Reply {
    Served(Box<Answer>),
    /// It is up, but catching up or busy.
    NotYet,
    None,
}
