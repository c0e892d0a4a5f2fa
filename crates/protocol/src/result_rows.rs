//! The states and setpoints of a shard, in one allocation each.

use crate::{Settings, allocate_bytes};

/// A state and its setpoints per row. The rows of loops in lockstep are adjacent, so a pass over them is sequential.
#[derive(educe::Educe)]
#[educe(Clone)]
pub(crate) struct ResultRows {
    state_size: usize,
    setpoint_count: usize,
    states: Box<[u8]>,
    setpoints: Box<[f32]>,
}

impl ResultRows {
    pub fn new(&Settings { state_size, setpoint_count, .. }: &Settings, row_count: usize) -> Self {
        let (states, setpoints) = (allocate_bytes(row_count * state_size), vec![f32::MAX; row_count * setpoint_count]);
        Self { state_size, setpoint_count, states, setpoints: setpoints.into() }
    }

    #[inline(always)]
    pub fn get_state(&self, row: u16) -> &[u8] {
        &self.states[row as usize * self.state_size..][..self.state_size]
    }

    #[inline(always)]
    pub fn get_setpoints(&self, row: u16) -> &[f32] {
        &self.setpoints[row as usize * self.setpoint_count..][..self.setpoint_count]
    }

    #[inline(always)]
    pub fn set_state(&mut self, row: u16, state: &[u8]) {
        self.states[row as usize * self.state_size..][..self.state_size].copy_from_slice(state);
    }

    #[inline(always)]
    pub fn set_setpoints(&mut self, row: u16, setpoints: &[f32]) {
        self.setpoints[row as usize * self.setpoint_count..][..self.setpoint_count].copy_from_slice(setpoints);
    }

    pub fn copy_row(&mut self, from_row: u16, to_row: u16) {
        let (from, to) = (from_row as usize, to_row as usize);
        self.states.copy_within(from * self.state_size..(from + 1) * self.state_size, to * self.state_size);
        let count = self.setpoint_count;
        self.setpoints.copy_within(from * count..(from + 1) * count, to * count);
    }
}
