//! Proves by measurement that a loop's setpoints move the power, and that their revert timers end it.

use crate::commissioning::monitor::{ProofMonitor, check_current_limit};
use crate::configuration::EquipmentGroup;
use crate::connection::Connection;
use crate::controls::{CLOSING_STAGE, Controls, decode_local_control, get_stage_timeout};
use crate::function::{ENABLED, Function, TEST_SHARE};
use crate::function_writer::{FunctionWriter, compute_refresh_interval};
use crate::points::{Setting, check_setting, get_point};
use crate::records::EquipmentRecord;
use crate::saturation::LAG_MAX;
use crate::switch::{Switch, find_open_contact};
use crate::transport::is_refusal;
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The proof uses this revert time if the configured one is longer, and the equipment accepts it.
const SHORT_TIMEOUT_S: u32 = 3;
/// For the power to start, and for it to end in the first place.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
const CYCLE_INTERVAL: Duration = Duration::from_millis(50);

/// A timer that counts whole seconds may expire 1 s late.
fn compute_expiry_time(timeout_s: u32) -> Duration {
    Duration::from_secs(u64::from(timeout_s) + 1)
}

pub struct ProofOptions {
    /// Open switches are closed for the proof, and opened again.
    pub closes_switches: bool,
    /// Functions that were enabled stay so. Otherwise a new piece of equipment would follow its predecessor's command.
    pub keeps_armed: bool,
    pub is_cancelled: Arc<AtomicBool>,
    pub monitor: ProofMonitor,
}

/// The equipment has shown that it does not work as the gateway needs, whatever an earlier proof has found.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Disproof(String);

struct Table {
    group: Arc<EquipmentGroup>,
    connection: Connection,
    controls: Controls,
    /// The models that have shown a connection during the proof. A meter's model 701 may never show one.
    connected_model_ids: BTreeSet<u16>,
}

/// One setpoint under test.
struct Probe {
    table_index: usize,
    function: Function,
    scale_factor: i32,
    /// From the safe value, in the setpoint's unit.
    step: f32,
    /// The measurement at the safe value.
    baseline: f64,
    /// A smaller change of the measurement is noise.
    threshold: f64,
    /// The change that was held.
    change: Option<f64>,
    /// From the write of the test value to the last read that has shown the safe value.
    write_lag: Option<Duration>,
    /// The setpoint has read back its safe value since the power started.
    has_reverted: bool,
}

impl Probe {
    fn is_active_power(&self) -> bool {
        self.function.point.name.starts_with('W')
    }
}

struct Proof {
    tables: Vec<Table>,
    probes: Vec<Probe>,
    options: ProofOptions,
    /// Each with its table's index: what leaves the equipment as disarmed as it was found.
    final_writes: Vec<(usize, Setting)>,
    /// Each probe has its step, which the batteries have permitted.
    has_steps: bool,
    /// The proof has ended, and nothing may interrupt the restoration of the equipment.
    is_restoring: bool,
}

impl Proof {
    /// Reads all of the loop's equipment. A read may fail for [`LAG_MAX`].
    async fn read_equipment(&mut self) -> Result<()> {
        let started_at = Instant::now();
        loop {
            sleep(CYCLE_INTERVAL).await;
            let result = async {
                for Table { group, connection, controls, connected_model_ids } in &mut self.tables {
                    connection.start_cycle().await?;
                    for model_id in
                        &connection.record.list_status_models(group, true) | &group.list_polled_models(|_| true)
                    {
                        let model = connection.read_model(model_id).await?;
                        connected_model_ids.extend(find_open_contact(&model).is_none().then_some(model_id));
                        controls.models.insert(model_id, model);
                    }
                }
                anyhow::Ok(())
            };
            match result.await {
                Err(_) if started_at.elapsed() < LAG_MAX => {}
                result => break result?,
            }
        }
        self.check_remote_control()
    }

    /// Fails if the last reads have shown local control.
    fn check_remote_control(&self) -> Result<()> {
        for Table { connection, controls, .. } in &self.tables {
            for point in &connection.record.local_control {
                ensure!(!decode_local_control(point, controls.find_model(point.model_id)?)?, "{point} is 1 (local)");
            }
        }
        Ok(())
    }

