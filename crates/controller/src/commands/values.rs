//! What commands and the rows of a schedule have in common: their values and their signer.

use arrayvec::ArrayVec;

use crate::COMMAND_FIELD_COUNT_MAX;
use crate::channel_merge::clear_zero_sign;

/// One value per declared field.
pub type CommandValues = ArrayVec<f32, COMMAND_FIELD_COUNT_MAX>;
/// Identifies an operator key. [`NO_SIGNER`] is none.
pub type SignerId = u32;

/// The signer of a command that no key has signed, so that no revocation affects it.
pub const NO_SIGNER: SignerId = 0;

/// Overwrites each half of `bytes` with one of `pair`. Missing values are 0.
pub(super) fn encode_value_pair(pair: [Option<&CommandValues>; 2], bytes: &mut [u8]) {
    let (first, second) = bytes.split_at_mut(bytes.len() / 2);
    for (half, values) in [first, second].into_iter().zip(pair) {
        let values = values.into_iter().flatten().chain(std::iter::repeat(&0.0));
        half.as_chunks_mut().0.iter_mut().zip(values).for_each(|(to, &from)| *to = clear_zero_sign(from).to_le_bytes());
    }
}

/// Reads little-endian `f32`.
#[inline]
pub(super) fn decode_values(bytes: &[u8]) -> CommandValues {
    bytes.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value)).collect()
}
