//! A replica that lies on the management channel, beside three correct ones.

use super::dispatch_proxy::{read_message, write_message};
use super::{Site, run_with_timeout, wait_until};
use quorumloop_configuration::keys::read_key_file;
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_wire::{Digest, Keyring};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

impl Site {
    /// Stops `replica3`, and answers in its place with `create_response`, which gets a request's name and arguments.
    pub(crate) fn start_liar(&mut self, create_response: impl Fn(&str, &Value) -> Value + Send + Sync + 'static) {
        self.start_named_liar("replica3", create_response);
    }

    pub(crate) fn start_named_liar(
        &mut self,
        name: &'static str,
        create_response: impl Fn(&str, &Value) -> Value + Send + Sync + 'static,
    ) {
        self.stop_node(name, Signal::KILL);
        let configuration = self.read_configuration();
        let node = configuration.get_node_by_name(name).unwrap();
        let key = read_key_file(&self.get_path(&format!("keys/{name}.key")), &node.name, &node.public_key).unwrap();
        let keyring = Keyring::new(configuration.cluster.id, node.id, &key, []).unwrap();
        let serve_client = Arc::new(move |mut client: TcpStream| {
            let request = read_message(&mut client)?;
            let envelope: Value = serde_json::from_slice(&request)?;
            let response = create_response(envelope["name"].as_str().unwrap(), &envelope["arguments"]).to_string();
            let size = (request.len() as u32).to_le_bytes();
            let message = [b"quorumloop management 1", &keyring.cluster_id[..], &size, &request, response.as_bytes()];
            write_message(&mut client, &[&keyring.sign_bytes(&message.concat()), response.as_bytes()].concat())
        });
        let mut listener = None;
        wait_until("the liar's port", || {
            listener = TcpListener::bind(node.address.to_string()).ok();
            listener.is_some()
        });
        std::thread::spawn(move || {
            for client in listener.unwrap().incoming().flatten() {
                let serve_client = serve_client.clone();
                std::thread::spawn(move || serve_client(client));
            }
        });
    }
}

fn encode_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) fn create_generation_report(running_generation: Option<u32>) -> Value {
    let report = json!({
        "generation": 0, "digest": "", "settled_shards": {}, "key_hashes": {}, "running_generation": running_generation
    });
    json!({ "Ok": report })
}

#[test]
fn no_answer_of_one_replica_keeps_a_revoked_key_valid() {
    let lies = [
        ("alice", None, json!({ "Ok": "Live" })),
        ("bob", Some(0), json!({ "Err": "cannot use the UDP port" })),
        ("carol", Some(0), json!({ "Ok": { "Restart": "the controller changes" } })),
    ];
    let mut site = Site::new(1);
    for (name, ..) in &lies {
        site.run_command(&format!("key add {name} --actions trip"), 0);
    }
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.start_nodes();
    let current_lie = Arc::new(Mutex::new(lies[0].clone()));
    let served_lie = current_lie.clone();
    site.start_liar(move |name, _| match (name, served_lie.lock().unwrap().clone()) {
        ("generation", (_, running_generation, _)) => create_generation_report(running_generation),
        ("change", (.., response)) => response,
        ("apply", _) => json!({ "Ok": {} }),
        _ => json!({ "Err": "no" }),
    });
    for lie in lies {
        let name = lie.0;
        *current_lie.lock().unwrap() = lie;
        site.run_command(&format!("key revoke {name}"), 0);
        assert!(site.run_command("apply", 1).contains("replica3 does not run it"));
        let output = site.run_command(&format!("trip --all --key-file keys/{name}.key --config former.toml"), 1);
        assert!(output.contains("revoked or unknown"), "{output}");
    }
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    assert!(site.run_command("apply", 2).contains("restarts replica3"));
}

