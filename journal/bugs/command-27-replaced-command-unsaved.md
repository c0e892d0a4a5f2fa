# A replaced command was reported as not saved

An independent test of dispatch found it. Of 16 commands with one activation, some ended with a hint at a failed disk.

**Cause.** Later commands evicted the record before 3 replicas had written or reported it.

**Fix.** A replica reports a saved later command that outlasts this one, and that counts as saved once 2 replicas have
reported the effect. A command that is evicted before that is still reported as not confirmed.

**Test.** `a_command_whose_successor_is_on_three_disks_counts_as_saved_if_it_took_effect`.

**Cost.** None.
