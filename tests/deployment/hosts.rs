//! Nodes on a host with a defective setup. The tests that need root run only with `--ignored`, and in network and mount
//! namespaces of their own.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::fs;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::process::Command;
use std::time::{Duration, Instant};

/// Far below the 30 s for which the silent DNS server blocks a lookup.
const PROMPT_DURATION_MAX: Duration = Duration::from_secs(10);
const MOUNT_SCRIPT: &str =
    "for name in hosts resolv.conf nsswitch.conf; do mount --bind $name /etc/$name || exit; done";

pub fn run_ip(arguments: &str) {
    assert!(Command::new("ip").args(arguments.split(' ')).status().unwrap().success(), "ip {arguments}");
}

/// Moves this thread, and so the processes that it starts, to a new network namespace that has only loopback.
pub fn enter_namespace(test_name: &str) {
    let name = format!("quorumloop-{}-{test_name}", std::process::id());
    run_ip(&format!("netns add {name}"));
    let namespace = fs::File::open(format!("/run/netns/{name}")).unwrap();
    run_ip(&format!("netns delete {name}"));
    move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
    run_ip("link set lo up");
}

impl Site {
    /// Runs the node through `wrapper`, a command that ends by executing its arguments.
    fn start_wrapped_node(&mut self, name: &'static str, wrapper: &[&str]) {
        let log = fs::File::create(self.get_path(&format!("{name}.log"))).unwrap();
        let mut command = Command::new(wrapper[0]);
        command.args(&wrapper[1..]).arg(env!("CARGO_BIN_EXE_quorumloop")).current_dir(&self.directory).stderr(log);
        command.args([name.trim_end_matches(char::is_numeric), name, "--config", "named.toml"]);
        self.processes.insert(name, command.spawn().unwrap());
    }

    /// The node sees the site's `hosts`, `resolv.conf` and `nsswitch.conf` in `/etc`.
    fn start_named_node(&mut self, name: &'static str) {
        self.start_wrapped_node(
            name,
            &["unshare", "--mount", "sh", "-c", &format!("{MOUNT_SCRIPT}; exec \"$@\""), "sh"],
        );
    }

    fn read_process_status(&self, name: &str, field: &str) -> String {
        let status = fs::read_to_string(format!("/proc/{}/status", self.processes[name].id())).unwrap();
        status.lines().find_map(|line| line.strip_prefix(field)).unwrap().trim().into()
    }
}

#[track_caller]
fn expect_prompt(action: impl FnOnce()) {
    let started_at = Instant::now();
    action();
    assert!(started_at.elapsed() < PROMPT_DURATION_MAX, "it took {:?}", started_at.elapsed());
}

