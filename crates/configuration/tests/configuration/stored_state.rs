//! What a replica makes of its checkpoint file, and of its peers' certificates, after the configuration has changed.

#[path = "imports.rs"]
mod imports;

use crate::fixture::{create_blueprint, create_registry, initialize_directory};
use quorumloop_configuration::keys::{get_key_path, read_key_file};
use quorumloop_configuration::{Configuration, replace_node};
use quorumloop_controller::{COMMAND_SOURCE, Command, StepContext};
use quorumloop_engine::{CertificateOpener, DropReason, Node, OpenError, ReportedChange};
use quorumloop_node::{AppliedPeriods, CheckpointFile, StateLoss, StoredState, load_stored_state};
use quorumloop_wire::{
    BatchBuilder, Certificate, Checkpoint, CheckpointId, DatagramBuffer, Digest, Kind, LoopId, SignedBatch,
};
use std::fs;
use std::path::PathBuf;
use tempfile::TempDir;

const PERIOD: i64 = 900_000_000_000;

struct Deployment {
    directory: TempDir,
    configuration: Configuration,
}

impl Deployment {
    /// Every replica has stored each of its loops under a command of 100 kW times one more than the loop's number. The
    /// first 2 replicas of the loop have signed it.
    fn new(replica_count: usize, site_count: usize, loop_count: usize) -> Self {
        let (directory, configuration) = initialize_directory(&create_blueprint(replica_count, site_count, loop_count));
        let deployment = Self { directory, configuration };
        (0..replica_count).for_each(|index| deployment.write_file(&format!("replica{index}"), PERIOD, 100.0));
        deployment
    }

    /// Writes the file of a replica that stopped together with its loops, after a command in `period`.
    fn write_file(&self, name: &str, period: i64, unit_kw: f32) {
        let (node, cluster) = (self.create_node(name), &self.configuration.cluster);
        let mut file = CheckpointFile { writer_id: Some(node.get_id()), ..CheckpointFile::new(cluster.get_layout()) };
        for loop_id in node.get_shards().flat_map(|shard| shard.loops.clone()) {
            file.certificates.insert(loop_id, self.sign_state(loop_id, 0..2, period, Some(unit_kw)));
            file.stopped_loops.insert(loop_id);
        }
        fs::create_dir_all(self.get_data_directory(name)).unwrap();
        fs::write(self.get_file_path(name), file.encode(&cluster.id)).unwrap();
    }

    fn edit_file(&self, name: &str, edit: impl FnOnce(&mut CheckpointFile)) {
        let (path, cluster_id) = (&self.get_file_path(name), &self.configuration.cluster.id);
        let mut file = CheckpointFile::decode(&fs::read(path).unwrap(), cluster_id).unwrap();
        edit(&mut file);
        fs::write(path, file.encode(cluster_id)).unwrap();
    }

    fn import_file(&self, source: &str, target: &str) -> PathBuf {
        let path = self.get_data_directory(target).join("import").join(source);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(self.get_file_path(source), &path).unwrap();
        path
    }

    /// Renames the replica's backup to its checkpoint file, and returns the former path.
    fn restore_backup(&self, name: &str) -> PathBuf {
        let mut paths = fs::read_dir(self.get_data_directory(name)).unwrap().map(|entry| entry.unwrap().path());
        let backup_path = paths.find(|path| path.extension().is_some_and(|extension| extension == "backup")).unwrap();
        fs::rename(&backup_path, self.get_file_path(name)).unwrap();
        backup_path
    }

    fn get_data_directory(&self, name: &str) -> PathBuf {
        self.directory.path().join("data").join(name)
    }

    fn get_file_path(&self, name: &str) -> PathBuf {
        CheckpointFile::get_path(&self.get_data_directory(name))
    }

    fn create_node(&self, name: &str) -> Node {
        let node = self.configuration.get_node_by_name(name).unwrap();
        let key = read_key_file(&get_key_path(self.directory.path(), name), name, &node.public_key).unwrap();
        Node::new(self.configuration.cluster.clone(), node.id, &key, 1, 0).unwrap()
    }

