//! Calls the devices of an actuator node with the actions of their loops.

use super::state::Loop;
use super::visit::Visit;
use crate::pair_feedback::ReportKind;
use crate::{Node, Record, SHARD_SIZE_MAX};
use quorumloop_protocol::{Action, LoopSet, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, FRAME_SIZE_MAX, Kind, LoopId, Period, ReplicaSet, Sample, Time, decode_floats, encode_floats,
};

/// One worker's buffers.
pub struct Actuation {
    pub feedback: DatagramBuffer,
    /// Of the last application.
    pub last_voters: ReplicaSet,
    feedback_kind: Kind,
    setpoint_bytes: Vec<u8>,
    /// What the loops hold that are about to miss.
    missing_setpoints: Vec<f32>,
}

impl Actuation {
    pub fn new(node: &Node) -> Self {
        Self {
            feedback: DatagramBuffer::new(SHARD_SIZE_MAX / 4),
            last_voters: ReplicaSet::EMPTY,
            feedback_kind: node.device_kind.get_feedback_kind(),
            setpoint_bytes: allocate_vector(FRAME_SIZE_MAX),
            missing_setpoints: Vec::with_capacity(node.get_shard_size_max() * node.cluster.settings.setpoint_count),
        }
    }

    /// Polls `ready_loops`, or all if the lane `is_due`. In that case it returns the monotonic time of the next poll, and otherwise
    /// [`Time::MAX`].
    #[inline]
    pub(super) fn poll_loops(
        &mut self,
        visit: &mut Visit,
        ready_loops: LoopSet,
        is_due: bool,
        masked_loops: LoopSet,
    ) -> Time {
        let (lane, shared, clock, mut wake_at) = (visit.lane, visit.shared, visit.clock, Time::MAX);
        if !is_due && ready_loops.is_empty() {
            return wake_at;
        }
        let period = visit.timing.get_period(clock.now);
        if is_due && visit.program.is_isolated() {
            self.missing_setpoints.clear();
            for loop_index in 0..lane.shard.loops.len() {
                let state = visit.lock_loop(loop_index).filter(|it| it.actuator.get_applied_period() < period - 1);
                self.missing_setpoints.extend_from_slice(state.as_ref().map_or(&[], |state| state.held.get_values()));
            }
            let setpoint_count = visit.program.get_description().setpoints.len();
            visit.program.prepare_safe_setpoints(self.missing_setpoints.chunks_exact(setpoint_count));
        }
        let polled_loops = if is_due { LoopSet::ALL } else { ready_loops } - masked_loops;
        for loop_index in polled_loops.into_iter().take_while(|&index| index < lane.shard.loops.len()) {
            let Some(mut state) = visit.lock_loop(loop_index) else { continue };
            shared.applied_trips[loop_index].deliver_partner_history(&mut state.actuator);
            self.poll_loop(lane.shard.loops.start + loop_index as LoopId, &mut state, visit);
            shared.demand.publish_loop(loop_index, &state.actuator);
            if shared.applied_trips[loop_index].publish_actuator(&state.actuator) {
                visit.request_save();
            }
            if is_due {
                wake_at = wake_at.min(state.actuator.get_wake_time(clock));
            }
        }
        shared.demand.publish_needed_replicas(period);
        wake_at
    }

