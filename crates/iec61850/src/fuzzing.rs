//! Publishers that misbehave as a sequence of bytes tells them. The fuzz targets and the seeded tests share them.

use crate::estimator::Estimator;
use crate::goose::{GooseSubscriber, decode_leaves};
use crate::sampled_values::SampleSubscriber;
use crate::setpoint_message::decode_setpoints;
use crate::subscriber::{MILLISECOND, Subscriber};
use crate::survey::Survey;
use crate::tables::{GoosePoint, Publisher, ValueType};
use iec61850_rs::proto::data::Value;
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, ETHERTYPE_SV, Frame, FrameHeader};
use iec61850_rs::proto::goose::{GoosePdu, GoosePduView};
use iec61850_rs::proto::sv::{Asdu, SavPdu, SmpSynch};
use iec61850_rs::{MacAddr, TimeQuality, UtcTime};
use quorumloop_wire::Time;
use std::f64::consts::{SQRT_2, TAU};

/// The value of each message that a subscriber must not use.
const FORBIDDEN_VALUE: f32 = -1.0;
const LIFETIME_MS: u32 = 100;
const SAMPLE_RATE: u16 = 4000;
/// The measurements depend on no more samples.
const WINDOW_SAMPLE_COUNT: i64 = 300;

fn create_publisher() -> Publisher {
    Publisher { source: MacAddr([2, 0, 0, 0, 0, 1]), app_id: 1, id: "A/LLN0$GO$B".into(), conf_rev: 1 }
}

pub(crate) fn encode_frame(publisher: &Publisher, ethertype: u16, apdu: &[u8]) -> Vec<u8> {
    let (dst, src, appid) = (MacAddr::GOOSE_BASE, publisher.source, publisher.app_id);
    let header = FrameHeader { dst, src, vlan: None, ethertype, appid, reserved1: 0, reserved2: 0 };
    header.to_frame(apdu).expect("the APDU is short")
}

pub(crate) fn create_goose_message(publisher: &Publisher, st_num: u32, all_data: Vec<Value>) -> GoosePdu {
    GoosePdu {
        gocb_ref: publisher.id.clone(),
        time_allowed_to_live: LIFETIME_MS,
        dat_set: "A/LLN0$B".into(),
        go_id: None,
        t: UtcTime::from_unix(1000, 0, TimeQuality::SYNCHRONIZED),
        st_num,
        sq_num: 0,
        simulation: false,
        conf_rev: publisher.conf_rev,
        nds_com: false,
        all_data,
    }
}

pub(crate) fn encode_goose_frame(publisher: &Publisher, message: &GoosePdu) -> Vec<u8> {
    encode_frame(publisher, ETHERTYPE_GOOSE, &message.encode().expect("the message is valid"))
}

pub(crate) fn create_quality(bits: u16) -> Value {
    Value::BitString { unused: 3, bytes: bits.to_be_bytes().into() }
}

/// Returns a sample of 400 V and 100 A at 50.2 Hz, in which the current lags by 1 radian.
pub(crate) fn create_asdu(publisher: &Publisher, sample_number: i64, rate: u16) -> Asdu {
    let angle = TAU * 50.2 * sample_number as f64 / f64::from(rate);
    let fields = [(100_000.0, 1.0), (40_000.0, 0.0)].into_iter().flat_map(|(rms_count, lag)| {
        (0..4)
            .map(move |phase| (SQRT_2 * rms_count * (angle - lag - TAU * f64::from(phase) / 3.0).sin()).round() as i32)
    });
    Asdu {
        sv_id: publisher.id.clone(),
        dat_set: None,
        smp_cnt: (sample_number % i64::from(rate)) as u16,
        conf_rev: publisher.conf_rev,
        refr_tm: None,
        smp_synch: Some(SmpSynch::Global),
        smp_rate: None,
        sample: fields.flat_map(|count| (i64::from(count) << 32).to_be_bytes()).collect(),
        smp_mod: None,
        gm_identity: None,
    }
}

