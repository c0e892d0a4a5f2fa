//! The commands `set-time` and `wait-for-clock`.

use super::dispatch::RequestArguments;
use super::output::OutputArguments;
use anyhow::{Context, Result};
use clap::Args;
use quorumloop_client::dispatch::Request;
use quorumloop_controller::Registry;
use quorumloop_node::{read_clock_error_bound, read_system_clock};
use serde_json::json;
use std::process::ExitCode;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct WaitForClockArguments {
    /// How long to wait
    #[arg(long, default_value_t = 60)]
    wait_s: u32,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_set_time(arguments: RequestArguments, registry: &Registry) -> Result<ExitCode> {
    arguments.send_request(registry, |_, _, _| {
        Ok(Request::SetTime { utc: read_system_clock().now, instant: Instant::now() })
    })
}

pub fn wait_for_clock(arguments: WaitForClockArguments) -> Result<ExitCode> {
    let timeout = Duration::from_secs(arguments.wait_s.into());
    let error_bound =
        wait_for_error_bound(timeout, read_clock_error_bound).context("cannot read the state of the clock")?;
    let text = match error_bound {
        Some(error_bound) => format!("The clock is synchronized, with an error of at most {error_bound:?}."),
        None => format!("No time service has synchronized the clock after {timeout:?}. Check chrony or PTP."),
    };
    let object =
        json!({ "is_synchronized": error_bound.is_some(), "error_bound_s": error_bound.map(|it| it.as_secs_f64()) });
    arguments.output.start_output().print_result(text, object);
    Ok(ExitCode::from(u8::from(error_bound.is_none())))
}

fn wait_for_error_bound(
    timeout: Duration,
    mut read_error_bound: impl FnMut() -> std::io::Result<Option<Duration>>,
) -> std::io::Result<Option<Duration>> {
    let started_at = Instant::now();
    loop {
        let error_bound = read_error_bound()?;
        if error_bound.is_some() || started_at.elapsed() >= timeout {
            return Ok(error_bound);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_ends_at_synchronization_or_at_the_timeout() {
        let (error_bound, timeout) = (Duration::from_micros(50), Duration::from_secs(60));
        let mut readings = [None, None, Some(error_bound)].into_iter();
        assert_eq!(wait_for_error_bound(timeout, || Ok(readings.next().unwrap())).unwrap(), Some(error_bound));
        assert_eq!(wait_for_error_bound(POLL_INTERVAL, || Ok(None)).unwrap(), None);
    }
}