    fn create_certificate(&self, loop_id: LoopId, signers: std::ops::Range<usize>) -> Vec<u8> {
        self.sign_state(loop_id, signers, PERIOD, Some(100.0))
    }

    fn sign_state(
        &self,
        loop_id: LoopId,
        signers: std::ops::Range<usize>,
        period: i64,
        unit_kw: Option<f32>,
    ) -> Vec<u8> {
        let values = [unit_kw.unwrap_or(0.0) * (loop_id + 1) as f32, 0.0, 1.0].into_iter().collect();
        let command = Command {
            sequence: 1,
            activation_period: period,
            expiry_period: period + 1000,
            values,
            fallback: None,
            issue: None,
        };
        self.sign_steps(loop_id, signers, &[(period, unit_kw.map(|_| command))])
    }

    /// Returns the certificate of the state after `steps`, each of which has a period and may have a command.
    fn sign_steps(
        &self,
        loop_id: LoopId,
        signers: std::ops::Range<usize>,
        steps: &[(i64, Option<Command>)],
    ) -> Vec<u8> {
        let cluster = &self.configuration.cluster;
        let (mut state, period_ns) = (vec![0; cluster.settings.state_size], cluster.settings.timing.period_ns);
        cluster.program.write_initial_state(loop_id, &mut state);
        for (period, command) in steps {
            let (frame, mut frames) = (command.as_ref().map(Command::encode), [&[][..]; COMMAND_SOURCE + 1]);
            frames[COMMAND_SOURCE] = frame.as_deref().unwrap_or_default();
            let context = StepContext { loop_id, period: *period, previous_period: 0, period_ns, is_state_lost: true };
            let setpoints = &mut cluster.program.get_default_setpoints();
            cluster.program.execute_step(&context, &frames, &mut state, setpoints).unwrap();
        }

        let period = steps[steps.len() - 1].0;
        let id = CheckpointId { epoch: period - 1, slot: 1 };
        let checkpoint = Checkpoint { loop_id, id, period, state_digest: Digest::compute(&[&state]) };
        let (mut proofs, mut certificate) = (<[Vec<u8>; 4]>::default(), Vec::new());
        for signer in signers {
            let node = self
                .create_node(&self.configuration.get_node(cluster.find_shard(loop_id).unwrap().replicas[signer]).name);
            let (mut batch, mut signed) = (BatchBuilder::default(), DatagramBuffer::new(1));
            batch.add_statement(|bytes| checkpoint.encode(bytes));
            batch.sign_batch(Kind::Checkpoints, &node.keyring, &mut signed);
            SignedBatch::parse(signed.get_payloads().next().unwrap().1).unwrap().proof.encode(&mut proofs[signer]);
        }
        Certificate::encode(&checkpoint, proofs.each_ref().map(Vec::as_slice), &state, &mut certificate);
        certificate
    }

    fn reread_configuration(&mut self) {
        self.configuration = Configuration::read_file(&self.configuration.path, &create_registry()).unwrap();
    }

    /// Replaces the first occurrence.
    #[track_caller]
    fn edit_configuration(&mut self, old: &str, new: &str) {
        assert!(self.configuration.text.contains(old), "{old}");
        fs::write(&self.configuration.path, self.configuration.text.replacen(old, new, 1)).unwrap();
        self.reread_configuration();
    }

    fn start_replica(&self, name: &str) -> Result<(Node, StoredState), String> {
        let mut node = self.create_node(name);
        let stored = load_stored_state(&mut node, &self.get_data_directory(name), &Vec::new);
        let mut stored = stored.map_err(|error| error.to_string())?;
        stored.writer.write_file(&stored.file.encode(&node.cluster.id)).map_err(|error| error.to_string())?;
        Ok((node, stored))
    }

    /// Returns the refusal, which must leave the file as it is.
    #[track_caller]
    fn expect_refusal(&self, name: &str, expected: &str) -> String {
        let bytes = fs::read(self.get_file_path(name)).unwrap();
        let refusal = self.start_replica(name).err().expect("the replica starts");
        assert!(refusal.contains(expected) && fs::read(self.get_file_path(name)).unwrap() == bytes, "{refusal}");
        refusal
    }

