//! From frames to the channels that a worker reads.

use super::create_site;
use crate::fuzzing::{create_asdu, create_goose_message, create_quality, encode_goose_frame, encode_sample_frame};
use crate::subscriber::MILLISECOND;
use crate::subscription::{Inlet, Subscription};
use iec61850_rs::proto::data::Value;
use iec61850_rs::proto::ethernet::Frame;
use iec61850_rs::proto::goose::GoosePdu;
use iec61850_rs::proto::sv::{Asdu, SmpSynch};
use quorumloop_inverter::site::channel::{
    ACTIVE_POWER, COUNT, FREQUENCY, GRID_VOLTAGE, HEATSINK_TEMPERATURES, REACTIVE_POWER, SWITCH_STATUS,
};
use quorumloop_wire::Time;

type Edit<T> = fn(&mut T);

const INVERTER: usize = 0;
const MERGING_UNIT: usize = 2;
const ON: u8 = 2;

struct Fixture {
    subscription: Subscription,
    inlet: Inlet,
    now: Time,
    queue_delay: Time,
    /// The last `stNum`, or the number of the next sample.
    number: u32,
}

impl Fixture {
    fn new(input_index: usize) -> Self {
        let (_, bus) = create_site("droop-50hz", 1, |text| text).unwrap();
        let (subscription, inlet) = Subscription::new(&bus.inputs[input_index], 0, &(0..COUNT).collect()).unwrap();
        Self { subscription, inlet, now: 0, queue_delay: 0, number: 0 }
    }

    fn deliver_frame(&mut self, bytes: &[u8]) {
        self.subscription.receive_frame(&Frame::parse(bytes).unwrap(), self.now, self.now + self.queue_delay);
    }

    /// Sends a new state with closed switches and 36 degrees, after `edit_message`.
    fn send_state(&mut self, edit_message: impl FnOnce(&mut GoosePdu)) {
        let position = Value::BitString { unused: 6, bytes: vec![ON << 6] };
        let values = [position.clone(), position, Value::Boolean(false), Value::Float32(36.0)];
        let members = values.into_iter().flat_map(|value| [value, create_quality(0)]).collect();
        self.number += 1;
        let mut message = create_goose_message(self.subscription.get_publisher(), self.number, members);
        edit_message(&mut message);
        self.deliver_frame(&encode_goose_frame(self.subscription.get_publisher(), &message));
    }

    fn send_samples(&mut self, count: u32, rate: u16, edit_asdu: impl Fn(&mut Asdu)) {
        for _ in 0..count {
            let mut asdu = create_asdu(self.subscription.get_publisher(), self.number.into(), rate);
            edit_asdu(&mut asdu);
            (self.number, self.now) = (self.number + 1, self.now + 1000 * MILLISECOND / Time::from(rate));
            self.deliver_frame(&encode_sample_frame(self.subscription.get_publisher(), vec![asdu]));
        }
    }

    /// Reads one period.
    fn read_channels<const N: usize>(&mut self, indexes: [usize; N]) -> [Option<f32>; N] {
        let mut channels = [f32::NAN; COUNT];
        let allocations = allocation_counter::measure(|| self.inlet.write_readings(0, self.now, &mut channels));
        assert_eq!(allocations.count_total, 0);
        indexes.map(|index| Some(channels[index]).filter(|value| !value.is_nan()))
    }

    fn read_status(&mut self) -> [Option<f32>; 2] {
        self.read_channels([SWITCH_STATUS, HEATSINK_TEMPERATURES.start])
    }

    fn describe_fault(&self) -> String {
        format!("{:#}", self.subscription.check_readings(self.now).unwrap_err())
    }
}

const NORMAL: [Option<f32>; 2] = [Some(3.0), Some(36.0)];
const INVALID: [Option<f32>; 2] = [None, None];

fn create_running_inverter() -> Fixture {
    let mut fixture = Fixture::new(INVERTER);
    assert_eq!(fixture.read_status(), INVALID);
    fixture.send_state(|_| {});
    assert_eq!(fixture.read_status(), NORMAL);
    fixture
}

