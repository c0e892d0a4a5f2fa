use super::*;
use crate::alarm_reader::AlarmSource;
use crate::alarms::Alarm;
use crate::asdu::{decode_time_tag, encode_time_tag};
use crate::control_centre::EVENT_COUNT_MAX;
use quorumloop_alarm::AlarmKind;
use quorumloop_client::dispatch::{CommandReport, LoopCommands, RunningController};
use quorumloop_client::report::NodeReport;

/// Returns the cause, the address, the value and the quality of each measurement and alarm.
fn decode_objects(asdus: &[Vec<u8>]) -> Vec<(u8, u8, f32, u8)> {
    let mut objects = Vec::new();
    for asdu in asdus.iter().filter(|asdu| asdu[0] < 45) {
        objects.extend(asdu[6..].chunks((asdu.len() - 6) / usize::from(asdu[1])).map(|object| match asdu[0] {
            1 | 30 => (asdu[2], object[0], f32::from(object[3] & 1), object[3] & 0xf0),
            _ => (asdu[2], object[0], f32::from_le_bytes(object[3..7].try_into().unwrap()), object[7]),
        }));
    }
    objects
}

impl Fixture {
    fn receive_objects(&mut self, id: ConnectionId) -> Vec<(u8, u8, f32, u8)> {
        decode_objects(&self.receive_asdus(id))
    }
}

#[test]
fn a_measurement_is_sent_with_its_time_when_it_leaves_the_deadband_or_its_quality_changes() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    fixture.store_value(POWER, Some(1.0));
    assert_eq!(
        fixture.receive_asdus(id),
        [[&[36, 1, 3, 0, 7, 0, POWER, 0, 0, 0, 0, 0x80, 0x3f, 0][..], &START_TAG].concat()]
    );
    for (value, expected) in
        [(Some(4.0), None), (Some(6.5), Some((6.5, 0))), (None, Some((6.5, 0x80))), (Some(7.0), Some((7.0, 0)))]
    {
        fixture.store_value(POWER, value);
        assert_eq!(
            fixture.receive_objects(id),
            Vec::from_iter(expected.map(|(value, quality)| (3, POWER, value, quality)))
        );
    }
    fixture.advance_time(3_900);
    assert_eq!(fixture.receive_objects(id), []);
    fixture.advance_time(100);
    assert_eq!(fixture.receive_objects(id), [(3, POWER, 7.0, 0xc0)]);
}

#[test]
fn a_broadcast_interrogation_is_answered_with_the_own_address_and_after_earlier_events() {
    for (setting, expected_types) in
        [("", [100, 30, 30, 36, 100, 36]), ("interrogation_time_tags = false", [100, 30, 1, 13, 100, 36])]
    {
        let mut fixture = Fixture::with_settings(&format!("{setting}{SETTINGS}"));
        let id = fixture.connect_centre(VIEWER);
        [(TRIPPED, 1.0), (TRIPPED, 0.0), (POWER, 50.0)]
            .into_iter()
            .for_each(|(address, value)| fixture.store_value(address, Some(value)));
        let asdus = fixture.exchange_asdus(id, &[100, 1, 6, 3, 0xff, 0xff, 0, 0, 0, 20]);
        assert_eq!(Vec::from_iter(asdus.iter().map(|asdu| asdu[0])), expected_types);
        assert_eq!([&asdus[0], &asdus[4]], [&encode_request(100, 7, 0, &[20]), &encode_request(100, 10, 0, &[20])]);
        assert!(asdus.iter().all(|asdu| asdu[4..6] == [7, 0]));
        let expected = [
            (3, TRIPPED, 1.0, 0),
            (3, TRIPPED, 0.0, 0),
            (20, TRIPPED, 0.0, 0),
            (20, 204, 0.0, 0xc0),
            (20, POWER, 50.0, 0),
            (20, 203, 0.0, 0xc0),
            (3, POWER, 50.0, 0),
        ];
        assert_eq!(decode_objects(&asdus), expected);
    }
}

