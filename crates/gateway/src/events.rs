//! Passes each new value of a discrete channel to a worker, so that later values cannot overwrite it.
//!
//! **An alarm is kept until a receipt proves that a step has consumed it.** It is sent again whenever a receipt shows that
//! steps are running without it. An *alarm* is any value but the channel's typical reading.

use quorumloop_wire::Period;
use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

/// A reading is repeated in this many periods, so that one late frame does not delay it.
pub const REPEAT_COUNT_MAX: u32 = 2;
/// The different values that can wait for a period, and for a receipt.
const EVENT_COUNT_MAX: usize = 64;

struct Event {
    value: f32,
    /// The remaining periods for which it takes the place of the latest reading.
    period_count: u32,
    is_alarm: bool,
}

impl Event {
    fn new(value: f32, is_alarm: bool) -> Self {
        Self { value, period_count: 1 + u32::from(is_alarm) * REPEAT_COUNT_MAX, is_alarm }
    }
}

struct SentAlarm {
    value: f32,
    /// The first period of its latest transmission. An earlier step has consumed an earlier occurrence.
    first_period: Period,
}

pub struct EventSender {
    sender: SyncSender<Event>,
    typical_reading: f32,
    last_value: f32,
}

pub struct EventReceiver {
    receiver: Receiver<Event>,
    /// Not yet passed on. The values differ.
    pending: VecDeque<Event>,
    /// Passed on, and without a receipt. The values differ.
    unconfirmed: Vec<SentAlarm>,
}

pub fn create_event_queue(typical_reading: f32) -> (EventSender, EventReceiver) {
    let (sender, receiver) = sync_channel(EVENT_COUNT_MAX);
    let (pending, unconfirmed) = (VecDeque::with_capacity(EVENT_COUNT_MAX), Vec::with_capacity(EVENT_COUNT_MAX));
    (EventSender { sender, typical_reading, last_value: f32::NAN }, EventReceiver { receiver, pending, unconfirmed })
}

impl EventSender {
    /// Takes each valid reading.
    pub fn send_value(&mut self, value: f32) {
        if std::mem::replace(&mut self.last_value, value) != value {
            _ = self.sender.try_send(Event::new(value, value != self.typical_reading));
        }
    }

    /// Takes a value that is no valid reading, and passes it on only if it is an alarm.
    pub fn send_alarm(&mut self, value: f32) {
        if value != self.typical_reading {
            _ = self.sender.try_send(Event::new(value, true));
        }
    }
}

fn push_event(pending: &mut VecDeque<Event>, event: Event) {
    if pending.len() < EVENT_COUNT_MAX && pending.iter().all(|other| other.value != event.value) {
        pending.push_back(event);
    }
}

impl EventReceiver {
    /// Call it once per period. It returns the value that takes the place of the latest reading.
    pub fn take_event(&mut self, period: Period) -> Option<f32> {
        self.receiver.try_iter().take(EVENT_COUNT_MAX).for_each(|event| push_event(&mut self.pending, event));
        // The timeline can move back.
        self.unconfirmed.iter_mut().for_each(|alarm| alarm.first_period = alarm.first_period.min(period));
        let event = self.pending.front_mut()?;
        let value = event.value;
        if event.is_alarm && event.period_count > REPEAT_COUNT_MAX {
            self.unconfirmed.retain(|alarm| alarm.value != value);
            if self.unconfirmed.len() < EVENT_COUNT_MAX {
                self.unconfirmed.push(SentAlarm { value, first_period: period });
            }
        }
        event.period_count -= 1;
        self.pending.pop_front_if(|event| event.period_count == 0);
        Some(value)
    }

    pub fn needs_receipt(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// The step of `period` has consumed a frame of the channel's source, in which the channel has `value`.
    pub fn store_receipt(&mut self, period: Period, value: f32) {
        self.unconfirmed.retain(|alarm| alarm.value != value || period < alarm.first_period);
        let is_overdue = |alarm: &&SentAlarm| period >= alarm.first_period + Period::from(REPEAT_COUNT_MAX);
        for alarm in self.unconfirmed.iter().filter(is_overdue) {
            push_event(&mut self.pending, Event::new(alarm.value, true));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the values that steps consume. A receipt arrives after the next period's frame has been sent.
    fn run_periods(values: [f32; 3], has_step: impl Fn(Period) -> bool, has_receipt: bool) -> Vec<f32> {
        let (mut sender, mut receiver) = create_event_queue(0.0);
        values.into_iter().for_each(|value| sender.send_value(value));
        let (mut consumed, mut last_step) = (Vec::new(), None);
        for period in 0..60 {
            let value = receiver.take_event(period).unwrap_or(values[2]);
            if let Some((period, value)) = last_step.take().filter(|_| has_receipt && receiver.needs_receipt()) {
                receiver.store_receipt(period, value);
            }
            last_step = has_step(period).then_some((period, value));
            consumed.extend(last_step.map(|(_, value)| value));
        }
        assert_eq!(receiver.needs_receipt(), !has_receipt);
        consumed.dedup();
        consumed
    }

    #[test]
    fn every_alarm_reaches_a_step_whichever_periods_have_none() {
        for lost_periods in 0..1u64 << 14 {
            let consumed = run_periods([7.0, 1.0, 0.0], |period| lost_periods >> period & 1 == 0, true);
            let is_complete = consumed.contains(&7.0) && consumed.contains(&1.0) && consumed.last() == Some(&0.0);
            assert!(is_complete, "lost_periods={lost_periods:#b}: {consumed:?}");
        }
    }

    #[test]
    fn an_alarm_is_sent_once_if_it_is_consumed_or_if_no_receipt_arrives() {
        for has_receipt in [true, false] {
            assert_eq!(run_periods([7.0, 1.0, 0.0], |_| true, has_receipt), [7.0, 1.0, 0.0]);
        }
    }

    #[test]
    fn the_receipt_of_an_earlier_occurrence_confirms_no_alarm() {
        let (mut sender, mut receiver) = create_event_queue(0.0);
        sender.send_value(7.0);
        assert_eq!(receiver.take_event(10), Some(7.0));
        receiver.store_receipt(9, 7.0);
        assert!(receiver.needs_receipt());
        receiver.store_receipt(10, 7.0);
        assert!(!receiver.needs_receipt());
    }
}
