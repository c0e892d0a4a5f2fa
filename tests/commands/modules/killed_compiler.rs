//! A compiler that a signal ends, as the kernel does when memory is short, is no defect of the module.

use super::fixture::*;
use crate::fixture::{create_command, run_binary};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use std::process::Stdio;

#[test]
#[ignore = "needs clang for wasm32"]
fn a_node_whose_compiler_is_killed_exits_with_the_status_for_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    // These prolong the compilation, so that the signal arrives during it.
    let format_statement =
        |index| format!("if (input->values[0] > {index}) setpoints[0] = setpoints[0] * 1.5f + {index};");
    build_module(directory, &edit_example("", &String::from_iter((0..1500).map(format_statement))));
    run_binary(directory, "init site --controller-library controller.wasm", 0);
    // Without its key, a node that has compiled the module exits before it opens a port.
    std::fs::remove_file(directory.join("site/keys/actuator0.key")).unwrap();
    for attempt in 0..20 {
        let mut command = create_command(directory, "actuator actuator0 --config site/quorumloop.toml");
        command.env("CACHE_DIRECTORY", directory.join(format!("cache{attempt}"))).stderr(Stdio::piped());
        let mut node = command.spawn().unwrap();
        let children_path = format!("/proc/{0}/task/{0}/children", node.id());
        let find_child = || Pid::from_raw(std::fs::read_to_string(&children_path).ok()?.trim().parse().ok()?);
        while node.try_wait().unwrap().is_none() {
            if let Some(pid) = find_child()
                && let Ok(compiler) = pidfd_open(pid, PidfdFlags::empty())
                && find_child() == Some(pid)
            {
                _ = pidfd_send_signal(compiler, Signal::KILL);
                break;
            }
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let output = node.wait_with_output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        if !log.contains("cannot read the key file") {
            assert!(log.contains("signal 9 has ended its compiler"), "{log}");
            return assert_eq!(output.status.code(), Some(75), "{log}");
        }
    }
    panic!("no signal has arrived during the compilation");
}
