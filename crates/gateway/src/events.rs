//! Passes each new value of a discrete channel to a worker. Later values cannot overwrite it, so every alarm reaches a frame.
//! A value whose periods were missed is sent again once the misses end, so that it also reaches a step.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

/// A reading is repeated in this many periods, so that one late frame does not lose it.
pub const REPEAT_COUNT_MAX: u32 = 2;
/// The different values that can wait for a period.
const EVENT_COUNT_MAX: usize = 64;

struct Event {
    value: f32,
    /// The remaining periods for which it takes the place of the latest reading.
    period_count: u32,
    is_typical: bool,
}

impl Event {
    fn new(value: f32, is_typical: bool) -> Self {
        Self { value, period_count: 1 + u32::from(!is_typical) * REPEAT_COUNT_MAX, is_typical }
    }
}

pub struct EventSender {
    sender: SyncSender<Event>,
    typical_reading: f32,
    last_value: f32,
}

pub struct EventReceiver {
    receiver: Receiver<Event>,
    /// Received, and not yet passed on.
    pending: VecDeque<Event>,
    /// The values that were sent during the present misses.
    missed_values: Vec<f32>,
    has_miss: bool,
}

/// Any value but `typical_reading` is repeated.
pub fn create_event_queue(typical_reading: f32) -> (EventSender, EventReceiver) {
    let (sender, receiver) = sync_channel(EVENT_COUNT_MAX);
    (
        EventSender { sender, typical_reading, last_value: f32::NAN },
        EventReceiver {
            receiver,
            pending: VecDeque::with_capacity(EVENT_COUNT_MAX),
            missed_values: Vec::with_capacity(EVENT_COUNT_MAX),
            has_miss: false,
        },
    )
}

impl EventSender {
    /// Takes each valid reading.
    pub fn send_value(&mut self, value: f32) {
        if std::mem::replace(&mut self.last_value, value) != value {
            _ = self.sender.try_send(Event::new(value, value == self.typical_reading));
        }
    }
}

impl EventReceiver {
    /// Call it before [`Self::take_event`] in each period in which the last readings may have reached no step.
    pub fn signal_miss(&mut self) {
        self.has_miss = true;
    }

    /// Call it once per period. It returns the value that takes the place of the latest reading.
    pub fn take_event(&mut self) -> Option<f32> {
        let has_miss = std::mem::take(&mut self.has_miss);
        let repeat_count = if has_miss { 0 } else { self.missed_values.len() };
        let repeats = self.missed_values.drain(..repeat_count).map(|value| Event::new(value, false));
        for event in repeats.chain(self.receiver.try_iter().take(EVENT_COUNT_MAX)) {
            if self.pending.len() < EVENT_COUNT_MAX && self.pending.iter().all(|other| other.value != event.value) {
                self.pending.push_back(event);
            }
        }
        let event = self.pending.front_mut()?;
        event.period_count -= 1;
        let value = event.value;
        // In the event's last period, the newest report is that of one of its earlier periods.
        let is_missed = self
            .pending
            .pop_front_if(|event| event.period_count == 0)
            .is_some_and(|event| has_miss && !event.is_typical);
        if is_missed && self.missed_values.len() < EVENT_COUNT_MAX && !self.missed_values.contains(&value) {
            self.missed_values.push(value);
        }
        Some(value)
    }
}
