//! The controlled station, without I/O: its connections, and what it answers to each request.

use crate::asdu::{
    BROADCAST_ADDRESS, Body, Cause, Operation, Request, STATION_INTERROGATION, TimeTag, decode_time_tag,
};
use crate::command_queue::{Batch, CommandQueue, ConnectionId, JobResult, Order, ScheduleSummary, WAITING_COUNT_MAX};
use crate::control_centre::{ControlCentre, Event, encode_events};
use crate::link::{Indication, Link};
use crate::point_table::{PointTable, Update};
use crate::settings::{Settings, SignalKind};
use anyhow::{Context, Result, anyhow, ensure};
use quorumloop_wire::{ShardId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Per control centre. A further one replaces the oldest that is not started.
pub const CONNECTION_COUNT_MAX: usize = 8;
/// Per connection, and 2 more per point.
pub const ANSWER_COUNT_MAX: usize = 1024;
/// The largest difference between a command's time tag and the gateway's clock.
const COMMAND_AGE_MAX_S: u64 = 10;
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Of the log lines that a peer can cause without a command reaching the replicas.
const LOG_LINE_COUNT_MAX_PER_S: usize = 20;

/// One instant on both clocks.
#[derive(Clone, Copy)]
pub struct Now {
    pub instant: Instant,
    /// In nanoseconds since 1970.
    pub time: Time,
}

enum Answer {
    Encoded(Vec<u8>),
    /// A point's index and the originator. The point is read when it is sent, so that it follows the point's earlier events.
    Read(usize, u8),
}

struct Connection {
    centre_index: usize,
    link: Link,
    /// A request is answered only until its connection is stopped, since the peer would match a later answer to a later request.
    answers: VecDeque<Answer>,
    stop_count: u64,
    /// For each I-frame that the peer has not acknowledged.
    sent_events: VecDeque<Vec<Event>>,
    /// Which of those is the end of initialization.
    initialization_index: Option<usize>,
}

pub struct Station {
    settings: Arc<Settings>,
    points: PointTable,
    centres: Vec<ControlCentre>,
    connections: BTreeMap<ConnectionId, Connection>,
    last_connection_id: ConnectionId,
    commands: CommandQueue,
    checked_at: Instant,
    /// The start of the present second of the log, and its lines so far.
    log_window: (Instant, usize),
}

fn is_answerable(connections: &BTreeMap<ConnectionId, Connection>, order: &Order) -> bool {
    connections.get(&order.connection_id).is_some_and(|connection| connection.stop_count == order.stop_count)
}

impl Connection {
    fn forget_acknowledged_events(&mut self) {
        let count = self.sent_events.len() - self.link.count_outstanding_frames();
        self.sent_events.drain(..count);
        self.initialization_index = self.initialization_index.and_then(|index| index.checked_sub(count));
    }

    fn send_asdus(&mut self, settings: &Settings, centre: &mut ControlCentre, points: &PointTable, now: Instant) {
        if self.link.can_send()
            && let Some(bytes) = centre.take_initialization(settings)
        {
            self.link.send_asdu(&bytes, now);
            self.initialization_index = Some(self.sent_events.len());
            self.sent_events.push_back(Vec::new());
        }
        while self.link.can_send() {
            let is_ready = |answer: &mut Answer| matches!(answer, Answer::Encoded(_)) || !centre.has_alarm_events();
            let (bytes, events) = match self.answers.pop_front_if(is_ready) {
                Some(Answer::Encoded(bytes)) => (bytes, Vec::new()),
                Some(Answer::Read(index, originator)) => (
                    encode_events(settings, &[(index, points.get_reading(index))], Cause::Request, originator),
                    Vec::new(),
                ),
                None => match centre.take_asdu(settings, points) {
                    Some(asdu) => asdu,
                    None => return,
                },
            };
            self.link.send_asdu(&bytes, now);
            self.sent_events.push_back(events);
        }
    }
}

impl Station {
    pub fn new(settings: Arc<Settings>, now: Now) -> Self {
        Self {
            points: PointTable::new(settings.count_points(), now.time),
            centres: settings.control_centres.iter().map(|_| ControlCentre::new(settings.count_points())).collect(),
            connections: BTreeMap::new(),
            last_connection_id: 0,
            commands: CommandQueue::new(settings.loops.len(), settings.command_duration),
            checked_at: now.instant,
            log_window: (now.instant, 0),
            settings,
        }
    }

    /// Omits the line if there have been too many.
    pub fn log_notice(&mut self, now: Now, text: std::fmt::Arguments) {
        if now.instant >= self.log_window.0 + Duration::from_secs(1) {
            self.log_window = (now.instant, 0);
        }
        self.log_window.1 += 1;
        if self.log_window.1 <= LOG_LINE_COUNT_MAX_PER_S {
            tracing::warn!("{text}");
        }
    }

    fn log_centre_notice(&mut self, centre_index: usize, now: Now, text: std::fmt::Arguments) {
        let settings = self.settings.clone();
        self.log_notice(now, format_args!("control centre {:?}: {text}", settings.control_centres[centre_index].name));
    }

    fn list_connections(&self, centre_index: usize) -> impl Iterator<Item = (ConnectionId, bool)> {
        let connections = self.connections.iter().filter(move |(_, it)| it.centre_index == centre_index);
        connections.map(|(&id, connection)| (id, connection.link.is_started()))
    }

    pub fn open_connection(&mut self, centre_index: usize, now: Now) -> ConnectionId {
        let oldest = self.list_connections(centre_index).find(|(_, is_started)| !is_started);
        if let Some((id, _)) = oldest.filter(|_| self.list_connections(centre_index).count() >= CONNECTION_COUNT_MAX) {
            self.close_connection(id, &anyhow!("there are over {CONNECTION_COUNT_MAX} connections"), now);
        }
        let link = Link::new(self.settings.link, now.instant);
        self.last_connection_id += 1;
        let connection = Connection {
            centre_index,
            link,
            answers: VecDeque::new(),
            stop_count: 0,
            sent_events: VecDeque::new(),
            initialization_index: None,
        };
        self.connections.insert(self.last_connection_id, connection);
        self.last_connection_id
    }

    pub fn close_connection(&mut self, id: ConnectionId, reason: &anyhow::Error, now: Now) {
        let Some(mut connection) = self.connections.remove(&id) else { return };
        connection.forget_acknowledged_events();
        let centre = &mut self.centres[connection.centre_index];
        centre.restore_events(&self.settings, connection.sent_events.into_iter().flatten());
        centre.is_initialized &= connection.initialization_index.is_none();
        self.log_centre_notice(connection.centre_index, now, format_args!("connection {id} is closed: {reason:#}"));
    }

    /// Returns the bytes to send, or `None` if the connection is closed. Remove those that were sent.
    pub fn find_output(&mut self, id: ConnectionId) -> Option<&mut Vec<u8>> {
        Some(&mut self.connections.get_mut(&id)?.link.output)
    }

    pub fn receive_bytes(&mut self, id: ConnectionId, bytes: &[u8], now: Now) {
        self.connections.get_mut(&id).into_iter().for_each(|connection| connection.link.input.extend(bytes));
        if let Err(error) = self.receive_frames(id, now) {
            self.close_connection(id, &error, now);
        }
    }

    fn receive_frames(&mut self, id: ConnectionId, now: Now) -> Result<()> {
        while let Some(connection) = self.connections.get_mut(&id)
            && let Some(indication) = connection.link.receive_frame(now.instant)?
        {
            connection.forget_acknowledged_events();
            let (centre_index, answer_count) = (connection.centre_index, connection.answers.len());
            ensure!(
                answer_count < ANSWER_COUNT_MAX + 2 * self.settings.count_points(),
                "{answer_count} answers are waiting"
            );
            match indication {
                Indication::Started => self.start_transfer(id, centre_index, now),
                Indication::Stopped => {
                    connection.answers.clear();
                    connection.stop_count += 1;
                }
                Indication::Asdu(bytes) => {
                    let answer = self.answer_request((id, centre_index), Request::decode(bytes)?, now);
                    self.queue_answers(id, answer);
                }
                Indication::Control => {}
            }
        }
        Ok(())
    }

    fn queue_answers(&mut self, id: ConnectionId, answers: impl IntoIterator<Item = Answer>) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.answers.extend(answers);
        }
    }

    /// The control centre's events move to this connection, including those that another has sent without an acknowledgement.
    fn start_transfer(&mut self, id: ConnectionId, centre_index: usize, now: Now) {
        let is_replaced = |&(other_id, is_started): &(ConnectionId, bool)| {
            other_id != id && (is_started || !self.connections[&other_id].sent_events.is_empty())
        };
        for (other_id, _) in Vec::from_iter(self.list_connections(centre_index).filter(is_replaced)) {
            self.close_connection(other_id, &anyhow!("connection {id} has been started"), now);
        }
        let centre = &mut self.centres[centre_index];
        centre.cancel_interrogation();
        let dropped_count = std::mem::take(&mut centre.dropped_event_count);
        self.log_centre_notice(centre_index, now, format_args!("connection {id} is started"));
        if dropped_count > 0 {
            self.log_centre_notice(
                centre_index,
                now,
                format_args!("its {dropped_count} oldest alarm events were dropped"),
            );
        }
    }

    /// Returns `None` if the answer must wait for the replicas.
    fn answer_request(
        &mut self,
        (id, centre_index): (ConnectionId, usize),
        mut request: Request,
        now: Now,
    ) -> Option<Answer> {
        let (settings, body) = (self.settings.clone(), request.body);
        let may_broadcast = matches!(body, Body::Interrogation { .. } | Body::ClockSynchronization);
        if may_broadcast && request.get_common_address() == BROADCAST_ADDRESS {
            request.set_common_address(settings.common_address);
        }
        let has_cause = |cause| request.has_cause(cause);
        let has_known_cause = match body {
            Body::Read => has_cause(Cause::Request),
            Body::Command { .. } | Body::Interrogation { .. } => {
                has_cause(Cause::Activation) || has_cause(Cause::Deactivation)
            }
            _ => has_cause(Cause::Activation),
        };
        let has_suitable_type = |&point_index: &usize| match (body, settings.get_signal(point_index).kind) {
            (Body::Command { operation: Operation::Setpoint(_), .. }, kind) => kind == SignalKind::Setpoint,
            (Body::Command { .. }, kind) => kind == SignalKind::Trip,
            (_, kind) => matches!(kind, SignalKind::Measurement { .. } | SignalKind::Alarm(_)),
        };
        let point_index = settings.point_indexes.get(&request.object_address).copied().filter(has_suitable_type);
        let (cause, is_positive) = match (body, point_index) {
            (Body::Unsupported, _) => (Cause::UnknownType, false),
            _ if !has_known_cause => (Cause::UnknownCauseCode, false),
            _ if request.get_common_address() != settings.common_address => (Cause::UnknownCommonAddress, false),
            (Body::Read, Some(point_index)) => return Some(Answer::Read(point_index, request.get_originator())),
            // A selection reserves nothing, and an execution cannot be withdrawn.
            (Body::Command { is_select, .. }, Some(_)) if has_cause(Cause::Deactivation) => {
                (Cause::DeactivationConfirmation, is_select)
            }
            (Body::Command { operation, is_select, time_tag }, Some(point_index)) => {
                let value = if let Operation::Setpoint(value) = operation { Some(value) } else { None };
                let order = Order {
                    centre_index,
                    connection_id: id,
                    stop_count: self.connections[&id].stop_count,
                    point_index,
                    value,
                    request: request.clone(),
                    received_at: now.instant,
                };
                match self
                    .check_command(&order, operation, time_tag, now)
                    .and_then(|()| self.queue_order(order, is_select))
                {
                    Ok(()) if !is_select => return None,
                    Ok(()) => (Cause::ActivationConfirmation, true),
                    Err(error) => {
                        let name = settings.describe_point(point_index);
                        self.log_centre_notice(centre_index, now, format_args!("{name} is refused: {error}"));
                        (Cause::ActivationConfirmation, false)
                    }
                }
            }
            (Body::Read | Body::Command { .. }, None) => (Cause::UnknownObjectAddress, false),
            _ if request.object_address != 0 => (Cause::UnknownObjectAddress, false),
            (Body::Interrogation { .. }, _) if has_cause(Cause::Deactivation) => {
                (Cause::DeactivationConfirmation, self.centres[centre_index].cancel_interrogation())
            }
            (Body::Interrogation { qualifier }, _) => (
                Cause::ActivationConfirmation,
                qualifier == STATION_INTERROGATION
                    && self.centres[centre_index].start_interrogation(&settings, &request),
            ),
            // No control centre may move the time that ends its own commands.
            (Body::ClockSynchronization, _) => (Cause::ActivationConfirmation, false),
            (Body::Test, _) => (Cause::ActivationConfirmation, true),
        };
        if cause as u8 >= Cause::UnknownType as u8 {
            let (common_address, address) = (request.get_common_address(), request.object_address);
            let text = format_args!(
                "a request for common address {common_address} and address {address} is refused: {cause:?}"
            );
            self.log_centre_notice(centre_index, now, text);
        }
        Some(Answer::Encoded(request.encode_answer(cause, is_positive)))
    }

    fn check_command(&self, order: &Order, operation: Operation, time_tag: Option<TimeTag>, now: Now) -> Result<()> {
        ensure!(self.settings.control_centres[order.centre_index].may_command, "may_command is false");
        ensure!(!order.request.is_test(), "it has the test bit");
        ensure!(order.value.is_none_or(f32::is_finite), "its value is not finite");
        ensure!(operation != Operation::Switch { is_on: false }, "only `quorumloop reset` ends a trip");
        let Some(time_tag) = time_tag else { return Ok(()) };
        let times = decode_time_tag(time_tag, &self.settings.time_zone).context("its time tag is invalid")?;
        let age_s = times[0].abs_diff(now.time).min(times[1].abs_diff(now.time)) / 1_000_000_000;
        ensure!(
            age_s < COMMAND_AGE_MAX_S,
            "its time tag differs by {age_s} s, expected under {COMMAND_AGE_MAX_S}; check time_zone"
        );
        Ok(())
    }

    fn queue_order(&mut self, order: Order, is_select: bool) -> Result<()> {
        let loop_index = self.settings.get_loop_index(order.point_index);
        ensure!(is_select || self.commands.add_order(loop_index, order), "{WAITING_COUNT_MAX} commands are waiting");
        Ok(())
    }

    fn confirm_order(&mut self, order: &Order, is_positive: bool) {
        if !is_answerable(&self.connections, order) {
            return;
        }
        let causes =
            [Cause::ActivationConfirmation].into_iter().chain(is_positive.then_some(Cause::ActivationTermination));
        self.queue_answers(
            order.connection_id,
            causes.map(|it| Answer::Encoded(order.request.encode_answer(it, is_positive))),
        );
    }

    /// Each batch must be passed to [`Self::finish_batch`]. `shard_ids` is by loop.
    pub fn take_batches(&mut self, shard_ids: &[Option<ShardId>], now: Now) -> Vec<Batch> {
        for order in self.commands.take_outdated_orders(now.instant, |order| is_answerable(&self.connections, order)) {
            let name = self.settings.describe_point(order.point_index);
            let text = format_args!("{name} is refused: it has waited too long, or its connection has ended");
            self.log_centre_notice(order.centre_index, now, text);
            self.confirm_order(&order, false);
        }
        let is_connected = |index| self.connections.values().any(|it| it.centre_index == index && it.link.is_started());
        let connection_flags = Vec::from_iter((0..self.centres.len()).map(is_connected));
        self.commands.take_batches(now.instant, shard_ids, &connection_flags)
    }

    pub fn store_schedule(&mut self, loop_index: usize, schedule: ScheduleSummary) {
        self.commands.store_schedule(loop_index, schedule);
    }

    /// `results` has one entry per job.
    pub fn finish_batch(&mut self, batch: &Batch, results: &[JobResult], now: Now) {
        self.commands.finish_batch(batch, results, now.instant, |order| is_answerable(&self.connections, order));
        for (job, JobResult { outcome, .. }) in batch.jobs.iter().zip(results) {
            if let Some(order) = &job.order {
                let (centre, point) = (
                    &self.settings.control_centres[order.centre_index].name,
                    self.settings.describe_point(order.point_index),
                );
                let value = order.value.map(|value| format!("={value}")).unwrap_or_default();
                let note = if is_answerable(&self.connections, order) {
                    ""
                } else {
                    "; its connection has been stopped, so it is neither confirmed nor renewed"
                };
                tracing::info!("control centre {centre:?}: {point}{value}: {outcome:?}{note}");
                self.confirm_order(order, outcome.is_confirmed());
            } else if !outcome.is_confirmed() {
                let name = self.settings.loops[job.loop_index].name.clone();
                self.log_notice(now, format_args!("the command of {name} is not renewed: {outcome:?}"));
            }
        }
    }

    fn report_change(&mut self, point_index: usize) {
        let event = (point_index, self.points.get_reading(point_index));
        self.centres.iter_mut().for_each(|centre| centre.add_event(&self.settings, event));
    }

    pub fn store_update(&mut self, update: Update, now: Now) {
        if self.points.store_update(&self.settings, update, now.instant) {
            self.report_change(update.point_index);
        }
    }

    /// Runs the timers, and fills each connection's output.
    pub fn send_frames(&mut self, now: Now) {
        if now.instant >= self.checked_at + EXPIRY_CHECK_INTERVAL {
            self.checked_at = now.instant;
            self.points.expire_readings(now.instant, now.time).into_iter().for_each(|index| self.report_change(index));
        }
        let mut failures = Vec::new();
        for (&id, connection) in &mut self.connections {
            connection.send_asdus(
                &self.settings,
                &mut self.centres[connection.centre_index],
                &self.points,
                now.instant,
            );
            failures.extend(connection.link.poll_timers(now.instant).err().map(|error| (id, error)));
        }
        failures.iter().for_each(|(id, error)| self.close_connection(*id, error, now));
    }
}
