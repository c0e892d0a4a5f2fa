//! Tests of trace import through the public API of the crate.

mod channels;
mod column_names;
mod comtrade;
mod csv_file;
mod fault_records;
