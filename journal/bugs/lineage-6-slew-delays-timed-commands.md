# Timed commands were late during a forward slew of all clocks

An independent test of 9714d959 found it. During a slew of 8.3%, `--at` and `--until` were up to 0.95 s late by the hosts' clocks.

**Cause.** A replica [takes a forward slew out of its timeline](reboots-3-fast-clock.md). The loop's offset to UTC was then too low, and an offer within 1 s only confirms it.

**Fix.** For 2 minutes after such a slew, a replica offers an *advance*, which raises the offset by less than 1 s too. It is a marked offer, so earlier recordings replay as they ran.
Keeping the gain in the timeline if the peers are slewed too was rejected on paper: hosts slew at different rates, and the votes of the fastest would again not count.

**Test.** `the_time_of_a_loop_follows_a_forward_slew_of_all_clocks`, `an_advance_within_the_tolerance_only_raises_the_offset_and_moves_no_entry`. The script that found it measured delays of 0.04 and 0.02 s, in one run.

**Cost.** During the slew, the time can still lag by 50 ms, the gain of one second, and the clocks' error bound. Each loop has up to one more offer per second, also if one replica alone makes it.