    /// Adds the line that `refusal` proposes, with `retention` as its value.
    fn carry_over(&mut self, refusal: &str, retention: &str) {
        let key = refusal.split(' ').find(|word| word.starts_with("carry_over.")).unwrap();
        self.edit_configuration("", &format!("{key} = {retention:?}\n"));
    }

    /// Returns the name and the commanded power of each loop for which the replica has a state.
    #[track_caller]
    fn list_commands(&self, name: &str) -> Vec<String> {
        let (node, stored) = self.start_replica(name).unwrap();
        let describe_loop = |(&loop_id, bytes): (_, &Vec<u8>)| {
            let power_kw = open_certificate(&node, loop_id, bytes).unwrap().1.values[0];
            format!("{} {power_kw}", node.cluster.get_loop_name(loop_id))
        };
        stored.file.certificates.iter().map(describe_loop).collect()
    }
}

fn open_certificate(node: &Node, loop_id: LoopId, bytes: &[u8]) -> Result<(Checkpoint, Command), OpenError> {
    let state = &mut vec![0; node.cluster.settings.state_size];
    let (checkpoint, _) = CertificateOpener::default().open_certificate(node, loop_id, bytes, state, &mut || true)?;
    assert!(node.cluster.has_current_binding(loop_id, state) && checkpoint.state_digest == Digest::compute(&[state]));
    Ok((checkpoint, node.cluster.program.find_accepted_command(state).unwrap().command))
}

#[test]
fn a_command_stays_with_its_loop_when_a_loop_is_added_before_it() {
    let mut deployment = Deployment::new(4, 2, 1);
    let second_site_certificate = deployment.create_certificate(1, 0..4);
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    // The second start reads the file that the first one wrote.
    for _ in 0..2 {
        assert_eq!(deployment.list_commands("replica0"), ["site0/0 100", "site1/0 200"]);
    }
    assert_eq!(deployment.configuration.find_loop("site1/0").unwrap(), 2);

    // No peer can pass it off as that of the loop which has taken over its number.
    let (node, _) = deployment.start_replica("replica0").unwrap();
    assert_eq!(open_certificate(&node, 1, &second_site_certificate), Err(OpenError::Invalid(DropReason::OutOfRange)));
    assert_eq!(open_certificate(&node, 2, &second_site_certificate).unwrap().0.loop_id, 2);
}

#[test]
fn a_renamed_or_removed_site_is_refused_until_the_configuration_says_which_it_is() {
    let mut deployment = Deployment::new(4, 2, 2);
    deployment.edit_configuration("name = \"site0\"", "name = \"north\"");
    deployment.expect_refusal("replica0", "no [[site]] name and loop_count cover the stored loops site0/0, site0/1");
    deployment.edit_configuration("name = \"north\"", "name = \"north\"\nid = \"site0\"");
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 100", "site0/1 200", "site1/0 300", "site1/1 400"]);
    assert_eq!(deployment.configuration.find_loop("north/1").unwrap(), 1);

    deployment.edit_configuration("loop_count = 2", "loop_count = 1");
    let refusal = deployment.expect_refusal("replica0", "the stored loops site0/1 ");
    deployment.carry_over(&refusal, "everything");
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 100", "site1/0 300", "site1/1 400"]);
}

#[test]
fn another_controller_and_period_need_a_decision_that_holds_for_that_change_alone() {
    let mut deployment = Deployment::new(4, 1, 1);
    let earlier_certificate = deployment.create_certificate(0, 0..4);
    deployment.edit_configuration("\"droop\"", "\"droop-50hz\"");
    let refusal = deployment.expect_refusal("replica0", "the controller was \"droop\" version");
    deployment.carry_over(&refusal, "nothing");
    assert_eq!(deployment.list_commands("replica1"), [""; 0]);

    deployment.edit_configuration("period_us = 2000", "period_us = 8000");
    let refusal = deployment.expect_refusal("replica0", "period_us was 2000 and is 8000");
    deployment.carry_over(&refusal, "commands");
    let (node, stored) = deployment.start_replica("replica0").unwrap();
    let (checkpoint, command) = open_certificate(&node, 0, &stored.file.certificates[&0]).unwrap();
    assert_eq!((checkpoint.period, command.expiry_period, command.values[0]), (PERIOD / 4, PERIOD / 4 + 250, 100.0));

    // A replica whose disk was emptied does not take the period numbers of one whose disk was not.
    fs::remove_file(deployment.get_file_path("replica2")).unwrap();
    let (node, _) = deployment.start_replica("replica2").unwrap();
    assert_eq!(open_certificate(&node, 0, &earlier_certificate), Err(OpenError::Invalid(DropReason::OutOfRange)));
}