#[test]
fn a_read_follows_the_earlier_events() {
    let mut fixture = Fixture::new();
    let id = fixture.connect_centre(MAIN);
    [0.0, 1.0].into_iter().for_each(|value| fixture.store_value(TRIPPED, Some(value)));
    let objects = decode_objects(&fixture.exchange_asdus(id, &encode_request(102, 5, TRIPPED, &[])));
    assert_eq!(objects, [(3, TRIPPED, 0.0, 0), (3, TRIPPED, 1.0, 0), (5, TRIPPED, 1.0, 0)]);
}

#[test]
fn each_control_centre_gets_every_alarm_in_order_across_a_loss_and_a_switchover() {
    let mut fixture = Fixture::new();
    let values = Vec::from_iter((0..500).map(|index| (index % 2) as f32));
    let first_id = fixture.connect_centre(MAIN);
    values.iter().for_each(|&value| fixture.store_value(TRIPPED, Some(value)));
    let mut asdus = Vec::from_iter(fixture.receive_frames(first_id).iter().map(|frame| frame[4..].to_vec()));
    fixture.acknowledge_frames(first_id);
    assert_eq!(fixture.receive_frames(first_id).len(), 12);
    fixture.drop_connection(first_id);
    let second_id = fixture.start_connection(MAIN);
    assert_eq!(fixture.receive_frames(second_id).len(), 1 + 12);
    let (third_id, viewer_id) = (fixture.start_connection(MAIN), fixture.start_connection(VIEWER));
    assert!(!fixture.is_open(second_id));
    asdus.extend(fixture.receive_asdus(third_id));
    for objects in [decode_objects(&asdus), fixture.receive_objects(viewer_id)] {
        assert_eq!(Vec::from_iter(objects.iter().map(|object| object.2)), values);
    }
}

#[test]
fn an_absent_control_centre_gets_the_newest_alarm_events_and_one_value_per_measurement() {
    let mut fixture = Fixture::new();
    for index in 0..EVENT_COUNT_MAX + 11 {
        fixture.store_value(TRIPPED, Some((index % 2) as f32));
        fixture.store_value(POWER, Some(10.0 * index as f32));
    }
    let id = fixture.start_connection(MAIN);
    let objects = fixture.receive_objects(id);
    assert_eq!(
        objects[EVENT_COUNT_MAX - 1..],
        [(3, TRIPPED, 0.0, 0), (3, POWER, 10.0 * (EVENT_COUNT_MAX + 10) as f32, 0)]
    );
}

#[test]
fn a_time_tag_has_the_summer_time_and_invalid_bits() {
    let zone = jiff::tz::TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
    let time = "2027-10-31T00:30:59.999Z".parse::<jiff::Timestamp>().unwrap().as_nanosecond() as i64;
    let tag = encode_time_tag(time, true, &zone);
    assert_eq!(tag, [0x5f, 0xea, 30, 0x80 | 2, 7 << 5 | 31, 10, 27]);
    assert_eq!(decode_time_tag(tag, &zone), Some([time, time]));
    let unmarked_tag = [0x5f, 0xea, 30, 2, 7 << 5 | 31, 10, 27];
    assert_eq!(decode_time_tag(unmarked_tag, &zone), Some([time, time + 3_600_000_000_000]));
    assert_eq!(decode_time_tag(encode_time_tag(time, false, &zone), &zone), None);
}

