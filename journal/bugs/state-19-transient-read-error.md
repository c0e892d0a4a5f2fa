# A transient read error ended a node for good

An independent test of storage under disk faults found it. EIO on the configuration, the key or the library gave status
2, after which systemd does not restart.

**Cause.** Those errors were not classified.

**Fix.** A system error other than a wrong path or permission gives 75, also for an import.

**Test.** `a_read_error_at_a_start_is_transient`.

**Cost.** None.
