# A corrupt segment dropped its incident, and `check` exited with 0

An independent test of the operator's tools flipped a bit in the first chunk of an actuator node's segment. The part with the
misses vanished, and the verdict named nothing. A corrupt header, `incident.json`, `controller.json` or `quorumloop.toml` also
gave the status 0, and `check --time` gave the verdict of a merged recording that lacked the time.

**Cause.** Parts came from readable segments, and damage was reported only by a part that overlapped it. Only errors within chunks
counted as corruption. `--time` only selected among incidents.

**Fix.** The interval of a corrupt segment makes or extends a part. Unless a part is selected, `check` reads every segment to its
end, and names the remaining damage after the last part. Every unreadable segment is corrupt, but for a `recording.bin` that is
missing or ends early, as after a crash. `check --time` needs a recorded period in that time.

**Test.** `a_corrupt_file_is_an_error_whether_or_not_a_part_has_its_segment`,
`a_minor_incident_with_a_corrupt_segment_of_the_actuator_node_is_a_part`, `check_refuses_a_time_that_a_merged_recording_lacks`.

**Cost.** One more pass over the segments. A change in a settings file that leaves it valid is not detected, since those have no
checksum.

The same test found that the manual's `rsync` command failed, because `incident/` did not exist. The manual now creates it.
