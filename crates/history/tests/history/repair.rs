//! Replicas that fill their gaps from their peers.

use super::*;
use quorumloop_wire::ClusterId;
use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;

type AnswerPeer<'a> = dyn Fn(NodeId, &RepairRequest) -> Result<RepairResponse> + 'a;

struct StoredHistory(ClusterId, PathBuf);

impl LocalHistory for StoredHistory {
    fn get_cluster_id(&self) -> ClusterId {
        self.0
    }

    fn get_directory(&self) -> PathBuf {
        self.1.clone()
    }

    fn visit_batches(&self, _: &mut dyn FnMut(&Batch)) {}
}

struct Target<'a> {
    history: StoredHistory,
    store: RefCell<&'a mut Store>,
    limits: Limits,
    answer_peer: &'a AnswerPeer<'a>,
}

impl RepairTarget for Target<'_> {
    fn get_history(&self) -> &dyn LocalHistory {
        &self.history
    }

    fn send_requests(&self, peers: &[NodeId], request: &RepairRequest) -> Vec<Result<RepairResponse>> {
        peers.iter().map(|&peer| (self.answer_peer)(peer, request)).collect()
    }

    fn has_no_shard(&self, loop_id: LoopId) -> bool {
        loop_id == 2
    }

    fn has_room_for_copy(&self, tier: Tier, hour: i64) -> Result<bool> {
        Ok(self.store.borrow().has_room_for_copy(tier, hour, self.limits))
    }

    fn save_copy(&self, batch: &Batch) -> Result<bool> {
        self.store.borrow_mut().write_copy(batch, self.limits)
    }
}

/// The loops 0 and 1 are in the shard, loop 2 has none any more, and later ones belong to other shards.
fn create_group(node_id: NodeId) -> PeerGroup {
    PeerGroup { peers: (0..4).filter(|&id| id != node_id).collect(), loops: vec![0..1, 1..2], is_handover: false }
}

impl Site {
    fn open_history(&self, node_id: NodeId) -> StoredHistory {
        StoredHistory(self.configuration.cluster.id, self.replicas[usize::from(node_id)].directory.clone())
    }

    fn create_peers(&self) -> impl Fn(NodeId, &RepairRequest) -> Result<RepairResponse> + use<> {
        let histories = [0, 1, 2, 3].map(|node_id| self.open_history(node_id));
        move |node_id, request| request.create_response(&histories[usize::from(node_id)])
    }

    /// Returns the number of copied rows.
    fn run_pass(&mut self, node_id: NodeId, repair: &mut Repair, answer_peer: &AnswerPeer) -> usize {
        let (history, store) = (self.open_history(node_id), &mut self.replicas[usize::from(node_id)].store);
        let (target, row_count) =
            (Target { history, store: store.into(), limits: self.limits, answer_peer }, Cell::new(0));
        let note_window = |count, _| {
            row_count.set(row_count.get() + count);
            ControlFlow::Continue(())
        };
        repair.compare_history(&target, &create_group(node_id), &note_window).unwrap();
        row_count.get()
    }

    pub fn repair_replica(&mut self, node_id: NodeId, is_up: &dyn Fn(NodeId) -> bool) {
        let (answer_peer, directory) = (self.create_peers(), self.open_history(node_id).1);
        let mut repair = Repair::read_progress(&directory);
        self.run_pass(node_id, &mut repair, &|id, request| {
            if is_up(id) { answer_peer(id, request) } else { bail!("refused") }
        });
        repair.save_progress(&directory, [&create_group(node_id)].into_iter());
    }

    pub fn erase_replica(&mut self, index: usize) {
        let replica = &mut self.replicas[index];
        _ = std::fs::remove_dir_all(&replica.directory);
        replica.store = Store::new(replica.directory.clone());
    }

    /// Returns the digest of all that a replica has of the loops 0 to 2 in one hour.
    fn read_digest(&self, node_id: NodeId, rate_hz: u32, hour: i64) -> u64 {
        let first_slot = START / SLOT_DURATION + 360 * hour;
        let column_names = ["frequency", "hydrogen", "active_power"].map(String::from).into();
        let slots = first_slot..first_slot + 20;
        let request = SamplesRequest { loops: vec![0, 1, 2], column_names, rate_hz, slots, has_all_rates: true };
        match RepairRequest::Digest(request).create_response(&self.open_history(node_id)).unwrap() {
            RepairResponse::Digest(digest) => digest,
            _ => panic!("the response is no digest"),
        }
    }
}

