# A delayed lie and a later liar got a forged reading applied

An independent test of the data path showed it on real processes. One replica sent a false `DECIDED` for a slot 300 periods ahead, and was
restarted. The network delivered it when a second replica sent the same, and the forged reading was applied.

**Cause.** A message was dated by its arrival, and nothing bounded its time in the network. A date from the sender cannot, because a liar writes it.

**Fix.** Each clock answer between replicas carries a challenge: the period on the sender's monotonic clock, with a keyed hash. Messages and
checkpoints must return one of the recipient's last 40 periods. The clock token could not serve, since later tokens follow from an earlier one. The challenge
takes the fingerprint's place in the header, and is taken only from an answer with the right fingerprint. At first it was renewed only
every 16 periods. The campaign (`outage` 30) showed one expire 11 periods after a pause had ended, so a replica now repeats an unanswered request once it hears the peer.

The campaign had kept two accomplices 36 periods apart. Without that allowance, 19 of 400 seeds of `moving-fault` failed, because an offered certificate
vouched for 8 periods and the fault may move after 4. It now vouches for 3, and none fails.

**Tests.** Seeds 10 and 17 in `every_family_passes_its_first_seeds`, `device_input::a_replica_drops_a_delayed_datagram_that_is_dated_for_its_arrival`, and those in `challenges.rs`.

**Cost.** A division and a comparison per datagram, and one hash per clock message. After a start, or a pause or partition of over 24 periods, a link
needs one exchange of clock messages before it carries votes. A link whose round trip exceeds 24 periods loses datagrams. A lie that
the network delays by under 40 periods, or that waits in a stalled slot, can still combine with a second liar's.

**Why it stays.** Shorter lifetimes cannot reach the 4 periods after which the fault may move, because a loop must still decide with hops of 5 periods, and a delayed lie looks like a slow vote. Asking the first sender again
after the second has voted would prove that both stood behind the value at once, under any delay. That adds round trips to every rule that counts 2 peers, also within a contested period, and has not been built.
