//! Ed25519 verification, optionally with a table per key.
//!
//! A signature `(R, s)` is valid if `s` is canonical and `R` is the encoding of `[s]B - [k]A`. A general verifier
//! spends most of its time on the 253 doublings in that sum. A node verifies the same few keys forever, so it can
//! precompute the multiples of `A` as well as of `B`, which leaves 64 independent additions. All inputs are public, so variable
//! time is safe. All paths check the same equation and reach the same verdict on every input.

mod curve;
#[cfg(target_arch = "x86_64")]
mod field;
mod multiples;
mod portable;
#[cfg(target_arch = "x86_64")]
mod vector;

use crate::{KeyError, NodeId, PublicKey};
use aws_lc_rs::signature::{ED25519, ParsedPublicKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use multiples::Tables;
use portable::PortableTables;
use sha2::{Digest, Sha512};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

fn create_tables(key: EdwardsPoint) -> Box<dyn Tables> {
    #[cfg(target_arch = "x86_64")]
    if let Some(tables) = vector::VectorTables::new(key) {
        return Box::new(tables);
    }
    Box::new(PortableTables::new(key))
}

/// Returns the tables of the key whose encoding is `bytes`. The nodes of one process share them, or the actuator nodes of 200 sites
/// would read 500 MB of equal tables from memory.
fn share_tables(bytes: [u8; 32], key: EdwardsPoint) -> Arc<dyn Tables> {
    static TABLES: Mutex<BTreeMap<[u8; 32], Weak<dyn Tables>>> = Mutex::new(BTreeMap::new());
    let mut all_tables = TABLES.lock().unwrap_or_else(PoisonError::into_inner);
    all_tables.retain(|_, tables| tables.strong_count() > 0);
    all_tables.get(&bytes).and_then(Weak::upgrade).unwrap_or_else(|| {
        let tables = Arc::from(create_tables(key));
        all_tables.insert(bytes, Arc::downgrade(&tables));
        tables
    })
}

/// True if the coordinate y in `encoding` is below 2^255 - 19. Compressing the point again would take an inversion.
fn has_reduced_coordinate(encoding: [u8; 32]) -> bool {
    let [low, middle @ .., high] = encoding;
    low < 0xed || middle != [0xff; 30] || high & 0x7f != 0x7f
}

/// An Ed25519 public key.
pub struct VerifyingKey {
    bytes: [u8; 32],
    point: EdwardsPoint,
    parsed: ParsedPublicKey,
    tables: OnceLock<Arc<dyn Tables>>,
}

impl VerifyingKey {
    /// Refuses a key that is not the canonical encoding of a point, and one of small order, for which anyone can sign.
    pub fn new(node_id: NodeId, key: &PublicKey) -> Result<Self, KeyError> {
        let encoding = Some(CompressedEdwardsY(key.signing)).filter(|it| has_reduced_coordinate(it.0));
        // The only other encodings that are not canonical have x = 0 with a sign, and those points have a small order.
        let point = encoding.and_then(|it| it.decompress()).filter(|point| !point.is_small_order());
        let parts = point.zip(ParsedPublicKey::new(&ED25519, key.signing).ok());
        let (point, parsed) = parts.ok_or(KeyError::InvalidPublicKey(node_id))?;
        Ok(Self { bytes: key.signing, point, parsed, tables: OnceLock::new() })
    }

    /// Spends about a millisecond and up to 660 kB to make each later verification faster; see `journal/device-path.md`.
    pub fn precompute_multiples(&self) {
        self.tables.get_or_init(|| share_tables(self.bytes, self.point));
    }

    pub fn verify_signature(&self, bytes: &[u8], signature: &[u8; 64]) -> bool {
        let Some(tables) = self.tables.get() else { return self.parsed.verify_sig(bytes, signature).is_ok() };
        let &[commitment, response] = signature.as_chunks::<32>().0 else { unreachable!("64 bytes are two halves") };
        let Some(response) = Scalar::from_canonical_bytes(response).into_option() else { return false };
        let hash = Sha512::new().chain_update(commitment).chain_update(self.bytes).chain_update(bytes).finalize();
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.into());
        tables.compute_commitment(&response, &challenge) == commitment
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    fn create_scalar(seed: &[u8]) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed).into())
    }

    /// All encodings that are not canonical are among these.
    #[test]
    fn a_key_is_accepted_exactly_if_it_is_canonical_and_of_large_order() {
        let mut verdict_counts = [0, 0];
        for (middle, high) in [(0xff, 0x7f), (0xff, 0xff), (0xff, 0x7e), (0xfe, 0x7f), (0, 0), (0, 0x80)] {
            for low in 0..=u8::MAX {
                let mut signing = [middle; 32];
                (signing[0], signing[31]) = (low, high);
                let Some(point) = CompressedEdwardsY(signing).decompress() else { continue };
                let expected = !point.is_small_order() && point.compress().0 == signing;
                let result = VerifyingKey::new(0, &PublicKey { signing, exchange: [0; 32] });
                assert_eq!(result.is_ok(), expected, "signing={signing:02x?}");
                verdict_counts[usize::from(expected)] += 1;
            }
        }
        assert!(verdict_counts.iter().all(|&count| count > 20), "verdict_counts={verdict_counts:?}");
    }

    /// Each scalar has one byte in all positions, so together they use every entry of both tables with both signs.
    #[test]
    fn the_tables_compute_as_the_library_does_with_every_entry() {
        let key = ED25519_BASEPOINT_POINT * create_scalar(b"key") + EIGHT_TORSION[1];
        let create_bytes = |byte: u8| std::array::from_fn(|index| if index == 31 { byte % 16 } else { byte });
        let scalars = (0..=u8::MAX).map(|byte| Scalar::from_bytes_mod_order(create_bytes(byte))).chain([-Scalar::ONE]);
        for tables in [create_tables(key), Box::new(PortableTables::new(key))] {
            for (response, challenge) in scalars.clone().zip(scalars.clone().rev()).chain([Default::default()]) {
                let expected = (ED25519_BASEPOINT_POINT * response - key * challenge).compress().0;
                assert_eq!(tables.compute_commitment(&response, &challenge), expected, "response={response:?}");
            }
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

    #[test]
    fn only_equal_keys_share_their_tables() {
        let [first, second, other] = [b"one", b"one", b"two"].map(|seed| {
            let signing = (ED25519_BASEPOINT_POINT * create_scalar(seed)).compress().0;
            let key = VerifyingKey::new(0, &PublicKey { signing, exchange: [0; 32] }).unwrap();
            key.precompute_multiples();
            key.tables.into_inner().unwrap()
        });
        assert!(Arc::ptr_eq(&first, &second) && !Arc::ptr_eq(&first, &other));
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
