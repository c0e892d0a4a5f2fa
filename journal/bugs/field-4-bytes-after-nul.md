# Bytes after the NUL of a serial number made it other equipment

**Found by.** An independent test of cd37a280.

**How it showed.** A confirmed trip was not written, and 600 kW flowed for 28 s.

**Cause.** The decoder removed NUL bytes instead of ending at the first.

**Fix.** A string ends at its first NUL. A record of 0.5.0 that includes such bytes still matches while they stay the same, and commissioning replaces it.

**Test.** `simulation/records.rs`, and `examples/sunspec/test_records.py` with a file that 0.5.0 wrote.

**Cost.** None.
