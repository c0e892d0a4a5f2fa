# Binding stored state to a loop, a controller and a period

## Problem

A checkpoint was signed over the cluster id, the loop's number and the state's bytes. After a restart of all nodes, one more
loop in the first site gave it the second site's command of -2,000 kW, a reordered state gave a setpoint of 14,889,003,000,
another state size dropped the state silently, and a longer period left the checkpoints in the future for good.

## Where the binding goes

| Option | Verdict |
|---|---|
| A header in the checkpoint file only | Protects a replica from its own disk, but not from a peer that kept an old certificate. One forgotten disk would still spread |
| A field in the signed statement | Changes the protocol's types and every place that builds a statement |
| An implicit signing context | No bytes, but a receiver must try each context, and a failed verification empties the link's budget |
| 8 bytes at the end of the state | Chosen. The signed digest covers it, the protocol does not know of it, and a foreign state is rejected before any signature is verified |

The file has the header as well, because a hash cannot say what differs or how to convert.

## Converting

Re-signing at start would need 2 replicas with the same checkpoint, and the four disks generally differ. So a replica opens
old certificates, its own and its peers', under the layouts on its own disk, and the next epoch certifies the converted
state. A replica with an empty disk knows no earlier layout and follows the others.

A replaced key is one more earlier layout. A list of retired keys in the configuration was rejected: a stolen key would stay
valid until someone edits the file. Now it lapses per loop, at the first new certificate.

The operator's decision is in the configuration, not in a command that rewrites a file, because all replicas must convert
alike. Keyed by the former settings alone, a line left in the file would decide a later, different change from the same
settings, so the key hashes both.

Carrying a changed controller's state by default whenever its size is equal was rejected: a changed gain and a reordered
state look the same from outside. Resetting by default would clear a latched trip.

Two faults showed only on real processes. The code that publishes saved commands read the state from the end of a
certificate, which crashed every replica on a version 1 file. And after `"commands"`, a loop without a command has exactly
the initial state, which raised the alarm for lost state.

## The trial run

| Option | Verdict |
|---|---|
| A hash of the executable | Every build would be another controller, which ends rolling upgrades |
| A closed loop with the plant | Realistic inputs, but a plant need not be bit-exact across hosts, and editing it would change the fingerprint |
| 1,024 steps on synthetic inputs | Chosen. A controller that ignores implausible readings names typical ones |

Synthetic readings can reach a crash or an endless loop that real ones never do, and a controller that worked must not fail to
load. The steps therefore run in a forked child. The test detects a gain of 0.5 against 0.5001, a limit of 100 against 99.9, an
age limit of 10 against 11, a timer of 30 s against 60 s and a reordered state. A threshold that moves between two sampled
values goes unnoticed, so the version remains the rule.

## Recordings

A segment now names its controller, and the tools split a deployment's recordings into parts with equal settings. For
version 1 recordings, whose state hashes cover another layout, keeping the old state layout and the old inverter as a second
execution path was rejected. Their certified states are converted, and only the setpoints are compared.

## Code that relies on loop numbers

State follows a loop's name, but device constructors and `Input::loop_id` still got the number. With one more loop in the
first site, a table by number drove the neighbour's hardware or used its parameters, and only a log line said so.

| Option | Verdict |
|---|---|
| Numbers that never move | Shards are ranges of consecutive numbers, in the wire format too |
| Give code the number that the loop first had | Two loops can then share one, a new host cannot know it, and a corrected table becomes wrong |
| Refuse every renumbering | Stops deployments in which nothing depends on a number, such as the inverter's |
| Refuse where code is given the number | Chosen. A device node knows which constructor was used. For a controller, 64 trial steps per moved loop under both numbers decide |

A device node on an empty disk has no earlier number to compare with, and the trial misses a use of `loop_id` in a branch
that it does not reach.

A new host without a file starts an arriving loop from the initial state, while the former replicas refuse and ask for an
import. That import was then skipped and deleted, because the host had a certificate of its own. It now wins unless the
host's state has a command.
