# Deployment and monitoring

## Judging a replica that may lie

The actuator verifies only the votes that it needs, usually the first two. Its records therefore said nothing about the
two slower replicas, and a liar that answers late was invisible.

| Option | Cost on the real-time path | Outcome |
|---|---|---|
| Trust each replica's own report | None | Wrong for a liar |
| Verify all four votes | Twice the verifications | Rejected on paper: they are the actuator's largest cost |
| Record every surplus batch | Twice the vote records | Rejected on paper: it shortens the recording's horizon |
| Record surplus batches in 1 secret period of 8, verify them in the observer | A copy in 1 period of 8 | Chosen |

Peers add a `Heard` record per link and 8 periods. Two peers must agree, so one liar cannot accuse a correct replica.

Wrong guess: that others' evidence alone could decide "safe to stop". It lasts 32 periods, so it outlives a quick restart,
and the next replica could be stopped while the last one was still fenced. The check now also needs each remaining
replica's own claim to vote, which a liar can use only to make the answer more cautious.

## Management over TCP

UDP would need padding or cookies against amplification, and fragmentation for the report of a replica with hundreds of
shards. TCP has neither problem. The response is signed over the request's nonce, with the node's existing key.

## Replacing a key while workers read the keyring

A lock or a reference count would cost every datagram. Each peer's keys instead have a write-once link to their
successor: one load that is almost always empty, no unsafe code, and a small leak per replacement.

## Recording

- The first version buffered up to a second in the process. A SIGKILL then lost the 15 periods before it, which are the
  ones that explain an incident. Each drain now goes to the kernel at once, and is synced each second.
- Copying the checkpoint file into each segment was written and then dropped, when replicas began to record certificates.

## On separate machines

1. `preflight` at 20 ms found one machine with stalls of 17 ms at p99.9 and round trips of 30 ms at p99. It was replaced.
   At 32 ms and a 4 ms bound all hosts passed once. Two later attempts failed, with advice of up to 8.4 ms for the bound.
2. The first rolling restart lost a replica: the new process started while the old one's threads still held the TCP
   port. `status --safe-to-stop` then refused the next restart, as it should. Binding is now retried for 500 ms.
3. The first fault run had 58% stale inputs and scattered misses after the power loss (94,393 of 1,480,400 missed, no
   violation). The power loss had also killed chrony, and `preflight` showed replica clocks 4 to 19 ms off. The run in
   `docs/deployment.md` restarts it. `status` did not show this cause; a clock offset in its report would.
4. That run still had 10% stale inputs, and in its first 400 periods a miss about every 67, with and without a fault. The
   round trips had grown to 7.5 ms at p99 by then. The source of that rhythm was not found.
