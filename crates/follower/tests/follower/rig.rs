//! Upstreams and followers on loopback.

use crate::mock::{self, Mock};
use axum::{
    Json, Router,
    body::to_bytes,
    extract::Request,
    middleware::{Next, from_fn},
    response::IntoResponse,
    routing::post,
};
use lattice_api::{
    client::Client,
    following::{Stretch, Testimony, UpstreamState},
    wire::{ErrorCode, Outcome, Receipt, Status, WaitsFor},
};
use lattice_follower::Follower;
use lattice_protocol::{Block, Committee, Decision, Digest, Report, Signed, Succession, Verdict};
use lattice_store::{MemoryDisk, StoreError};
use parking_lot::Mutex;
use std::{
    ops::{Deref, Range},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{net::TcpListener, task::JoinHandle, time::sleep};

/// What the upstreams have said, in a receipt that rightly claims nothing itself.
pub fn hinted(receipt: Receipt) -> Outcome {
    assert_eq!((receipt.status, receipt.waits_for), (Outcome::Pending, Some(WaitsFor::Proof)));
    receipt.hint.unwrap().status
}

pub fn genesis() -> Arc<Committee> {
    mock::genesis(4, 4)
}

pub fn verdict(sequence: u64) -> Verdict {
    Verdict {
        sequence,
        shard: (sequence % 4) as u16,
        slot: (sequence / 4) as u32,
        digest: Digest::of(&[&sequence.to_be_bytes()]),
        decision: Decision::Accept,
        reason: None,
        slashed: Vec::new(),
        penalties: Some(Vec::new()),
        alarm: None,
        disputed: false,
        logged_us: sequence,
        disputed_us: None,
        closed_us: sequence + 1,
        reports: Vec::new(),
        extension: <_>::default(),
    }
}

pub fn verdicts(sequences: Range<u64>) -> Vec<Verdict> {
    sequences.map(verdict).collect()
}

/// The limit only keeps a failing test from hanging.
pub async fn until(mut holds: impl FnMut() -> bool) {
    for _ in 0..3000 {
        if holds() {
            return;
        }
        sleep(Duration::from_millis(40)).await;
    }
    panic!("it never got there");
}

pub async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

/// A proxy that gives its requests to these nodes in turn. Returns its URL.
pub async fn in_turn(nodes: [&Validator; 2]) -> String {
    let (urls, turn) = (nodes.map(|it| it.url.clone()), Arc::new(AtomicUsize::new(0)));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let pass = async move |request: Request| {
        let url = format!("{}{}", urls[turn.fetch_add(1, Relaxed) % 2], request.uri());
        let (head, body) = request.into_parts();
        let request = http.request(head.method, url).headers(head.headers);
        let answer = request.body(to_bytes(body, usize::MAX).await.unwrap()).send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    let (listener, url) = listen().await;
    tokio::spawn(lattice_api::serve(listener, Router::new().fallback(pass)));
    url
}

#[derive(Default)]
pub struct Conduct {
    pub lie: Option<fn(&mut Stretch)>,
    pub hangs: bool,
    pub serves_only_history: bool,
    pub refuses_history: Option<ErrorCode>,
    pub refuses: Option<ErrorCode>,
    /// Its blocks get no answer.
    pub holds_shard: Option<u16>,
    /// It holds each request for a status this long, and then names this height, or none.
    pub claims: Option<(Duration, Option<u64>)>,
    pub knows_of_fork: bool,
    /// How many requests for a status have come.
    pub statuses: usize,
    /// Likewise for the history.
    pub polls: usize,
    /// It serves the history of this one, as if its own came late.
    pub delayed: Option<String>,
    pub blocks: Vec<Block>,
    pub testimonies: Vec<Testimony>,
}

pub struct Validator {
    mock: Arc<Mock>,
    pub url: String,
    pub conduct: Arc<Mutex<Conduct>>,
}

impl Deref for Validator {
    type Target = Arc<Mock>;

    fn deref(&self) -> &Arc<Mock> {
        &self.mock
    }
}

impl Validator {
    pub async fn with(genesis: &Arc<Committee>, verdicts: &[Verdict]) -> Self {
        let mock = Mock::new(genesis, Arc::new(MemoryDisk::new()));
        mock.grow(verdicts);
        Self::of(&mock).await
    }

    /// Another that serves the same history.
    pub async fn of(mock: &Arc<Mock>) -> Self {
        let conduct = Arc::<Mutex<Conduct>>::default();
        let [for_blocks, for_proofs, for_all] = [(); 3].map(|()| conduct.clone());
        let take_block = async move |Json(block): Json<Signed<Block>>| {
            for_blocks.lock().blocks.push(block.message);
            if for_blocks.lock().holds_shard == Some(block.message.shard) {
                std::future::pending::<()>().await;
            }
            if let Some(code) = for_blocks.lock().refuses {
                return Err(code.because("it says so"));
            }
            Ok(Receipt { status: Outcome::Counted, ..Receipt::pending(block.message.reference()) })
        };
        let take_report = async |Json(report): Json<Signed<Report>>| Receipt {
            status: Outcome::Repeat,
            ..Receipt::pending(report.message.block)
        };
        let take_proof = async move |Json(it)| for_proofs.lock().testimonies.push(it);
        let misbehave = move |request: Request, next: Next| {
            let Conduct { lie, hangs, serves_only_history, refuses_history, .. } = *for_all.lock();
            let is_history = request.uri().path() == "/v1/history";
            let is_status = request.uri().path() == "/v1/status";
            for_all.lock().statuses += usize::from(is_status);
            let claims = for_all.lock().claims.filter(|_| is_status);
            let tells_of_fork = is_status && for_all.lock().knows_of_fork;
            for_all.lock().polls += usize::from(is_history);
            let delayed = for_all.lock().delayed.clone().filter(|_| is_history);
            let lie = lie.filter(|_| is_history);
            async move {
                if hangs || (serves_only_history && !is_history) {
                    return std::future::pending().await;
                }
                if let Some(code) = refuses_history.filter(|_| is_history) {
                    return code.because("it says so").into_response();
                }
                if tells_of_fork {
                    return r#"{"height": 0, "fork": {}}"#.into_response();
                }
                if let Some((time, height)) = claims {
                    sleep(time).await;
                    let status = height.map(|height| Json(Status { height, ..Status::default() }));
                    return status.ok_or(ErrorCode::CatchingUp.because("unsure")).into_response();
                }
                if let Some(url) = delayed {
                    let http = reqwest::Client::builder().no_proxy().build().unwrap();
                    let answer = http.get(format!("{url}{}", request.uri())).send().await.unwrap();
                    return answer.bytes().await.unwrap().into_response();
                }
                let response = next.run(request).await;
                let Some(lie) = lie else { return response };
                let body = to_bytes(response.into_body(), usize::MAX).await.unwrap();
                let mut stretch = postcard::from_bytes(&body).unwrap();
                lie(&mut stretch);
                postcard::to_stdvec(&stretch).unwrap().into_response()
            }
        };
        let others = Router::new()
            .route("/v1/blocks", post(take_block))
            .route("/v1/reports", post(take_report))
            .route("/v1/proofs", post(take_proof));
        let (listener, url) = listen().await;
        tokio::spawn(lattice_api::serve(listener, mock.router(others).layer(from_fn(misbehave))));
        Self { mock: mock.clone(), url, conduct }
    }

    /// Makes empty heights until this holds.
    pub async fn run_until(&self, mut holds: impl FnMut() -> bool) {
        until(|| {
            self.grow(&[]);
            holds()
        })
        .await;
    }
}

pub struct Running {
    follower: Arc<Follower>,
    pub client: Client,
    pub task: JoinHandle<StoreError>,
}

impl Deref for Running {
    type Target = Follower;

    fn deref(&self) -> &Follower {
        &self.follower
    }
}

impl Running {
    pub async fn behind(upstreams: &[&str]) -> Self {
        Self::on(&genesis(), &Arc::new(MemoryDisk::new()), upstreams).await
    }

    pub async fn on(genesis: &Arc<Committee>, disk: &Arc<MemoryDisk>, upstreams: &[&str]) -> Self {
        Self::at(listen().await, genesis, disk, upstreams)
    }

    pub fn at(
        (listener, url): (TcpListener, String),
        genesis: &Arc<Committee>,
        disk: &Arc<MemoryDisk>,
        upstreams: &[&str],
    ) -> Self {
        let upstreams = Vec::from_iter(upstreams.iter().map(ToString::to_string));
        let follower = Follower::open(genesis.clone(), disk.clone(), &upstreams, || 0).unwrap();
        let router = lattice_follower::router(follower.clone(), lattice_follower::capacity(1024));
        tokio::spawn(lattice_api::serve(listener, router));
        Self { task: tokio::spawn(follower.clone().run()), follower, client: Client::new(&url) }
    }

    pub fn state(&self, upstream: usize) -> UpstreamState {
        self.status().upstreams[upstream].state
    }

    pub fn is_ready_with(&self, count: u64) -> bool {
        let status = self.status();
        status.ready && status.verdict_count == count && status.damage.is_none()
    }

    /// All that it serves, each verdict checked against the genesis alone.
    pub async fn served(&self, genesis: &Arc<Committee>) -> Vec<Verdict> {
        let (mut succession, mut all) = (Succession::new(genesis.clone()), Vec::new());
        while (all.len() as u64) < self.status().verdict_count {
            if self.status().era > 0 {
                self.client.follow(&mut succession).await.unwrap();
            }
            let known = succession.handovers().len();
            for each in self
                .client
                .proved_verdicts_beyond(known, all.len() as u64, 1000)
                .await
                .unwrap()
                .verdicts
            {
                succession.verify(&each.proof, &each.verdict).unwrap();
                all.push(each.verdict);
            }
        }
        all
    }
}
