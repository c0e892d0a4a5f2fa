# A trip was unsaved if the file had wrong addresses for two replicas

An independent test of this release's changes found it. The trip took effect, but `trip` exited with 1.

**Cause.** A replica keeps the file's address, under which this host reaches it, unless a later generation has moved it. Only 2 replicas could so report their disks.

**Fix.** After `unsaved`, `trip` asks those 2 for their peers' addresses, and repeats the trip there if any differs. Comparing the addresses first would cost every trip a download.

**Test.** `a_trip_is_confirmed_although_the_file_has_wrong_addresses_for_two_replicas`.

**Cost.** The confirmation takes about 4 s, and the loop counts two trips.
