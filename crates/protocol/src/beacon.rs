//! The randomness behind draws: a leader's verifiable random function (sr25519) of its view.
//! There is one output for each view, so the leader cannot grind it, and no one else can know it
//! before the leader shows it. It is checked at a tenth of the cost of a BLS signature.

use crate::{Digest, HexBytes, keys::shared_work};
use schnorrkel::{
    Keypair, PublicKey,
    context::{SigningTranscript, attach_rng, signing_context},
    vrf::{VRFPreOut, VRFProof},
};
use seeded_rng::{ChaCha20Rng, rand_core::SeedableRng};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beacon {
    output: HexBytes<32>,
    proof: HexBytes<64>,
}

fn input(network: &Digest, view: u64) -> impl SigningTranscript {
    signing_context(b"lattice-beacon").bytes(&[&network.0[..], &view.to_be_bytes()].concat())
}

/// The proof's nonce also hashes the secret and the input, so it needs no fresh randomness, and
/// without any a simulated network repeats exactly.
fn proof_context() -> impl SigningTranscript {
    attach_rng(signing_context(b"lattice-beacon-proof").bytes(&[]), ChaCha20Rng::from_seed([0; 32]))
}

fn seed_of(output: &[u8; 32]) -> Digest {
    Digest::of(&[output])
}

impl Beacon {
    pub(crate) fn new(key: &Keypair, network: &Digest, view: u64) -> Self {
        let (points, proof, _) = key.vrf_sign_extra(input(network, view), proof_context());
        Self { output: HexBytes(points.to_preout().to_bytes()), proof: HexBytes(proof.to_bytes()) }
    }

    /// [`Self::seed`] without the proof, which is two-thirds of the work.
    pub(crate) fn foresee(key: &Keypair, network: &Digest, view: u64) -> Digest {
        seed_of(&key.vrf_create_hash(input(network, view)).to_preout().to_bytes())
    }

    /// Whether this is the beacon of the holder of `draw_key` for this view.
    pub fn is_of(&self, draw_key: &HexBytes<32>, network: &Digest, view: u64) -> bool {
        let verify = |key: PublicKey| {
            let (output, proof) = (VRFPreOut(self.output.0), VRFProof::from_bytes(&self.proof.0)?);
            key.vrf_verify_extra(input(network, view), &output, &proof, proof_context())
        };
        let inputs =
            [&self.output.0, &self.proof.0[..], &draw_key.0, &network.0, &view.to_be_bytes()];
        let check = || PublicKey::from_bytes(&draw_key.0).and_then(verify).is_ok();
        shared_work::once("check of a beacon", &inputs, check)
    }

    /// It leaves out the proof, which the leader can vary.
    pub fn seed(&self) -> Digest {
        seed_of(&self.output.0)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Digest, Secret};

    #[test]
    fn a_beacon_holds_for_one_leader_network_and_view() {
        let [leader, other] = [0, 1].map(|validator| Secret::test_validator(1, validator));
        let (key, network) = (leader.identity().draw_key, Digest::of(&[b"network"]));
        let beacon = leader.beacon(&network, 7);
        assert!(beacon.is_of(&key, &network, 7));
        assert_eq!(beacon, leader.beacon(&network, 7));
        assert_eq!(beacon.seed(), leader.beacon_seed(&network, 7));
        assert_ne!(beacon.seed(), leader.beacon(&network, 8).seed());
        assert!(!beacon.is_of(&key, &network, 8));
        assert!(!beacon.is_of(&key, &Digest::default(), 7));
        assert!(!beacon.is_of(&other.identity().draw_key, &network, 7));
    }
}
