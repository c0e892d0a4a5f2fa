# A guarded rolling restart stopped three replicas

An independent test of the fix of step-9 found it. A slow controller read a limit that was not in its parameter hash, and the limit
changed. `--safe-to-stop` approved one restart after another, and each restarted replica exited with 2 at the end of its trial run.

**Cause.** A replica that had taken its fingerprint from its peers counted as healthy, and passed that fingerprint to the next one.

**Fix.** Until its own trial run has confirmed the fingerprint, a node says so in its report and refuses `controller_build`.
That report makes the stop of another replica of its shard unsafe.

**Test.** `a_stop_is_unsafe_until_the_other_replicas_have_confirmed_their_fingerprints`.

**Cost.** A guarded rolling restart takes one trial run per replica. If that run ends without a fingerprint, the replica blocks
the stop of the others until it is restarted.
