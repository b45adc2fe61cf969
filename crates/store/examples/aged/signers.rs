//! The keys of an aged network, and certificates from them at the cost of one signature.

use blst::min_sig::SecretKey;
use lattice_ordering::{Ballot, CertifiedBallot};
use lattice_protocol::{
    Certificate, Committee, Digest, Header, HexBytes, Secret, Signers, VoteKind,
};
use num_bigint::BigUint;

const GROUP_ORDER: &[u8] = b"73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
const SIGNING_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// Anyone can derive it, though `lattice node` does not know that.
pub fn secret(role: &str, index: u64) -> Secret {
    Secret::from_seed(Digest::of(&[b"aged", role.as_bytes(), &index.to_be_bytes()]))
}

/// The first seats, which never change hands.
pub struct FirstQuorum {
    network: Digest,
    signers: Signers,
    sum: SecretKey,
}

impl FirstQuorum {
    pub fn of(committee: &Committee) -> Self {
        let (mut signers, mut sum) = (Signers::default(), BigUint::ZERO);
        for seat in 0..committee.rules().quorum() as u16 {
            let material = Digest::of(&[b"lattice-voting-key", &secret("v", seat.into()).seed().0]);
            let key = SecretKey::key_gen(&material.0, &[]).expect("32 bytes are enough");
            sum += BigUint::from_bytes_be(&key.to_bytes());
            signers.insert(seat);
        }
        let mut sum = (sum % BigUint::parse_bytes(GROUP_ORDER, 16).expect("hex")).to_bytes_le();
        sum.resize(32, 0);
        sum.reverse();
        let sum = SecretKey::from_bytes(&sum).expect("it is below the order");
        Self { network: *committee.id(), signers, sum }
    }

    pub fn finalize(&self, header: &Header) -> CertifiedBallot {
        let ballot =
            Ballot { kind: VoteKind::Finalize, ..Ballot::notarize(header, header.view - 1) };
        let signature = self.sum.sign(&ballot.message(&self.network), SIGNING_DOMAIN, &[]);
        let signature = HexBytes(signature.compress());
        CertifiedBallot {
            ballot,
            certificate: Certificate { signers: self.signers.clone(), signature },
        }
    }
}
