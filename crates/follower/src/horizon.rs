//! Makes sure that the follower has all that was final a moment ago. Certificates cannot show that,
//! so it has a validator ask a quorum.

use crate::{
    follower::Follower,
    forwarding::{Via, ask},
    timers::{CLAIM_PATIENCE, HEARD_WITHIN, POLLS_APART, REST_AFTER_FAILURE},
    upstream::Upstream,
};
use lattice_api::wire::{ErrorBody, ErrorCode};
use serde::Deserialize;
use std::{convert::Infallible, sync::atomic::Ordering::Relaxed};
use tokio::time::{sleep, timeout};

#[derive(Deserialize)]
struct Claim {
    height: u64,
}

pub async fn reach(follower: &Follower, via: &Via) -> Result<(), ErrorBody> {
    let claims = ask::<Claim>(follower, via, |upstream| upstream.get("/v1/status?current=true"));
    let claims = Vec::from_iter(claims.await?.into_iter().flatten().map(|claim| claim.height));
    _ = timeout(CLAIM_PATIENCE, follower.reach(claims.iter().copied().max().unwrap_or(0))).await;
    // A liar may name a height that no one has.
    let held = follower.held();
    let proved = claims.into_iter().filter(|&height| height <= held.newest_header().height).max();
    proved.filter(|&height| height <= held.header().height).map(drop).ok_or_else(|| {
        ErrorCode::CatchingUp
            .because("this follower could not make sure that it has the newest height")
    })
}

/// Does so after the start, and after each stall.
pub async fn watch(follower: &Follower) -> Infallible {
    // Otherwise the quickest upstream would have the only say.
    while !follower.upstreams.iter().all(Upstream::has_been_tried)
        && follower.started.elapsed() < HEARD_WITHIN
    {
        sleep(POLLS_APART).await;
    }
    loop {
        if follower.is_stalled() {
            if follower.has_caught_up.swap(false, Relaxed) {
                tracing::warn!("no upstream shows a new height");
            }
        } else if !follower.has_caught_up.load(Relaxed) {
            if reach(follower, &Via::default()).await.is_ok() {
                follower.has_caught_up.store(true, Relaxed);
                tracing::info!(height = follower.held().header().height, "caught up");
            }
            sleep(REST_AFTER_FAILURE).await;
        }
        sleep(POLLS_APART).await;
    }
}
