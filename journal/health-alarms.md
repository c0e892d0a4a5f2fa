# Silent failures: alarms, simulated devices and reloads

## Problem

Tried as an operator would, a site sat at 0 kW with NaN readings or without feedback while `status` said Healthy. A latch
read as "0 of 4 replicas are voting". Simulated readings drove a real actuator, a stopped actuator left its outputs on, and
SIGHUP logged "reloaded" for settings that it ignored. `--safe-to-stop` approved a restart beside an equivocating replica.

## One table of alarms

Each condition had a field in the report and hand-written code in the log, `status` and the metrics, so a new one was easy
to leave out of one of them. Now it is a row in `alarm.rs`, and two generic alert rules cover every row.

## Stale input

| Option | Why not, or why |
|---|---|
| The sensor node counts its NaN readings | Blind to late frames, to implausible readings and to sensor nodes in other languages |
| Ages from the certificates that replicas already record | No new record, but one per 512 periods: 10 s at a period of 20 ms |
| **Ages from the replicated state, once per checkpoint interval** | It is what the controller sees, so every cause counts |

One limit for all channels does not work: the inverter stands by after 100 ms without a voltage, but accepts a cell
temperature of 3 s. So the controller states the limit per channel. The metric and the alert are per channel, so that a
channel which is always stale does not mask another.

## Clocks

The kernel's `STA_UNSYNC` flag was rejected without a trial: it concerns one host's time source, not the offset to its peers,
which is what costs deadlines, and a deployment on one machine needs no synchronization. Late hops cannot tell an offset from
a slow network. Nodes therefore send the probes of `preflight` to the replicas, and subtract half the round trip before
they compare the offset with the limit, so that load cannot raise the alarm.

## Simulated and real devices

An actuator node written from the wire format checks nothing new, so the simulated sensor node must be the one that
refuses: it sends frames only while it gets feedback of a kind that only a simulated actuator node sends. A key in the
configuration would have needed an edit of every existing file, and could differ from the program that runs.

The replicas still hold the last simulated readings when a real actuator node replaces a simulated one. The first design let
the sensor node announce itself to the actuator node after its frames. The test on real processes then saw one period of
732 kW: votes were read before the announcement. A real actuator node now applies nothing in its first 8 periods.

## Liars and `--safe-to-stop`

An equivocator signs the right setpoints, so the actuator cannot see it. Proof of a lie is not enough either, because a liar
that withholds its commits leaves none. What a stop needs is that the other three can form a quorum, so each replica reports
which peers committed the decided values. A replica that behaves until the stop cannot be detected by any check.

## Reloads

Comparing typed fields missed every key that somebody forgot to list. The comparison now runs on the TOML tables, so an
unlisted key needs a restart and says so. Refusing a whole file because of one such key kept a replaced operator key
valid, so a reload applies what it can.
