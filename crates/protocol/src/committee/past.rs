//! Who voted in each earlier era, at the cost of one key for each that has ever served.

use super::Committee;
use crate::{Certificate, Change, Handover, Seats, ValidatorId, bls};
use blst::min_sig::PublicKey;

/// From this era on, a seat has this key, or is vacant.
type Tenure = (u64, Option<PublicKey>);

/// A forger chooses the era that it claims. So the keys are decoded once, and no check reads a handover.
pub struct PastVoters {
    era: u64,
    /// By seat, oldest first.
    tenures: Vec<Vec<Tenure>>,
}

impl PastVoters {
    pub fn new(first: &Committee) -> Self {
        let tenure = |seat| {
            let key = first.seats.contains(seat).then(|| first.voting_keys.get(seat.into()));
            vec![(first.era, key)]
        };
        let seats = 0..first.seats.id_space() as ValidatorId;
        Self { era: first.era, tenures: seats.map(tenure).collect() }
    }

    /// The latest that it knows.
    pub fn era(&self) -> u64 {
        self.era
    }

    /// By the true handover that ended that era.
    pub fn follow(&mut self, handover: &Handover) {
        self.era += 1;
        for change in &handover.changes {
            let (seat, key) = match (change.new_identity(), change) {
                (Some((seat, new)), _) => (seat, PublicKey::uncompress(&new.voting_key.0).ok()),
                (None, &Change::VacateSeat { validator }) => (validator, None),
                _ => continue,
            };
            let seat = usize::from(seat);
            self.tenures.resize_with(self.tenures.len().max(seat + 1), Vec::new);
            self.tenures[seat].push((self.era, key));
        }
    }

    fn key(&self, seat: ValidatorId, era: u64) -> Option<&PublicKey> {
        let tenures = self.tenures.get(usize::from(seat))?;
        tenures[..tenures.partition_point(|&(from, _)| from <= era)].last()?.1.as_ref()
    }

    /// Whether the seat has the same key in the latest era as it had in that one.
    pub fn has_kept_key(&self, seat: ValidatorId, era: u64) -> bool {
        self.key(seat, era).is_some_and(|key| Some(key) == self.key(seat, self.era))
    }

    /// Whether a quorum of that era signed `message`.
    pub fn verify_certificate(&self, era: u64, message: &[u8], certificate: &Certificate) -> bool {
        let Certificate { signers, signature } = certificate;
        let seats = Seats::among(self.tenures.len() as u16, |seat| self.key(seat, era).is_some());
        let keys: Option<Vec<_>> = signers.iter().map(|seat| self.key(seat, era)).collect();
        keys.filter(|_| seats.has_quorum(signers)).is_some_and(|keys| {
            let key = bls::sum(keys).to_public_key();
            bls::verify(&signature.0, bls::SIGNING_DOMAIN, message, &key)
        })
    }
}