#[track_caller]
fn expect_row(table: &str, outcome: &str, subject: &str, expected: &str) {
    let is_expected = |line: &str| line.starts_with(outcome) && line.contains(subject) && line.contains(expected);
    assert!(table.lines().any(is_expected), "no row {outcome} {subject} {expected}:\n{table}");
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn a_peer_without_a_route_stops_nobody_and_is_reached_once_it_has_one() {
    enter_namespace("route");
    let mut site = Site::new(1);
    site.edit_configuration(&site.subnet, "192.0.2");
    [1, 2, 3, 5, 6].into_iter().for_each(|host| run_ip(&format!("address add 192.0.2.{host}/32 dev lo")));
    NODE_NAMES[..5].iter().for_each(|name| site.start_node(name));
    site.wait_for_log("replica0", "replica3 is unreachable: cannot use the address 192.0.2.4:7400");
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    // Its own address may still appear, so a supervisor restarts it.
    site.run_command("replica replica3", 75);

    run_ip("address add 192.0.2.4/32 dev lo");
    site.start_node("replica3");
    site.wait_for_recovery();
    site.wait_for_log("replica0", "replica3 is now at 192.0.2.4:7400");
}

#[test]
#[ignore = "needs root, for network and mount namespaces"]
fn a_silent_dns_server_blocks_neither_a_start_nor_a_stop() {
    enter_namespace("dns");
    let server = UdpSocket::bind("127.0.0.53:53").unwrap();
    server.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut site = Site::new(1);
    let (subnet, configuration) = (site.subnet.clone(), fs::read_to_string(site.get_path("quorumloop.toml")).unwrap());
    // Only the nodes use names. `status` keeps the addresses.
    fs::write(site.get_path("named.toml"), configuration.replace(&format!("{subnet}."), "host-")).unwrap();
    fs::write(site.get_path("resolv.conf"), "nameserver 127.0.0.53\noptions timeout:30 attempts:1\n").unwrap();
    fs::write(site.get_path("nsswitch.conf"), "hosts: files dns\n").unwrap();
    let hosts_path = site.get_path("hosts");
    let write_hosts = |hosts: &[u8]| {
        fs::write(&hosts_path, String::from_iter(hosts.iter().map(|host| format!("{subnet}.{host} host-{host}\n"))))
            .unwrap()
    };

    // A node that has never known its own address has nothing to bind, but it stops.
    write_hosts(&[]);
    site.start_named_node("replica0");
    server.recv(&mut [0; 512]).unwrap();
    expect_prompt(|| site.stop_node("replica0", Signal::TERM));

    // The tools report it instead of waiting.
    let run_tool = |arguments: &str| {
        let script = format!("{MOUNT_SCRIPT}; exec \"$0\" {arguments} --config named.toml");
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_quorumloop")]).current_dir(&site.directory);
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(1) && text.contains("host-1: DNS has not answered"), "{text}");
    };
    expect_prompt(|| {
        std::thread::scope(|scope| {
            scope.spawn(|| run_tool("status"));
            run_tool("dispatch --all active_power_kw=0 reactive_power_kvar=0 mode=3");
        })
    });

    write_hosts(&[1]);
    expect_prompt(|| {
        site.start_named_node("replica0");
        site.wait_for_log("replica0", "is running");
        site.reload_nodes();
        site.wait_for_log("replica0", "reloaded");
        site.stop_node("replica0", Signal::TERM);
    });

    write_hosts(&[1, 2, 3, 4, 5, 6]);
    NODE_NAMES.into_iter().for_each(|name| site.start_named_node(name));
    NODE_NAMES[2..].iter().for_each(|name| wait_until(name, || site.fetch_node_status(name)["state"] == "voting"));
    let cache_path = site.get_path("data/replica0/addresses");
    wait_until("the addresses are saved", || {
        fs::read_to_string(&cache_path).is_ok_and(|text| text.lines().count() == 7)
    });
    write_hosts(&[]);
    site.stop_node("replica0", Signal::KILL);
    wait_until("replica0 is unreachable", || site.fetch_node_status("replica0")["state"] == "unreachable");
    expect_prompt(|| {
        site.start_named_node("replica0");
        wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
        site.stop_node("replica0", Signal::TERM);
    });
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn preflight_fails_a_small_mtu_and_a_missing_route() {
    enter_namespace("mtu");
    let mut site = Site::new(1);
    site.start_node("replica1");
    site.wait_for_log("replica1", "is running");
    site.edit_configuration(&format!("{}.3", site.subnet), "192.0.2.3");
    for (mtu, expected) in [(1280, "the path MTU is 1280"), (1500, "round trip")] {
        run_ip(&format!("link set lo mtu {mtu}"));
        let table = site.run_command("preflight replica0 --wait-s 1 --duration-s 1", 1);
        expect_row(&table, if mtu == 1280 { "fail" } else { "" }, "link to replica1", expected);
        expect_row(&table, "fail", "link to replica2", "cannot reach 192.0.2.3");
    }
}

#[test]
#[ignore = "needs root, to lock memory"]
fn a_node_locks_its_memory_only_if_that_has_no_limit() {
    let mut site = Site::new(1);
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("named.toml")).unwrap();
    site.start_node("replica0");
    site.start_wrapped_node("replica1", &["prlimit", "--memlock=1048576", "setpriv", "--bounding-set=-ipc_lock"]);
    ["replica0", "replica1"].into_iter().for_each(|name| site.wait_for_log(name, "is running"));
    site.wait_for_log("replica1", "memory is not locked: RLIMIT_MEMLOCK is 1048576 bytes");
    assert_eq!(site.read_process_status("replica1", "VmLck:"), "0 kB");
    // The record rings are resident in both, so a worker's first write causes no page fault.
    for name in ["replica0", "replica1"] {
        let mappings = fs::read_to_string(format!("/proc/{}/smaps", site.processes[name].id())).unwrap();
        let ring_fields = mappings.split_once("/memfd:quorumloop-records").unwrap().1;
        let [size, resident_size] = ["Size:", "Rss:"]
            .map(|field| ring_fields.lines().find_map(|line| line.strip_prefix(field)).unwrap().trim());
        assert_eq!(resident_size, size, "{name}");
    }

    // Every mapping is locked but the kernel's own, and the heaps' reserves are not resident.
    let read_size_kb = |field| site.read_process_status("replica0", field).replace(" kB", "").parse::<u64>().unwrap();
    let [locked_kb, mapped_kb, resident_kb] = ["VmLck:", "VmSize:", "VmRSS:"].map(read_size_kb);
    assert!(
        locked_kb > mapped_kb * 9 / 10 && resident_kb < locked_kb / 2,
        "{locked_kb}, {mapped_kb}, {resident_kb} kB"
    );
}

