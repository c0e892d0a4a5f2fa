# Two saved shifts moved the timeline although all clocks were right

An independent test of stored state found it. Two hosts' clocks were set back a day while they ran. After a boot with
right clocks, a timed command expired at once.

**Cause.** Only a clock that was implausible at a boot was in doubt. The two added the day to a right clock, and the
earlier pair follows the later one.

**Fix.** A clock is also in doubt if it is behind those of 2 peers that are nearer to the timeline, or behind the
timeline that an empty disk joins. The next boot then tries the shift without that difference first. Doubting every step
would shorten each long outage after an ordinary correction of all clocks.

**Test.** `a_clock_behind_those_of_the_peers_or_behind_a_joined_timeline_is_in_doubt`,
`two_clocks_that_were_set_back_do_not_move_the_timeline_at_the_next_boot`.

**Cost.** A few comparisons and one atomic store in each visit with clock messages.