#[test]
fn a_publisher_expires_and_a_repeated_frame_does_not_renew_it() {
    let mut fixture = create_running_inverter();
    for (time_ms, expected) in [(99, NORMAL), (100, INVALID), (5000, INVALID), (5001, INVALID)] {
        fixture.now = time_ms * MILLISECOND;
        fixture.send_state(|message| message.st_num = 1);
        assert_eq!(fixture.read_status(), expected, "{time_ms} ms");
    }
    fixture.send_state(|message| (message.st_num, message.sq_num) = (1, 1));
    assert_eq!(fixture.read_status(), NORMAL);
}

#[test]
fn a_lost_link_invalidates_the_values_until_the_next_message() {
    let mut fixture = create_running_inverter();
    fixture.subscription.expire_readings();
    assert_eq!(fixture.read_status(), INVALID);
    fixture.send_state(|message| (message.st_num, message.sq_num) = (1, 1));
    assert_eq!(fixture.read_status(), NORMAL);
}

#[test]
fn each_fault_of_a_message_invalidates_its_channels_and_names_the_cause() {
    let cases: [(Edit<GoosePdu>, _, &str); 10] = [
        (|message| message.conf_rev = 2, INVALID, "confRev is 2, expected 1"),
        (|message| message.nds_com = true, INVALID, "ndsCom"),
        (|message| message.time_allowed_to_live = u32::MAX, INVALID, "timeAllowedToLive is 4294967295 ms"),
        (|message| message.all_data[7] = create_quality(0x4000), [Some(3.0), None], "quality is 0x4000"),
        (|message| message.all_data[1] = create_quality(0x0010), [None, Some(36.0)], "quality is 0x0010"),
        (|message| message.all_data[6] = Value::Integer(36), [Some(3.0), None], "value 6 is missing, or"),
        (|message| message.all_data[7] = Value::Boolean(false), [Some(3.0), None], "value 7 is missing, or"),
        (|message| message.all_data.truncate(6), [Some(3.0), None], "value 6 is missing, or"),
        (|message| message.all_data[6] = Value::Float64(1e300), [Some(3.0), None], "not finite"),
        (|message| message.all_data[6] = Value::Float32(6553.5), [Some(3.0), Some(6553.5)], "implausible"),
    ];
    for (edit_message, expected, cause) in cases {
        let mut fixture = create_running_inverter();
        fixture.send_state(edit_message);
        assert_eq!(fixture.read_status(), expected, "{cause}");
        assert!(fixture.describe_fault().contains(cause), "{}", fixture.describe_fault());
        fixture.send_state(|_| {});
        assert_eq!(fixture.read_status(), NORMAL, "{cause}");
    }
}

#[test]
fn a_simulated_or_foreign_or_malformed_message_is_ignored() {
    let cases: [(Edit<GoosePdu>, &str); 3] = [
        (|message| message.simulation = true, "simulation flag"),
        (|message| message.gocb_ref += "2", "another gocbRef"),
        (
            |message| message.all_data[0] = (0..9).fold(Value::Boolean(true), |value, _| Value::Array(vec![value])),
            "malformed",
        ),
    ];
    for (edit_message, cause) in cases {
        let mut fixture = create_running_inverter();
        fixture.now = 50 * MILLISECOND;
        fixture.send_state(|message| {
            message.all_data[4] = Value::Boolean(true);
            edit_message(message);
        });
        assert_eq!(fixture.read_status(), NORMAL, "{cause}");
        fixture.now = 100 * MILLISECOND;
        assert_eq!(fixture.read_status(), INVALID, "{cause}");
        assert!(fixture.describe_fault().contains(cause), "{}", fixture.describe_fault());
    }
}

