//! What the SunSpec and the IEC 61850 gateway share: how the equipment's points become a controller's channels.

mod channels;
mod coverage;
mod entry;
mod events;
mod limits;
mod point;
mod units;

pub use channels::ChannelMapping;
pub use coverage::{check_channel_coverage, find_index, list_mapped_channels, list_supplied_channels};
pub use entry::parse_entry;
pub use events::{EventReceiver, EventSender, REPEAT_COUNT_MAX, create_event_queue};
pub use limits::{ChannelLimits, LimitSource};
pub use point::{Point, PointKind};
pub use units::compute_base;
