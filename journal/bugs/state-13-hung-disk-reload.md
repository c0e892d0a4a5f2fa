# A reload beside a hung disk blocked the main thread

An independent test of storage under disk faults found it. After SIGHUP the actuator node raised no alarm and ignored
SIGTERM.

**Cause.** The main thread waited for room in the recorder's queue.

**Fix.** The thread that drains the records passes the configuration on, and retries. A stop also gives up on the disk:
after 5 s for checkpoints and `stopped_loops`, and 10 s for the recording.

**Test.** `a_node_starts_reloads_and_stops_beside_a_hung_disk`.

**Cost.** A slower disk loses the last write, which is logged.
