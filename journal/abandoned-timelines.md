# A timeline that was ahead can be abandoned

## The problem

Epochs are named by periods, and the highest certificate wins. If three replicas lose their disks and start at an earlier time, the fourth holds a certificate that
outranks all they will ever sign. It [undid a later trip](bugs/core-1-abandoned-timeline.md) at the next power loss.

## Options

| Option | Result |
|---|---|
| The three move past any offered certificate | One replica, or a liar with an old certificate, undoes their confirmed commands |
| Each replica remembers the `RESET`s that it has signed, and ranks by them | A lone signer would let a liar drag the timeline |
| The fourth gives up its epoch beside all three, and the three wait before an offer moves them | Chosen |

## After a long outage

The wait and the filter applied only to a certificate of the future. So it [still won](bugs/reboots-1-long-outage.md) beside all three once the clocks had passed its period.

| Option | Result |
|---|---|
| Ignore any certificate that the three others lack | Rejected on paper: the latest certificate of a single correct replica would lose after an ordinary power loss |
| Ignore it if the three hold earlier epochs | Rejected on paper: their certificates look the same if the power fails just after a `RESET` that one replica has saved |
| Each certificate names the epoch that it continues | Not built: it changes signed and stored formats, and an abandoned `RESET` continues the same epoch as a valid one |
| Ignore it if the three hold earlier epochs, and its period is beyond the replica's saved one by more than saving can lag | Chosen |

The saved period tells whether the certificate was of the future when the replica stopped, which no outage changes. A correct signer of a valid `RESET` has saved a period near it, and so still takes the offer.
The rule only removes a candidate, and leaves the rules for signing as they are. It costs this: if three replicas start from old disks of an earlier epoch, they now prevail over the fourth, as they already did when they started without it.

## What remains

If the fourth has never run beside all three, and starts with only two of them, it cannot be told from the one replica that has a confirmed command. The loop then returns to its state. The same holds
if the third starts over 48 periods late. By the code, it also wins if its period is after the others' certificates, but their saved periods
had come within about 2 s of it, as when they ran without a quorum between two power losses. An operator's trip is still safe, because [the actuator node refuses that state](applied-trips.md), and each replica keeps a backup of what it gives up.

`Timeline.tla` does not have these rules, nor those for [steady peers](bugs/core-4-liar-claims-later-time.md), [the saved period](bugs/core-5-last-to-lose-power.md) and
[an isolated replica](bugs/core-6-lagging-timeline.md). Their evidence is the unit tests, real nodes, and 2,500 schedules of each timeline family of the simulator.
