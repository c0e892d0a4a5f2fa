//! An operator's side of schedules: reading a CSV file, loading it, and reading what the loops follow.

mod dates;
mod file;
mod loading;
mod units;

pub use dates::DateOrder;
pub use file::{FileOptions, ScheduleFile};
pub use loading::{LoadReport, LoopSchedule, load_schedule, read_schedules};
