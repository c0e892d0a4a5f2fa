# An actuator node applied setpoints late while its clock was slewed

An independent test of cd37a280 found it. At chrony's default slew of 8.3%, 15 to 25 of 225 calls were up to 23 ms late, without an alarm.

**Cause.** Linux slews `CLOCK_BOOTTIME` too. The bounds on the replicas' time allow for 244 ppm, and are renewed every 16 periods.

**Fix.** Each node compares its elapsed time with `CLOCK_MONOTONIC_RAW`. A device node widens its bounds by the slew, and asks in every period. A slewed replica
announces that, because the others cannot measure it. Counting on the raw clock instead would have lost the precision that PTP gives the ticks. A fixed allowance of 10%
would have needed requests in every period on all sites.

**Test.** `an_actuator_keeps_the_replicas_time_while_any_clocks_are_slewed`, `an_actuator_whose_clock_is_slowed_counts_no_vote_once_it_may_lag`.

**Cost.** Three clock readings per lane, every Δ/2 on a device node and twice a period on a replica. During a slew, up to 2 requests per period and replica.
