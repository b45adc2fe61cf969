//! One 32-byte secret gives a validator its four keys; a shard's producer uses only the first.

mod proof;
pub(crate) mod shared_work;

pub use proof::KeyProof;

use crate::{
    Beacon, BlsSignature, Digest, HexBytes, Signed, Statement, VoteSignature, bls, points,
};
use commonware_codec::DecodeExt;
use commonware_cryptography_curve25519::signing::SigningKey;
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

const TEST_MARK: &[u8; 21] = b"lattice-test-network:";

/// The public half of a [`Secret`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// Ed25519: signs blocks, reports and proposals.
    #[schema(value_type = String)]
    pub signing_key: HexBytes<32>,
    /// BLS12-381 in G2: signs votes.
    #[schema(value_type = String)]
    pub voting_key: HexBytes<96>,
    /// X25519: authenticates datagrams.
    #[schema(value_type = String)]
    pub link_key: HexBytes<32>,
    /// sr25519: makes the randomness for draws when this validator leads.
    #[schema(value_type = String)]
    pub draw_key: HexBytes<32>,
    /// The voting key's signature on all four keys. Without it, a key made from other people's
    /// keys could forge a certificate.
    #[schema(value_type = String)]
    pub possession: BlsSignature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    #[error("its proof of possession is wrong")]
    Possession,
    #[error("its {0} is not a valid public key")]
    Key(&'static str),
}

impl Identity {
    /// What its keys are remembered by, so that none serves twice.
    pub fn key_digests(&self) -> [Digest; 4] {
        self.each_key().map(|key| Digest::of(&[key]))
    }

    pub fn each_key(&self) -> [&[u8]; 4] {
        [&self.signing_key.0, &self.voting_key.0, &self.link_key.0, &self.draw_key.0]
    }

    pub fn shares_a_key_with(&self, other: &Self) -> bool {
        self.each_key().iter().any(|key| other.each_key().contains(key))
    }

    pub(crate) fn keys(&self) -> Vec<u8> {
        self.each_key().concat()
    }

    /// Checks the proof of possession, and that each key is one that a secret gives.
    pub fn check(&self) -> Result<(), IdentityError> {
        let checks = [
            (self.has_voting_key_signed(&self.possession, &self.keys()), IdentityError::Possession),
            (points::is_signing_key(&self.signing_key), IdentityError::Key("signing_key")),
            (points::is_link_key(&self.link_key), IdentityError::Key("link_key")),
            (points::is_draw_key(&self.draw_key), IdentityError::Key("draw_key")),
        ];
        checks.into_iter().try_for_each(|(holds, error)| holds.then_some(()).ok_or(error))
    }

    fn has_voting_key_signed(&self, signature: &BlsSignature, message: &[u8]) -> bool {
        blst::min_sig::PublicKey::key_validate(&self.voting_key.0)
            .is_ok_and(|key| bls::verify(&signature.0, bls::POSSESSION_DOMAIN, message, &key))
    }
}

#[derive(Clone)]
pub struct Secret {
    seed: HexBytes<32>,
    signing: SigningKey,
    voting: blst::min_sig::SecretKey,
    link: x25519_dalek::StaticSecret,
    draw: schnorrkel::Keypair,
}

impl Secret {
    pub fn generate() -> Self {
        Self::from_seed(HexBytes(rand::random()))
    }

    pub fn from_seed(seed: HexBytes<32>) -> Self {
        let derive = |purpose: &[u8]| Digest::of(&[purpose, &seed.0]).0;
        let signing = SigningKey::decode(derive(b"lattice-signing-key").to_vec());
        let voting = blst::min_sig::SecretKey::key_gen(&derive(b"lattice-voting-key"), &[]);
        Self {
            seed,
            signing: signing.expect("any 32 bytes are an Ed25519 secret"),
            voting: voting.expect("32 bytes are enough key material"),
            link: derive(b"lattice-link-key").into(),
            draw: schnorrkel::MiniSecretKey::from_bytes(&derive(b"lattice-draw-key"))
                .expect("any 32 bytes are an sr25519 secret")
                .expand_to_keypair(schnorrkel::ExpansionMode::Ed25519),
        }
    }

    /// A test network's validator key, which anyone who knows the scenario's seed can derive.
    pub fn test_validator(scenario_seed: u64, validator: u16) -> Self {
        Self::for_test(b'v', scenario_seed, validator)
    }

