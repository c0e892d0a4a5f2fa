#![doc = include_str!("../README.md")]

pub mod compression;
pub mod entry;
pub mod recording;
pub mod toml_file;
