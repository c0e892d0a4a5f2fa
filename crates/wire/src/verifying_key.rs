//! Ed25519 verification, optionally with a table per key.
//!
//! A signature `(R, s)` is valid if `s` is canonical and `R` is the encoding of `[s]B - [k]A`. A general verifier
//! spends most of its time on the 253 doublings in that sum. A node verifies the same few keys forever, so it can
//! precompute the multiples of `A` as well as of `B`, which leaves 64 additions. All inputs are public, so variable
//! time is safe. Both paths check the same equation and reach the same verdict on every input.

use crate::{KeyError, NodeId, PublicKey};
use aws_lc_rs::signature::{ED25519, ParsedPublicKey};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use std::iter::successors;
use std::sync::{LazyLock, OnceLock};

const DIGIT_COUNT: usize = 32;
/// Digits are signed bytes.
const MAGNITUDE_MAX: usize = 128;

/// `magnitude * 256^position * P` for every position and magnitude: 660 kB.
struct Multiples(Vec<EdwardsPoint>);

static BASEPOINT_MULTIPLES: LazyLock<Multiples> = LazyLock::new(|| Multiples::new(ED25519_BASEPOINT_POINT));

impl Multiples {
    fn new(mut unit: EdwardsPoint) -> Self {
        let mut points = Vec::with_capacity(DIGIT_COUNT * (MAGNITUDE_MAX + 1));
        for _ in 0..DIGIT_COUNT {
            points
                .extend(successors(Some(EdwardsPoint::identity()), |point| Some(point + unit)).take(MAGNITUDE_MAX + 1));
            unit = points[points.len() - 1] + points[points.len() - 1];
        }
        Self(points)
    }

    fn multiply(&self, scalar: &Scalar) -> EdwardsPoint {
        // A scalar is below 2^253, so the last digit leaves no carry.
        let mut carry = 0;
        let digits = scalar.as_bytes().map(|byte| {
            let sum = i16::from(byte) + carry;
            carry = (sum + 127) >> 8;
            sum - (carry << 8)
        });
        // Copying first lets the cache misses overlap.
        let terms: [_; DIGIT_COUNT] = std::array::from_fn(|index| {
            self.0[index * (MAGNITUDE_MAX + 1) + usize::from(digits[index].unsigned_abs())]
        });
        terms
            .iter()
            .zip(digits)
            .fold(EdwardsPoint::identity(), |sum, (term, digit)| if digit < 0 { sum - term } else { sum + term })
    }
}

/// An Ed25519 public key.
pub struct VerifyingKey {
    bytes: [u8; 32],
    point: EdwardsPoint,
    parsed: ParsedPublicKey,
    multiples: OnceLock<Multiples>,
}

impl VerifyingKey {
    /// Refuses a key that is not the canonical encoding of a point, and one of small order, for which anyone can sign.
    pub fn new(node_id: NodeId, key: &PublicKey) -> Result<Self, KeyError> {
        let encoding = CompressedEdwardsY(key.signing);
        let point = encoding.decompress().filter(|point| !point.is_small_order() && point.compress() == encoding);
        let parts = point.zip(ParsedPublicKey::new(&ED25519, key.signing).ok());
        let (point, parsed) = parts.ok_or(KeyError::InvalidPublicKey(node_id))?;
        Ok(Self { bytes: key.signing, point, parsed, multiples: OnceLock::new() })
    }

    /// Spends about a millisecond and 660 kB to make each later verification faster; see `journal/signatures.md`.
    pub fn precompute_multiples(&self) {
        LazyLock::force(&BASEPOINT_MULTIPLES);
        self.multiples.get_or_init(|| Multiples::new(self.point));
    }

    pub fn verify_signature(&self, bytes: &[u8], signature: &[u8; 64]) -> bool {
        let Some(multiples) = self.multiples.get() else { return self.parsed.verify_sig(bytes, signature).is_ok() };
        let &[commitment, response] = signature.as_chunks::<32>().0 else { unreachable!("64 bytes are two halves") };
        let Some(response) = Scalar::from_canonical_bytes(response).into_option() else { return false };
        let hash = Sha512::new().chain_update(commitment).chain_update(self.bytes).chain_update(bytes).finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        (BASEPOINT_MULTIPLES.multiply(&response) - multiples.multiply(&challenge)).compress().0 == commitment
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;

    fn create_scalar(seed: &[u8]) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed).into())
    }

    #[test]
    fn the_table_multiplies_correctly_at_the_digit_boundaries() {
        let patterns = [0x00, 0x7f, 0x80, 0x81, 0xff]
            .map(|byte| std::array::from_fn(|index| if index == 31 { 0x0f } else { byte }));
        for scalar in patterns.map(Scalar::from_bytes_mod_order).into_iter().chain([Scalar::ZERO, -Scalar::ONE]) {
            assert_eq!(BASEPOINT_MULTIPLES.multiply(&scalar), ED25519_BASEPOINT_POINT * scalar);
        }
    }

    /// The signer is malicious: its key and its commitments have small-order components, where verifiers tend to
    /// differ.
    #[test]
    fn both_paths_reach_the_same_verdict() {
        let mut verdict_counts = [0, 0];
        for (key_index, key_torsion) in EIGHT_TORSION.iter().enumerate() {
            let secret = create_scalar(&[key_index as u8]);
            let signing = (ED25519_BASEPOINT_POINT * secret + key_torsion).compress().0;
            let [general, tabled] =
                [(); 2].map(|()| VerifyingKey::new(0, &PublicKey { signing, exchange: [0; 32] }).unwrap());
            tabled.precompute_multiples();
            for index in 0..=u8::MAX {
                let (message, nonce) = ([index], if index < 8 { Scalar::ZERO } else { create_scalar(&[index, 1]) });
                let commitment = (ED25519_BASEPOINT_POINT * nonce + EIGHT_TORSION[usize::from(index % 8)]).compress().0;
                let response = nonce + create_scalar(&[&commitment[..], &signing, &message].concat()) * secret;
                let signature: [u8; 64] = [commitment, response.to_bytes()].concat().try_into().unwrap();
                let mut damaged = signature;
                damaged[usize::from(index) % 64] ^= 1 << (index / 32);
                for signature in [signature, damaged, add_group_order(signature)] {
                    let is_valid = general.verify_signature(&message, &signature);
                    assert_eq!(
                        tabled.verify_signature(&message, &signature),
                        is_valid,
                        "key {key_index}, message {index}"
                    );
                    verdict_counts[usize::from(is_valid)] += 1;
                }
            }
        }
        assert!(verdict_counts.iter().all(|&count| count > 100), "both verdicts must occur: {verdict_counts:?}");
    }

    /// Returns the non-canonical encoding of the same response.
    fn add_group_order(mut signature: [u8; 64]) -> [u8; 64] {
        let mut carry = 1;
        for (byte, addend) in signature[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        signature
    }
}
