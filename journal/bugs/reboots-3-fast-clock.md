# Beside a stopped replica, a forward slew of another's clock cost most deadlines

An independent test of 246f5572 found it, and cd37a280 has it too. With one replica down, chrony's default slew on another cost 82 to 97% of the deadlines while it lasted.

**Cause.** The slew also speeds up `CLOCK_BOOTTIME`, so that replica's timeline ran ahead. An actuator node counts no vote of such a timeline, and a replica that only two peers contradict goes back only after 48 periods.

**Fix.** A replica already measures its slew against the hardware clock. It now subtracts a gain from its offset, and keeps its timeline id, because that restores the time which the others know.
Moving back at once by the usual rule would have changed the id in nearly every period, and each change costs a round trip before the votes count again.
A gain of over 1/8 of the elapsed time is a suspension of the host, and stays.

**Test.** `the_votes_of_three_replicas_count_while_any_of_their_clocks_are_slewed_forward`, `a_replica_counts_the_time_for_which_its_host_was_suspended`. The script that found it had no miss in 500 calls.

**Cost.** During a slew, a replica reads its clocks every Δ/2 instead of twice a period. If several are slewed, their shifts can then differ by Δ/8, so the nodes take their ticks from round trips instead of the wall clock.
