#![doc = include_str!("../README.md")]

mod assembly;
pub mod benchmark;
mod checker;
pub mod export;
pub mod faults;
mod html;
pub mod launcher;
pub mod manifest;
pub mod monitor;
mod operator;
mod orchestration;
pub mod recorded_controller;
mod recorder;
pub mod replay;
pub mod report;
pub mod scenario;
pub mod simulator;
pub mod timed_load;
mod unreplicated;
pub mod utc_time;
mod verdict;
