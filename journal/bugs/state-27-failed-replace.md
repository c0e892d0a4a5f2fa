# A failed `replace` left a mismatched key

An independent test of storage under disk faults found it. Each repetition exited with 2.

**Cause.** The key was swapped before the configuration was written, and never put back.

**Fix.** An error restores the key. After a crash, the next run retires the unused key under another name. The key's
directory is synchronized before the configuration.

**Test.** `a_failed_replacement_keeps_the_old_key_and_can_be_repeated`.

**Cost.** None.