#[test]
fn a_replaced_key_counts_until_the_loop_has_a_new_certificate() {
    let mut deployment = Deployment::new(4, 1, 1);
    let [with_2_signers, with_3_signers] = [1..3, 1..4].map(|signers| deployment.create_certificate(0, signers));
    replace_node(&deployment.configuration, "replica1", None).unwrap();
    deployment.reread_configuration();
    for name in ["replica0", "replica0", "replica1"] {
        assert_eq!(deployment.list_commands(name), ["site0/0 100"]);
    }
    let (node, _) = deployment.start_replica("replica3").unwrap();
    assert!(open_certificate(&node, 0, &with_2_signers).is_ok());
    node.earlier_layouts.retire_for(0);
    assert_eq!(open_certificate(&node, 0, &with_2_signers), Err(OpenError::Invalid(DropReason::InvalidSignature)));
    assert!(open_certificate(&node, 0, &with_3_signers).is_ok());
}

#[test]
fn a_loop_that_moves_to_other_replicas_is_imported_from_a_former_one() {
    // Replicas 0 to 3 have loops 0 and 1 of 4, and then 0 to 2 of 6.
    let mut deployment = Deployment::new(8, 1, 4);
    deployment.edit_configuration("loop_count = 4", "loop_count = 6");
    let refusal = deployment.expect_refusal("replica4", "moves the loops site0/2 to other replicas");
    deployment.carry_over(&refusal, "everything");
    deployment.expect_refusal("replica0", "moves the loops site0/2 here from other replicas");
    let import_path = deployment.import_file("replica4", "replica0");
    for _ in 0..2 {
        assert_eq!(deployment.list_commands("replica0"), ["site0/0 100", "site0/1 200", "site0/2 300"]);
        assert!(!import_path.exists());
    }
    assert_eq!(deployment.list_commands("replica4"), ["site0/3 400"]);
}

#[test]
fn an_import_replaces_the_initial_state_from_which_a_new_host_has_started_the_loop() {
    let mut deployment = Deployment::new(8, 1, 4);
    deployment.edit_configuration("loop_count = 4", "loop_count = 6");
    // Without a file, replica0 had no reason to refuse.
    let cluster = &deployment.configuration.cluster;
    let mut file = CheckpointFile::new(cluster.get_layout());
    file.certificates.insert(2, deployment.sign_state(2, 0..2, PERIOD + 9, None));
    fs::write(deployment.get_file_path("replica0"), file.encode(&cluster.id)).unwrap();
    deployment.import_file("replica4", "replica0");
    assert_eq!(deployment.list_commands("replica0"), ["site0/2 300"]);
}

#[test]
fn a_damaged_file_is_reported_and_kept() {
    let deployment = Deployment::new(4, 1, 2);
    let (path, cluster_id) = (&deployment.get_file_path("replica0"), &deployment.configuration.cluster.id);
    let mut file = CheckpointFile::decode(&fs::read(path).unwrap(), cluster_id).unwrap();
    file.certificates.get_mut(&1).unwrap()[Checkpoint::ENCODED_SIZE + 10] ^= 1;
    fs::write(path, file.encode(cluster_id)).unwrap();
    let (_, stored) = deployment.start_replica("replica0").unwrap();
    assert_eq!((stored.loss, stored.file.certificates.len()), (Some(StateLoss::Invalid(1)), 1));

    fs::write(path, "damaged").unwrap();
    assert_eq!(deployment.start_replica("replica0").unwrap().1.loss, Some(StateLoss::Corrupt));
    let mut entries = fs::read_dir(deployment.get_data_directory("replica0")).unwrap();
    assert!(entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == b"damaged"));
}

