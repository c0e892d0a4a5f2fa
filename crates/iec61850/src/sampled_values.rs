//! Turns one 9-2LE stream into measurements. They come only from an unbroken run of good samples.

use crate::estimator::{Estimator, QUANTITIES, Sample};
use crate::subscriber::{Fault, MILLISECOND, PointValues, Subscriber};
use crate::tables::Publisher;
use iec61850_rs::Limits;
use iec61850_rs::proto::ethernet::Frame;
use iec61850_rs::proto::sv::{AsduView, SavPduView, SmpSynch};
use quorumloop_gateway::ChannelLimits;
use quorumloop_wire::Time;

pub const SAMPLE_RATES: [u16; 2] = [4000, 4800];
/// From a sample's arrival. A merging unit may take 2 ms, and a frame may hold the samples of another 2 ms.
pub const READING_LIFETIME: Time = 10 * MILLISECOND;
/// `smpCnt` cannot show a gap of whole seconds.
const GAP_MAX: Time = 500 * MILLISECOND;
/// The measurements are updated after this many samples.
const UPDATE_SAMPLE_COUNT: u16 = 4;
/// The only bit of the quality that a usable sample may have.
const DERIVED: u32 = 0x2000;
const AMPERES_PER_COUNT: f64 = 0.001;
const VOLTS_PER_COUNT: f64 = 0.01;

/// Returns 3 phases, from the first of their 8-byte fields. Wireshark and libiec61850 have the validity in the lowest bits
/// of the quality, and `iec61850_rs::proto::sv::le` has it in the highest, so that is not used.
fn decode_phases(fields: &[[u8; 8]], scale: f64) -> Result<[f64; 3], Fault> {
    let mut phases = [0.0; 3];
    for (phase, &field) in phases.iter_mut().zip(fields) {
        let bits = u64::from_be_bytes(field);
        let (count, quality) = ((bits >> 32) as i32, bits as u32);
        if quality & !DERIVED != 0 {
            return Err(Fault::Quality(quality));
        }
        *phase = f64::from(count) * scale;
    }
    Ok(phases)
}

pub fn decode_sample(bytes: &[u8]) -> Result<Sample, Fault> {
    let (fields @ [_, _, _, _, _, _, _, _], []) = bytes.as_chunks() else { return Err(Fault::SampleSize(bytes.len())) };
    Ok(Sample {
        currents: decode_phases(fields, AMPERES_PER_COUNT),
        voltages: decode_phases(&fields[4..], VOLTS_PER_COUNT),
    })
}

pub struct SampleSubscriber {
    publisher: Publisher,
    estimator: Estimator,
    /// Of the last sample: `smpCnt`, the clock that it followed, and its arrival.
    previous: Option<(u16, SmpSynch, Time)>,
    /// The frames do not state their rate, and another one would scale the frequency. Only a wrap of `smpCnt` shows it.
    is_rate_proven: bool,
    values: PointValues,
}

impl SampleSubscriber {
    pub fn new(publisher: Publisher, estimator: Estimator) -> Self {
        Self { publisher, estimator, previous: None, is_rate_proven: false, values: PointValues::new(QUANTITIES.len()) }
    }

    /// Returns whether the measurements are due. An error ends the run of samples.
    fn take_sample(&mut self, asdu: &AsduView, now: Time) -> Result<bool, Fault> {
        let (rate, actual, expected) = (self.estimator.sample_rate, asdu.smp_cnt, self.publisher.conf_rev);
        if asdu.conf_rev != expected {
            self.is_rate_proven = false;
            return Err(Fault::ConfRev { actual: asdu.conf_rev, expected });
        }
        let clock = asdu.smp_synch.unwrap_or(SmpSynch::None);
        let Some((previous, previous_clock, _)) =
            self.previous.replace((actual, clock, now)).filter(|&(.., arrived_at)| now - arrived_at < GAP_MAX)
        else {
            self.is_rate_proven = false;
            return Err(Fault::SampleRate(rate));
        };
        if actual >= rate {
            self.is_rate_proven = false;
        } else if actual == 0 && SAMPLE_RATES.contains(&previous.wrapping_add(1)) {
            self.is_rate_proven = previous + 1 == rate;
        }
        if !clock.is_synchronized() || clock != previous_clock {
            return Err(Fault::Unsynchronized);
        }
        let sample = decode_sample(asdu.sample)?;
        if !self.is_rate_proven {
            return Err(Fault::SampleRate(rate));
        } else if u32::from(actual) != (u32::from(previous) + 1) % u32::from(rate) {
            return Err(Fault::Discontinuity { previous, actual });
        }
        Ok(!self.estimator.push_sample(sample) || actual % UPDATE_SAMPLE_COUNT == UPDATE_SAMPLE_COUNT - 1)
    }

    /// An error is the reason to ignore the frame. A test set may send simulated frames beside the real ones.
    fn take_message(&mut self, frame: &Frame, arrived_at: Time, now: Time) -> Result<bool, Fault> {
        let message = SavPduView::parse(frame.apdu, &Limits::DEFAULT).map_err(|_| Fault::Malformed)?;
        if frame.simulation() {
            return Err(Fault::Simulated);
        } else if message.asdus().flatten().any(|asdu| asdu.sv_id != self.publisher.id) {
            return Err(Fault::OtherId);
        }
        let mut is_due = false;
        for asdu in message.asdus().flatten() {
            let gap_s = self.previous.map_or(0.0, |(.., previous_at)| (arrived_at - previous_at).max(0) as f64 / 1e9);
            let result = self.take_sample(&asdu, arrived_at);
            is_due |= result.inspect_err(|&fault| self.estimator.clear_samples(fault, gap_s)).unwrap_or(true);
        }
        // Computing expired values would keep a thread that has fallen behind from catching up.
        if now - arrived_at >= READING_LIFETIME {
            return Err(Fault::Backlog);
        } else if is_due {
            self.values.values.copy_from_slice(&self.estimator.compute_quantities());
            (self.values.expires_at, self.values.ignored) = (arrived_at + READING_LIFETIME, None);
        }
        Ok(is_due)
    }
}

impl Subscriber for SampleSubscriber {
    fn receive_frame(&mut self, frame: &Frame, arrived_at: Time, now: Time) -> bool {
        let result = self.take_message(frame, arrived_at, now);
        result.inspect_err(|&fault| self.values.ignored = Some((fault, now))).unwrap_or(false)
    }

    fn get_values(&self) -> &PointValues {
        &self.values
    }

    fn set_limits(&mut self, limits: &ChannelLimits) {
        self.estimator.tracker.trip_limits_hz.clone_from(&limits.frequency_trip_limits_hz);
    }
}
