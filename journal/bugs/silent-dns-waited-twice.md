# A command waited twice for a silent DNS server

The test `a_silent_dns_server_blocks_neither_a_start_nor_a_stop` found this regression of the fix of commands-6: `dispatch` took 12 s instead of 6.

**Cause.** A command now first compares its file with the replicas', and each request waited 6 s for the same pending lookup.
The first guess was that only a trip's repetitions took that long, and that the test was outdated. An ordinary command took as long.

**Fix.** The timeout counts from the start of the lookup. The test is unchanged.
