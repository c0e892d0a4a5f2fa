#![doc = include_str!("../README.md")]

mod agreement;
mod collector;
mod export;
mod handover;
mod output;
mod query;
mod recent;
mod segment;
mod series;
mod service;
mod store;

pub use collector::{Collector, Format, RecentSample};
pub use export::{Export, ExportSummary, ExportedLoop, Rate, SendRequest};
pub use output::{OutputColumn, OutputFormat};
pub use query::{EncodedSeries, Query, SamplesRequest, SamplesResponse};
pub use recent::{RecentSamplesRequest, SelectedSample, fetch_agreed_samples};
pub use segment::{SLOT_DURATION, Tier};
pub use series::{Series, Stamp};
pub use service::{DIRECTORY_NAME, History, HistoryReport, HistoryThreads};
pub use store::{Limits, Store, Usage};
