//! Asserts that correct replicas agree on values that the sources sent, and counts missed deadlines.

use crate::settings::{PERIOD_NS, SOURCE_COUNT};
use crate::value::{ABSENT, FrameDigest, Value};
use quorumloop_controller::{Program, StepContext};
use quorumloop_engine::{hash_state, truncate_digest};
use quorumloop_wire::{Digest, LoopId, Period, Sample, SignedBatch, Time};
use std::collections::HashMap;

/// Truncated frame digests by loop and period.
pub type Decisions = HashMap<(LoopId, Period), [u64; SOURCE_COUNT]>;

/// The setpoints, their first signer, and the time after the tick of the second signature.
type Output = (Vec<u8>, usize, Option<Time>);

#[derive(Default)]
pub struct Checker {
    frames: HashMap<(LoopId, FrameDigest), Vec<u8>>,
    /// By loop and previous period: the value, and the hash of the state after it.
    slots: HashMap<(LoopId, Period), (Value, u64)>,
    /// By loop: the period and the state after a sequential execution of its decisions.
    states: HashMap<LoopId, (Period, Vec<u8>)>,
    outputs: HashMap<(LoopId, Period), Output>,
    pub decisions: Decisions,
}

impl Checker {
    /// `sample` was sent to a correct replica.
    pub fn note_frame(&mut self, sample: &Sample) {
        let digest = Digest::compute_for_frame(sample.period, sample.source, sample.values);
        self.frames.entry((sample.loop_id, digest.0)).or_insert_with(|| sample.values.into());
    }

    pub fn check_decision(
        &mut self,
        program: &Program,
        (loop_id, previous_period, value, state_hash): (LoopId, Period, Value, u64),
    ) {
        let period = value.period.get();
        let expected = self.slots.entry((loop_id, previous_period)).or_insert_with(|| {
            let (last_period, state) = self.states.entry(loop_id).or_insert_with(|| {
                let mut state = vec![0; program.get_state_size()];
                program.write_initial_state(loop_id, &mut state);
                (previous_period, state)
            });
            assert!(
                *last_period == previous_period && previous_period < period,
                "loop_id={loop_id} has a gap in its log"
            );
            let frames = value.frames.map(|frame| match frame == ABSENT {
                true => &[][..],
                false => self.frames.get(&(loop_id, frame)).expect("a correct replica received each decided frame"),
            });
            let context = StepContext { loop_id, period, previous_period, period_ns: PERIOD_NS, is_state_lost: false };
            program
                .execute_step(&context, &frames, state, &mut program.get_default_setpoints())
                .expect("the step succeeds");
            *last_period = period;
            self.decisions.insert((loop_id, period), value.frames.map(|frame| truncate_digest(&Digest(frame))));
            (value, hash_state(state))
        });
        assert_eq!(*expected, (value, state_hash), "disagreement: loop_id={loop_id} previous_period={previous_period}");
    }

    pub fn check_outputs(&mut self, signer: usize, now: Time, batch: &SignedBatch, is_correct: impl Fn(usize) -> bool) {
        for vote in batch.get_votes().filter(|vote| is_correct(vote.loop_id as usize)) {
            let key = (vote.loop_id, vote.period);
            let (setpoints, first_signer, latency) =
                self.outputs.entry(key).or_insert((vote.setpoints.into(), signer, None));
            assert_eq!(setpoints, vote.setpoints, "disagreement: setpoints of (loop_id, period)={key:?}");
            if *first_signer != signer {
                latency.get_or_insert(now - vote.period * PERIOD_NS);
            }
        }
    }

    /// The time after the tick at which the second correct replica signed, if that was before the deadline.
    pub fn find_latency(&self, loop_index: usize, period: Period) -> Option<Time> {
        self.outputs.get(&(loop_index as LoopId, period))?.2.filter(|&latency| latency < PERIOD_NS)
    }
}
