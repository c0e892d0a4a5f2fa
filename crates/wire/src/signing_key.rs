//! Ed25519 signing without allocation. The safe interface of `aws-lc-rs` allocates for every signature.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

/// The seed, followed by its public key.
pub struct SigningKey([u8; 64]);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        Self([seed, pair.public_key().as_ref()].concat().try_into().expect("Ed25519 public keys have 32 bytes"))
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        *self.0.last_chunk().expect("the key has 64 bytes")
    }

    #[allow(unsafe_code)]
    pub fn sign_bytes(&self, bytes: &[u8]) -> [u8; 64] {
        let mut signature = [0; 64];
        // SAFETY: the function writes 64 bytes to `signature`, and reads `bytes` and the 64 bytes of the key.
        let result =
            unsafe { aws_lc_sys::ED25519_sign(signature.as_mut_ptr(), bytes.as_ptr(), bytes.len(), self.0.as_ptr()) };
        assert_eq!(result, 1, "ED25519_sign failed");
        signature
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signatures_equal_those_of_the_safe_interface() {
        let (key, pair) = (SigningKey::from_seed(&[7; 32]), Ed25519KeyPair::from_seed_unchecked(&[7; 32]).unwrap());
        for bytes in [&[][..], b"root", &[0xff; 300]] {
            assert_eq!(key.sign_bytes(bytes), pair.sign(bytes).as_ref());
        }
    }
}
