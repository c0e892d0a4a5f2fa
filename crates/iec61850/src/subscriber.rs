//! What the decoders of GOOSE and of Sampled Values have in common. They do no I/O and read no clock.

use iec61850_rs::proto::ethernet::Frame;
use quorumloop_gateway::ChannelLimits;
use quorumloop_wire::Time;

pub const MILLISECOND: Time = 1_000_000;

/// Why a point has no value.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Fault {
    #[error("nothing is heard from it")]
    Silent,
    #[error("this host is too busy to read its frames in time")]
    Backlog,
    #[error("its frames are malformed")]
    Malformed,
    #[error("its frames have the simulation flag")]
    Simulated,
    #[error("its frames are repeated or outdated")]
    Outdated,
    #[error("its messages do not fit one sequence: it has restarted without a clock, or two devices have its identity")]
    SequenceConflict,
    #[error("its frames have another gocbRef or svID")]
    OtherId,
    #[error("confRev is {actual}, expected {expected}")]
    ConfRev { actual: u32, expected: u32 },
    #[error("it needs commissioning (ndsCom)")]
    NeedsCommissioning,
    #[error("timeAllowedToLive is {0} ms, expected 1 to 120000")]
    TimeAllowedToLive(u32),
    #[error("value {0} is missing, or does not have the declared type")]
    Type(usize),
    #[error("the quality is {0:#06x}, expected 0")]
    Quality(u32),
    #[error("the value is not finite")]
    NotFinite,
    #[error("its data set has {0} bytes, expected the 64 of 9-2LE")]
    SampleSize(usize),
    #[error("it is not synchronized (smpSynch)")]
    Unsynchronized,
    #[error("smpCnt has not wrapped at samples_per_second = {0}")]
    SampleRate(u16),
    #[error("samples were lost, late or repeated: smpCnt {actual} follows {previous}")]
    Discontinuity { previous: u16, actual: u16 },
    #[error("the voltage is too low or too unsteady to have a frequency")]
    NoFrequency,
    #[error("the phase order is not A, B, C, or the frequency is outside 35 to 75 Hz")]
    NoPositiveSequence,
}

pub type PointValue = Result<f64, Fault>;

pub struct PointValues {
    pub values: Vec<PointValue>,
    /// Those of the last frame, if that was out of sequence. They are no readings, but an alarm among them counts.
    pub unsequenced_values: Vec<PointValue>,
    /// Monotonic. From then on no value is valid.
    pub expires_at: Time,
    /// Why the last frame since these values was ignored, and when.
    pub ignored: Option<(Fault, Time)>,
}

impl PointValues {
    /// An ignored frame explains a silence for this long.
    const EXPLANATION_DURATION: Time = 5000 * MILLISECOND;

    pub fn new(point_count: usize) -> Self {
        Self {
            values: vec![Err(Fault::Silent); point_count],
            unsequenced_values: Vec::new(),
            expires_at: Time::MIN,
            ignored: None,
        }
    }

    pub fn check_expiry(&self, now: Time) -> Result<(), Fault> {
        let ignored = self.ignored.filter(|&(_, time)| now - time < Self::EXPLANATION_DURATION);
        if now < self.expires_at { Ok(()) } else { Err(ignored.map_or(Fault::Silent, |(fault, _)| fault)) }
    }

    pub fn get_value(&self, index: usize, now: Time) -> PointValue {
        self.check_expiry(now).and(self.values[index])
    }

    /// Ends all values at once, because their publisher itself has shown that they do not hold.
    pub fn invalidate_values(&mut self, fault: Fault, now: Time) {
        (self.expires_at, self.ignored) = (Time::MIN, Some((fault, now)));
    }
}

pub trait Subscriber: Send {
    /// Takes a frame with the publisher's source address, EtherType and APPID. Returns whether the values have changed.
    /// The frame has waited in a queue from `arrived_at` to `now`.
    fn receive_frame(&mut self, frame: &Frame, arrived_at: Time, now: Time) -> bool;

    fn get_values(&self) -> &PointValues;

    /// Takes those of the loop's controller. Only a decoder that filters its values needs them.
    fn set_limits(&mut self, _limits: &ChannelLimits) {}
}
