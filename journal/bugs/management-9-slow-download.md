# One liar delayed `apply` by minutes, or exhausted its memory

- **Found by:** an independent test of cd37a280.
- **Symptom:** with 1 byte every 3 s, `apply` took 200 s. A file of 16 kB whose descriptors named millions of loops took 1.2 GiB (mixed-1).
- **Cause:** each chunk of a file and each page of certificates had its own timeout, and a file's descriptors were parsed before any signature was
  checked.
- **Fix:** a short chunk ends a download. The survey reads all replicas' files once through `read_from_nodes`, as do the readers of certificates. A
  file is parsed only if it has at most 1 MiB more than twice a peer's size, and its descriptors only if the table is signed or a peer has the same.
- **Tests:** `an_unsigned_file_of_one_replica_is_not_expanded`, `commands_work_beside_a_replica_that_sends_an_endless_file_slowly`.
- **Cost:** every survey downloads the files. A signed file that only one replica has and that is far larger than its peers' needs `--from`.
