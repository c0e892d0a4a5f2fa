# The manual's command that copies an incident failed

An independent test of the operator's tools ran the `rsync` line of `docs/incidents.md`, which exited with 11.

**Cause.** `rsync` creates only the last component of its destination, and `incident/` did not exist.

**Fix.** The manual creates it first.

**Test.** None: the command needs remote hosts.

**Cost.** None.
