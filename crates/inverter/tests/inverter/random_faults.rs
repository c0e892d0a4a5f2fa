//! Random sequences of commands, grid excursions, faulty channels and gaps in time, checked against rules that share no
//! code with the controller. `INVERTER_SEED_COUNT` sets the number of sequences.

use fastrand::Rng;
use quorumloop_controller::{ClosedLoop, math};
use quorumloop_inverter::site::{Mode, UNKNOWN_STATE_SETPOINTS, channel, setpoint};
use quorumloop_inverter::{GridModel, Settings, Tracking};

use crate::fixture::*;

const RECONNECTION_DELAY_S: f64 = 1.5;
const ENTER_SERVICE_RAMP_S: f64 = 15.0;
/// The corrections of a wrong reading in both directions, and the overshoot of the tracking.
const TOLERANCE_KW: f64 = 40.0;
const BRIEF_MISS_S: f64 = 0.1;
/// The output ramp over the whole rating, and the inverter's lag.
const RETURN_DURATION_S: f64 = 0.25;

/// What the rules remember.
#[derive(Default)]
struct Checker {
    /// For P and Q, the range from which the site has yet to ramp to the command. It only shrinks towards that, except
    /// while the power dips for a brief miss under an unchanged command.
    remaining: [(f64, f64); 2],
    /// This period's P and Q setpoints. They count even if missed, because the feedback has yet to report that.
    output: [f64; 2],
    /// The time in run mode since the site last had to start from 0, and since its last trip.
    ramp_s: f64,
    in_service_s: f64,
    /// The time for which the actuator has not been in run mode, unless the site is riding through.
    interrupted_s: f64,
    /// The time for which consecutive steps have seen a normal grid.
    normal_grid_s: f64,
    gap_s: f64,
    is_tripped: bool,
    mode: Option<Mode>,
    command: Option<Vec<f32>>,
    /// The time left for the output to return to its ramp after a brief miss.
    return_s: f64,
}

impl Checker {
    /// Checks the `setpoints` that a step gave while the actuator still held `site.applied`.
    fn check_step(&mut self, site: &ClosedLoop, setpoints: &[f32], is_grid_normal: bool) -> Result<(), String> {
        let (mode, period_s) = (Mode::from_value(setpoints[setpoint::MODE]), get_period_s(site));
        let requested_mode = site.command.as_ref().map(|command| Mode::from_value(command[setpoint::MODE]));
        let is_observed = self.gap_s < math::max(0.1, 2.0 * period_s) + 1e-6;
        self.normal_grid_s = match (is_grid_normal, is_observed) {
            (false, _) => 0.0,
            (true, false) => period_s,
            (true, true) => self.normal_grid_s + self.gap_s + period_s,
        };
        if self.is_tripped && !mode.is_trip() && self.normal_grid_s < RECONNECTION_DELAY_S - 1e-6 {
            return Err(format!("the trip ended after {} s of normal grid", self.normal_grid_s));
        }
        let is_weaker_trip = mode == Mode::GridTrip && [requested_mode, self.mode].contains(&Some(Mode::Trip));
        let must_trip = requested_mode == Some(Mode::Trip) || (self.is_tripped && requested_mode.is_none());
        if (must_trip && !mode.is_trip()) || is_weaker_trip || (mode == Mode::Run && requested_mode != Some(Mode::Run))
        {
            return Err(format!("mode {mode:?} for the request {requested_mode:?}"));
        }
        if mode != Mode::Run && setpoints[..2] != [0.0; 2] {
            return Err(format!("power in mode {mode:?}"));
        }
        (self.is_tripped, self.mode) = (mode.is_trip(), Some(mode));
        if self.is_tripped || requested_mode != Some(Mode::Run) || self.interrupted_s > 1.2 + 3.0 * period_s {
            self.ramp_s = 0.0;
        }
        if self.is_tripped {
            self.in_service_s = 0.0;
        }
        if mode == Mode::Cease {
            self.interrupted_s = 0.0;
        }
        if mode == Mode::Run {
            let observed_s = if is_observed { self.gap_s + period_s } else { period_s };
            (self.ramp_s, self.in_service_s) = (self.ramp_s + observed_s, self.in_service_s + observed_s);
        }
        (self.gap_s, self.output) = (0.0, [setpoints[0].into(), setpoints[1].into()]);
        Ok(())
    }

