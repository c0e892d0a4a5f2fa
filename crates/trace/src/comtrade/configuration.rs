//! Parses the configuration part of a COMTRADE record.

use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataFormat {
    Ascii,
    Binary,
    Binary32,
    Float32,
}

#[derive(Clone, Copy)]
pub struct Calibration {
    pub multiplier: f64,
    pub offset: f64,
    /// The delay of the channel's samples after the time of their row.
    pub skew_s: f64,
}

pub struct AnalogChannel {
    pub phase: String,
    pub unit: String,
    /// An error matters only if the channel is read. Recorders write an infinite multiplier for an unused input.
    pub calibration: Result<Calibration, String>,
    /// The transformer's ratio of primary to secondary values, and whether the stored values are primary.
    pub transformer: Option<(f64, bool)>,
}

pub struct SampleRate {
    pub rate_hz: f64,
    pub last_sample_number: u32,
}

pub struct Configuration {
    pub revision: String,
    /// Of the analog channels, followed by those of the status channels.
    pub names: Vec<String>,
    pub analog_channels: Vec<AnalogChannel>,
    /// 0 if the record gives none.
    pub line_frequency_hz: f64,
    /// Empty if the timestamps give the times.
    pub sample_rates: Vec<SampleRate>,
    pub sample_count: usize,
    pub format: DataFormat,
    pub timestamp_unit_s: f64,
}

struct Line<'a> {
    number: usize,
    fields: Vec<&'a str>,
}

impl Line<'_> {
    /// Returns an empty string if the line ends before `index`.
    fn get_field(&self, index: usize) -> &str {
        self.fields.get(index).copied().unwrap_or_default()
    }

    fn describe_error(&self, index: usize, expected: &str) -> String {
        let (number, text) = (self.number, String::from_iter(self.get_field(index).chars().take(80)));
        format!("line {number} of the COMTRADE configuration: field {} is {text:?}, expected {expected}", index + 1)
    }

    /// Ignores a letter after the digits, as in `24A`.
    fn parse_count<T: FromStr>(&self, index: usize, expected: &str) -> Result<T, String> {
        let digits = self.get_field(index).trim_end_matches(['A', 'a', 'D', 'd']).trim_end();
        digits.parse().map_err(|_| self.describe_error(index, expected))
    }

    /// An empty field gives `default`.
    fn parse_number(&self, index: usize, default: Option<f64>, expected: &str) -> Result<f64, String> {
        let text = self.get_field(index);
        let number = if text.is_empty() { default } else { text.parse().ok() };
        number.filter(|number| number.is_finite()).ok_or_else(|| self.describe_error(index, expected))
    }

    /// A comma within a name or a number shifts the following fields.
    fn check_field_count(&self, count_max: usize) -> Result<(), String> {
        let extra_index = (count_max..self.fields.len()).find(|&index| !self.fields[index].is_empty());
        extra_index.map_or(Ok(()), |index| Err(self.describe_error(index, &format!("at most {count_max} fields"))))
    }

    fn parse_calibration(&self) -> Result<Calibration, String> {
        Ok(Calibration {
            multiplier: self.parse_number(5, None, "a finite multiplier for a channel that is read")?,
            offset: self.parse_number(6, Some(0.0), "a finite offset for a channel that is read")?,
            skew_s: self.parse_number(7, Some(0.0), "a finite skew for a channel that is read")? * 1e-6,
        })
    }

    fn parse_analog_channel(&self) -> Result<AnalogChannel, String> {
        self.check_field_count(13)?;
        let [primary, secondary] = [10, 11].map(|index| self.get_field(index).parse().unwrap_or(f64::NAN));
        let (ratio, side) = (primary / secondary, self.get_field(12).to_lowercase());
        let has_transformer = ratio.is_normal() && ["p", "s"].contains(&&*side);
        Ok(AnalogChannel {
            phase: self.get_field(2).to_lowercase().replace(['-', ' '], ""),
            unit: self.get_field(4).to_owned(),
            calibration: self.parse_calibration(),
            transformer: has_transformer.then_some((ratio, side == "p")),
        })
    }

    /// The timestamps of the samples are in nanoseconds if those of the configuration are.
    fn has_nanoseconds(&self) -> bool {
        self.get_field(1).rsplit_once('.').is_some_and(|(_, fraction)| fraction.len() > 6)
    }
}

