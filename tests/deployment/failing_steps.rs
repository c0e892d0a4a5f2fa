//! Daemons whose C controller gives NaN, crashes and hangs on single loops.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

fn create_site() -> Site {
    let site = Site::new(4);
    site.compile_library("defective", include_str!("../data/defective.c"));
    site.edit_configuration("\"inverter\"", "'defective'\ncontroller_library = 'libdefective.so'");
    site.edit_configuration("period_us = 20000", "period_us = 10000");
    site.edit_configuration("delay_bound_us = 2500", "delay_bound_us = 1250");
    site
}

/// Returns the lines that `export` prints for the loop and that have the key `type` with the value `line_type`.
fn export_lines(site: &Site, loop_id: u32, line_type: &str) -> Vec<Value> {
    site.export_lines_of_type(&format!("data --loops {loop_id} --controller-library original.so"), line_type)
}

#[test]
fn failing_steps_another_processor_and_an_overwritten_library_leave_the_other_loops_running() {
    let mut site = create_site();
    for name in NODE_NAMES {
        let mut command = site.create_command(&format!("{} {name}", name.trim_end_matches(char::is_numeric)));
        // glibc then selects the `sin` and `exp` of an older processor.
        command.envs(name.ends_with(['2', '3']).then_some(("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-AVX2")));
        command.stderr(fs::File::create(site.get_path(&format!("{name}.log"))).unwrap());
        site.processes.insert(name, command.spawn().unwrap());
    }
    site.wait_for_recovery();
    // A copy takes over the name, so that `status` can still load the library.
    let [path, original_path, loaded_path] =
        ["libdefective.so", "original.so", "loaded.so"].map(|name| site.get_path(name));
    fs::rename(&path, &loaded_path).unwrap();
    [path, original_path].iter().for_each(|path| _ = fs::copy(&loaded_path, path).unwrap());
    fs::write(loaded_path, "overwritten").unwrap();

    let faults = [
        (1, "nan", "setpoint 0 is NaN"),
        (2, "crash", "the controller crashed with SIGSEGV"),
        (3, "hang", "the step did not return"),
    ];
    for (loop_id, defect, cause) in faults {
        let expected = format!("step failed on loop {loop_id}: {cause}");
        // The single reading for `nan` is lost if its frame is late.
        wait_until(&expected, || {
            fs::write(site.get_path(&format!("fault.{loop_id}")), defect).unwrap();
            String::from_utf8_lossy(&site.create_command("status").output().unwrap().stdout).contains(&expected)
        });
        site.wait_for_log("replica0", cause);
    }
    fs::remove_file(site.get_path("fault.2")).unwrap();
    let get_controlled_count = || {
        let output = site.create_command("status --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["sites"][0]["controlled_loop_count"].take()
    };
    wait_until("loops 0 to 2 are controlled", || get_controlled_count() == 3);
    wait_until("all replicas vote", || site.run_command("status", 1).contains("4 of 4 replicas are voting"));
    // Each process is the first one, and stops in order although loop 3 still hangs.
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));

    assert!(site.run_command("check data --controller-library original.so", 0).contains("violations 0"));
    for (loop_id, has_one_epoch) in [(0, true), (1, true), (2, false)] {
        let lines = export_lines(&site, loop_id, "applied");
        assert_eq!(lines[0]["epoch"] == lines[lines.len() - 1]["epoch"], has_one_epoch, "loop {loop_id}");
    }
}
