# Four small faults of the recording tools

An independent test of the evidence tools saw each once: segment numbers restarted after all segments were moved out, `check`
ignored incidents beside a merged file, `replay --time 06:40` took the last of two incidents in that minute, and `--csv` wrote
infinity as NaN.

**Cause.** The next number came only from the directory, a merged file hid everything beside it, the last matching part won, and
the CSV writer treated all non-finite values alike.

**Fix.** The file `last_segment` keeps the number. Nodes' recordings go before a merged file. A time in two separate incidents
is refused with a list of the parts. Infinity is written as `inf`.

**Test.** `no_number_is_used_again_after_all_segments_were_moved_out`, `incidents_beside_a_merged_recording_are_read`,
`a_time_that_two_incidents_have_is_refused` and `infinity_keeps_its_sign`.

**Cost.** One small write per segment.

**Not a fault.** The same test saw `check` report `command_lost` after all four replicas of a deployment had lost their checkpoints. That stays: the confirmed
command is really lost, and unlike a scenario, a deployment's recording does not say whether the disks or the replicas' own code lost it.
