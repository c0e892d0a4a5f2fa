//! What a node records and when it saves it. `docs/configuration.md` describes each key.

use anyhow::{Context, Result, ensure};
use quorumloop_controller::Description;
use quorumloop_files::toml_file::check_range;
use serde::Deserialize;
use serde::de::IgnoredAny;

/// The reference inverter trips with these values of this setpoint.
const DEFAULT_TRIP: (&str, [f32; 2]) = ("mode", [3.0, 4.0]);

/// The table `flight_recorder`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FlightRecorderSettings {
    /// Writes all records to the disk as they occur, so that they survive a crash of the node and need no trigger. It is
    /// off because 200 loops then write over 300 GB a day per replica. Turn it on for commissioning, or to find a fault
    /// that kills a node. See `journal/flight-recorder.md`.
    pub continuous: bool,
    pub history_s: usize,
    pub memory_mib: usize,
    /// Has no effect. Configurations of version 0.2.0 may have it.
    #[serde(rename = "incidents_per_day")]
    _incidents_per_day: Option<IgnoredAny>,
    trip_setpoint: Option<String>,
    trip_values: Option<Vec<f32>>,
}

/// A loop has tripped while its setpoint with this index has one of these values.
#[derive(Clone, Debug)]
pub struct TripCondition {
    pub setpoint_index: usize,
    pub values: Vec<f32>,
}

impl Default for FlightRecorderSettings {
    fn default() -> Self {
        Self {
            continuous: false,
            history_s: 60,
            memory_mib: 64,
            _incidents_per_day: None,
            trip_setpoint: None,
            trip_values: None,
        }
    }
}

impl FlightRecorderSettings {
    pub fn check_values(&self, description: &Description) -> Result<()> {
        check_range("flight_recorder.history_s", self.history_s, 10..=86_400)?;
        check_range("flight_recorder.memory_mib", self.memory_mib, 1..=1 << 20)?;
        ensure!(
            self.trip_setpoint.is_some() == self.trip_values.is_some(),
            "flight_recorder has only one of trip_setpoint and trip_values, expected both or neither"
        );
        let Some(name) = &self.trip_setpoint else { return Ok(()) };
        self.find_trip_condition(description).map(drop).with_context(|| {
            let names: Vec<_> = description.setpoints.iter().map(|setpoint| &*setpoint.name).collect();
            format!("flight_recorder.trip_setpoint is {name:?}, expected one of: {}", names.join(", "))
        })
    }

    pub fn find_trip_condition(&self, description: &Description) -> Option<TripCondition> {
        let name = self.trip_setpoint.as_deref().unwrap_or(DEFAULT_TRIP.0);
        let setpoint_index = description.setpoints.iter().position(|setpoint| setpoint.name == name)?;
        Some(TripCondition { setpoint_index, values: self.trip_values.clone().unwrap_or(DEFAULT_TRIP.1.into()) })
    }
}