#[test]
fn preflight_fails_the_settings_with_which_a_node_cannot_start() {
    let site = Site::new(1);
    site.edit_configuration(
        "name = \"replica0\"",
        "name = \"replica0\"\ncores = [999]\nmetrics_address = '192.0.2.1:9000'",
    );
    assert!(site.run_command("replica replica0", 2).contains("cannot run on core 999"));
    fs::copy(site.get_path("keys/replica1.key"), site.get_path("keys/replica0.key")).unwrap();
    let table = site.run_command("preflight replica0 --wait-s 1 --duration-s 1", 1);
    expect_row(&table, "fail", "pinned cores", "[999]");
    expect_row(&table, "fail", "metrics address", "192.0.2.1:9000");
    expect_row(&table, "fail", "key", "replica0.key");
}

#[test]
fn the_units_do_not_restart_a_node_with_a_wrong_key() {
    let site = Site::new(1);
    let status = site.create_command("replica replica0 --key-file keys/replica1.key").output().unwrap().status;
    for kind in ["replica", "sensor", "actuator"] {
        let path = format!("{}/packaging/systemd/quorumloop-{kind}@.service", env!("CARGO_MANIFEST_DIR"));
        let unit = fs::read_to_string(path).unwrap();
        let line = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus=")).unwrap();
        let final_statuses: Vec<i32> = line.split(' ').map(|word| word.parse().unwrap()).collect();
        assert!(final_statuses.contains(&status.code().unwrap()) && !final_statuses.contains(&75), "{kind}: {line}");
    }
}

/// Returns a site in a new namespace whose nodes have the names `host-1` to `host-6`. The tools keep the addresses.
fn create_named_site(test_name: &str) -> Site {
    enter_namespace(test_name);
    let site = Site::new(1);
    let configuration = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    fs::write(site.get_path("named.toml"), configuration.replace(&format!("{}.", site.subnet), "host-")).unwrap();
    fs::write(site.get_path("resolv.conf"), "").unwrap();
    fs::write(site.get_path("nsswitch.conf"), "hosts: files\n").unwrap();
    site
}

