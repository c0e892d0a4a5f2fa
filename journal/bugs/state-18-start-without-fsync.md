# A slow `fsync` delayed or blocked a start

An independent test of durability found it. A replica with a corrupt file or an empty directory did not start on a hung
disk.

**Cause.** The start synchronized the directory's ancestors, the backup, the new file and `first_loop`.

**Fix.** A replica's start writes no file. Its disk thread does all that before the first checkpoint. A device node
writes `first_loop` at once, and synchronizes it on a thread.

**Test.** `a_replica_starts_with_a_corrupt_file_or_an_empty_directory_on_a_hung_disk`.

**Cost.** None.
