//! What a control law and its plant implement. This crate uses no operating system, so it also compiles for `wasm32`.
//!
//! `quorumloop-controller` re-exports all of it, and adds the code that executes a controller.

#![warn(missing_docs)]

mod condition;
mod controller;
mod description;
mod indicator;
mod input;
pub mod math;
#[doc(hidden)]
pub mod module_abi;
mod parameters;
mod plant;
mod stored_state;
mod value_names;

pub use condition::*;
pub use controller::*;
pub use description::*;
pub use indicator::*;
pub use input::*;
pub use parameters::*;
pub use plant::*;
pub use stored_state::*;
pub use value_names::*;
pub use zerocopy;
