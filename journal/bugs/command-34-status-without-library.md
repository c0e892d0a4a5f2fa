# `status` and `replace` exited with 2 on a host without the controller's library

A review of the code and an independent test of the operator's tools found it. `dispatch` works on such a host, and its output refers to `status`.

**Cause.** `status` loaded the library to compare the nodes' controller with the file's.

**Fix.** If the library does not load, `status` says so, and takes the controller's names and fingerprint from 2
replicas. `--safe-to-stop` still exits with 2, because the replica could not restart with these files. `replace` uses the
placeholder of `dispatch`.

**Test.** `status_and_replace_work_on_a_host_without_the_library`.

**Cost.** Without the library and 2 running replicas, `status` still exits with 2.
