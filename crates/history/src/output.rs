//! Writes the rows of an export as CSV or as JSON Lines.

use crate::segment::SECOND;
use crate::series::ABSENT_CELL;
use quorumloop_wire::Time;
use std::io::{self, Write};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OutputFormat {
    Csv,
    JsonLines,
}

/// One column of an export.
#[derive(Clone, Debug)]
pub struct OutputColumn {
    pub name: String,
    /// A missing value of it is a stale reading.
    pub is_measured: bool,
}

impl OutputFormat {
    /// A spreadsheet takes a cell with a leading apostrophe as text.
    fn quote_text(self, text: &str) -> Vec<u8> {
        if self == Self::JsonLines {
            return serde_json::Value::from(text).to_string().into();
        }
        // Spreadsheets of many locales also split at these, even between quotes that do not start a cell.
        const SEPARATORS: [char; 6] = [';', '\t', '|', ' ', ',', '\n'];
        let protect_cell = |cell: &str| {
            let is_formula = cell.trim_start_matches('"').starts_with(['=', '+', '-', '@']);
            [if is_formula { "'" } else { "" }, cell].concat()
        };
        let cell = String::from_iter(text.split_inclusive(SEPARATORS).map(protect_cell));
        let style = if text.contains([';', '\t']) { csv::QuoteStyle::Always } else { csv::QuoteStyle::Necessary };
        let mut writer = csv::WriterBuilder::new().quote_style(style).from_writer(Vec::new());
        writer.write_record([cell]).expect("a vector has no limit");
        let mut bytes = writer.into_inner().expect("a vector has no limit");
        bytes.pop();
        bytes
    }
}

pub struct RowWriter<'a> {
    output: io::BufWriter<&'a mut dyn Write>,
    format: OutputFormat,
    loop_labels: Vec<Vec<u8>>,
    /// What precedes each value, and whether its column is measured.
    columns: Vec<(Vec<u8>, bool)>,
    /// The last second, and its text.
    second: (Time, String),
    /// The digits of a fraction of a second.
    digit_count: u32,
}

impl<'a> RowWriter<'a> {
    /// Writes the header. Times have milliseconds, or microseconds unless `period_ns` is a multiple of 1 ms.
    pub fn start_output(
        output: &'a mut dyn Write,
        (format, period_ns): (OutputFormat, Time),
        loop_names: impl Iterator<Item = &'a str>,
        columns: &[OutputColumn],
    ) -> io::Result<Self> {
        let mut output = io::BufWriter::with_capacity(1 << 16, output);
        let names = Vec::from_iter(columns.iter().map(|column| format.quote_text(&column.name)));
        if format == OutputFormat::Csv {
            output.write_all(&[&b"time,loop,"[..], &names.join(&b','), b",quality\n"].concat())?;
        }
        let create_prefix = |(index, name): (usize, &Vec<u8>)| match format {
            OutputFormat::Csv => b",".into(),
            OutputFormat::JsonLines => [if index == 0 { &b",\"values\":{"[..] } else { b"," }, name, b":"].concat(),
        };
        Ok(Self {
            output,
            format,
            loop_labels: loop_names.map(|name| format.quote_text(name)).collect(),
            columns: names.iter().enumerate().map(create_prefix).zip(columns.iter().map(|it| it.is_measured)).collect(),
            second: (-1, String::new()),
            digit_count: if period_ns % 1_000_000 == 0 { 3 } else { 6 },
        })
    }

    fn write_time(&mut self, time: Time) -> io::Result<()> {
        if self.second.0 != time / SECOND {
            let timestamp = jiff::Timestamp::from_second(time / SECOND).map_err(io::Error::other)?;
            self.second = (time / SECOND, timestamp.strftime("%Y-%m-%dT%H:%M:%S.").to_string());
        }
        let digits: [u8; 6] = std::array::from_fn(|index| b'0' + (time / Time::pow(10, 8 - index as u32) % 10) as u8);
        self.output.write_all(self.second.1.as_bytes())?;
        self.output.write_all(&digits[..self.digit_count as usize])
    }