#[test]
fn a_replica_that_refuses_every_change_can_be_replaced_while_it_answers() {
    for claims_generation in [false, true] {
        let mut site = Site::install_hosts(1);
        site.command_loop("site0/0", 700, 1);
        let path = site.get_path("quorumloop.toml");
        site.start_liar(move |name, _| match name {
            "generation" => {
                let file = AppliedFile::parse_text(&fs::read_to_string(&path).unwrap()).unwrap();
                create_generation_report(Some(file.filter(|_| claims_generation).map_or(0, |it| it.plan.generation)))
            }
            _ => json!({ "Err": "no" }),
        });
        site.add_replica("replica4", 7);
        site.remove_replica("replica3");
        site.install_replica("replica4", "");
        if claims_generation {
            assert!(site.run_command("apply --lost replica3", 2).contains("replica3 answers, so it is not lost"));
            wait_until("only the liar is awaited", || {
                site.run_command("apply", 1).contains("acknowledgement of replica3")
            });
        }
        wait_until("the replacement", || {
            run_with_timeout(&mut site.create_command("apply --lost replica3")).status.success()
        });
        site.apply_live("loop_count = 1", "loop_count = 2", "");
        assert_eq!(site.fetch_loop_commands(["site0/0"]), [Some([700.0, 1.0])]);
    }
}

#[test]
fn a_deferral_does_not_let_answering_replicas_be_declared_lost() {
    let mut site = Site::install_hosts(1);
    for (host, name) in (7..).zip(["replica4", "replica5"]) {
        site.add_replica(name, host);
    }
    site.run_command("apply", 0);
    site.copy_file_to_hosts();
    site.start_hosts(&["replica4", "replica5"]);
    ["replica0", "replica1"].into_iter().for_each(|name| site.remove_replica(name));
    site.run_command("apply --defer", 1);
    for options in ["--lost replica0", "--lost replica0 --lost replica1"] {
        site.expect_error(&format!("apply {options}"), "replica0 answers, so it is not lost");
    }
}

