# A removed loop kept its last setpoints for over 3 periods without a miss

An independent test of cd37a280 found it. It showed only on a loaded host.

**Cause.** The worker handed the device to the supervising thread, which has no deadline, and only that thread signalled the last miss.

**Fix.** The worker signals a miss before it releases the device. This covers a loop whose shard keeps others. The devices of a shard that is removed as a whole still wait for the supervising thread.

**Test.** `the_worker_that_releases_the_device_of_a_removed_loop_signals_a_miss`.

**Cost.** One more call to the device.
