//! Creates replicas, with all the memory that they will use.

use super::Replica;
use super::epoch_change::EpochChange;
use super::fast_path::FastPath;
use super::timers::get_period_interval;
use crate::checkpoints::Checkpoints;
use crate::executor::Executor;
use crate::late_joins::LateJoinBudget;
use crate::log::Log;
use crate::membership::Membership;
use crate::readings::ReadingsPolicy;
use crate::retransmission::Retransmission;
use crate::suspicion::Suspicion;
use crate::transfer::Transfer;
use crate::window::Window;
use crate::{Clock, LocalFrames, Milestones, Settings};
use quorumloop_wire::{Certificate, LoopId, Period, Time};
use std::ops::Range;

impl Replica {
    /// Starts fenced, from the initial state. Pass a checkpoint from disk to [`Self::store_certificate`].
    ///
    /// All replicas of a loop must have the same `checkpoint_phase`. Loops that share it sign their checkpoints in
    /// the same period, and so in one batch.
    pub fn new(
        settings: &Settings,
        loop_id: LoopId,
        index: usize,
        checkpoint_phase: Period,
        initial_state: &[u8],
        clock: Clock,
    ) -> Self {
        let write_state = |_, state: &mut [u8]| state.copy_from_slice(initial_state);
        Self::create_for_loops(settings, loop_id..loop_id + 1, index, checkpoint_phase, write_state, clock).remove(0)
    }

    /// Lets peers send certificates with states of `state_size` bytes, which the caller converts. It may allocate.
    pub fn accept_stored_state_size(&mut self, state_size: usize) {
        if state_size > self.settings.state_size {
            self.transfers.fill(Transfer::new(Certificate::get_size_max(state_size)));
        }
    }

    /// As [`Self::new`] for each of `loops`. What they use in every period is allocated side by side.
    pub fn create_for_loops(
        settings: &Settings,
        loops: Range<LoopId>,
        index: usize,
        checkpoint_phase: Period,
        write_initial_state: impl Fn(LoopId, &mut [u8]),
        clock: Clock,
    ) -> Vec<Self> {
        let (size_max, mut state) = (Certificate::get_size_max(settings.state_size), vec![0; settings.state_size]);
        let create_checkpoints = |loop_id| {
            write_initial_state(loop_id, &mut state);
            Box::new(Checkpoints::new(settings.timing, loop_id, &state, settings.timing.get_period(clock.now)))
        };
        let checkpoints: Vec<_> = loops.clone().map(create_checkpoints).collect();
        let local_frames = LocalFrames::create_for_loops(settings.frame_layout, loops.len());
        let logs = Log::create_for_loops(settings.frame_layout, loops.len());
        let executors = Executor::create_for_loops(settings, loops.len());
        let parts = loops.zip(checkpoints).zip(local_frames).zip(logs).zip(executors);
        let replicas = parts.map(|((((loop_id, checkpoints), local_frames), log), executor)| {
            let mut replica = Self {
                settings: settings.clone(),
                loop_id,
                index,
                checkpoint_phase,
                clock,
                period: settings.timing.get_period(clock.now),
                interval: get_period_interval(settings.timing, clock.now),
                wake_at: clock.now,
                highest_time: clock.now,
                fence: 0,
                membership: Membership::new(settings.timing, index, clock),
                suspicion: Suspicion::default(),
                late_join_budget: LateJoinBudget::default(),
                readings_policy: ReadingsPolicy::new(settings.readings_periods),
                fast_path: FastPath::default(),
                window: Window::new(settings.frame_layout),
                milestones: Milestones::default(),
                local_frames,
                log,
                executor,
                has_output: false,
                has_voted_early: false,
                retransmission: Retransmission::new(settings.timing),
                checkpoints,
                transfers: Box::new(std::array::from_fn(|peer| {
                    Transfer::new(if peer == index { 0 } else { size_max })
                })),
                needs_rejoin_rules: true,
                has_deferred_rejoin_rule: false,
                has_new_background_work: false,
                needs_agreement: true,
                needs_execution: false,
                speculates_widely: true,
                was_observation_discarded: false,
                sends_short_votes: false,
                may_retry: true,
                may_fetch_early: true,
                origin: Default::default(),
                has_rejoined: false,
                alarm_at: 0,
                stalled_since: Time::MIN,
                head_moved_at: 0,
                epoch_change: Box::new(EpochChange::new()),
            };
            replica.forget_volatile_state();
            replica
        });
        replicas.collect()
    }
}
