//! A validator's lot for leading one term. The lowest that is shown wins.
//!
//! It is a verifiable random function of the term and the era's *seed*, which is drawn after the
//! era's keys are fixed. So no one can choose their lot or foresee another's, and a validator that
//! is down shows none.

use lattice_protocol::{Beacon, Committee, Digest, Secret, ValidatorId};
use serde::{Deserialize, Serialize};

/// About this many tickets count in each term. With a third down or silent, one term in 3,000 has
/// none, and times out.
const CANDIDATES: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub term: u64,
    pub holder: ValidatorId,
    beacon: Beacon,
}

/// Tickets are shown a term ahead, so they must not give away the beacons that seed draws.
/// Nor may those of a history that was given up foretell the next one's.
fn domain(committee: &Committee, seed: &Digest) -> Digest {
    let continued = Some(committee.history()).filter(|&history| history != committee.id());
    Digest::of(&[b"lattice-leader", &seed.0, continued.map_or(&[], |history| &history.0)])
}

fn rank_of(lot: Digest, committee: &Committee) -> u32 {
    let [high, low, ..] = lot.0;
    (u32::from(u16::from_be_bytes([high, low])) * u32::from(committee.rules().validators)) >> 16
}

impl Ticket {
    /// `None` if this validator is no candidate in that term.
    pub fn draw(
        committee: &Committee,
        seed: &Digest,
        holder: ValidatorId,
        secret: &Secret,
        term: u64,
    ) -> Option<Self> {
        let domain = domain(committee, seed);
        let is_candidate = || rank_of(secret.beacon_seed(&domain, term), committee) < CANDIDATES;
        // Among so few, all are.
        (u32::from(committee.rules().validators) <= CANDIDATES || is_candidate()).then(|| Self {
            term,
            holder,
            beacon: secret.beacon(&domain, term),
        })
    }

    pub fn beats(&self, other: &Self) -> bool {
        self.beacon.seed() < other.beacon.seed()
    }

    /// How many validators are expected to hold a better ticket.
    pub(crate) fn rank(&self, committee: &Committee) -> u32 {
        rank_of(self.beacon.seed(), committee)
    }

    pub(crate) fn is_valid(&self, committee: &Committee, seed: &Digest) -> bool {
        let member = committee.genesis().validators.get(usize::from(self.holder));
        self.rank(committee) < CANDIDATES
            && committee.seats().contains(self.holder)
            && member.is_some_and(|member| {
                self.beacon.is_of(&member.identity.draw_key, &domain(committee, seed), self.term)
            })
    }
}
