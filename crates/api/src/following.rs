//! What a follower exchanges with its upstreams, and says about them (`docs/followers.md`).

use lattice_protocol::{Digest, Finality, Handover, Header};
use lattice_store::ProvedPage;
use serde::{Deserialize, Serialize};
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

/// Proof that the log has come further than a validator knows.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Testimony {
    /// Consecutive, from the validator's era or an earlier one.
    #[serde(default)]
    pub handovers: Vec<Handover>,
    /// Of the era that the handovers lead to.
    pub finality: Option<Finality>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TestimonyReceipt {
    /// False if the validator had come as far already.
    pub news: bool,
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
