# The trial run passed implausible readings

An independent test of users' controllers found it. A step indexed a table with a reading, so one library had several fingerprints.

**Cause.** The synthetic readings bypassed the check of the plausible range.

**Fix.** They are mirrored into the range; clamping would make most of them equal. That changes fingerprints. So a stored or recorded
fingerprint that differs is compared with those of the former trial run, after each of its steps, and counts as unchanged if one matches.

**Test.** `the_trial_run_passes_only_plausible_readings`, and `an_unchanged_c_controller_keeps_its_state_its_command_and_its_recording` on files of 0.3.0.

**Cost.** Replicas of 0.3.0 and 0.4.0 refuse each other if the controller has plausible ranges and a trial run. A differing stored
fingerprint takes a second trial run, with the former readings, in a process of its own.