    /// Applies or signals whatever is due for one loop. Each application is checked against a clock reading that
    /// follows the previous device call, because that may have blocked. An old reading can only postpone the signal of a miss.
    #[inline]
    fn poll_loop(&mut self, loop_id: LoopId, state: &mut Loop, visit: &mut Visit) {
        loop {
            if !std::mem::take(&mut visit.is_clock_fresh) && state.actuator.has_quorum() {
                visit.update_latest_clock();
            }
            if visit.is_interrupted() {
                return;
            }
            match state.actuator.poll_action(visit.latest_clock) {
                None => return,
                Some(Action::Apply { epoch, period, setpoints, voters }) => {
                    if visit.is_refusing || !state.held.apply_setpoints(decode_floats(setpoints)) {
                        let kind = if visit.is_refusing { ReportKind::Missed } else { ReportKind::Refused };
                        self.signal_miss(loop_id, state, (period, 1), kind, visit);
                        continue;
                    }
                    let deadline = visit.timing.get_tick(period + 1) - visit.clock.get_offset();
                    state.device.apply_setpoints_before(period, deadline, state.held.get_values());
                    (state.silent_until, state.paired_period) = (Time::MIN, state.paired_period.map(|_| period));
                    self.last_voters = voters;
                    let delay = visit.latest_clock.monotonic - visit.clock.monotonic;
                    visit.block.push_record(&Record::Applied { loop_id, epoch, period, voters, delay, setpoints });
                    self.finish_period(loop_id, period, ReportKind::Applied, state);
                    visit.update_latest_clock();
                    visit.is_clock_fresh = true;
                    if let lateness @ 0.. = visit.latest_clock.monotonic - deadline {
                        visit.block.push_record(&Record::LateOutput { loop_id, period, lateness });
                    }
                    if !state.actuator.has_quorum() {
                        return;
                    }
                }
                Some(Action::SignalMiss { first_period, period_count }) => {
                    self.signal_miss(loop_id, state, (first_period, period_count), ReportKind::Missed, visit)
                }
            }
        }
    }

    fn signal_miss(
        &mut self,
        loop_id: LoopId,
        state: &mut Loop,
        (first_period, period_count): (Period, i64),
        kind: ReportKind,
        visit: &mut Visit,
    ) {
        let last_period = first_period + period_count - 1;
        let was_latched = state.held.is_latched();
        let lacks_trip =
            state.actuator.find_refused_period().is_some_and(|period| (first_period..=last_period).contains(&period));
        if lacks_trip {
            state.held.assume_trip();
        }
        state.held.note_misses(period_count);
        if visit.latest_clock.monotonic >= state.silent_until {
            state.device.signal_miss(last_period, state.held.get_values());
            self.finish_period(loop_id, last_period, kind, state);
        } else {
            self.push_empty_feedback();
        }
        self.setpoint_bytes.clear();
        encode_floats(state.held.get_values(), &mut self.setpoint_bytes);
        let setpoints = &self.setpoint_bytes;
        visit.update_block_time();
        if lacks_trip {
            let trips = state.actuator.get_trips();
            visit.block.push_record(&Record::TripMissing { loop_id, trips, assumes_trip: true });
        }
        if was_latched {
            visit.block.push_record(&Record::Latched { loop_id });
        }
        visit.block.push_record(&Record::Missed { loop_id, first_period, period_count, setpoints });
    }

    /// Follows each application and each miss.
    #[inline]
    fn finish_period(&mut self, loop_id: LoopId, period: Period, kind: ReportKind, state: &mut Loop) {
        let Loop { held, device, paired_period, .. } = state;
        if held.is_latched() && device.is_reset_requested(period) {
            held.reset_latch();
        }
        if device.is_output_confirmed() {
            let source = if paired_period.is_some() { kind } else { ReportKind::Unpaired } as usize;
            let setpoints = device.get_clamped_setpoints().unwrap_or(held.get_values());
            self.push_feedback(
                (loop_id, period, source),
                setpoints,
                paired_period.filter(|_| kind != ReportKind::Applied),
            );
        } else {
            self.push_empty_feedback();
        }
    }

    /// The kind of an empty datagram still tells a sensor node whether this node is simulated.
    fn push_empty_feedback(&mut self) {
        if self.feedback.is_empty() {
            self.feedback.push_datagram(self.feedback_kind, &[]);
        }
    }

    #[inline]
    fn push_feedback(&mut self, key: (LoopId, Period, usize), setpoints: &[f32], applied_period: Option<Period>) {
        let value_count = setpoints.len() + applied_period.map_or(0, |_| size_of::<Period>() / size_of::<f32>());
        Sample::encode_in_buffer(&mut self.feedback, self.feedback_kind, key, value_count, |values| {
            values.iter_mut().zip(setpoints).for_each(|(bytes, value)| *bytes = value.to_le_bytes());
            if let Some(period) = applied_period {
                values[setpoints.len()..].as_flattened_mut().copy_from_slice(&period.to_le_bytes());
            }
        });
    }
}
