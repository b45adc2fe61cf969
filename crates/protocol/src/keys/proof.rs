//! The proof that a seat holds the secrets of the keys that it gives itself (G1).
//!
//! No key serves twice, so a seat that could take on any one of another's new keys would spoil
//! them all. Hence each of the four signs, for this network and this seat.

use super::{Identity, Secret, signed_bytes};
use crate::{
    BlsSignature, Digest, HexBytes, Signature, Signed, Statement, ValidatorId, bls, is_signed_by,
};
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar, scalar::clamp_integer};
use schnorrkel::context::{SigningTranscript, attach_rng, signing_context};
use seeded_rng::{ChaCha20Rng, rand_core::SeedableRng};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use utoipa::ToSchema;

/// A signature by each key of an identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeyProof {
    #[schema(value_type = String)]
    pub signing: Signature,
    #[schema(value_type = String)]
    pub voting: BlsSignature,
    #[schema(value_type = String)]
    pub link: Signature,
    #[schema(value_type = String)]
    pub draw: Signature,
}

#[derive(Clone, Copy)]
struct Claim<'a> {
    validator: ValidatorId,
    identity: &'a Identity,
}

impl Statement for Claim<'_> {
    const NAMESPACE: &'static [u8] = b"lattice-keys";

    fn to_bytes(&self) -> Vec<u8> {
        [&self.validator.to_be_bytes()[..], &self.identity.keys()].concat()
    }
}

impl Claim<'_> {
    /// All that [`Secret::sign`] covers.
    fn message(&self, network: &Digest) -> Vec<u8> {
        let length = [Self::NAMESPACE.len() as u8];
        [&length[..], Self::NAMESPACE, &signed_bytes(network, self)].concat()
    }
}

fn draw_transcript(message: &[u8]) -> impl SigningTranscript {
    signing_context(Claim::NAMESPACE).bytes(message)
}

/// Of the two Ed25519 keys that an X25519 key stands for, the one whose sign bit is clear.
fn as_signing_key(link_key: &HexBytes<32>) -> Option<HexBytes<32>> {
    MontgomeryPoint(link_key.0).to_edwards(0).map(|point| HexBytes(point.compress().0))
}

/// An Ed25519 signature under [`as_signing_key`]. The libraries here sign only from a seed.
fn sign_as_link_key(secret: &x25519_dalek::StaticSecret, message: &[u8]) -> Signature {
    let hash =
        |parts: &[&[u8]]| Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into());
    let point = |scalar: &Scalar| EdwardsPoint::mul_base(scalar).compress().0;
    let scalar = Scalar::from_bytes_mod_order(clamp_integer(secret.to_bytes()));
    let scalar = if point(&scalar)[31] & 0x80 == 0 { scalar } else { -scalar };
    let nonce = hash(&[b"lattice-link-nonce", secret.as_bytes(), message]);
    let response = nonce + hash(&[&point(&nonce), &point(&scalar), message]) * scalar;
    HexBytes([point(&nonce), response.to_bytes()].concat().try_into().expect("twice 32 bytes"))
}

impl Secret {
    /// That these keys are to be those of `validator` in this network.
    pub fn prove_keys(&self, network: &Digest, validator: ValidatorId) -> KeyProof {
        self.prove(network, Claim { validator, identity: &self.identity() })
    }

    fn prove(&self, network: &Digest, claim: Claim) -> KeyProof {
        let message = claim.message(network);
        // The nonce also hashes the secret and the message, and a simulated network must repeat.
        let transcript = attach_rng(draw_transcript(&message), ChaCha20Rng::from_seed([0; 32]));
        KeyProof {
            signing: self.sign(network, claim).signature,
            voting: HexBytes(self.voting.sign(&message, bls::POSSESSION_DOMAIN, &[]).compress()),
            link: sign_as_link_key(&self.link, &message),
            draw: HexBytes(self.draw.sign(transcript).to_bytes()),
        }
    }
}

impl KeyProof {
    /// `identity` has passed [`Identity::check`].
    pub fn holds(&self, network: &Digest, validator: ValidatorId, identity: &Identity) -> bool {
        let claim = Claim { validator, identity };
        let message = claim.message(network);
        let is_by =
            |key, signature| is_signed_by(&key, network, &Signed { message: claim, signature });
        let verify_draw = |key: schnorrkel::PublicKey| {
            key.verify(draw_transcript(&message), &schnorrkel::Signature::from_bytes(&self.draw.0)?)
        };
        is_by(identity.signing_key, self.signing)
            && as_signing_key(&identity.link_key).is_some_and(|key| is_by(key, self.link))
            && schnorrkel::PublicKey::from_bytes(&identity.draw_key.0).and_then(verify_draw).is_ok()
            && identity.has_voting_key_signed(&self.voting, &message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: Digest = HexBytes([7; 32]);

    #[test]
    fn a_proof_holds_for_one_network_and_seat() {
        for secret in (0..20).map(|nth| Secret::test_newcomer(1, nth)) {
            let (proof, identity) = (secret.prove_keys(&NETWORK, 2), secret.identity());
            assert!(proof.holds(&NETWORK, 2, &identity));
            assert!(!proof.holds(&NETWORK, 3, &identity));
            assert!(!proof.holds(&Digest::default(), 2, &identity));
        }
    }

    #[test]
    fn none_of_the_four_keys_can_be_borrowed_even_with_its_owners_signature() {
        let [liar, owner] = [0, 1].map(|nth| Secret::test_newcomer(1, nth));
        let (own, seen, overheard) =
            (liar.identity(), owner.identity(), owner.prove_keys(&NETWORK, 2));
        for borrowed in 0..4 {
            let mut identity = own.clone();
            match borrowed {
                0 => identity.signing_key = seen.signing_key,
                1 => identity.voting_key = seen.voting_key,
                2 => identity.link_key = seen.link_key,
                _ => identity.draw_key = seen.draw_key,
            }
            let mut proof = liar.prove(&NETWORK, Claim { validator: 2, identity: &identity });
            assert!(!proof.holds(&NETWORK, 2, &identity), "key {borrowed}");
            match borrowed {
                0 => proof.signing = overheard.signing,
                1 => proof.voting = overheard.voting,
                2 => proof.link = overheard.link,
                _ => proof.draw = overheard.draw,
            }
            assert!(!proof.holds(&NETWORK, 2, &identity), "key {borrowed}");
        }
    }
}
