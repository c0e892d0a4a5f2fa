//! What one control centre has yet to get. Its connections share that, and at most one of them is started.

use crate::asdu::{self, Cause, OBJECT_COUNT_MAX, Reading, Request};
use crate::point_table::PointTable;
use crate::settings::Settings;
use std::collections::VecDeque;

/// Beyond this, the oldest are dropped.
pub const EVENT_COUNT_MAX: usize = 100_000;

/// A point's index, and its reading.
pub type Event = (usize, Reading);

/// Encodes `events`, which are all measurements or all alarms, as one ASDU.
pub fn encode_events(settings: &Settings, events: &[Event], cause: Cause, originator: u8) -> Vec<u8> {
    let is_untagged = cause == Cause::Interrogated && !settings.has_interrogation_time_tags;
    let type_id = match (settings.is_measurement(events[0].0), is_untagged) {
        (true, true) => asdu::M_ME_NC_1,
        (true, false) => asdu::M_ME_TF_1,
        (false, true) => asdu::M_SP_NA_1,
        (false, false) => asdu::M_SP_TB_1,
    };
    let mut bytes = asdu::encode_header(type_id, events.len(), cause, originator, settings.common_address);
    for &(point_index, reading) in events {
        asdu::encode_object(type_id, settings.get_address(point_index), reading, &settings.time_zone, &mut bytes);
    }
    bytes
}

struct Interrogation {
    request: Request,
    /// The alarms, and then the measurements.
    point_indexes: VecDeque<usize>,
}

pub struct ControlCentre {
    /// The changes of alarms, oldest first.
    alarm_events: VecDeque<Event>,
    /// Each is sent once, with its reading of that time. So a slow link delays no alarm, and needs no more memory.
    changed_measurements: VecDeque<usize>,
    /// By point: it is in `changed_measurements`.
    is_queued: Vec<bool>,
    interrogation: Option<Interrogation>,
    /// It has been sent the end of initialization, on a connection that has acknowledged that or still can.
    pub is_initialized: bool,
    pub dropped_event_count: usize,
}

impl ControlCentre {
    pub fn new(point_count: usize) -> Self {
        Self {
            alarm_events: VecDeque::new(),
            changed_measurements: VecDeque::new(),
            is_queued: vec![false; point_count],
            interrogation: None,
            is_initialized: false,
            dropped_event_count: 0,
        }
    }

    pub fn add_event(&mut self, settings: &Settings, event @ (point_index, _): Event) {
        if settings.is_alarm(point_index) {
            let excess_count = (self.alarm_events.len() + 1).saturating_sub(EVENT_COUNT_MAX);
            self.dropped_event_count += self.alarm_events.drain(..excess_count).count();
            self.alarm_events.push_back(event);
        } else if !std::mem::replace(&mut self.is_queued[point_index], true) {
            self.changed_measurements.push_back(point_index);
        }
    }

    pub fn has_alarm_events(&self) -> bool {
        !self.alarm_events.is_empty()
    }

    /// Takes back the events, oldest first, that a connection has sent without an acknowledgement.
    pub fn restore_events(&mut self, settings: &Settings, events: impl DoubleEndedIterator<Item = Event>) {
        for event in events.rev() {
            match settings.is_alarm(event.0) {
                true => self.alarm_events.push_front(event),
                false => self.add_event(settings, event),
            }
        }
    }

    /// Returns false if one is running.
    pub fn start_interrogation(&mut self, settings: &Settings, request: &Request) -> bool {
        if self.interrogation.is_some() {
            return false;
        }
        let all_indexes = settings.point_indexes.values().copied();
        let alarms = all_indexes.clone().filter(|&index| settings.is_alarm(index));
        let point_indexes = alarms.chain(all_indexes.filter(|&index| settings.is_measurement(index))).collect();
        self.interrogation = Some(Interrogation { request: request.clone(), point_indexes });
        true
    }

    /// Returns false if none is running.
    pub fn cancel_interrogation(&mut self) -> bool {
        self.interrogation.take().is_some()
    }

    /// Returns the end of initialization, once. It tells the control centre that no earlier setpoint is renewed.
    pub fn take_initialization(&mut self, settings: &Settings) -> Option<Vec<u8>> {
        let header = asdu::encode_header(asdu::M_EI_NA_1, 1, Cause::Initialized, 0, settings.common_address);
        (!std::mem::replace(&mut self.is_initialized, true)).then(|| [header, vec![0; 4]].concat())
    }

    /// Returns the next ASDU, and its spontaneous events. No present reading overtakes an earlier event of its point.
    pub fn take_asdu(&mut self, settings: &Settings, points: &PointTable) -> Option<(Vec<u8>, Vec<Event>)> {
        let read_point = |point_index| (point_index, points.get_reading(point_index));
        let mut events = Vec::from_iter(self.alarm_events.drain(..self.alarm_events.len().min(OBJECT_COUNT_MAX)));
        if let Some(Interrogation { request, point_indexes }) =
            self.interrogation.as_mut().filter(|_| events.is_empty())
        {
            let Some(is_alarm) = point_indexes.front().map(|&index| settings.is_alarm(index)) else {
                let termination = request.encode_answer(Cause::ActivationTermination, true);
                self.interrogation = None;
                return Some((termination, events));
            };
            let indexes =
                std::iter::from_fn(|| point_indexes.pop_front_if(|index| settings.is_alarm(*index) == is_alarm));
            let readings = Vec::from_iter(indexes.take(OBJECT_COUNT_MAX).map(read_point));
            return Some((encode_events(settings, &readings, Cause::Interrogated, request.get_originator()), events));
        }
        if events.is_empty() {
            let count = self.changed_measurements.len().min(OBJECT_COUNT_MAX);
            events.extend(self.changed_measurements.drain(..count).map(read_point));
            events.iter().for_each(|&(point_index, _)| self.is_queued[point_index] = false);
        }
        (!events.is_empty()).then(|| (encode_events(settings, &events, Cause::Spontaneous, 0), events))
    }
}
