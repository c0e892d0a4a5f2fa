//! Tests of the reference controller through its `Program`, in closed loop with the plant.

mod closed_loop;
mod determinism;
mod fixture;
mod oracles;
mod protection;
