//! Passes a client's request on towards the validators.
//!
//! No proof covers a receipt. So a request goes to two upstreams if two are current, and a hint or a
//! refusal is passed back only if neither says otherwise. One liar can then neither swallow a submission
//! nor decide its answer.

use crate::{
    agreement::{Reply, agreed, refusal},
    follower::Follower,
    places::Place,
    timers::{HEARD_WITHIN, LEAST_FORWARDING, POLLS_APART},
    upstream::{Failure, Upstream},
};
use axum::{extract::FromRequestParts, http::request::Parts};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use lattice_api::{
    Load, Source,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Manifest, Signed};
use rand::seq::SliceRandom;
use reqwest::RequestBuilder;
use serde::de::DeserializeOwned;
use std::{
    convert::Infallible,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, timeout};

/// Lists the ids of the followers that a request has passed.
const VIA: &str = "lattice-via";
/// Each can add [`crate::timers::ROUNDS_APART`] to a question, which must be answered within 5 s.
const MOST_HOPS: usize = 16;
/// Marks the id of a follower that has asked two upstreams.
const BRANCHED: &str = "+";
/// After this many, a second upstream is asked only if it is a validator. So at most 16 copies arrive.
const MOST_BRANCHINGS: usize = 3;

/// The followers that a request has passed.
#[derive(Clone, Default)]
pub struct Via(Vec<String>);

/// Which of the current upstreams may be asked.
#[derive(Clone, Copy, PartialEq)]
pub enum Among {
    Any,
    /// Those that are nearer to a validator, from which no request comes back.
    Nearer,
    /// All the others.
    NoNearer,
}

impl Among {
    fn includes(self, hops: u8, own: u8) -> bool {
        match self {
            Self::Any => true,
            Self::Nearer => hops < own,
            Self::NoNearer => hops >= own,
        }
    }
}

impl Via {
    pub fn followers(&self) -> usize {
        self.0.len()
    }
}

impl<S: Sync> FromRequestParts<S> for Via {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let listed = parts.headers.get(VIA).and_then(|ids| ids.to_str().ok()).unwrap_or_default();
        Ok(Self(listed.split_whitespace().map(String::from).collect()))
    }
}

/// The upstreams that one request goes to.
pub struct Route<'a> {
    upstreams: Vec<&'a Upstream>,
    via: String,
    /// The answer if none of them leads anywhere.
    dead_end: ErrorCode,
}

fn no_way(code: ErrorCode) -> ErrorBody {
    code.because(format!(
        "no upstream of this follower leads to a validator within {MOST_HOPS} followers"
    ))
}

/// Why the follower can pass nothing on, if that is so.
pub fn out_of_reach(follower: &Follower) -> Option<ErrorBody> {
    (usize::from(follower.hops()) > MOST_HOPS).then(|| no_way(ErrorCode::CatchingUp))
}

impl<'a> Route<'a> {
    /// The nearest current upstream, and one other by lot. The silent come last.
    pub fn choose(
        follower: &'a Follower,
        Via(passed): &Via,
        among: Among,
    ) -> Result<Self, ErrorBody> {
        let (id, own) = (format!("{:016x}", follower.id), follower.hops());
        let is_in_reach = |&(hops, _): &(u8, _)| {
            passed.len() + usize::from(hops) < MOST_HOPS && among.includes(hops, own)
        };
        let current = follower.upstreams.iter().filter_map(|it| Some((it.distance()?, it)));
        let mut current = Vec::from_iter(current.filter(is_in_reach));
        current.shuffle(&mut rand::rng());
        current.sort_by_cached_key(|(_, upstream)| upstream.was_silent.load(Relaxed));
        let nearest = (0..current.len()).min_by_key(|&index| current[index].0);
        let nearest = nearest.filter(|_| !passed.iter().any(|it| it.starts_with(&id)));
        // Another follower must learn that this copy has reached no validator, and so has no say.
        let dead_end = if passed.is_empty() { ErrorCode::CatchingUp } else { ErrorCode::DeadEnd };
        let nearest = nearest.ok_or_else(|| no_way(dead_end))?;
        current[..=nearest].rotate_right(1);
        let may_branch =
            passed.iter().filter(|it| it.ends_with(BRANCHED)).count() < MOST_BRANCHINGS;
        let second = current.drain(1..).find(|(hops, _)| may_branch || *hops == 0);
        let id = id + second.map_or("", |_| BRANCHED);
        let upstreams = current.into_iter().chain(second).map(|(_, upstream)| upstream).collect();
        Ok(Self { upstreams, via: [&passed[..], &[id]].concat().join(" "), dead_end })
    }