pub(crate) fn encode_sample_frame(publisher: &Publisher, asdus: Vec<Asdu>) -> Vec<u8> {
    encode_frame(publisher, ETHERTYPE_SV, &SavPdu { asdus }.encode().expect("the message is valid"))
}

fn deliver_frame(subscriber: &mut dyn Subscriber, bytes: &[u8], now: Time) -> bool {
    let has_changed = Frame::parse(bytes).is_ok_and(|frame| subscriber.receive_frame(&frame, now, now));
    assert!(subscriber.get_values().values.iter().flatten().all(|&value| (value as f32).is_finite()));
    has_changed
}

/// Passes a corrupted frame to the subscriber and to the decoders of `check-iec61850`.
fn deliver_corruption(subscriber: &mut dyn Subscriber, bytes: &[u8], now: Time) -> bool {
    let (mut survey, mut leaves) = (Survey::default(), Vec::new());
    if let Some(message) = survey.add_frame(bytes).and_then(|frame| GoosePduView::parse(frame.apdu).ok()) {
        _ = decode_leaves(&message, &mut leaves).map(|()| decode_setpoints(&leaves));
    }
    survey.write_streams(&mut std::io::sink()).expect("a sink takes everything");
    deliver_frame(subscriber, bytes, now)
}

fn corrupt_frame(mut frame: Vec<u8>, offset: u8, byte: u8) -> Vec<u8> {
    let offset = usize::from(offset) % frame.len();
    match byte {
        0 => frame.truncate(offset),
        1 => frame.insert(offset, 0xa2),
        2 => _ = frame.remove(offset),
        _ => frame[offset] ^= byte,
    }
    frame
}

/// Panics if a value is outdated, expired or forbidden. Returns how often one was valid.
pub fn fuzz_goose(input: &[u8]) -> usize {
    let point =
        GoosePoint { value: 0, quality: Some(1), value_type: ValueType::Float, unit: String::new(), scale: None };
    let publisher = create_publisher();
    let create_subscriber = || GooseSubscriber::new(publisher.clone(), [point.clone()].into());
    deliver_corruption(
        &mut create_subscriber(),
        &encode_frame(&publisher, ETHERTYPE_GOOSE, &input[..input.len().min(1400)]),
        0,
    );
    let create_message = |state: u32, sequence: u32, value: f32, quality: u16| {
        let members = vec![Value::Structure(vec![Value::Float32(value)]), create_quality(quality)];
        GoosePdu { sq_num: sequence, ..create_goose_message(&publisher, state, vec![Value::Structure(members)]) }
    };
    let mut subscriber = create_subscriber();
    let (mut now, mut state, mut sequence, mut sent_at, mut valid_count) = (0, 0, 0, Time::MIN, 0);
    for &[action, first, second] in input.as_chunks().0 {
        sequence += 1;
        let forbidden = create_message(state, sequence, FORBIDDEN_VALUE, 0);
        let message = match action % 10 {
            0..=2 => {
                (state, sent_at) = (state + u32::from(action % 10 == 0), now);
                create_message(state, sequence, state as f32, 0)
            }
            3 => {
                now += Time::from(first) * MILLISECOND;
                GoosePdu { simulation: true, ..forbidden }
            }
            4 => GoosePdu { conf_rev: 2 + u32::from(first), ..forbidden },
            5 => GoosePdu { nds_com: true, ..forbidden },
            6 => GoosePdu { gocb_ref: format!("A/LLN0$GO${first}"), ..forbidden },
            7 => create_message(state, sequence, FORBIDDEN_VALUE, 8 << (first % 13)),
            8 if sent_at != Time::MIN => create_message(0, 0, FORBIDDEN_VALUE, 0),
            _ => {
                let frame = corrupt_frame(encode_goose_frame(&publisher, &forbidden), first, second);
                deliver_corruption(&mut create_subscriber(), &frame, now);
                continue;
            }
        };
        deliver_frame(&mut subscriber, &encode_goose_frame(&publisher, &message), now);
        if let Ok(value) = subscriber.get_values().get_value(0, now) {
            assert!(value == f64::from(state) && now - sent_at < Time::from(LIFETIME_MS) * MILLISECOND, "{value}");
            valid_count += 1;
        }
    }
    valid_count
}

