# `check` omits the former timeline of a continuous recording

An independent test of [evidence-53](evidence-53-check-far-behind-a-lost-timeline.md) stopped the replicas for 10 s, and started them with empty disks and clocks 60 s behind.
`check` reported 299 misses of 299 deadlines and exited with 0, while `status` counted 809. It did not mention the 16 s before. 80da62e does the same.

**Cause.** A part has one range of periods, which `write_merged_files` ends at the last block of an actuator node. That block is on the new timeline, so the
former timeline's periods with higher numbers are outside the range. A continuous recording is divided only between segments, where a process starts after 10 minutes without a record.

**Attempt.** The range ended at the highest period of an actuator node instead. `check` then counted both timelines, but also all periods between them, which never ran:

| Clocks behind | Misses in `status` | Misses in `check` | Periods "without a record of the actuator" |
|---|---|---|---|
| 60 s | 812 | 889 of 3,000 (30%) | 1,808 |
| 600 s | 812 | 890 of 30,296 (2.9%) | 29,092 |

Each row is one run, and the count of `status` leaves out the site's start. The share of misses falls with the size of the step, and 2 misses were attributed to an actuator node that was never down.
That replaces one wrong report with another, so it was not kept. A fix has to divide the recording into one part per timeline, within a segment. That was not tried.

**Test.** `known_issue_check_omits_a_former_timeline_that_is_ahead_of_the_end_of_the_new_one` is an expected failure. It showed the bug in 5 of 5 runs.

Fixed since: see [host-stalls-in-the-checker](../host-stalls-in-the-checker.md).