    /// Fails unless each battery permits the test power.
    fn check_current_limits(&self) -> Result<()> {
        let mut powers_w = Vec::new();
        for Probe { table_index, function, step, .. } in self.probes.iter().filter(|probe| probe.is_active_power()) {
            let value = f64::from(function.safe_value + step);
            // Only the measurement shows the power of a setpoint in percent.
            let magnitude_w = match function.is_absolute() {
                true => value * function.base,
                false => get_point(701, "W").decode_value(self.tables[*table_index].controls.find_model(701)?)?,
            };
            powers_w.push(magnitude_w.copysign(value));
        }
        let Some(power_w) = powers_w.into_iter().reduce(|first, second| first + second) else { return Ok(()) };
        self.list_batteries().try_for_each(|model| check_current_limit(model, power_w))
    }

    fn list_batteries(&self) -> impl Iterator<Item = &[u16]> {
        self.tables.iter().filter_map(|table| table.controls.find_model(802).ok())
    }

    /// Fails if the last reads show a limit or an alarm that control would obey.
    fn check_protection(&mut self) -> Result<()> {
        self.options.monitor.check_readings(self.tables.iter().map(|table| (&*table.group, &table.controls)))?;
        if self.has_steps { self.check_current_limits() } else { Ok(()) }
    }

    /// Fails if the last reads show that a contact has opened, which ends the power whatever the revert timers do.
    fn check_connection(&self) -> Result<()> {
        let mut models =
            self.tables.iter().flat_map(|table| table.connected_model_ids.iter().map(|id| &table.controls.models[id]));
        match models.find_map(|model| find_open_contact(model)) {
            Some((point, integer)) => bail!("the equipment has disconnected: {point} is {integer}"),
            None => Ok(()),
        }
    }

    async fn run_cycle(&mut self) -> Result<()> {
        ensure!(self.is_restoring || !self.options.is_cancelled.load(Relaxed), "interrupted");
        self.read_equipment().await?;
        if !self.is_restoring {
            self.check_protection()?;
        }
        for table in &mut self.tables {
            // The nodes report a heartbeat that fails.
            _ = table.controls.write_heartbeats(&mut table.connection).await;
        }
        Ok(())
    }

