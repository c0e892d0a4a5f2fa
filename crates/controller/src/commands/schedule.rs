//! A schedule: the artifact with all rows, and the two rows of it that a loop's state holds.
//!
//! A step never reads the artifact. The replicas that have it offer the next rows as a frame before the state needs them.
//!
//! ```text
//! artifact = "quorumloop-schedule-1\n" + u8 field count + each field's name + 0 + rows
//! row      = i64 UTC in nanoseconds + one f32 per field, all little-endian
//! ```

use super::values::{CommandValues, SignerId, decode_values};
use crate::channel_merge::clear_zero_sign;
use crate::{ArtifactHash, COMMAND_FIELD_COUNT_MAX, UTC_MAX, UtcInterval};

/// The first bytes of a schedule's artifact.
pub const SCHEDULE_MAGIC: &[u8] = b"quorumloop-schedule-1\n";
/// The most rows of a schedule, which is 34 days in steps of 5 minutes.
pub const ROW_COUNT_MAX: usize = 10_000;
/// The least time between two rows. Each row costs a write of the checkpoints.
pub const ROW_INTERVAL_MIN: i64 = 1_000_000_000;

/// The values that are in force from `time` until the next row's.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// UTC in nanoseconds since 1970.
    pub time: i64,
    /// In the order of the schedule's fields.
    pub values: CommandValues,
}

/// Rows in the order of their times. The last one never ends.
#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    field_names: Vec<String>,
    rows: Vec<Row>,
}

/// Why rows are no schedule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ScheduleError {
    /// The bytes do not have the format of the artifact.
    #[error("the artifact is not a schedule")]
    Malformed,
    /// It is empty or too long.
    #[error("the schedule has {0} rows, expected 1 to {ROW_COUNT_MAX}")]
    RowCount(usize),
    /// It is one for another controller.
    #[error("the schedule has the fields {names:?}, expected {expected:?}")]
    Fields {
        /// The schedule's.
        names: Vec<String>,
        /// The controller's.
        expected: Vec<String>,
    },
    /// One row is invalid.
    #[error("row {}: {reason}", index + 1)]
    Row {
        /// Counted from 0.
        index: usize,
        /// What is wrong with it.
        reason: String,
    },
}

impl Schedule {
    /// Checks everything that does not depend on the controller.
    pub fn new(field_names: Vec<String>, rows: Vec<Row>) -> Result<Self, ScheduleError> {
        if !(1..=ROW_COUNT_MAX).contains(&rows.len()) {
            return Err(ScheduleError::RowCount(rows.len()));
        }
        for (index, Row { time, values }) in rows.iter().enumerate() {
            let reason = if !(1..=UTC_MAX).contains(time) {
                "its time is outside the years 1970 to 2116"
            } else if index > 0 && time - rows[index - 1].time < ROW_INTERVAL_MIN {
                "its time must be at least 1 s after that of the previous row"
            } else if values.is_empty() || values.len() != field_names.len() || !values.iter().all(|it| it.is_finite())
            {
                "expected one finite number for each command field"
            } else {
                continue;
            };
            return Err(ScheduleError::Row { index, reason: reason.into() });
        }
        Ok(Self { field_names, rows })
    }

    /// Returns the names of the command fields for which it was written.
    pub fn get_field_names(&self) -> &[String] {
        &self.field_names
    }

    /// Returns at least one row.
    pub fn get_rows(&self) -> &[Row] {
        &self.rows
    }

    /// Returns the artifact.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [SCHEDULE_MAGIC, &[self.field_names.len() as u8]].concat();
        bytes.extend(self.field_names.iter().flat_map(|name| name.bytes().chain([0])));
        for Row { time, values } in &self.rows {
            bytes.extend(time.to_le_bytes());
            bytes.extend(values.iter().flat_map(|&value| clear_zero_sign(value).to_le_bytes()));
        }
        bytes
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, ScheduleError> {
        let split_parts = || {
            let (&field_count, rest) = bytes.strip_prefix(SCHEDULE_MAGIC)?.split_first()?;
            let field_count = Some(usize::from(field_count)).filter(|&count| count <= COMMAND_FIELD_COUNT_MAX)?;
            let mut parts = rest.splitn(field_count + 1, |&byte| byte == 0);
            let names = parts.by_ref().take(field_count).map(|name| String::from_utf8(name.into()).ok());
            let names = names.collect::<Option<Vec<_>>>()?;
            let rows = parts.next()?.chunks_exact(size_of::<i64>() + field_count * size_of::<f32>());
            rows.remainder().is_empty().then_some((names, rows))
        };
        let (field_names, rows) = split_parts().ok_or(ScheduleError::Malformed)?;
        if rows.len() > ROW_COUNT_MAX {
            return Err(ScheduleError::RowCount(rows.len()));
        }
        let rows = rows.filter_map(<[u8]>::split_first_chunk);
        let decode_row = |(&time, values)| Row { time: i64::from_le_bytes(time), values: decode_values(values) };
        Self::new(field_names, rows.map(decode_row).collect())
    }

    /// Returns the number of rows that have started at `time`.
    pub fn count_started_rows(&self, time: i64) -> usize {
        self.rows.partition_point(|row| row.time <= time)
    }

    /// Returns the row that is in force at `time`, and the next one.
    pub fn get_window(&self, time: i64) -> RowWindow {
        self.get_window_after(None, time)
    }

