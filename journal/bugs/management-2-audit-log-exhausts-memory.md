# One replica's audit log exhausted the memory of the others

- **Found by:** an independent test of cd37a280.
- **Symptom:** each correct replica loaded a liar's whole log, and grew by over 500 MiB in 15 s or aborted. Without a liar, a peer that had been down
  for 3 days cost 1.5 GiB (limits-1), and a log of 520,000 commands blocked every replacement (management-4).
- **Cause:** a comparison read fixed windows of 3 days with a limit on the records but not on the bytes, and expanded each range of loops into ids.
  While a peer was down, it read the whole outage again each time.
- **Fix:** windows adapt to 4 MiB for each node, and loops stay ranges. Records are parsed without buffering unknown fields. While a peer is down, a
  second mark in memory follows the others. See [the design](../audit-windows.md).
- **Tests:** `an_oversized_log_costs_its_peers_little_memory_and_hides_no_entry`,
  `a_log_of_many_windows_is_copied_and_printed_once_while_a_replica_is_down`,
  `only_the_members_of_a_shard_confirm_its_loops_and_ranges_stay_unexpanded`.
- **Cost:** in a log of several windows, a replica whose clock is over 60 s off can add marked duplicates.
