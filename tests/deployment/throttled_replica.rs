//! `status --safe-to-stop` beside a replica that votes, but is stalled half of the time.

use crate::Site;
use rustix::process::Signal;
use std::thread::{scope, sleep};
use std::time::Duration;

#[test]
fn no_other_replica_is_safe_to_stop_while_one_is_stalled_half_of_the_time() {
    let mut site = Site::new(1);
    site.start_nodes();
    scope(|scope| {
        let operator = scope.spawn(|| {
            let is_reported = || {
                let hazard = site.fetch_node_status("replica0")["stop_hazard"].take();
                hazard.as_str().is_some_and(|hazard| hazard.starts_with("replica1 is not reliably on time"))
            };
            crate::wait_until("the stalls are reported", is_reported);
            for _ in 0..20 {
                site.run_command("status --safe-to-stop replica0", 1);
                sleep(Duration::from_millis(37));
            }
            site.run_command("status --safe-to-stop replica1 --wait-s 60", 0);
        });
        while !operator.is_finished() {
            for signal in [Signal::STOP, Signal::CONT] {
                site.signal_nodes(&["replica1"], signal);
                sleep(Duration::from_millis(50));
            }
        }
    });
}
