//! Makes sure that the follower has all that was final a moment ago. Certificates cannot show that,
//! so it has a validator ask a quorum.

use crate::{
    follower::Follower,
    forwarding::{Among, Route, Via},
    timers::{CLAIM_PATIENCE, HEARD_WITHIN, POLLS_APART, REST_AFTER_FAILURE, ROUNDS_APART},
    upstream::Upstream,
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lattice_api::wire::{ErrorBody, ErrorCode};
use parking_lot::Mutex;
use serde::Deserialize;
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

#[derive(Deserialize)]
struct Claim {
    height: u64,
}

/// The latest question for each [`Among`]. Clients share it, so they cannot use up the follower's
/// points at its upstreams.
#[derive(Default)]
pub struct Rounds([Mutex<Option<Round>>; 2]);

struct Round {
    begins: Instant,
    outcome: Outcome,
}

type Outcome = Shared<BoxFuture<'static, Result<(), ErrorBody>>>;

pub fn unsure() -> ErrorBody {
    ErrorCode::CatchingUp.because("this follower could not make sure that it has the newest height")
}

/// Joins the next round that has yet to begin. An earlier one may miss what is final by now.
pub fn reach(follower: &Arc<Follower>, among: Among) -> Outcome {
    let (mut latest, now) = (follower.rounds.0[among as usize].lock(), Instant::now());
    if let Some(round) = latest.as_ref().filter(|round| round.begins > now) {
        return round.outcome.clone();
    }
    let begins = latest.as_ref().map_or(now, |last| now.max(last.begins + ROUNDS_APART));
    let follower = follower.clone();
    let round = tokio::spawn(async move {
        sleep_until(begins).await;
        ask(&follower, among).await
    });
    let outcome = round.map(|ended| ended.unwrap_or_else(|_| Err(unsure()))).boxed().shared();
    latest.insert(Round { begins, outcome }).outcome.clone()
}

async fn ask(follower: &Follower, among: Among) -> Result<(), ErrorBody> {
    let route = Route::choose(follower, &Via::default(), among)?;
    let is_proved = |claim: &Claim| claim.height <= follower.held().header().height;
    let claims = route.ask(None, |upstream| upstream.get("/v1/status?current=true"), is_proved);
    let claims = Vec::from_iter(claims.await?.into_iter().flatten().map(|claim| claim.height));
    _ = timeout(CLAIM_PATIENCE, follower.reach(claims.iter().copied().max().unwrap_or(0))).await;
    // A liar may name a height that no one has.
    let held = follower.held();
    let proved = claims.into_iter().filter(|&height| height <= held.newest_header().height).max();
    proved.filter(|&height| height <= held.header().height).map(drop).ok_or_else(unsure)
}

/// Does so after the start, and after each stall.
pub async fn watch(follower: &Arc<Follower>) -> Infallible {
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
            if reach(follower, Among::Any).await.is_ok() {
                follower.has_caught_up.store(true, Relaxed);
                tracing::info!(height = follower.held().header().height, "caught up");
            }
            sleep(REST_AFTER_FAILURE).await;
        }
        sleep(POLLS_APART).await;
    }
}
