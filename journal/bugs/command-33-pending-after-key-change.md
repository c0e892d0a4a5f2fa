# A rolling restart lost pending commands after a change of the operator's key

An independent test of dispatch found it. Restarted replicas did not recover commands of the former key, and after 8 of
those they ignored the commands of the new key too.

**Cause.** Recovery verified each command under the present key, and stopped reading a peer's list at 8 failures.

**Fix.** A command that 2 peers hold needs no signature, because a correct replica has verified it. The signature also
bound it to its loop, so each peer now reports the loop's binding. The limit applies only to verifications.

A review had asked the opposite: a pending command outlasts the revocation of its key. It does, for at most 60 s. That
is kept, because a reload must not lose an accepted command, which may be a trip.

**Test.** `restarted_replicas_recover_the_commands_that_were_accepted_under_a_former_operator_key`.

**Cost.** None.
