# A continuous recording that spans 7 days was unreadable

An independent test of the evidence tools stopped a deployment for 8 days between two runs of 5 s. `check` refused the duration,
and with 3 days it visited every period of the gap.

**Cause.** All continuous segments formed one part.

**Fix.** The recording is split before each start that follows 10 minutes without any record. **Still open:** a stretch of over
7 days without such a stop is refused, and a simulation's manifest that claims days makes `check` visit each period.

**Test.** `a_continuous_recording_is_split_at_a_stop_of_8_days`.

**Cost.** The segments before each start are read twice.
