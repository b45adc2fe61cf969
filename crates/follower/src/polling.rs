//! Asks one upstream for what comes next, over and over.
//!
//! All upstreams are asked at once, and the first true answer counts. So one that dies, hangs or
//! lags costs no time, and there is nothing to switch.

use crate::{
    certified::Certified,
    follower::{Follower, blocking},
    gaps::{Leap, leap},
    judge::{Objection, Start, judge},
    timers::{
        PASSED_OVER_AFTER, POLLS_APART, REST_AFTER_FAILURE, REST_AFTER_LIE, REST_AFTER_LOSING,
    },
    upstream::{Failure, Upstream},
};
use futures::future::select_ok;
use lattice_api::{
    following::{Stretch, StretchQuery, UpstreamState},
    wire::ErrorCode,
};
use lattice_protocol::{Committee, Digest, ProofError};
use lattice_store::{StoreError, StoredSuccession};
use std::{convert::Infallible, fmt::Display, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

pub async fn poll(follower: &Arc<Follower>, upstream: &Upstream) -> Result<Infallible, StoreError> {
    let mut polling = Polling { follower, upstream, lacks: None };
    loop {
        sleep(polling.ask().await?).await;
    }
}

struct Polling<'a> {
    follower: &'a Arc<Follower>,
    upstream: &'a Upstream,
    /// The last verdict that it could not give, and since when.
    lacks: Option<(u64, Instant)>,
}

