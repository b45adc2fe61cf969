//! The sum of a certificate's keys, in as few additions as its signers allow.

use crate::Signers;
use blst::{
    MultiPoint, blst_p2_affine,
    min_sig::{AggregatePublicKey, PublicKey},
};

/// The seats of one byte of [`Signers`].
const GROUP: usize = 8;

#[derive(Clone, Debug)]
pub(crate) struct VotingKeys {
    /// By seat. A vacant one has the point at infinity, which adds nothing to a sum.
    keys: Vec<PublicKey>,
    /// Those who sit a view out have neighbouring seats, so most of the absent are whole groups.
    group_sums: Vec<PublicKey>,
    total: AggregatePublicKey,
}

pub(crate) fn sum<'a>(keys: impl IntoIterator<Item = &'a PublicKey>) -> AggregatePublicKey {
    let points = Vec::from_iter(keys.into_iter().map(|&key| blst_p2_affine::from(key)));
    match points.is_empty() {
        true => AggregatePublicKey::from_public_key(&PublicKey::default()),
        false => points.add().into(),
    }
}

impl VotingKeys {
    pub fn new(keys: Vec<PublicKey>) -> Self {
        let group_sums = Vec::from_iter(keys.chunks(GROUP).map(|it| sum(it).to_public_key()));
        Self { keys, total: sum(&group_sums), group_sums }
    }

    pub fn get(&self, seat: usize) -> PublicKey {
        self.keys[seat]
    }

    /// Seats between the last one and this become vacant ones.
    pub fn set(&mut self, seat: usize, key: PublicKey) {
        self.keys.resize_with(self.keys.len().max(seat + 1), PublicKey::default);
        self.group_sums.resize_with(self.keys.len().div_ceil(GROUP), PublicKey::default);
        let mut change = sum([&key]);
        change.sub_aggregate(&sum([&std::mem::replace(&mut self.keys[seat], key)]));
        self.total.add_aggregate(&change);
        change.add_aggregate(&sum([&self.group_sums[seat / GROUP]]));
        self.group_sums[seat / GROUP] = change.to_public_key();
    }

    /// Sums whichever is fewer: the signers' keys, or the others' keys to take from the total.
    pub fn sum_of(&self, signers: &Signers) -> PublicKey {
        let bytes = signers.as_bytes().iter().copied().chain(std::iter::repeat(0));
        if signers.count() * 2 <= self.keys.len() {
            return self.sum_where(bytes).to_public_key();
        }
        let mut key = self.total;
        key.sub_aggregate(&self.sum_where(bytes.map(|byte| !byte)));
        key.to_public_key()
    }

    fn sum_where(&self, bits: impl Iterator<Item = u8>) -> AggregatePublicKey {
        let mut terms = Vec::new();
        for ((keys, whole), bits) in self.keys.chunks(GROUP).zip(&self.group_sums).zip(bits) {
            let chosen = keys.iter().zip(0..).filter(|(_, bit)| bits >> bit & 1 == 1);
            match bits {
                u8::MAX => terms.push(whole),
                _ => terms.extend(chosen.map(|(key, _)| key)),
            }
        }
        sum(terms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blst::min_sig::SecretKey;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn every_sum_is_that_of_its_keys_one_by_one_while_seats_change() {
        let mut rng = StdRng::seed_from_u64(1);
        let key = |seed: [u8; 32]| SecretKey::key_gen(&seed, &[]).unwrap().sk_to_pk();
        let mut plain = Vec::from_iter((0..21).map(|_| key(rng.random())));
        let mut keys = VotingKeys::new(plain.clone());
        plain.resize(60, PublicKey::default());
        for round in 0..300 {
            let seat = rng.random_range(0..22 + round / 8);
            plain[seat] = if rng.random() { key(rng.random()) } else { PublicKey::default() };
            keys.set(seat, plain[seat]);
            let (share, gap) = ([0.1, 0.7, 1.0][round % 3], rng.random_range(0..60));
            let seats = (0..60).filter(|&seat| plain[usize::from(seat)] != PublicKey::default());
            let signers: Signers = seats
                .filter(|it| !(gap..gap + 16).contains(it) && rng.random_bool(share))
                .collect();
            let mut expected = AggregatePublicKey::from_public_key(&PublicKey::default());
            for signer in signers.iter() {
                expected.add_public_key(&plain[usize::from(signer)], false).unwrap();
            }
            assert_eq!(keys.sum_of(&signers), expected.to_public_key(), "round {round}");
        }
    }
}
