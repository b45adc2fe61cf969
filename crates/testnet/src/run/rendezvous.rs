//! How machines agree on a run. The first host serves one read-only notice, and the others poll it.
//! Each works out its own processes and faults from the scenario, so no command crosses the network.

use super::{StartError, attendance::Attendance, layout::Layout, session::Session};
use crate::{clock::ScenarioClock, scenario::Scenario, tell};
use anyhow::{Context, Result, bail, ensure};
use axum::{Json, Router, extract::Path, routing::get};
use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{
    net::TcpListener,
    sync::watch,
    time::{Instant, sleep},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Also twice the worst error in a machine's idea of the start.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);
const JOIN_LIMIT: Duration = Duration::from_secs(600);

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
    ending: Option<Ending>,
}

#[derive(Default)]
struct Board {
    run: Option<(Session, ScenarioClock)>,
    ending: Option<Ending>,
    attendance: Attendance,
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
            let notice = async move |Path(host): Path<usize>| {
                register.send_modify(|Board { run, attendance, .. }| {
                    let now_s = run.as_ref().and_then(|(_, clock)| clock.seconds());
                    if let Some(now_s) = now_s.filter(|_| (1..hosts).contains(&host)) {
                        attendance.hear(host, now_s..now_s);
                    }
                });
                let Board { run, ending, .. } = &*board.borrow();
                Json(run.as_ref().map(|(session, clock)| Notice {
                    session: *session,
                    time_s: clock.seconds(),
                    ending: *ending,
                }))
            };
            tokio::spawn(
                axum::serve(listener, Router::new().route("/run/{host}", get(notice)))
                    .into_future(),
            );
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
}

impl Follower {
    pub fn new(layout: &Layout, scenario: &Scenario) -> Self {
        let http = reqwest::Client::builder().no_proxy().timeout(POLL_TIMEOUT).build();
        Self {
            http: http.expect("a client without TLS has nothing to load"),
            url: format!("http://{}/run/{}", layout.first(), layout.here()),
            setup: layout.digest(scenario),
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
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!(StartError(format!("{} never announced the end of the run", self.url)))
    }
}
