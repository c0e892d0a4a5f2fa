# An independent test of `set`, `deploy` and `rollback`

Real nodes at 40 ms ran a C controller with trips, latching values and a configurable conversion, as a library and as a module.

| Find | Cause | Fix |
|---|---|---|
| After `dispatch target=99`, which latches, `set limit=50` made the actuator node apply run mode, while `status` showed the trip | The step writes the setpoints of such a trip, and got the clamped values. A controller with other latching values has the same effect | The switch fails. An offline conversion drops the values, or refuses a pending trip |
| A native conversion that crashed or hung only on a real state cost 4 epochs, one per attempt | Replicas tried only the initial state | They try the saved state |
| After `deploy v2` and an `apply` that named v2, an `apply` of v3 was refused | The state still named v2 as deployed, and a conversion has no artifact | `apply` switches such loops to the configured controller |
| After the upgrade from 8940238b, an `apply` without an edit always exited with 1 | It encoded the same plan anew, and the digest was that of the encoding | The digest is that of the parsed plan |
| No warning named a clamped fallback or a later row of a schedule | | Added |
| `set NAME=default` with an unknown name succeeded under a deployed controller | The client knew only the configured names | The replicas describe them |

**Rejected.** Asking the controller in each step whether the values latch: a module's query can create an instance on the worker, in the period of the trip.

**Remaining.** A native conversion that fails only on a state newer than the saved one still costs epochs, like a step that crashes. With a replica down,
`set` and `rollback` wait 10 s for it, and `deploy` 20 s.

**No find** with a liar and killed clients, concurrent clients, empty and old disks, corrupt artifacts, named and revoked keys, `apply --defer`, `restore`,
and the upgrade with a trip, a timed command and a schedule.
