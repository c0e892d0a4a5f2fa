//! What replicas agree on: a period and one frame, or none, per source.

use crate::codec::write_sized_bytes;
use crate::{DecodeError, Digest, FRAME_SIZE_MAX, Period, Reader, SOURCE_COUNT_MAX};

/// Each source's readings as little-endian `f32`; empty if the frame is absent.
pub type Frames<'a> = [&'a [u8]; SOURCE_COUNT_MAX];

/// A step's input, with its frames named by digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Value {
    pub period: Period,
    pub frames: [Digest; SOURCE_COUNT_MAX],
}

/// A [`Value`] with the readings in place of their digests.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Input<'a> {
    pub period: Period,
    pub frames: Frames<'a>,
}

/// Equals the derived comparison, but passes no absent frame to `memcmp`. An empty slice has an unmapped address, for
/// which glibc's AVX-512 version takes hundreds of nanoseconds; see `journal/empty-slices.md`.
impl PartialEq for Input<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        let are_equal = |(left, right): (&&[u8], &&[u8])| match left.is_empty() {
            true => right.is_empty(),
            false => left == right,
        };
        self.period == other.period && self.frames.iter().zip(&other.frames).all(are_equal)
    }
}

/// Stands for a [`Value`] in a third of its bytes, and takes one hash instead of one per frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ValueDigest {
    pub period: Period,
    /// Bit `i` is set if the frame of source `i` is present.
    pub sources: u8,
    /// Of the period, `sources` and the readings. The layout fixes the size of each source's frame.
    pub digest: Digest,
}

impl ValueDigest {
    /// The last byte differs from that byte of every frame's digest. With 6 bytes of the period, 176 of readings take 3 blocks.
    #[inline]
    fn encode_prefix(period: Period, sources: u8) -> [u8; 7] {
        let mut prefix = [0x80 | sources; _];
        prefix[..6].copy_from_slice(&period.to_le_bytes()[..6]);
        prefix
    }

    /// Writes the field `digest` for each of `readings`, which is the concatenation of the frames of `sources`.
    #[inline]
    pub fn compute_each<'a>(
        period: Period,
        sources: u8,
        readings: impl Iterator<Item = &'a [u8]>,
        digests: &mut [Digest],
    ) {
        Digest::compute_each(&Self::encode_prefix(period, sources), readings, digests);
    }
}

impl Value {
    pub(crate) const ENCODED_SIZE_MAX: usize = 8 + 1 + SOURCE_COUNT_MAX * Digest::SIZE;

    pub const fn create_empty(period: Period) -> Self {
        Self { period, frames: [Digest::ABSENT; _] }
    }

    /// Bit `i` is set if the frame of source `i` is present.
    pub fn get_sources(&self) -> u8 {
        (0..SOURCE_COUNT_MAX).map(|source| u8::from(!self.frames[source].is_absent()) << source).sum()
    }

    #[inline(always)]
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.period.to_le_bytes());
        let (mask_offset, mut mask) = (output.len(), 0);
        output.push(0);
        for (source, frame) in self.frames.iter().enumerate() {
            if !frame.is_absent() {
                output.extend_from_slice(&frame.0);
                mask |= 1 << source;
            }
        }
        output[mask_offset] = mask;
    }

    /// As [`Self::encode`]. Returns the size.
    #[inline(always)]
    pub(crate) fn encode_into(&self, output: &mut [u8]) -> usize {
        let (mut mask, mut size) = (0, size_of::<Period>() + 1);
        for (source, frame) in self.frames.iter().enumerate() {
            if !frame.is_absent() {
                output[size..size + Digest::SIZE].copy_from_slice(&frame.0);
                (mask, size) = (mask | 1 << source, size + Digest::SIZE);
            }
        }
        output[..size_of::<Period>()].copy_from_slice(&self.period.to_le_bytes());
        output[size_of::<Period>()] = mask;
        size
    }

    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        ValueView::decode(reader).map(ValueView::to_value)
    }
}

/// An encoded [`Value`] whose digests stay in the datagram. Most values that arrive are only compared.
#[derive(Clone, Copy, Debug)]
pub struct ValueView<'a> {
    pub period: Period,
    /// As [`Value::get_sources`].
    pub sources: u8,
    /// One for each of `sources`. None is [`Digest::ABSENT`].
    digests: &'a [Digest],
}

