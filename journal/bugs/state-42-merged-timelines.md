# Merging shards with different timelines moved the expiry of commands

**Found by.** A search for further causes of [state-41](state-41-new-shard-on-wall-clock.md).

**How it showed.** A shard on other hosts, which had started after a clock correction, was merged with an older one, directly or through
`import/`. The older loop's timeline jumped by 2 h. Earlier releases, lost disks, and boots with clocks behind can also leave different timelines.

**Cause.** A shard has one timeline, and it must be the latest, or an actuator node would refuse its periods. Commands count in periods.

**Fix.** A replica refuses to start if new sites or shards move the timeline of a loop with an unexpired timed command by over 2 s. It
changes no file, and prints a `carry_over.timeline-HASH` line for that change. Each loop's timeline is on 3 of the 4 replicas, so at least 2 refuse.

**Rejected.** Adding the jump to the commands' periods. Each replica measures a slightly different jump, but their converted states must be equal.

**Test.** `different_timelines_are_merged_only_without_a_timed_command`, `an_imported_timeline_moves_a_timed_command_only_with_a_carry_over_line`.

**Cost.** Such a change has to wait for the commands, or needs the line. An importer whose clock is wrong by over 2 s can refuse without need.
A jump of up to 2 s passes, as at a boot.
