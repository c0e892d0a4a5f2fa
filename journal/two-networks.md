# Two networks

## Problem

With pairs of device nodes, the switch was the last part whose failure stopped a site.

## Options

| Option | Verdict |
|---|---|
| Bonding or PRP below the process | Failover takes many periods, or needs special cards. The nodes could not name the failed link |
| Fail over when a network is silent | Costs the periods until that is noticed, and nothing shows that the spare works |
| Serve both copies, which the protocol tolerates | A late copy is a late hop, and accuses its sender. Copies use up the link's share |
| Send each sealed datagram on both, and discard the second copy after its MAC check (chosen) | No change of the wire format |

## Discarding the second copy

A sliding window of sequence numbers must guess when the sender has restarted, and a delayed network then delivers the former process's numbers between the new ones.
Each link instead has a table of 256 nonces, indexed by their low bits. A datagram is discarded if its slot has the same nonce, or one up to 2^24 later. So a copy of any
delay is discarded, and a restart needs no rule: its random nonces match with a probability of 2^-40. The price is that a first copy which 256 later datagrams have overtaken is lost.

## A switch that floods

A loop in one network repeats datagrams without end. Charged to the link, they would make it look flooded, and its healthy network would be discarded too.
So each first copy gives both networks a credit of 2, each useless datagram costs its network 1, and a network without credit is read only in idle time.

The first version let an idle worker read either network. It could then read only the flooding one, and run the cutoff for frames while those waited in the other
socket: 10 stale inputs in a simulated flood of 100 copies. The network with credit is now always read first.

## The alarm

Probes would test another path than the datagrams', and anybody could answer them. The receiver instead compares what the two networks deliver of the same authenticated
datagrams, so each direction has its own verdict, and a peer that is down raises none. One faulty window of a second is no alarm, because a stalled node discards its backlog
unread. The slowest link, from an actuator node to a replica, has one datagram in 16 periods, which limits the 5 s to periods of 10 ms.

A network that delivers datagrams seconds late made the other look lossy after a start: what was sent before the start arrives only on the late one, as first copies. The first fix
ignored a loss beside a late or repeating network, which needs enough old datagrams for that verdict. Now each network keeps the first nonce of the sequence that it delivers,
and a first copy outside the other network's sequence is served but not counted. Counting it as late failed: if each network delivers another process's sequence, the nonces do not
tell which is older, and both were accused. The cause time would tell, but clock messages carry a challenge there.
At first any datagram continued a sequence. A network that only repeated those of a former process then hid 998 of the other's 1,000 first copies, too many for any verdict. Now only a higher nonce does.

## The management channel

Racing two connections picks a lossy network half of the time, and TCP then waits 200 ms or more for each lost segment. Repeating a whole request could run a change twice at once,
and return the second run's refusal. So the client repeats the request after 50 ms, the server runs the handler once for equal requests, and the first signed response counts.

## The checker

A fault of one network is a kind that the checker does not know, so it excuses nothing. Where faults of both networks overlap, the scenario derives an ordinary link fault, which is not injected.
In the seeded campaign each sender has one impaired network at a time, while a replica lies and the device nodes fail in turn. Seeds 0 to 15 and 100 to 249 missed no deadline, and had no stale input.

## Measurements

200 inverter loops at 2 ms beside a liar, on loopback, with 4 polling workers per replica and 3 per device node. Each cell has three alternating runs of 3 s on an EPYC virtual machine
with 32 cores, whose cores the host held back for 43 to 387 s per round.

| | Before this change | One network | Two networks |
|---|---|---|---|
| p50 in us | 416, 445, 431 | 457, 448, 413 | 531, 546, 498 |
| p99 | 818, 994, 1,010 | 979, 790, 961 | 1,123, 1,081, 1,105 |
| Misses in ppm | 1,723, 1,500, 623 | 5,637, 167, 703 | 3,370, 333, 887 |

So the second network adds about 85 us, and one network is no slower than the noise shows. On loopback a send also runs the receiver's network stack, and each hop has twice as many.
Sending to all peers on network 0 first might hide some of that, but needs a buffer per recipient, and was not tried.

With sleeping workers, and on 4 cores, that host missed 3 to 100% of the deadlines in all three columns, so those runs show nothing about the cost. [The cost of redundancy](redundancy-cost.md) has the CPU time.

## The whole site

`examples/iec61850/run_site.py` has two station bridges. One is down during each restart: bridge 0 forwards nothing, and bridge 1 takes the carrier from its ports. [Its runs](iec61850.md#the-whole-site-with-two-bridges) have the figures.
