//! How machines agree on a run. The first host serves one notice, and the others poll it.
//! Each works out its own processes and faults from the scenario, so no command crosses the network.
//! Before the audit, the others send it their validators' figures.

use super::{StartError, attendance::Attendance, layout::Layout, session::Session};
use crate::{clock::ScenarioClock, records::HostFigures, scenario::Scenario, tell};
use anyhow::{Context, Result, bail, ensure};
use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Path},
    routing::get,
};
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::PathBuf, time::Duration};
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep, timeout},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Also twice the worst error in a machine's idea of the start.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const JOIN_LIMIT: Duration = Duration::from_secs(600);
/// For the other hosts' figures. One that is down never sends them.
const GATHER_LIMIT: Duration = Duration::from_secs(8);
const MOST_FIGURE_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    Audited { promises_held: bool },
    Interrupted,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Notice {
    session: Session,
    /// The scenario's time, once its start is set.
    time_s: Option<f64>,
    /// Of the host that asks.
    wants_figures: bool,
    ending: Option<Ending>,
}

#[derive(Default)]
struct Board {
    run: Option<(Session, ScenarioClock)>,
    ending: Option<Ending>,
    attendance: Attendance,
    /// By host. `None` while they are not wanted.
    figures: Option<BTreeMap<usize, HostFigures>>,
}

/// Serves the notice if this is the first of several hosts.
pub struct Announcer(watch::Sender<Board>);

impl Announcer {
    pub async fn start(layout: &Layout) -> Result<Self> {
        let (sender, board) = watch::channel(Board::default());
        if layout.is_first() && layout.is_spread() {
            let address = layout.first().supervisor_address();
            let listener = TcpListener::bind(address).await;
            let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
            let (register, hosts) = (sender.clone(), layout.host_count());
            let gatherer = sender.clone();
            let gather = async move |Path(host): Path<usize>, Json(figures): Json<HostFigures>| {
                gatherer.send_modify(|board| {
                    if let Some(all) = board.figures.as_mut().filter(|_| (1..hosts).contains(&host))
                    {
                        all.insert(host, figures);
                    }
                });
            };
            let notice = async move |Path(host): Path<usize>| {
                register.send_modify(|Board { run, attendance, .. }| {
                    let now_s = run.as_ref().and_then(|(_, clock)| clock.seconds());
                    if let Some(now_s) = now_s.filter(|_| (1..hosts).contains(&host)) {
                        attendance.hear(host, now_s..now_s);
                    }
                });
                let Board { run, ending, figures, .. } = &*board.borrow();
                Json(run.as_ref().map(|(session, clock)| Notice {
                    session: *session,
                    time_s: clock.seconds(),
                    wants_figures: figures.as_ref().is_some_and(|all| !all.contains_key(&host)),
                    ending: *ending,
                }))
            };
            let router = Router::new().route("/run/{host}", get(notice).post(gather));
            let router = router.layer(DefaultBodyLimit::max(MOST_FIGURE_BYTES));
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        Ok(Self(sender))
    }

    pub fn announce(&self, session: Session, clock: ScenarioClock) {
        self.0.send_modify(|board| {
            board.attendance.hear(0, clock.seconds().unwrap_or(f64::MIN)..f64::MAX);
            board.run = Some((session, clock));
        });
    }

    pub fn attendance(&self) -> Attendance {
        self.0.borrow().attendance.clone()
    }

    /// The figures of so many other hosts, or of those that send them in time.
    pub async fn gather(&self, others: usize) -> Vec<HostFigures> {
        self.0.send_modify(|board| board.figures = Some(BTreeMap::new()));
        let has_all = |board: &Board| board.figures.as_ref().is_some_and(|all| all.len() == others);
        _ = timeout(GATHER_LIMIT, self.0.subscribe().wait_for(has_all)).await;
        let mut gathered = BTreeMap::new();
        self.0.send_modify(|board| gathered = board.figures.take().unwrap_or_default());
        if let missing @ 1.. = others - gathered.len() {
            tell!("warning: the figures on traffic and executions lack {missing} of the hosts");
        }
        gathered.into_values().collect()
    }

    /// Waits until every host that is listening has had time to hear.
    pub async fn end(self, ending: Ending) {
        self.0.send_modify(|board| board.ending = Some(ending));
        if !self.0.is_closed() {
            sleep(3 * POLL_INTERVAL).await;
        }
    }
}

#[derive(Clone)]
pub struct Follower {
    http: reqwest::Client,
    url: String,
    setup: Digest,
    out: PathBuf,
}

impl Follower {
    pub fn new(layout: &Layout, scenario: &Scenario, out: PathBuf) -> Self {
        let http = reqwest::Client::builder().no_proxy().timeout(POLL_TIMEOUT).build();
        Self {
            http: http.expect("a client without TLS has nothing to load"),
            url: format!("http://{}/run/{}", layout.first(), layout.here()),
            setup: layout.digest(scenario),
            out,
        }
    }

    /// The notice, with its time moved on by the way back.
    async fn ask(&self) -> Option<Notice> {
        let asked = Instant::now();
        let response = self.http.get(&self.url).send().await.ok()?;
        let notice = response.json::<Option<Notice>>().await.ok()??;
        let time_s = notice.time_s.map(|time_s| time_s + asked.elapsed().as_secs_f64() / 2.0);
        Some(Notice { time_s, ..notice })
    }

    /// Waits for the first host to have a run.
    pub async fn join(&self) -> Result<Session> {
        tell!("Waiting for {}", self.url);
        let deadline = Instant::now() + JOIN_LIMIT;
        while Instant::now() < deadline {
            if let Some(Notice { session, ending: None, .. }) = self.ask().await {
                let is_same = session.setup == self.setup;
                ensure!(
                    is_same,
                    "the first host has another scenario, other options or other --hosts"
                );
                return Ok(session);
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!(StartError(format!("{} did not answer for {JOIN_LIMIT:?}", self.url)))
    }

    /// Asks for the notice, and sets the clock from the first of this run that tells the time.
    pub async fn keep_time(
        &self,
        session: &Session,
        clock: &ScenarioClock,
    ) -> Result<Option<Notice>> {
        let notice = self.ask().await;
        let time_s = notice.filter(|notice| notice.session.id == session.id).and_then(|n| n.time_s);
        if let (Some(time_s), None) = (time_s, clock.seconds()) {
            clock.set(time_s)?;
        }
        Ok(notice)
    }

    /// Waits for the end. `None` if the first host has moved on to another run.
    pub async fn follow(
        self,
        session: Session,
        clock: ScenarioClock,
        limit_s: f64,
    ) -> Result<Option<Ending>> {
        let mut heard = Instant::now();
        while clock.seconds().map_or(heard.elapsed() < JOIN_LIMIT, |time_s| time_s < limit_s) {
            if let Some(notice) = self.keep_time(&session, &clock).await? {
                heard = Instant::now();
                if notice.session.id != session.id {
                    return Ok(None);
                }
                if notice.ending.is_some() {
                    return Ok(notice.ending);
                }
                if notice.wants_figures {
                    // The next notice asks again if this fails.
                    let request = self.http.post(&self.url).json(&HostFigures::read(&self.out)?);
                    _ = request.timeout(GATHER_LIMIT).send().await;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!(StartError(format!("{} never announced the end of the run", self.url)))
    }
}
