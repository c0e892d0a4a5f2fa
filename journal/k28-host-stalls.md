# Seven tests of real nodes failed in CI and passed everywhere else

CI kept only the names of the tests and one line number.

**Wrong guesses.** A slow `fsync` failed 78 tests, and 32 tests on 3 cores failed 27, but neither gave that pattern. Stalls by a
real-time process of priority 1 failed none, because the nodes' workers have a higher one. With priority 99, stalls of 20 to 80 ms about
every 0.7 s, and rarely up to 0.7 s, gave four of the seven, one at the same line, and a fifth in a later run. The machine's counters showed much stolen time.

**Causes and fixes.**

- Since evidence-6, `status` exits with 1 after two interruptions in 10 s. So each wait for its exit status 0 had become an assertion about
  deadlines. `wait_for_recovery` requires everything else of a healthy site, as those waits did in 0.3.0, and checks the exit status in each poll.
- Two tests assumed that every replica had finished its own trial run before they slowed it.
- The simulated `fdatasync` failure also dropped bytes that the incident of an earlier miss had synchronized.
- A power bound of 10 kW ignored the documented lead of 20 kW after a miss. It now applies until the first miss.
- Two further tests assumed that a period had a frame, or a decision, and that no earlier incident existed.
- One failure was a bug of the product: [protocol-29](bugs/protocol-29-saved-address-after-early-lookup.md).

The failure of `failing_steps_another_processor_and_an_overwritten_library_leave_the_other_loops_running` did not repeat; it had the same wait.

A failing test now prints the end of each node's log. CI runs at most 12 of these clusters at once, with their files in memory:
the tests inject their disk faults, and a write that the host delays by 1 s raises a correct alarm.
