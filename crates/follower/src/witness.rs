//! Shows upstreams how far the log had come, since their disks may have gone back to snapshots
//! (`docs/recovery.md`).
//!
//! A follower that is shown such a proof checks it, and then shows it as its own. So it passes
//! through any number of followers, and ends in a circle when it is news to none.

use crate::{
    follower::{Follower, blocking},
    timers::REST_AFTER_FAILURE,
    upstream::{Failure, Upstream, json},
    vault::Held,
};
use lattice_api::{
    following::{
        Testimony, TestimonyReceipt,
        UpstreamState::{Down, Foreign, Lagging},
    },
    limits::TESTIMONY_BYTES,
    wire::{ErrorBody, Status},
};
use lattice_node::{Continuation, PastCommittees, Wait};
use lattice_protocol::{Anchor, Committee, Finality, Handover, Header};
use parking_lot::Mutex;
use std::{convert::Infallible, io, sync::Arc};
use tokio::time::sleep;

/// What clients have proved beyond the vault. It comes without verdicts, so nothing shows that it
/// continues the follower's own history, and it is neither stored nor served. Its witness repeats
/// it after a restart.
#[derive(Default)]
pub struct Hearsay {
    heard: Mutex<Arc<Heard>>,
    past_committees: PastCommittees,
}

#[derive(Clone, Default)]
struct Heard {
    proof: Testimony,
    /// The one that its handovers lead to.
    committee: Option<Arc<Committee>>,
}

impl Heard {
    fn header(&self) -> Header {
        let ended = self.proof.ending.as_ref().map(|it| it.head.header);
        let finalized = ended.or(self.proof.finality.as_ref().map(|it| it.header));
        finalized.or(self.proof.handovers.last().map(|it| it.header)).unwrap_or_default()
    }

    /// The stored ones after the first `known`, and then those that it was only told.
    fn handovers(&self, held: &Held, known: u64) -> impl Iterator<Item = Handover> {
        let stored = held.succession.current().era();
        let own = held.succession.handovers(known..stored).map_while(Result::ok);
        let heard = self.proof.handovers.iter().filter(move |it| it.era() >= known.max(stored));
        own.chain(heard.cloned())
    }

    /// For a node that has the first `known` handovers.
    fn testimony(&self, held: &Held, known: u64) -> Testimony {
        let handovers = self.handovers(held, known);
        let part = Testimony::within(TESTIMONY_BYTES, known, handovers, self.newest(held));
        let reached = known.saturating_add(part.handovers.len() as u64);
        Testimony {
            ending: self.proof.ending.clone().filter(|it| it.head.era() == reached),
            ..part
        }
    }

    fn newest(&self, held: &Held) -> Option<Finality> {
        held.shown.iter().chain(&self.proof.finality).max_by_key(|it| it.header.view).cloned()
    }
}

impl Hearsay {
    fn heard(&self) -> Arc<Heard> {
        self.heard.lock().clone()
    }

    pub fn height(&self) -> u64 {
        self.heard().header().height
    }

    /// The server checks one proof at a time.
    pub fn hear(&self, held: &Held, testimony: Testimony) -> Result<TestimonyReceipt, ErrorBody> {
        let (heard, own) = (self.heard(), held.succession.current());
        if let Some(shown) = testimony.continued {
            let is_true = shown.is_true(&held.succession, &self.past_committees);
            if is_true {
                Arc::make_mut(&mut self.heard.lock()).proof.continued = Some(shown);
            }
            return TestimonyReceipt::for_continuation(is_true);
        }
        let later = heard.committee.as_ref().filter(|it| it.era() > own.era());
        let mut committee = later.unwrap_or(own).clone();
        let (news, receipt) =
            testimony.news(&mut committee, heard.header().view.max(held.header().view));
        if !news.is_empty() {
            let earlier = heard.proof.handovers.iter().filter(|it| it.era() >= own.era());
            let handovers = earlier.cloned().chain(news.handovers).collect();
            let continued = heard.proof.continued.clone();
            let proof = Testimony { handovers, continued, ..news };
            *self.heard.lock() = Arc::new(Heard { proof, committee: Some(committee) });
        }
        receipt
    }
}

