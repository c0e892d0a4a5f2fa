# An I/O error or a read-only disk kept a replica down

An independent test of durability found it. Every start ended with status 75, although the peers had the state.

**Cause.** Each read error, and a missing directory, was fatal.

**Fix.** After three failed reads the file counts as lost, and is renamed before the first write. A node runs without a
directory that the disk fails to create.

**Test.** `a_replica_votes_and_keeps_a_file_that_it_cannot_read`.

**Cost.** A directory that is created later is not locked.
