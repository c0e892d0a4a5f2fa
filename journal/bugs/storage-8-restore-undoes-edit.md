# `restore` undid an applied derating on loops that had any `set`

An independent test of cd37a280 found it. Such a loop returned from 1000 to 2500 kW, and its neighbour did not.

**Cause.** `restore` kept the backup's program, and never followed the file.

**Fix.** `restore` derives each program as `apply` does, adapts the state, and signs both into the start state, so that it also holds for stopped nodes.

**Test.** `a_restore_gives_every_loop_the_edits_since_the_backup_and_adapts_its_state`.

**Cost.** `restore` loads the backup's controllers on the workstation.