impl Polling<'_> {
    /// Returns how long to leave the upstream alone.
    async fn ask(&mut self) -> Result<Duration, StoreError> {
        let (asked_at, held, from) =
            (Instant::now(), self.follower.held(), self.follower.archive.len());
        let (known_handovers, after_view) =
            (held.succession.current().era(), Some(held.header().view));
        let heard_of = self.follower.hearsay.height();
        let query = StretchQuery { from, known_handovers, after_view, ..<_>::default() };
        // A proxy that takes its nodes in turn could give every single poll to the same bad one.
        let has_failed = self.upstream.has_been_tried()
            && matches!(self.upstream.status().state, UpstreamState::Lagging | UpstreamState::Down);
        let copies = 1 + u32::from(has_failed);
        let answers = copies * self.follower.upstreams.len() as u32;
        let copies = (0..copies).map(|_| Box::pin(self.upstream.stretch_among(query, answers)));
        let answer = select_ok(copies).await.map(|(stretch, _)| stretch);
        let (stretch, start) = match answer {
            Ok(stretch) => (stretch, Start::At(from)),
            Err(failure) => match self.leap_if_due(&failure, query).await {
                Some((stretch, leap)) => (stretch, Start::Past(from, leap)),
                None => return Ok(self.note_failure(failure)),
            },
        };
        if let Some(difference) = self.difference(stretch.history) {
            return Ok(self.note(UpstreamState::Foreign, difference));
        }
        let (tip, hops) = (stretch.tip().copied().unwrap_or_default(), stretch.hops);
        let taken = self.follower.write(move |vault| {
            match judge(&vault.held, &vault.archive, start, stretch) {
                Ok(addition) => vault.add(addition).map(Ok),
                Err(objection) => Ok(Err(objection)),
            }
        });
        let has_brought_more = match taken.await? {
            Ok(has_brought_more) => has_brought_more,
            Err(Objection::Overtaken | Objection::Outdated) => false,
            Err(Objection::Unsigned(cause @ ProofError::BeforeFork)) => {
                return Ok(self.note(UpstreamState::Lagging, cause));
            }
            Err(Objection::False(cause)) => return Ok(self.note(UpstreamState::Lying, cause)),
            Err(Objection::Rival(rival)) => return self.raise_alarm(*rival).await,
            Err(Objection::Suspect(rival)) => return self.look_into(*rival).await,
            Err(Objection::Unsigned(cause)) => {
                return match self.rival_handover().await {
                    Some(rival) => self.look_into(rival).await,
                    None => Ok(self.note(UpstreamState::Lying, cause)),
                };
            }
            Err(Objection::Store(StoreError::Corrupt { .. })) => return Ok(REST_AFTER_FAILURE),
            Err(Objection::Store(failure)) => return Err(failure),
        };
        self.upstream.note_place(tip.height, hops);
        // It has had a second to reach the height that the follower had when it asked.
        let is_behind = tip.height < held.newest_header().height;
        // A client may well be a few heights ahead of an upstream that moves.
        let stands_behind = tip.height <= held.header().height && tip.height < heard_of;
        if (is_behind || stands_behind) && !has_brought_more {
            return Ok(
                self.note(UpstreamState::Lagging, format_args!("it is at height {}", tip.height))
            );
        }
        self.upstream.note(UpstreamState::Current, "");
        Ok(match has_brought_more {
            true => Duration::ZERO,
            false if tip.verdict_count > self.follower.archive.len() => REST_AFTER_LOSING,
            false => POLLS_APART.saturating_sub(asked_at.elapsed()),
        })
    }

    async fn leap_if_due(
        &mut self,
        failure: &Failure,
        query: StretchQuery,
    ) -> Option<(Stretch, Leap)> {
        let Failure::Refused(refusal) = failure else { return None };
        self.lacks.take_if(|(verdict, _)| *verdict != query.from);
        let (_, since) = self.lacks.get_or_insert((query.from, Instant::now()));
        let is_a_lack = matches!(refusal.code, ErrorCode::Damaged | ErrorCode::CatchingUp);
        // Scattered losses must not each cost that wait.
        let is_due = since.elapsed() >= PASSED_OVER_AFTER || self.follower.archive.missing() > 0;
        if !(is_a_lack && is_due && self.follower.is_stalled()) {
            return None;
        }
        let has_news = |(stretch, leap): &(Stretch, Leap)| {
            stretch.page.is_some() || leap.tree.is_some() || !stretch.handovers.is_empty()
        };
        leap(self.follower, self.upstream, query).await.filter(has_news)
    }

    fn note(&self, state: UpstreamState, cause: impl Display) -> Duration {
        self.upstream.note(state, cause);
        let is_honest = matches!(state, UpstreamState::Lagging | UpstreamState::Down);
        if is_honest { REST_AFTER_FAILURE } else { REST_AFTER_LIE }
    }

    fn note_failure(&self, failure: Failure) -> Duration {
        match &failure {
            Failure::Garbled => self.note(UpstreamState::Lying, failure),
            Failure::Refused(refusal) if refusal.code == ErrorCode::CatchingUp => {
                self.note(UpstreamState::Lagging, failure)
            }
            Failure::Refused(refusal) if refusal.code == ErrorCode::NotFound => self.note(
                UpstreamState::Down,
                "it has no /v1/history: check its URL, and that its release is 0.5.0 or later",
            ),
            _ => self.note(UpstreamState::Down, failure),
        }
    }

    fn difference(&self, theirs: Digest) -> Option<String> {
        let ours = *self.follower.held().succession.first().history();
        (ours != theirs).then(|| {
            format!("it follows network or history {theirs}, and the genesis file is of {ours}")
        })
    }

    /// Raises the alarm if a quorum has signed it.
    async fn look_into(&self, rival: Certified) -> Result<Duration, StoreError> {
        let succession = self.follower.held().succession.clone();
        let checked = blocking(move || {
            committee_of(&succession, rival.era())
                .map(|committee| rival.verify(&committee).map(|()| rival))
        });
        match checked.await {
            Some(Ok(rival)) => self.raise_alarm(rival).await,
            Some(Err(cause)) => Ok(self.note(UpstreamState::Lying, cause)),
            None => Ok(REST_AFTER_FAILURE),
        }
    }

    async fn raise_alarm(&self, rival: Certified) -> Result<Duration, StoreError> {
        let height = rival.header().height;
        self.follower.write(|vault| vault.note_rival(rival)).await?;
        Ok(self.note(
            UpstreamState::Rival,
            format_args!("its height {height} conflicts with this history"),
        ))
    }

    /// The first of the upstream's handovers that is not the follower's.
    async fn rival_handover(&self) -> Option<Certified> {
        let (ours, mut era) = (self.follower.held().succession.clone(), 0);
        while era < ours.current().era() {
            let query = StretchQuery { from: u64::MAX, known_handovers: era, ..<_>::default() };
            let theirs = self.upstream.stretch(query).await.ok()?.handovers;
            let (eras, ours) = (era..era + theirs.len() as u64, ours.clone());
            era = Some(eras.end).filter(|_| !eras.is_empty())?;
            let first_other = blocking(move || {
                let mut pairs = theirs.into_iter().zip(ours.handovers(eras).map_while(Result::ok));
                pairs.find(|(theirs, ours)| {
                    theirs.era() == ours.era() && theirs.header != ours.header
                })
            });
            if let Some((theirs, _)) = first_other.await {
                return Some(Certified::Ending(theirs));
            }
        }
        None
    }
}

/// It reads every handover before that era. `None` if one of those is damaged.
fn committee_of(succession: &StoredSuccession, era: u64) -> Option<Arc<Committee>> {
    let mut committee = succession.first().clone();
    for handover in succession.handovers(0..era) {
        Committee::follow(&mut committee, &handover.ok()?).ok()?;
    }
    Some(committee)
}
