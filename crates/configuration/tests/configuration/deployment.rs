//! A stopped deployment whose replicas have stored state.

use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_configuration::Configuration;
use quorumloop_configuration::apply::{ApplyOptions, apply_file};
use quorumloop_configuration::init::DeploymentParameters;
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_engine::{CertificateOpener, Node, OpenError};
use quorumloop_node::{CheckpointFile, StoredState, load_stored_state};
use quorumloop_wire::{
    BatchBuilder, Certificate, Checkpoint, CheckpointId, DatagramBuffer, Digest, Kind, LoopId, NodeId, SecretKey,
    SignedBatch,
};
use std::fs;
use std::net::UdpSocket;
use std::ops::Range;
use std::path::PathBuf;
use tempfile::TempDir;

pub const PERIOD: i64 = 900_000_000_000;

pub struct Deployment {
    directory: TempDir,
    /// Keeps other tests from the loopback subnet of the nodes, on which `apply` must find nobody.
    _subnet_reservation: UdpSocket,
    pub configuration: Configuration,
}

/// Returns the checkpoint, and the marker of [`Deployment::sign_state`].
pub fn open_certificate(node: &Node, loop_id: LoopId, bytes: &[u8]) -> Result<(Checkpoint, f32), OpenError> {
    let state = &mut vec![0; node.cluster.settings.state_size];
    let (checkpoint, _) = CertificateOpener::default().open_certificate(node, loop_id, bytes, state, &mut || true)?;
    assert!(node.cluster.has_current_binding(loop_id, state) && checkpoint.state_digest == Digest::compute(&[state]));
    Ok((checkpoint, f32::from_le_bytes(*state.first_chunk().unwrap())))
}

impl Deployment {
    /// Every replica has run, and has stored each of its loops with the signatures of the loop's first 2 replicas.
    pub fn new(replica_count: usize, site_count: usize, loop_count: usize) -> Self {
        let reserve_subnet = |_| {
            let subnet = format!("127.{}.{}", fastrand::u8(1..), fastrand::u8(..));
            UdpSocket::bind(format!("{subnet}.254:7399")).ok().map(|socket| (subnet, socket))
        };
        let (subnet, _subnet_reservation) = (0..100).find_map(reserve_subnet).expect("a loopback subnet is free");
        let (directory, configuration) = initialize_directory(&DeploymentParameters {
            replicas: (1..=replica_count).map(|host| format!("{subnet}.{host}")).collect(),
            sites: vec![[100, 101].map(|host| format!("{subnet}.{host}")); site_count],
            ..create_blueprint(0, 0, loop_count)
        });
        let deployment = Self { directory, _subnet_reservation, configuration };
        (0..replica_count).for_each(|index| deployment.write_files(&format!("replica{index}")));
        deployment
    }

    fn write_files(&self, name: &str) {
        let (node, cluster) = (self.create_node(name), &self.configuration.cluster);
        let mut file =
            CheckpointFile { signing_keys: node.list_signing_keys(), ..CheckpointFile::new(cluster.get_layout()) };
        for loop_id in node.get_shards().flat_map(|shard| shard.loops.clone()) {
            file.certificates.insert(loop_id, self.sign_state(loop_id, 0..2, PERIOD));
        }
        self.configuration.create_applied_file().unwrap().write_to_directory(&self.get_data_directory(name)).unwrap();
        fs::write(self.get_file_path(name), file.encode(&cluster.id)).unwrap();
    }