impl Configuration {
    pub fn parse_text(text: &str) -> Result<Self, String> {
        let mut lines = (1..).zip(text.lines()).map(|(number, text)| Line { number, fields: split_fields(text) });
        let mut read_line =
            |content: &str| lines.next().ok_or_else(|| format!("the COMTRADE configuration ends before {content}"));
        let revision = match read_line("the station name")?.get_field(2) {
            "" => "1991".to_owned(),
            year => year.to_owned(),
        };
        let counts = read_line("the channel counts")?;
        let analog_count: usize = counts.parse_count(1, "the number of analog channels, such as 8A")?;
        let status_count: usize = counts.parse_count(2, "the number of status channels, such as 16D")?;
        if counts.parse_count::<usize>(0, "the number of channels")? != analog_count.saturating_add(status_count) {
            return Err(counts.describe_error(0, &format!("the sum of {analog_count} and {status_count} channels")));
        }
        let (mut names, mut analog_channels) = (Vec::new(), Vec::new());
        for index in 0..analog_count.saturating_add(status_count) {
            let line = read_line("its last channel")?;
            names.push(line.get_field(1).to_owned());
            if index < analog_count {
                analog_channels.push(line.parse_analog_channel()?);
            }
        }
        let line = read_line("the line frequency")?;
        line.check_field_count(2)?;
        let line_frequency_hz = line.parse_number(0, Some(0.0), "the line frequency")?;

        let rate_count: usize = read_line("the sample rates")?.parse_count(0, "the number of sample rates")?;
        let (mut sample_rates, mut sample_count) = (Vec::new(), 0);
        for _ in 0..rate_count.max(1) {
            let line = read_line("its last sample rate")?;
            let rate_hz = line.parse_number(0, None, "a sample rate")?;
            let last_sample_number = line.parse_count(1, "the number of the last sample")?;
            if (last_sample_number as usize) < sample_count.max(1) {
                return Err(line.describe_error(1, &format!("a sample number of at least {}", sample_count.max(1))));
            }
            sample_count = last_sample_number as usize;
            sample_rates.push(SampleRate { rate_hz, last_sample_number });
        }
        if rate_count == 0 || sample_rates.iter().any(|rate| rate.rate_hz <= 0.0) {
            sample_rates.clear();
        }

        let has_nanoseconds =
            read_line("the start time")?.has_nanoseconds() | read_line("the trigger time")?.has_nanoseconds();
        let line = read_line("the data format")?;
        let format = match &*line.get_field(0).to_uppercase() {
            "ASCII" => DataFormat::Ascii,
            "BINARY" => DataFormat::Binary,
            "BINARY32" => DataFormat::Binary32,
            "FLOAT32" => DataFormat::Float32,
            _ => return Err(line.describe_error(0, "ASCII, BINARY, BINARY32 or FLOAT32")),
        };
        let line = lines.next().filter(|_| revision != "1991");
        let multiplier = line.map_or(Ok(1.0), |line| line.parse_number(0, Some(1.0), "the time multiplier"))?;
        let timestamp_unit_s = multiplier * if has_nanoseconds { 1e-9 } else { 1e-6 };
        Ok(Self {
            revision,
            names,
            analog_channels,
            line_frequency_hz,
            sample_rates,
            sample_count,
            format,
            timestamp_unit_s,
        })
    }

    /// Each sample follows the previous one by the interval of its own rate. `sample_rates` must not be empty.
    pub fn compute_sample_time_s(&self, sample_number: f64) -> f64 {
        let (mut start_number, mut start_s) = (1.0, 0.0);
        let mut rates = self.sample_rates.iter();
        while let Some(rate) = rates.next() {
            let last_number = f64::from(rate.last_sample_number);
            if sample_number <= last_number || rates.len() == 0 {
                return start_s + (sample_number - start_number) / rate.rate_hz;
            }
            (start_number, start_s) = (last_number, start_s + (last_number - start_number) / rate.rate_hz);
        }
        f64::NAN
    }
}

/// The standard ends a text file with the character 0x1A.
pub fn trim_field(field: &str) -> &str {
    field.trim_matches(|character: char| character.is_whitespace() || character == '\x1a')
}

fn split_fields(line: &str) -> Vec<&str> {
    line.split(',').map(trim_field).collect()
}
