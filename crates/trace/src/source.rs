//! What a trace needs of a file format.

use super::TraceOptions;
use super::series::Series;

/// What a file says about one quantity of the grid.
pub struct ColumnMatch {
    /// The columns that are known to hold it. Empty if there are none, or if they are ambiguous.
    pub known: Vec<usize>,
    /// The columns that may hold it. Without a known one, a key must select or ignore them.
    pub candidates: Vec<usize>,
}

/// Named columns of numbers against one time axis.
pub trait Source {
    fn get_names(&self) -> &[String];

    /// Returns an empty string if the file gives no unit.
    fn get_unit(&self, column: usize) -> &str;

    /// Returns a text in which the unit of a voltage is a word other than the first.
    fn get_label(&self, column: usize) -> String;

    /// Returns the time of each row. There are at least two, they increase, and the first is 0.
    fn get_times_s(&self) -> &[f64];

    /// Returns the nominal frequency, if the file declares one.
    fn get_line_frequency_hz(&self) -> Option<f64> {
        None
    }

    /// Returns whether the file starts with the normal operation before a disturbance.
    fn is_fault_record(&self) -> bool {
        false
    }

    /// Returns whether a column is declared to hold only 0 and 1.
    fn is_status(&self, _column: usize) -> bool {
        false
    }

    fn read_series(&self, column: usize, options: &TraceOptions) -> Result<Series, String>;

    fn match_frequency(&self) -> ColumnMatch;

    /// Several known columns are in phase order.
    fn match_voltages(&self) -> ColumnMatch;

    /// Describes where the times came from.
    fn describe_times(&self) -> String;

    /// Returns the start of an error message about one cell, which was read as `value`.
    fn describe_cell(&self, row_index: usize, column: usize, value: f64) -> String;
}