#[test]
fn an_emergency_stop_of_one_message_reaches_three_periods_also_beside_an_invalid_term() {
    for breaker_quality in [0, 0x4000] {
        let mut fixture = create_running_inverter();
        fixture.send_state(|message| {
            (message.all_data[1], message.all_data[4]) = (create_quality(breaker_quality), Value::Boolean(true));
        });
        fixture.send_state(|_| {});
        assert_eq!([(); 5].map(|()| fixture.read_status()[0].unwrap()), [7.0, 7.0, 7.0, 3.0, 3.0]);
    }
}

#[test]
fn a_publisher_is_followed_through_a_wrap_and_through_restarts() {
    let mut fixture = Fixture::new(INVERTER);
    let cases = [
        (0, u32::MAX, 5, 1000, Some(1.0)),
        (1, 1, 0, 1000, Some(2.0)),
        (2, 70, 0, 900, Some(3.0)),
        // A restart with a right clock, and then one with a clock at 0.
        (3, 1, 0, 1001, Some(4.0)),
        (4, 9, 0, 1002, Some(5.0)),
        (5, 1, 0, 0, None),
        (6, 1, 1, 0, None),
        (104, 1, 2, 0, Some(8.0)),
    ];
    for ((time_ms, st_num, sq_num, seconds, expected), value) in cases.into_iter().zip(1_u8..) {
        fixture.now = time_ms * MILLISECOND;
        fixture.send_state(|message| {
            (message.st_num, message.sq_num, message.t.seconds) = (st_num, sq_num, seconds);
            message.all_data[6] = Value::Float32(value.into());
        });
        assert_eq!(fixture.read_status()[1], expected, "{time_ms} ms");
    }
}

#[test]
fn a_replay_from_before_a_restart_or_a_clock_step_replaces_no_value_and_renews_no_lifetime() {
    for (st_num, seconds) in [(1, 1010), (6, 900)] {
        let mut fixture = Fixture::new(INVERTER);
        for (time_ms, expected) in [(0, Some(40.0)), (50, Some(40.0)), (100, None), (150, None)] {
            fixture.now = time_ms * MILLISECOND;
            for (st_num, seconds, value) in [(5, 1000, 30.0), (st_num, seconds, 40.0), (5, 1000, 30.0)] {
                fixture.send_state(|message| {
                    (message.st_num, message.t.seconds, message.all_data[6]) = (st_num, seconds, Value::Float32(value))
                });
            }
            assert_eq!(fixture.read_status()[1], expected, "st_num={st_num}, time_ms={time_ms}");
        }
    }
}

#[test]
fn an_alarm_that_no_step_has_consumed_is_sent_again_once_steps_run() {
    let mut fixture = create_running_inverter();
    fixture.send_state(|message| message.all_data[4] = Value::Boolean(true));
    fixture.send_state(|_| {});
    for _ in 0..10 {
        fixture.read_status();
    }
    assert!(fixture.inlet.needs_receipt());
    fixture.inlet.store_receipt(10, &|index| (index == SWITCH_STATUS).then_some(3.0));
    assert_eq!([(); 4].map(|()| fixture.read_status()[0]), [7.0, 7.0, 7.0, 3.0].map(Some));
}

#[test]
#[should_panic(expected = "a replay is valid")]
fn known_issue_a_replay_of_two_messages_after_an_expiry_counts_as_a_restart() {
    let mut fixture = Fixture::new(INVERTER);
    replay_first_messages(&mut fixture, 18);
    assert_eq!(fixture.read_status(), INVALID, "a replay is valid");
}

fn replay_first_messages(fixture: &mut Fixture, message_count: u32) {
    for (time_ms, sq_num) in (0..message_count).map(|number| (number, number)).chain([(500, 0), (501, 1)]) {
        fixture.now = Time::from(time_ms) * MILLISECOND;
        fixture.send_state(|message| (message.st_num, message.sq_num) = (1, sq_num));
        fixture.read_status();
    }
}

#[test]
fn a_replay_of_the_last_16_messages_is_no_restart() {
    let mut fixture = Fixture::new(INVERTER);
    replay_first_messages(&mut fixture, 16);
    assert_eq!(fixture.read_status(), INVALID);
}

