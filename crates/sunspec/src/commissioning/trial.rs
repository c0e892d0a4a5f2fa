//! Runs a loop's controller on the equipment's readings, without a command and without writing its setpoints.

use crate::channels::create_decoder;
use crate::configuration::EquipmentGroup;
use crate::switch::find_open_contact;
use anyhow::{Context, Result, ensure};
use quorumloop_configuration::Configuration;
use quorumloop_controller::{Program, StepContext};
use quorumloop_wire::{LoopId, Period, encode_floats};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone)]
pub struct ControllerTrial {
    program: Program,
    loop_id: LoopId,
    period_ns: i64,
    /// Of the last step.
    period: Period,
    state: Vec<u8>,
    setpoints: Vec<f32>,
    /// By channel index. NaN for a channel that no table has.
    readings: Vec<f32>,
}

/// A battery's fault state (99) stays.
fn assume_closed_contact(model: &mut [u16]) {
    if let Some((point, ..99)) = find_open_contact(model) {
        point.store_integer(if point.model_id == 701 { 1 } else { 3 }, model);
    }
}

impl ControllerTrial {
    pub fn new(configuration: &Configuration, loop_id: LoopId) -> Self {
        let program = configuration.cluster.program.clone();
        let mut state = vec![0; program.get_state_size()];
        program.write_initial_state(loop_id, &mut state);
        Self {
            loop_id,
            period_ns: configuration.cluster.settings.timing.period_ns,
            period: 0,
            state,
            setpoints: program.get_default_setpoints(),
            readings: vec![f32::NAN; program.get_description().channels.len()],
            program,
        }
    }

    /// Takes the channels of `group` from `models`. Only `arm` or `--close` connects the equipment, so commissioning
    /// `assumes_connection`.
    pub fn store_readings(
        &mut self,
        group: &EquipmentGroup,
        mut models: BTreeMap<u16, Vec<u16>>,
        assumes_connection: bool,
    ) {
        models.values_mut().filter(|_| assumes_connection).for_each(|model| assume_closed_contact(model));
        let find_model = |model_id| models.get(&model_id).map(Vec::as_slice).context("it is unreadable");
        for mapping in &group.channels {
            self.readings[mapping.channel_index] = mapping.decode_value(create_decoder(find_model)).unwrap_or(f32::NAN);
        }
    }

    pub fn has_readings(&self) -> bool {
        self.readings.iter().any(|reading| !reading.is_nan())
    }

    /// Steps the controller for `duration` on the stored readings. Fails if it then reports a critical condition.
    pub fn run_steps(&mut self, duration: Duration) -> Result<()> {
        let Self { ref program, loop_id, period_ns, .. } = *self;
        let description = program.get_description();
        let (mut readings, mut frames) = (self.readings.clone(), vec![Vec::new(); description.sources.len()]);
        for _ in 0..=duration.as_nanos() as i64 / period_ns {
            for (reading, channel) in readings.iter_mut().zip(&description.channels) {
                *reading = channel.feedback_setpoint.map_or(*reading, |index| self.setpoints[index]);
            }
            for (frame, source) in frames.iter_mut().zip(&description.sources) {
                frame.clear();
                source.channel_indexes.iter().for_each(|&index| encode_floats(&[readings[index]], frame));
            }
            self.period += 1;
            let period = self.period;
            let context =
                StepContext { loop_id, period, previous_period: period - 1, period_ns, is_state_lost: period == 1 };
            let frames: Vec<_> = frames.iter().map(Vec::as_slice).collect();
            program.execute_step(&context, &frames, &mut self.state, &mut self.setpoints)?;
        }
        let conditions = program.get_conditions();
        let critical =
            conditions.list_conditions(conditions.read_mask(&self.state)).filter(|condition| condition.is_critical);
        let texts: Vec<_> = critical.map(ToString::to_string).collect();
        ensure!(texts.is_empty(), "on these readings it reports {}", texts.join("; "));
        Ok(())
    }
}
