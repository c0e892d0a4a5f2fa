//! Controllers as WebAssembly modules. The ignored tests need `scripts/install-wasm-toolchains`, and `.ci/run modules` runs them.

mod baseline;
mod c_interface;
mod command_line;
mod fixture;
mod isolation;
mod killed_compiler;
mod refusals;
mod rust_modules;
mod suspension;
