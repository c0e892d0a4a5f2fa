//! The messages of the actuator nodes, as the equipment, a capture and an engineering tool see them.

use super::create_site;
use crate::check::{FrameSource, check_bus};
use crate::goose::decode_leaves;
use crate::scl::format_scl;
use crate::setpoint_message::{MessageHeader, SetpointEncoder, decode_setpoints};
use iec61850_rs::proto::ethernet::Frame;
use iec61850_rs::proto::goose::GoosePduView;
use iec61850_rs::{Edition, MacAddr, UtcTime, pcap};
use quorumloop_controller::SETPOINT_COUNT_MAX;
use quorumloop_wire::{Period, Time};

const SOURCE: MacAddr = MacAddr([2, 0, 0, 0, 0, 9]);
/// Its lower half wraps 3 periods later.
const FIRST_PERIOD: Period = (419 << 31) - 3;
const RUNNING: [f32; 4] = [500.0, -20.0, 1.0, 40.0];
const SAFE: [f32; 4] = [0.0, 0.0, 0.0, 100.0];

#[test]
fn the_largest_message_is_encoded_without_allocating_and_decodes_to_its_values() {
    let (_, bus) = create_site("droop", 1, |text| text.replace("site0_actuator0", &"A".repeat(58))).unwrap();
    let (mut encoder, setpoints) = (SetpointEncoder::new(bus.outputs[0][0].clone()), [f32::MIN; SETPOINT_COUNT_MAX]);
    for (st_num, period) in (1..).zip(FIRST_PERIOD..FIRST_PERIOD + 6) {
        let header =
            MessageHeader { period, is_miss: st_num % 2 == 1, applied_period: (st_num > 1).then_some(period - 1) };
        let (mut bytes, mut leaves) = (Vec::with_capacity(1500), Vec::new());
        let encode_frame =
            || bytes.extend(encoder.encode_frame(SOURCE, UtcTime::default(), header, &setpoints).unwrap());
        assert_eq!(allocation_counter::measure(encode_frame).count_total, 0);
        let message = GoosePduView::parse(Frame::parse(&bytes).unwrap().apdu).unwrap();
        assert_eq!((message.st_num, message.sq_num, message.time_allowed_to_live), (st_num, 0, 6));
        // Equipment is configured with this number, so it must never change.
        assert_eq!(message.conf_rev, 77559);
        decode_leaves(&message, &mut leaves).unwrap();
        assert_eq!(decode_setpoints(&leaves), Some((header, setpoints.into())));
    }
}

/// A message's node, its period from [`FIRST_PERIOD`], its arrival in microseconds from that tick, and its setpoints.
/// [`SAFE`] is a miss.
type Message = (usize, Period, Time, [f32; 4]);

fn check_capture(messages: impl IntoIterator<Item = Message>) -> String {
    let (configuration, bus) = create_site("droop", 1, |text| text).unwrap();
    let mut nodes = Vec::from_iter(bus.outputs.iter().map(|streams| (SetpointEncoder::new(streams[0].clone()), None)));
    let mut messages = Vec::from_iter(messages);
    messages.sort_by_key(|&(_, period, delay_us, _)| 2000 * period + delay_us);
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = pcap::Writer::create(file.path()).unwrap();
    for (node_index, period, delay_us, setpoints) in messages {
        let ((encoder, applied_period), period, is_miss) =
            (&mut nodes[node_index], FIRST_PERIOD + period, setpoints == SAFE);
        *applied_period = if is_miss { *applied_period } else { Some(period) };
        let header = MessageHeader { period, is_miss, applied_period: *applied_period };
        let frame = encoder.encode_frame(SOURCE, UtcTime::default(), header, &setpoints).unwrap();
        writer.write((period * 2_000_000 + delay_us * 1000) as u64, frame).unwrap();
    }
    drop(writer);
    let mut output = Vec::new();
    let result =
        check_bus(FrameSource::Capture(file.path()), Some((&configuration, "actuator0")), &mut output).unwrap();
    format!("{}Errors: {}", String::from_utf8(output).unwrap(), result.error_count)
}