#[test]
fn a_state_that_the_operator_has_reset_does_not_count_as_lost() {
    let mut deployment = Deployment::new(4, 1, 1);
    assert_eq!(deployment.start_replica("replica0").unwrap().1.started_loops, [0].into());
    deployment.edit_configuration("\"droop\"", "\"droop-50hz\"");
    let refusal = deployment.expect_refusal("replica0", "the controller was");
    deployment.carry_over(&refusal, "nothing");
    assert_eq!(deployment.start_replica("replica0").unwrap().1.started_loops, [].into());
}

#[test]
fn the_former_file_is_not_overwritten_before_its_backup_is_written() {
    let mut deployment = Deployment::new(4, 1, 1);
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    let former_bytes = fs::read(deployment.get_file_path("replica0")).unwrap();
    deployment.start_replica("replica0").unwrap();
    let backup_path = deployment.restore_backup("replica0");

    fs::create_dir(backup_path.with_extension("new")).unwrap();
    let node = &mut deployment.create_node("replica0");
    let mut writer = load_stored_state(node, &deployment.get_data_directory("replica0"), &Vec::new).unwrap().writer;
    assert!(writer.write_file(b"next").is_err() && writer.write_file(b"next").is_err());
    assert_eq!(fs::read(deployment.get_file_path("replica0")).unwrap(), former_bytes);
    fs::remove_dir(backup_path.with_extension("new")).unwrap();
    writer.write_file(b"next").unwrap();
    assert_eq!(fs::read(backup_path).unwrap(), former_bytes);
}

/// Removes the last of 2 loops, which leaves the number, the binding and the keys of the first as they are.
fn remove_loop(retention: &str) -> Deployment {
    let mut deployment = Deployment::new(4, 1, 2);
    deployment.edit_configuration("loop_count = 2", "loop_count = 1");
    let refusal = deployment.expect_refusal("replica0", "the stored loops site0/1");
    deployment.carry_over(&refusal, retention);
    deployment
}

#[test]
fn keeping_nothing_discards_only_what_was_stored_before_one_change() {
    let mut deployment = remove_loop("nothing");
    let (node, stored) = deployment.start_replica("replica0").unwrap();
    let new_certificate = deployment.sign_state(0, 0..2, PERIOD + 99, Some(7.0));
    assert!(stored.file.certificates.is_empty() && open_certificate(&node, 0, &new_certificate).is_ok());
    deployment.edit_file("replica0", |file| _ = file.certificates.insert(0, new_certificate));
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 7"]);

    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 7"]);
    deployment.edit_configuration("loop_count = 2", "loop_count = 1");
    let refusal = deployment.expect_refusal("replica0", "the stored loops site0/1");
    deployment.carry_over(&refusal, "everything");
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 7"]);
}

#[test]
fn keeping_commands_resets_only_the_states_from_before_the_change() {
    let deployment = remove_loop("commands");
    deployment
        .edit_file("replica1", |file| _ = file.certificates.insert(0, deployment.sign_state(0, 0..2, PERIOD, None)));
    assert_eq!(deployment.start_replica("replica1").unwrap().1.started_loops, [].into());
    for _ in 0..2 {
        let (node, stored) = deployment.start_replica("replica0").unwrap();
        let is_unchanged = |bytes: &[u8]| {
            open_certificate(&node, 0, bytes).unwrap().0 == Certificate::parse_checkpoint(bytes).unwrap()
        };
        assert!(!is_unchanged(&stored.file.certificates[&0]));
        assert!(is_unchanged(&deployment.sign_state(0, 0..2, PERIOD + 99, Some(7.0))));
    }
    assert_eq!(deployment.list_commands("replica0"), ["site0/0 100"]);
}

