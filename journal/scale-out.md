# Scaling out on separate machines

The aim was 10,000 loops at the shortest period that a tunnelled network holds. `docs/scaling.md` has the machines and the
results, which are from `952825f`. The search below and the packet counts are from `bf37023`.

## Finding the period

No fault. One window of 10 to 20 s soon after the cold start, unless the row says otherwise.

| Replica hosts | Sites | Period | Missed | Slots with a recovery ballot | Sent per replica host |
|---|---|---|---|---|---|
| 16 | 8 | 128 ms | 95,310 of 783,442 | Over 15% | 266 to 375 Mbit/s |
| 16 | 8 | 256 ms | 0 of 584,257 | About 12% | 118 to 133 Mbit/s |
| 16 | 32 | 256 ms | 41 of 470,862 | 8.4% | 123 Mbit/s |
| 32 | 32 | 128 ms | 10,917 of 938,724 | 8.3% | 127 Mbit/s |
| 32 | 32 | 160 ms | 3,376 of 938,040 | 4.1% | 86 Mbit/s |
| 32 | 32 | 192 ms | 125 of 782,533 | 1.9% | 66 Mbit/s |
| 32 | 32 | 256 ms | 0 of 3,914,244, in five windows | 0.3% | 45, later 38 Mbit/s |

- Wrong guess: that the sensor nodes' bursts caused the recovery ballots. Four times as many sites changed little. The
  share follows loops per host divided by the period: 16 hosts at 256 ms equal 32 at 128 ms. On the one replica examined,
  94% of the late hops came from other replicas, and no socket or queue had dropped a packet.
- Wrong guess: that a period which holds without a fault also holds with one. With 3 replicas every hop is on the critical
  path: 192 ms went from no miss to 5,720 in 19 s.
- 256 ms had no miss in 12 windows of the size comparison, and then four bursts in the fault run, two of them with all
  replicas up. The last coincided with `preflight` on three hosts. The cause of the late hops was not found.
- Each period had one fault run, and all three are reported. Nothing between 256 and 384 ms was tried, nor a fault with
  16 hosts.

## Digests need a quiet network

A start or one differing observation turns readings on for 256 periods. At 0.3% of slots in recovery, the traffic fell
only from 1,144 to about 975 bytes per decision once the first 256 periods had passed, against 710 with digests alone.
Readings make the first round 2.3 times as large, so on a link that is short of bandwidth they may prolong the lateness
that turned them on. That feedback was not tested; a run with a small `readings_periods` would show it.

## Comparing sizes

The machines differ by up to a factor of 2, which would swamp a limit of 20% if the small fleet used only some of them. So
every size used all 32 replica hosts, split into independent fleets. When the host count is a multiple of 4, the round
robin puts each host in one fixed group of 4, so it has 3 replica peers at every size. Other counts were not measured.

All windows lie within the first 256 periods, and so have readings. Later windows of the 256 ms row above gave 7 to 9% more
loops per core. Start-up is noisy: the slowest host took 2.0 s for 1,252 loops, and the two starts with about 2,500 loops
took 2.4 to 4.7 s, which is more than proportional. Those were early starts on fresh virtual machines, so first use of their
memory is the suspect; it was not confirmed.

In the packet count's second window, 3,000 of 187,000 deadlines were missed. Each host stopped its nodes as its own window
ended, up to half a second before the others, which probably explains them. The counts are per decision.

## What broke

Placement, reloads, replacement, merging and checking worked unchanged with 32 sites. At 128 ms on 16 hosts, `status` ended
with "Healthy" while a tenth of the deadlines were missed, because every replica voted. Its last line now totals the recent
misses. The exit status still ignores them: `--wait-s` would otherwise wait out the cold start's misses for 10 s, and fail
on any network with an occasional late hop.
