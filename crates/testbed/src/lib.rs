#![doc = include_str!("../README.md")]

pub mod assembly;
mod operator;
pub mod orchestration;
pub mod simulator;
mod unreplicated;
