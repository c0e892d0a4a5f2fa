//! Little-endian primitives shared by all formats.

/// The largest period, epoch, slot, ballot or time that decodes. Sums of two cannot overflow.
pub const NUMBER_MAX: i64 = (1 << 62) - 1;

/// Why a peer's bytes were dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("input ends {missing_size} bytes early")]
    Truncated { missing_size: usize },
    #[error("field {name} has the invalid value {value}")]
    InvalidField { name: &'static str, value: u64 },
    #[error("authentication tag does not match")]
    InvalidTag,
}

impl DecodeError {
    /// Returns an error that names the field unless `is_valid`.
    #[inline]
    pub fn check_field(is_valid: bool, name: &'static str, value: impl TryInto<u64>) -> Result<(), Self> {
        if is_valid { Ok(()) } else { Err(Self::InvalidField { name, value: value.try_into().unwrap_or(u64::MAX) }) }
    }
}

/// A cursor over untrusted bytes.
#[derive(Clone, Copy, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_remainder(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn read_bytes(&mut self, size: usize) -> Result<&'a [u8], DecodeError> {
        let Some((bytes, remainder)) = self.0.split_at_checked(size) else {
            return Err(DecodeError::Truncated { missing_size: size - self.0.len() });
        };
        self.0 = remainder;
        Ok(bytes)
    }

    #[inline]
    pub fn read_array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE], DecodeError> {
        Ok(self.read_bytes(SIZE)?.try_into().expect("read_bytes returns SIZE bytes"))
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(u8::from_le_bytes)
    }

    #[inline]
    pub fn read_u16(&mut self) -> Result<u16, DecodeError> {
        self.read_array().map(u16::from_le_bytes)
    }

    #[inline]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        self.read_array().map(u32::from_le_bytes)
    }

    /// Reads a byte that must be below `limit`.
    #[inline]
    pub fn read_index(&mut self, name: &'static str, limit: usize) -> Result<usize, DecodeError> {
        let index = usize::from(self.read_u8()?);
        DecodeError::check_field(index < limit, name, index).map(|()| index)
    }

    /// Reads a period, epoch, slot, ballot or time.
    #[inline]
    pub fn read_number(&mut self, name: &'static str) -> Result<i64, DecodeError> {
        let value = u64::from_le_bytes(self.read_array()?);
        DecodeError::check_field(value <= NUMBER_MAX as u64, name, value).map(|()| value as i64)
    }

    /// Reads bytes that follow their 16-bit size.
    #[inline]
    pub fn read_sized_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let size = self.read_u16()?;
        self.read_bytes(size.into())
    }

    /// Fails if bytes remain.
    #[inline]
    pub fn check_end(&self) -> Result<(), DecodeError> {
        DecodeError::check_field(self.0.is_empty(), "trailing_size", self.0.len())
    }
}

/// The inverse of [`Reader::read_sized_bytes`].
#[inline]
pub(crate) fn write_sized_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    output.extend((bytes.len() as u16).to_le_bytes());
    output.extend_from_slice(bytes);
}

#[inline]
pub fn encode_floats(values: &[f32], output: &mut Vec<u8>) {
    match cfg!(target_endian = "little") {
        true => output.extend_from_slice(zerocopy::IntoBytes::as_bytes(values)),
        false => output.extend(values.iter().flat_map(|value| value.to_le_bytes())),
    }
}

pub fn decode_floats(bytes: &[u8]) -> impl ExactSizeIterator<Item = f32> + Clone {
    bytes.as_chunks().0.iter().map(|&chunk| f32::from_le_bytes(chunk))
}
