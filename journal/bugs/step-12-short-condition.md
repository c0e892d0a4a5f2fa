# A short condition raised no alarm

An independent test of users' controllers found it. Of 12 critical conditions of 100 ms, 9 were in no log.

**Cause.** Each checkpoint overwrote the mask that the log samples every 500 ms.

**Fix.** A condition stays published for 30 s from its start. If a command ends it, that time is 1 s, so that a reset shows promptly.

**Test.** `a_condition_is_published_for_30_seconds_from_its_start_or_for_1_second_if_a_command_ends_it`.

**Cost.** 528 bytes per loop, and one parsed header per certificate.