/// Panics if a measurement is valid and wrong. Returns how often all were valid.
pub fn fuzz_sampled_values(input: &[u8]) -> usize {
    let publisher = create_publisher();
    let mut subscriber = SampleSubscriber::new(publisher.clone(), Estimator::new(SAMPLE_RATE, 50.0, 400.0));
    deliver_corruption(
        &mut subscriber,
        &encode_frame(&publisher, ETHERTYPE_SV, &input[..input.len().min(1400)]),
        Time::MIN / 2,
    );
    let expected = [400.0, 400.0, 400.0, 400.0, 50.2, 100.0, 100.0, 100.0, 120e3 * 1_f64.cos(), 120e3 * 1_f64.sin()];
    let (mut number, mut trusted_from, mut valid_count) = (i64::from(SAMPLE_RATE) - 2, 0, 0);
    // The first action proves the sample rate.
    for &[action, first, second] in [[0, 255, 0]].iter().chain(input.as_chunks().0).take(64) {
        let get_time = |number: i64| number * 1000 * MILLISECOND / i64::from(SAMPLE_RATE);
        let mut asdu = create_asdu(&publisher, number, SAMPLE_RATE);
        let mut forbidden = Asdu { sample: vec![0; 64], ..asdu.clone() };
        match action % 8 {
            0 | 1 => {}
            2 => number += i64::from(first) * [1, 100, i64::from(SAMPLE_RATE)][usize::from(second % 3)],
            3 => asdu = create_asdu(&publisher, number - 1 - i64::from(first % 4), SAMPLE_RATE),
            4 => asdu = Asdu { smp_synch: [None, Some(SmpSynch::None)][usize::from(first % 2)], ..forbidden },
            5 => {
                forbidden.sample = [0, 0, 0, 0, 0, 0, second & 0x1f, first.max(1)].repeat(8);
                asdu = forbidden;
            }
            6 => asdu = Asdu { conf_rev: 2, ..forbidden },
            _ => {
                let frame = corrupt_frame(encode_sample_frame(&publisher, vec![asdu.clone()]), first, second);
                deliver_corruption(&mut subscriber, &frame, get_time(number));
                // Only the frame's checksum could show a change of the samples themselves.
                (number, trusted_from) = (number + 1, number + WINDOW_SAMPLE_COUNT);
            }
        }
        let faulty_asdus = (3..=6).contains(&(action % 8)).then_some(vec![asdu]);
        number += i64::from((4..=6).contains(&(action % 8)));
        let frame_size = 1 + usize::from(second % 8);
        let numbers = Vec::from_iter(number..number + i64::from(first) + 1);
        let frames = numbers.chunks(frame_size).map(|numbers| {
            (numbers[0], Vec::from_iter(numbers.iter().map(|&number| create_asdu(&publisher, number, SAMPLE_RATE))))
        });
        for (first_number, asdus) in faulty_asdus.map(|asdus| (number, asdus)).into_iter().chain(frames) {
            let now = get_time(first_number);
            deliver_frame(&mut subscriber, &encode_sample_frame(&publisher, asdus), now);
            let values = Vec::from_iter((0..expected.len()).map(|index| subscriber.get_values().get_value(index, now)));
            for (value, expected) in values.iter().zip(expected).filter(|_| first_number >= trusted_from) {
                assert!(value.is_err() || value.is_ok_and(|value| (value / expected - 1.0).abs() < 1e-4), "{values:?}");
            }
            valid_count += usize::from(values.iter().all(Result::is_ok));
        }
        number += numbers.len() as i64;
    }
    valid_count
}
