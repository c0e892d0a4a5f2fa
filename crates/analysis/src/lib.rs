#![doc = include_str!("../README.md")]

mod arbitration;
mod checker;
pub mod export;
pub mod html;
pub mod manifest;
mod members;
pub mod monitor;
mod placement;
pub mod recorded_controller;
mod recorder;
pub mod replay;
pub mod report;
mod revisions;
mod summary;
mod timed_load;
pub mod utc_time;
mod verdict;
