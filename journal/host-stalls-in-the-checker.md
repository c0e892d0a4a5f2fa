# Who caused a delay

## Problem

`run` excused every miss after a late hop, unless a worker with busy polling had recorded enough work to explain the hop. So it excused the nodes' own load on
shared cores. It also called stolen time a violation, because the work that piles up during a stall looks like an overload.

## Options

| Option | Why not |
|---|---|
| The stolen time of `/proc/stat` | It counts in 10 ms and over all cores, so it cannot be matched to a period, and would excuse a whole run |
| A monitor thread per core | It preempts the polling worker that it is to measure |
| Elapsed time minus the thread's CPU time | Not built at first. A worker that waits for its step process would count that as a stall |
| The duration of a poll that found no work (chosen) | It needs one more clock reading per poll, and three when idle. It misses a stall during work, and needs a core per worker |

The measurement errs only towards too few stalls. A miss whose delay has no injected or measured cause is therefore neither excused nor a violation, but
inconclusive. A stall during work shorter than the delay bound still counts as work, so many short ones can look like an overload.

## Stalls during work, and on shared cores

One default `run` on a quiet host then reported a single miss as a violation. Its report was not kept, so the cause is inferred.

- Simulated stalls at every preemption point, checked as if they were a real run with nothing measured, gave 2,124 misses in 12 runs and no violation. Nor did 6,013 misses
  of real threads that a signal stopped at any instruction. So large stalls leave a late hop.
- On real processes with busy polling and a slow step, beside a competing real-time thread, 716 of 3,023 and 459 of 2,813 misses had the cause `overload`. The stall had hit a worker during
  its work, so it was not measured, and the step that it delayed seemed to have waited for a worker. A load or another loop's slow step excused these; without either, such a miss is a violation.
  That is the likely cause, but no run here gave the violation itself.
- Sleeping workers measured nothing: all 5,125 misses of 4 runs with 3% of 4 cores taken were inconclusive, and the verdict did not mention the host.

| Change | Result |
|---|---|
| A polling worker compares a long iteration with its CPU time. That is off with step processes, which run in its place | `overload` fell to 0 of 9,975 and 34 of 9,084 misses, on a machine whose load varied between the runs |
| With other polling, a thread of the highest priority on each core measures how late it wakes | None of 2,018 misses was inconclusive, and the verdict gave 283 ms for about 300 ms that were taken |
| Without that privilege, `run` prints the stolen share of `/proc/stat`, which excuses nothing | |

The first version read the CPU time every 2 delay bounds. Two runs then missed 3 times as many deadlines as the former binary, but 3 alternating pairs with a switch showed no difference above the noise.
It now reads it only after a long iteration, and every 20 ms. A core's stall is no delay by itself, or any stall of a large machine would excuse an unexplained miss.

What remains: a kernel without paravirtual time accounting counts stolen time as the thread's, and if real-time workers use up a core's real-time budget, the throttling looks like a stall of the host.

## Two omissions of `check`

**An actuator node's downtime** has no record, and so counts as neither applied nor missed. That is still open. An attempt counted a period as missed if a replica had recorded it and
had not heard the node. But replicas record `Heard` for no clock request, and so never for an actuator node, and records that were merely lost counted as downtime. They must record that first.

**A former timeline** beyond the end of the new one was left out. An earlier attempt widened the one range of periods, and counted periods that never ran. Those records are now a part of their own.