    pub fn get_data_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join("data").join(name)
    }

    pub fn get_file_path(&self, name: &str) -> PathBuf {
        CheckpointFile::get_path(&self.get_data_directory(name))
    }

    pub fn create_node(&self, name: &str) -> Node {
        let node_id = self.configuration.get_node_by_name(name).unwrap().id;
        Node::new(self.configuration.cluster.clone(), node_id, &self.read_secret_key(node_id), 1, 0).unwrap()
    }

    pub fn read_secret_key(&self, node_id: NodeId) -> SecretKey {
        let node = self.configuration.get_node(node_id);
        read_key_file(&get_key_path(self.directory.path(), &node.name), &node.name, &node.public_key).unwrap()
    }

    pub fn read_operator_key(&self) -> SecretKey {
        let path = get_key_path(self.directory.path(), "operator");
        read_key_file(&path, "operator", &self.configuration.operator_public_key).unwrap()
    }

    /// The state's *marker* is the held value of its first channel, which is one more than `loop_id`.
    pub fn sign_state(&self, loop_id: LoopId, signers: Range<usize>, period: i64) -> Vec<u8> {
        self.sign_checkpoint(loop_id, signers, CheckpointId { epoch: period - 1, slot: 1 }, period)
    }

    pub fn sign_checkpoint(&self, loop_id: LoopId, signers: Range<usize>, id: CheckpointId, period: i64) -> Vec<u8> {
        let cluster = &self.configuration.cluster;
        let mut state = vec![0; cluster.settings.state_size];
        cluster.program.write_initial_state(loop_id, &mut state);
        state[..4].copy_from_slice(&((loop_id + 1) as f32).to_le_bytes());
        let checkpoint = Checkpoint { loop_id, id, period, state_digest: Digest::compute(&[&state]) };
        let (mut proofs, mut certificate) = (<[Vec<u8>; 4]>::default(), Vec::new());
        for signer in signers {
            let node_id = cluster.find_shard(loop_id).unwrap().replicas[signer];
            let node = self.create_node(&self.configuration.get_node(node_id).name);
            let (mut batch, mut signed) = (BatchBuilder::default(), DatagramBuffer::new(1));
            batch.add_statement(|bytes| checkpoint.encode(bytes));
            batch.sign_batch(Kind::Checkpoints, &node.keyring, &mut signed);
            SignedBatch::parse(signed.get_payloads().next().unwrap().1).unwrap().proof.encode(&mut proofs[signer]);
        }
        Certificate::encode(&checkpoint, proofs.each_ref().map(Vec::as_slice), &state, &mut certificate);
        certificate
    }

    pub fn read_text(&self) -> String {
        fs::read_to_string(&self.configuration.path).unwrap()
    }

    /// Keeps the former configuration if the file needs `apply` before it can be read.
    pub fn write_text(&mut self, text: &str) {
        fs::write(&self.configuration.path, text).unwrap();
        if let Ok(configuration) = Configuration::read_file(&self.configuration.path, &create_registry()) {
            self.configuration = configuration;
        }
    }

    /// Replaces the first occurrence.
    #[track_caller]
    pub fn edit_configuration(&mut self, old: &str, new: &str) {
        let text = self.read_text();
        assert!(text.contains(old), "{old}");
        self.write_text(&text.replacen(old, new, 1));
    }

    /// Returns the removed table.
    pub fn remove_replica(&mut self, name: &str) -> String {
        let text = self.read_text();
        let table: String = text[text.find(&format!("[[replica]]\nname = \"{name}\"")).unwrap()..]
            .split_inclusive('\n')
            .take(4)
            .collect();
        self.edit_configuration(&table, "");
        table
    }

    /// Returns the output, or the error, which must leave the file as it is.
    pub fn apply_file(&mut self, options: &ApplyOptions) -> Result<String, String> {
        self.apply_as_far_as_possible(options).map(|(output, is_complete)| {
            assert!(is_complete, "{output}");
            output
        })
    }

    /// Also returns whether the change is complete, which no replacement of a member is while the nodes are stopped.
    pub fn apply_as_far_as_possible(&mut self, options: &ApplyOptions) -> Result<(String, bool), String> {
        let (text, mut output) = (self.read_text(), Vec::new());
        let result = apply_file(&self.configuration.path, options, &create_registry(), &mut output);
        assert!(result.is_ok() && !options.is_dry_run || self.read_text() == text);
        let is_complete = result.map_err(|error| format!("{error:#}"))?.is_complete;
        self.write_text(&self.read_text());
        Ok((String::from_utf8(output).unwrap(), is_complete))
    }

    pub fn start_replica(&self, name: &str) -> Result<(Node, StoredState), String> {
        let mut node = self.create_node(name);
        let stored = load_stored_state(&mut node, &self.get_data_directory(name), Default::default());
        let mut stored = stored.map_err(|error| error.to_string())?;
        stored.writer.write_file(&stored.file.encode(&node.cluster.id)).map_err(|error| error.to_string())?;
        Ok((node, stored))
    }

    /// The refusal must leave the file as it is.
    #[track_caller]
    pub fn expect_refusal(&self, name: &str, expected: &str) {
        let bytes = fs::read(self.get_file_path(name)).unwrap();
        let refusal = self.start_replica(name).err().expect("the replica starts");
        assert!(refusal.contains(expected) && fs::read(self.get_file_path(name)).unwrap() == bytes, "{refusal}");
    }

    /// Returns the name and the marker of each loop for which the replica has a state.
    #[track_caller]
    pub fn list_markers(&self, name: &str) -> Vec<String> {
        let (node, stored) = self.start_replica(name).unwrap();
        let describe_loop = |(&loop_id, bytes): (_, &Vec<u8>)| {
            format!("{} {}", node.cluster.get_loop_name(loop_id), open_certificate(&node, loop_id, bytes).unwrap().1)
        };
        stored.file.certificates.iter().filter(|(id, _)| node.cluster.has_loop(**id)).map(describe_loop).collect()
    }
}
