# IEC 61850: GOOSE out, GOOSE and Sampled Values in

## The problem

The only standard interface polled every 40 ms, so no real device could use a period of 2 ms, and misses were counted only at the actuator node.

## The library

`iec61850-rs` has codecs that neither allocate nor do I/O. Only they are used.

- **Its 9-2LE quality is wrong.** `PhsMeas1::decode` takes the validity from the highest bits of the word. Wireshark, libiec61850 and open61850 have it in the
  lowest, so an invalid or test sample would have read as good. The gateway reads the word itself, and requires every bit but `derived` to be 0.
- Its subscribers and publishers schedule retransmissions and follow a simulation mode, and the gateway needs neither. A message per period is its own retransmission.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who sends the setpoints | The worker, with one non-blocking call: about 20 us per loop through a veth pair and a bridge | A sending thread would add a wake-up and a second thread that can stall before the deadline |
| Who receives | Threads at normal priority, with a kernel filter on the source address | A worker that drains the socket would let a flood cost deadlines |
| The period | Two `INT32` | `INT64` exists only in counters, and much equipment cannot map it |
| What pins a stream | Source address, APPID, id and `confRev`, under the loop's name | Lists in the loops' order move equipment when a loop is inserted. Learning the first publisher would be inference |
| `confRev` of the output | A hash of the setpoints' names and units | A number in the configuration stays the same when the controller changes |
| Simulated frames | Ignored, as edition 2 prescribes | Invalidating at once would let a test set beside the real device stop the site |
| The sample rate | Declared, and proven by a wrap of `smpCnt`, which takes up to 1 s | Without the proof, 60 Hz at 4,800 samples reads as a perfect 50 Hz at 4,000. Arrival times are too noisy to tell them apart in two cycles |
| SunSpec setpoints beside GOOSE | Refused | That gateway would open the contactor without waiting for the power, which it no longer writes |

A first design let the first sensor node withhold its frames while a stream was lost, so that the second would take over. The replicas
prefer the frame with fewer invalid readings, which does that without losing the alarms of other streams. But GOOSE values stay valid for seconds
behind a cut cable, so the node also watches its interface's link.

## The estimator

It keeps no state but the samples, so two sensor nodes agree, and nothing wrong outlasts a window. It iterates to the frequency at which two successive cycles have
the same positive-sequence phase, and then takes means over exactly one cycle, with linear interpolation at its ends.

| Largest error in 400 random signals of 40 to 70 Hz, with harmonics, unbalance and an offset | Measured | Stated |
|---|---|---|
| RMS | 0.012% | 0.02% |
| Frequency | 0.5 mHz | 2 mHz |
| Power, of the apparent power | 0.006% | 0.05% |

The expected values come from closed formulas for the phasors. A third cycle could have detected some phase jumps, but not one in its middle, and each lost sample
would have cost 60 of the inverter's 100 ms.

On a loaded host, the receiving thread took 5% of a core for one stream with one sample per frame, 30% for ten, and 10% for ten with 8 samples per frame.
The system calls dominate. One thread was therefore limited to about 30 streams, and now each 8 have their own.

## Checks by other implementations

The SCL file passes the schema 2007B4 (checked once with libxml2), `iec61850-rs` and open61850. The library's validator found that `MinTime` must be below `MaxTime`,
which is now 2 periods: the longest time from setpoints to the next miss. No vendor's engineering tool and no real device has been tried.

## A receiving thread that falls behind

With 80 publishers and 8 sites on 4 loaded cores, 5 of 8 sensor nodes had no readings for a minute, and reported that nothing was heard. A thread
now computes nothing for samples that have expired in its queue, and the alarm says that the host is too busy. The test also went from ten publisher
processes to one, so the 16 of 16 passes since do not show the gain of either change alone. Real-time priority was rejected: a flood could then starve a worker.

## The whole site

`examples/iec61850/run_site.py` restarts each of eight nodes twice, the device nodes beside a liar, and then floods them with 100,000 to 170,000 frames a second.
A liar beside a restarting replica would be two faults, so the replicas restart first.

