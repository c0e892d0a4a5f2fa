# The time of a build and of CI

A release build took 351 s on 32 cores, and `.ci/run` 29 minutes. Two steps of the build were serial: the crate `operations` with one
code generation unit (103 s), and fat LTO (163 s). CI ran every stage after the other, and built the workspace for three sets of features.

All figures below are from an otherwise idle machine with 32 AMD EPYC cores, at the commit that introduced `.ci/stages`. That is before
Wasmtime became a dependency. The build and CI times are from one run each.

## The release profile

With thin LTO, and `operations` split into five crates, `cargo run --release -- run` takes 76 s from a fresh checkout, of which the build
takes 65. The two changes were not timed separately. A build with fat LTO and one unit took 292 s beside the other builds of CI.

Four alternating runs of `benchmark work/even latency/200 --duration-s 3`, in microseconds, none with a miss:

| Figure | Thin | Fat |
|---|---|---|
| `work/even`, p50 | 559, 546, 492, 474 | 558, 512, 464, 523 |
| `work/even`, a replica's median work | 410, 393, 373, 366 | 393, 385, 369, 372 |
| `latency/200`, p50 | 327, 357, 338, 356 | 345, 357, 351, 344 |

Each median with fat LTO is within the range of thin LTO, so there is no profile with it.

## CI

The ten stages that no load can fail run at once, and ended after 129 s. Cargo locks its directory, so Clippy and the deployment build
have another one, without optimization. One `cargo build --workspace --all-targets` serves all Rust and Python tests.

Tests on real nodes fail on saturated cores ([k28-host-stalls-other-tests](k28-host-stalls-other-tests.md)), so they start only after
the builds. With 26 cores or more, the Python stages get 13 and the Rust stages the rest, and both run side by side.

| Stage | Seconds |
|---|---|
| `test`, `root-test` | 367, 16 |
| `python-devices`, `sunspec`, `known-issues` | 42, 522, 69 |
| All | 762 |

That run did not pass. One SunSpec test lacked `promtool`, which its stage now installs. `python-lint`, `package` and `structure` failed
too, and their logs were not kept. The checkout had no `.git`, and the fat build was writing into it. Ruff now excludes `target` without git.

## A start that waited 100 s

With Wasmtime and the new gateways, `.ci/run` took 941 s. One test of modules took 110 s of that, for a scenario of 4 s. `run` waited until every loop had
applied setpoints, or for 5,000 periods, and some of that test's steps always fail. A user's failing controller met the same silent wait. A loop now also counts as
started with a miss after a failed step, and the test takes 8 s.
That wait had hidden the builds of the Rust modules, about 25 s after the installation of their toolchain. Both now run among the first stages.
The stages with real nodes then took 570 s instead of 701 s, in one run each.
