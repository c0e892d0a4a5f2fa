use super::*;
use crate::fuzzing::fuzz_station;
use crate::station::{ANSWER_COUNT_MAX, CONNECTION_COUNT_MAX};

fn encode_test_command() -> Vec<u8> {
    encode_request(107, 6, 0, &[&[0x34, 0x12][..], &START_TAG].concat())
}

#[test]
fn a_malformed_frame_closes_only_its_connection() {
    let cases: [&[u8]; _] = [
        &[0x69, 4, 7, 0, 0, 0],
        &[0x68, 3, 7, 0, 0],
        &[0x68, 254],
        &[0x68, 4, 0x0f, 0, 0, 0],
        &[0x68, 5, 0x43, 0, 0, 0, 0],
        &[0x68, 4, 1, 0, 4, 0],
        &[0x68, 4, 0, 0, 2, 0],
        &[0x68, 14, 2, 0, 2, 0, 100, 1, 6, 0, 7, 0, 0, 0, 0, 20],
        &[0x68, 14, 0, 0, 2, 0, 100, 2, 6, 0, 7, 0, 0, 0, 0, 20],
        &[0x68, 14, 0, 0, 2, 0, 50, 1, 6, 0, 7, 0, 101, 0, 0, 0],
    ];
    for bytes in cases {
        let mut fixture = Fixture::new();
        let [id, other_id] = [MAIN, VIEWER].map(|centre_index| fixture.connect_centre(centre_index));
        fixture.station.receive_bytes(id, bytes, fixture.now);
        assert!(!fixture.is_open(id) && fixture.is_open(other_id) && fixture.take_batches().is_empty(), "{bytes:?}");
    }
}

#[test]
fn a_frame_may_arrive_byte_by_byte_but_no_asdu_before_startdt() {
    let mut fixture = Fixture::new();
    let id = fixture.station.open_connection(MAIN, fixture.now);
    [0x68, 4, 0x43, 0, 0, 0].into_iter().for_each(|byte| fixture.station.receive_bytes(id, &[byte], fixture.now));
    assert_eq!(fixture.receive_frames(id), [[0x83, 0, 0, 0]]);
    fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, 1.0));
    assert!(!fixture.is_open(id) && fixture.take_batches().is_empty());
}

#[test]
fn the_sequence_numbers_wrap_around() {
    let (mut fixture, request) = (Fixture::new(), encode_test_command());
    let id = fixture.connect_centre(MAIN);
    (0..33_000).for_each(|_| assert_eq!(fixture.exchange_asdus(id, &request), [replace_cause(&request, 7)]));
}

#[test]
fn the_window_holds_12_frames_and_each_8th_is_acknowledged_and_t1_closes_the_connection() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    (0..16).for_each(|_| fixture.send_asdu(id, &encode_test_command()));
    let frames = fixture.receive_frames(id);
    assert_eq!((&frames[..2], frames.len()), (&[vec![1, 0, 16, 0], vec![1, 0, 32, 0]][..], 2 + 12));
    fixture.advance_time(14_999);
    assert!(fixture.receive_frames(id).is_empty());
    fixture.advance_time(1);
    assert!(!fixture.is_open(id));
}

#[test]
fn a_waiting_command_is_acknowledged_after_t2_and_a_silent_peer_is_tested_after_t3() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    fixture.send_asdu(id, &encode_setpoint(POWER_SETPOINT, 1.0));
    for (duration_ms, expected) in
        [(9_999, None), (1, Some([1, 0, 2, 0])), (9_999, None), (1, Some([0x43, 0, 0, 0])), (14_999, None)]
    {
        fixture.advance_time(duration_ms);
        assert_eq!(fixture.receive_frames(id), Vec::from_iter(expected.map(Vec::from)));
    }
    fixture.advance_time(1);
    assert!(!fixture.is_open(id));
}

#[test]
fn stopdt_is_confirmed_after_the_acknowledgement_and_the_numbers_continue_after_startdt() {
    let mut fixture = Fixture::new();
    let id = fixture.start_connection(MAIN);
    assert_eq!(fixture.receive_frames(id), [&[0x0b, 0, 0, 0][..], &[0, 0, 0, 0, 70, 1, 4, 0, 7, 0, 0, 0, 0, 0]]);
    fixture.send_frame(id, &[0x13, 0, 0, 0]);
    fixture.store_value(TRIPPED, Some(1.0));
    assert!(fixture.receive_frames(id).is_empty());
    fixture.acknowledge_frames(id);
    assert_eq!(fixture.receive_frames(id), [[0x23, 0, 0, 0]]);
    fixture.send_frame(id, &STARTDT_ACT);
    assert_eq!(fixture.receive_asdus(id).len(), 1);
}

#[test]
fn a_flood_ends_its_connection_and_idle_connections_displace_no_started_one() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    let idle_ids = Vec::from_iter((0..100).map(|_| fixture.station.open_connection(MAIN, fixture.now)));
    assert_eq!(idle_ids.iter().filter(|&&id| fixture.is_open(id)).count(), CONNECTION_COUNT_MAX - 1);
    (0..4000).for_each(|_| fixture.send_frame(idle_ids[99], &[0x43, 0, 0, 0]));
    fixture.advance_time(0);
    assert!(fixture.is_open(id) && !fixture.is_open(idle_ids[99]));
    (0..ANSWER_COUNT_MAX + 100).for_each(|_| fixture.send_asdu(id, &encode_test_command()));
    assert!(!fixture.is_open(id));
}

#[test]
fn mutated_requests_cause_no_panic_and_no_command_outside_the_point_list() {
    let (mut generator, mut order_count) = (fastrand::Rng::with_seed(1), 0);
    let requests = [
        encode_setpoint(POWER_SETPOINT, 5.0),
        encode_request(58, 6, TRIP, &[&[1][..], &START_TAG].concat()),
        encode_request(100, 6, 0, &[20]),
        encode_request(102, 5, POWER, &[]),
        vec![0x68, 4, 0x13, 0, 0, 0],
    ];
    for _ in 0..1000 {
        let mut input = Vec::new();
        for _ in 0..100 {
            let (operation, mut request) = (generator.u8(..), generator.choice(&requests).unwrap().clone());
            let index = generator.usize(..2 * request.len());
            request.get_mut(index).into_iter().for_each(|byte| *byte = generator.u8(..));
            let has_bytes = !(1..=4).contains(&(operation & 7));
            input.extend(if has_bytes {
                [&[operation, request.len() as u8], &request[..]].concat()
            } else {
                vec![operation, generator.u8(..)]
            });
        }
        order_count += fuzz_station(&input);
    }
    assert!(order_count > 1000, "order_count={order_count}");
}