pub async fn testify(follower: &Follower, upstream: &Upstream) -> Infallible {
    let mut has_failed = false;
    loop {
        // One that gives no history may be damaged or crowded, and take a proof all the same.
        if matches!(upstream.status().state, Lagging | Down | Foreign)
            && has_anything_to_show(follower)
            && let Ok(status) = json::<Status>(upstream.get("/v1/status")).await
        {
            let shown = show(follower, upstream, &status).await.map_err(|it| it.to_string());
            let written = write_past(follower, &status).await;
            let failure =
                shown.and(written.map_err(|it| format!("cannot send letters: {it}"))).err();
            if let Some(cause) = failure.as_ref().filter(|_| !has_failed) {
                upstream.warn("is behind, and has not taken this follower's proof", cause);
            }
            has_failed = failure.is_some();
        }
        // At a steady pace, these requests could stay in step with a proxy that takes its nodes in turn.
        sleep(REST_AFTER_FAILURE.mul_f64(rand::random_range(0.1..2.0))).await;
    }
}

/// A follower of 0.6.0 hands a later release's proof on at once, and does not say whether its validator has
/// joined. If not, that one stops and tells no peer. So each validator gets a letter of its own.
async fn write_past(follower: &Follower, upstream: &Status) -> io::Result<()> {
    let (held, heard) = (follower.held(), follower.hearsay.heard());
    let is_lacking = |it: &Finality| is_beyond(upstream, it) && upstream.height < it.header.height;
    let finality = heard.newest(&held).filter(is_lacking);
    if finality.is_none() || !upstream.is_follower() || !follower.is_stalled() {
        return Ok(());
    }
    let handovers = heard.proof.handovers.clone();
    let proof = lattice_node::Testimony { handovers, finality, ..<_>::default() };
    lattice_node::write_to_all_seats((*held.succession).clone(), proof, rand::random()).await
}

/// Whether the node runs 0.6.0, and the proof is of a later release.
fn is_beyond(status: &Status, proof: &Finality) -> bool {
    status.version.starts_with("0.6.") && proof.header.version > 6
}

/// A new follower's questions would only take a thin line from its first page.
fn has_anything_to_show(follower: &Follower) -> bool {
    let (held, heard) = (follower.held(), follower.hearsay.heard());
    held.header().height.max(heard.header().height) > 0
        || heard.proof.continued.is_some()
        || !held.succession.first().genesis().anchors.is_empty()
}

async fn show(follower: &Follower, upstream: &Upstream, status: &Status) -> Result<(), Failure> {
    let (held, heard) = (follower.held(), follower.hearsay.heard());
    let (genesis, theirs) = (held.succession.first(), status.history.unwrap_or(status.network));
    let Some(nth) = genesis.histories().iter().position(|it| *it == theirs) else { return Ok(()) };
    // A snapshot may bring back an earlier genesis file.
    let anchor = genesis.genesis().anchors.get(nth);
    show_log(upstream, status, (&held, &heard), anchor).await?;
    // If it reaches the anchor, only this stops it. It comes last, since 0.6.0 refuses it.
    let has_earlier_file = anchor.is_some();
    let continued = blocking(move || match has_earlier_file {
        true => Continuation::after(nth, &held.succession, heard.newest(&held)),
        false => heard.proof.continued.clone(),
    });
    if let continued @ Some(_) = continued.await {
        let proof = Testimony { continued, ..Testimony::default() };
        json::<TestimonyReceipt>(upstream.post("/v1/proofs").json(&proof)).await?;
    }
    Ok(())
}

/// A validator of 0.6.0 stops at a later release's proof. It passes that on only if it has joined, and the
/// rest of a quorum that has gone back to snapshots with it must hear of it too.
fn would_keep_it_to_itself(status: &Status, proof: &Finality) -> bool {
    let is_joining = matches!(status.wait, Some(Wait::Quorum { .. } | Wait::Intact { .. }));
    let has_joined = status.ready || (status.wait.is_some() && !is_joining);
    is_beyond(status, proof) && !status.is_follower() && !has_joined
}

