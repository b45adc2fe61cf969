//! Whether 32 bytes are a key that some secret gives. Others are no one's, or everyone's: anyone
//! can sign for an Ed25519 key of small order, and knows what an X25519 key of small order shares.

use crate::HexBytes;
use curve25519_dalek::{
    EdwardsPoint, MontgomeryPoint, edwards::CompressedEdwardsY, ristretto::CompressedRistretto,
    traits::IsIdentity,
};

fn has_prime_order(point: &EdwardsPoint) -> bool {
    !point.is_identity() && point.is_torsion_free()
}

/// Both this and the next demand the one canonical encoding, so equal keys have equal bytes.
pub fn is_signing_key(key: &HexBytes<32>) -> bool {
    let point = CompressedEdwardsY(key.0).decompress();
    point.is_some_and(|point| point.compress().0 == key.0 && has_prime_order(&point))
}

pub fn is_link_key(key: &HexBytes<32>) -> bool {
    let point = MontgomeryPoint(key.0).to_edwards(0);
    point.is_some_and(|point| point.to_montgomery().0 == key.0 && has_prime_order(&point))
}

pub fn is_draw_key(key: &HexBytes<32>) -> bool {
    CompressedRistretto(key.0).decompress().is_some_and(|point| !point.is_identity())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secret;
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    #[test]
    fn every_key_from_a_secret_passes() {
        for identity in (0..200).map(|index| Secret::test_validator(3, index).identity()) {
            assert_eq!(identity.check(), Ok(()));
        }
    }

    #[test]
    fn no_point_of_small_or_mixed_order_passes() {
        let mixed = EIGHT_TORSION[1..].iter().map(|torsion| torsion + ED25519_BASEPOINT_POINT);
        for point in mixed.chain(EIGHT_TORSION) {
            assert!(!is_signing_key(&HexBytes(point.compress().0)), "{point:?}");
            assert!(!is_link_key(&HexBytes(point.to_montgomery().0)), "{point:?}");
        }
    }

    #[test]
    fn a_link_key_has_one_encoding() {
        let mut key = Secret::test_validator(3, 0).identity().link_key;
        key.0[31] |= 0x80;
        assert!(!is_link_key(&key));
    }
}
