# The C interface

## Problem

Generated controllers are C, often with global state. Replicas need explicit state that they can copy for each candidate,
and must notice when one of them runs a different build.

## Choices

- **One exported function that returns a constant description**, not one symbol per function: the ABI version is checked
  before anything else is read, and optional parts are null fields.
- **Aligned copies.** The engine's state bytes have any alignment, which C code may not assume. The state, values and ages
  are copied to the stack for each step. For `examples/c/pressure.c`, three runs of the `time_c_step` example of `64de24e` on a shared
  machine gave 61, 63 and 63 ns, against 48, 53 and 52 ns for the same law in Rust, whose state stayed bit-identical.
- **The library file's hash is in the fingerprint by default.** A declared version is easy to forget after changing a gain.
  The cost is that builds for different processors refuse each other until the library declares a `parameter_hash`.
- **The check compares behaviour**, and does not inspect symbols or writable sections. Those would flag harmless code and
  would not apply to Rust controllers. Repeating a step is not enough: a cache keyed by the period passes that and fails
  only after a discarded candidate, and a thread-local value fails only on another thread. Each has a test.
