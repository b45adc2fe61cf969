//! The rate limit on the way in, and the bound on unread answers on the way out.

use super::pool::{Lease, Peer, Pool};
use crate::{
    limits,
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
    points: DefaultKeyedRateLimiter<Peer>,
    requests: AtomicU32,
    unsent: Pool,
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
        _ if method == Method::POST => 1,
        "/health" => 1,
        "/v1/verdicts" | "/v1/reports" | "/v1/validators" | "/v1/genesis" | "/v1/events" => 20,
        _ => 4,
    }
}

impl Admission {
    pub fn new() -> Self {
        let quota = Quota::per_second(points(limits::POINTS_PER_SECOND))
            .allow_burst(points(limits::POINTS_BURST));
        Self {
            points: RateLimiter::keyed(quota),
            requests: AtomicU32::new(0),
            unsent: Pool::new(limits::UNSENT_BYTES),
        }
    }

    async fn charge(&self, peer: Peer, cost: u32) -> Result<(), ErrorBody> {
        if self.requests.fetch_add(1, Ordering::Relaxed).is_multiple_of(REQUESTS_BETWEEN_SWEEPS) {
            self.points.retain_recent();
        }
        let Ok(Ok(())) = self.points.check_key_n(&peer, points(cost)) else {
            tokio::time::sleep(limits::REFUSAL_DELAY).await;
            let rate = limits::POINTS_PER_SECOND;
            return Err(ErrorCode::RateLimited.because(format!(
                "this address has used its {rate} points a second, and this request costs {cost}"
            )));
        };
        Ok(())
    }

    async fn account_for(&self, peer: Peer, response: Response) -> Result<Response, ErrorBody> {
        let size = response.body().size_hint().lower() as usize;
        if size <= limits::LARGE_ANSWER_BYTES {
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
    admission.charge(peer, cost(request.method(), request.uri().path())).await?;
    admission.account_for(peer, next.run(request).await).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::IpAddr;

    #[tokio::test]
    async fn a_large_answer_counts_against_its_address_until_its_bytes_are_let_go() {
        let (admission, peer) = (Admission::new(), IpAddr::from([192, 0, 2, 1]).into());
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
