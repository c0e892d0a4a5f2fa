# The IEC 60870-5-104 gateway

## The problem

A control centre could neither send a setpoint nor read a measurement without a program of its own.

## The library

The crate `iec104` 0.6.0 was read, and not used. Its server closes a connection that has not sent STARTDT within t1, so a standby connection needs traffic of its own. It starts
its sequence numbers anew after STOPDT, and does not say which events the peer has acknowledged, so a lost connection loses alarms. It answers a broadcast interrogation with the address 65535.
Its codec alone would add snafu, async-trait, tracing-error and tokio's macros to every build, for 13 message types. It also fails on an unknown cause, to which the standard requires an answer.
The gateway's own link layer and codec have about 400 lines, do no I/O, and add no dependency.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| A setpoint has one value, and a command several | The others keep the values in the state that the command replaces | The gateway's own memory: after its restart, or an operator's standby, a power setpoint would have started the inverter |
| Control centres send only changes | The gateway renews the command while that control centre is connected | Requiring repeats. A permanent command that is withdrawn at the loss would survive a crash of the gateway |
| A renewal must not override an operator | Its values are computed for each attempt, from the state that the attempt names | Reading first and then dispatching: the client repeats a command that another has preceded, so the gateway would have overwritten that one and renewed its own for good |
| After the gateway's restart | Nothing is renewed, and it sends the end of initialization | Adopting the command in force: the state does not say which control centre has sent it |
| Addresses | Declared by name, in a file that `--example` writes | Computed from ids and the order of the channels, which a change would move silently |
| The answer to an interrogation | With time tags by default | The standard has none there, and that was the first version. c104 then dropped every value and kept its initial 0 with a good quality |
| Events for an absent control centre | Alarms in order, and each measurement once | One queue: noise in the measurements would displace the alarms |
| Measurements | A request for the samples in the replicas' memory | `status` has two channels and no UTC. The history can be off, and reads the disk |
| A site with many loops | Points per loop | One setpoint per site needs a rule that divides the power, which is a plant controller's job |

## Measured

Development builds on 4 cores of an overloaded host, at a period of 40 ms, with the six nodes on the same cores. They show the scaling, and no target.

| | 1 loop | 200 loops |
|---|---|---|
| Points on interrogation, and its duration | 25 in 7 ms | 5,000 in 180 ms |
| One setpoint per loop, until the last confirmation, three times | 0.37, 0.33, 0.31 s | 1.26, 0.98, 1.81 s |
| The gateway's share of a core with a renewal every 3 s, and its memory | 3%, 29 MB | 8%, 41 MB |

tshark decoded the 3,917 frames of the larger run without a complaint.

## Found by the tests

The first version followed every edit of the configuration file, so it stopped renewing the command of a loop that was only marked for removal.

Five minutes of libFuzzer found nothing in 397,029 inputs.

c104 takes the termination of one command for the failure of the next, if that is sent at once. The tests send a test command in between.
