//! Passes a client's request on towards the validators.
//!
//! No proof covers a receipt. So a request goes to two upstreams if two are current, and a last word
//! is passed back only if neither says otherwise. One liar can then neither swallow a submission nor
//! decide its receipt.

use crate::{
    follower::Follower,
    timers::LEAST_FORWARDING,
    upstream::{Failure, Upstream, json},
};
use axum::{extract::FromRequestParts, http::request::Parts};
use futures::future::join_all;
use lattice_api::{
    Lease, Peer,
    wire::{ErrorBody, ErrorCode, Outcome},
};
use rand::seq::SliceRandom;
use reqwest::RequestBuilder;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// Lists the ids of the followers that a request has passed.
const VIA: &str = "lattice-via";
const MOST_HOPS: usize = 8;
/// Marks the id of a follower that has asked two upstreams.
const BRANCHED: &str = "+";
/// After this many, a second upstream is asked only if it is a validator. So at most 16 copies arrive.
const MOST_BRANCHINGS: usize = 3;

/// Where a request comes from. The default is the follower itself.
#[derive(Default)]
pub struct Via {
    client: Option<Peer>,
    followers: Vec<String>,
}

/// What receipts of all kinds have in common. The follower knows the rest itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Word {
    pub status: Outcome,
    #[serde(default)]
    pub conflicting: bool,
}

impl<S: Sync> FromRequestParts<S> for Via {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        let listed = parts.headers.get(VIA).and_then(|ids| ids.to_str().ok()).unwrap_or_default();
        let followers = listed.split_whitespace().map(String::from).collect();
        Ok(Self { client: parts.extensions.get().copied(), followers })
    }
}

/// The answers of the nearest current upstream, and of one other by lot. The silent come last.
pub async fn ask<T: DeserializeOwned>(
    follower: &Follower,
    via: &Via,
    request: impl Fn(&Upstream) -> RequestBuilder,
) -> Result<Vec<Result<T, Failure>>, ErrorBody> {
    let (id, passed) = (format!("{:016x}", follower.id), via.followers.len());
    let is_in_reach = |(hops, _): &(u8, _)| passed + usize::from(*hops) < MOST_HOPS;
    let current = follower.upstreams.iter().filter_map(|it| Some((it.distance()?, it)));
    let mut current = Vec::from_iter(current.filter(is_in_reach));
    current.shuffle(&mut rand::rng());
    current.sort_by_cached_key(|(_, upstream)| upstream.was_silent.load(Relaxed));
    let nearest = (0..current.len()).min_by_key(|&index| current[index].0);
    let nearest = nearest.filter(|_| !via.followers.iter().any(|it| it.starts_with(&id)));
    let nearest = nearest.ok_or_else(|| {
        ErrorCode::CatchingUp.because(format!(
            "no upstream of this follower leads to a validator within {MOST_HOPS} followers"
        ))
    })?;
    current[..=nearest].rotate_right(1);
    let may_branch =
        via.followers.iter().filter(|it| it.ends_with(BRANCHED)).count() < MOST_BRANCHINGS;
    let second = current.drain(1..).find(|(hops, _)| may_branch || *hops == 0);
    let id = id + second.map_or("", |_| BRANCHED);
    current.extend(second);
    let _place = via.client.map(|client| take_place(follower, client)).transpose()?;
    let ids = [&via.followers[..], &[id]].concat().join(" ");
    let requests =
        Vec::from_iter(current.iter().map(|(_, upstream)| request(upstream).header(VIA, &ids)));
    let answers = join_all(requests.into_iter().map(json)).await;
    for ((_, upstream), answer) in current.iter().zip(&answers) {
        upstream.was_silent.store(matches!(answer, Err(Failure::Silent(_))), Relaxed);
    }
    Ok(answers)
}

fn take_place(follower: &Follower, client: Peer) -> Result<Arc<Lease>, ErrorBody> {
    let place = follower.forwarded.lease(client, 1).map(Arc::new);
    let place = place
        .ok_or_else(|| ErrorCode::Busy.because("this follower is forwarding too many requests"))?;
    let kept = place.clone();
    tokio::spawn(async move {
        tokio::time::sleep(LEAST_FORWARDING).await;
        drop(kept);
    });
    Ok(place)
}

pub async fn submit(
    follower: &Follower,
    via: &Via,
    path: &str,
    body: &impl Serialize,
) -> Result<Word, ErrorBody> {
    agreed(ask(follower, via, |upstream| upstream.post(path).json(body)).await?)
}

pub fn unanswered() -> ErrorBody {
    ErrorCode::CatchingUp.because("no upstream of this follower could answer; send it again")
}

fn agreed(answers: Vec<Result<Word, Failure>>) -> Result<Word, ErrorBody> {
    use ErrorCode::{BadSignature, Busy, Refused, SlotTaken, UnknownBlock};
    // Other failures are about the upstream, and say nothing of the submission.
    let opinions = answers.into_iter().filter_map(|answer| match answer {
        Ok(word) => Some(Ok(word)),
        Err(Failure::Refused(it))
            if matches!(it.code, BadSignature | Busy | Refused | SlotTaken | UnknownBlock) =>
        {
            Some(Err(it))
        }
        Err(_) => None,
    });
    let may_change = |opinion: &Result<Word, ErrorBody>| match opinion {
        Ok(word) => word.status == Outcome::Pending,
        Err(refusal) => matches!(refusal.code, Busy | UnknownBlock),
    };
    let both = |one: Result<Word, ErrorBody>, other: Result<Word, ErrorBody>| match (&one, &other) {
        _ if may_change(&one) => one,
        _ if may_change(&other) => other,
        (Err(a), Err(b)) if a.code == b.code => one,
        (Ok(a), Ok(b)) if a == b => one,
        // The one that says `counted` had yet to see the height that has it.
        (Ok(a), Ok(b)) if a.repeated() == b.repeated() => Ok(a.repeated()),
        _ => Err(ErrorCode::CatchingUp
            .because("this follower's upstreams give different answers; send it again")),
    };
    opinions.reduce(both).unwrap_or_else(|| Err(unanswered()))
}

impl Word {
    fn repeated(self) -> Self {
        let status = if self.status == Outcome::Counted { Outcome::Repeat } else { self.status };
        Self { status, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ErrorCode::*;
    use Outcome::*;

    #[test]
    fn a_last_word_is_passed_on_only_if_no_upstream_says_otherwise() {
        for (one, other, expected) in [
            (Ok(Counted), Ok(Counted), Ok(Counted)),
            (Ok(Counted), Ok(Repeat), Ok(Repeat)),
            (Ok(Counted), Ok(Pending), Ok(Pending)),
            (Ok(Counted), Ok(Late), Err(CatchingUp)),
            (Ok(Counted), Err(Busy), Err(Busy)),
            (Ok(Counted), Err(BadSignature), Err(CatchingUp)),
            (Ok(Counted), Err(RateLimited), Ok(Counted)),
            (Err(Refused), Err(Refused), Err(Refused)),
            (Err(Refused), Err(SlotTaken), Err(CatchingUp)),
            (Err(Internal), Err(NotFound), Err(CatchingUp)),
        ] {
            for pair in [[one, other], [other, one]] {
                let answers = pair.map(|answer| match answer {
                    Ok(status) => Ok(Word { status, conflicting: false }),
                    Err(code) => Err(Failure::Refused(code.because(""))),
                });
                let outcome = agreed(answers.into()).map(|it| it.status).map_err(|it| it.code);
                assert_eq!(outcome, expected, "{pair:?}");
            }
        }
    }
}
