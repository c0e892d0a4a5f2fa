//! What a production [`Actuator`] can apply on the early votes of a state.

use super::participant::{BYZANTINE, TIMING, Votes};
use crate::proposal::{FRAME_SIZE, Proposal};
use quorumloop_protocol::{Action, Actuator, Clock, ExecutionMode, FrameLayout, Settings};
use quorumloop_wire::{OutputStatement, Period, SlotIndex};

const SLOT: Option<SlotIndex> = Some(1);

fn create_clock(period: Period) -> Clock {
    Clock { now: TIMING.get_tick(period), monotonic: TIMING.get_tick(period) }
}

/// True if the actuator applies `value` on every early vote of `votes` and the Byzantine replica's early or final one.
/// Its clock may be anywhere, so it is in the period of `value`.
pub fn can_apply(votes: &[Votes; BYZANTINE], value: Proposal) -> bool {
    let settings = Settings {
        timing: TIMING,
        replica_count: quorumloop_wire::REPLICA_COUNT,
        mode: ExecutionMode::Eager,
        candidate_limit: 1,
        early_votes: true,
        frame_layout: FrameLayout::new(&[FRAME_SIZE], 1),
        state_size: 0,
        setpoint_count: 1,
    };
    // Values of one period have different setpoints.
    let get_setpoints = |value: Proposal| [value.variants[0]; size_of::<f32>()];
    let correct_votes = votes.iter().enumerate().filter_map(|(index, votes)| Some((index, SLOT, votes.early_vote?)));
    [SLOT, None].into_iter().any(|lie_slot| {
        let (mut actuator, clock) = (Actuator::new(&settings, create_clock(value.period - 1)), create_clock(value.period));
        for (replica, early_slot, value) in correct_votes.clone().chain([(BYZANTINE, lie_slot, value)]) {
            let setpoints = &get_setpoints(value);
            let vote = OutputStatement { loop_id: 0, epoch: 0, period: value.period, trips: Default::default(), early_slot, setpoints };
            actuator.store_vote(replica, &vote, clock).expect("the vote fits the settings");
        }
        matches!(actuator.poll_action(clock), Some(Action::Apply { setpoints, .. }) if setpoints == get_setpoints(value))
    })
}