impl Fixture {
    /// `position` has `stNum`, `sqNum` and the seconds of `t`.
    fn send_position(&mut self, time_ms: Time, position: (u32, u32, u32), has_stop: bool) {
        self.now = time_ms * MILLISECOND;
        self.send_state(|message| {
            (message.st_num, message.sq_num, message.t.seconds) = position;
            message.all_data[4] = Value::Boolean(has_stop);
        });
    }

    fn read_switches(&mut self) -> [Option<f32>; 4] {
        [(); 4].map(|()| self.read_status()[0])
    }
}

#[test]
fn a_restart_without_a_clock_invalidates_the_values_and_delivers_each_stop() {
    let mut fixture = Fixture::new(INVERTER);
    fixture.send_position(0, (7, 3, 1000), false);
    assert_eq!(fixture.read_status(), NORMAL);
    for st_num in 1..=4 {
        let has_stop = st_num % 2 == 0;
        fixture.send_position(50 + Time::from(st_num), (st_num, 0, 2), has_stop);
        let stop = has_stop.then_some(7.0);
        assert_eq!(fixture.read_switches(), [stop, stop, stop, None], "st_num={st_num}");
        assert!(fixture.describe_fault().contains("restarted without a clock"), "{}", fixture.describe_fault());
    }
    fixture.send_position(100, (5, 0, 2), false);
    assert_eq!(fixture.read_status(), NORMAL);
}

#[test]
fn a_message_that_another_has_just_overtaken_keeps_the_values_and_delivers_its_stop() {
    let mut fixture = Fixture::new(INVERTER);
    fixture.send_position(0, (1, 0, 1000), false);
    fixture.send_position(10, (3, 0, 1002), false);
    assert_eq!(fixture.read_status(), NORMAL);
    fixture.send_position(11, (2, 0, 1001), true);
    assert_eq!(fixture.read_switches(), [7.0, 7.0, 7.0, 3.0].map(Some));
}

#[test]
fn two_publishers_with_one_identity_give_no_value_until_one_has_expired() {
    for seed in 0..300 {
        let (mut fixture, generator) = (Fixture::new(INVERTER), &mut fastrand::Rng::with_seed(seed));
        let mut publishers = [1000, 2000].map(|seconds| {
            let position = (generator.u32(1..4) * generator.u32(1..50), generator.u32(..9), seconds);
            (position, generator.i64(3..50), generator.bool())
        });
        for time_ms in 0..1300 {
            let running_count = if time_ms < 1000 { 2 } else { 1 };
            for (position, interval_ms, changes_state) in &mut publishers[..running_count] {
                if time_ms % *interval_ms == 0 {
                    *position = if *changes_state {
                        (position.0 + 1, 0, position.2 + 1)
                    } else {
                        (position.0, position.1 + 1, position.2)
                    };
                    fixture.send_position(time_ms, *position, false);
                }
            }
            let status = fixture.read_status();
            assert!(!(150..1000).contains(&time_ms) || status == INVALID, "seed={seed}, time_ms={time_ms}");
            assert!(time_ms < 1200 || status == NORMAL, "seed={seed}, time_ms={time_ms}");
        }
    }
}

fn read_measurements(fixture: &mut Fixture) -> [Option<f32>; 4] {
    let values = fixture.read_channels([GRID_VOLTAGE, FREQUENCY, ACTIVE_POWER, REACTIVE_POWER]);
    values.map(|value| value.map(|value| (value * 100.0).round() / 100.0))
}

const MEASUREMENTS: [Option<f32>; 4] = [Some(1.0), Some(50.2), Some(64.84), Some(100.98)];

fn create_running_merging_unit() -> Fixture {
    let mut fixture = Fixture::new(MERGING_UNIT);
    fixture.send_samples(4150, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), [None; 4]);
    fixture.send_samples(50, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), [MEASUREMENTS[0], None, MEASUREMENTS[2], MEASUREMENTS[3]]);
    fixture.send_samples(100, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), MEASUREMENTS);
    fixture
}

