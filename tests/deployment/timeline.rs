//! Real processes whose wall clocks differ from their shard's timeline. A test cannot set those clocks, so it changes the disks.

use super::{NODE_NAMES, Site, wait_until};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_engine::Node;
use quorumloop_node::{CheckpointFile, read_system_clock};
use quorumloop_wire::{
    BatchBuilder, Certificate, Checkpoint, CheckpointId, DatagramBuffer, Digest, Kind, Period, SignedBatch,
};
use rustix::process::Signal;
use std::fs;

const YEAR_2099: i64 = 4_070_908_800_000_000_000;
const PERIOD_NS: i64 = 20_000_000;
const HOUR_PERIODS: Period = 180_000;
/// 5 s. That exceeds the 2 s and 16 periods that a booted replica adds, and the epoch change after them.
const CHECKPOINT_AGE_PERIODS: Period = 250;

impl Site {
    /// Gives each replica a certified checkpoint of loop 0 that is `lead_periods` ahead of the wall clock.
    fn write_future_checkpoints(&self, lead_periods: Period) {
        let mut registry = Default::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let configuration = Configuration::read_file(&self.get_path("quorumloop.toml"), &registry).unwrap();
        let cluster = &configuration.cluster;
        let mut state = vec![0; cluster.settings.state_size];
        cluster.program.write_initial_state(0, &mut state);
        let period = cluster.settings.timing.get_period(read_system_clock().now) + lead_periods;
        let id = CheckpointId { epoch: period - 1, slot: 1 };
        let checkpoint = Checkpoint { loop_id: 0, id, period, state_digest: Digest::compute(&[&state]) };
        let proofs: [_; 4] = std::array::from_fn(|signer| {
            let node = configuration.get_node(cluster.shards[0].replicas[signer]);
            let key_path = get_key_path(self.directory.path(), &node.name);
            let key = read_key_file(&key_path, &node.name, &node.public_key).unwrap();
            let keyring = Node::new(cluster.clone(), node.id, &key, 1, 0).unwrap().keyring;
            let (mut batch, mut signed, mut proof) = (BatchBuilder::default(), DatagramBuffer::new(1), Vec::new());
            batch.add_statement(|bytes| checkpoint.encode(bytes));
            batch.sign_batch(Kind::Checkpoints, &keyring, &mut signed);
            SignedBatch::parse(signed.get_payloads().next().unwrap().1).unwrap().proof.encode(&mut proof);
            proof
        });
        let mut file = CheckpointFile::new(cluster.get_layout());
        let certificate = file.certificates.entry(0).or_default();
        Certificate::encode(&checkpoint, proofs.each_ref().map(Vec::as_slice), &state, certificate);
        for name in &NODE_NAMES[2..] {
            let directory = &self.get_path(&format!("data/{name}"));
            fs::create_dir_all(directory).unwrap();
            fs::write(CheckpointFile::get_path(directory), file.encode(&cluster.id)).unwrap();
        }
    }

    /// Makes each stopped replica's host seem to have booted, with a wall clock that has stepped forward by `step`.
    fn simulate_boots(&self, step: i64) {
        for name in &NODE_NAMES[2..] {
            let path = self.get_path(&format!("data/{name}/periods"));
            let mut bytes = fs::read(&path).unwrap();
            for copy in bytes.chunks_mut(4096) {
                let shift = i64::from_le_bytes(copy[72..80].try_into().unwrap());
                copy[44..52].fill(0);
                copy[72..80].copy_from_slice(&(shift + step).to_le_bytes());
                let checksum = xxhash_rust::xxh3::xxh3_64(&copy[8..]);
                copy[..8].copy_from_slice(&checksum.to_le_bytes());
            }
            fs::write(path, bytes).unwrap();
        }
    }

    /// Returns how far the last applied period is ahead of the wall clock, once one follows `period`.
    fn wait_for_lead(&self, period: Period) -> Period {
        wait_until("a later application", || self.read_applied_periods().last().is_some_and(|last| last[1] > period));
        let wall_period = read_system_clock().now / PERIOD_NS;
        self.read_applied_periods().last().unwrap()[1] - wall_period
    }

    /// Kills all nodes, removes the actuator node's recording, and returns its last applied period.
    fn kill_nodes(&mut self) -> Period {
        self.stop_sites();
        let [_, last_period] = *self.read_applied_periods().last().unwrap();
        fs::remove_dir_all(self.get_path("data/actuator0/recording")).unwrap();
        last_period
    }

