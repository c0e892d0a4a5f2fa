# After a long outage, an abandoned timeline undid a confirmed command

An independent test of 246f5572 found it, and cd37a280 has it too. One replica kept a certificate from a timeline that had been 20 s ahead. After a power loss of 21 s, all four started from it, although three disks agreed on a command that had been confirmed since.

**Cause.** The fix of [core-1](core-1-abandoned-timeline.md) compared the certificate's period with the current time, which an outage advances.

**Fix.** A replica also compares it with its saved period, and ignores the offer if that had not reached it and the three other replicas hold earlier epochs. [A later rule](reboots-1-two-replicas.md) has replaced that.

**Test.** `beside_an_abandoned_state_two_replicas_wait_and_three_keep_their_commands`.
On real nodes, both variants of the script that found it kept the command, and both lost it without the fix.

**Cost.** No format changes. Three old disks of an earlier epoch prevail over one current disk.