#[test]
fn every_row_within_the_retention_survives_successive_faults_and_changed_settings() {
    const HOUR_COUNT: i64 = 4;
    for seed in 0..6 {
        let (mut generator, mut site) = (fastrand::Rng::with_seed(seed), Site::new(3));
        site.limits.hour_count = HOUR_COUNT as usize;
        // A fifth replica has no fault and no limit, and is no peer.
        let directory = site.replicas[0].directory.with_file_name("reference");
        site.replicas.push(Replica {
            collector: Collector::default(),
            store: Store::new(directory.clone()),
            directory,
        });
        for step in 0..36 {
            let (hour, start_s, faulty) = (step / 4, step / 4 * 3600 + step % 4 * 17, generator.usize(0..4));
            let channels = ["'frequency'", "'hydrogen', 'frequency'", "'active_power'"][generator.usize(0..3)];
            site.set_telemetry(&format!(
                "rate_hz = {}\nfast_channels = [{channels}]",
                [1, 7, 20][generator.usize(0..3)]
            ));
            site.loops = 0..generator.u32(1..4);
            let (limits, downtime_s) = (std::mem::replace(&mut site.limits, UNLIMITED), generator.i64(0..17));
            site.run_replicas(4..5, start_s..start_s + 17).unwrap();
            site.limits = limits;
            for index in 0..4 {
                let first_s = if index == faulty { start_s + downtime_s } else { start_s };
                site.run_replicas(index..index + 1, first_s..start_s + 17).unwrap();
            }
            let paths = [site.list_files(faulty, "fast"), site.list_files(faulty, "slow")].concat();
            let path = generator.choice(&paths).unwrap();
            match generator.u8(0..4) {
                0 => site.erase_replica(faulty),
                1 => std::fs::remove_file(path).unwrap(),
                2 => {
                    let mut bytes = std::fs::read(path).unwrap();
                    let index = generator.usize(..bytes.len());
                    bytes[index] ^= 0x10;
                    // A new file, since the clock of the file system may not have advanced.
                    std::fs::write(path.with_extension("new"), bytes).unwrap();
                    std::fs::rename(path.with_extension("new"), path).unwrap();
                }
                _ => {}
            }
            site.replicas[faulty].store = Store::new(site.replicas[faulty].directory.clone());
            let silent_id = generator.u16(0..8);
            site.repair_replica(faulty as NodeId, &|id| id != silent_id);
            for (rate_hz, hour) in ((hour + 1 - HOUR_COUNT).max(0)..=hour).flat_map(|hour| [(1, hour), (60, hour)]) {
                let digests = [faulty as NodeId, 4].map(|node_id| site.read_digest(node_id, rate_hz, hour));
                assert_eq!(digests[0], digests[1], "seed={seed} step={step} rate_hz={rate_hz} hour={hour}");
            }
            assert!(site.replicas.iter().take(4).all(|it| it.store.measure_usage(Tier::Slow).hour_count <= 4));
        }
    }
}

#[test]
fn a_lying_peer_neither_adds_nor_hides_a_row_and_other_shards_are_not_copied() {
    let mut site = Site::new(4);
    site.run_replicas(1..3, 0..20).unwrap();
    site.utc_offset = Some(1_000_000);
    site.run_replicas(3..4, 0..30).unwrap();
    let answer_peer = site.create_peers();
    for lie in 0..4 {
        site.erase_replica(0);
        let answer_with_lie = |id, request: &RepairRequest| match (lie, request) {
            _ if id != 3 => answer_peer(id, request),
            (0, RepairRequest::Hours) => Ok(RepairResponse::Hours(vec![(Tier::Slow, i64::MAX); 2])),
            (1, RepairRequest::Index { .. }) => Ok(RepairResponse::Index(HourIndex {
                loops: vec![9, 9],
                column_names: vec!["forged".into(); 2],
                first_slot: i64::MAX,
                saved_end_slot: i64::MIN,
                end_slot: i64::MAX,
            })),
            (2, RepairRequest::Digest(_)) => answer_peer(0, request),
            _ => answer_peer(id, request),
        };
        assert_eq!(site.run_pass(0, &mut Repair::default(), &answer_with_lie), 3 * 20 * 61, "lie={lie}");
        assert!([1, 60].iter().all(|&rate_hz| site.read_digest(0, rate_hz, 0) == site.read_digest(1, rate_hz, 0)));
    }
}

#[test]
fn a_compared_hour_is_not_read_again_and_a_deleted_segment_is_not_copied_back() {
    let mut site = Site::new(2);
    for hour in 0..12 {
        site.run_replicas(1..4, hour * 3600..hour * 3600 + 20).unwrap();
        site.limits.budget = 64 << 10;
        site.run_replicas(0..1, hour * 3600..hour * 3600 + 20).unwrap();
        site.limits = UNLIMITED;
    }
    site.limits.budget = 64 << 10;
    assert!(site.replicas[0].store.has_deleted_early);
    site.repair_replica(0, &|_| true);
    let (answer_peer, request_count) = (site.create_peers(), Cell::new(0));
    let count_request = |id, request: &_| (request_count.set(request_count.get() + 1), answer_peer(id, request)).1;
    let mut repair = Repair::read_progress(&site.replicas[0].directory);
    assert_eq!(site.run_pass(0, &mut repair, &count_request), 0);
    // The hours, and for each tier the index and the digest of the newest hour.
    assert!(request_count.get() <= 3 * 5, "{}", request_count.get());
}
