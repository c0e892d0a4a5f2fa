# Traces for any controller, and COMTRADE

## Problem

A trace could only set the frequency and voltage of a Rust plant that implements `follow_trace`, so a C controller could not
replay anything. Relays write COMTRADE, which was parsed as CSV and refused with advice about columns.

## Where the values enter

1. Extend the `Plant` trait and the C interface. Every plant would need code, and a controller without a plant would gain nothing.
2. Overwrite readings after the plant has sampled. This needs nothing from the controller, but it is open loop.

I chose the second, and kept the closed-loop grid for the plants that have one. The time comes from the period number, so
`run` and `simulate` give the same readings. A trace at time 0 also covers the cold start, because the noise of a controller
without a plant could otherwise latch a trip before the first recorded sample.

## The reader

The crate `comtrade` 0.2.1 calls itself not ready for production and lists binary data, other encodings and the time
calculation as missing, so the project has its own reader. `chardetng` detected the encoding, until [it was removed](trace-selection.md): of the published records that I
tried, two were in Windows-1251 and two in Latin-1. If it guesses wrongly, `#5` still selects a column.

- **The gap rule of CSV files does not apply.** A record that drops from 4,800 to 25 Hz would be one long gap.
- **A missing sample is an invalid reading,** as the Python package returns NaN. RMS values bridge single ones, because the 1991
  binary marker is -1, which a dead line also produces as a real sample.
- **Stored values are the default,** primary or secondary, again as in the Python package.
- **kV into a channel in V is refused** and not converted, so that no value differs from the file without a key that says so.
- **A waveform is told from a magnitude by its sign:** a lowest value below -10% of the highest. The record has no field for it.

## Comparison with the Python package

A generated C controller with one channel per column ran each record in `simulate`, and the decided readings from
`replay --csv` were compared with the package's values, interpolated to the ticks (relative tolerance 2e-7, for `f32`). None
differed in 3 reference records (295,496 readings; also in `run`), 17 sample files of python-comtrade and Wisp.Comtrade, and 16
generated ones that cover the revisions, formats, three sample rates and missing samples. The package fails on one more sample file.

## From chrono to jiff

Of 42 timestamp forms, the first version with `jiff` refused five that release 0.1.0 had read: abbreviated month names for `%B`
(two forms), a lowercase `z`, more than 9 fraction digits and `%v`. Each is now handled in `timestamps.rs`.
