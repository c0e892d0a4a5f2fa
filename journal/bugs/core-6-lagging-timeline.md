# Three correct replicas never resumed if one was behind in time

An independent test of cd37a280 found it. One had restarted, and the fourth was down.

**Cause.** The two that were ahead stayed tentative without the third, and could not go back below their logs. The third followed tentative peers by only what a boot explains.

**Fix.** A replica that no peer has been near for 5 rounds of requests follows 2 tentative peers. Offered certificates also count while all its voting loops are stalled.

**Test.** `a_replica_that_is_behind_follows_two_peers_that_cannot_go_back`.

**Cost.** Two tentative replicas that share a wrong clock can move an isolated third forward, if they cannot go back.
