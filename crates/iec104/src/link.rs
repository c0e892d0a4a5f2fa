//! The link layer (APCI) of one connection, without I/O: framing, sequence numbers, STARTDT and STOPDT, and the timers.
//! After an error, close the connection.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const START_BYTE: u8 = 0x68;
const CONTROL_SIZE: usize = 4;
pub const ASDU_SIZE_MAX: usize = 249;
const NUMBER_MASK: u16 = 0x7fff;
/// Beyond the I-frames of the window. A peer that reads its answers never reaches it.
const OUTPUT_EXCESS_MAX: usize = 16 << 10;

const S_FORMAT: u8 = 0x01;
const STARTDT_ACT: u8 = 0x07;
const STARTDT_CON: u8 = 0x0b;
const STOPDT_ACT: u8 = 0x13;
const STOPDT_CON: u8 = 0x23;
const TESTFR_ACT: u8 = 0x43;
const TESTFR_CON: u8 = 0x83;

/// With the standard's names and defaults.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkParameters {
    /// The I-frames that may be unacknowledged.
    pub k: u16,
    /// The received I-frames after which an acknowledgement is sent.
    pub w: u16,
    /// The timeout for the peer's acknowledgement.
    pub t1_s: u32,
    /// The longest delay of an acknowledgement.
    pub t2_s: u32,
    /// The idle time after which a test frame is sent.
    pub t3_s: u32,
}

