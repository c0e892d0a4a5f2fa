//! Passes each new value of a discrete channel to a worker. Later values cannot overwrite it, so every alarm reaches a frame.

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
}

/// Any value but `typical_reading` is repeated.
pub fn create_event_queue(typical_reading: f32) -> (EventSender, EventReceiver) {
    let (sender, receiver) = sync_channel(EVENT_COUNT_MAX);
    (
        EventSender { sender, typical_reading, last_value: f32::NAN },
        EventReceiver { receiver, pending: VecDeque::with_capacity(EVENT_COUNT_MAX) },
    )
}

impl EventSender {
    /// Takes each valid reading.
    pub fn send_value(&mut self, value: f32) {
        if std::mem::replace(&mut self.last_value, value) != value {
            let period_count = 1 + u32::from(value != self.typical_reading) * REPEAT_COUNT_MAX;
            _ = self.sender.try_send(Event { value, period_count });
        }
    }
}

impl EventReceiver {
    /// Call it once per period. It returns the value that takes the place of the latest reading.
    pub fn take_event(&mut self) -> Option<f32> {
        for event in self.receiver.try_iter().take(EVENT_COUNT_MAX) {
            if self.pending.len() < EVENT_COUNT_MAX && self.pending.iter().all(|other| other.value != event.value) {
                self.pending.push_back(event);
            }
        }
        let event = self.pending.front_mut()?;
        event.period_count -= 1;
        let value = event.value;
        self.pending.pop_front_if(|event| event.period_count == 0);
        Some(value)
    }
}
