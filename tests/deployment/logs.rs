//! Nodes whose standard error cannot be written, and what a node syncs at its first start.

use super::{NODE_NAMES, Site, wait_until};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use std::fs::{self, File};
use std::io::{PipeReader, PipeWriter, Read, Write};
use std::process::Stdio;

impl Site {
    fn start_node_with_log(&mut self, name: &'static str, log: impl Into<Stdio>) {
        let arguments = format!("{} {name}", name.trim_end_matches(char::is_numeric));
        self.processes.insert(name, self.create_command(&arguments).stderr(log).spawn().unwrap());
    }

    fn count_dropped_lines(&self, host: u8) -> u64 {
        let metrics = self.scrape_metrics(host);
        let sample = metrics.lines().find(|line| line.starts_with("quorumloop_dropped_log_lines_total")).unwrap();
        sample.rsplit(' ').next().unwrap().parse().unwrap()
    }

    #[track_caller]
    fn wait_for_exit(&mut self, name: &str) -> Option<i32> {
        let process = self.processes.get_mut(name).unwrap();
        wait_until(&format!("{name} exits"), || process.try_wait().unwrap().is_some());
        self.processes.remove(name).unwrap().wait().unwrap().code()
    }

    /// The replica `unsaved_name` must report that its last write has failed.
    #[track_caller]
    fn terminate_nodes(&mut self, unsaved_name: Option<&str>) {
        self.processes.values().for_each(|process| kill_process(Pid::from_child(process), Signal::TERM).unwrap());
        for name in NODE_NAMES {
            assert_eq!(self.wait_for_exit(name), Some(if Some(name) == unsaved_name { 75 } else { 0 }), "{name}");
        }
    }
}

fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    (reader, writer)
}

#[test]
fn nodes_with_a_failing_log_work_and_count_the_lines() {
    let mut site = Site::new(1);
    for name in NODE_NAMES {
        match name {
            // The reader is closed at once.
            "replica1" => site.start_node_with_log(name, std::io::pipe().unwrap().1),
            "replica2" => site.start_node(name),
            _ => site.start_node_with_log(name, File::create("/dev/full").unwrap()),
        }
    }
    site.wait_for_recovery();
    assert_eq!([1, 2, 3, 6].map(|host| site.count_dropped_lines(host) > 0), [true, true, false, true]);

    let limit = Rlimit { current: Some(1), maximum: Some(1) };
    prlimit(Some(Pid::from_child(&site.processes["replica2"])), Resource::Fsize, limit).unwrap();
    site.reload_nodes();
    wait_until("replica2 drops a line", || site.count_dropped_lines(3) > 0);
    site.terminate_nodes(Some("replica2"));

    site.start_node_with_log("replica9", File::create("/dev/full").unwrap());
    assert_eq!(site.wait_for_exit("replica9"), Some(2));
}

#[test]
fn nodes_with_a_full_log_pipe_take_commands_and_stop() {
    let (mut site, (_reader, writer)) = (Site::new(1), create_full_pipe());
    let (mut replica_reader, replica_writer) = create_full_pipe();
    // The pipe of the other nodes, which include one replica, stays full until they have stopped.
    let drained_names = ["replica0", "replica1", "replica2"];
    for name in NODE_NAMES {
        let log = if drained_names.contains(&name) { &replica_writer } else { &writer };
        site.start_node_with_log(name, log.try_clone().unwrap());
    }
    site.wait_for_recovery();
    site.run_command("dispatch --loop 0 --delay-ms 1000 active_power_kw=500 reactive_power_kvar=0 mode=1", 0);
    site.start_node_with_log("replica9", writer);
    assert_eq!(site.wait_for_exit("replica9"), Some(2));

    let reader = std::thread::spawn(move || {
        let mut log = String::new();
        replica_reader.read_to_string(&mut log).map(|_| log).unwrap()
    });
    drop(replica_writer);
    site.terminate_nodes(None);
    let command = "command for loop 0 (site0/0): active_power_kw=500 reactive_power_kvar=0 mode=1, sequence ";
    let log = reader.join().unwrap();
    // A command needs two replicas to accept it, so one of these three has. It does not wait for the others.
    assert!(log.contains(command), "{}", log.trim());
    assert!(drained_names.iter().all(|name| log.contains(&format!("{name} has stopped\n"))), "{}", log.trim());
}

#[test]
fn the_ancestors_of_a_new_data_directory_are_synced() {
    const SOURCE: &str = r#"
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fsync(int descriptor) {
            char link[64], path[4096] = {0};
            snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
            if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "synced %s\n", path);
            return syscall(SYS_fsync, descriptor);
        }"#;
    let mut site = Site::new(1);
    site.compile_library("fsync", SOURCE);
    let mut command = site.create_command("replica replica0 --data-directory new/parent/replica0");
    command
        .env("LD_PRELOAD", site.get_path("libfsync.so"))
        .stderr(File::create(site.get_path("replica0.log")).unwrap());
    site.processes.insert("replica0", command.spawn().unwrap());
    site.wait_for_log("replica0", "checkpoints.new");
    let log = fs::read_to_string(site.get_path("replica0.log")).unwrap();
    let (log, _) = log.split_once("checkpoints.new").unwrap();
    for name in [".", "new", "new/parent"] {
        assert!(log.contains(&format!("synced {}\n", site.get_path(name).canonicalize().unwrap().display())), "{log}");
    }
}
