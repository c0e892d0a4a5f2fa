# Clocks that continued from their shutdown time stalled three replicas, or revived a command

An independent test of the first clock fixes found it. Two such hosts stalled a restarted third replica for the length of the outage, or took a running one back in time.

**Cause.** A replica followed a single peer forward only if its clock was behind the saved period.

**Fix.** It compares the time of the boot instead: the clock less the uptime, of at most 2 minutes. Following any established peer would let one liar move two correct clocks.

**Test.** `timeline::two_replicas_whose_clocks_stood_still_in_an_outage_follow_the_third`.

**Cost.** A host that boots within 2 s of its last save also distrusts its clock. Two clocks that count only part of an outage are still believed.