    /// Checks the `delivered` P and Q, and notes the period that the actuator has just passed.
    fn check_delivery(&mut self, site: &ClosedLoop, delivered: [f64; 2], is_missed: bool) -> Result<(), String> {
        self.interrupted_s = if get_mode(site) == Mode::Run { 0.0 } else { self.interrupted_s + get_period_s(site) };
        let has_new_command = std::mem::replace(&mut self.command, site.command.clone()) != site.command;
        self.return_s = match is_missed {
            _ if self.interrupted_s > BRIEF_MISS_S + 1e-6 => 0.0,
            true => RETURN_DURATION_S,
            false if get_mode(site) == Mode::Run && !has_new_command => self.return_s - get_period_s(site),
            false => 0.0,
        };
        let ramp_limits = [
            2500.0 * math::min(0.1 * self.ramp_s, self.in_service_s / ENTER_SERVICE_RAMP_S),
            2750.0 * 0.1 * self.ramp_s,
        ];
        for (index, remaining) in self.remaining.iter_mut().enumerate() {
            let command = site.command.as_ref().map_or(0.0, |command| f64::from(command[index]));
            let commanded = math::clamp(command, -ramp_limits[index], ramp_limits[index]);
            let lower = math::min(commanded, remaining.0);
            let upper = math::max(commanded, remaining.1);
            let power = delivered[index];
            if !(lower - TOLERANCE_KW..=upper + TOLERANCE_KW).contains(&power) {
                return Err(format!("power {index} is {power:.0}, expected {lower:.0} to {upper:.0}"));
            }
            let output = std::mem::take(&mut self.output[index]);
            let kept = if self.return_s > 0.0 && !has_new_command { *remaining } else { (0.0, 0.0) };
            *remaining = (
                math::clamp(math::min(power, output), lower, kept.0),
                math::clamp(math::max(power, output), kept.1, upper),
            );
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    None,
    Channel(usize, ReadingFault),
    Voltage(f64),
    BatteryLimit,
    NoReadings,
    SkippedPeriods,
    LostVotes,
    LostState,
}

fn draw_disturbance(generator: &mut Rng) -> Disturbance {
    let fault = generator.choice(ReadingFault::ALL).unwrap();
    let critical_channels = [channel::ACTIVE_POWER, channel::REACTIVE_POWER].into_iter().chain(channel::FEEDBACK);
    match generator.u8(..14) {
        0..2 => Disturbance::Channel(generator.usize(..channel::COUNT), fault),
        2..4 => Disturbance::Channel(generator.choice(critical_channels.collect::<Vec<_>>()).unwrap(), fault),
        4 => Disturbance::Voltage(generator.choice([0.3, 0.6, 1.15, 1.25]).unwrap()),
        5 => Disturbance::BatteryLimit,
        6 => Disturbance::NoReadings,
        7 => Disturbance::SkippedPeriods,
        8 => Disturbance::LostVotes,
        9 => Disturbance::LostState,
        _ => Disturbance::None,
    }
}

fn draw_command(generator: &mut Rng) -> Option<Vec<f32>> {
    let mode = match generator.u8(..24) {
        0 => return None,
        1 => Mode::Trip,
        2 => Mode::Cease,
        3 => Mode::Standby,
        _ => Mode::Run,
    };
    let active_kw = generator.choice([-2000.0, -400.0, 0.0, 400.0, 2000.0]).unwrap();
    Some(vec![active_kw, generator.choice([-600.0, 0.0, 600.0]).unwrap(), mode.to_value()])
}

fn run_episode(
    site: &mut ClosedLoop,
    checker: &mut Checker,
    disturbance: Disturbance,
    duration_s: f64,
) -> Result<(), String> {
    let initial_readings = site.readings.clone();
    for _ in 0..count_periods(site, duration_s).max(1) {
        site.sample_plant();
        match disturbance {
            Disturbance::Channel(index, fault) => fault.create_edit(index, &initial_readings)(&mut site.readings),
            Disturbance::Voltage(voltage_pu) => {
                impose_grid(voltage_pu, site.readings[channel::FREQUENCY].into())(&mut site.readings);
            }
            Disturbance::BatteryLimit => site.readings[channel::CELL_TEMPERATURES].fill(54.0),
            Disturbance::NoReadings => site.readings.fill(f32::NAN),
            _ => {}
        }
        if matches!(disturbance, Disturbance::SkippedPeriods | Disturbance::LostState) {
            site.context.is_state_lost |= matches!(disturbance, Disturbance::LostState);
            checker.gap_s += get_period_s(site);
            site.skip_period();
        } else {
            let mut setpoints = site.execute_step().map_err(|error| error.to_string())?;
            // An actuator node signals a miss in place of the unknown-state setpoints.
            if setpoints == UNKNOWN_STATE_SETPOINTS {
                setpoints.clone_from(&site.applied);
                site.program.write_safe_setpoints(&mut setpoints);
            }
            checker.check_step(site, &setpoints, !matches!(disturbance, Disturbance::Voltage(_)))?;
            if matches!(disturbance, Disturbance::LostVotes) {
                site.skip_period();
            } else {
                site.applied = setpoints;
                site.finish_period();
            }
        }
        site.sample_plant();
        let is_missed = match disturbance {
            Disturbance::SkippedPeriods | Disturbance::LostState | Disturbance::LostVotes => true,
            Disturbance::Channel(index, _) if channel::FEEDBACK.contains(&index) && duration_s < 2.0 * BRIEF_MISS_S => {
                index == channel::FEEDBACK.start + setpoint::MODE || get_mode(site) != Mode::Run
            }
            _ => false,
        };
        checker.check_delivery(
            site,
            [channel::ACTIVE_POWER, channel::REACTIVE_POWER].map(|index| site.readings[index].into()),
            is_missed,
        )?;
    }
    Ok(())
}

fn run_sequence(seed: u64) {
    let mut generator = Rng::with_seed(seed);
    let mut settings = if generator.bool() { Settings::new_ieee_1547() } else { Settings::new_gb() };
    settings.tracking = if generator.bool() { Tracking::Predictive } else { Tracking::Proportional };
    settings.enter_service.delay_ms = (RECONNECTION_DELAY_S * 1e3) as u32;
    settings.enter_service.ramp_time_s = ENTER_SERVICE_RAMP_S;
    let grid = GridModel::new_interconnected(settings.nominal_frequency_hz);
    let mut site = create_loop(settings, grid);
    site.program.write_initial_state(0, &mut site.state);
    site.context.period_ns = generator.choice([PERIOD_NS, 5_000_000, LONG_PERIOD_NS, 100_000_000]).unwrap();
    site.sample_plant();
    let mut checker = Checker { in_service_s: ENTER_SERVICE_RAMP_S, ..Checker::default() };
    let mut episodes = vec![format!("seed {seed}, period {} s", get_period_s(&site))];
    for index in 0..=30 {
        let mut disturbance = draw_disturbance(&mut generator);
        let mut duration_s = generator.choice([0.0, 0.01, 0.15, 0.6, 2.0, 4.0]).unwrap();
        if index == 30 {
            site.command = Some(vec![500.0, 0.0, Mode::Run.to_value()]);
            (disturbance, duration_s) = (Disturbance::None, 11.0);
        } else if generator.u8(..3) == 0 {
            site.command = draw_command(&mut generator);
        }
        episodes
            .push(format!("{disturbance:?} for {duration_s} s, command {:?}, from {:?}", site.command, site.applied));
        if let Err(message) = run_episode(&mut site, &mut checker, disturbance, duration_s) {
            panic!("{message}, at {:?}, in the last of {episodes:#?}", site.applied);
        }
    }
    assert!((get_power_kw(&site) - 500.0).abs() < 1.0, "no recovery: {:?} after {episodes:#?}", site.applied);
}

#[test]
fn no_sequence_of_faults_moves_the_power_away_from_the_command_or_shortens_a_trip() {
    (0..read_seed_count()).for_each(run_sequence);
}