/// Gives `host-{index + 1}` the address `prefix` and `numbers[index]`, or none for 0.
fn write_host_addresses(site: &Site, prefix: &str, numbers: [u8; 6]) {
    let hosts = (1..).zip(numbers).filter(|&(_, number)| number != 0);
    fs::write(
        site.get_path("hosts"),
        String::from_iter(hosts.map(|(host, number)| format!("{prefix}{number} host-{host}\n"))),
    )
    .unwrap();
}

fn save_addresses_of_replica0(site: &mut Site) {
    site.start_named_node("replica0");
    let path = site.get_path("data/replica0/addresses");
    wait_until("the addresses are saved", || fs::read_to_string(&path).is_ok_and(|text| text.lines().count() == 7));
    site.stop_node("replica0", Signal::KILL);
}

#[test]
#[ignore = "needs root, for network and mount namespaces"]
fn a_node_starts_on_one_network_if_its_name_on_the_other_does_not_resolve() {
    let mut site = create_named_site("one-name");
    let (path, prefix) = (site.get_path("named.toml"), format!("{}.", site.subnet));
    let add_second_address = |line: &str| match line.strip_prefix("address = \"host-") {
        Some(rest) => format!("{line}\nsecond_address = \"second-{rest}\n"),
        None => format!("{line}\n"),
    };
    fs::write(&path, String::from_iter(fs::read_to_string(&path).unwrap().lines().map(add_second_address))).unwrap();
    write_host_addresses(&site, &prefix, [0; 6]);
    site.start_named_node("replica0");
    assert_eq!(site.processes.get_mut("replica0").unwrap().wait().unwrap().code(), Some(75));

    write_host_addresses(&site, &prefix, [1, 2, 3, 4, 5, 6]);
    NODE_NAMES.into_iter().for_each(|name| site.start_named_node(name));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    site.wait_for_log("replica0", "second-1:7400 did not resolve at the start");
}

#[test]
#[ignore = "needs root, for network and mount namespaces"]
fn a_dead_peer_loses_its_saved_address_to_a_live_one() {
    let mut site = create_named_site("reuse");
    let prefix = format!("{}.", site.subnet);
    write_host_addresses(&site, &prefix, [1, 2, 3, 4, 5, 6]);
    save_addresses_of_replica0(&mut site);
    write_host_addresses(&site, &prefix, [1, 4, 3, 0, 5, 6]);
    NODE_NAMES[..5].iter().for_each(|name| site.start_named_node(name));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    site.wait_for_log("replica0", "is now that of replica1");
}

#[test]
#[ignore = "needs root, for network and mount namespaces"]
fn a_loopback_or_partial_answer_does_not_replace_the_own_address() {
    let mut site = create_named_site("answers");
    run_ip("address add 192.0.2.1/32 dev lo");
    for answer in ["fd00::1", "127.0.0.2"] {
        write_host_addresses(&site, "192.0.2.", [1, 2, 3, 4, 5, 6]);
        _ = fs::remove_file(site.get_path("data/replica0/addresses"));
        save_addresses_of_replica0(&mut site);
        fs::write(site.get_path("hosts"), format!("{answer} host-1\n192.0.2.2 host-2\n")).unwrap();
        site.start_named_node("replica0");
        wait_until("replica0 listens", || std::net::TcpStream::connect("192.0.2.1:7400").is_ok());
        site.stop_node("replica0", Signal::KILL);
    }
    // Without a network the start fails, but a supervisor repeats it.
    run_ip("address delete 192.0.2.1/32 dev lo");
    site.start_named_node("replica0");
    assert_eq!(site.processes.remove("replica0").unwrap().wait().unwrap().code(), Some(75));
}

/// `systemd-time-wait-sync` holds `time-sync.target` for as long as no time server answers.
#[test]
fn no_unit_waits_for_a_time_server_without_a_timeout() {
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/packaging/systemd")).unwrap() {
        let text = std::fs::read_to_string(entry.unwrap().path()).unwrap();
        assert!(!text.lines().any(|line| !line.starts_with('#') && line.contains("time-sync.target")), "{text}");
    }
}