/// As far as the `anchor`, if that has ended the upstream's history.
async fn show_log(
    upstream: &Upstream,
    status: &Status,
    (held, heard): (&Arc<Held>, &Arc<Heard>),
    anchor: Option<&Anchor>,
) -> Result<(), Failure> {
    let reached = held.header().height.max(heard.header().height);
    if status.height >= anchor.map_or(reached, |it| it.header.height)
        || heard.newest(held).is_some_and(|it| would_keep_it_to_itself(status, &it))
    {
        return Ok(());
    }
    let mut known = status.era;
    loop {
        let (held, heard, anchor) = (held.clone(), heard.clone(), anchor.cloned());
        let part = blocking(move || match anchor {
            Some(anchor) => testimony_until(anchor, &held, &heard, known),
            None => heard.testimony(&held, known),
        })
        .await;
        let send = |part: &_| json::<TestimonyReceipt>(upstream.post("/v1/proofs").json(part));
        // Behind a proxy, the request after a laggard's status goes to another node.
        if !send(&part).await.is_ok_and(|receipt| receipt.news)
            && let Err(failure) = send(&part).await
        {
            // A handover may be too long for a request, or for a thin line. Its head stops a rollback too.
            let ending = Some(part.handovers.into_iter().next().ok_or(failure)?.into());
            return send(&Testimony { ending, ..Testimony::default() }).await.map(drop);
        }
        // A validator's next status says where to go on. A follower's has only what it serves.
        if !status.is_follower() || part.finality.is_some() || part.handovers.is_empty() {
            return Ok(());
        }
        known += part.handovers.len() as u64;
    }
}

/// For a node of the history that `anchor` ended, which has the first `known` handovers.
fn testimony_until(anchor: Anchor, held: &Held, heard: &Heard, known: u64) -> Testimony {
    let Anchor { header, view, parent_view, certificate, .. } = anchor;
    let kept = heard.handovers(held, known).take_while(|it| it.view <= view);
    // Only a handover is finalized in a later view than its own.
    let finality = (view == header.view).then_some(Finality { header, parent_view, certificate });
    Testimony::within(TESTIMONY_BYTES, known, kept, finality)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Certificate, ERA_VIEWS, Genesis, HexBytes, Rules, Secret, VoteKind};
    use lattice_store::{MemoryDisk, StoredSuccession};

    #[test]
    fn an_earlier_history_is_shown_the_handovers_that_were_only_heard() {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let genesis = Genesis::for_test(1, rules, |seat| format!("10.0.0.{seat}:1"));
        let genesis = Arc::new(Committee::new(genesis).unwrap());
        let succession = StoredSuccession::open(genesis, Arc::new(MemoryDisk::new())).unwrap();
        let held = Held { succession: succession.into(), newest: None, shown: None, fork: None };

        let vote = Secret::test_validator(1, 0).vote(&VoteKind::Finalize.message(
            6,
            &<_>::default(),
            9,
            8,
            &<_>::default(),
        ));
        let certificate = Certificate::aggregate(&[(0, vote)]).unwrap();
        let header = |era| Header { view: era * ERA_VIEWS + 9, ..Header::default() };
        let handovers = [0, 1].map(header).map(|header| Handover {
            header,
            view: header.view,
            parent_view: 8,
            certificate: certificate.clone(),
            stakes: <_>::default(),
            state: <_>::default(),
            changes: Vec::new(),
        });
        let proof = Testimony { handovers: handovers.to_vec(), ..Testimony::default() };
        let anchor = Anchor {
            header: header(2),
            view: header(2).view,
            parent_view: 8,
            certificate,
            notarized: None,
            salt: HexBytes([0; 32]),
            era_ends: <_>::default(),
            forked: <_>::default(),
            kept_roots: <_>::default(),
        };
        let shown = testimony_until(anchor, &held, &Heard { proof, committee: None }, 0);
        assert_eq!(shown.handovers, handovers);
        assert_eq!(shown.finality.map(|it| it.header), Some(header(2)));
    }
}
