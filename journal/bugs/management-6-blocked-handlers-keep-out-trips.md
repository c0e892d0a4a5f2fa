# Blocked requests used up the connections that `trip` needs

- **Found by:** an independent test of cd37a280.
- **Symptom:** after a few runs of `telemetry` against a history whose reads block, or of `apply` against hung disks (storage-11), `trip` reached no
  replica.
- **Cause:** all requests shared 8 connections per client address. A thread that waits for a disk cannot be cancelled, and kept its connection's share
  after the client had left.
- **Fix:** a connection moves to the pool of its request's name as soon as that is decoded. Submissions that name an artifact have their own pool,
  since they read the disk. A full pool closes the connection, which clients already treat as busy. A list of the handlers that can block was
  rejected: the next handler would be missing from it.
- **Tests:** `blocked_requests_keep_out_no_other_kind`.
- **Cost:** one address can now hold 8 threads for each kind of request, instead of 8 in all.
