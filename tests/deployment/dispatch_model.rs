//! Compares concurrent `dispatch` processes with a sequential model, beside delays, restarts and a replica that lies.
//!
//! A seed chooses the commands and the faults. The assertions hold for every timing.

use crate::commands::{RUN, TRIP, format_dispatch, parse_effect_period};
use crate::dispatch_proxy::ProxiedRequest;
use crate::{NODE_NAMES, Site, wait_until};
use fastrand::Rng;
use quorumloop::Registry;
use quorumloop::operations::Configuration;
use quorumloop::operations::keys::read_key_file;
use quorumloop_wire::Keyring;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

const CLIENT_COUNT: i32 = 3;
const ROUND_COUNT: i32 = 6;

/// One client process. A command's power identifies it.
#[derive(Debug, Default)]
struct Operation {
    kind: Kind,
    sequence: Option<u64>,
    started_at: Option<Instant>,
    /// When the client confirmed it.
    confirmed_at: Option<Instant>,
    /// The client has said that no step gets it.
    is_refused: bool,
    /// From the client or from `status`.
    effect_period: Option<i64>,
    is_delayed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Kind {
    #[default]
    Run,
    Trip,
    Reset,
}

type Operations = Arc<Mutex<BTreeMap<i32, Operation>>>;

impl Operation {
    fn note_effect(&mut self, period: i64) {
        let first_period = *self.effect_period.get_or_insert(period);
        assert_eq!(first_period, period, "executed twice: {self:?}");
    }