    /// Runs cycles until `check` succeeds, and gives its error after `timeout`.
    async fn wait_until(&mut self, timeout: Duration, check: impl Fn(&mut Self) -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            self.run_cycle().await?;
            match check(self) {
                Err(_) if Instant::now() < deadline => {}
                result => return result,
            }
        }
    }

    /// Writes each safe value, plus its step if `has_power`. Each is tried.
    async fn write_values(&mut self, has_power: bool) -> Result<()> {
        let mut result = Ok(());
        for Probe { table_index, function, scale_factor, step, .. } in &self.probes {
            let integer = function.encode_setpoint(function.safe_value + f32::from(has_power) * step, *scale_factor)?;
            result = result.and(self.tables[*table_index].connection.write_setting((function.point, integer)).await);
        }
        result
    }

    /// Writes a stage of arming once, and waits for its read-back.
    async fn arm_stage(&mut self, stage: usize) -> Result<()> {
        for Table { connection, controls, .. } in &mut self.tables {
            for (setting, _) in controls.list_arming_writes(stage)? {
                connection.write_arming_setting(setting).await?;
            }
        }
        self.wait_until(get_stage_timeout(stage), |proof| proof.check_stage(stage)).await
    }

    fn check_stage(&self, stage: usize) -> Result<()> {
        let check_table =
            |table: &Table| table.controls.list_arming_writes(stage)?.pop().map_or(Ok(()), |(_, error)| Err(error));
        self.tables.iter().try_for_each(check_table)
    }

    /// Returns the longest of the revert times, which are at most `timeout_max_s`.
    async fn set_revert_times(&mut self, timeout_max_s: u32) -> Result<u32> {
        let mut longest_s = 0;
        for Table { group, controls, .. } in &mut self.tables {
            let timeout_s = group.revert_timeout_s.map(|timeout_s| timeout_s.min(timeout_max_s));
            controls.functions.iter_mut().for_each(|writer| writer.revert_timeout_s = timeout_s);
            longest_s = controls.list_setpoints().filter_map(|_| timeout_s).fold(longest_s, u32::max);
        }
        self.arm_stage(0).await.context("cannot set the revert timer").map(|()| longest_s)
    }

    fn measure_change(&self, probe: &Probe) -> Result<f64> {
        let point = probe.function.measurement.expect("a setpoint has a measurement");
        Ok(point.decode_value(self.tables[probe.table_index].controls.find_model(701)?)? - probe.baseline)
    }

    /// Lets the timers expire at the safe values, as they do whenever a site stands by, and measures the noise.
    async fn measure_baselines(&mut self, duration: Duration) -> Result<()> {
        let check_idle = |proof: &mut Self| {
            proof.probes.iter().filter(|probe| probe.function.is_absolute()).try_for_each(|probe| {
                let Function { point, base, measurement_sign, safe_value, .. } = probe.function;
                let measured = (proof.measure_change(probe)? * measurement_sign / base.abs()) as f32;
                let is_idle = (measured - safe_value).abs() <= probe.function.get_tolerance();
                if is_idle { Ok(()) } else { bail!("the power is {measured:.0} while {point} is {safe_value}") }
            })
        };
        self.wait_until(RESPONSE_TIMEOUT, check_idle).await?;
        let (deadline, mut samples) = (Instant::now() + duration, vec![Vec::new(); self.probes.len()]);
        while Instant::now() < deadline || samples[0].is_empty() {
            self.run_cycle().await?;
            for (probe, samples) in self.probes.iter().zip(&mut samples) {
                samples.push(self.measure_change(probe)?);
            }
        }
        for (probe, samples) in self.probes.iter_mut().zip(samples) {
            let samples = &samples[samples.len() / 2..];
            probe.baseline = samples.iter().sum::<f64>() / samples.len() as f64;
            let noise = samples.iter().fold(0.0, |noise, sample| (sample - probe.baseline).abs().max(noise));
            let (point, model) = (
                probe.function.measurement.expect("it was measured"),
                self.tables[probe.table_index].controls.find_model(701)?,
            );
            probe.threshold = match probe.function.is_absolute() {
                true => (f64::from(probe.step) * probe.function.base).abs() / 2.0,
                false => 4.0 * noise.max(10_f64.powi(point.decode_scale_factor(model)?)),
            };
        }
        Ok(())
    }

    /// Holds the test values for longer than the revert time, with writes of those values alone. Returns the time that
    /// the power took to start.
    async fn hold_power(&mut self, timeout_s: u32) -> Result<Duration> {
        let writers = self.tables.iter().flat_map(|table| table.controls.list_setpoints());
        let refresh_interval =
            compute_refresh_interval(writers.filter_map(|writer| writer.revert_timeout_s).min().unwrap_or(timeout_s));
        // Some equipment does not report reactive power, whose timer then counts as that of the active power.
        let has_active_power = self.probes.iter().any(Probe::is_active_power);
        let is_required = |probe: &Probe| !has_active_power || probe.is_active_power();
        let (started_at, mut refresh_at, mut rise_time) = (Instant::now(), Instant::now(), Duration::ZERO);
        loop {
            if refresh_at <= Instant::now() {
                refresh_at = Instant::now() + refresh_interval;
                self.write_values(true).await?;
            }
            self.run_cycle().await?;
            if self.probes.iter().any(|probe| probe.change.is_some()) {
                self.check_connection()?;
            }
            for index in 0..self.probes.len() {
                let (change, probe) = (self.measure_change(&self.probes[index])?, &mut self.probes[index]);
                let (point, step) = (probe.function.point, f64::from(probe.step) * probe.function.base);
                let read_back = point.decode_integer(self.tables[probe.table_index].controls.find_model(704)?);
                if read_back == Some(probe.function.encode_setpoint(probe.function.safe_value, probe.scale_factor)?) {
                    probe.write_lag = Some(started_at.elapsed().min(LAG_MAX));
                    probe.has_reverted |= probe.change.is_some();
                }
                let describe_change = || {
                    format!("a step of {step:.0} {} in {point} changes the measured power by {change:.0}", point.unit)
                };
                ensure!(
                    !probe.function.is_absolute() || change.abs() < 2.0 * step.abs(),
                    Disproof(format!("{}: check the scale factors", describe_change()))
                );
                if change.abs() >= probe.threshold {
                    ensure!(
                        change * f64::from(probe.step) * probe.function.measurement_sign > 0.0,
                        Disproof(format!(
                            "the power moves against the setpoint: {}; change `negate` in that setpoint's line",
                            describe_change()
                        ))
                    );
                    rise_time = if probe.change.replace(change).is_none() { started_at.elapsed() } else { rise_time };
                } else if probe.change.is_some_and(|held| change.abs() < held.abs() / 2.0) {
                    // The equipment's own protection can end the power too, and that says nothing about the timer.
                    ensure!(probe.has_reverted, "the power has ended although {point} still has the test value");
                    bail!(Disproof(format!(
                        "the power has ended while {point} was being written, so those writes do not restart its revert timer"
                    )));
                }
                ensure!(
                    probe.change.is_some() || !is_required(probe) || started_at.elapsed() < RESPONSE_TIMEOUT,
                    describe_change()
                );
            }
            let has_started = self.probes.iter().all(|probe| probe.change.is_some() || !is_required(probe));
            if has_started && started_at.elapsed() > rise_time + compute_expiry_time(timeout_s) {
                return Ok(rise_time);
            }
        }
    }

    fn shows_revert_value(&self, Probe { table_index, function, .. }: &Probe) -> Result<bool> {
        let model = self.tables[*table_index].controls.find_model(704)?;
        Ok(function.point.decode_integer(model) == function.revert_value.decode_integer(model))
    }

    fn check_reversion(&self) -> Result<()> {
        for probe in &self.probes {
            let (function, shows_revert_value) = (&probe.function, self.shows_revert_value(probe)?);
            // Some equipment disconnects once it has no power. Only its read-back then shows that the timer was the cause.
            if !shows_revert_value {
                self.check_connection()?;
            }
            let has_reverted = match probe.change {
                Some(change) => self.measure_change(probe)?.abs() < change.abs() / 3.0,
                None => shows_revert_value,
            };
            ensure!(
                has_reverted,
                Disproof(format!(
                    "the revert timer of {} does not end the power, so the gateway refuses it",
                    function.point
                ))
            );
        }
        Ok(())
    }

    /// Fails if a function has lost a setting of arming.
    fn check_settings(&self) -> Result<()> {
        let Err(error) = (0..CLOSING_STAGE).try_for_each(|stage| self.check_stage(stage)) else { return Ok(()) };
        // Some equipment disables its functions when it disconnects.
        self.check_connection()?;
        Err(error.context(Disproof("the revert timer changes the function's settings".into())))
    }

    /// Starts the test power, and waits for its end. Returns whether the equipment shows that the timers have ended it.
    async fn test_revert_timers(&mut self, timeout_s: u32) -> Result<bool> {
        self.probes.iter_mut().for_each(|probe| (probe.change, probe.has_reverted) = (None, false));
        let rise_time = self.hold_power(timeout_s).await?;
        let timeout = compute_expiry_time(timeout_s) + LAG_MAX + 2 * rise_time;
        self.wait_until(timeout, |proof| proof.check_reversion()).await?;
        self.check_settings()?;
        let deadline = Instant::now() + LAG_MAX;
        while !self.probes.iter().all(|probe| self.shows_revert_value(probe).unwrap_or(false)) {
            if Instant::now() >= deadline {
                return Ok(false);
            }
            self.run_cycle().await?;
        }
        Ok(self.check_connection().is_ok())
    }

    /// Chooses a direction that the battery permits, by preference towards a half charge.
    fn choose_steps(&mut self) -> Result<()> {
        let decode_charge = |model| get_point(802, "SoC").decode_value(model).ok();
        let is_charge_low = self.list_batteries().filter_map(decode_charge).any(|percent| percent < 50.0);
        let mut errors = Vec::new();
        for direction in if is_charge_low { [-1.0, 1.0] } else { [1.0, -1.0] } {
            for Probe { function, step, .. } in &mut self.probes {
                let preferred = direction * TEST_SHARE * function.limit;
                *step = if (function.safe_value + preferred).abs() > function.limit { -preferred } else { preferred };
            }
            match self.check_current_limits() {
                Ok(()) => {
                    self.has_steps = true;
                    return Ok(());
                }
                Err(error) => errors.push(error.to_string()),
            }
        }
        errors.dedup();
        bail!("{}", errors.join("; "))
    }

    /// Returns the position of each switch that the proof does not move, with its table's index.
    fn list_switch_positions(&self) -> Result<Vec<(usize, Setting)>> {
        let mut positions = Vec::new();
        for (table_index, Table { controls, .. }) in self.tables.iter().enumerate() {
            // The proof itself closes and opens the others.
            let is_untouched = |switch: &&Switch| !self.final_writes.contains(&(table_index, switch.opening));
            for switch in controls.switches.iter().filter(is_untouched) {
                let point = switch.point;
                let setting = (point, point.decode_value(controls.find_model(point.model_id)?)? as i128);
                let open_contact =
                    controls.models.get(&switch.get_state_model_id()).and_then(|model| find_open_contact(model));
                // The closing value is a command, which could connect the equipment.
                if let Some((contact, state)) = open_contact.filter(|_| setting != switch.opening) {
                    bail!(
                        "{contact} is {state} although {point} is {}: connect the equipment, or open that switch",
                        setting.1
                    );
                }
                positions.push((table_index, setting));
            }
        }
        Ok(positions)
    }

    /// Writes to each switch the position that it has, so that a trip is not the first write to show a refusal.
    async fn prove_switches(&mut self) -> Result<()> {
        for (table_index, setting) in self.list_switch_positions()? {
            let connection = &mut self.tables[table_index].connection;
            connection.write_arming_setting(setting).await.context("a trip could not be written")?;
        }
        Ok(())
    }

    /// Lists the setpoints to test, and notes what must be undone.
    fn create_probes(&mut self) -> Result<()> {
        for (table_index, Table { controls, .. }) in self.tables.iter().enumerate() {
            for FunctionWriter { function, scale_factor, .. } in controls.list_setpoints() {
                let (function, scale_factor) = (function.clone(), *scale_factor);
                if !self.options.keeps_armed
                    || check_setting(controls.find_model(704)?, (function.enable_flag, ENABLED)).is_err()
                {
                    self.final_writes
                        .extend([function.revert_flag, function.enable_flag].map(|point| (table_index, (point, 0))));
                }
                self.probes.push(Probe {
                    table_index,
                    function,
                    scale_factor,
                    step: 0.0,
                    baseline: 0.0,
                    threshold: 0.0,
                    change: None,
                    write_lag: None,
                    has_reverted: false,
                });
            }
        }
        for (table_index, Table { controls, .. }) in self.tables.iter().enumerate().filter(|_| !self.probes.is_empty())
        {
            for switch in &controls.switches {
                if let Err(error) = switch.check_closed(controls.find_model(switch.point.model_id)?) {
                    ensure!(
                        self.options.closes_switches,
                        "{error}, so no power can flow: connect the equipment, or add --close"
                    );
                    self.final_writes.insert(0, (table_index, switch.opening));
                }
            }
        }
        Ok(())
    }

    async fn prove_setpoints(&mut self) -> Result<()> {
        self.write_values(false).await?;
        let check_values =
            |proof: &mut Self| proof.tables.iter().try_for_each(|table| table.controls.check_safe_values());
        self.wait_until(get_stage_timeout(0), check_values).await?;
        let timeout_s = match self.set_revert_times(SHORT_TIMEOUT_S).await {
            Ok(timeout_s) => timeout_s,
            Err(_) => self.run_cycle().await.and(self.set_revert_times(u32::MAX).await)?,
        };
        self.arm_stage(1)
            .await
            .context("cannot set the mode; for 704.VarSet of before July 2021, add mode = 3 to its line")?;
        for stage in 2..=CLOSING_STAGE - usize::from(!self.options.closes_switches) {
            self.arm_stage(stage).await?;
        }
        if !self.has_steps {
            self.wait_until(RESPONSE_TIMEOUT, Self::choose_steps).await?;
            self.wait_until(RESPONSE_TIMEOUT, |proof| proof.list_switch_positions().map(drop)).await?;
            self.prove_switches().await?;
        }
        self.measure_baselines(compute_expiry_time(timeout_s)).await?;
        self.check_settings()?;
        // If the equipment's own protection has ended the power, then the power does not start or does not end a second time.
        if !self.test_revert_timers(timeout_s).await? {
            self.test_revert_timers(timeout_s).await.context("in the repeated test of the revert timer")?;
        }
        self.set_revert_times(u32::MAX).await.map(|_| ())
    }

    /// Leaves the safe values, and nothing enabled or closed that was not before.
    async fn restore_equipment(&mut self) -> Result<()> {
        self.is_restoring = true;
        // An unreadable model must hold back neither these writes nor the final ones.
        self.check_remote_control()?;
        let mut result = self.write_values(false).await;
        let check_idle = |proof: &mut Self| {
            proof.probes.iter().try_for_each(|probe| {
                ensure!(proof.measure_change(probe)?.abs() <= probe.threshold, "the power has not ended");
                Ok(())
            })
        };
        _ = self.wait_until(LAG_MAX, check_idle).await;
        let read = self.read_equipment().await;
        self.check_remote_control()?;
        if result.is_err() {
            result = self.write_values(false).await;
        }
        result = result.and(read);
        for &(table_index, setting) in &self.final_writes {
            result = result.and(self.tables[table_index].connection.write_setting(setting).await);
        }
        result
    }
}