    /// For a caller that asks one after the other.
    pub fn each(
        &self,
        request: impl Fn(&Upstream) -> RequestBuilder,
    ) -> Vec<(&'a Upstream, RequestBuilder)> {
        self.upstreams.iter().map(|&it| (it, request(it).header(VIA, &self.via))).collect()
    }

    /// Each upstream's answer, but for dead ends. Beside one that `is_enough`, the other has [`HEARD_WITHIN`]:
    /// a validator that hears its peers but cannot reach them stays current, and holds each request.
    pub async fn ask<T: DeserializeOwned + Send + 'static>(
        &self,
        place: Option<Place>,
        request: impl Fn(&Upstream) -> RequestBuilder,
        is_enough: impl Fn(&Result<T, Failure>) -> bool,
    ) -> Result<Vec<Result<T, Failure>>, ErrorBody> {
        let exchanges = self.each(request).into_iter().map(|(upstream, request)| {
            let (place, exchange) = (place.clone(), upstream.exchange(request));
            // It goes on when no one waits for it, or a quick liar could swallow the submission.
            let ended = tokio::spawn(exchange.inspect(move |_| drop(place)));
            ended.map(|it| it.unwrap_or_else(|stop| Err(Failure::Silent(stop.to_string()))))
        });
        self.gather(exchanges.collect(), is_enough, HEARD_WITHIN).await
    }

    /// The bytes need reach only one upstream, so the client does not wait for a slower one. That one has had
    /// no say, so there is no hint then. The block's next repeat, which is short, asks both.
    pub async fn upload(&self, block: &Signed<Manifest>, load: &Load) -> Result<Reply, ErrorBody> {
        let requests = self.each(|upstream| load.hand_over(block, upstream.post("/v1/blocks")));
        let exchanges = requests.into_iter().map(|(upstream, request)| {
            upstream.uploads.clone().send(load.length(), upstream.exchange(request))
        });
        // Only a receipt is enough. After `busy`, the client would repeat bytes that are still under way.
        let answers = self.gather(exchanges.collect(), Result::is_ok, LEAST_FORWARDING).await?;
        let is_partial = answers.iter().any(|it| matches!(it, Err(Failure::Overdue)));
        agreed(&answers).map(|reply| if is_partial { reply.without_word() } else { reply })
    }

    /// There is an exchange for each upstream. `patience` counts from their start.
    async fn gather<T>(
        &self,
        exchanges: Vec<impl Future<Output = Result<T, Failure>>>,
        is_enough: impl Fn(&Result<T, Failure>) -> bool,
        patience: Duration,
    ) -> Result<Vec<Result<T, Failure>>, ErrorBody> {
        let (asked_at, one_has_spoken) = (Instant::now(), AtomicBool::new(false));
        let (mut awaited, mut answers) = (FuturesUnordered::new(), Vec::new());
        for (rank, (upstream, exchange)) in self.upstreams.iter().zip(exchanges).enumerate() {
            awaited.push(hear(upstream, exchange, &one_has_spoken).map(move |it| (rank, it)));
            answers.push(Err(Failure::Overdue));
        }
        while !awaited.is_empty() {
            if let Ok(Some((rank, answer))) = timeout(POLLS_APART, awaited.next()).await {
                answers[rank] = answer;
            } else if asked_at.elapsed() > patience && answers.iter().any(&is_enough) {
                break;
            }
        }
        answers
            .retain(|it| !matches!(it, Err(Failure::Refused(it)) if it.code == ErrorCode::DeadEnd));
        if answers.is_empty() { Err(no_way(self.dead_end)) } else { Ok(answers) }
    }
}

/// Once one has spoken, an upstream that has stopped is taken for silent.
async fn hear<T>(
    upstream: &Upstream,
    exchange: impl Future<Output = Result<T, Failure>>,
    one_has_spoken: &AtomicBool,
) -> Result<T, Failure> {
    let (asked_at, mut exchange) = (Instant::now(), pin!(exchange));
    loop {
        if let Ok(answer) = timeout(POLLS_APART, &mut exchange).await {
            one_has_spoken.fetch_or(answer.is_ok() || refusal(&answer).is_some(), Relaxed);
            return answer;
        }
        let is_silent_again =
            upstream.was_silent.load(Relaxed) && asked_at.elapsed() > HEARD_WITHIN;
        if one_has_spoken.load(Relaxed) && (upstream.distance().is_none() || is_silent_again) {
            return Err(Failure::Silent("it has stopped answering".into()));
        }
    }
}