impl<'a> ValueView<'a> {
    /// Copies the digests that are present to `buffer`.
    #[inline(always)]
    pub fn from_value(value: &Value, buffer: &'a mut [Digest; SOURCE_COUNT_MAX]) -> Self {
        let (mut sources, mut count) = (0, 0);
        for (source, frame) in value.frames.iter().enumerate() {
            if !frame.is_absent() {
                (buffer[count], sources, count) = (*frame, sources | 1 << source, count + 1);
            }
        }
        Self { period: value.period, sources, digests: &buffer[..count] }
    }

    /// Returns each digest with its source.
    #[inline(always)]
    fn get_frames(self) -> impl Iterator<Item = (usize, &'a Digest)> {
        let mut sources = self.sources;
        self.digests.iter().map(move |digest| {
            let source = sources.trailing_zeros() as usize;
            sources &= sources.wrapping_sub(1);
            (source, digest)
        })
    }

    #[inline(always)]
    pub fn write_value(self, value: &mut Value) {
        *value = Value::create_empty(self.period);
        self.get_frames().for_each(|(source, digest)| value.frames[source] = *digest);
    }

    #[inline(always)]
    pub fn to_value(self) -> Value {
        let mut value = Value::default();
        self.write_value(&mut value);
        value
    }

    /// True if this equals `value`, which must have the same `sources`.
    #[inline(always)]
    pub fn has_frames_of(self, value: &Value) -> bool {
        self.get_frames().all(|(source, digest)| *digest == value.frames[source]) && self.period == value.period
    }

    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        const SOURCE_COUNTS: &[u8; 1 << SOURCE_COUNT_MAX] = &{
            let (mut counts, mut sources) = ([0; _], 0_usize);
            while sources < 1 << SOURCE_COUNT_MAX {
                (counts[sources], sources) = (sources.count_ones() as u8, sources + 1);
            }
            counts
        };
        let period = reader.read_number("period")?;
        let sources = reader.read_index("source_mask", 1 << SOURCE_COUNT_MAX)?;
        let bytes = reader.read_bytes(usize::from(SOURCE_COUNTS[sources]) * Digest::SIZE)?;
        let digests: &[Digest] = zerocopy::transmute_ref!(bytes.as_chunks::<{ Digest::SIZE }>().0);
        // Each value has one encoding.
        DecodeError::check_field(!digests.iter().any(Digest::is_absent), "source_mask", sources)?;
        Ok(Self { period, sources: sources as u8, digests })
    }
}

impl<'a> Input<'a> {
    #[inline]
    pub fn compute_digest(&self) -> ValueDigest {
        let sources = (0..SOURCE_COUNT_MAX).map(|source| u8::from(!self.frames[source].is_empty()) << source).sum();
        let (prefix, [first, second, third, fourth, fifth]) =
            (ValueDigest::encode_prefix(self.period, sources), self.frames);
        ValueDigest {
            period: self.period,
            sources,
            digest: Digest::compute(&[&prefix, first, second, third, fourth, fifth]),
        }
    }

    pub fn compute_value(&self) -> Value {
        let frames = std::array::from_fn(|source| Digest::compute_for_frame(self.period, source, self.frames[source]));
        Value { period: self.period, frames }
    }

    #[inline]
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.period.to_le_bytes());
        output.push(self.frames.iter().rev().fold(0, |mask, frame| mask << 1 | u8::from(!frame.is_empty())));
        self.frames.iter().filter(|frame| !frame.is_empty()).for_each(|frame| write_sized_bytes(frame, output));
    }

    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let mut input = Self { period: reader.read_number("period")?, ..Self::default() };
        let sources = reader.read_index("source_mask", 1 << SOURCE_COUNT_MAX)?;
        for (source, frame) in input.frames.iter_mut().enumerate() {
            if sources >> source & 1 == 1 {
                *frame = read_readings(reader)?;
            }
        }
        Ok(input)
    }
}

#[inline(always)]
pub(crate) fn read_readings<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let readings = reader.read_sized_bytes()?;
    let is_valid = (1..=FRAME_SIZE_MAX).contains(&readings.len());
    DecodeError::check_field(is_valid, "frame_size", readings.len()).map(|()| readings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_equal_if_period_and_frames_are() {
        let mut inputs = Vec::new();
        for (period, source) in (1..=2).flat_map(|period| (0..SOURCE_COUNT_MAX).map(move |source| (period, source))) {
            for readings in [&[][..], &[0], &[1], &[1, 0]] {
                let mut input = Input { period, ..Input::default() };
                input.frames[source] = readings;
                inputs.push(input);
            }
        }
        for (left, right) in inputs.iter().flat_map(|left| inputs.iter().map(move |right| (left, right))) {
            assert_eq!(left == right, (left.period, left.frames) == (right.period, right.frames), "{left:?} {right:?}");
        }
    }
}
