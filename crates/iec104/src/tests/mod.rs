//! The station in virtual time. `examples/iec104` has the tests with real nodes and an independent client.

mod commands;
mod link;
mod merging;
mod monitoring;
mod settings;

use crate::command_queue::{Batch, ConnectionId};
use crate::fuzzing::{SETTINGS, split_frames};
use crate::measurement_reader::READING_LIFETIME;
use crate::point_table::Update;
use crate::settings::Settings;
use crate::station::{Now, Station};
use quorumloop_client::dispatch::Outcome;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAIN: usize = 0;
const VIEWER: usize = 1;
const STARTDT_ACT: [u8; 4] = [0x07, 0, 0, 0];
const STOPDT_ACT: [u8; 4] = [0x13, 0, 0, 0];
const POWER_SETPOINT: u8 = 101;
const TRIP: u8 = 102;
const POWER: u8 = 103;
const TRIPPED: u8 = 104;
/// 2027-01-15 09:00:00 at +01:00, a Friday.
const START_TIME: i64 = 1_800_000_000_000_000_000;
const START_TAG: [u8; 7] = [0, 0, 0, 9, 5 << 5 | 15, 1, 27];

fn create_configuration(directory: &std::path::Path) -> Configuration {
    let mut registry = quorumloop_controller::Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let parameters = DeploymentParameters {
        controller: "inverter".into(),
        controller_parameters: Default::default(),
        period_us: 2000.0,
        delay_bound_us: 200.0,
        loop_count: 2,
        replicas: vec!["127.0.0.1".into(); 4],
        sites: vec![["127.0.0.1".into(), "127.0.0.1".into()]],
    };
    create_deployment(directory, &parameters, &registry).unwrap()
}

fn encode_request(type_id: u8, cause: u8, address: u8, element: &[u8]) -> Vec<u8> {
    [&[type_id, 1, cause, 3, 7, 0, address, 0, 0], element].concat()
}

fn encode_setpoint(address: u8, value: f32) -> Vec<u8> {
    encode_request(50, 6, address, &[&value.to_le_bytes()[..], &[0]].concat())
}

/// Returns `request` with another cause of transmission.
fn replace_cause(request: &[u8], cause: u8) -> Vec<u8> {
    [&request[..2], &[cause], &request[3..]].concat()
}

struct Fixture {
    settings: Arc<Settings>,
    station: Station,
    now: Now,
    /// By loop.
    shard_ids: Vec<Option<quorumloop_wire::ShardId>>,
    /// The I-frames that each connection's peer has sent and received.
    frame_counts: HashMap<ConnectionId, [u16; 2]>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_settings(SETTINGS)
    }

    fn with_settings(text: &str) -> Self {
        Self::from_settings(Settings::parse_without_controller(text).unwrap().into())
    }

    fn from_settings(settings: Arc<Settings>) -> Self {
        let now = Now { instant: Instant::now(), time: START_TIME };
        let shard_ids = vec![Some(0); settings.loops.len()];
        Self { station: Station::new(settings.clone(), now), settings, now, shard_ids, frame_counts: HashMap::new() }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now.instant += Duration::from_millis(duration_ms);
        self.now.time += duration_ms as i64 * 1_000_000;
        self.station.send_frames(self.now);
    }

    fn send_frame(&mut self, id: ConnectionId, frame: &[u8]) {
        self.station.receive_bytes(id, &[&[0x68, frame.len() as u8], frame].concat(), self.now);
    }

    fn start_connection(&mut self, centre_index: usize) -> ConnectionId {
        let id = self.station.open_connection(centre_index, self.now);
        self.send_frame(id, &STARTDT_ACT);
        id
    }

    /// As [`Self::start_connection`], and takes what the station sends first.
    fn connect_centre(&mut self, centre_index: usize) -> ConnectionId {
        let id = self.start_connection(centre_index);
        self.receive_asdus(id);
        id
    }

    fn drop_connection(&mut self, id: ConnectionId) {
        self.station.close_connection(id, &anyhow::anyhow!("the test has closed it"), self.now);
    }

    fn is_open(&mut self, id: ConnectionId) -> bool {
        self.station.find_output(id).is_some()
    }

    fn send_asdu(&mut self, id: ConnectionId, asdu: &[u8]) {
        let counts = self.frame_counts.entry(id).or_default();
        let control = counts.map(|count| (count << 1).to_le_bytes());
        counts[0] = counts[0].wrapping_add(1);
        self.send_frame(id, &[control.as_flattened(), asdu].concat());
    }

    /// Acknowledges nothing.
    fn receive_frames(&mut self, id: ConnectionId) -> Vec<Vec<u8>> {
        self.station.send_frames(self.now);
        let output = std::mem::take(self.station.find_output(id).expect("the connection is open"));
        let frames = Vec::from_iter(split_frames(&output).into_iter().map(Vec::from));
        for frame in frames.iter().filter(|frame| frame[0] & 1 == 0) {
            let count = &mut self.frame_counts.entry(id).or_default()[1];
            assert_eq!(frame[..2], (*count << 1).to_le_bytes());
            *count = count.wrapping_add(1);
        }
        frames
    }

    fn acknowledge_frames(&mut self, id: ConnectionId) {
        let [low, high] = (self.frame_counts.entry(id).or_default()[1] << 1).to_le_bytes();
        self.send_frame(id, &[1, 0, low, high]);
    }

    /// Answers as a correct peer does, until the station has nothing to send.
    fn receive_asdus(&mut self, id: ConnectionId) -> Vec<Vec<u8>> {
        let mut asdus = Vec::new();
        while let frames = self.receive_frames(id)
            && !frames.is_empty()
        {
            self.acknowledge_frames(id);
            if frames.contains(&vec![0x43, 0, 0, 0]) {
                self.send_frame(id, &[0x83, 0, 0, 0]);
            }
            asdus.extend(frames.iter().filter(|frame| frame[0] & 1 == 0).map(|frame| frame[4..].to_vec()));
        }
        asdus
    }

    fn exchange_asdus(&mut self, id: ConnectionId, request: &[u8]) -> Vec<Vec<u8>> {
        self.send_asdu(id, request);
        self.receive_asdus(id)
    }

    fn store_value(&mut self, address: u8, value: Option<f32>) {
        let (point_index, Now { instant, time }) = (self.settings.point_indexes[&address.into()], self.now);
        self.station.store_update(
            Update { point_index, value, time, is_time_valid: true, expires_at: instant + READING_LIFETIME },
            self.now,
        );
    }

    fn take_batches(&mut self) -> Vec<Batch> {
        self.station.take_batches(&self.shard_ids, self.now)
    }

    /// Gives every job that is due `outcome`. Returns their number.
    fn finish_jobs(&mut self, outcome: &Outcome) -> usize {
        let batches = self.take_batches();
        batches
            .iter()
            .for_each(|it| self.station.finish_batch(it, &vec![outcome.clone().into(); it.jobs.len()], self.now));
        batches.iter().map(|batch| batch.jobs.len()).sum()
    }
}
