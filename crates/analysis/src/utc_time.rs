//! Shows a time of the wall clock.

use jiff::Timestamp;
use quorumloop_wire::Time;
use std::fmt;

/// Unix time in nanoseconds. It is shown with as many groups of 3 decimals as it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcTime(pub Time);

impl serde::Serialize for UtcTime {
    /// As in RFC 3339.
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&jiff::Timestamp::from_nanosecond(self.0.into()).map_err(serde::ser::Error::custom)?)
    }
}

impl UtcTime {
    pub fn from_seconds(time_s: i64) -> Self {
        Self(time_s.saturating_mul(1_000_000_000))
    }
}

impl fmt::Display for UtcTime {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let timestamp = Timestamp::from_nanosecond(self.0.into()).expect("a timestamp holds every 64-bit time");
        let format = match timestamp.subsec_nanosecond() {
            0 => "%F %T UTC",
            nanoseconds if nanoseconds % 1_000_000 == 0 => "%F %T%.3f UTC",
            nanoseconds if nanoseconds % 1000 == 0 => "%F %T%.6f UTC",
            _ => "%F %T%.9f UTC",
        };
        timestamp.strftime(format).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_decimals_come_in_groups_of_three() {
        for (fraction_ns, decimals) in [(0, ""), (20_000_000, ".020"), (2_500_000, ".002500"), (10, ".000000010")] {
            let text = UtcTime(1_799_416_800_000_000_000 + fraction_ns).to_string();
            assert_eq!(text, format!("2027-01-08 14:00:00{decimals} UTC"));
        }
        assert_eq!(UtcTime::from_seconds(i64::MIN).to_string(), "1677-09-21 00:12:43.145224192 UTC");
    }
}
