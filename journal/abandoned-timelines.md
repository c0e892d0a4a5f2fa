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

## What remains

If the fourth has never run beside all three, and starts with only two of them, it cannot be told from the one replica that has a confirmed command. The loop then returns to its state. The same holds
if the third starts over 48 periods late. A later test found that it also wins beside all three if the outage lasts until the clocks have passed its period, because the wait and the filter apply only
to a certificate of the future. That is an open bug. An operator's trip is still safe, because [the actuator node refuses that state](applied-trips.md), and each replica keeps a backup of what it gives up.

`Timeline.tla` does not have these rules, nor those for [steady peers](bugs/core-4-liar-claims-later-time.md), [the saved period](bugs/core-5-last-to-lose-power.md) and
[an isolated replica](bugs/core-6-lagging-timeline.md). Their evidence is the unit tests, real nodes, and 2,500 schedules of each timeline family of the simulator.
