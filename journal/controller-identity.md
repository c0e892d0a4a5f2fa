# A controller's identity, without a trial run

**Problem.** The fingerprint covered the results of 1,024 synthetic steps. A panic under a lock made all later steps fail alike, so two control laws
got one fingerprint. A rejoin waited for the run: 256 to 302 periods with a step of a tenth of the period. To avoid that, a replica borrowed its peers'
fingerprint and voted before it had confirmed it.

| Option | Result |
|---|---|
| A new process after each panic, and a cache of fingerprints | A third patch. The run still misses every branch that it does not reach |
| The declaration only | Two builds with a forgotten version would vote together |
| The executable in the fingerprint | Each rebuild would orphan the stored state, and a workstation would need the hosts' executable |
| **Two hashes** | Chosen |

**Rule.** The *fingerprint* is the declaration, with the file of a module or a library. Stored state, commands and recordings are bound to it. The *code hash* adds
the executable of a Rust controller, or a module's rule version, and replicas refuse peers with another one. `IS_IDENTIFIED_BY_VERSION` and C's `parameter_hash`
declare that the version suffices, which allows a rolling upgrade. The commit deleted 1,115 lines and added 402.

**What is lost.** If all replicas of a native Rust controller, or of a library with a `parameter_hash`, restart with a changed law under the old version, they now keep the
stored state. The trial run usually noticed that. A native controller's input from outside its parameter hash is now an assumption, and is no longer detected at a start.
A module has neither weakness.
