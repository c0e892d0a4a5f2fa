#![doc = include_str!("../README.md")]

pub mod cluster_keys;
pub mod compression;
pub mod csv_table;
pub mod entry;
pub mod recording;
pub mod toml_file;
