//! What a follower exchanges with its upstreams, and says about them (`docs/followers.md`).

use crate::{
    history::fill_page,
    wire::{ErrorBody, ErrorCode},
};
use lattice_node::Continuation;
use lattice_protocol::{Change, Committee, Digest, Finality, Handover, Header, ProofError, era_of};
use lattice_store::ProvedPage;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StretchQuery {
    /// The first verdict that the follower needs.
    #[param(default = 0)]
    pub from: u64,
    /// How many handovers it has.
    #[param(default = 0)]
    pub known_handovers: u64,
    /// The answer waits up to a second for a later view than this, unless it has verdicts.
    pub after_view: Option<u64>,
    /// Prove the verdicts in the tree of this many, in place of the newest.
    pub size: Option<u64>,
    /// Give the first run of verdicts before this one that the node can prove. It looks at 2,000 at most.
    pub until: Option<u64>,
    /// Give only the hash of verdict `from`, proved in the tree of `size`, if the node has that proof.
    pub leaf: Option<bool>,
    /// Give only the peaks of the tree of `size`, if the node has them.
    pub peaks: Option<bool>,
    /// Give only a run of verdicts before `until`, proved in the tree of `size` or by an old certificate.
    pub remnant: Option<bool>,
}

/// What a follower asks for in place of a [`Stretch`], to get past lost verdicts or to get them back.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    Leaf,
    Peaks,
    Remnant,
}

impl StretchQuery {
    pub const SEARCHED_VERDICTS: u64 = 2000;

    pub(crate) fn searched(&self) -> Range<u64> {
        let furthest = self.from.saturating_add(Self::SEARCHED_VERDICTS);
        self.from..self.until.unwrap_or(furthest).min(furthest)
    }

    pub fn of_part(part: Part, sequences: Range<u64>, size: u64) -> Self {
        let [leaf, peaks, remnant] =
            [Part::Leaf, Part::Peaks, Part::Remnant].map(|it| (it == part).then_some(true));
        let (from, until, size) = (sequences.start, Some(sequences.end), Some(size));
        Self { from, until, size, leaf, peaks, remnant, ..Self::default() }
    }
}

/// The next part of the history, under one certificate. It travels in postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stretch {
    /// The id of the history that the sender follows.
    pub history: Digest,
    /// How many followers lie between the receiver and a validator, by the sender's word.
    pub hops: u8,
    pub handovers: Vec<Handover>,
    /// `None` if more handovers lead to it than fit.
    pub finality: Option<Finality>,
    /// Proved under [`Self::tip`]. `None` if that has no verdict that was asked for.
    pub page: Option<ProvedPage>,
}

impl Stretch {
    /// The newest header that it certifies.
    pub fn tip(&self) -> Option<&Header> {
        let finalized = self.finality.as_ref().map(|finality| &finality.header);
        finalized.or(self.handovers.last().map(|handover| &handover.header))
    }
}

/// Proof that the log has come further than a node knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Testimony {
    /// Consecutive, from the node's era or an earlier one.
    #[serde(default)]
    pub handovers: Vec<Handover>,
    /// Of the era that the handovers lead to.
    pub finality: Option<Finality>,
    /// How that era ended, where its handover is too long to be sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ending: Option<Ending>,
    /// Proof that the node's history was given up, as `courier/letter.rs` in `lattice-node` has it. It comes alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub continued: Option<Continuation>,
}

/// A handover without its changes. It proves that its era has ended, but not who has the seats now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ending {
    pub head: Handover,
    /// The digest of the changes that are left out.
    #[schema(value_type = String)]
    pub changes: Digest,
}

impl From<Handover> for Ending {
    fn from(handover: Handover) -> Self {
        let changes = Change::digest_of(&handover.changes);
        Self { head: Handover { changes: Vec::new(), ..handover }, changes }
    }
}

impl Testimony {
    /// As many of the `handovers` after the first `known` as fit, and `finality` if they lead to it.
    pub fn within(
        most_bytes: usize,
        known: u64,
        handovers: impl Iterator<Item = Handover>,
        finality: Option<Finality>,
    ) -> Self {
        let consecutive = handovers.zip(known..).take_while(|(it, era)| it.era() == *era);
        let handovers = fill_page(consecutive.map(|(it, _)| it), most_bytes);
        let reached = known.saturating_add(handovers.len() as u64);
        Self {
            handovers,
            finality: finality.filter(|it| era_of(it.header.view) <= reached),
            ..Self::default()
        }
    }

    pub fn is_empty(&self) -> bool {
        self.handovers.is_empty() && self.finality.is_none() && self.ending.is_none()
    }

    /// What it proves beyond `committee` and `known_view`, up to its first false part, and the
    /// answer for its sender. `committee` follows the handovers.
    ///
    /// Whoever keeps that news pays for each true part once, and for a lie with one certificate's check.
    pub fn news(
        self,
        committee: &mut Arc<Committee>,
        known_view: u64,
    ) -> (Self, Result<TestimonyReceipt, ErrorBody>) {
        let mut news = Self::default();
        let checked = self.check_into(&mut news, committee, known_view);
        let receipt = checked.map(|()| TestimonyReceipt { news: !news.is_empty() });
        (news, receipt.map_err(|cause| ErrorCode::BadSignature.because(cause)))
    }

    fn check_into(
        mut self,
        news: &mut Self,
        committee: &mut Arc<Committee>,
        known_view: u64,
    ) -> Result<(), ProofError> {
        self.handovers.retain(|handover| handover.era() >= committee.era());
        for handover in self.handovers {
            handover.verify_head(committee, Change::digest_of(&handover.changes))?;
            Committee::follow(committee, &handover)?;
            news.handovers.push(handover);
        }
        let is_new = |view| view > known_view && era_of(view) >= committee.era();
        let finality = self.finality.filter(|finality| is_new(finality.header.view));
        finality.iter().try_for_each(|it| it.verify(committee))?;
        news.finality = finality;
        let ending = self.ending.filter(|it| is_new(it.head.header.view));
        ending.iter().try_for_each(|it| it.head.verify_head(committee, it.changes))?;
        // Padding could make it too long to pass on.
        news.ending = ending.map(|it| Ending { head: Ending::from(it.head).head, ..it });
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TestimonyReceipt {
    /// False if the node had come as far already.
    pub news: bool,
}

impl TestimonyReceipt {
    pub fn for_continuation(is_true: bool) -> Result<Self, ErrorBody> {
        let cause = "it does not prove that this node's history was given up";
        is_true.then_some(Self { news: true }).ok_or_else(|| ErrorCode::BadSignature.because(cause))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum UpstreamState {
    /// It has all that the follower has.
    Current,
    /// It is behind the follower, or says that it is catching up.
    Lagging,
    /// It does not answer in time.
    #[default]
    Down,
    /// It has sent what no honest node would.
    Lying,
    /// It follows another network, or another history of this one.
    Foreign,
    /// It has proved a history that conflicts with the follower's.
    Rival,
}

impl UpstreamState {
    pub const ALL: [Self; 6] =
        [Self::Current, Self::Lagging, Self::Down, Self::Lying, Self::Foreign, Self::Rival];
}

/// It has no address, since a follower's status is public and its upstreams need not be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpstreamStatus {
    pub state: UpstreamState,
    /// The last height that it has shown.
    pub height: u64,
    /// How many followers lie between this one and a validator, by its word.
    pub hops: u8,
    /// How often it has lied since the follower started.
    pub lies: u64,
}
