# The shift for a wrong clock was added to a right one

An independent test of durability found it. After one boot with clocks 2 h behind and one with right clocks, the
timeline jumped by 2 h.

**Cause.** The saved shift did not tell which part only compensated for the wrong clock.

**Fix.** That part is saved too, and a boot takes the earlier plausible shift. A first attempt required the uncorrected
time to have passed the saved one, and failed: an outage that counts as 2 s can leave the timeline ahead of a right
clock. It may now lag by up to 60 s. The correction is dropped after a minute of synchronization.

**Test.** `a_boot_with_wrong_clocks_does_not_move_the_timeline_at_the_next_boot`.

**Cost.** If the clock stays wrong and unsynchronized, an outage longer than its error counts too little.
