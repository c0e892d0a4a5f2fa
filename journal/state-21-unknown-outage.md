# A timed command runs too long after a reboot with clocks behind (open)

An independent test of the core under load found it. A command of 15 s lasted 20.7 s after an outage of 8 s with clocks
60 s behind.

**Cause.** The replicas cannot tell that from an outage of 2 s with clocks 54 s behind: their disks and clocks show the
same.

**Fix.** None. Ending all timed commands after such a boot would lose confirmed commands after a short outage, and the
manual promises that the outage counts as 2 s. A running device node knows the time, but must not be able to move the
timeline.

**Test.** `known_issue_an_outage_before_a_boot_with_clocks_behind_counts_as_2_s`.

**Cost.** None.
