//! Makes sure that the follower has all that was final a moment ago. Certificates cannot show that,
//! so it has a validator ask a quorum.

use crate::{
    follower::Follower,
    forwarding::{Among, Route, Via},
    places::{Errand, Place},
    timers::{
        CLAIM_PATIENCE, DETOUR_AFTER, HEARD_WITHIN, POLLS_APART, REST_AFTER_FAILURE, ROUNDS_APART,
    },
    upstream::Upstream,
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, select_ok},
};
use lattice_api::{
    Peer,
    wire::{ErrorBody, ErrorCode},
};
use parking_lot::Mutex;
use serde::Deserialize;
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

#[derive(Deserialize)]
struct Claim {
    height: u64,
}

/// The latest question among any upstreams, and among the nearer. Clients share it, so they cannot use
/// up the follower's points at its upstreams.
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
        ask(&follower, Route::choose(&follower, &Via::default(), among)?, None).await
    });
    let outcome = round.map(|ended| ended.unwrap_or_else(|_| Err(unsure()))).boxed().shared();
    latest.insert(Round { begins, outcome }).outcome.clone()
}

/// For a client's question, which has passed these followers.
///
/// A shared question cannot list those, so other followers share only one that goes to nearer upstreams.
/// If those are slow, each question also takes a detour through the rest. From there on it is shared no
/// more, and its list ends any circle.
pub async fn reach_for(follower: &Arc<Follower>, via: &Via, client: Peer) -> Result<(), ErrorBody> {
    let alone = async |among| {
        let route = Route::choose(follower, via, among)?;
        ask(follower, route, Some(follower.places.take(client, Errand::Unsigned)?)).await
    };
    match via.followers() {
        0 => reach(follower, Among::Any).await,
        1 => {
            let (nearer, asked_at) = (reach(follower, Among::Nearer), Instant::now());
            let detour = async {
                _ = timeout(DETOUR_AFTER, nearer.clone()).await;
                let outcome = alone(Among::NoNearer).await;
                // Otherwise a quick liar on the detour would have the only say.
                _ = timeout_at(asked_at + HEARD_WITHIN, nearer.clone()).await;
                outcome
            };
            select_ok([nearer.clone().boxed(), detour.boxed()]).await.map(drop)
        }
        _ => alone(Among::Any).await,
    }
}

async fn ask(follower: &Follower, route: Route<'_>, place: Option<Place>) -> Result<(), ErrorBody> {
    let is_proved = |claim: &Result<Claim, _>| {
        claim.as_ref().is_ok_and(|it| it.height <= follower.held().header().height)
    };
    let claims = route.ask(place, |upstream| upstream.get("/v1/status?current=true"), is_proved);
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