fn list_messages(node_index: usize, periods: impl IntoIterator<Item = Period>) -> impl Iterator<Item = Message> {
    periods.into_iter().map(move |period| (node_index, period, 300 + node_index as Time, RUNNING))
}

#[track_caller]
fn assert_report(report: &str, texts: &[&str]) {
    assert!(texts.iter().all(|text| report.contains(text)), "{report}");
}

#[test]
fn a_period_is_missed_only_if_neither_node_meets_its_deadline() {
    let first = || list_messages(0, (0..10).chain(20..30)).chain((10..20).map(|period| (0, period, 2001, SAFE)));
    let report = check_capture(first().chain(list_messages(1, 0..25)));
    assert_report(
        &report,
        &["Periods: 30. Missed: 0,", "safe values: 0.", "p50 300 us", "active_power = 500 kW", "Errors: 0"],
    );
    let late = [(1, 12, 2000, RUNNING)];
    let report = check_capture(first().chain(list_messages(1, (0..12).chain(15..17))).chain(late));
    assert_report(
        &report,
        &[
            "Missed: 6, at most 3 in a row; 1 of them were late",
            "safe values: 1.",
            "first: 3 at 0.024 s, 3 at 0.034 s",
            "Errors: 1",
        ],
    );
}

#[test]
fn a_check_reports_misses_at_the_end_a_silent_node_conflicts_and_another_clock() {
    let report = check_capture(list_messages(0, 0..10).chain((10..30).map(|period| (0, period, 2001, SAFE))));
    assert_report(
        &report,
        &["Missed: 18, at most 18", "site0_actuator1Loop_0/LLN0$GO$Setpoints is not heard", "mode = 0"],
    );
    let report = check_capture(list_messages(0, 0..10).chain([(1, 5, 400, [1.0; 4])]));
    assert_report(&report, &["Missed: 0,", "1 periods have two different setpoints"]);
    let report = check_capture([0, 1, 2, 4].map(|period| (0, period, 50_000, RUNNING)));
    assert_report(&report, &["Periods: 5. Missed: 1,", "cannot show late setpoints"]);
    assert_report(&check_capture([(0, 0, 2001, SAFE)]), &["no agreed setpoints have arrived"]);
}

#[test]
fn a_check_counts_the_misses_before_the_first_setpoints() {
    let misses = (0..10).map(|period| (0, period, 2001, SAFE));
    let report = check_capture(misses.chain(list_messages(0, 10..30)).chain(list_messages(1, 10..30)));
    assert_report(&report, &["Periods: 30. Missed: 10,", "Errors: 1"]);
}

#[test]
fn the_scl_file_is_valid_and_describes_what_is_sent() {
    let edit_text =
        |text: String| text.replace("loop_count = 2", "loops = [\"0\", \"north-1\"]").replace("\"1\" =", "north-1 =");
    let (configuration, bus) = create_site("droop", 2, edit_text).unwrap();
    let text = format_scl(&configuration, "actuator1").unwrap();
    let report = iec61850_rs::scl::validate(&text, 60, Edition::Ed2_1).unwrap();
    assert!(report.is_ok(), "{report:?}");
    assert_eq!(text.matches("<FCDA ").count(), 2 * 18);
    assert_report(&text, &["<IED name=\"site0_actuator1\"", "inst=\"Loop_north_1\"", "desc=\"active_power (kW)\""]);
    for stream in &bus.outputs[1] {
        let address = format!("<P type=\"APPID\">{:04X}</P>", stream.app_id);
        assert_report(&text, &[&address, &stream.destination.to_string(), &stream.format_control_block()]);
    }
    assert!(format_scl(&configuration, "sensor0").unwrap_err().to_string().contains("no actuator node"));
}
