//! AES-128-GMAC: the tag of AES-128-GCM for an empty plaintext.

#[cfg(target_arch = "x86_64")]
mod vector;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub const NONCE_SIZE: usize = 12;
pub const TAG_SIZE: usize = 16;

/// Both variants give the same tags.
pub enum GmacKey {
    Library(LessSafeKey),
    #[cfg(target_arch = "x86_64")]
    Vector(Box<vector::VectorKey>),
}

impl GmacKey {
    pub fn new(key: &[u8; 16]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = fearless_simd::Level::new().as_avx512() {
            return Self::Vector(Box::new(vector::VectorKey::new(simd, key)));
        }
        Self::create_for_library(key)
    }

    fn create_for_library(key: &[u8; 16]) -> Self {
        Self::Library(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("AES-128 keys have 16 bytes")))
    }

    /// `bytes` has at most [`DATAGRAM_SIZE_MAX`](crate::DATAGRAM_SIZE_MAX) bytes.
    #[inline]
    pub fn compute_tag(&self, nonce: [u8; NONCE_SIZE], bytes: &[u8]) -> [u8; TAG_SIZE] {
        match self {
            Self::Library(key) => {
                let tag =
                    key.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(bytes), &mut []);
                tag.expect("GMAC accepts any datagram").as_ref().try_into().expect("GMAC tags have 16 bytes")
            }
            #[cfg(target_arch = "x86_64")]
            Self::Vector(key) => key.compute_tag(nonce, bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DATAGRAM_SIZE_MAX, Digest};

    #[test]
    fn tags_equal_those_of_the_library_for_every_size() {
        let random_bytes: Vec<u8> = (0..=u8::MAX).flat_map(|index| Digest::compute(&[&[index]]).0).collect();
        for key in random_bytes.as_chunks().0.iter().take(32) {
            let (fastest, library) = (GmacKey::new(key), GmacKey::create_for_library(key));
            for size in 0..=DATAGRAM_SIZE_MAX {
                let (&nonce, remainder) = random_bytes[size..].split_first_chunk().unwrap();
                for bytes in [&remainder[..size], &[u8::MAX; DATAGRAM_SIZE_MAX][..size]] {
                    assert_eq!(fastest.compute_tag(nonce, bytes), library.compute_tag(nonce, bytes), "size {size}");
                }
            }
        }
    }
}
