//! Gives each node a network namespace of its own, with a virtual Ethernet link to the bridge of each network. The namespaces have no
//! names, so the kernel removes them however the run ends.

use crate::scoped_thread::run_on_thread;
use anyhow::{Context, Result, ensure};
use quorumloop_scenario::Scenario;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};
use std::fs::File;
use std::io::{self, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Command, Stdio};

pub(crate) struct Namespaces {
    /// By node id.
    pub files: Vec<File>,
    /// By network and node id.
    pub addresses: Vec<Vec<SocketAddr>>,
    _bridge: File,
}

/// Moves the calling thread to a new network namespace.
fn create_namespace() -> Result<File> {
    #[expect(unsafe_code, reason = "this is a system call")]
    // SAFETY: only unsharing the table of file descriptors is unsafe, and that is not requested.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.context("cannot create a network namespace, which needs root")?;
    Ok(File::open("/proc/thread-self/ns/net")?)
}

/// Sockets that the calling thread opens from now on belong to the namespace `file`.
pub(crate) fn enter_namespace(file: &File) -> io::Result<()> {
    Ok(move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?)
}

/// Runs the lines of `commands` in the calling thread's namespace.
fn run_ip(commands: &str) -> Result<()> {
    let child = Command::new("ip").args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut child = child.context("cannot run ip, from the package iproute2")?;
    child.stdin.take().context("ip has no standard input")?.write_all(commands.as_bytes())?;
    ensure!(child.wait()?.success(), "ip failed in these commands:\n{commands}");
    Ok(())
}

impl Namespaces {
    /// With `receive_offload`, the datagrams of one send cross a link together, as between network cards that segment and
    /// coalesce them. Otherwise each is a packet of its own.
    pub fn create(scenario: &Scenario) -> Result<Self> {
        run_on_thread(|| {
            let (bridge, mut files) = (create_namespace()?, Vec::new());
            let mut addresses = vec![Vec::new(); scenario.network_count];
            let mut bridge_commands = String::from_iter(
                (0..addresses.len()).map(|network| format!("link add bridge{network} up type bridge\n")),
            );
            let bridge_path = format!("/proc/{}/fd/{}", std::process::id(), bridge.as_raw_fd());
            let offload = if scenario.receive_offload { "" } else { "gso_max_segs 1" };
            for node in 0..scenario.get_node_count() {
                files.push(create_namespace()?);
                for (network, addresses) in addresses.iter_mut().enumerate() {
                    let address = Ipv4Addr::from_bits(Ipv4Addr::new(10, network as u8, 0, 1).to_bits() + node as u32);
                    let port = format!("port{node}-{network}");
                    addresses.push((address, 7400).into());
                    run_ip(&format!(
                        "link add eth{network} up mtu 1500 {offload} type veth peer name {port} netns {bridge_path}\n\
                         address add {address}/16 dev eth{network}\n"
                    ))?;
                    bridge_commands += &format!("link set {port} master bridge{network} up\n");
                }
            }
            enter_namespace(&bridge)?;
            run_ip(&bridge_commands)?;
            Ok(Self { files, addresses, _bridge: bridge })
        })
    }
}
