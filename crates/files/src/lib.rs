//! The file formats that deployed nodes and the testbed share, so that neither depends on the other.

pub mod compression;
pub mod entry;
pub mod recording;
pub mod toml_file;