    /// As [`Self::get_window`], where `kept` gives the rows before this schedule's first.
    pub fn get_window_after(&self, kept: Option<&Self>, time: i64) -> RowWindow {
        let kept_rows = kept.map_or(&[][..], |kept| self.find_preceding_rows(kept));
        let find_row = |index: usize| kept_rows.get(index).or_else(|| self.rows.get(index - kept_rows.len()));
        let next_index = kept_rows.partition_point(|row| row.time <= time) + self.count_started_rows(time);
        let (current, next) = (next_index.checked_sub(1).and_then(find_row), find_row(next_index));
        let get_start = |index: usize| find_row(index).map_or(i64::MAX, |row| row.time);
        RowWindow {
            times: [current.map_or(0, |row| row.time), get_start(next_index), get_start(next_index + 1)],
            values: [current, next].map(|row| row.map(|row| row.values.clone())),
            kept_until: kept.map(|_| self.rows[0].time),
        }
    }

    /// Returns the rows of `previous` that start early enough to precede this schedule's first.
    pub fn find_preceding_rows<'a>(&self, previous: &'a Self) -> &'a [Row] {
        &previous.rows[..previous.count_started_rows(self.rows[0].time - ROW_INTERVAL_MIN)]
    }

    /// Undoes [`Self::continue_schedule`]: omits the leading rows that `previous` has too, but never the last.
    pub fn omit_continued_rows(&self, previous: &Self) -> Self {
        let is_continued = |row: &&Row| previous.rows[..previous.count_started_rows(row.time)].last() == Some(row);
        let count = self.rows[..self.rows.len() - 1].iter().take_while(is_continued).count();
        Self { field_names: self.field_names.clone(), rows: self.rows[count..].into() }
    }

    /// Returns this schedule, preceded by the rows of `previous` that are in force between `time` and its first row.
    pub fn continue_schedule(&self, previous: &Self, time: i64) -> Result<Self, ScheduleError> {
        let rows = self.find_preceding_rows(previous).iter().filter(|_| time < self.rows[0].time);
        let rows = rows.skip(previous.count_started_rows(time).saturating_sub(1));
        Self::new(self.field_names.clone(), rows.chain(&self.rows).cloned().collect())
    }
}

/// Two successive rows. `values[i]` is in force from `times[i]` until `times[i + 1]`, and [`i64::MAX`] is never.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowWindow {
    /// UTC in nanoseconds since 1970. The first is 0 before the schedule's first row.
    pub times: [i64; 3],
    /// `None` before the schedule's first row and after its last.
    pub values: [Option<CommandValues>; 2],
    /// The rows before this time are those of a [`KeptSchedule`].
    pub kept_until: Option<i64>,
}

/// Returns the index of the row of a window with `times` that is in force at every time of `interval`.
#[inline]
pub(super) fn find_row_index(times: [i64; 3], interval: UtcInterval) -> Option<usize> {
    let index = usize::from(times[1] <= interval.earliest);
    let end = times[index + 1];
    (times[index] <= interval.earliest && (end == i64::MAX || interval.latest < end)).then_some(index)
}

impl RowWindow {
    /// Returns the values that are in force at every time of `interval`.
    pub fn find_values(&self, interval: UtcInterval) -> Option<&CommandValues> {
        self.values[find_row_index(self.times, interval)?].as_ref()
    }

    /// Returns the start of its first row.
    pub fn get_start(&self) -> i64 {
        self.times[usize::from(self.values[0].is_none())]
    }

    /// Returns the start of the first row after `time`, if the window shows one.
    pub fn find_next_start(&self, time: i64) -> Option<i64> {
        self.times.into_iter().find(|&start| time < start && start != i64::MAX)
    }
}

/// What a loop's state holds of its schedule.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ScheduleState {
    /// Of the artifact.
    pub hash: ArtifactHash,
    /// That of the command which has loaded it. Frames with its rows have the same.
    pub id: u64,
    /// The key that has signed that command.
    pub signer: SignerId,
    /// Until the first frame with rows, it is that of the previous schedule, so that no step lacks a row.
    pub window: RowWindow,
    /// `window` is of this schedule.
    pub has_own_rows: bool,
    /// It is present exactly if [`RowWindow::kept_until`] is.
    pub kept: Option<KeptSchedule>,
}

/// Another key's schedule, which gives the rows until the first one of the present schedule. A step copies it from the state,
/// so no command can name a signer other than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptSchedule {
    /// Of the artifact.
    pub hash: ArtifactHash,
    /// The key that has loaded it.
    pub signer: SignerId,
}

/// Which schedule of the state becomes the [`KeptSchedule`] of a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Continuation {
    /// None.
    #[default]
    Nothing,
    /// The one that the new schedule replaces.
    Present,
    /// The one that the replaced schedule keeps.
    Kept,
}

impl ScheduleState {
    /// True unless its last row has started at `time`.
    pub fn is_timed(&self, time: i64) -> bool {
        !self.has_own_rows || self.window.find_values(UtcInterval { earliest: time, latest: i64::MAX }).is_none()
    }
}

/// The rows that a state needs in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowDemand {
    /// [`ScheduleState::hash`].
    pub hash: ArtifactHash,
    /// [`KeptSchedule::hash`].
    pub kept_hash: Option<ArtifactHash>,
    /// [`ScheduleState::id`].
    pub id: u64,
    /// The argument of [`Schedule::get_window`].
    pub time: i64,
    /// For how long the state's rows still suffice.
    pub slack: i64,
}
