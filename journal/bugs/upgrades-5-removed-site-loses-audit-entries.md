# Removing a removed site's replicas deleted its audit entries and its telemetry

- **Found by:** An independent test of cd37a280.
- **How it showed:** `apply` and `audit` exited with 0, and the site's confirmed commands were gone.
- **Cause:** Only a shard's incoming member copied those, and a spare has no shard.
- **Fix:** Before `apply` signs the removal of a running spare, 3 members of the first shard copy what 2 spares have of the loops without a shard. Later replacements and repairs already pass those on. If the copy stalls, `apply` changes nothing.
- **Test:** `removed_sites.rs`, for one change and for two.
- **Cost:** That `apply` waits for the copy, and the data counts against the first shard's budgets. Spares that are stopped are not copied; their disks keep the data.
