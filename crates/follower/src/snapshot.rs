//! The parts of a header's snapshot that clients can open. Each is fetched when a client first asks
//! for it, and checked against the follower's own header.

use crate::{follower::Follower, timers::REST_AFTER_FAILURE, upstream::json};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_api::{
    Source,
    wire::{ErrorBody, ErrorCode},
};
use lattice_protocol::{Finality, HeadProof, SNAPSHOT_HEIGHTS, StakeProof, Succession, WorkProof};
use serde::de::DeserializeOwned;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

#[derive(Default)]
pub struct Openings {
    pub stakes: Latest<StakeProof>,
    pub work: Latest<WorkProof>,
    pub heads: Latest<HeadProof>,
}

/// With the moment from which it may be fetched again.
pub struct Latest<T>(Mutex<(Option<T>, Instant)>);

pub trait Opening: Clone + DeserializeOwned {
    const PATH: &str;
    /// The same claim under another certificate, without handovers.
    fn under(self, finality: Finality) -> Self;
    fn finality(&self) -> &Finality;
    fn holds(&self, succession: &mut Succession) -> bool;
}

impl Opening for StakeProof {
    const PATH: &str = "/v1/stakes";

    fn under(self, finality: Finality) -> Self {
        Self { finality, handovers: Vec::new(), ..self }
    }

    fn finality(&self) -> &Finality {
        &self.finality
    }

    fn holds(&self, succession: &mut Succession) -> bool {
        succession.verify_stakes(self).is_ok()
    }
}

impl Opening for WorkProof {
    const PATH: &str = "/v1/work";

    fn under(self, finality: Finality) -> Self {
        Self { finality, handovers: Vec::new(), ..self }
    }

    fn finality(&self) -> &Finality {
        &self.finality
    }

    fn holds(&self, succession: &mut Succession) -> bool {
        succession.verify_work(self).is_ok()
    }
}

impl Opening for HeadProof {
    const PATH: &str = "/v1/heads";

    fn under(self, finality: Finality) -> Self {
        Self { finality, handovers: Vec::new(), ..self }
    }

    fn finality(&self) -> &Finality {
        &self.finality
    }

    fn holds(&self, succession: &mut Succession) -> bool {
        succession.verify_heads(self).is_ok()
    }
}

impl<T> Default for Latest<T> {
    fn default() -> Self {
        Self(Mutex::new((None, Instant::now())))
    }
}

impl<T: Opening> Latest<T> {
    /// `None` before the first snapshot.
    pub async fn get(&self, follower: &Follower) -> Result<Option<T>, ErrorBody> {
        let unproved = || {
            ErrorCode::CatchingUp.because("no upstream has opened this follower's latest snapshot")
        };
        let opened = tokio::time::timeout(crate::timers::RECEIPT_PATIENCE, async {
            let (latest, next_fetch) = &mut *self.0.lock().await;
            let snapshot = follower.held().header().snapshot;
            latest.take_if(|it| it.finality().header.snapshot != snapshot);
            if latest.is_none() {
                // Also after a failure, or a client that has hung up: each fetch costs points.
                sleep_until(*next_fetch).await;
                *next_fetch = Instant::now() + REST_AFTER_FAILURE;
                *latest = Self::fetch(follower).await;
            }
            let (latest, shown) = (latest.clone()?, follower.held().shown.clone()?);
            let is_the_same = shown.header.snapshot == latest.finality().header.snapshot;
            Some(if is_the_same { latest.under(shown) } else { latest })
        });
        match follower.held().header().height < SNAPSHOT_HEIGHTS {
            true => Ok(None),
            false => opened.await.ok().flatten().map(Some).ok_or_else(unproved),
        }
    }

    /// Only from upstreams that are nearer to a validator, so that no request goes in a circle.
    async fn fetch(follower: &Follower) -> Option<T> {
        let own = follower.hops();
        let nearer =
            follower.upstreams.iter().filter(|it| it.distance().is_some_and(|hops| hops < own));
        let requests = nearer.map(|it| it.get(T::PATH).query(&[("known_handovers", u32::MAX)]));
        let mut answers = FuturesUnordered::from_iter(requests.map(json::<T>));
        while let Some(answer) = answers.next().await {
            let held = follower.held();
            let mut signers = Succession::new(held.succession.current().clone());
            let claim = answer.ok().zip(held.shown.clone()).map(|(it, shown)| it.under(shown));
            if let Some(proved) = claim.filter(|claim| claim.holds(&mut signers)) {
                return Some(proved);
            }
        }
        None
    }
}
