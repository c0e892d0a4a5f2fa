# A continuous recording that spans 7 days was unreadable

An independent test of the evidence tools stopped a deployment for 8 days between two runs of 5 s. `check` refused the duration,
and with 3 days it visited every period of the gap.

**Cause.** All continuous segments formed one part.

**Fix.** The recording is split before each start that follows 10 minutes without any record. A recorded scenario without faults
may last 10 years. After 32,768 periods without an entry, the checker counts the rest of the gap as unrecorded in one step.

**Test.** `a_continuous_recording_is_split_at_a_stop_of_8_days`, `a_long_time_without_entries_counts_as_unrecorded`.

**Cost.** The segments before each start are read twice. If a scenario stops every node for over 32,768 periods, the later ones
count as unrecorded instead of missed.
