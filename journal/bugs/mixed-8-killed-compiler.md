# A killed compiler stopped a node for good

- **Found by:** An independent test.
- **How it showed:** The process that compiled a starting node's module was killed once, as the kernel does when memory is short. The node exited with 2, which no unit restarts.
- **Cause:** Every error of loading a module was a text, and counted as a defect of the file.
- **Fix:** The error says whether the host has failed: a signal from outside, or a failed system call. The node then exits with 75. A compiler that exceeds its own limits still refuses the module.
- **Test:** `a_node_whose_compiler_is_killed_exits_with_the_status_for_a_restart`.
- **Cost:** None.
