//! What `dispatch` reports when other commands are pending, and when responses are delayed.

use crate::{Site, wait_until};
use std::fs;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{sleep, spawn};
use std::time::Duration;

fn format_dispatch(options: &str, power_kw: u32) -> String {
    format!("dispatch {options} active_power_kw={power_kw} reactive_power_kvar=0 mode=1")
}

#[test]
fn a_pending_command_that_would_evict_the_permanent_one_is_refused() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command(&format_dispatch("--all", 100), 0);
    let format_nested = |index: u32| {
        let options = format!("--all --delay-ms {} --duration-ms {}", 3000 + 100 * index, 5000 - 1500 * index);
        format_dispatch(&options, 110 + index)
    };
    let start_dispatch = |index| {
        let process = site.create_command(&format_nested(index)).stdout(Stdio::null()).spawn().unwrap();
        let count_acceptances = |replica| {
            fs::read_to_string(site.get_path(&format!("replica{replica}.log"))).unwrap().matches("accepted a").count()
        };
        wait_until("the command is pending", || (0..4).all(|replica| count_acceptances(replica) == index as usize + 2));
        process
    };
    let processes = [0, 1, 2].map(start_dispatch);
    let output = site.run_command(&format_nested(3), 1);
    assert!(output.contains("was refused") && output.contains("nested too deeply"), "{output}");
    assert!(processes.into_iter().all(|mut process| process.wait().unwrap().success()));
    site.wait_for_status("active_power_kw=100 ");
}

/// Forwards one request, and delays the response by 3 s if it is the first to a submission.
fn forward_request(mut client: TcpStream, replica_address: &str, has_delayed: &AtomicBool) -> io::Result<()> {
    let mut header = [0; 4];
    client.read_exact(&mut header)?;
    let (mut request, mut response) = (vec![0; u32::from_le_bytes(header) as usize], Vec::new());
    client.read_exact(&mut request)?;
    let mut replica = TcpStream::connect(replica_address)?;
    replica.write_all(&[&header[..], &request].concat())?;
    replica.read_to_end(&mut response)?;
    if String::from_utf8_lossy(&request).contains("submit_commands") && !has_delayed.swap(true, Relaxed) {
        sleep(Duration::from_secs(3));
    }
    client.write_all(&response)
}

#[test]
fn a_command_whose_first_responses_are_delayed_is_confirmed_and_sent_only_once() {
    let mut site = Site::new(1);
    site.start_nodes();
    let mut configuration = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    let delay_flags = [1, 2, 3, 4].map(|host| {
        let (address, listener) = (
            format!("{}.{host}:7400", site.subnet),
            TcpListener::bind(format!("{}.{}:7400", site.subnet, 10 + host)).unwrap(),
        );
        configuration = configuration.replace(&address, &listener.local_addr().unwrap().to_string());
        let has_delayed = Arc::<AtomicBool>::default();
        let flag = has_delayed.clone();
        spawn(move || {
            for client in listener.incoming().flatten() {
                let (address, flag) = (address.clone(), flag.clone());
                spawn(move || forward_request(client, &address, &flag));
            }
        });
        has_delayed
    });
    fs::write(site.get_path("proxied.toml"), configuration).unwrap();

    let output = site.run_command(&format_dispatch("--config proxied.toml --all --sequence 7 --delay-ms 1000", 300), 0);
    assert!(
        output.starts_with("Command 7 took effect") && delay_flags.iter().all(|flag| flag.load(Relaxed)),
        "{output}"
    );
    assert_eq!(fs::read_to_string(site.get_path("replica0.log")).unwrap().matches("accepted a").count(), 1);
}
