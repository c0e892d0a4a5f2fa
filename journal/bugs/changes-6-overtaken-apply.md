# An `apply` set unsigned or outdated parameters

An independent test of cd37a280 found it. One that gave up reverted a later derating, or set an edit that nobody had signed.

**Cause.** Its last step read the file again, and did not ask what the replicas ran.

**Fix.** That step uses the configuration that it has signed. After reading the loops' programs, it requires that 2 members of each shard run a file with those values.

**Test.** `an_apply_sets_neither_an_unsigned_edit_nor_values_that_a_later_apply_has_replaced`.

**Cost.** One more download of the file, if a loop needs a switch.
