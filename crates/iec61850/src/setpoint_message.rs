//! The GOOSE message in which an actuator node publishes one loop's setpoints.

use crate::goose::Leaf;
use iec61850_rs::ber::{Encoder, Tag};
use iec61850_rs::proto::data::tag;
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, FrameHeader, VlanTag};
use iec61850_rs::proto::goose::{GooseHeader, encode_into};
use iec61850_rs::{MacAddr, UtcTime};
use quorumloop_controller::Setpoint;
use quorumloop_wire::Period;
use xxhash_rust::xxh3::xxh3_64;

pub const CONTROL_BLOCK_NAME: &str = "Setpoints";
pub const DATA_SET_NAME: &str = "SetpointValues";
pub const FRAME_SIZE_MAX: usize = 1522;
/// Equipment and Wireshark take integers of 32 bits, so a period has two, and the lower one has this many.
const LOW_BIT_COUNT: u32 = 31;
/// The data objects of `GGIO1` that precede the setpoints, with their descriptions. Each member is followed by its quality.
pub const HEADER_OBJECTS: [(&str, &str); 5] = [
    ("IntIn1", "period, divided by 2^31"),
    ("IntIn2", "period, modulo 2^31"),
    ("Ind1", "miss"),
    ("IntIn3", "last applied period, divided by 2^31"),
    ("IntIn4", "last applied period, modulo 2^31"),
];

/// The control block of one loop on one actuator node.
#[derive(Clone)]
pub struct SetpointStream {
    pub ied_name: String,
    pub device_instance: String,
    pub destination: MacAddr,
    pub vlan: VlanTag,
    pub app_id: u16,
    pub conf_rev: u32,
    pub time_allowed_to_live_ms: u32,
}

impl SetpointStream {
    pub fn format_control_block(&self) -> String {
        format!("{}{}/LLN0$GO${CONTROL_BLOCK_NAME}", self.ied_name, self.device_instance)
    }
}

/// It changes with the names, units and order of the setpoints, so that equipment refuses those of another controller.
/// It must not change between releases, since equipment is configured with it.
pub fn compute_conf_rev(setpoints: &[Setpoint]) -> u32 {
    let text = String::from_iter(setpoints.iter().map(|setpoint| format!("{}\0{}\0", setpoint.name, setpoint.unit)));
    1 + (xxh3_64(text.as_bytes()) % 999_999) as u32
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MessageHeader {
    pub period: Period,
    pub is_miss: bool,
    /// `None`, and 0 in the message, if the node's process has applied nothing.
    pub applied_period: Option<Period>,
}

/// Returns `None` unless `leaves` are those of a message of [`SetpointEncoder`].
pub fn decode_setpoints(leaves: &[Leaf]) -> Option<(MessageHeader, Vec<f32>)> {
    use Leaf::{Boolean, Float, Integer};
    let values = Vec::from_iter(leaves.iter().step_by(2).copied());
    let [
        Integer(high),
        Integer(low),
        Boolean(is_miss),
        Integer(applied_high),
        Integer(applied_low),
        ref setpoints @ ..,
    ] = values[..]
    else {
        return None;
    };
    let join_period = |high: i64, low: i64| {
        Some(Period::from(i32::try_from(high).ok()?) << LOW_BIT_COUNT | Period::from(u32::try_from(low).ok()?))
    };
    let applied_period = Some(join_period(applied_high, applied_low)?).filter(|&period| period != 0);
    let setpoints = setpoints.iter().map(|&leaf| if let Float(value) = leaf { Some(value as f32) } else { None });
    Some((
        MessageHeader { period: join_period(high, low)?, is_miss, applied_period },
        setpoints.collect::<Option<_>>()?,
    ))
}

/// It does not allocate after [`Self::new`].
pub struct SetpointEncoder {
    stream: SetpointStream,
    control_block: String,
    data_set: String,
    /// Each message is a new state. 0 is reserved.
    state_number: u32,
    values: Encoder,
    message: Encoder,
    frame: Vec<u8>,
}

impl SetpointEncoder {
    pub fn new(stream: SetpointStream) -> Self {
        Self {
            control_block: stream.format_control_block(),
            data_set: format!("{}{}/LLN0${DATA_SET_NAME}", stream.ied_name, stream.device_instance),
            stream,
            state_number: 0,
            values: Encoder::with_capacity(FRAME_SIZE_MAX),
            message: Encoder::with_capacity(FRAME_SIZE_MAX),
            frame: vec![0; FRAME_SIZE_MAX],
        }
    }

    fn encode_values(&mut self, header: MessageHeader, setpoints: &[f32]) -> iec61850_rs::Result<()> {
        let append_quality =
            |values: &mut Encoder| values.bit_string(Tag::context(tag::BIT_STRING), 3, &[0, 0]).map(drop);
        let append_period = |values: &mut Encoder, period: Period| {
            [period >> LOW_BIT_COUNT, period & ((1 << LOW_BIT_COUNT) - 1)]
                .into_iter()
                .try_for_each(|part| append_quality(values.integer(Tag::context(tag::INTEGER), part)?))
        };
        let values = &mut self.values;
        values.clear();
        append_period(values, header.period)?;
        append_quality(values.boolean(Tag::context(tag::BOOLEAN), header.is_miss)?)?;
        append_period(values, header.applied_period.unwrap_or(0))?;
        setpoints
            .iter()
            .try_for_each(|&value| append_quality(values.float32(Tag::context(tag::FLOATING_POINT), value)?))
    }

    pub fn encode_frame(
        &mut self,
        source: MacAddr,
        time: UtcTime,
        header: MessageHeader,
        setpoints: &[f32],
    ) -> iec61850_rs::Result<&[u8]> {
        self.encode_values(header, setpoints)?;
        self.state_number = self.state_number.checked_add(1).unwrap_or(1);
        let SetpointStream { destination, vlan, app_id, conf_rev, time_allowed_to_live_ms, .. } = self.stream;
        let goose_header = GooseHeader {
            gocb_ref: &self.control_block,
            time_allowed_to_live: time_allowed_to_live_ms,
            dat_set: &self.data_set,
            go_id: Some(&self.control_block),
            t: time,
            st_num: self.state_number,
            sq_num: 0,
            simulation: false,
            conf_rev,
            nds_com: false,
            num_dat_set_entries: 2 * (HEADER_OBJECTS.len() + setpoints.len()) as u32,
        };
        self.message.clear();
        encode_into(&goose_header, self.values.as_bytes(), &mut self.message)?;
        let frame_header = FrameHeader {
            dst: destination,
            src: source,
            vlan: Some(vlan),
            ethertype: ETHERTYPE_GOOSE,
            appid: app_id,
            reserved1: 0,
            reserved2: 0,
        };
        let size = frame_header.write(self.message.as_bytes(), &mut self.frame)?;
        Ok(&self.frame[..size])
    }
}