    /// `sample` has the bits of each value, and whether `time` is known to be UTC. Without it, the row starts a gap.
    pub fn write_row(&mut self, time: Time, loop_index: usize, sample: Option<(&[u32], bool)>) -> io::Result<()> {
        let [start, after_time, missing_value, before_quality, end] = match self.format {
            OutputFormat::Csv => ["", "Z,", "", ",", "\n"],
            OutputFormat::JsonLines => ["{\"time\":\"", "Z\",\"loop\":", "null", "},\"quality\":\"", "\"}\n"],
        };
        self.output.write_all(start.as_bytes())?;
        self.write_time(time)?;
        self.output.write_all(after_time.as_bytes())?;
        self.output.write_all(&self.loop_labels[loop_index])?;
        let (mut is_stale, mut is_partial, mut buffer) = (false, false, ryu::Buffer::new());
        for (index, (prefix, is_measured)) in self.columns.iter().enumerate() {
            let value = sample.map(|(words, _)| f32::from_bits(words[index])).filter(|value| value.is_finite());
            let is_absent = sample.is_some_and(|(words, _)| words[index] == ABSENT_CELL);
            is_partial |= is_absent;
            is_stale |= value.is_none() && *is_measured && !is_absent;
            self.output.write_all(prefix)?;
            self.output.write_all(value.map_or(missing_value, |value| buffer.format_finite(value)).as_bytes())?;
        }
        self.output.write_all(before_quality.as_bytes())?;
        let flags = [
            ("gap", sample.is_none()),
            ("stale", sample.is_some() && is_stale),
            ("partial", is_partial),
            ("time_unknown", sample.is_some_and(|(_, is_utc)| !is_utc)),
        ];
        let mut words = flags.into_iter().filter(|flag| flag.1).map(|flag| flag.0);
        self.output.write_all(words.next().unwrap_or("ok").as_bytes())?;
        words.flat_map(|word| [" ", word]).chain([end]).try_for_each(|text| self.output.write_all(text.as_bytes()))
    }

    pub fn flush_rows(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_separator_turns_a_part_of_a_name_into_a_formula() {
        for separator in [';', '\t', '|', ' ', ','] {
            let name = ["a", "=1+1", "\"@b", "-c"].join(&separator.to_string());
            let text = String::from_utf8(OutputFormat::Csv.quote_text(&name)).unwrap();
            let is_formula = |cell: &str| cell.trim_start_matches('"').starts_with(['=', '+', '-', '@']);
            assert!(!text.split(separator).any(is_formula), "{text}");
        }
    }

    #[test]
    fn names_stay_text_in_both_formats() {
        let columns = ["=1+1", "a;\"b\""].map(|name| OutputColumn { name: name.into(), is_measured: true });
        let format_rows = |format, period_ns| {
            let mut bytes = Vec::new();
            let mut writer =
                RowWriter::start_output(&mut bytes, (format, period_ns), ["@x,y/0"].into_iter(), &columns).unwrap();
            writer.write_row(SECOND + 18_500_000, 0, Some((&[1.5, f32::NAN].map(f32::to_bits), true))).unwrap();
            drop(writer);
            String::from_utf8(bytes).unwrap()
        };
        assert_eq!(
            format_rows(OutputFormat::Csv, 500_000),
            "time,loop,'=1+1,\"a;\"\"b\"\"\",quality\n1970-01-01T00:00:01.018500Z,\"'@x,y/0\",1.5,,stale\n"
        );
        let values = serde_json::json!({ "=1+1": 1.5, "a;\"b\"": null });
        assert_eq!(
            format_rows(OutputFormat::JsonLines, 2_000_000).parse::<serde_json::Value>().unwrap(),
            serde_json::json!({ "time": "1970-01-01T00:00:01.018Z", "loop": "@x,y/0", "values": values, "quality": "stale" })
        );
    }
}
