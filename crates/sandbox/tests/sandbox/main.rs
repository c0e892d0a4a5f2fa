//! The rewriter, the instances and the cache, on handwritten and generated modules. No toolchain is needed.

mod cache;
mod comparison;
mod fixture;
mod generated_modules;
mod refusals;
mod rules;