    /// Returns the epoch and the period of each application in the actuator node's recording.
    fn read_applied_periods(&self) -> Vec<[Period; 2]> {
        // `export` fails and prints no line while the recording has no application.
        let text = String::from_utf8(self.create_command("export data/actuator0").output().unwrap().stdout).unwrap();
        let lines = text.lines().filter(|line| line.contains(r#""type":"applied""#));
        let applications = lines.map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        applications.map(|line| ["epoch", "absolute_period"].map(|key| line[key].as_i64().unwrap())).collect()
    }
}

#[test]
fn no_period_repeats_after_all_nodes_are_killed_with_old_checkpoints_and_clocks_behind() {
    let mut site = Site::new(1);
    site.edit_configuration("\ncluster_id", "\ncheckpoint_interval_ms = 60000\ncluster_id");
    site.write_future_checkpoints(HOUR_PERIODS);
    site.start_nodes();
    wait_until("every saved checkpoint is old", || {
        let last_period = site.read_applied_periods().last().map_or(0, |[_, period]| *period);
        NODE_NAMES[2..].iter().all(|name| site.read_saved_period(name) + CHECKPOINT_AGE_PERIODS < last_period)
    });
    let last_period = site.kill_nodes();
    site.simulate_boots(-HOUR_PERIODS * PERIOD_NS);

    site.start_nodes();
    wait_until("an application after the restart", || !site.read_applied_periods().is_empty());
    let [epoch, period] = site.read_applied_periods()[0];
    assert!(epoch > last_period, "period {period} of epoch {epoch} was applied after period {last_period}");
}

#[test]
fn an_unusable_periods_file_raises_the_disk_alarm_and_blocks_no_start() {
    let mut site = Site::new(1);
    let path = &site.get_path("data/replica0/periods");
    fs::create_dir_all(path).unwrap();
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_log("replica0", "cannot save checkpoints");
    site.wait_for_log("replica0", "data/replica0/periods: Is a directory");
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    fs::remove_dir(path).unwrap();
    site.wait_for_alarm("replica0", "cannot save checkpoints", false);
    assert!(path.is_file());
}

#[test]
fn a_timed_command_expires_in_an_outage_on_a_shifted_timeline() {
    let mut site = Site::new(1);
    site.write_future_checkpoints(HOUR_PERIODS);
    site.start_nodes();
    site.run_command("dispatch --loop 0 --duration-ms 6000 active_power_kw=300 reactive_power_kvar=0 mode=1", 0);
    let last_period = site.kill_nodes();
    site.simulate_boots(0);
    std::thread::sleep(std::time::Duration::from_secs(6));
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_lead(last_period);
    // Without the outage the timeline would resume after 2 s, and the new epoch would start 2 s later.
    let [epoch, _] = site.read_applied_periods()[0];
    assert!((300..HOUR_PERIODS / 10).contains(&(epoch - last_period)), "epoch {epoch} follows period {last_period}");
    let applications = site.export_lines_of_type("data/actuator0", "applied");
    assert!(
        !applications.is_empty() && applications.iter().all(|line| line["setpoints"][0] == 0.0),
        "{applications:?}"
    );
}

#[test]
fn a_boot_with_clocks_in_the_year_2099_does_not_move_the_timeline() {
    let mut site = Site::new(1);
    site.start_nodes();
    wait_until("the timeline is saved", || {
        NODE_NAMES[2..].iter().all(|name| site.get_path(&format!("data/{name}/checkpoints")).exists())
    });
    site.wait_for_lead(0);
    let last_period = site.kill_nodes();
    site.simulate_boots(YEAR_2099 - read_system_clock().now);
    site.start_nodes();
    assert!(site.wait_for_lead(last_period).abs() < HOUR_PERIODS / 10);
}

#[test]
fn a_shard_whose_saved_periods_are_in_the_year_2099_resumes() {
    let mut site = Site::new(1);
    site.write_future_checkpoints((YEAR_2099 - read_system_clock().now) / PERIOD_NS);
    site.start_nodes();
    let status = site.wait_for_recovery();
    assert!(status["sites"][0]["timeline_shift_s"].as_f64() > Some(1e9), "{status}");
}

#[test]
fn a_state_of_an_abandoned_timeline_replaces_no_command_and_each_remedy_of_its_alarm_works() {
    const ALARM: &str = "only replica3 has a state of a later epoch";
    let mut site = Site::new(1);
    site.start_nodes();
    site.dispatch_power("--sequence 7", 0);
    for (lead_periods, has_fourth_replica) in [(HOUR_PERIODS, true), (2 * HOUR_PERIODS, false)] {
        site.stop_replicas(Signal::TERM);
        let files = site.read_checkpoint_files();
        site.write_future_checkpoints(lead_periods);
        files[..3].iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        ["replica0", "replica1", "replica3"].into_iter().for_each(|name| site.start_node(name));
        site.wait_for_status(ALARM);
        if has_fourth_replica {
            site.start_node("replica2");
        } else {
            site.stop_node("replica3", Signal::TERM);
            fs::remove_file(&files[3].0).unwrap();
            site.start_node("replica3");
        }
        wait_until("replica3 is voting", || site.fetch_node_status("replica3")["state"] == "voting");
        wait_until("the alarm has ended", || !site.fetch_status_text().contains(ALARM));
        wait_until("the command is in force", || site.fetch_commands()[0]["sequence"] == 7);
    }
}
