# Overload after a stall

## Problem

With 2,000 loops on 32 cores, or 200 on 4, some runs miss most deadlines although the mean work fits. A run that has fallen behind stays behind.

## What was measured

A temporary counter printed the messages that one replica sent in each period, with 600 `droop` loops on one worker, a quiet liar, and about half of the
worker in use. The host was busy, so these are counts, not timings.

| Period | Sent by one replica |
|---|---|
| Normal | 40 kB: a digest per loop, and commits as masks |
| After the sensor node or a correct replica was stopped for 1 to 5 ms | 250 to 650 kB of statuses, relays, readings and whole votes, for 26 periods. Then normal again |

The first guess was that slots stay open and repeat their ballots, which a backoff would cure. That is wrong: the slots decide every 2 or 3 periods. But each
decides late, and at another time in each replica. The replicas then join different periods in the next slot, so their observations differ although the sources are
consistent. Differing observations need whole values and readings, which takes about three times the normal work and makes that slot late too. The chain ends only
if the worker has that much room.

## Options

| Option | State |
|---|---|
| Drop the `FETCH`es that their senders have outrun, and let a status refer to the recipient's observation | Built; see the entries on recovery ballots. They make a stall cheap while the observations stay equal |
| Back off the ballots of old slots | Not built, because old slots are not the cause |
| After two late decisions in a row, round the next slot's earliest period up to a multiple of 4, so that all replicas join the same one | Not built. It changes the rule that keeps a liar from splitting the replicas ([late-decisions](late-decisions.md)), and needs the swarm's liveness scenarios and a quiet host. It is the next step |
| Size for it | `docs/performance.md` gives the load at which ballots in all loops still fit |
