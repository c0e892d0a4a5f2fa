# A removed loop kept its last setpoints for over 3 periods without a miss

An independent test of cd37a280 found it. It showed only on a loaded host.

**Cause.** The worker handed the device to the supervising thread, which has no deadline, and only that thread signalled the last miss.

**Fix.** The worker signals a miss before it releases the device. For a shard that is removed as a whole, the first worker of the new generation does so.

**Test.** `the_worker_that_releases_the_device_of_a_removed_loop_signals_a_miss` and `a_worker_signals_a_miss_to_the_devices_of_a_shard_that_is_removed_as_a_whole`.

**Cost.** One more call to the device.
