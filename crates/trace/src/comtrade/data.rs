//! The data part of a COMTRADE record. A row has a sample number, a timestamp, the analog values and the status values.

use super::configuration::{Configuration, DataFormat, trim_field};
use quorumloop_files::csv_table::decode_text;

pub const SAMPLE_NUMBER_FIELD: usize = 0;
pub const TIMESTAMP_FIELD: usize = 1;
pub const FIRST_CHANNEL_FIELD: usize = 2;
pub const MISMATCH_ADVICE: &str = "check that the data is complete and belongs to the configuration";
/// File transfers and combined files add these after the last binary row.
const PADDING_BYTES: &[u8] = b"\0\x1a\r\n";

/// The rows stay encoded, because a trace uses few of a record's channels.
pub enum Data {
    Ascii(Vec<String>),
    Binary { bytes: Vec<u8>, row_size: usize },
}

impl Data {
    /// Also reads one row more than `configuration` declares, because some recorders count their samples from 0.
    pub fn new(bytes: &[u8], configuration: &Configuration) -> Result<Self, String> {
        let (sample_count, channel_count) = (configuration.sample_count, configuration.names.len());
        let (data, row_count) = if configuration.format == DataFormat::Ascii {
            let text = decode_text(bytes);
            let rows = Vec::from_iter(text.lines().filter(|line| !trim_field(line).is_empty()).map(str::to_owned));
            for (number, row) in (1..).zip(&rows) {
                check_field_count(number, row, FIRST_CHANNEL_FIELD + channel_count)?;
            }
            let row_count = rows.len();
            (Self::Ascii(rows), row_count)
        } else {
            let status_count = channel_count - configuration.analog_channels.len();
            let row_size = get_status_offset(configuration) + 2 * status_count.div_ceil(16);
            let unpadded_size =
                bytes.iter().rposition(|byte| !PADDING_BYTES.contains(byte)).map_or(0, |index| index + 1);
            let row_count = unpadded_size.div_ceil(row_size).max(sample_count.min(bytes.len() / row_size));
            let bytes = bytes.get(..row_count * row_size).ok_or_else(|| {
                format!(
                    "the data has {} bytes, expected {sample_count} samples of {row_size} bytes; {MISMATCH_ADVICE}",
                    bytes.len()
                )
            })?;
            (Self::Binary { bytes: bytes.to_vec(), row_size }, row_count)
        };
        if !(sample_count.max(2)..=sample_count + 1).contains(&row_count) {
            return Err(format!(
                "the data has {row_count} samples, expected the {sample_count} that the configuration declares, and at \
                 least 2; {MISMATCH_ADVICE}"
            ));
        }
        Ok(data)
    }

    /// Returns one field of every row as it is stored, or NaN where it is marked as missing.
    pub fn read_field(&self, field: usize, configuration: &Configuration) -> Result<Vec<f64>, String> {
        let is_analog =
            field.checked_sub(FIRST_CHANNEL_FIELD).is_some_and(|index| index < configuration.analog_channels.len());
        let marker = match (configuration.format, configuration.revision == "1991") {
            _ if field == TIMESTAMP_FIELD => u32::MAX.into(),
            _ if !is_analog => f64::NAN,
            (DataFormat::Ascii, true) => 999_999.0,
            (DataFormat::Ascii, false) => 99_999.0,
            (DataFormat::Binary, true) => -1.0,
            (DataFormat::Binary, false) => i16::MIN.into(),
            (DataFormat::Binary32, _) => i32::MIN.into(),
            (DataFormat::Float32, _) => f32::MIN.into(),
        };
        let replace_marker = |value: f64| if value == marker || !value.is_finite() { f64::NAN } else { value };
        match self {
            Self::Ascii(rows) => {
                (1..).zip(rows).map(|(number, row)| parse_field(number, row, field).map(replace_marker)).collect()
            }
            Self::Binary { bytes, row_size } => {
                let values = bytes.chunks(*row_size).map(|row| decode_field(row, field, configuration));
                // The bits of a positive integer below 2^23 are those of a subnormal number, which no recorder measures.
                if let Some(index) = values.clone().position(|value| (value as f32).is_subnormal()) {
                    return Err(format!(
                        "sample {} holds an integer, but the data file type is FLOAT32; declare it as BINARY32",
                        index + 1
                    ));
                }
                Ok(values.map(replace_marker).collect())
            }
        }
    }
}

fn check_field_count(row_number: usize, row: &str, expected_count: usize) -> Result<(), String> {
    let count = row.split(',').count();
    if count < expected_count || row.split(',').skip(expected_count).any(|text| !trim_field(text).is_empty()) {
        return Err(format!("sample {row_number} of the ASCII data has {count} fields, expected {expected_count}"));
    }
    Ok(())
}

fn parse_field(row_number: usize, row: &str, field: usize) -> Result<f64, String> {
    match trim_field(row.split(',').nth(field).unwrap_or_default()) {
        "" => Ok(f64::NAN),
        text => text.parse().map_err(|_| {
            format!("sample {row_number} of the ASCII data: field {} is {text:?}, expected a number", field + 1)
        }),
    }
}

fn get_analog_offset(index: usize, format: DataFormat) -> usize {
    FIRST_CHANNEL_FIELD * size_of::<u32>() + index * if format == DataFormat::Binary { 2 } else { 4 }
}

fn get_status_offset(configuration: &Configuration) -> usize {
    get_analog_offset(configuration.analog_channels.len(), configuration.format)
}

fn decode_field(row: &[u8], field: usize, configuration: &Configuration) -> f64 {
    let read_word = |offset: usize| std::array::from_fn(|index| row[offset + index]);
    let Some(index) = field.checked_sub(FIRST_CHANNEL_FIELD) else {
        return u32::from_le_bytes(read_word(field * size_of::<u32>())).into();
    };
    if let Some(bit) = index.checked_sub(configuration.analog_channels.len()) {
        return ((row[get_status_offset(configuration) + bit / 8] >> (bit % 8)) & 1).into();
    }
    let offset = get_analog_offset(index, configuration.format);
    match configuration.format {
        DataFormat::Float32 => f32::from_le_bytes(read_word(offset)).into(),
        DataFormat::Binary32 => i32::from_le_bytes(read_word(offset)).into(),
        _ => i16::from_le_bytes([row[offset], row[offset + 1]]).into(),
    }
}
