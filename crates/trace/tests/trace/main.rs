//! Tests of trace import through the public API of the crate.

mod channels;
mod comtrade;
mod csv_file;
