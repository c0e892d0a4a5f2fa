//! Compares concurrent `dispatch` processes with a sequential model, beside delays, restarts and a replica that lies.
//!
//! A seed chooses the commands and the faults. The assertions hold for every timing.

use crate::commands::{RUN, TRIP, format_dispatch, parse_effect_period};
use crate::dispatch_proxy::ProxiedRequest;
use crate::{NODE_NAMES, Site, wait_until};
use fastrand::Rng;
use quorumloop::operations::Configuration;
use quorumloop::operations::dispatch::SignedCommand;
use quorumloop::operations::keys::read_key_file;
use quorumloop::{Command, Registry};
use quorumloop_wire::Keyring;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::thread::{scope, sleep};
use std::time::Duration;

const PERIOD_NS: i64 = 20_000_000;
const CLIENT_COUNT: i32 = 3;
const ROUND_COUNT: i32 = 6;

/// One `dispatch` process. Its power identifies it.
#[derive(Debug, Default)]
struct Operation {
    sequence: Option<u64>,
    is_trip: bool,
    /// As the proxies saw them.
    attempts: Vec<Command>,
    is_refused: bool,
    /// From `dispatch` or from `status`.
    effect_period: Option<i64>,
}

type Operations = Arc<Mutex<BTreeMap<i32, Operation>>>;

impl Operation {
    fn get_issue_time(&self) -> i64 {
        self.attempts[0].find_issue_time(PERIOD_NS).unwrap()
    }

    fn note_effect(&mut self, period: i64) {
        let first_period = *self.effect_period.get_or_insert(period);
        assert_eq!(first_period, period, "executed twice: {self:?}");
    }

    /// The model: whether this command may take effect after `earlier` has.
    fn may_follow(&self, earlier: &Self) -> bool {
        let is_issued_later = self.get_issue_time() > earlier.get_issue_time();
        let is_outdated = (self.sequence.zip(earlier.sequence))
            .is_some_and(|(own, other)| own == other || (own < other && is_issued_later));
        let find_first_activation =
            |operation: &Self| operation.attempts.iter().map(|command| command.activation_period).min();
        let is_repetition = find_first_activation(self) < find_first_activation(earlier);
        let is_order_unknown = is_issued_later && earlier.sequence.is_some() && !earlier.is_trip;
        !is_outdated && (!is_repetition || is_order_unknown || self.is_trip)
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

/// Delays submissions at random. replica0 passes some on to a peer, and gives false answers about all commands.
fn start_faulty_network(site: &Site, random: Rng, operations: Operations) {
    let (keyring, random) = (read_liar_keyring(site), Mutex::new(random));
    site.start_proxies(move |request| {
        let mut random = random.lock().unwrap().fork();
        let envelope: Value = serde_json::from_slice(&request.bytes)?;
        let Ok([signed]) = serde_json::from_value::<[SignedCommand; 1]>(envelope["arguments"].clone()) else {
            return request.forward_to_replica();
        };
        let command = Command::decode(&signed.frame).unwrap();
        let mut lies = [json!("absent"), json!("replaced"), json!({ "saved": command.activation_period })];
        if request.is_submission() {
            operations.lock().unwrap().get_mut(&(command.values[0] as i32)).unwrap().attempts.push(command);
            sleep(Duration::from_millis(random.choice([0, 150, 400, 400]).unwrap()));
            let create_refusal = |is_late| json!({ "reason": "false", "is_late": is_late, "scope": "cluster" });
            lies = [Value::Null, create_refusal(true), create_refusal(false)];
        }
        let response = request.forward_to_replica();
        if request.replica != 0 {
            return response;
        }
        _ = ProxiedRequest { replica: random.usize(..4), ..request.clone() }.forward_to_replica();
        let lie = json!({ "Ok": [random.choice(lies)] }).to_string().into_bytes();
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
            let (power_kw, is_trip) = (1 + CLIENT_COUNT * round + client, random.u8(..4) == 0);
            let sequence = (random.u8(..3) > 0).then(|| (1 << 62) + round as u64 + random.u64(..3));
            operations.lock().unwrap().insert(power_kw, Operation { sequence, is_trip, ..Operation::default() });
            let mut options =
                format!("--config proxied.toml --all --delay-ms {}", random.choice([250, 250, 1200]).unwrap());
            options.extend(sequence.map(|sequence| format!(" --sequence {sequence}")));
            let mut process =
                site.create_command(&format_dispatch(&options, power_kw, if is_trip { TRIP } else { RUN }));
            let start_delay = Duration::from_millis(random.u64(..600));
            scope.spawn(move || {
                sleep(start_delay);
                let (output, mut operations) = (process.output().unwrap(), operations.lock().unwrap());
                let operation = operations.get_mut(&power_kw).unwrap();
                match output.status.code() {
                    Some(0) => operation.note_effect(parse_effect_period(&String::from_utf8_lossy(&output.stdout))),
                    Some(1) => operation.is_refused = String::from_utf8_lossy(&output.stderr).contains("was refused"),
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
    start_faulty_network(&site, random.fork(), operations.clone());
    for round in 0..ROUND_COUNT {
        run_round(&mut site, round, &mut random, &operations);
    }
    let mut power_in_force = None;
    wait_until("status shows a command", || {
        power_in_force = observe_command(&site, &operations);
        power_in_force.is_some()
    });
    let operations = operations.lock().unwrap();
    let mut executed: Vec<_> = operations.iter().filter(|(_, operation)| operation.effect_period.is_some()).collect();
    executed.sort_by_key(|(_, operation)| operation.effect_period);
    for (index, (_, operation)) in executed.iter().enumerate() {
        assert!(!operation.is_refused, "seed={seed}: {operation:?}");
        for (_, earlier) in &executed[..index] {
            assert!(operation.may_follow(earlier), "seed={seed}: {operation:?} followed {earlier:?}");
        }
    }
    assert_eq!(power_in_force, executed.last().map(|(power_kw, _)| **power_kw), "seed={seed}");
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
