# The manual's script check passed beside a revoked key

An independent test of the operator's tools left one replica without its reload after `replace`.

**Cause.** The manual recommended `--safe-to-stop`, which does not examine the named replica.

**Fix.** It now has a script test the warnings of all nodes in `status --json`. `--safe-to-stop` also [compares the keys](evidence-34-lossy-link.md) of the other three.

**Test.** None of its own: the warning about a node's keys already existed.

**Cost.** None.
