# Only the replicas own the timeline

This replaces the designs of `timeline.md` and of the section "The timeline" in `several-devices.md`.

## Problem

The actuator nodes owned the timeline, the replicas followed a majority of them, and a forward step of 2 wall clocks moved it.

| Case | Before | After |
|---|---|---|
| An actuator node restarts after a leap second, and votes are repeated 1 s late (daemons) | 41 periods applied twice | None; misses until the link heals |
| It restarts 10 s behind, and votes take 5 periods | 741 late applications, no violation | 750 signalled misses |
| One device has a slow link while a replica restarts | 1,250 misses of another device | 0 |
| One device starts an hour ahead (daemons) | Another's command expires, and its pending trip is dropped | No effect |
| An actuator node starts in 2099 (daemons) | The shard stops for good | Its usual 8 misses at a start |
| An outage of 20 s on a shifted timeline (daemons) | A command of 8 s is in force after 21 s | It has expired |

The daemon cases ran with a preloaded library that offsets `CLOCK_REALTIME`. The committed tests on processes edit the file `periods` instead.

## Options

1. **Two numbers: a period counter, and an agreed time of day for commands.** Every signed statement, command and recording would change. Not built.
2. **Replicas own the timeline, and follow forward steps of 2 wall clocks.** A time server's glitch would still expire commands. Not built.
3. **Replicas own it, and it is elapsed time.** Chosen. Periods then *are* real time, so commands and timers need no change. Wall clocks matter only when all
   replicas have booted. The price is a shift that can be negative or part of a period, which a device node without clock messages cannot follow.

`periods` now holds the shift, and the offset from the monotonic clock under the boot id. Without the latter, every quick restart of all replicas would have to skip or wait 2 s.
A lower bound from the uptime was rejected: a disk that moves to a host with 100 days of uptime would skip 100 days.

**Never late.** A bound at the start is not enough. If the replicas' time later jumps by as much as their datagrams are late, old and new bounds overlap, and
every vote seems timely. So each vote datagram has the id of its sender's timeline, in header bytes that devices ignored, and counts only under that id's bounds.

The constants for reports, returns, start-up, ignored requests and alignment are gone, with the rules for majorities of devices. `UNANSWERED_REQUEST_COUNT_MAX` is new.

## What went wrong

- **Nodes took any offset inside the answers' bounds.** Clock offsets can exceed a hop, so devices with good clocks moved in every round. The swarm failed 145 of 4,800 schedules.
  The wall clock now counts if it would have kept the delay bound.
- **A liar steered the timeline through its shift.** With one correct replica's clock stepped, the second highest shift was the liar's, and moved all replicas by 145 us. Only a shift that 2 replicas share counts now.
- **Running replicas followed a wall clock step of 140 us,** because it fitted the bounds. Each move changes the id, and 3 moves in one period cost a deadline (`device-clocks`, seeds 175 and 196).
  The wall clock now replaces only an estimate.
- **The swarm's sensor and network ignored shifts by part of a period,** which accounted for most of its remaining failures. They now use each node's actual ticks.

## Limits

- If all replicas lose their disks and start behind the old timeline, a running actuator node refuses the repeated periods until they have passed or it is restarted.
  Before, it would have restored the timeline. It could prove its last period with 2 signed votes, but that was not built.
- If all hosts boot with clocks that are behind, the outage counts as 2 s, and a later correction does not add the rest.
- The checker and `export` reject times past 2079.

## Tests changed or removed

| Test | Change |
|---|---|
| `protocol/timeline.rs`, all 11 | They tested the owner and the follower. 18 tests of the new rules replace them |
| `protocol/actuator.rs` | The jump is injected directly; 2 tests are new |
| `clocks.rs` in `simulation`: leap second of other periods, clocks ahead together, any set of clocks | They allowed 2 to 60 misses, and now none. The timeline must not jump |
| The same: a restarted replica that does not know the shift; a sensor node on its wall clock | The cut links are now those to the replicas, which have the time |
| `several_devices.rs`: an actuator ahead alone, most actuators ahead, the next tick, a missed jump (2) | They expected devices to miss for, or move, each other. Each now requires isolation, or a rejoin without any actuator |
| `checker/clocks.rs`: a timeline that goes back | Replaced by lateness from the voters' tick. An actuator may now go back, and is judged by elapsed time |
| The same: a silent actuator; replay across a jump | The silence is now also an unexplained miss. The jump comes from a start without disks |
| `allocation.rs` | The monotonic clock jumps too, because a wall clock step no longer restarts a loop |
| `processes/faults.rs` | A stepped replica must keep deciding instead of rejoining, and steps of all clocks may cost nothing |
| `deployment/timeline.rs`: old checkpoints | It also simulates a boot, because a restart alone now keeps the offset |
| `status.rs`: an actuator ahead of its shard | The warning is gone, and all its loops must be controlled |
| Python: replicas follow an actuator | Devices follow the replicas. Its variant with a sensor node on the wall clock remains only in `simulation` |
| Swarm | Misses may repeat their numbers in the timeline scenarios; applications may not. "Never late" is judged from the voters' ticks. The cut is between all nodes' clock messages, and the actuator restarts beside any number of replicas |
| Checker | No clock step excuses a miss. A bad link from an actuator node, or its own flood, now counts against its own loops on any timeline |
| Mutations | 12 of the old rules are replaced by 15. `one-voting-loop-ends-fence-guard` survived 1,500 schedules, and now has a test instead of a seed |
