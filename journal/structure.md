# Import cycles, the deployment build and the time of the tests

## Import cycles

`scripts/check-import-cycles` follows re-exports to the defining file, so `use crate::Item` is no cycle with `lib.rs`, but a child module
that uses its parent's type is one. Most cycles were a type or a constant in a `mod.rs`, and ended when it moved to a file of its own.

In `controller`, a `Program` held its step processes, which held the `Program`. `ControlLaw` is now the part that executes on the
calling thread, `Isolation` runs one in step processes, and `Program` holds both. That adds about 120 lines of imports and forwarding.
The controller's other rules and its fingerprint are unchanged. `Command::get_order` keeps its signature, in `program/commands.rs`.

## A build without the liars

| Option | Result |
|---|---|
| A feature of the root crate that only removes `run`, `simulate`, `benchmark` and `plot` | The first design. The injector was compiled, and only a search of the binary's symbols showed that the linker had dropped it |
| The same feature, with `faults`, `testbed`, `launcher` and `benchmark` as optional crates | Chosen. `scripts/check-deployment-build` reads the dependency tree |

`scenario` stays in the deployment build, because the checker must know which faults a recording was made with. The checker's tests stay
in `testbed`, because they need the simulator. The split left 34 import cycles. In `faults`, a `Route` held the whole `Injector`, whose
parts took a `Route`; it now holds only the node and the delay queue. The other cycles ended when shared items moved.

## Scenarios and configurations

`files::cluster_keys` has the defaults and ranges that both files share. The two still have their own tables. A scenario's default
sensor delay depends on its loop count and a deployment's is 0, and a scenario rounds to nanoseconds where a deployment truncates. Both
differences enter the fingerprint, so stored files need them. `merge` still writes a scenario without faults into the manifest.
Another form would not replace that reader, which released manifests need.

## Libraries

`hyper` answers the metrics requests, `rayon` overlaps the requests to many nodes, `parking_lot` replaces the
wrappers around poisoned locks, and `thiserror` derives the remaining error types. A
malformed HTTP request now gets status 400 instead of a closed connection. `status` no longer adapts to reports of 0.1.0 and 0.2.0, whose
nodes refuse this version anyway.

## The time of the tests

`RUST_TEST_THREADS = 4` let sleeping tests overlap on 2 cores, and left 28 of 32 idle. Cargo cannot make it depend on the core count. A
runner script could, but would also wrap `cargo run`; a higher fixed number would starve step processes on 2 cores, which counts
as a timeout. So the default applies, and `.ci/run` sets 4 on a small machine.

The times are seconds, from one run each. The later ones are on 22 cores that other builds kept at a load of 20 to 68.

| Test binary | Before | After | Change |
|---|---|---|---|
| `deployment` | 79 | 22 | With a thread per core alone it took 51, the time of the rotation test |
| `simulation` | 65 | 40 | Threads. Its longest test is one simulation of 19 s |
| `campaign` | 41 | 34 | Families and pinned seeds run in parallel |
| `swarm` | 35 | 7 | Scenarios and pinned seeds run in parallel |
| `exhaustive` | 28 | 6 | A thread per core instead of 2 |
| `processes` | 25 | 12 | Threads |
| `controllers`, `crafted_recordings`, `dispatch`, `traces` | 24 | 12 | One binary, `commands` |

Compiling `operations` takes 113 s of processor time at optimization level 2, 104 s at 1 and 19 s at 0; without incremental
compilation 94 s, and without line tables 97 s. So only level 0 pays, and the root crate, `check` and `sunspec` now have it.
`operations` keeps level 2, because its observer handles every record.

## Tests that changed

| Test | Change |
|---|---|
| `a_rotated_recording_stays_within_its_budget_and_replays` | 16 loops instead of 4 fill the same 12 segments of the same budget. No assertion changed |
| Those in `tests/deployment` | A site reserves its loopback subnet, because 32 random ones would collide in 1.5% of the runs. Their C libraries share one set of compiler options |
| The example `time_c_step` | Removed. It was one measurement, and `benchmark` has the cases `steps/` |
