# A fingerprint depended on `ulimit -n`

An independent test of the fixes left it as a lead, and the test below showed it. A step that leaks a descriptor got another fingerprint on a host with a lower limit, so its replica refused its peers and its stored state.

**Cause.** The trial run met the limit at the same step in each attempt, and took that for a crash of the controller.

**Fix.** Exhaustion is a failure of the host. Every 32nd step starts from the initial state, so a new process resumes there with the digest so far. If 32 steps exceed
the limit, the run gives no fingerprint.

**Test.** `the_fingerprint_of_a_leaking_step_does_not_depend_on_the_limit_on_open_files`.

**Cost.** A node exits with 75 if 32 trial steps exhaust its host's memory, threads or descriptors.
