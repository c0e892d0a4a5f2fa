# Switching a loop's program

## Problem

One new gain needed a restart of all replicas, and a new controller a copy to each host as well. The replicas compared their parameters in the link fingerprint, and a
step process had only those with which it was forked.

## Rule

**The state names the program.** One hash in the state names an artifact with the controller's hash, the parameters, the rollback target and the last values of the file.
A switch is a compare-and-swap command. It takes effect before the step that accepts it, so each step has exactly one controller.

| Question | Choice | Rejected |
|---|---|---|
| What the state holds | One hash and the deployed controller's fingerprint: 40 bytes | Hashes of the controller, the parameters and both rollback targets take 128. The bytes of a command entry would have avoided a migration, but left no room for a larger state, and a controller without fields has none |
| The initial state | It names the file's parameters too | With "0 is whatever is configured", an edit of the file changes results at another time on each replica. Pinning the first values in the descriptor would restart a loop without any state from outdated values |
| An edit of the file | `apply` compares it with the values that the artifact has last followed, and switches to the differences | A comparison of two files cannot be repeated after a crash. Replacing all values would undo each `set` with any unrelated `apply` |
| A larger state | 64 spare bytes | Every step copies them. States of variable size would touch each buffer and each message |
| When the state is converted | Before the step, on the worker, with the limits of a query | After the step, a suspended step would need the conversion when it resumes |
| Parameters in a step process | The slot has the values, and the process derives the limits once | A zygote and a pool for each set of parameters |
| A conversion that crashes | The replicas try it on the initial state before they offer the command | A crash depends on the host, so it cannot count as a failed conversion. In a step it costs an epoch |
| A rollback to a controller that converts nothing | It starts from the initial state, as after lost state, and the client says so | Refusing: an old version rarely knows the state of a newer one |
| Parameters that a state names and the controller refuses | Each step fails alike on all replicas | As a missing artifact, the loop could take neither a trip nor a correction |
| Forking for a deployed controller | A server that is forked at the start | A fork of the replica stalls the workers of all 4 at once |

## Measurements

`scripts/measure-changes --switch --module inverter_module.wasm` repeats `set`, `apply`, `rollback` and `deploy`, and each deployed module is a new one. These are single runs at 20 ms, with a
development build whose client is not optimized, on 4 cores of a host with a load average of 90 to 190. That host misses deadlines without any change, so the misses only compare.

| Changes | Loops | Missed loop periods | Without changes | `set`: median, maximum | A replica's memory in MiB |
|---|---|---|---|---|---|
| 56, beside a liar, with no violation and no new epoch | 20 | 332 of 53,760 | 1,088 of 53,800 | 0.53 s, 0.82 s | 91, then 106 |
| 96 | 4 | 180 of 16,432 | 75 of 25,604 | 0.43 s, 0.96 s | 88, then 110 |
| 1,000, of which 125 compile a module | 4 | 3,145 of 144,076, beside builds and tests | 412 of 26,000 | 0.41 s, 0.92 s | 85, 144 after 500 and 146 at the end |

**The memory does not return to its level.** It stops growing, and the descriptors and threads stay the same, but 130 s after the 1,000 changes it was still 142 MiB. Trimming the heaps once the last
controller had expired left 104 of the 110 MiB of the second run, so that was not kept. [replica-memory](replica-memory.md) separates the shares.

With 200 loops, `set` took 1.4 to 1.6 s there, beside 0.5 s for `dispatch`. With other parameters in each loop it took 10 to 13 s while each program had its own request and sync, and 2.7 to 4.3 s with bundles.
A release build with 200 loops at 2 ms on a quiet host, without a liar or a module, missed none of 5.5 million loop periods in three runs of 30 changes. `set` took 0.62 s at the median and at most 0.65 s.
The cost of the 104 bytes in each state has not been measured by itself.

## Wrong guesses

- **New parameters seemed to need no conversion.** The inverter's state is in per unit, so a rating of 4,200 kW in place of 2,500 would have raised 1,000 kW to 1,680 at the output ramp.
  Controllers now have `adapt_state`. The step itself is unchanged, so the inverter keeps its version.
- **A key's permission seemed to follow from the replica's certified state.** That state can be older than the sender's. The artifact now names the previous controller, and the step checks that.