    /// The model: whether this operation may take effect after `earlier` has. An explicit number is checked when its
    /// command enters the state, which for a delayed one is before its effect.
    fn may_follow(&self, earlier: &Self) -> bool {
        let is_outdated = (self.sequence.zip(earlier.sequence))
            .is_some_and(|(own, other)| own == other || (own < other && !self.is_delayed));
        !is_outdated && self.confirmed_at.is_none_or(|confirmed_at| Some(confirmed_at) > earlier.started_at)
    }
}

fn read_liar_keyring(site: &Site) -> Keyring {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let configuration = Configuration::read_file(&site.get_path("quorumloop.toml"), &registry).unwrap();
    let node = configuration.get_node_by_name("replica0").unwrap();
    let key = read_key_file(&site.get_path("keys/replica0.key"), &node.name, &node.public_key).unwrap();
    Keyring::new(configuration.cluster.id, node.id, &key, [(node.id, node.public_key)]).unwrap()
}

/// Delays submissions at random. replica0 replays some to a peer, gives false answers, and reports outdated states.
fn start_faulty_network(site: &Site, random: Rng) {
    let (keyring, random, responses) = (read_liar_keyring(site), Mutex::new(random), Mutex::new(Vec::new()));
    site.start_proxies(move |request| {
        let mut random = random.lock().unwrap().fork();
        if request.is_submission() {
            sleep(Duration::from_millis(random.choice([0, 150, 400, 400]).unwrap()));
        }
        let response = request.forward_to_replica()?;
        if request.replica != 0 {
            return Ok(response);
        }
        let lie = if request.is_submission() {
            let replay = ProxiedRequest { replica: random.usize(..4), ..request.clone() };
            let delay = Duration::from_millis(random.u64(..2000));
            std::thread::spawn(move || (sleep(delay), replay.forward_to_replica().is_ok()));
            let refusal = json!({ "reason": "false", "is_invalid": true, "latching_flags": [true, true] });
            json!({ "Ok": [random.choice([Value::Null, refusal])] }).to_string().into_bytes()
        } else {
            let mut responses = responses.lock().unwrap();
            responses.push(response[64..].to_vec());
            random.choice(responses.iter()).unwrap().clone()
        };
        let size = (request.bytes.len() as u32).to_le_bytes();
        let message = [b"quorumloop management 1", &keyring.cluster_id[..], &size, &request.bytes, &lie].concat();
        Ok([&keyring.sign_bytes(&message)[..], &lie].concat())
    });
}

/// Notes the effect of the command that `status` shows, and returns its power.
fn observe_command(site: &Site, operations: &Operations) -> Option<i32> {
    let command = site.fetch_commands()[0].take();
    let (power_kw, period) = (command["values"][0][1].as_f64()? as i32, command["effect_period"].as_i64()?);
    operations.lock().unwrap().get_mut(&power_kw).unwrap().note_effect(period);
    Some(power_kw)
}

fn run_round(site: &mut Site, round: i32, random: &mut Rng, operations: &Operations) {
    scope(|scope| {
        let start_client = |client| {
            let power_kw = 1 + CLIENT_COUNT * round + client;
            let kind = random.choice([Kind::Run, Kind::Run, Kind::Run, Kind::Trip, Kind::Reset, Kind::Reset]).unwrap();
            let sequence =
                (kind != Kind::Reset && random.u8(..3) > 0).then(|| (1 << 62) + round as u64 + random.u64(..3));
            let is_delayed = kind != Kind::Reset && random.u8(..3) == 0;
            operations
                .lock()
                .unwrap()
                .insert(power_kw, Operation { kind, sequence, is_delayed, ..Operation::default() });
            let mut options = format!("--config proxied.toml --all --delay-ms {}", if is_delayed { 1200 } else { 250 });
            options.extend(sequence.map(|sequence| format!(" --sequence {sequence}")));
            let mut process = site.create_command(&match kind {
                Kind::Reset => "reset --config proxied.toml --all".into(),
                _ => format_dispatch(&options, power_kw, if kind == Kind::Trip { TRIP } else { RUN }),
            });
            let start_delay = Duration::from_millis(random.u64(..600));
            scope.spawn(move || {
                sleep(start_delay);
                operations.lock().unwrap().get_mut(&power_kw).unwrap().started_at = Some(Instant::now());
                let (output, mut operations) = (process.output().unwrap(), operations.lock().unwrap());
                let operation = operations.get_mut(&power_kw).unwrap();
                let errors = String::from_utf8_lossy(&output.stderr);
                operation.confirmed_at = output.status.success().then(Instant::now);
                match output.status.code() {
                    Some(0) => operation.note_effect(parse_effect_period(&String::from_utf8_lossy(&output.stdout))),
                    Some(1) => {
                        operation.is_refused = ["was refused", "was cancelled", "nothing was sent"]
                            .iter()
                            .any(|text| errors.contains(text))
                    }
                    _ => panic!("{output:?}"),
                }
            })
        };
        let clients: Vec<_> = (0..CLIENT_COUNT).map(start_client).collect();
        if random.bool() {
            sleep(Duration::from_millis(random.u64(..800)));
            let name = NODE_NAMES[random.usize(2..6)];
            site.stop_node(name, Signal::KILL);
            site.start_node(name);
        }
        while !clients.iter().all(|client| client.is_finished()) {
            observe_command(site, operations);
            sleep(Duration::from_millis(50));
        }
    });
    for name in &NODE_NAMES[2..] {
        wait_until("the replica votes", || site.fetch_node_status(name)["state"] == "voting");
    }
}

fn check_seed(seed: u64) {
    let (mut site, mut random, operations) = (Site::new(1), Rng::with_seed(seed), Operations::default());
    site.start_nodes();
    start_faulty_network(&site, random.fork());
    for round in 0..ROUND_COUNT {
        run_round(&mut site, round, &mut random, &operations);
    }
    wait_until("status shows the loop's commands", || site.fetch_commands()[0]["state"] != "unknown");
    let power_in_force = observe_command(&site, &operations);
    let operations = operations.lock().unwrap();
    let mut executed: Vec<_> = operations.iter().filter(|(_, operation)| operation.effect_period.is_some()).collect();
    executed.sort_by_key(|(_, operation)| operation.effect_period);
    let (mut expected_power, mut is_tripped) = (None, false);
    for (index, &(&power_kw, operation)) in executed.iter().enumerate() {
        assert!(!operation.is_refused, "seed={seed}: {operation:?}");
        for (_, earlier) in &executed[..index] {
            assert!(operation.may_follow(earlier), "seed={seed}: {operation:?} followed {earlier:?}");
        }
        assert!(
            !is_tripped || operation.kind != Kind::Run,
            "seed={seed}: {operation:?} ended a trip in {operations:#?}"
        );
        expected_power =
            if operation.kind == Kind::Reset { expected_power.filter(|_| !is_tripped) } else { Some(power_kw) };
        is_tripped = operation.kind == Kind::Trip;
    }
    assert_eq!(power_in_force, expected_power, "seed={seed}: {operations:#?}");
    assert!(executed.len() >= ROUND_COUNT as usize, "seed={seed}: {operations:#?}");
    let refused_count = operations.values().filter(|operation| operation.is_refused).count();
    println!(
        "seed={seed}: of {} commands, {} took effect and {refused_count} were refused",
        operations.len(),
        executed.len()
    );
}

#[test]
fn exit_statuses_and_the_command_in_force_match_a_sequential_model() {
    let first_seed = std::env::var("DISPATCH_MODEL_SEED").map_or(0, |seed| seed.parse().unwrap());
    scope(|scope| (first_seed..first_seed + 3).for_each(|seed| _ = scope.spawn(move || check_seed(seed))));
}