#[test]
fn one_faulty_sample_invalidates_the_readings_at_once_and_for_two_cycles() {
    let cases: [(Edit<Asdu>, &str); 9] = [
        (|asdu| asdu.smp_cnt += 1, "lost, late or repeated"),
        (|asdu| asdu.smp_cnt -= 1, "lost, late or repeated"),
        (|asdu| asdu.smp_synch = Some(SmpSynch::None), "not synchronized"),
        (|asdu| asdu.smp_synch = Some(SmpSynch::Local), "not synchronized"),
        (|asdu| asdu.smp_synch = None, "not synchronized"),
        (|asdu| asdu.sample[39] = 0x01, "quality is 0x0001"),
        (|asdu| asdu.sample[54] = 0x08, "quality is 0x0800"),
        (|asdu| asdu.sample.truncate(56), "56 bytes"),
        (|asdu| asdu.sample.extend([0; 8]), "72 bytes"),
    ];
    for (edit_asdu, cause) in cases {
        let mut fixture = create_running_merging_unit();
        fixture.send_samples(1, 4000, edit_asdu);
        assert!(fixture.describe_fault().contains(cause), "{}", fixture.describe_fault());
        for _ in 0..160 {
            assert_eq!(read_measurements(&mut fixture), [None; 4], "{cause}");
            fixture.send_samples(1, 4000, |_| {});
        }
        fixture.send_samples(8, 4000, |_| {});
        assert_eq!(read_measurements(&mut fixture), MEASUREMENTS, "{cause}");
    }
}

#[test]
fn an_invalid_current_keeps_the_voltage_and_the_neutral_is_not_used() {
    let mut fixture = create_running_merging_unit();
    fixture.send_samples(200, 4000, |asdu| (asdu.sample[6], asdu.sample[31], asdu.sample[63]) = (0x20, 1, 1));
    assert_eq!(read_measurements(&mut fixture), MEASUREMENTS);
    fixture.send_samples(1, 4000, |asdu| asdu.sample[15] = 3);
    assert_eq!(read_measurements(&mut fixture), [MEASUREMENTS[0], MEASUREMENTS[1], None, None]);
}

#[test]
fn a_stream_expires_and_a_gap_of_a_whole_second_is_a_gap() {
    let mut fixture = create_running_merging_unit();
    fixture.now += 10 * MILLISECOND;
    assert_eq!(read_measurements(&mut fixture), [None; 4]);
    (fixture.now, fixture.number) = (fixture.now + 990 * MILLISECOND, fixture.number + 4000);
    fixture.send_samples(20, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), [None; 4]);
}

#[test]
fn queued_samples_give_no_reading_but_need_no_new_window() {
    let mut fixture = create_running_merging_unit();
    fixture.queue_delay = 10 * MILLISECOND;
    fixture.send_samples(400, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), [None; 4]);
    assert!(fixture.describe_fault().contains("too busy"));
    fixture.queue_delay = 0;
    fixture.send_samples(4, 4000, |_| {});
    assert_eq!(read_measurements(&mut fixture), MEASUREMENTS);
}

#[test]
fn a_stream_of_the_other_rate_never_gives_a_reading() {
    let (_, bus) = create_site("droop", 1, |text| text).unwrap();
    let (subscription, inlet) = Subscription::new(&bus.inputs[MERGING_UNIT], 0, &(0..COUNT).collect()).unwrap();
    for (mut fixture, rate) in
        [(Fixture::new(MERGING_UNIT), 4800), (Fixture { subscription, inlet, now: 0, queue_delay: 0, number: 0 }, 4000)]
    {
        for _ in 0..3000 {
            fixture.send_samples(4, rate, |_| {});
            assert_eq!(read_measurements(&mut fixture), [None; 4]);
        }
        assert!(fixture.describe_fault().contains("has not wrapped at samples_per_second"));
    }
}
