//! The entry point of the fuzz target `iec104`, which the tests also call.

use crate::command_queue::Batch;
use crate::link::ASDU_SIZE_MAX;
use crate::measurement_reader::READING_LIFETIME;
use crate::point_table::Update;
use crate::settings::Settings;
use crate::station::{Now, Station};
use quorumloop_client::dispatch::Outcome;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

/// Two loops, and two control centres of which only the first may command.
pub const SETTINGS: &str = r#"
common_address = 7
time_zone = "+01:00"
control_centre = [
    { name = "main", listen = ["127.0.0.1:1"], addresses = ["127.0.0.1"], may_command = true },
    { name = "viewer", listen = ["127.0.0.1:2"], addresses = ["127.0.0.1"], may_command = false },
]
loops = { "site0/0" = 100, "site0/1" = 200 }
setpoints.active_power_kw = { offset = 1, default = 0 }
commands.trip = { offset = 2 }
measurements.active_power = { offset = 3, deadband = 5 }
alarms.tripped = { offset = 4 }
"#;

/// Splits `bytes` into frames without their first two bytes. Panics unless all are complete.
pub fn split_frames(mut bytes: &[u8]) -> Vec<&[u8]> {
    let take_frame = || {
        let &[start, size] = bytes.split_off(..2).or_else(|| (!bytes.is_empty()).then_some(&[]))? else {
            panic!("a frame has no length")
        };
        assert!(start == 0x68 && (4..=4 + ASDU_SIZE_MAX).contains(&size.into()), "start={start}, size={size}");
        Some(bytes.split_off(..size.into()).expect("the frame is complete"))
    };
    std::iter::from_fn(take_frame).collect()
}

struct Peer {
    centre_index: usize,
    connection_id: u64,
    send_number: u16,
    receive_number: u16,
}

impl Peer {
    fn open_connection(station: &mut Station, centre_index: usize, now: Now) -> Self {
        let connection_id = station.open_connection(centre_index, now);
        station.receive_bytes(connection_id, &[0x68, 4, 0x07, 0, 0, 0], now);
        Self { centre_index, connection_id, send_number: 0, receive_number: 0 }
    }

    fn send_asdu(&mut self, station: &mut Station, asdu: &[u8], now: Now) {
        let numbers = [self.send_number << 1, self.receive_number << 1].map(u16::to_le_bytes);
        self.send_number = self.send_number.wrapping_add(1);
        station.receive_bytes(
            self.connection_id,
            &[&[0x68, 4 + asdu.len() as u8], numbers.as_flattened(), asdu].concat(),
            now,
        );
    }
}

/// Reads `input` as operations of three connections, and returns the number of commands that went to the replicas. Most operations have a valid
/// link layer, so that they reach the ASDU decoder.
pub fn fuzz_station(mut input: &[u8]) -> usize {
    static PARSED: LazyLock<Arc<Settings>> =
        LazyLock::new(|| Settings::parse_without_controller(SETTINGS).unwrap().into());
    let mut now = Now { instant: Instant::now(), time: 1_800_000_000_000_000_000 };
    let station = &mut Station::new(PARSED.clone(), now);
    let mut peers = [0, 0, 1].map(|centre_index| Peer::open_connection(station, centre_index, now));
    let (mut batches, mut order_count) = (Vec::<Batch>::new(), 0);
    while let Some(&[operation, size]) = input.split_off(..2) {
        let peer = &mut peers[usize::from(operation >> 3) % 3];
        let mut take_bytes =
            || input.split_off(..usize::from(size).min(input.len()).min(ASDU_SIZE_MAX)).unwrap_or_default();
        match operation & 7 {
            0 => station.receive_bytes(peer.connection_id, take_bytes(), now),
            1 => *peer = Peer::open_connection(station, peer.centre_index, now),
            2 => now.instant += Duration::from_millis(100) * size.into(),
            3 => {
                let point_index = PARSED.get_point_index(usize::from(size & 1), 2 + usize::from(size >> 1 & 1));
                let (value, expires_at) = ((size > 16).then_some(size.into()), now.instant + READING_LIFETIME);
                station
                    .store_update(Update { point_index, value, time: now.time, is_time_valid: true, expires_at }, now);
            }
            4 => batches.pop().into_iter().for_each(|batch| {
                let outcome = if size & 1 == 0 { Outcome::InEffect { period: 1 } } else { Outcome::Expired };
                station.finish_batch(&batch, &vec![outcome.into(); batch.jobs.len()], now)
            }),
            _ => peer.send_asdu(station, take_bytes(), now),
        }
        for batch in station.take_batches(&[Some(0), Some(1)], now) {
            for order in batch.jobs.iter().filter_map(|job| job.order.as_ref()) {
                let (request, offset) = (&order.request, if order.value.is_some() { 1 } else { 2 });
                assert!(order.centre_index == 0 && order.value.is_none_or(f32::is_finite), "{order:?}");
                assert!(
                    request.get_common_address() == 7 && [100 + offset, 200 + offset].contains(&request.object_address)
                );
                order_count += 1;
            }
            batches.push(batch);
        }
        station.send_frames(now);
        for peer in &mut peers {
            let output = station.find_output(peer.connection_id).map(std::mem::take).unwrap_or_default();
            let count = split_frames(&output).iter().filter(|frame| frame[0] & 1 == 0).count();
            peer.receive_number = peer.receive_number.wrapping_add(count as u16);
        }
    }
    order_count
}
