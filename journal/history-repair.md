# Repairing the history

An export needs 2 copies of a sample, and each downtime or lost disk removed one for good. So three single faults in 30 days lost rows.

## Finding the gaps

These options were compared by reasoning; only the last was built. The counts are for 30 days of 200 loops, or 52 million series per tier.

| Option | Why not |
|---|---|
| Fetch only the time since the last own sample, at each start | It misses pauses, skipped slots, damaged files and an interrupted repair |
| Compare the sizes in the batches' directories | A series that lacks a row can compress to the same size |
| Compare checksums of the stored bytes | Standby copies repeat rows, and a repair adds a second series, so equal contents differ for good |
| Row counts in a new file version | The files of version 1 would still need another method |
| **A digest of the decoded, sorted rows of each window** | Chosen. It is exact, and also finds damage |

It decodes everything, so a replica notes each complete hour with a hash of its files' metadata, and compares it only once. A bit that decays
later without a change of that metadata is not found.

## Other decisions

- **Cells vote, not rows.** While replicas reload `fast_channels`, no 2 may have the same columns.
- **The handover is a repair.** The former copy was an export with the present loops, columns and rate, and lost all else.
- **A copy displaces only older files,** and after a deletion for space it needs room for two more files. Otherwise a replica with a smaller
  disk than its peers would copy each deleted file back.
- **Deleting by hour alone** would let a clock that was once far ahead fill the retention with hours that never expire. So hours that are
  further from the present than the retention go first.

## Cost

One run of the test profile, with 200 inverters at a period of 50 ms on 4 shared cores: the two threads of the repair took 188 ms of CPU in 40 s on one
replica, beside 2,073 ms of its worker. A replica with an empty disk had the 5.3 MB of its peers within 4 s of its start. A history of 30 days was not timed.
