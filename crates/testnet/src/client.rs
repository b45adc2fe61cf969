//! The run's client. It knows the nodes only through their HTTP API.

mod downloader;
mod examiner;
mod meter;
mod operators;
mod parcel;
mod producer;
mod progress;
mod readiness;
mod reports;
mod watcher;

use crate::{
    clock::ScenarioClock,
    plan::Plan,
    records::{BlockRecord, EraEnd, Estimates, Measurements, Records, Served, Silence, files},
    scenario::VERDICT_LIMIT,
    tell,
};
use anyhow::Result;
use lattice_api::{client::Client, wire::ProvedVerdict};
use lattice_protocol::{Genesis, ValidatorId};
use meter::Tally;
use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::Semaphore, task::JoinSet, time::sleep};
use watcher::Sightings;

/// A verdict's time is its first sight on any of this many nodes.
const WATCHERS: usize = 3;
/// Before asking another node, when one has failed or has nothing new.
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// How many nodes are asked at once, when all are.
const CONCURRENCY: usize = 32;

struct Node {
    id: ValidatorId,
    api: Client,
    /// Whether it lately answered and kept up with the log.
    is_healthy: AtomicBool,
    tally: Mutex<Tally>,
}

pub struct Observer {
    plan: Arc<Plan>,
    genesis: Genesis,
    clock: ScenarioClock,
    nodes: Vec<Node>,
    out: PathBuf,
    sightings: Mutex<Sightings>,
    /// Turns to offer a block. Each offer holds a connection, and a backlog has tens of thousands.
    offers: Semaphore,
    /// Every verdict, as it was first served, by many different nodes.
    history: Mutex<Vec<ProvedVerdict>>,
    estimates: Mutex<Estimates>,
    /// Each with the time at which it was first seen.
    handovers: Mutex<Vec<(f64, EraEnd)>>,
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic in the client ends the run")
}

impl Observer {
    pub fn new(
        plan: Arc<Plan>,
        clock: ScenarioClock,
        urls: impl Iterator<Item = String>,
        out: &Path,
        most_offers: usize,
    ) -> Result<Arc<Self>> {
        let connections = Client::new("");
        let mut earlier = meter::recall(&out.join(files::TALLIES));
        let first_seats = plan.scenario.first_rules().validators;
        let node = |(id, url): (_, String)| Node {
            id,
            api: connections.at(&url),
            is_healthy: (id < first_seats).into(),
            tally: Mutex::new(earlier.next().unwrap_or_default()),
        };
        Ok(Arc::new(Self {
            genesis: files::read_json(&out.join(files::GENESIS))?,
            nodes: (0..).zip(urls).map(node).collect(),
            sightings: Mutex::new(Sightings::open(&plan, &out.join(files::SIGHTINGS))?),
            offers: Semaphore::new(most_offers),
            history: Mutex::default(),
            estimates: Mutex::default(),
            handovers: Mutex::default(),
            out: out.to_owned(),
            plan,
            clock,
        }))
    }

    fn now_s(&self) -> f64 {
        self.clock.seconds().unwrap_or(f64::MIN)
    }

    async fn sleep_until(&self, time_s: f64) {
        // Even an empty sleep lasts until the timer's next tick, and a late producer would never catch up.
        if let Ok(left) = Duration::try_from_secs_f64(time_s - self.now_s()) {
            sleep(left).await;
        }
    }

    /// Those that the history's proofs hold. Later proofs need not repeat them.
    fn known_handovers(&self) -> usize {
        locked(&self.history).iter().map(|proved| proved.proof.handovers.len()).sum()
    }

    /// A random node, and a healthy one unless those are rare.
    fn some_node(&self) -> &Node {
        let draw = || &self.nodes[rand::random_range(0..self.nodes.len())];
        std::iter::repeat_with(draw)
            .take(16)
            .find(|node| node.is_healthy.load(Relaxed))
            .unwrap_or_else(draw)
    }

    /// Submits the scenario's blocks, lets their verdicts drain, and questions every node.
    pub async fn observe(self: Arc<Self>, units_per_s: u64) -> Result<Records> {
        let away = self.time_away();
        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().produce(units_per_s));
        tasks.spawn(self.clone().govern());
        tasks.spawn(self.clone().meter());
        tasks.spawn(self.clone().save_tallies());
        tasks.spawn(self.clone().collect_verdicts());
        tasks.spawn(self.clone().collect_reports());
        tasks.spawn(progress::show(self.clone()));
        for _ in 0..WATCHERS {
            tasks.spawn(self.clone().watch());
        }
        while !self.is_drained() {
            while let Some(ended) = tasks.try_join_next() {
                ended??;
            }
            sleep(Duration::from_millis(100)).await;
        }
        tasks.shutdown().await;
        let end_s = self.now_s();
        tell!("{end_s:>5.0} s  comparing every node's verdicts");
        self.poll_all().await;
        self.complete_history().await;
        let (answers, unreachable) = self.examine(end_s).await;
        let downloads = self.download(&self.untroubled_nodes(end_s)).await;

        let tallies = || self.nodes.iter().map(|node| (node.id, locked(&node.tally)));
        let (silences, unanswered): (Vec<_>, _) =
            tallies().flat_map(|(id, tally)| tally.silences(id, end_s)).unzip();
        let sightings = locked(&self.sightings);
        let history = std::mem::take(&mut *locked(&self.history));
        let eras = history.iter().flat_map(|one| &one.proof.handovers).map(Into::into).collect();
        let (verdicts, proofs): (Vec<_>, _) =
            history.into_iter().map(|one| (one.verdict, one.proof)).unzip();
        let measurements = Measurements {
            end_s,
            estimates: std::mem::take(&mut *locked(&self.estimates)).windows(),
            other_alarms: sightings.other_alarms(),
            usage: tallies().map(|(_, tally)| tally.usage()).collect(),
            silences: [silences, unreachable, away].concat(),
            unanswered,
            eras,
            handovers_s: locked(&self.handovers).iter().map(|&(seen_s, _)| seen_s).collect(),
            downloads,
            ..Measurements::default()
        };
        let (genesis, blocks) = (self.genesis.clone(), sightings.blocks.clone());
        let served = Served { genesis, proofs, sightings: sightings.all.clone(), answers };
        let plan = Plan::clone(&self.plan);
        Ok(Records { plan, blocks, verdicts, measurements, served: Some(served) })
    }

    /// A client that was itself down reached no node in that time.
    fn time_away(&self) -> Vec<Silence> {
        let from_s = locked(&self.sightings).all.last().map_or(0.0, |sighting| sighting.at_s);
        let until_s = self.now_s();
        let silence = |node: &Node| Silence { validator: node.id, from_s, until_s };
        self.nodes.iter().map(silence).filter(|_| until_s > from_s).collect()
    }

    fn is_drained(&self) -> bool {
        let scenario = &self.plan.scenario;
        let limit = scenario.duration + VERDICT_LIMIT;
        let ends =
            scenario.events.iter().filter_map(|event| event.until.filter(|&end| end < limit));
        let last_end = ends.fold(scenario.duration, Duration::max);
        let is_final = |block: &BlockRecord| block.final_s.is_some();
        let blocks = &locked(&self.sightings).blocks;
        // An outage's backlog may still be draining.
        let latest_s = blocks.iter().filter_map(|block| block.final_s).fold(0.0, f64::max);
        let limit = limit.max(Duration::from_secs_f64(latest_s) + VERDICT_LIMIT);
        self.clock
            .now()
            .is_some_and(|now| now > limit || (now > last_end && blocks.iter().all(is_final)))
    }
}
