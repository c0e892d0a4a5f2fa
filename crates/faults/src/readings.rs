//! Alters the readings of a frame, as a liar or a divergent source does.

use quorumloop_wire::{Input, SOURCE_COUNT_MAX};

/// By source: the bits to flip in the first reading.
pub type Masks = [u16; SOURCE_COUNT_MAX];

/// Appends `readings` with `mask` applied to the low mantissa bits of the first. The change is its own inverse.
#[inline]
fn append_altered_readings(readings: &[u8], mask: u16, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(readings);
    output[start..].iter_mut().zip(mask.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

/// The mask by which divergent sources alter the readings for a replica.
pub fn get_divergence(replica: usize) -> u16 {
    1 + replica as u16
}

/// Alters each frame of `input` by its source's mask. The new frames are stored in `storage`.
#[inline]
pub fn alter_input<'a>(input: Input, masks: Masks, storage: &'a mut Vec<u8>) -> Input<'a> {
    storage.clear();
    let frames = input.frames.iter().zip(masks).filter(|(readings, _)| !readings.is_empty());
    frames.for_each(|(readings, mask)| append_altered_readings(readings, mask, storage));
    let (mut remainder, mut altered) = (&storage[..], Input { period: input.period, ..Input::default() });
    for (readings, original) in altered.frames.iter_mut().zip(input.frames) {
        (*readings, remainder) = remainder.split_at(original.len());
    }
    altered
}