    /// A test network's producer key for a shard.
    pub fn test_producer(scenario_seed: u64, shard: u16) -> Self {
        Self::for_test(b's', scenario_seed, shard)
    }

    /// The `nth` key that comes into a test network after its genesis.
    pub fn test_newcomer(scenario_seed: u64, nth: u16) -> Self {
        Self::for_test(b'n', scenario_seed, nth)
    }

    fn for_test(role: u8, scenario_seed: u64, index: u16) -> Self {
        let parts = [&TEST_MARK[..], &[role], &scenario_seed.to_be_bytes(), &index.to_be_bytes()];
        Self::from_seed(HexBytes(parts.concat().try_into().expect("21 + 1 + 8 + 2 bytes")))
    }

    pub fn is_for_tests(&self) -> bool {
        self.seed.0.starts_with(TEST_MARK)
    }

    pub fn seed(&self) -> HexBytes<32> {
        self.seed
    }

    pub fn signing_key(&self) -> HexBytes<32> {
        HexBytes(self.signing.verifying_key().as_ref().try_into().expect("32 bytes"))
    }

    pub fn identity(&self) -> Identity {
        let mut identity = Identity {
            signing_key: self.signing_key(),
            voting_key: HexBytes(self.voting.sk_to_pk().compress()),
            link_key: HexBytes(x25519_dalek::PublicKey::from(&self.link).to_bytes()),
            draw_key: HexBytes(self.draw.public.to_bytes()),
            possession: BlsSignature::default(),
        };
        let proof = self.voting.sign(&identity.keys(), bls::POSSESSION_DOMAIN, &[]);
        identity.possession = HexBytes(proof.compress());
        identity
    }

    /// Signs for the network with this id.
    pub fn sign<T: Statement>(&self, network: &Digest, message: T) -> Signed<T> {
        let signature = self.signing.sign(T::NAMESPACE, &signed_bytes(network, &message));
        Signed { message, signature: HexBytes(signature.as_ref().try_into().expect("64 bytes")) }
    }

    pub fn vote(&self, message: &[u8]) -> VoteSignature {
        let sign = || HexBytes(self.voting.sign(message, bls::SIGNING_DOMAIN, &[]).serialize());
        shared_work::once("vote", &[&self.seed.0, message], sign)
    }

    pub fn beacon(&self, network: &Digest, view: u64) -> Beacon {
        let inputs = [&self.seed.0, &network.0, &view.to_be_bytes()[..]];
        shared_work::once("beacon", &inputs, || Beacon::new(&self.draw, network, view))
    }

    /// The seed of that beacon, at a third of its cost.
    pub fn beacon_seed(&self, network: &Digest, view: u64) -> Digest {
        let inputs = [&self.seed.0, &network.0, &view.to_be_bytes()[..]];
        shared_work::once("beacon's seed", &inputs, || Beacon::foresee(&self.draw, network, view))
    }

    /// The X25519 secret shared with the holder of `link_key`.
    pub fn shared_with(&self, link_key: &HexBytes<32>) -> [u8; 32] {
        self.link.diffie_hellman(&link_key.0.into()).to_bytes()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Secret of {}", self.signing_key())
    }
}

pub(crate) fn signed_bytes(network: &Digest, message: &impl Statement) -> Vec<u8> {
    [&network.0[..], &message.to_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Genesis, GenesisError, Rules};

    #[test]
    fn a_true_proof_of_possession_does_not_excuse_a_bad_key() {
        let rules = Rules { validators: 4, shards: 1, backers: 1, checkers: 1, ..Rules::default() };
        let good = Genesis::for_test(1, rules, |_| String::new());
        let one = std::array::from_fn(|index| u8::from(index == 0));
        for name in ["signing_key", "link_key", "draw_key"] {
            for bad in [[0; 32], one, [0xff; 32]] {
                let mut genesis = good.clone();
                let identity = &mut genesis.validators[2].identity;
                match name {
                    "signing_key" => identity.signing_key.0 = bad,
                    "link_key" => identity.link_key.0 = bad,
                    _ => identity.draw_key.0 = bad,
                }
                let voting = Secret::test_validator(1, 2).voting;
                let proof = voting.sign(&identity.keys(), bls::POSSESSION_DOMAIN, &[]);
                identity.possession = HexBytes(proof.compress());
                assert_eq!(genesis.check_keys(), Err(GenesisError::Part(name, 2)), "{bad:?}");
            }
        }
    }
}
