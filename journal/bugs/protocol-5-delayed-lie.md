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

**Failed attempt.** A stalled slot dropped its peers' votes every 3 periods instead of every 32, which is below the 4 after which the fault may move. In the swarm's `overload` and
`overload-byzantine`, 44 of 200 schedules then decided nothing for over 130 periods, against none. And a lie could still have spent 40 periods in the network.

**Why no rule closes it on a slow network.** Compare two runs in which replica 0 hears nothing from replica 1:

1. Replica 1 is down. Replicas 2 and 3 are correct, and have received a frame that replica 0 has not. Each hop takes up to 10 periods, so that the messages of replica 2 arrive in the periods 0, 10, 20 and
   so on, and those of replica 3 in the periods 5, 15, 25. Replica 0 must accept that frame, since only their word can show that it is genuine.
2. Replica 1 is only delayed, and no source has sent that frame. The fault moves between replicas 2 and 3 every 5 periods, and each sends its messages of the first run while it is faulty.

Replica 0 receives the same in both, including the answers to any challenge or repeated question, and the present liar adds the second signature to its output. Asking the first sender again
would only make the fault move more often. A rule that tells the runs apart must demand a round trip of under 4 periods, so a loop would stop in every longer overload, which needs no liar at all.
`known_issue_the_votes_of_successive_liars_add_up_within_their_lifetime` shows what remains.