#[test]
fn a_dry_run_gives_no_replica_a_signed_table() {
    let mut site = Site::new(1);
    site.start_nodes();
    let (sender, orders) = std::sync::mpsc::channel();
    site.start_liar(move |name, arguments| match name {
        "generation" => create_generation_report(Some(0)),
        "change" => {
            sender.send(serde_json::from_str::<Value>(arguments["json"].as_str().unwrap()).unwrap()).unwrap();
            json!({ "Ok": "Live" })
        }
        _ => json!({ "Err": "no" }),
    });
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.run_command("apply --dry-run", 0);
    let digits = orders.try_recv().unwrap()["Check"]["bytes"].as_str().unwrap().to_owned();
    let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
    let text = String::from_utf8((0..digits.len()).step_by(2).map(parse_byte).collect()).unwrap();
    let signatures = Vec::from_iter(text.lines().filter(|line| line.starts_with("signature = ")));
    assert_eq!(signatures, [r#"signature = """#; 3]);
}

/// Returns the applied file `text` with predecessors whose loops' names take 3 GiB.
fn create_expanding_file(text: &str) -> String {
    let table = &text.parse::<toml::Table>().unwrap()["applied"];
    let parse_json = |table: &toml::Value| serde_json::from_str::<Value>(table["json"].as_str().unwrap()).unwrap();
    let (mut header, mut descriptor) = (parse_json(&table["plan"]), parse_json(&table["shard"][0]));
    let program = &descriptor["program"];
    let layout = json!({
        "controller": program["controller"], "state_size": program["state_size"], "period_ns": program["period_ns"],
        "version": program["checkpoint_version"], "sites": [["site0", { "start": 0, "end": 999_999 }, 0]], "shards": []
    });
    descriptor["predecessors"] = vec![json!({ "layout": layout, "retention": null }); 60].into();
    header["descriptors_digest"] = encode_hex(&Digest::compute(&[descriptor.to_string().as_bytes()]).0).into();
    let settings = &text[..text.find("[applied").unwrap()];
    format!(
        "{settings}[applied.plan]\njson = '{header}'\nsignature = ''\n[[applied.shard]]\njson = '{descriptor}'\nsignature = ''\n"
    )
}

#[test]
fn an_unsigned_file_of_one_replica_is_not_expanded() {
    let mut site = Site::new(1);
    site.start_nodes();
    let text = create_expanding_file(&fs::read_to_string(site.get_path("data/replica3/applied.toml")).unwrap());
    site.start_liar(move |name, arguments| match name {
        "generation" => create_generation_report(Some(0)),
        "download_configuration" => {
            json!({ "Ok": encode_hex(&text.as_bytes()[arguments["offset"].as_u64().unwrap() as usize..]) })
        }
        _ => json!({ "Ok": "Live" }),
    });
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -d 1500000 && exec "$0" apply --dry-run --config quorumloop.toml"#]);
    let output = run_with_timeout(command.arg(env!("CARGO_BIN_EXE_quorumloop")).current_dir(&site.directory));
    assert!(output.status.success(), "{output:?}");
}

/// The liar answers every request but `generation` in one way, whatever its name. That one keeps it among the running nodes.
fn check_commands_beside_liar(create_response: fn() -> Value) {
    let mut site = Site::new(1);
    site.run_command("key add alice --actions trip", 0);
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.start_nodes();
    site.start_liar(
        move |name, _| if name == "generation" { create_generation_report(Some(0)) } else { create_response() },
    );
    site.run_command("trip --all", 0);
    wait_until("the trip in the status", || site.run_command("status", 1).contains("TRIPPED"));
    site.run_command("schedule show", 0);
    site.run_command("backup saved", 0);
    wait_until("the trip in the audit log", || {
        let output = site.create_command("audit").output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains("trip    in effect")
    });
    site.run_command("key revoke alice", 0);
    site.run_command("apply", 1);
    let output = site.run_command("trip --all --key-file keys/alice.key --config former.toml", 1);
    assert!(output.contains("revoked or unknown"), "{output}");
}

#[test]
fn commands_work_beside_a_replica_that_refuses_each_request() {
    check_commands_beside_liar(|| json!({ "Err": "no" }));
}

#[test]
fn commands_work_beside_a_replica_whose_responses_are_oversized() {
    check_commands_beside_liar(|| json!({ "Ok": "00".repeat(3 << 20) }));
}

#[test]
fn commands_work_beside_a_replica_that_sends_an_endless_file_slowly() {
    check_commands_beside_liar(|| {
        std::thread::sleep(Duration::from_secs(3));
        json!({ "Ok": "00".repeat(1 << 20) })
    });
}

#[test]
fn a_liar_of_an_earlier_generation_with_an_endless_running_file_keeps_no_key_valid() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("key add alice --actions trip", 0);
    site.run_command("apply", 0);
    fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.start_liar(|name, arguments| {
        if arguments["selects_running"] == true {
            std::thread::sleep(Duration::from_secs(3));
            return json!({ "Ok": "00".repeat(1 << 20) });
        }
        if name == "generation" { create_generation_report(Some(0)) } else { json!({ "Err": "no" }) }
    });
    site.run_command("key revoke alice", 0);
    site.run_command("apply", 1);
    let output = site.run_command("trip --all --key-file keys/alice.key --config former.toml", 1);
    assert!(output.contains("revoked or unknown"), "{output}");
}

#[test]
fn one_claim_of_an_earlier_generation_starts_no_download() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("key add alice --actions trip", 0);
    site.run_command("apply", 0);
    let download_count = Arc::new(Mutex::new(0));
    let counter = download_count.clone();
    site.start_liar(move |name, arguments| {
        *counter.lock().unwrap() += usize::from(arguments["selects_running"] == true);
        if name == "generation" { create_generation_report(Some(0)) } else { json!({ "Err": "no" }) }
    });
    site.run_command("key revoke alice", 0);
    run_with_timeout(&mut site.create_command("apply --dry-run"));
    // The comparison of the parameters asks every replica once, and waits for none in particular.
    assert!(*download_count.lock().unwrap() <= 1);
}
