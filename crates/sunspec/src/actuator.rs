//! Writes the latest setpoints to equipment, or the safe ones if those are old or were refused.

use crate::connection::Connection;
use crate::gateway::Cycle;
use crate::setpoints::SetpointMapping;
use anyhow::{Result, anyhow};
use quorumloop_controller::Program;
use quorumloop_engine::ActuatorDevice;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use triple_buffer::{Input, Output, triple_buffer};

/// After equipment refuses a setpoint, it gets the safe ones for this long. Without the delay, its output would
/// alternate between the two in every cycle.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);
/// The engine calls a device once per period. After this many periods and [`AGE_LIMIT_MIN`], its workers have stopped.
const AGE_LIMIT_PERIODS: u32 = 3;
const AGE_LIMIT_MIN: Duration = Duration::from_millis(100);

#[derive(Clone)]
struct Setpoints {
    values: Vec<f32>,
    /// `None` before the engine's first call.
    received_at: Option<Instant>,
}

struct Outlet {
    setpoints: Input<Setpoints>,
    is_confirmed: Arc<AtomicBool>,
}

/// One outlet per piece of the loop's equipment.
#[derive(Default)]
pub struct GatewayActuator(Vec<Outlet>);

impl GatewayActuator {
    pub fn add_writer(&mut self, mappings: Vec<SetpointMapping>, program: &Program, period: Duration) -> Writer {
        let (input, output) = triple_buffer(&Setpoints { values: program.get_default_setpoints(), received_at: None });
        let is_confirmed = Arc::<AtomicBool>::default();
        self.0.push(Outlet { setpoints: input, is_confirmed: is_confirmed.clone() });
        let age_limit = AGE_LIMIT_MIN.max(AGE_LIMIT_PERIODS * period);
        Writer { mappings, program: program.clone(), age_limit, setpoints: output, is_confirmed, refusal: None }
    }
}

impl ActuatorDevice for GatewayActuator {
    fn apply_setpoints(&mut self, _period: i64, setpoints: &[f32]) {
        for outlet in &mut self.0 {
            let buffer = outlet.setpoints.input_buffer_mut();
            buffer.values.copy_from_slice(setpoints);
            buffer.received_at = Some(Instant::now());
            outlet.setpoints.publish();
        }
    }

    fn signal_miss(&mut self, period: i64, held_setpoints: &[f32]) {
        self.apply_setpoints(period, held_setpoints);
    }

    fn is_output_confirmed(&self) -> bool {
        self.0.iter().all(|outlet| outlet.is_confirmed.load(Relaxed))
    }
}

pub struct Writer {
    mappings: Vec<SetpointMapping>,
    program: Program,
    age_limit: Duration,
    setpoints: Output<Setpoints>,
    is_confirmed: Arc<AtomicBool>,
    /// The time and the cause of the last refusal, until [`REFUSAL_DELAY`] has passed.
    refusal: Option<(Instant, String)>,
}

impl Writer {
    async fn write_agreed_setpoints(&mut self, connection: &mut Connection, values: &[f32]) -> Result<()> {
        for mapping in &mut self.mappings {
            mapping.write_value(connection, values[mapping.setpoint_index]).await?;
        }
        Ok(())
    }

    /// Tries every point, so that a failure of one holds back neither another's safe value nor a trip.
    async fn write_safe_setpoints(&mut self, connection: &mut Connection, mut values: Vec<f32>) -> Result<()> {
        self.program.write_safe_setpoints(&mut values);
        let mut result = Ok(());
        for mapping in &mut self.mappings {
            result = result.and(mapping.write_value(connection, values[mapping.setpoint_index]).await);
        }
        result
    }

    async fn write_setpoints(&mut self, connection: &mut Connection) -> Result<()> {
        connection.start_cycle().await?;
        let Setpoints { values, received_at } = self.setpoints.read().clone();
        let Some(received_at) = received_at else { return Ok(()) };
        if received_at.elapsed() <= self.age_limit && self.refusal.is_none() {
            match self.write_agreed_setpoints(connection, &values).await {
                Err(error) if connection.is_connected() => self.refusal = Some((Instant::now(), format!("{error:#}"))),
                result => return result,
            }
        }
        if let Err(error) = self.write_safe_setpoints(connection, values).await {
            self.refusal = connection.is_connected().then(|| (Instant::now(), format!("{error:#}")));
            return Err(error);
        }
        self.refusal.take_if(|(refused_at, _)| refused_at.elapsed() >= REFUSAL_DELAY);
        self.refusal.as_ref().map_or(Ok(()), |(_, cause)| Err(anyhow!("{cause}")))
    }
}

impl Cycle for Writer {
    async fn run_cycle(&mut self, connection: &mut Connection) -> Result<()> {
        let result = self.write_setpoints(connection).await;
        self.is_confirmed.store(result.is_ok(), Relaxed);
        if !connection.is_connected() {
            self.mappings.iter_mut().for_each(SetpointMapping::note_disconnection);
        }
        result
    }
}