/// Returns the records of one loop, one for each of `groups`, with what the proof has shown. `notes` takes the warnings.
pub async fn prove_loop(
    groups: &[Arc<EquipmentGroup>],
    loop_index: usize,
    mut records: Vec<EquipmentRecord>,
    options: ProofOptions,
    notes: &mut Vec<String>,
) -> Result<Vec<EquipmentRecord>> {
    let mut proof = Proof {
        tables: Vec::new(),
        probes: Vec::new(),
        options,
        final_writes: Vec::new(),
        has_steps: false,
        is_restoring: false,
    };
    for (group, record) in groups.iter().zip(&records) {
        let (mut connection, controls) = (Connection::new(group, loop_index, record), Controls::new(group, record)?);
        connection.open_connection().await?;
        proof.tables.push(Table { group: group.clone(), connection, controls, connected_model_ids: BTreeSet::new() });
    }
    proof.read_equipment().await?;
    proof.create_probes()?;
    proof.check_protection()?;
    // A battery may report its current limits, and an inverter may connect, only once the other switches are closed.
    let needs_closing = !proof.probes.is_empty() && proof.check_stage(CLOSING_STAGE).is_err();
    if !needs_closing {
        proof.choose_steps()?;
        proof.prove_switches().await?;
    }
    let has_setpoints = groups.iter().any(|group| !group.setpoints.is_empty());
    for (table, record) in proof.tables.iter_mut().zip(&mut records) {
        for point in std::mem::take(&mut record.heartbeats).into_iter().filter(|_| has_setpoints) {
            match table.connection.write_setting((point, 0)).await {
                Err(error) if is_refusal(&error) => notes.push(format!("{error:#}, so the gateway will not write it")),
                result => result.map(|()| record.heartbeats.push(point))?,
            }
        }
        table.connection.record = Arc::new(record.clone());
    }
    if !proof.probes.is_empty() {
        let result = proof.prove_setpoints().await;
        if let Err(error) = proof.restore_equipment().await {
            let cause = result.as_ref().err().map(|cause| format!("{cause:#}; ")).unwrap_or_default();
            let message = format!("{cause}THE TEST POWER MAY STILL FLOW: {error:#}");
            ensure!(!result.is_err_and(|cause| cause.is::<Disproof>()), Disproof(message));
            bail!(message);
        }
        result?;
    }
    for Probe { table_index, function, step, change, write_lag, .. } in proof.probes {
        let write_lag_ms = &mut records[table_index].write_lag_ms;
        *write_lag_ms = write_lag.map(|lag| lag.as_millis() as u16).max(*write_lag_ms);
        let mut functions = records[table_index].functions.iter_mut();
        let record = functions.find(|record| record.point == function.point).expect("discovery has recorded it");
        (record.has_revert_timer, record.gain) =
            (true, change.map(|change| change / (f64::from(step) * function.base)));
        if change.is_none() {
            notes.push(format!(
                "model 701 shows no response to {}; if it is from before July 2021, add mode = 3",
                function.point
            ));
        }
    }
    Ok(records)
}
