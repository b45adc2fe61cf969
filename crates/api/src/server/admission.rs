//! The rate limit and the turns on the way in, and the bound on unread answers on the way out.

use super::{
    bulk::BulkReader,
    leases::{Lease, Leases, Peer},
    turns::{Turn, Turns},
    upload::receive,
};
use crate::{
    download::{Accounted, BlockPart},
    limits::{self, Capacity},
    parcel::BLOCK_HEADER,
    wire::{ErrorBody, ErrorCode},
};
use axum::{
    Extension,
    body::{Bytes, HttpBody, to_bytes},
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
};

/// The table of addresses holds those of this many requests, and those still paying off a burst.
const REQUESTS_BETWEEN_SWEEPS: u32 = 1024;

pub struct Admission {
    points_per_second: u32,
    points: DefaultKeyedRateLimiter<Peer>,
    /// Behind a proxy, the health check shares its address with every client.
    health_points: DefaultKeyedRateLimiter<Peer>,
    /// So may a witness.
    proof_points: DefaultKeyedRateLimiter<Peer>,
    /// A follower's readers must not use up the points with which it follows.
    bytes_points: DefaultKeyedRateLimiter<Peer>,
    requests: AtomicU32,
    light: Turns,
    lookup: Turns,
    finder: BulkReader,
    search: Turns,
    searcher: BulkReader,
    proof: Turns,
    checker: BulkReader,
    bulk: Turns,
    reader: BulkReader,
    unsent: Leases,
}

/// An address's work of one weight never waits for its work of another.
#[derive(Clone, Copy)]
pub enum Weight {
    /// Reads only memory. It runs on the HTTP thread, which must outlast a disk that hangs.
    Light,
    /// Reads a few verdicts at most, and may wait for a height. It has a [`BulkReader`] of its own.
    Lookup,
    /// Looks for one validator's penalties. It has a [`BulkReader`] of its own.
    Search,
    /// Checks a witness's proof, on a [`BulkReader`] that never waits for the disk.
    Proof,
    /// Grows with the history or draws a page. It runs on the [`BulkReader`].
    Bulk,
}

struct LeasedBody {
    bytes: Bytes,
    _lease: Lease,
}

impl AsRef<[u8]> for LeasedBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn points(count: u32) -> NonZeroU32 {
    NonZeroU32::new(count).expect("no limit or cost is zero")
}

fn cost(method: &Method, path: &str) -> u32 {
    match path {
        "/v1/proofs" | "/v1/shards" => 20,
        _ if method == Method::POST => 1,
        "/health" | "/live" => 1,
        _ if BlockPart::is_in(path) => 4,
        _ if path.starts_with("/v1/blocks/") => 1,
        "/v1/verdicts" | "/v1/reports" | "/v1/validators" | "/v1/genesis" | "/v1/events" => 20,
        "/v1/motions" | "/v1/handovers" | "/v1/stakes" | "/v1/work" | "/v1/heads"
        | "/v1/history" => 20,
        _ => 4,
    }
}

/// A route that is not named here counts as bulk, where it can hold up the least.
fn weight(method: &Method, path: &str) -> Weight {
    let folders = ["/v1/verdicts/", "/v1/blocks/"];
    match path {
        _ if method == Method::OPTIONS => Weight::Light,
        "/v1/proofs" => Weight::Proof,
        _ if method == Method::POST => Weight::Lookup,
        // A follower waits for its upstream.
        "/v1/stakes" | "/v1/work" | "/v1/heads" => Weight::Lookup,
        // These take their turns once they know how much they have to read.
        "/v1/events" | "/v1/history" => Weight::Light,
        "/v1/status" | "/metrics" | "/v1/blocks" | "/v1/alarms" => Weight::Light,
        _ if folders.iter().any(|folder| path.starts_with(folder)) => Weight::Lookup,
        _ if path.starts_with("/assets/") => Weight::Light,
        _ if path.starts_with("/v1/validators/") => Weight::Search,
        _ => Weight::Bulk,
    }
}

impl Admission {
    pub fn new(capacity: Capacity) -> Self {
        let quota = Quota::per_second(points(capacity.points_per_second))
            .allow_burst(points(capacity.points_burst));
        Self {
            points_per_second: capacity.points_per_second,
            points: RateLimiter::keyed(quota),
            health_points: RateLimiter::keyed(quota),
            proof_points: RateLimiter::keyed(quota),
            bytes_points: RateLimiter::keyed(quota),
            proof: Turns::default(),
            checker: BulkReader::default(),
            requests: AtomicU32::new(0),
            search: Turns::default(),
            searcher: BulkReader::default(),
            light: Turns::default(),
            lookup: Turns::default(),
            finder: BulkReader::default(),
            bulk: Turns::default(),
            reader: BulkReader::default(),
            unsent: Leases::new(capacity.unsent_bytes),
        }
    }

