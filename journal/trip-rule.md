# Only a running actuator process proves that there was no trip

## The problem

Replicas can lose their last steps, and a trip can be among them. [forgotten-trips](forgotten-trips.md) let the actuator node
remember it in the file `stopped_loops`, and later also in a mirror in shared memory. Each review found another way for a file to be
older than the trip: a restored snapshot, a former host, a power loss within the 0.1 s before the write. A full disk did the opposite,
and brought back a trip that had ended. For controllers that declared nothing, the node also guessed which values were trips.

## Options

| Option | Result |
|---|---|
| A permit to run, saved while running | A trip and then a power loss leave the permit on the disk |
| A permit saved on SIGTERM, which is what `stopped_loops` was | A snapshot brings it back after a trip |
| No file: a new process is in the state *unknown* | Chosen. It costs the reconnection delay after a restart of all nodes |

A trip 1 ms before a total power loss leaves the same disks as no trip, so no file can do better.

## What the rule became

**One declaration instead of two.** The first plan kept *provisional* setpoints, which a step gives while it waits for feedback, beside
the setpoints that a new actuator process holds. A new process then had to refuse the provisional ones, so every first start began with misses.
Now they are the same values. Only a new process applies them, and any other signals a miss. The feedback is therefore always what the
device got, and the substitute feedback of the provisional setpoints is gone. So is the query of the controller before an application.

**The node keeps a declared trip by itself.** It used to rely on `write_safe_setpoints`, and held the declared safe values if that
function failed or was slow. The process would then have proved that there was no trip.

**Feedback counts from 8 periods after the epoch's start.** A sensor node forwards a report that is up to 4 periods old, and a frame with
an unconfirmed time can be taken as 4 periods newer. With such feedback the inverter ran on through a trip in a unit test. Real nodes
never showed it, because an epoch change takes 70 periods or more, but nothing promised that.
Having the actuator echo a marker instead would have reversed the meaning of that echo for existing actuator nodes in other languages.

**A loop that has never had a command does not trip on the unknown state.** Otherwise every first start would wait 300 s and ramp for 300 s.
Replicas cannot tell a first start from the loss of all four disks, so that case too gives power at the next command, without the delay.

**A controller with trips but without the new declaration is refused.** Letting the framework wait for feedback on its behalf needs setpoints
that differ from its trip, which cannot be derived. It would also have kept the inverter from acting on an alarm meanwhile.

## What went wrong

- Without the elapsed time, "a lost step may have cleared the stored trip" held at once for a delay under 90 s, and one wrong feedback value
  ended a trip in the random test. The timeline's gap is a condition again; if the timeline has moved, it at worst keeps a trip.
- The first 8 periods of every scenario had mode 4. A scenario's time now starts when each loop has left the unknown state.
- The checker assumed the unknown state in a recording that starts during an outage, and reported the safe values as a violation.

## Costs

An epoch change costs the inverter 8 more misses, and its power then ramps from 0. Without the mirror, an actuator node that crashes beside a
failed disk relies on an old `periods`, as it did after a boot.

| | Deleted | Added |
|---|---|---|
| `stop_marker.rs`, `output_mirror.rs` | 778 | 0 |
| `actuator_devices.rs`, and `last_run.rs` for the restart loop and the downtime | 138 | 107 |
| `trips.rs`, `ride_through.rs`, `actuator.rs` | 221 | 177 |
| The inverter's `protection.rs` | 50 | 73 |

## The three declarations belong together

A test with a C controller on real nodes found that each declaration was optional by itself. With a trip range but the default trip setpoints, `quorumloop trip`
applied the safe values over a held trip, and each new epoch released a latching trip for its 32 skipped periods. With trip setpoints but no range, a miss ended a confirmed trip.

Keeping the step's own trips in the output would not cover the skipped periods. Keeping them at the actuator node would keep a controller from ever clearing a trip with the safe values.
So `check_trips` refuses both controllers, in 14 lines. It cannot know which of two trips is stronger; the manual asks for the strongest.