#[test]
fn one_replica_raises_no_alarm_and_a_cleared_one_needs_three_replicas_and_the_device_nodes() {
    let directory = tempfile::tempdir().unwrap();
    let configuration = create_configuration(directory.path());
    let alarm = quorumloop_alarm::Alarm { name: "state_lost".into(), cause: String::new(), loops: vec![1] };
    let cases: [(&[&str], &[&str], _); _] = [
        (&["replica0"], &[], Some(false)),
        (&["replica0"], &["replica1"], Some(false)),
        (&["replica0"], &["replica1", "replica2"], None),
        (&[], &["sensor0"], None),
        (&[], &["actuator0"], None),
        (&["replica0", "replica3"], &["replica1", "replica2"], Some(true)),
    ];
    for (reporting_nodes, silent_nodes, expected) in cases {
        let responses = Vec::from_iter(configuration.nodes.iter().map(|node| {
            anyhow::ensure!(!silent_nodes.contains(&&*node.name), "no answer");
            let alarms = Vec::from_iter(reporting_nodes.contains(&&*node.name).then(|| alarm.clone()));
            Ok(NodeReport { alarms, ..NodeReport::new(&configuration.cluster) })
        }));
        let value = AlarmSource::new(&configuration, &responses).find_value(1, Alarm::Reported(AlarmKind::StateLost));
        assert_eq!(value, expected, "reporting_nodes={reporting_nodes:?}, silent_nodes={silent_nodes:?}");
    }
}

#[test]
fn operator_trip_is_invalid_while_no_two_replicas_agree_on_the_commands() {
    let directory = tempfile::tempdir().unwrap();
    let inverter = create_configuration(directory.path());
    let controller = RunningController { field_names: Vec::new(), ..RunningController::new(&inverter.cluster) };
    let without_fields = Configuration::parse_with_placeholder(&inverter.text, &inverter.path, controller).unwrap();
    let commands = LoopCommands {
        change_period: 1,
        is_tripped: true,
        is_time_unknown: false,
        in_force: None,
        pending: Vec::new(),
        schedule: None,
    };
    let trip_report = CommandReport { commands, is_saved: true, period: None, program: None };
    let cases: [(&[&str], _); _] = [(&[], Some(false)), (&["replica0"], None), (&["replica0", "replica1"], Some(true))];
    for (configuration, (reporting_nodes, expected)) in
        [&inverter, &without_fields].into_iter().flat_map(|configuration| cases.map(|case| (configuration, case)))
    {
        // No replica votes yet, as after a restart.
        let responses = Vec::from_iter(configuration.nodes.iter().map(|node| {
            let commands = reporting_nodes.contains(&&*node.name).then(|| (1, trip_report.clone()));
            Ok(NodeReport { commands: commands.into_iter().collect(), ..NodeReport::new(&configuration.cluster) })
        }));
        let value = AlarmSource::new(configuration, &responses).find_value(1, Alarm::OperatorTrip);
        assert_eq!(value, expected, "reporting_nodes={reporting_nodes:?}");
    }
}

#[test]
fn the_end_of_initialization_is_sent_until_a_connection_has_acknowledged_it() {
    let mut fixture = Fixture::new();
    for (is_acknowledged, expected_count) in [(false, 1), (false, 1), (true, 1), (true, 0)] {
        let id = fixture.start_connection(MAIN);
        let frames = fixture.receive_frames(id);
        assert_eq!(frames.iter().filter(|frame| frame.get(4) == Some(&70)).count(), expected_count);
        if is_acknowledged {
            fixture.acknowledge_frames(id);
        }
        fixture.drop_connection(id);
    }
}

#[test]
fn a_trip_does_not_clear_the_alarm_uncontrolled() {
    let directory = tempfile::tempdir().unwrap();
    let configuration = create_configuration(directory.path());
    for uncontrolled_loops in [vec![1], Vec::new()] {
        let create_report = |node: &quorumloop_configuration::NodeConfiguration| {
            let report = NodeReport::new(&configuration.cluster);
            let uncontrolled_loops = uncontrolled_loops.clone();
            Ok(if node.name == "actuator0" {
                NodeReport { tripped_loops: vec![1], uncontrolled_loops, ..report }
            } else {
                report
            })
        };
        let source = AlarmSource::new(&configuration, &Vec::from_iter(configuration.nodes.iter().map(create_report)));
        let values = [Alarm::Tripped, Alarm::Uncontrolled].map(|alarm| source.find_value(1, alarm));
        assert_eq!(values, [Some(true), Some(!uncontrolled_loops.is_empty())]);
    }
}