    async fn charge(&self, peer: Peer, cost: u32, path: &str) -> Result<(), ErrorBody> {
        if self.requests.fetch_add(1, Ordering::Relaxed).is_multiple_of(REQUESTS_BETWEEN_SWEEPS) {
            self.points.retain_recent();
            self.health_points.retain_recent();
            self.proof_points.retain_recent();
            self.bytes_points.retain_recent();
            self.proof.sweep();
            self.light.sweep();
            self.lookup.sweep();
            self.search.sweep();
            self.bulk.sweep();
        }
        let account = match path {
            "/health" | "/live" => &self.health_points,
            "/v1/proofs" => &self.proof_points,
            _ if BlockPart::is_in(path) => &self.bytes_points,
            _ => &self.points,
        };
        let Ok(Ok(())) = account.check_key_n(&peer, points(cost)) else {
            tokio::time::sleep(limits::REFUSAL_DELAY).await;
            let rate = self.points_per_second;
            return Err(ErrorCode::RateLimited.because(format!(
                "this address has used its {rate} points a second, and this request costs {cost}"
            )));
        };
        Ok(())
    }

    pub async fn turn(&self, peer: Peer, weight: Weight) -> Turn {
        match weight {
            Weight::Light => self.light.wait(peer).await,
            Weight::Lookup => self.lookup.wait(peer).await,
            Weight::Search => self.search.wait(peer).await,
            Weight::Proof => self.proof.wait(peer).await,
            Weight::Bulk => self.bulk.wait(peer).await,
        }
    }

    /// `turn` is for this `weight`. Work that waits for anything but the disk leaves its reader free.
    pub async fn perform<T: Send + 'static>(
        &self,
        turn: Turn,
        weight: Weight,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let reader = match weight {
            Weight::Light => return turn.start(work).await,
            Weight::Lookup => &self.finder,
            Weight::Proof => &self.checker,
            Weight::Search => &self.searcher,
            Weight::Bulk => &self.reader,
        };
        reader.drive(turn.start(work)).await
    }

    async fn account_for(&self, peer: Peer, response: Response) -> Result<Response, ErrorBody> {
        let size = response.body().size_hint().lower() as usize;
        if size <= limits::LARGE_ANSWER_BYTES || response.extensions().get::<Accounted>().is_some()
        {
            return Ok(response);
        }
        let lease = self.unsent.lease(peer, size).ok_or_else(|| {
            ErrorCode::Busy.because("too many large answers are waiting to be read")
        })?;
        let (head, body) = response.into_parts();
        let bytes = to_bytes(body, size).await.map_err(ErrorBody::internal)?;
        let body = Bytes::from_owner(LeasedBody { bytes, _lease: lease });
        Ok(Response::from_parts(head, body.into()))
    }
}

