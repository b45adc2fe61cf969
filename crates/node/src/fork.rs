//! What a node knows of a rival history. Only more faults than the budget can bring one about.
//!
//! The node keeps its own history whatever the rival shows. If that goes on growing, one stray
//! validator has harmed no one. If only the rival grows, this node is the stray one, and is *outrun*.

use crate::timers::{DEAF_FOR, OUTRUN_AFTER, SUSPECTS_APART};
use lattice_ordering::CertifiedBallot;
use lattice_protocol::{Certificate, Digest, Finality, Header, VoteKind};
use serde::{Deserialize, Serialize};
use std::fmt;
use tokio::time::Instant;
use utoipa::ToSchema;

/// A history that has stopped can still show its last few finalizations.
const OUTRUN_BY_VIEWS: u32 = 3;
const REMEMBERED_RIVALS: usize = 16;

/// A quorum's certificate on a batch that does not fit this node's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rival {
    /// Whether the votes are finalize votes. Only releases up to 0.4.0 kept notarize votes.
    pub is_final: bool,
    pub view: u64,
    pub parent_view: u64,
    /// The digest of the batch's header.
    #[schema(value_type = String)]
    pub header: Digest,
    pub certificate: Certificate,
    /// That header and its ancestors, newest first, as far as this node saw them.
    pub headers: Vec<Header>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Fork {
    /// What was final here when the first conflict was seen.
    pub ours: Option<Finality>,
    pub rival: Rival,
    /// The rival history grows and this node's does not, so the node has stopped following.
    pub is_outrun: bool,
}

impl Fork {
    pub(crate) fn our_view(&self) -> u64 {
        self.ours.as_ref().map_or(0, |ours| ours.header.view)
    }
}

impl Rival {
    pub(crate) fn new(
        CertifiedBallot { ballot, certificate }: CertifiedBallot,
        headers: Vec<Header>,
    ) -> Self {
        let (is_final, view) = (ballot.kind == VoteKind::Finalize, ballot.view);
        let (parent_view, header) = (ballot.parent_view, ballot.header);
        Self { is_final, view, parent_view, header, certificate, headers }
    }
}

impl fmt::Display for Fork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Rival { is_final, view, header, .. } = &self.rival;
        let did = if *is_final { "finalized" } else { "notarized" };
        write!(
            f,
            "the log has forked: a quorum {did} {header} in view {view}, which conflicts with "
        )?;
        match self.ours.as_ref().map(|ours| ours.header) {
            Some(ours) => write!(f, "{}, final here in view {}", ours.digest(), ours.view)?,
            None => write!(f, "the verdicts that this node holds")?,
        }
        if self.is_outrun {
            write!(f, "; this node has stopped following, and serves only its own history")?;
        }
        Ok(())
    }
}

/// The rival's certificates since our own last finalization.
struct Challenge {
    since: Instant,
    view: u64,
    /// How many have each raised `view`.
    views: u32,
}

#[derive(Default)]
pub struct ForkWatch {
    fork: Option<Fork>,
    challenge: Option<Challenge>,
    /// The latest batches that were found to conflict, newest first.
    rivals: Vec<Digest>,
    deaf_until: Option<Instant>,
    /// An old finalization whose header is being fetched.
    pub suspect: Option<CertifiedBallot>,
    last_suspected: Option<Instant>,
}

impl ForkWatch {
    pub fn new(fork: Option<Fork>, now: Instant) -> Self {
        let deaf_until = fork.as_ref().filter(|fork| fork.is_outrun).map(|_| now);
        Self { fork, deaf_until, ..Self::default() }
    }

    pub fn fork(&self) -> Option<&Fork> {
        self.fork.as_ref()
    }

    pub fn is_outrun(&self) -> bool {
        self.fork.as_ref().is_some_and(|fork| fork.is_outrun)
    }

    pub fn is_rival(&self, digest: &Digest) -> bool {
        self.rivals.contains(digest)
    }

    pub fn is_deaf(&self, now: Instant) -> bool {
        self.deaf_until.is_some_and(|until| now < until)
    }

    pub fn may_vote(&self, now: Instant) -> bool {
        self.deaf_until.is_none_or(|until| now >= until + DEAF_FOR)
    }

    /// Whether it is time to look into another old finalization.
    pub fn may_suspect(&mut self, now: Instant) -> bool {
        let may = self.last_suspected.is_none_or(|at| now - at >= SUSPECTS_APART);
        if may {
            self.last_suspected = Some(now);
        }
        may
    }

    /// Returns whether [`Self::fork`] has changed.
    pub fn note_conflict(&mut self, ours: Option<Finality>, rival: Rival, now: Instant) -> bool {
        let (before, mut is_outrun) = (self.fork.clone(), self.is_outrun());
        self.rivals.insert(0, rival.header);
        self.rivals.truncate(REMEMBERED_RIVALS);
        // A quorum whose disks have gone back notarizes rivals in its hold, and this node is then
        // the witness that stops it. Its operator must not be told to reset it.
        if !rival.is_final {
            return false;
        }
        let challenge = self.challenge.get_or_insert(Challenge { since: now, view: 0, views: 0 });
        if rival.view > challenge.view {
            (challenge.view, challenge.views) = (rival.view, challenge.views + 1);
            is_outrun |=
                challenge.views >= OUTRUN_BY_VIEWS && now - challenge.since >= OUTRUN_AFTER;
        }
        self.deaf_until = is_outrun.then_some(now + DEAF_FOR);
        self.fork.take_if(|fork| !fork.rival.is_final);
        self.fork.get_or_insert(Fork { ours, rival, is_outrun }).is_outrun = is_outrun;
        self.fork != before
    }

    /// Our own history has grown.
    pub fn note_progress(&mut self) {
        (self.challenge, self.deaf_until) = (None, None);
        self.fork.iter_mut().for_each(|fork| fork.is_outrun = false);
    }
}
