//! Real processes whose wall clocks are behind their shard's timeline.

use super::{NODE_NAMES, Site, wait_until};
use quorumloop_engine::Node;
use quorumloop_node::{CheckpointFile, read_system_clock};
use quorumloop_operations::Configuration;
use quorumloop_operations::keys::{get_key_path, read_key_file};
use quorumloop_wire::{
    BatchBuilder, Certificate, Checkpoint, CheckpointId, DatagramBuffer, Digest, Kind, Period, SignedBatch,
};
use std::fs;

const HOUR_PERIODS: Period = 180_000;
/// 5 s. That exceeds the 2 s and 16 periods that a restarted actuator node adds, and the epoch change after them.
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
    site.stop_sites();
    let [_, last_period] = *site.read_applied_periods().last().unwrap();
    fs::remove_dir_all(site.get_path("data/actuator0/recording")).unwrap();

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
