//! Tests of preflight, and of status and metrics in virtual time.

#[path = "../../../configuration/tests/configuration/fixture.rs"]
mod fixture;
mod large_report;
mod preflight;
mod safe_stop;
mod status;