#[test]
fn a_file_of_version_2_opens_although_a_reload_had_replaced_its_keys() {
    let mut deployment = Deployment::new(4, 2, 1);
    let layouts = serde_json::to_vec(&[deployment.configuration.cluster.get_layout()]).unwrap();
    let revoked_certificate = deployment.create_certificate(1, 0..2);
    for name in ["replica0", "replica1"] {
        replace_node(&deployment.configuration, name, None).unwrap();
        deployment.reread_configuration();
    }
    let (certificate, cluster_id) = (deployment.create_certificate(1, 0..2), deployment.configuration.cluster.id);
    let mut bytes = [&b"QLCHECKP\x02\0\0\0"[..], &cluster_id, &(layouts.len() as u32).to_le_bytes(), &layouts].concat();
    bytes.extend([&[1, 0, 0, 0][..], &(certificate.len() as u16).to_le_bytes(), &certificate].concat());
    bytes.extend(quorumloop_engine::hash_state(&bytes).to_le_bytes());
    fs::write(deployment.get_file_path("replica2"), bytes).unwrap();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    assert_eq!(deployment.list_commands("replica2"), ["site1/0 200"]);
    assert!(open_certificate(&deployment.start_replica("replica2").unwrap().0, 2, &revoked_certificate).is_err());
}

#[test]
fn a_replica_that_missed_a_change_does_not_bring_back_the_discarded_state() {
    for (retention, loop_id) in [("everything", 1), ("nothing", 0)] {
        let mut deployment = remove_loop(retention);
        deployment.start_replica("replica0").unwrap();
        deployment.edit_configuration("loop_count = 1", "loop_count = 2");
        for _ in 0..2 {
            let (node, _) = deployment.start_replica("replica0").unwrap();
            let is_accepted = |period| {
                open_certificate(&node, loop_id, &deployment.sign_state(loop_id, 0..2, period, Some(1.0))).is_ok()
            };
            assert_eq!([PERIOD - 99, PERIOD, PERIOD + 99].map(is_accepted), [false, false, true]);
        }
    }
}

#[test]
fn a_replica_with_an_empty_disk_converts_a_state_as_the_peer_that_reports_the_change() {
    let mut deployment = Deployment::new(4, 2, 1);
    let [other_loop_certificate, certificate] = [0, 1].map(|loop_id| deployment.create_certificate(loop_id, 0..2));
    let revoked_certificate = deployment.create_certificate(1, 2..4);
    replace_node(&deployment.configuration, "replica3", None).unwrap();
    deployment.reread_configuration();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    deployment.edit_configuration("period_us = 2000", "period_us = 8000");
    let change_id = deployment.start_replica("replica0").unwrap().1.file.list_changes().remove(0).change_id;
    deployment.carry_over(&format!("carry_over.{change_id}"), "commands");
    let (holder, stored) = deployment.start_replica("replica1").unwrap();
    fs::remove_file(deployment.get_file_path("replica2")).unwrap();
    let (node, liar_id) =
        (deployment.start_replica("replica2").unwrap().0, deployment.create_node("replica0").get_id());
    let open_received = |sender, bytes: &[u8]| {
        let state = &mut vec![0; node.cluster.settings.state_size];
        let result =
            CertificateOpener::default().open_received_certificate(&node, sender, 2, bytes, state, &mut || true);
        result.ok().map(|(checkpoint, _)| checkpoint)
    };
    let false_changes =
        [0, 4_000_000, 8_000_000].map(|period_ns| ReportedChange { period_ns, change_id: change_id.clone() });
    node.earlier_layouts.store_reported_changes(&node.cluster, liar_id, &false_changes);
    node.earlier_layouts.store_reported_changes(&node.cluster, holder.get_id(), &stored.file.list_changes());
    assert_eq!(
        open_received(holder.get_id(), &certificate),
        Some(open_certificate(&holder, 2, &certificate).unwrap().0)
    );
    assert_eq!(open_received(liar_id, &certificate), None);
    assert_eq!(
        [other_loop_certificate, revoked_certificate].map(|bytes| open_received(holder.get_id(), &bytes)),
        [None; 2]
    );
}

#[test]
fn a_replica_with_an_empty_disk_can_undo_a_change_that_discards_state() {
    let mut deployment = remove_loop("nothing");
    fs::remove_file(deployment.get_file_path("replica0")).unwrap();
    deployment.start_replica("replica0").unwrap();
    deployment.write_file("replica0", PERIOD + 99, 7.0);
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    deployment.restore_backup("replica0");
    assert_eq!(deployment.list_commands("replica0"), [""; 0]);
}

