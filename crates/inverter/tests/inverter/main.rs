//! Tests of the reference controller through its `Program`, in closed loop with the plant.

mod closed_loop;
mod conditions;
mod conversion;
mod determinism;
mod equipment;
mod faulty_readings;
mod fixture;
mod lost_steps;
mod oracles;
mod parameters;
mod protection;
mod ramps;
mod random_faults;
mod random_trips;
mod transitions;
