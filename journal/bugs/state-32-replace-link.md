# `replace` detached a symbolic link and reset the mode

An independent test of the operator's tools found it. The link's target kept the revoked key.

**Cause.** The new file was renamed over the given path.

**Fix.** The target is replaced, with its mode, and its owner where that is permitted.

**Test.** `a_replacement_edits_the_target_of_a_symbolic_link_and_keeps_its_mode`.

**Cost.** None.