These runs shared 4 cores of an overloaded host, with sleeping workers and the development build. They show that the command works, and not the target.

| Period | Periods | Missed | Longest run | Frames, all decoded by tshark and libiec61850 |
|---|---|---|---|---|
| 10 ms | 13,100 | 0 | 0 | 25,840 |
| 2 ms | 24,250 | 99 | 6 | 46,789 |
| 2 ms | 25,250 | 296 | 6 | 48,549 |

Three runs of the release build at 2 ms, on a quiet host with 32 AMD EPYC cores, each beside a flood of about 250,000 frames a second at its end:

| Periods | Missed | From the tick, us: p50, p99, maximum | Frames, all decoded |
|---|---|---|---|
| 22,750 | 0 | 178, 378, 633 | 44,008 |
| 22,750 | 0 | 213, 412, 877 | 43,946 |
| 22,875 | 0 | 203, 385, 787 | 44,213 |

That is too few periods to show 1 miss per million, and no bridge failed in them.

Five minutes of libFuzzer found nothing, in 1,120,981 inputs for GOOSE and 42,012 for Sampled Values.

## The replay after an expiry stays a limit

| Rule for a sequence that goes back | Why it was rejected |
|---|---|
| Accept it only if its `t` is flagged as unsynchronized, or lies outside the times that were heard | Publishers without a clock often send a fixed, good time quality. Their next restart would stop the site until the sensor node restarts |
| Refuse the states that were heard | A publisher of measurements changes its state every few milliseconds, so any bounded memory covers seconds, and none covers a capture from before the node's start |

Only authentication (IEC 62351-6) tells a replay from a restart.

## The whole site with two bridges

Three runs of `run_site.py` at 7c0ef1f0 on a quiet host missed 1 of 38,250, 0 of 38,500 and 0 of 38,875 periods, which is 9 per million. The miss came 3.7 s after the last actuator node's SIGTERM, and its cause was not traced.
The p50 was 281 to 283 us, against 178 to 213 with one network on another host. All nodes named each of the 12 bridge failures within 2.1 s, and both decoders read every frame.

## Tracing the misses

The question for a machine of its own with 32 cores, for about half an hour: does the whole site miss at most 1 deadline per million, and what causes each miss?
The nodes now record continuously, and the script replays the first misses. Two causes were the script's own. It confined only the tools to the spare cores, so the nodes' other threads
could preempt a worker; that gain was not measured. And it gave each replica 2 workers, although a deployed node takes 3.

These runs used the release build of 7055a201, with a development build as the liar, on an EPYC virtual machine. Two sites do not fit on its cores. The stolen time is a share of all 32 cores, of which 16 or 20 poll.

| Workers of a replica | Runs | Stolen | Periods | Missed | Longest run |
|---|---|---|---|---|---|
| 2 | 1 | 1.2% | 38,250 | 4 | 1 |
| 3 | 17 | 0.2 to 10.5% | 656,250 | 22, or 34 per million | 5 |
| Of those | 14 | Up to 3.9% | 537,875 | 3, or 5.6 per million | 1 |
| | 3 | 6.8, 8.8 and 10.5% | 118,375 | 3, 1 and 15 | 5 |

So the target is missed on that host. 11 of the 17 runs missed nothing, and the p50 was 308 to 374 us. All nodes named each of the 68 bridge failures within 2.2 s, and both decoders read every frame.
Each run ended with 10 s of a flood of about 180,000 frames a second. One of the 10 misses that were explained fell into a flood, beside a stall of 2 ms. All 10 came with a stall that a worker had measured:

| Pattern | Evidence |
|---|---|
| A replica is late while another is down or lies | Its observation or commit comes after 1.7 to 2.2 ms. `replay` then showed only a node's last stall, and now lists each |
| A replica observes after 0.5 to 1 ms, and handles its frames later | Presumably a worker has stalled with the frames that it has read, and another has reported them absent. The recovery ballot then decided after 2.5 to 3.3 ms |
| Both actuator nodes have the votes, and apply nothing | Each was still in the previous period's visit, presumably in its send. Across namespaces, both sends run the equipment's receive path in one kernel, so they can wait for the same stalled core |