pub async fn admit(
    State(admission): State<Arc<Admission>>,
    Extension(peer): Extension<Peer>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorBody> {
    let (head, mut body) = request.into_parts();
    let (method, path) = (&head.method, head.uri.path());
    admission.charge(peer, cost(method, path), path).await?;
    // A block's bytes are read only once its signature has been checked.
    let has_bytes = path == "/v1/blocks" && head.headers.contains_key(BLOCK_HEADER);
    if method == Method::POST && !has_bytes {
        body = receive(path, body).await?.into();
    }
    let (is_health, weight) = (matches!(path, "/health" | "/live"), weight(method, path));
    let request = Request::from_parts(head, body);
    if is_health {
        return Ok(next.run(request).await);
    }
    let turn = tokio::time::timeout(limits::TURN_TIMEOUT, admission.turn(peer, weight)).await;
    let turn = turn.map_err(|_| {
        ErrorCode::RateLimited.because("this address has more work waiting than its share of the CPU allows; send fewer requests at once")
    })?;
    admission.account_for(peer, admission.perform(turn, weight, next.run(request)).await).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Router, body::Body, http::Uri, middleware::from_fn_with_state};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;
    use std::net::IpAddr;
    use tokio::sync::mpsc;

    #[tokio::test]
    async fn bulk_reads_hold_up_no_light_request_and_addresses_take_turns() {
        let (begin, mut begun) = mpsc::unbounded_channel();
        let (gate, held) = std::sync::mpsc::channel::<()>();
        let held = Arc::new(std::sync::Mutex::new(held));
        // Like a real read, it keeps its thread until it is done.
        let answer = move |uri: Uri| {
            if let Some(name) = uri.query() {
                begin.send(name.to_owned()).unwrap();
                _ = held.lock().unwrap().recv();
            }
            async {}
        };
        let admission = from_fn_with_state(Arc::new(Admission::new(limits::VALIDATOR)), admit);
        let service = TowerToHyperService::new(Router::new().fallback(answer).layer(admission));
        let ask = |host: u8, path: &str| {
            let peer = Peer::from(IpAddr::from([192, 0, 2, host]));
            tokio::spawn(
                service.call(Request::get(path).extension(peer).body(Body::empty()).unwrap()),
            )
        };

        let mut reads: Vec<_> = (0..20).map(|_| ask(1, "/v1/verdicts?greedy")).collect();
        assert_eq!(begun.recv().await.unwrap(), "greedy");
        reads.push(ask(2, "/?modest"));
        for path in [
            "/health",
            "/v1/status",
            "/metrics",
            "/v1/verdicts/0/1",
            "/v1/blocks/0/1",
            "/v1/validators/0",
        ] {
            for host in [1, 2] {
                assert_eq!(ask(host, path).await.unwrap().unwrap().status(), 200);
            }
        }
        assert!(begun.is_empty());
        drop(gate);
        assert_eq!(begun.recv().await.unwrap(), "modest");
        for read in reads {
            assert_eq!(read.await.unwrap().unwrap().status(), 200);
        }
    }

    #[tokio::test]
    async fn a_read_that_hangs_holds_up_neither_health_nor_status() {
        for (method, path) in
            [("GET", "/v1/verdicts/0/1"), ("GET", "/v1/blocks/0/1"), ("POST", "/v1/blocks")]
        {
            let (begin, mut begun) = mpsc::unbounded_channel();
            let (gate, held) = std::sync::mpsc::channel::<()>();
            let held = Arc::new(std::sync::Mutex::new(held));
            let answer = move |uri: Uri| {
                if uri.query().is_some() {
                    begin.send(()).unwrap();
                    let waited = held.lock().unwrap().recv_timeout(limits::HEAD_TIMEOUT);
                    assert_eq!(waited, Err(std::sync::mpsc::RecvTimeoutError::Disconnected));
                }
                async {}
            };
            let admission = from_fn_with_state(Arc::new(Admission::new(limits::VALIDATOR)), admit);
            let service = TowerToHyperService::new(Router::new().fallback(answer).layer(admission));
            let ask = |method: &str, path: &str| {
                let request = Request::builder().method(method).uri(path);
                let request = request.extension(Peer::from(IpAddr::from([192, 0, 2, 1])));
                tokio::spawn(service.call(request.body(Body::empty()).unwrap()))
            };

            let reads = [(); 2].map(|()| ask(method, &format!("{path}?hangs")));
            begun.recv().await;
            for path in ["/health", "/v1/status", "/metrics"] {
                assert_eq!(ask("GET", path).await.unwrap().unwrap().status(), 200);
            }
            drop(gate);
            for read in reads {
                assert_eq!(read.await.unwrap().unwrap().status(), 200);
            }
        }
    }

    #[tokio::test]
    async fn an_address_that_has_used_its_points_still_gets_its_health_check() {
        let peer = Peer::from(IpAddr::from([192, 0, 2, 1]));
        // Points that do not come back while the test runs.
        let quota = Quota::per_hour(points(1)).allow_burst(points(4));
        let admission =
            Admission { points: RateLimiter::keyed(quota), ..Admission::new(limits::VALIDATOR) };
        let admission = from_fn_with_state(Arc::new(admission), admit);
        let service =
            TowerToHyperService::new(Router::new().fallback(async || ()).layer(admission));
        for (path, status) in [("/v1/status", 200), ("/v1/status", 429), ("/health", 200)] {
            let request = Request::get(path).extension(peer).body(Body::empty()).unwrap();
            assert_eq!(service.call(request).await.unwrap().status(), status, "{path}");
        }
    }

    #[tokio::test]
    async fn a_large_answer_counts_against_its_address_until_its_bytes_are_let_go() {
        let (admission, peer) =
            (Admission::new(limits::VALIDATOR), IpAddr::from([192, 0, 2, 1]).into());
        let answer = |bytes| admission.account_for(peer, Response::new(vec![0; bytes].into()));
        let half = limits::UNSENT_BYTES.capacity / 2;
        let queued = to_bytes(answer(half).await.unwrap().into_body(), half).await.unwrap();
        let refusal = answer(limits::LARGE_ANSWER_BYTES + 1).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Busy);
        assert!(answer(limits::LARGE_ANSWER_BYTES).await.is_ok());
        drop(queued);
        assert!(answer(half).await.is_ok());
    }
}