impl Default for LinkParameters {
    fn default() -> Self {
        Self { k: 12, w: 8, t1_s: 15, t2_s: 10, t3_s: 20 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Transfer {
    Stopped,
    Started,
    /// STOPDT is confirmed once the peer has acknowledged all I-frames.
    Stopping,
}

pub enum Indication {
    Asdu(Vec<u8>),
    Started,
    Stopped,
    /// A frame that concerns only the link.
    Control,
}

pub struct Link {
    parameters: LinkParameters,
    transfer: Transfer,
    pub input: VecDeque<u8>,
    pub output: Vec<u8>,
    send_number: u16,
    receive_number: u16,
    /// Of the I-frames that the peer has not acknowledged.
    send_times: VecDeque<Instant>,
    /// The number of received I-frames without an acknowledgement, and the arrival of the first.
    unacknowledged: Option<(u16, Instant)>,
    received_at: Instant,
    test_sent_at: Option<Instant>,
}

impl Link {
    pub fn new(parameters: LinkParameters, now: Instant) -> Self {
        Self {
            parameters,
            transfer: Transfer::Stopped,
            input: VecDeque::new(),
            output: Vec::new(),
            send_number: 0,
            receive_number: 0,
            send_times: VecDeque::new(),
            unacknowledged: None,
            received_at: now,
            test_sent_at: None,
        }
    }

    pub fn is_started(&self) -> bool {
        self.transfer == Transfer::Started
    }

    pub fn can_send(&self) -> bool {
        self.is_started() && self.send_times.len() < self.parameters.k.into()
    }

    /// Returns the number of the last sent I-frames that the peer has not acknowledged.
    pub fn count_outstanding_frames(&self) -> usize {
        self.send_times.len()
    }

    fn push_frame(&mut self, control: [u16; 2], asdu: &[u8]) {
        self.output.extend([START_BYTE, (CONTROL_SIZE + asdu.len()) as u8]);
        self.output.extend(control.map(u16::to_le_bytes).as_flattened().iter().chain(asdu));
    }

    fn push_u_frame(&mut self, function: u8) {
        self.push_frame([function.into(), 0], &[]);
    }

    fn acknowledge_frames(&mut self) {
        if self.unacknowledged.take().is_some() {
            self.push_frame([S_FORMAT.into(), self.receive_number << 1], &[]);
        }
    }

    /// Call it only if [`Self::can_send`].
    pub fn send_asdu(&mut self, asdu: &[u8], now: Instant) {
        self.push_frame([self.send_number << 1, self.receive_number << 1], asdu);
        (self.send_number, self.unacknowledged) = ((self.send_number + 1) & NUMBER_MASK, None);
        self.send_times.push_back(now);
    }

    fn store_acknowledgement(&mut self, number: u16) -> Result<()> {
        let outstanding_count = usize::from(self.send_number.wrapping_sub(number) & NUMBER_MASK);
        let Some(count) = self.send_times.len().checked_sub(outstanding_count) else {
            bail!("it has acknowledged number {number}, but the next number to be sent is {}", self.send_number)
        };
        self.send_times.drain(..count);
        Ok(())
    }

    fn take_frame(&mut self) -> Result<Option<Vec<u8>>> {
        let (Some(&first), Some(&size)) = (self.input.front(), self.input.get(1)) else { return Ok(None) };
        let (size, sizes) = (usize::from(size), CONTROL_SIZE..=CONTROL_SIZE + ASDU_SIZE_MAX);
        ensure!(first == START_BYTE, "a frame starts with {first:#04x}, expected {START_BYTE:#04x}");
        ensure!(sizes.contains(&size), "a frame's length is {size}, expected {} to {}", sizes.start(), sizes.end());
        Ok((self.input.len() >= 2 + size).then(|| self.input.drain(..2 + size).skip(2).collect()))
    }

    /// Handles the next complete frame of `input`, if there is one.
    pub fn receive_frame(&mut self, now: Instant) -> Result<Option<Indication>> {
        let Some(frame) = self.take_frame()? else { return Ok(None) };
        let decode_number = |index: usize| u16::from_le_bytes([frame[index], frame[index + 1]]) >> 1;
        let mut indication = Indication::Control;
        self.received_at = now;
        match frame[..] {
            [first, _, third, _, ref asdu @ ..] if (first | third) & 1 == 0 => {
                let (number, expected) = (decode_number(0), self.receive_number);
                ensure!(self.is_started(), "it has sent an I-frame without STARTDT");
                ensure!(number == expected, "an I-frame has the number {number}, expected {expected}");
                self.store_acknowledgement(decode_number(2))?;
                self.receive_number = (number + 1) & NUMBER_MASK;
                let (count, _) = self.unacknowledged.get_or_insert((0, now));
                *count += 1;
                if *count >= self.parameters.w {
                    self.acknowledge_frames();
                }
                indication = Indication::Asdu(asdu.into());
            }
            [S_FORMAT, 0, third, _] if third & 1 == 0 => self.store_acknowledgement(decode_number(2))?,
            [STARTDT_ACT, 0, 0, 0] => {
                self.transfer = Transfer::Started;
                self.push_u_frame(STARTDT_CON);
                indication = Indication::Started;
            }
            [STOPDT_ACT, 0, 0, 0] => {
                self.transfer = Transfer::Stopping;
                self.acknowledge_frames();
                indication = Indication::Stopped;
            }
            [TESTFR_ACT, 0, 0, 0] => self.push_u_frame(TESTFR_CON),
            [TESTFR_CON, 0, 0, 0] => self.test_sent_at = None,
            _ => bail!("a frame of length {} has the control field {:02x?}", frame.len(), &frame[..CONTROL_SIZE]),
        }
        if self.transfer == Transfer::Stopping && self.send_times.is_empty() {
            self.transfer = Transfer::Stopped;
            self.push_u_frame(STOPDT_CON);
        }
        Ok(Some(indication))
    }

    pub fn poll_timers(&mut self, now: Instant) -> Result<()> {
        let LinkParameters { k, t1_s, t2_s, t3_s, .. } = self.parameters;
        let has_elapsed = |since: Instant, duration_s: u32| now >= since + Duration::from_secs(duration_s.into());
        let is_overdue = self.send_times.front().into_iter().chain(&self.test_sent_at).any(|&it| has_elapsed(it, t1_s));
        ensure!(!is_overdue, "it has not acknowledged a frame within t1_s = {t1_s}");
        let size_max = usize::from(k) * (2 + CONTROL_SIZE + ASDU_SIZE_MAX) + OUTPUT_EXCESS_MAX;
        ensure!(self.output.len() <= size_max, "it has not read {} bytes", self.output.len());
        if self.unacknowledged.is_some_and(|(_, received_at)| has_elapsed(received_at, t2_s)) {
            self.acknowledge_frames();
        }
        if self.test_sent_at.is_none() && has_elapsed(self.received_at, t3_s) {
            self.test_sent_at = Some(now);
            self.push_u_frame(TESTFR_ACT);
        }
        Ok(())
    }
}
