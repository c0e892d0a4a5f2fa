//! The controller `tank` and its plant as a WebAssembly module.

// A link to the controller of `examples/tank`, which runs it as native code.
mod tank;

quorumloop::export_controller!(tank::LevelController, tank::create_tank, &["leak"]);
