# Parameters are an immutable set beside the state

## The problem

The inverter's ratings were constants, so a 4.2 MW site needed a fork. Its other settings were part of the fingerprint, so a new
droop was a new controller, whose stored state had to be converted.

## Options

| Option | Why not |
|---|---|
| One controller instance for each set of values | A C library and a module have no instances, and each would need its own step processes |
| The values in the loop's state | The inverter has 51, or 408 bytes that every step would copy and every checkpoint hash |
| A set for each loop, which the step reads through its input | Chosen |

A set is named by the SHA-256 of its values, so a command can later name one. Loops with equal values share it, and the controller validates
each set once. The hash is part of what replicas compare on their links, but not of the fingerprint to which stored state and commands are bound.
A restart with other values therefore converts nothing. A stored command can then be outside its range, so the step gets it clamped.

One call, `apply_parameters`, validates a set and derives the command ranges, plausible ranges and age limits. Separate methods for each would
have needed three more functions in the C header and in the module interface.

## The inverter

The step reads the values in place, as a structure of `f64`. `Settings` remains for the curves and gives the defaults.
The apparent and the reactive rating are percentages: with absolute values, setting only `rated_power_kw` would have been an inconsistent set.
The plant still models the reference site, and scales its readings.

The age limit used to be at least 2 periods, so at a period of 500 ms the site ran on readings of 1 s although the manual said 100 ms.
Such a period is now refused until `reading_age_max_ms` says so.

The step became slower. These are the minimums of 14 alternating runs of `time_step` on a heavily loaded host, so they are only indicative. They include
the two new checks below, and about 10 ns in `merge` for the new time and command parts of the state.

| Case | Before | After |
|---|---|---|
| `merge` | 64 ns | 74 ns |
| `droop` | 204 ns | 225 ns |
| `steady` | 243 ns | 270 ns |
| `noisy` | 256 ns | 293 ns |

## Equipment that misbehaves

**Reversed power** trips after 2 s above 3 %. Equipment with a slow ramp also opposes its setpoint during a reversal, so the timer restarts whenever
the power has fallen by 1 %. The trip lasts until the operator commands standby: after the usual 300 s it would drain the battery again.

**A battery limit without hysteresis** gets a ceiling at its third cutoff. The first version counted a cutoff only if the power had risen by 2 %
since the last one. A limit that reacts in every period cuts less than that, and cycled 142 times in 15 s. It now counts if the *limit* has risen,
which gives 3 cutoffs in 15 s, and still ignores a limit that falls in steps.