#[test]
fn a_replica_with_a_new_disk_does_not_apply_a_remaining_line_when_its_change_recurs() {
    let mut deployment = remove_loop("nothing");
    deployment.start_replica("replica1").unwrap();
    deployment.edit_configuration("loop_count = 1", "loop_count = 2");
    fs::remove_file(deployment.get_file_path("replica0")).unwrap();
    let (names, certificate) = (["replica0", "replica1"], deployment.sign_state(0, 0..2, PERIOD + 99, Some(7.0)));
    for name in names {
        deployment.start_replica(name).unwrap();
        deployment.edit_file(name, |file| _ = file.certificates.insert(0, certificate.clone()));
    }
    deployment.edit_configuration("loop_count = 2", "loop_count = 1");
    let [refusal, expected] = names.map(|name| deployment.expect_refusal(name, "the stored loops site0/1"));
    assert_eq!(refusal, expected);
}

#[test]
#[should_panic(expected = "the node would apply periods again")]
fn known_issue_an_actuator_node_forgets_the_periods_that_it_applied_beside_a_failed_disk_at_a_power_loss() {
    let deployment = Deployment::new(4, 1, 1);
    let (node, directory) = (&mut deployment.create_node("actuator0"), &deployment.get_data_directory("actuator0"));
    fs::create_dir(directory).unwrap();
    let mut file = AppliedPeriods::read_from_directory(node, directory, 0);
    file.save_periods(node, &[PERIOD]).unwrap();
    fs::rename(directory, directory.with_extension("unmounted")).unwrap();
    file.save_periods(node, &[PERIOD + 5000]).unwrap_err();
    fs::rename(directory.with_extension("unmounted"), directory).unwrap();
    AppliedPeriods::read_from_directory(node, directory, (PERIOD + 5001) * 2_000_000);
    assert!(node.saved_timelines[&0].period >= PERIOD + 5000, "the node would apply periods again");
}

#[test]
fn a_trip_that_release_0_3_0_has_ended_stays_ended_unless_it_has_returned_before_the_upgrade() {
    const TRIP: f32 = 3.0;
    for (stop_period, is_converted) in [(29, false), (27, true), (30, false), (30, true)] {
        let mut deployment = Deployment::new(4, 1, 1);
        deployment.edit_configuration("\"droop\"", "\"inverter\"");
        let create_step = |periods: std::ops::Range<i64>, mode| {
            let (activation_period, expiry_period) = (PERIOD + periods.start, PERIOD.saturating_add(periods.end));
            let values = [0.0, 0.0, mode].into_iter().collect();
            let command =
                Command { sequence: 1, activation_period, expiry_period, values, fallback: None, issue: None };
            (activation_period, Some(command))
        };
        let steps = [create_step(0..i64::MAX, 1.0), create_step(10..i64::MAX, TRIP), create_step(20..30, 1.0)];
        let certificate = deployment.sign_steps(0, 0..2, &[&steps[..], &[(PERIOD + stop_period, None)]].concat());
        deployment.write_file("replica0", PERIOD, 0.0);
        if is_converted {
            deployment.edit_configuration("period_us = 2000", "period_us = 4000");
        }
        let (node, _) = deployment.start_replica("replica0").unwrap();
        let state = &mut vec![0; node.cluster.settings.state_size];
        let (checkpoint, _) =
            CertificateOpener::default().open_certificate(&node, 0, &certificate, state, &mut || true).unwrap();
        assert_eq!(checkpoint.state_digest, Digest::compute(&[state]));
        let history = node.cluster.program.get_command_history(state);
        let find_mode = |period| history.find_command_in_force(period).map(|accepted| accepted.command.values[2]);
        let expected = if stop_period < 30 { [Some(1.0), None] } else { [Some(TRIP); 2] };
        let modes = [checkpoint.period, checkpoint.period + 99].map(find_mode);
        assert_eq!(modes, expected, "stop_period={stop_period}, is_converted={is_converted}");
    }
}
