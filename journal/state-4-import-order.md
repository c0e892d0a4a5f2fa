# An import lost to an older state

An independent test of the operator's tools found it. After a move, an undo and a second move, a confirmed stop became
200 kW.

**Cause.** The first loaded state with any command won.

**Fix.** The state with the latest command wins, and then the latest checkpoint. The checkpoint alone would not do,
because a returning host may have run its outdated state. A host without a file backs up an empty one, so the undo
covers it. One file cannot show that its replica missed a command, so it suffices only if that replica stopped in order
within about 100 periods after the loop did. Otherwise a second file or a `carry_over` line is required. Still open: all
replicas stop together, three run again and confirm a command, and only the fourth one's file is imported. An
independent test showed the same for a replica that lagged at the stop. Always
requiring two files would close that, but would refuse the procedure of 0.3.0 in its ordinary case.

**Test.** `the_latest_command_wins_among_the_own_file_and_all_imports`,
`the_file_of_a_crashed_replica_needs_a_second_one_or_a_decision`.

**Cost.** A move after a crash, or after stops one by one, needs two files.
