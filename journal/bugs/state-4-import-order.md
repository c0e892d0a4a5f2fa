# An import lost to an older state

An independent test of the operator's tools found it. After a move, an undo and a second move, a confirmed stop became
200 kW.

**Cause.** The first loaded state with any command won.

**Fix.** The state with the latest command wins, and then the latest checkpoint. The checkpoint alone would not do,
because a returning host may have run its outdated state. A host without a file backs up an empty one, so the undo
covers it. One file cannot show that its replica missed a command, so it suffices only if that replica stopped in order
within about 100 periods after the loop did. Otherwise a second file or a `carry_over` line is required.

That left a replica that missed a whole run, and an independent test showed the same for one that lagged at the stop.
Always requiring two files would refuse the procedure of 0.3.0 in its ordinary case. So each former replica keeps the
effect time of the moved loop's newest command, and the importers of one file ask for it. They propose no older state
than the second lowest answer, and none without 2 answers, so one faulty replica can neither confirm nor block it. The check is at the first epoch and not at the
process's start, because two hosts can be each other's former replicas. It is stored, since the import is deleted.

An independent test broke the first version in three ways. It took the lowest answer, so one former replica with an old
disk confirmed the file. An import of a waiting replica's file dropped the doubt; it is now inherited. And a second file
that was imported at a later start did not count.

**Test.** `the_latest_command_wins_among_the_own_file_and_all_imports`,
`the_file_of_a_crashed_replica_needs_a_second_one_or_a_decision`,
`a_single_import_counts_once_two_other_former_replicas_confirm_it`,
`an_unconfirmed_import_stays_so_in_a_copy_until_the_file_of_a_second_former_replica_is_imported`,
`a_single_import_that_lacks_a_command_from_a_later_run_does_not_start_its_loop`.

**Cost.** A move after a crash, after stops one by one, or away from hosts that all leave, needs two files or the line.
With one file, the loop starts only once 2 other former replicas run.
