# Who caused a delay

## Problem

`run` excused every miss after a late hop, unless a worker with busy polling had recorded enough work to explain the hop. So it excused the nodes' own load on
shared cores. It also called stolen time a violation, because the work that piles up during a stall looks like an overload.

## Options

| Option | Why not |
|---|---|
| The stolen time of `/proc/stat` | It counts in 10 ms and over all cores, so it cannot be matched to a period, and would excuse a whole run |
| A monitor thread per core | It preempts the polling worker that it is to measure |
| Elapsed time minus the thread's CPU time | Not built. A worker that waits for its step process would count that as a stall |
| The duration of a poll that found no work (chosen) | It needs one more clock reading per poll, and three when idle. It misses a stall during work, and needs a core per worker |

The measurement errs only towards too few stalls. A miss whose delay has no injected or measured cause is therefore neither excused nor a violation, but
inconclusive. A stall during work shorter than the delay bound still counts as work, so many short ones can look like an overload.

Recordings of deployments have the measurement too, but `check` does not yet call their misses inconclusive.

## Two omissions of `check`

**An actuator node's downtime** has no record, and so counts as neither applied nor missed. That is still open. An attempt counted a period as missed if a replica had recorded it and
had not heard the node. But replicas record `Heard` for no clock request, and so never for an actuator node, and records that were merely lost counted as downtime. They must record that first.

**A former timeline** beyond the end of the new one was left out. An earlier attempt widened the one range of periods, and counted periods that never ran. Those records are now a part of their own.
