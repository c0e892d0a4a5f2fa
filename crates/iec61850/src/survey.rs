//! Lists the streams on a bus, in the notation that the configuration needs.

use crate::goose::{Leaf, decode_leaves};
use crate::sampled_values::decode_sample;
use crate::subscription::{StreamKey, get_stream_key};
use crate::tables::Publisher;
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, ETHERTYPE_SV, Frame, FrameAddress};
use iec61850_rs::proto::goose::GoosePduView;
use iec61850_rs::proto::sv::SavPduView;
use iec61850_rs::{Limits, MacAddr};
use std::collections::BTreeMap;
use std::io::{self, Write};

/// Bounds the memory and the output under a flood.
const STREAM_COUNT_MAX: usize = 4096;
const ID_LENGTH_MAX: usize = 129;

struct HeardStream {
    destination: MacAddr,
    frame_count: u64,
    highest_count: u16,
    /// The APDU of the last frame.
    message: Vec<u8>,
}

#[derive(Default)]
pub struct Survey {
    /// With the id, `confRev` and the simulation flag.
    streams: BTreeMap<(StreamKey, String, u32, bool), HeardStream>,
    malformed_count: u64,
    /// The frames of streams beyond [`STREAM_COUNT_MAX`].
    unlisted_count: u64,
}

/// Returns the id, `confRev`, the simulation flag and the highest `smpCnt`.
fn decode_header<'a>(frame: &Frame<'a>) -> Option<(&'a str, u32, bool, u16)> {
    if frame.ethertype == ETHERTYPE_GOOSE {
        let message = GoosePduView::parse(frame.apdu).ok()?;
        decode_leaves(&message, &mut Vec::new()).ok()?;
        Some((message.gocb_ref, message.conf_rev, message.simulation || frame.simulation(), 0))
    } else {
        let asdus = SavPduView::parse(frame.apdu, &Limits::DEFAULT).ok()?.asdus();
        let asdu = asdus.flatten().max_by_key(|asdu| asdu.smp_cnt)?;
        Some((asdu.sv_id, asdu.conf_rev, frame.simulation(), asdu.smp_cnt))
    }
}

fn write_goose_values(apdu: &[u8], output: &mut dyn Write) -> io::Result<()> {
    let (Ok(message), mut leaves) = (GoosePduView::parse(apdu), Vec::new()) else { return Ok(()) };
    _ = decode_leaves(&message, &mut leaves);
    let note = if message.nds_com { ", needs commissioning" } else { "" };
    write!(output, "  timeAllowedToLive {} ms{note}", message.time_allowed_to_live)?;
    for (index, leaf) in leaves.into_iter().enumerate() {
        match leaf {
            Leaf::Float(value) => write!(output, "\n  {index}: float {}", value as f32),
            Leaf::Integer(value) => write!(output, "\n  {index}: integer {value}"),
            Leaf::Boolean(value) => write!(output, "\n  {index}: boolean {value}"),
            Leaf::Position(value) => {
                write!(
                    output,
                    "\n  {index}: position {value} ({})",
                    ["intermediate", "off", "on", "bad"][usize::from(value)]
                )
            }
            Leaf::Quality(0) => write!(output, ", {index}: quality good"),
            Leaf::Quality(bits) => write!(output, ", {index}: quality {bits:#06x}"),
            Leaf::Time => write!(output, ", {index}: time"),
            Leaf::Other => write!(output, "\n  {index}: another type"),
        }?;
    }
    writeln!(output)
}

fn write_sample_details(stream: &HeardStream, output: &mut dyn Write) -> io::Result<()> {
    let Ok(message) = SavPduView::parse(&stream.message, &Limits::DEFAULT) else { return Ok(()) };
    let Some(asdu) = message.asdus().flatten().next() else { return Ok(()) };
    let clock = asdu.smp_synch.map_or("absent".into(), |clock| format!("{} ({clock:?})", clock.to_u8()));
    let fault = decode_sample(asdu.sample).and_then(|sample| sample.voltages.and(sample.currents)).err();
    let (note, highest_count) = (fault.map(|fault| format!("; {fault}")).unwrap_or_default(), stream.highest_count);
    writeln!(output, "  {} samples per frame, smpCnt up to {highest_count}, smpSynch {clock}{note}", message.no_asdu)
}

impl Survey {
    /// Returns the frame if it is GOOSE or Sampled Values, and well-formed.
    pub fn add_frame<'a>(&mut self, bytes: &'a [u8]) -> Option<Frame<'a>> {
        FrameAddress::peek(bytes).filter(|address| [ETHERTYPE_GOOSE, ETHERTYPE_SV].contains(&address.ethertype))?;
        let decoded = Frame::parse(bytes).ok().and_then(|frame| Some((frame, decode_header(&frame)?)));
        let Some((frame, (id, conf_rev, is_simulated, count))) = decoded else {
            self.malformed_count += 1;
            return None;
        };
        let key = (get_stream_key(&frame), id.chars().take(ID_LENGTH_MAX).collect(), conf_rev, is_simulated);
        if self.streams.len() < STREAM_COUNT_MAX || self.streams.contains_key(&key) {
            let new_stream =
                HeardStream { destination: frame.dst, frame_count: 0, highest_count: 0, message: Vec::new() };
            let stream = self.streams.entry(key).or_insert(new_stream);
            (stream.frame_count, stream.highest_count) = (stream.frame_count + 1, stream.highest_count.max(count));
            frame.apdu.clone_into(&mut stream.message);
        } else {
            self.unlisted_count += 1;
        }
        Some(frame)
    }

    /// Returns the real publishers that use `id`.
    pub fn find_publishers(&self, id: &str) -> Vec<Publisher> {
        let keys = self.streams.keys().filter(|(_, heard_id, _, is_simulated)| heard_id == id && !is_simulated);
        keys.map(|&((_, source, app_id), _, conf_rev, _)| Publisher {
            source: MacAddr(source),
            app_id,
            id: id.into(),
            conf_rev,
        })
        .collect()
    }

    pub fn write_streams(&self, output: &mut dyn Write) -> io::Result<()> {
        for (&((ethertype, source, app_id), ref id, conf_rev, is_simulated), stream) in &self.streams {
            let publisher = Publisher { source: MacAddr(source), app_id, id: id.clone(), conf_rev };
            let (is_goose, note) = (ethertype == ETHERTYPE_GOOSE, if is_simulated { "Simulated " } else { "" });
            let protocol = if is_goose { "GOOSE" } else { "Sampled Values" };
            writeln!(
                output,
                "{note}{protocol} to {}, {} frames\n  {publisher}",
                stream.destination, stream.frame_count
            )?;
            if is_goose { write_goose_values(&stream.message, output) } else { write_sample_details(stream, output) }?;
        }
        if self.unlisted_count > 0 {
            writeln!(output, "{} frames of further streams are not listed", self.unlisted_count)?;
        }
        writeln!(output, "Streams: {}. Malformed frames: {}.", self.streams.len(), self.malformed_count)
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }
}
