//! The result of a schedule without a violation.

use std::collections::BTreeMap;

/// The largest value of each named quantity.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Maxima(pub BTreeMap<&'static str, i64>);

impl Maxima {
    pub(super) fn record_value(&mut self, name: &'static str, value: i64) {
        let maximum = self.0.entry(name).or_insert(value);
        *maximum = value.max(*maximum);
    }

    pub(super) fn record_maxima(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, &value)| self.record_value(name, value));
    }
}

/// How a schedule without a violation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    Completed,
    /// A commit that no second replica could verify stalled the loop, a correct replica raised the alarm, and the loop
    /// recovered once the faulty replica was restarted.
    Alarmed,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub ending: Ending,
    pub period_count: i64,
    /// Covers the time, sender, recipient and bytes of every packet that a correct node sent.
    pub packet_hash: u64,
    pub maxima: Maxima,
}
