#![doc = include_str!("../README.md")]

mod agreement;
mod collector;
mod export;
mod inventory;
mod output;
mod query;
mod recent;
mod repair;
mod repair_service;
mod segment;
mod series;
mod service;
mod store;

pub use collector::{Collector, Format, RecentSample};
pub use export::{Export, ExportSummary, ExportedLoop, Rate, SendRequest};
pub use inventory::{HourIndex, LocalHistory, RepairRequest, RepairResponse};
pub use output::{OutputColumn, OutputFormat};
pub use query::{EncodedSeries, Query, SamplesRequest, SamplesResponse};
pub use recent::{RecentSamplesRequest, SelectedSample, fetch_agreed_samples};
pub use repair::{NoteWindow, PeerGroup, Repair, RepairTarget};
pub use segment::{Batch, SLOT_DURATION, Tier};
pub use series::{Series, Stamp};
pub use service::{DIRECTORY_NAME, History, HistoryReport, HistoryThreads};
pub use store::{Limits, Store, Usage};
