//! Times the step of `examples/c/pressure.c` through the C interface, beside the same control law in Rust.
//!
//! Usage: `cargo run --release -p quorumloop-controller --example time_c_step libpressure.so`

#![expect(clippy::disallowed_methods, reason = "a benchmark reads the clock")]

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use quorumloop_controller::{ClosedLoop, Controller, Description, Input, PlantSettings, Program, Registration};

const STEP_COUNT: u32 = 100_000;
const PASS_COUNT: usize = 20;

struct NativePressure(Description);

impl Controller for NativePressure {
    type State = f32;

    fn get_description(&self) -> Description {
        self.0.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) -> f32 {
        0.0
    }

    fn step(&self, integral: &mut f32, input: &Input, setpoints: &mut [f32]) {
        if input.is_state_lost || input.elapsed_periods > 1 {
            *integral = input.get_value(1);
        }
        if let Some(pressure_bar) = input.get_recent_value(0, 25) {
            let error_bar = input.command.map_or(4.0, |command| command[0]) - pressure_bar;
            *integral = (*integral + 0.8 * error_bar * (input.period_ns as f32 * 1e-9)).clamp(0.0, 1.0);
            setpoints[0] = (*integral + 0.2 * error_bar).clamp(0.0, 1.0);
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let path = PathBuf::from(std::env::args_os().nth(1).ok_or("usage: time_c_step LIBRARY")?);
    #[expect(unsafe_code, reason = "this is the C boundary")]
    // SAFETY: the user has named this library on the command line.
    let registration = unsafe { Registration::load_library(&path) }?;
    let native = Program::new(NativePressure(registration.program.get_description().clone()))?;
    let mut loops = [registration.program.clone(), native].map(|program| {
        let plant = registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 1.0 });
        ClosedLoop::new(program, plant, 0, 2_000_000)
    });
    for _ in 0..1000 {
        loops.iter_mut().try_for_each(ClosedLoop::run_period)?;
    }
    if loops[0].state != loops[1].state {
        return Err("the library's control law differs from the Rust one".into());
    }
    let mut fastest_ns = [f64::INFINITY; 2];
    for _ in 0..PASS_COUNT {
        for (closed_loop, fastest_ns) in loops.iter().zip(&mut fastest_ns) {
            *fastest_ns = quorumloop_controller::math::min(*fastest_ns, time_step(closed_loop));
        }
    }
    println!("C    {:.0} ns\nRust {:.0} ns", fastest_ns[0], fastest_ns[1]);
    Ok(())
}

/// Returns the mean time of `Program::execute_step` in ns.
fn time_step(closed_loop: &ClosedLoop) -> f64 {
    let frames = closed_loop.encode_frames();
    let frames: Vec<&[u8]> = frames.iter().map(Vec::as_slice).collect();
    let (mut state, mut setpoints) = (closed_loop.state.clone(), closed_loop.applied.clone());
    let start = Instant::now();
    for _ in 0..STEP_COUNT {
        _ = black_box(closed_loop.program.execute_step(&closed_loop.context, &frames, &mut state, &mut setpoints));
    }
    start.elapsed().as_nanos() as f64 / f64::from(STEP_COUNT)
}
